#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "cli/remote.h"

namespace needlepoint::cli {
namespace {

struct HistoryOptions {
  Remote remote;
  std::vector<std::string> names;
  std::string from;
  std::optional<std::string> to;
  std::optional<std::string> key;
  bool events = false;
};

struct HistoryOutcome {
  bool printed = false;
  std::vector<std::string> lost;
};

// Gives the page's `next`. Its items are the lines between its first and its last.
absl::StatusOr<api::Json> PrintPage(const HistoryOptions& options, const std::string& body,
                                    HistoryOutcome& outcome) {
  const std::vector<absl::string_view> lines = absl::StrSplit(body, '\n', absl::SkipEmpty());
  api::Json page;
  if (lines.size() >= 2) {
    page = api::Json::parse(std::string(lines.front()) + std::string(lines.back()), nullptr, false);
  }
  if (!page.contains("next")) return absl::InternalError("the answer is not a planner's");
  if (page["kept_from"].is_string()) {
    fmt::print(stderr, "needlepoint: nothing before {} is kept\n",
               page["kept_from"].get<std::string>());
  }
  for (const api::Json& span : page["lost"]) {
    outcome.lost.push_back(
        fmt::format("from {} until {}", span.value("from", ""), span.value("until", "")));
  }
  const auto show = LineFormat(options.remote, options.events);
  std::string text;
  for (const absl::string_view item : std::span(lines).subspan(1, lines.size() - 2)) {
    text += show(std::string(absl::StripSuffix(item, ",")));
  }
  outcome.printed |= !text.empty();
  NP_RETURN_IF_ERROR(Print(text));
  return std::move(page["next"]);
}

absl::Status PrintHistory(const HistoryOptions& options) {
  if (!options.events && options.names.size() != 1) {
    return BadInput("name one query, or add --events for the alerts of any number");
  }
  api::QueryString query = {{"from", options.from}};
  for (const std::string& name : options.names) query.emplace_back("query", name);
  if (options.to) query.emplace_back("to", *options.to);
  if (options.key) query.emplace_back("key", *options.key);
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  HistoryOutcome outcome;
  while (true) {
    NP_ASSIGN_OR_RETURN(const std::string body,
                        client->GetText({"history", options.events ? "events" : "results"}, query));
    const absl::StatusOr<api::Json> next = PrintPage(options, body, outcome);
    // A closed pipe means that a reader such as `head` has had all that it wants.
    if (!next.ok()) return absl::IsCancelled(next.status()) ? absl::OkStatus() : next.status();
    if (!next->is_string()) break;
    query.front() = {"after", next->get<std::string>()};
  }
  if (!outcome.lost.empty()) {
    return absl::DataLossError(
        fmt::format("history is lost {}", fmt::join(outcome.lost, ", and ")));
  }
  if (outcome.printed) return absl::OkStatus();
  // A query that was removed keeps its history, so a name is in doubt only if nothing was found.
  const std::string unknown = DescribeUnknownQueries(options.remote, options.names, options.events);
  return unknown.empty() ? absl::OkStatus()
                         : BadInput("nothing is stored for that time, and {}", unknown);
}

}  // namespace

void AddHistoryCommand(CLI::App& program) {
  const auto options = std::make_shared<HistoryOptions>();
  CLI::App& command = AddCommand(
      program, "history", "Print a query's past results, or past alerts",
      "needlepoint history acme_syn --from 2h\n"
      "needlepoint history acme_syn --from 2027-01-05T10:00:00Z --to 2027-01-05T11:00:00Z\n"
      "needlepoint history acme_syn --from 1d --key 198.51.100.7 --json\n"
      "needlepoint history --events --from 7d",
      [options] { return PrintHistory(*options); });
  command.add_option("name", options->names, "The query. With --events: several, or none for all")
      ->type_name("NAME");
  command.add_option("--from", options->from, "An RFC 3339 time, an age such as 2h, or a window")
      ->type_name("TIME")
      ->required();
  command.add_option("--to", options->to, "Likewise; by default now")->type_name("TIME");
  command.add_flag("--events", options->events,
                   "Alerts' start, update and end, in place of results");
  command.add_option("--key", options->key, "Only this key, as for `query why`")->type_name("KEY");
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
