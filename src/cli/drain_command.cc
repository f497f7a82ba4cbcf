#include <absl/strings/str_join.h>

#include <cmath>

#include "base/period.h"
#include "cli/remote.h"

namespace needlepoint::cli {
namespace {

struct DrainOptions {
  Remote remote;
  api::ChangeRequest request;
};

// Each query's period, and how many earlier ones it reads.
using Reaches = std::vector<std::pair<Period, int64_t>>;

absl::StatusOr<Reaches> ReachesOfQueries(api::Client& client) {
  NP_ASSIGN_OR_RETURN(const api::Json status, client.Get({"status"}));
  NP_ASSIGN_OR_RETURN(const api::Json list, client.Get({"queries"}));
  const double window = status.at("window_seconds");
  Reaches reaches;
  for (const api::Json& query : list.at("queries")) {
    reaches.emplace_back(Period{std::llround(query.value("seconds", window) / window)},
                         query.value("lookback", 0));
  }
  return reaches;
}

absl::Status Drain(const DrainOptions& options) {
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  // First, so that no failure can follow the change.
  NP_ASSIGN_OR_RETURN(const Reaches reaches, ReachesOfQueries(*client));
  NP_ASSIGN_OR_RETURN(const control::Answer answer, client->Change(options.request));
  const auto& [drain, undrain] = std::tie(options.request.drain, options.request.undrain);
  if (options.remote.json) {
    return Print(api::Dump({{"from", answer.from}, {"drained", drain}, {"undrained", undrain}}) +
                 '\n');
  }
  if (drain.empty()) {
    return Print(
        fmt::format("{}: in service from window {}\n", absl::StrJoin(undrain, ", "), answer.from));
  }
  Window needed = answer.from - 1;
  for (const auto& [period, lookback] : reaches)
    needed = std::max(needed, period.LastOf(answer.from - 1) + lookback * period.windows);
  return Print(
      fmt::format("{}: drained from window {}; keep it running until window {} has its results\n",
                  absl::StrJoin(drain, ", "), answer.from, needed));
}

void AddDrainVerb(CLI::App& program, const std::string& name, const std::string& description,
                  std::vector<std::string> api::ChangeRequest::*switches) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App& command = AddCommand(program, name, description, "needlepoint " + name + " ams-1 ams-2",
                                 [options] { return Drain(*options); });
  command.add_option("switches", options->request.*switches, "Switch names")
      ->type_name("SWITCH")
      ->required();
  AddRemoteOptions(command, options->remote);
}

}  // namespace

void AddDrainCommands(CLI::App& program) {
  AddDrainVerb(program, "drain",
               "Take switches out of service, so that results stay exact without them",
               &api::ChangeRequest::drain);
  AddDrainVerb(program, "undrain", "Put drained switches back in service",
               &api::ChangeRequest::undrain);
}

}  // namespace needlepoint::cli
