#include <thread>

#include "cli/remote.h"
#include "cli/timeline_text.h"

namespace needlepoint::cli {
namespace {

constexpr int64_t kRowsForAPerson = 5;
constexpr int64_t kWindowsInAPoll = 100;

struct TimelineOptions {
  Remote remote;
  std::string window = "latest";
  std::optional<int64_t> last;
  std::optional<int64_t> top;
  bool follow = false;

  api::QueryString Limit() const {
    if (remote.json && !top) return {};
    return {{"limit", std::to_string(top.value_or(kRowsForAPerson))}};
  }
};

// Of those after `printed`, which it moves on.
absl::Status PrintWindows(api::Client& client, const TimelineOptions& options, int64_t count,
                          Window& printed) {
  NP_ASSIGN_OR_RETURN(api::Json list, client.Get({"windows"}, {{"limit", std::to_string(count)}}));
  for (const api::Json& summary : list["windows"]) {
    const Window window = summary.at("window");
    if (window <= printed) continue;
    printed = window;
    if (!options.remote.json) {
      NP_RETURN_IF_ERROR(Print(TimelineLine(summary)));
      continue;
    }
    const absl::StatusOr<api::Json> detail =
        client.Get({"windows", std::to_string(window)}, options.Limit());
    if (absl::IsNotFound(detail.status())) continue;  // Another planner has answered.
    NP_RETURN_IF_ERROR(detail.status());
    NP_RETURN_IF_ERROR(Print(api::Dump(*detail) + '\n'));
  }
  return absl::OkStatus();
}

absl::Status PrintTimelines(const TimelineOptions& options) {
  if (!options.last && !options.follow) {
    NP_ASSIGN_OR_RETURN(const api::Json detail,
                        options.remote.Get({"windows", options.window}, options.Limit()));
    return Print(options.remote.json ? api::Dump(detail) + '\n' : TimelineText(detail));
  }
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  Window printed = -1;
  NP_RETURN_IF_ERROR(PrintWindows(*client, options, options.last.value_or(1), printed));
  while (options.follow) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    NP_RETURN_IF_ERROR(PrintWindows(*client, options, kWindowsInAPoll, printed));
  }
  return absl::OkStatus();
}

}  // namespace

void AddTimelineCommand(CLI::App& program) {
  const auto options = std::make_shared<TimelineOptions>();
  CLI::App& command =
      AddCommand(program, "timeline", "Say where a window's time went, and who was last",
                 "needlepoint timeline\n"
                 "needlepoint timeline --last 20\n"
                 "needlepoint timeline 2m --top 20\n"
                 "needlepoint timeline --follow --json",
                 [options] {
                   // A closed pipe means that a reader such as `head` has had all that it wants.
                   const absl::Status printed = PrintTimelines(*options);
                   return absl::IsCancelled(printed) ? absl::OkStatus() : printed;
                 });
  CLI::Option* window =
      command
          .add_option("window", options->window,
                      "A window's number, a time in RFC 3339, an age such as 2m, or `latest`")
          ->type_name("WHEN");
  command.add_option("--last", options->last, "List so many of the latest windows")
      ->type_name("N")
      ->check(CLI::PositiveNumber.description(""))
      ->excludes(window);
  command.add_flag("--follow", options->follow, "Go on to list each new window")->excludes(window);
  command
      .add_option("--top", options->top,
                  "Show so many switches, nodes and results; by default 5, or all in JSON")
      ->type_name("N")
      ->check(CLI::NonNegativeNumber.description(""));
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
