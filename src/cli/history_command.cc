#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "base/time_format.h"
#include "cli/remote.h"
#include "cli/roll_up.h"
#include "cli/step_rules_finder.h"
#include "cli/text_table.h"

namespace needlepoint::cli {
namespace {

constexpr Nanos kLongestStep = kSecond * 366 * 24 * 3'600;

struct HistoryOptions {
  Remote remote;
  std::vector<std::string> names;
  std::string from;
  std::optional<std::string> to;
  std::optional<std::string> key;
  std::optional<std::string> step;
  std::optional<double> percentile;
  bool events = false;
};

struct HistoryOutcome {
  bool found = false;
  bool printed = false;
  Nanos step = 0;
  std::optional<RollUp> roll_up;
  std::vector<std::string> lost;
};

RollUp RollUpFor(const HistoryOptions& options, Nanos step, api::Client& client,
                 const api::Json& first_page) {
  const auto instant = [&](const char* name) {
    return ParseInstant(first_page.value(name, "")).value_or(0);
  };
  StepRulesFinder finder(client, options.names[0], first_page.value("running", api::Json()));
  const auto find = [finder, has_said = false](int64_t version, Window window) mutable {
    const std::optional<api::StepRules> rules = finder.For(version, window);
    if (!rules && !std::exchange(has_said, true)) {
      fmt::print(
          stderr,
          "needlepoint: the query's text is not known, so all its values are taken for sums\n");
    }
    return rules.value_or(api::StepRules{.keys_repeat = true});
  };
  return {step, options.percentile, {instant("from"), instant("until")}, find};
}

void SayWhatIsLeftOut(const RollUp& roll_up) {
  for (const std::string& column : roll_up.left_out()) {
    fmt::print(stderr, "needlepoint: `{}` is left out, as it is no known count or sum of packets\n",
               Printable(column));
  }
  const auto [before, after] = roll_up.Lacking();
  if (before + after == 0) return;
  fmt::print(stderr,
             "needlepoint: results cover only the steps from {} until {}, and not {} others\n",
             FormatInstant(roll_up.Covered().from), FormatInstant(roll_up.Covered().until),
             before + after);
}

// Gives the page's `next`. Its items are the lines between its first and its last.
absl::StatusOr<api::Json> PrintPage(const HistoryOptions& options, api::Client& client,
                                    const std::string& body, HistoryOutcome& outcome) {
  const std::vector<absl::string_view> lines = absl::StrSplit(body, '\n', absl::SkipEmpty());
  api::Json page;
  if (lines.size() >= 2) {
    page = api::Json::parse(std::string(lines.front()) + std::string(lines.back()), nullptr, false);
  }
  if (!page.contains("next")) return absl::InternalError("the answer is not a planner's");
  if (outcome.step > 0 && !outcome.roll_up)
    outcome.roll_up.emplace(RollUpFor(options, outcome.step, client, page));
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
    const std::string line(absl::StripSuffix(item, ","));
    outcome.found = true;
    if (outcome.roll_up) {
      NP_ASSIGN_OR_RETURN(const std::vector<api::Json> steps, outcome.roll_up->Add(line));
      for (const api::Json& step : steps) text += show(step.dump());
    } else {
      text += show(line);
    }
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
  HistoryOutcome outcome;
  if (options.step) {
    outcome.step = ParseDuration(*options.step).value_or(0);
    if (outcome.step <= 0 || outcome.step > kLongestStep)
      return BadInput("--step takes a length such as 5m, up to {}", FormatDuration(kLongestStep));
  }
  if (options.percentile && !(*options.percentile > 0 && *options.percentile <= 100))
    return BadInput("--percentile takes a number over 0, and up to 100");
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  while (true) {
    NP_ASSIGN_OR_RETURN(const std::string body,
                        client->GetText({"history", options.events ? "events" : "results"}, query));
    const absl::StatusOr<api::Json> next = PrintPage(options, *client, body, outcome);
    // A closed pipe means that a reader such as `head` has had all that it wants.
    if (!next.ok()) return absl::IsCancelled(next.status()) ? absl::OkStatus() : next.status();
    if (!next->is_string()) break;
    query.front() = {"after", next->get<std::string>()};
  }
  if (const auto ranked = outcome.roll_up ? outcome.roll_up->Finish() : std::nullopt) {
    outcome.printed = true;
    NP_RETURN_IF_ERROR(Print(LineFormat(options.remote, false)(ranked->dump())));
  }
  if (outcome.printed && outcome.roll_up) SayWhatIsLeftOut(*outcome.roll_up);
  if (!outcome.lost.empty()) {
    return absl::DataLossError(
        fmt::format("history is lost {}", fmt::join(outcome.lost, ", and ")));
  }
  if (outcome.printed) return absl::OkStatus();
  if (outcome.found) return BadInput("those results fill no whole step of {}", *options.step);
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
      "needlepoint history usage --from 30d --step 5m --percentile 95\n"
      "needlepoint history --events --from 7d",
      [options] { return PrintHistory(*options); });
  command.add_option("name", options->names, "The query. With --events: several, or none for all")
      ->type_name("NAME");
  command.add_option("--from", options->from, "An RFC 3339 time, an age such as 2h, or a window")
      ->type_name("TIME")
      ->required();
  command.add_option("--to", options->to, "Likewise; by default now")->type_name("TIME");
  CLI::Option* events = command.add_flag("--events", options->events,
                                         "Alerts' start, update and end, in place of results");
  CLI::Option* step =
      command.add_option("--step", options->step, "Add up each key's values over steps this long")
          ->type_name("LENGTH")
          ->excludes(events);
  command
      .add_option("--percentile", options->percentile, "Print only this percentile of the steps")
      ->type_name("PERCENT")
      ->needs(step);
  command.add_option("--key", options->key, "Only this key, as for `query why`")->type_name("KEY");
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
