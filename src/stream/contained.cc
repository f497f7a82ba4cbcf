#include "stream/contained.h"

#include <spdlog/spdlog.h>

#include <array>
#include <exception>
#include <type_traits>

namespace needlepoint::stream {
namespace {

auto TryOrElse(Window window, const auto& work, const auto& otherwise) {
  try {
    return work();
  } catch (const std::exception& error) {
    spdlog::error("a query has failed in window {}, so all its keys are in doubt: {}", window,
                  error.what());
    return otherwise();
  }
}

class ContainedRun : public fetch::QueryRun {
  // Gives the type's default once the run has failed.
  template <typename Method, typename... Arguments,
            typename Value = std::invoke_result_t<Method, QueryRun&, const Arguments&...>>
  Value Call(Method method, const Arguments&... arguments) const {
    if (!run_) return Value();
    const auto fail = [this] {
      run_.reset();
      return Value();
    };
    return TryOrElse(
        setup_.window, [&] { return std::invoke(method, *run_, arguments...); }, fail);
  }

 public:
  using Asks = std::vector<program::Ask>;
  using Sections = std::vector<program::Section>;

  ContainedRun(const RunFactory& make_run, fetch::RunSetup setup)
      : setup_{.window = setup.window, .layouts = {{.query = setup.layouts[0].query}}},
        run_(TryOrElse(
            setup_.window, [&] { return make_run(std::move(setup)); },
            [] { return std::unique_ptr<QueryRun>(); })) {}

  int64_t Wanted(int64_t budget) override { return Call(&QueryRun::Wanted, budget); }
  bool FallsShort() const override { return Call(&QueryRun::FallsShort); }
  fetch::Round Next(int64_t grant) override { return Call(&QueryRun::Next, grant); }
  fetch::Round NextOfFollowers(int64_t grant) override {
    return Call(&QueryRun::NextOfFollowers, grant);
  }
  void Absorb(uint32_t index, const Asks& asks, const Sections& sections) override {
    Call(&QueryRun::Absorb, index, asks, sections);
  }
  void Overhear(uint32_t index, const Asks& asks, const Sections& sections) override {
    Call(&QueryRun::Overhear, index, asks, sections);
  }
  void GiveUp(uint32_t index) override { Call(&QueryRun::GiveUp, index); }
  void Withdraw(uint32_t index) override { Call(&QueryRun::Withdraw, index); }
  void NoteRecounts(uint32_t index) override { Call(&QueryRun::NoteRecounts, index); }
  fetch::Demand Outlook() override { return Call(&QueryRun::Outlook); }
  fetch::Findings Proved() override { return Call(&QueryRun::Proved); }
  std::vector<program::Focus> Focus() override { return Call(&QueryRun::Focus); }
  size_t SliceCount() const override { return std::max<size_t>(Call(&QueryRun::SliceCount), 1); }
  bool IsCostly() const override { return Call(&QueryRun::IsCostly); }
  std::set<uint32_t> UnevenSwitches() const override { return Call(&QueryRun::UnevenSwitches); }

  fetch::Conclusion Finish(std::optional<query::Reason> stopped) override {
    fetch::Conclusion conclusion = Call(&QueryRun::Finish, stopped);
    if (!run_) conclusion.findings = FailedFindings(setup_);
    return conclusion;
  }

 private:
  const fetch::RunSetup setup_;            // Only what FailedFindings and the log need.
  mutable std::unique_ptr<QueryRun> run_;  // Null once it has failed.
};

}  // namespace

fetch::Findings FailedFindings(const fetch::RunSetup& setup) {
  return {.seen = {bounds::AnyRow(setup.layouts[0].query->steps.back().columns)},
          .stopped = query::Reason::kOverflow};
}

RunFactory Contained(RunFactory make_run) {
  return [make_run = std::move(make_run)](fetch::RunSetup setup) {
    return std::make_unique<ContainedRun>(make_run, std::move(setup));
  };
}

fetch::Findings ContainedNothingFound(const fetch::RunSetup& setup) {
  return TryOrElse(
      setup.window, [&] { return fetch::NothingFound(setup); },
      [&] { return FailedFindings(setup); });
}

void Contain(Window window, absl::FunctionRef<void()> work) {
  TryOrElse(window, work, [] {});
}

query::Result ContainedProof(const fetch::RunSetup& setup, const fetch::Findings& proved,
                             size_t max_rows) {
  if (proved.seen.empty()) return {};
  return TryOrElse(
      setup.window,
      [&] {
        return fetch::Assemble(setup, {&proved, 1}, max_rows).result;
      },
      [] { return query::Result(); });
}

Finished ContainedResult(const fetch::RunSetup& setup, std::span<const fetch::Findings> parts,
                         const Pending& pending, Nanos window_length) {
  const auto of = [&](std::span<const fetch::Findings> findings) {
    return FinishResult(setup, findings, pending, window_length);
  };
  return TryOrElse(
      setup.window, [&] { return of(parts); },
      [&] { return of(std::array{FailedFindings(setup)}); });
}

}  // namespace needlepoint::stream
