#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/typed_text.h"
#include "cli/command.h"
#include "cli/usage_error.h"

namespace needlepoint::cli {
namespace {

enum ExitStatus { kDone = 0, kFailed = 1, kBadInput = 2, kRefused = 3 };

// In the order of --help.
constexpr std::array kCommands = {
    AddDemoCommand,     AddRunCommand,       AddUpCommand,      AddDownCommand,   AddStatusCommand,
    AddTimelineCommand, AddReferenceCommand, AddCheckCommand,   AddGenCommand,    AddQueryCommand,
    AddWatchCommand,    AddInspectCommand,   AddHistoryCommand, AddDrainCommands, AddNodeCommand,
    AddTokenCommand,    AddChangesCommand,   AddInitCommand,    AddHostCommand,   AddCollectCommand,
    AddCertsCommand,    AddBackupCommands,   AddSetTimeCommand, AddRoleCommands,  AddSchemaCommand,
};

// CLI11 would read 010 as eight.
void RefuseLeadingZeros(CLI::App& command) {
  static constexpr std::array kWholeNumbers = {"N", "MS", "PORT", "SIZE", "WINDOWS"};
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (std::ranges::count(kWholeNumbers, type.substr(0, type.find(':'))) == 0) continue;
    option->transform(CLI::Validator(
        [](const std::string& value) {
          return HasLeadingZero(value) ? "a number may not begin with a zero" : "";
        },
        ""));
  }
  for (CLI::App* inner : command.get_subcommands({})) RefuseLeadingZeros(*inner);
}

ExitStatus Report(const absl::Status& status) {
  fmt::print(stderr, "needlepoint: {}\n", std::string(status.message()));
  if (absl::IsInvalidArgument(status)) return kBadInput;
  return absl::IsResourceExhausted(status) ? kRefused : kFailed;
}

ExitStatus Main(int count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("needlepoint"));
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %^%l%$: %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();

  CLI::App program("Needlepoint answers standing queries over a whole network's packets.",
                   "needlepoint");
  program.set_version_flag("--version", NEEDLEPOINT_VERSION);
  program.footer("`needlepoint COMMAND --help` shows a command's options, with examples.");
  program.require_subcommand(0, 1);
  program.failure_message(DescribeUsageError);
  for (const auto add : kCommands) add(program);
  RefuseLeadingZeros(program);
  try {
    program.parse(count, arguments);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? kDone : kBadInput;
  } catch (const CommandFailure& failure) {
    return Report(failure.status);
  } catch (const std::system_error& error) {
    return Report(absl::UnavailableError(error.what()));
  }
  if (!program.get_subcommands().empty()) return kDone;
  fmt::print(stderr, "{}", program.help());
  return kBadInput;
}

}  // namespace
}  // namespace needlepoint::cli

int main(int count, char** arguments) { return needlepoint::cli::Main(count, arguments); }
