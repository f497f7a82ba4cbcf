#include "cli/timeline_text.h"

#include <algorithm>
#include <cmath>

#include "cli/terminal.h"
#include "cli/text_table.h"

namespace needlepoint::cli {
namespace {

using TimelineRows = std::vector<std::vector<std::string>>;

std::string Rounded(const api::Json& number) {
  return number.is_number() ? GroupDigits(std::llround(number.get<double>())) : "-";
}

TimelineRows PhaseRows(const api::Json& detail) {
  TimelineRows rows = {{"PHASE", "HALF", "90%", "LAST", "OF"}};
  for (const auto& [name, phase] : detail.at("phases").items()) {
    rows.push_back({name, Rounded(phase.at("half_ms")), Rounded(phase.at("ninety_ms")),
                    Rounded(phase.at("last_ms")), Rounded(phase.at("count"))});
  }
  return rows;
}

TimelineRows WaitRows(const api::Json& detail) {
  TimelineRows rows = {{"WAIT", "TYPICAL", "SLOWEST 1%"}};
  if (detail.at("typical").is_null()) return rows;
  for (const auto& [name, wait] : detail.at("typical").at("waits_ms").items()) {
    std::vector row = {name, Rounded(wait), Rounded(detail.at("slowest").at("waits_ms").at(name))};
    if (row[1] != "0" || row[2] != "0") rows.push_back(std::move(row));
  }
  return rows;
}

TimelineRows SwitchRows(const api::Json& detail) {
  TimelineRows rows = {{"SWITCH", "SEALED", "BEHIND", "HELD UP", "FOR", "PACKETS", "CPU"}};
  for (const api::Json& one : detail.at("switches")) {
    rows.push_back(
        {one.at("name"), Rounded(one.at("sealed_ms")), Rounded(one.at("behind_ms")),
         Rounded(one.at("results_held")), Rounded(one.at("held_ms")),
         Rounded(one.at("packets")) + (one.at("skipped") == true ? ", skipped some" : ""),
         Rounded(one.at("cpu_ms"))});
  }
  return rows;
}

TimelineRows StreamRows(const api::Json& detail) {
  TimelineRows rows = {{"STREAM NODE", "COMMITTED", "BEHIND", "RESULTS", "TAKEN OVER", "CPU"}};
  for (const api::Json& node : detail.at("nodes")) {
    std::vector<std::string>& row = rows.emplace_back(1, node.at("node").dump());
    for (const char* name : {"committed_ms", "behind_ms", "results", "taken_over", "cpu_ms"})
      row.push_back(Rounded(node.at(name)));
  }
  return rows;
}

TimelineRows QueryRows(const api::Json& detail) {
  TimelineRows rows = {
      {"QUERY", "COMMITTED", "STATUS", "NODE", "ROUNDS", "LONGEST WAIT", "LAST SWITCH"}};
  for (const api::Json& result : detail.at("results")) {
    const api::Json& waits = result.at("waits_ms");
    const auto longest = std::max_element(waits.begin(), waits.end());
    const api::Json& last = result.at("last_switch");
    rows.push_back({result.at("query"), Rounded(result.at("committed_ms")),
                    result.at("exact") == true ? "exact" : "degraded", result.at("node").dump(),
                    result.at("rounds").dump(), longest.key() + ' ' + Rounded(*longest),
                    last.is_null() ? "-"
                                   : fmt::format("{} by {}", last.get<std::string>(),
                                                 Rounded(result.at("last_switch_behind_ms")))});
  }
  return rows;
}

}  // namespace

std::string TimelineText(const api::Json& detail) {
  std::string text = fmt::format(
      "Window {} closed at {}: {} of {} results exact{}.\n{}\n"
      "Times are in ms after the close, and the latest come first.\n",
      detail.at("window").dump(), Printable(detail.value("close", "")),
      Rounded(detail.at("exact_count")), Rounded(detail.at("result_count")),
      detail.at("final") == true ? "" : " so far", Printable(detail.value("verdict", "")));
  for (const auto make_rows : {PhaseRows, WaitRows, SwitchRows, StreamRows, QueryRows}) {
    if (TimelineRows rows = make_rows(detail); rows.size() > 1)
      text += '\n' + FormatTable(std::move(rows));
  }
  return text;
}

std::string TimelineLine(const api::Json& summary) {
  return Printable(fmt::format("{}  {}  {} of {} exact. {}", summary.at("window").dump(),
                               summary.value("close", ""), Rounded(summary.at("exact_count")),
                               Rounded(summary.at("result_count")), summary.value("verdict", ""))) +
         '\n';
}

}  // namespace needlepoint::cli
