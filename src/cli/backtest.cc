#include "cli/backtest.h"

#include <absl/strings/match.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "cli/result_text.h"
#include "cli/text_table.h"
#include "past/limits.h"
#include "past/scans.h"

namespace needlepoint::cli {
namespace {

using api::Json;

enum Outcome : uint8_t { kWouldAlert, kWouldNot, kUndecided };
constexpr std::array<const char*, 3> kOutcomeNames = {"alert", "quiet", "undecided"};
constexpr size_t kMostKeysOfStretch = 5;

void AddOnce(Json& list, const Json& item, size_t most = SIZE_MAX) {
  if (list.size() < most && std::ranges::find(list, item) == list.end()) list.push_back(item);
}

// Windows in a row that have one outcome make a stretch.
void AddResult(const Json& result, Json& report) {
  const std::vector<std::string> doubts = DoubtsOfAlerting(result);
  const Outcome outcome = !result.at("rows").empty() ? kWouldAlert
                          : doubts.empty()           ? kWouldNot
                                                     : kUndecided;
  const char* name = kOutcomeNames.at(outcome);
  report[name] = report[name].get<int64_t>() + 1;
  Json& stretches = report["stretches"];
  if (stretches.empty() || stretches.back()["outcome"] != name) {
    stretches.push_back({{"outcome", name},
                         {"start", result.at("start")},
                         {"first_window", result.at("window")},
                         {"last_window", 0},
                         {"windows", 0},
                         {"keys", Json::array()},
                         {"reasons", Json::array()}});
  }
  Json& stretch = stretches.back();
  stretch["last_window"] = result.at("window");
  stretch["windows"] = stretch["windows"].get<int64_t>() + 1;
  for (const Json& row : result.at("rows")) {
    Json key = Json::object();
    for (const std::string column : result.at("keys")) key[column] = row.at(column);
    AddOnce(stretch["keys"], key, kMostKeysOfStretch);
  }
  for (const std::string& doubt : doubts) AddOnce(stretch["reasons"], doubt);
}

std::string BacktestText(const Json& report) {
  std::string text =
      fmt::format("{}: would have alerted in {} windows and not in {}; {} cannot be decided.\n",
                  Plain(report.at("query")), GroupDigits(report.at("alert")),
                  GroupDigits(report.at("quiet")), GroupDigits(report.at("undecided")));
  std::vector<std::vector<std::string>> lines = {{"FROM", "WINDOWS", "OUTCOME", "KEYS OR REASONS"}};
  for (const Json& stretch : report.at("stretches")) {
    std::string details;
    for (const Json& key : stretch.at("keys"))
      details += (details.empty() ? "" : ", ") + Pairs(key);
    for (const Json& reason : stretch.at("reasons"))
      details += (details.empty() ? "" : ", ") + Plain(reason);
    lines.push_back({Plain(stretch.at("start")), GroupDigits(stretch.at("windows")),
                     Plain(stretch.at("outcome")), details});
  }
  return text + FormatTable(std::move(lines), "  ");
}

}  // namespace

std::vector<std::string> DoubtsOfAlerting(const Json& result) {
  std::vector<std::string> doubts;
  if (!result.at("rows").empty()) return doubts;
  for (const Json& entry : result.value("affected", Json::array()))
    doubts.push_back(entry.at("reason"));
  if (!result.value("drained", Json::array()).empty()) doubts.emplace_back("switch_drained");
  return doubts;
}

absl::Status TestQueries(const ChangeOptions& options) {
  NP_ASSIGN_OR_RETURN(const LoadedQueries loaded, LoadQueryFiles(options.paths));
  size_t untested = 0;
  for (const query::Query& query : loaded.queries) {
    Json report = {{"query", query.name}};
    for (const char* name : kOutcomeNames) report[name] = 0;
    report["stretches"] = Json::array();
    absl::Status fit = past::DivideIntoScans(query, kSecond).status();
    if (fit.ok()) {
      fit = AskAboutPast(options.remote, SourcesOf(query, loaded.sources), options.past,
                         [&](const Json& result) {
                           AddResult(result, report);
                           return absl::OkStatus();
                         });
      // Any other failure would be that of all the queries.
      if (!fit.ok() && !absl::StrContains(fit.message(), past::kNoWholeWindow)) return fit;
    }
    if (!fit.ok()) {
      ++untested;
      report = {{"query", query.name}, {"error", std::string(fit.message())}};
      NP_RETURN_IF_ERROR(Print(
          options.remote.json
              ? api::Dump(report) + '\n'
              : fmt::format("{}: cannot be tested: {}\n", query.name, Plain(report["error"]))));
      continue;
    }
    NP_RETURN_IF_ERROR(
        Print(options.remote.json ? api::Dump(report) + '\n' : BacktestText(report)));
  }
  return untested == 0 ? absl::OkStatus()
                       : OverLimit("{} of {} cannot be tested", untested, loaded.queries.size());
}

}  // namespace needlepoint::cli
