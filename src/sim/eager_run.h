// The simulated traffic is too light for many runs to be divided, so this has them divided sooner.
#pragma once

#include "dataflow/query_run.h"

namespace needlepoint::sim {

// A real run, which claims to need far more than it does, if that has it divided.
class EagerRun : public dataflow::QueryRun {
 public:
  static std::unique_ptr<QueryRun> Create(dataflow::RunSetup setup) {
    const bool whole = setup.slices == pipeline::kAllSlices;
    std::unique_ptr<QueryRun> run = QueryRun::Create(std::move(setup));
    return whole && run->SliceCount() > 1 ? std::make_unique<EagerRun>(std::move(run))
                                          : std::move(run);
  }
  explicit EagerRun(std::unique_ptr<QueryRun> run) : run_(std::move(run)) {}

  dataflow::Demand Outlook() override {
    dataflow::Demand demand = run_->Outlook();
    if (demand.round > kFewestTuples) demand = {demand.round, demand.withheld + kExtraTuples, true};
    return demand;
  }

  size_t SliceCount() const override { return run_->SliceCount(); }
  int64_t TopRows() const override { return run_->TopRows(); }
  int64_t Wanted(int64_t budget) override { return run_->Wanted(budget); }
  bool FallsShort() const override { return run_->FallsShort(); }
  dataflow::Round Next(int64_t grant) override { return run_->Next(grant); }
  void Absorb(uint32_t switch_index, const std::vector<pipeline::Ask>& asks,
              const std::vector<pipeline::Section>& sections) override {
    run_->Absorb(switch_index, asks, sections);
  }
  void GiveUp(uint32_t switch_index) override { run_->GiveUp(switch_index); }
  dataflow::Conclusion Finish(std::optional<query::Reason> stopped) override {
    return run_->Finish(stopped);
  }

 private:
  static constexpr int64_t kFewestTuples = 12;
  static constexpr int64_t kExtraTuples = 1'000;

  std::unique_ptr<QueryRun> run_;
};

}  // namespace needlepoint::sim
