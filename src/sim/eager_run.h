// The simulated traffic is too light for many runs to be divided, so this has them divided sooner.
#pragma once

#include "dataflow/query_run.h"

namespace needlepoint::sim {

// A real run, which takes its budget for far smaller when it decides whether to split.
class EagerRun : public dataflow::QueryRun {
 public:
  static std::unique_ptr<QueryRun> Create(dataflow::RunSetup setup) {
    return std::make_unique<EagerRun>(QueryRun::Create(std::move(setup)));
  }
  explicit EagerRun(std::unique_ptr<QueryRun> run) : run_(std::move(run)) {}

  std::vector<pipeline::Slices> Split(int64_t budget, size_t helpers) override {
    return run_->Split(std::min(budget, kBudget), helpers);
  }

  int64_t Wanted(int64_t budget) override { return run_->Wanted(budget); }
  bool FallsShort() const override { return run_->FallsShort(); }
  dataflow::Round Next(int64_t grant) override { return run_->Next(grant); }
  void Absorb(uint32_t switch_index, const std::vector<pipeline::Ask>& asks,
              const std::vector<pipeline::Section>& sections) override {
    run_->Absorb(switch_index, asks, sections);
  }
  void GiveUp(uint32_t switch_index) override { run_->GiveUp(switch_index); }
  dataflow::Outcome Finish(std::optional<query::Reason> stopped, size_t max_rows) override {
    return run_->Finish(stopped, max_rows);
  }
  dataflow::PartOutcome FinishPart(std::optional<query::Reason> stopped, int64_t most) override {
    return run_->FinishPart(stopped, most);
  }
  void Adopt(pipeline::Slices slices, dataflow::PartOutcome part) override {
    run_->Adopt(slices, std::move(part));
  }

 private:
  static constexpr int64_t kBudget = 12;  // Tuples.

  std::unique_ptr<QueryRun> run_;
};

}  // namespace needlepoint::sim
