#include <fstream>
#include <iostream>

#include "base/file.h"
#include "cli/output_file.h"
#include "cli/truth.h"

namespace needlepoint::cli {
namespace {

struct ReferenceOptions {
  TruthOptions truth;
  std::string out;
  bool floor = false;
  uint32_t from = 0;
  std::pair<uint32_t, uint32_t> shard = {0, 1};
};

absl::Status Reference(const ReferenceOptions& options) {
  const auto [shard, shards] = options.shard;
  if (shard >= shards) return BadInput("--shard I/N needs I from 0 to N - 1");
  NP_ASSIGN_OR_RETURN(const Workload workload, LoadWorkload(options.truth.inputs));

  std::ofstream file;
  NP_RETURN_IF_ERROR(CheckNotAnInput(options.out, options.truth.inputs));
  NP_RETURN_IF_ERROR(OpenOutput(options.out, file));
  std::ostream& out = options.out.empty() ? std::cout : file;
  const auto written = [&] {
    return out ? absl::OkStatus()
               : SystemError("cannot write " + (options.out.empty() ? "results" : options.out));
  };

  const auto sampled =
      SampleAssignments(reference::Schedule(workload.submissions), workload, options.truth);
  reference::EvaluationOptions evaluation = ChooseEvaluation(options.truth, workload);
  if (options.floor) {
    NP_ASSIGN_OR_RETURN(const double floor, MeasureFloor(workload, sampled, evaluation));
    out << fmt::format("{{\"floor_tuples_per_second\":{}}}\n", floor) << std::flush;
    return written();
  }

  const size_t from = std::min<size_t>(options.from, workload.windows.size());
  const size_t begin = from + (workload.windows.size() - from) * shard / shards;
  const size_t end = from + (workload.windows.size() - from) * (shard + 1) / shards;
  if (begin == end) return absl::OkStatus();
  evaluation.windows = {workload.windows[begin], workload.windows[end - 1]};
  NP_RETURN_IF_ERROR(
      reference::Evaluate(workload.traffic, sampled, evaluation, [&](const query::Result& result) {
        out << query::FormatResult(result) << '\n';
        if (evaluation.sieve) out.flush();  // A window may take minutes.
        return written();
      }));
  out.flush();
  return written();
}

}  // namespace

void AddReferenceCommand(CLI::App& program) {
  const auto options = std::make_shared<ReferenceOptions>();
  CLI::App& command = AddCommand(
      program, "reference", "Compute the true results of a run, in one process",
      "needlepoint reference --queries queries --traces captures\n"
      "needlepoint reference --scenario storm.toml --sample 5 --shard 0/4 --out truth-0.jsonl",
      [options] { return Reference(*options); });
  AddTruthOptions(command, options->truth);
  command.add_option("--out", options->out, "Where to write the results, as JSON Lines")
      ->type_name("FILE");
  command.add_flag("--json")->description("No effect: the results are always JSON Lines");
  auto* floor = command.add_flag("--floor", options->floor,
                                 "Give only the fewest tuples that could give the true results");
  command.add_option("--from", options->from, "Leave out the first N windows")
      ->type_name("N")
      ->excludes(floor);
  command.add_option("--shard", options->shard, "Only part I of N of the windows, counting from 0")
      ->type_name("I/N")
      ->delimiter('/')
      ->excludes(floor);
}

}  // namespace needlepoint::cli
