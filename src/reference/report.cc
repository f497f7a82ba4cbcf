#include "reference/report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

namespace needlepoint::reference {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxShownQueries = 5;  // For each kind of miss.

double MeanSeconds(const Detection& detection) {
  return std::reduce(detection.seconds.begin(), detection.seconds.end()) /
         static_cast<double>(detection.seconds.size());
}

Json ToJson(const Share& share) {
  return {{"share", share.of == 0 ? Json() : Json(share.Ratio())},
          {"count", share.count},
          {"of", share.of}};
}

Json ToJson(const ExactShare& exact) {
  return {{"share", ToJson(exact.Lower())["share"]},
          {"all", ToJson(exact.all)},
          {"not_empty", ToJson(exact.not_empty)}};
}

Json ToJson(const Detection& detection) {
  const bool any = !detection.seconds.empty();
  return {{"attacks", detection.attacks},
          {"found", ToJson(detection.found)},
          {"seconds_mean", any ? Json(MeanSeconds(detection)) : Json()},
          {"seconds_worst", any ? Json(std::ranges::max(detection.seconds)) : Json()}};
}

Json ToJson(const KindScore& score) {
  return {{"exact", ToJson(score.exact)},
          {"exact_from_third_window", ToJson(score.exact_from_third_window)},
          {"attack_rows_named", ToJson(score.attack_rows_named)},
          {"reasons", score.reasons}};
}

Json ToJson(const std::map<int64_t, WindowScore>& windows) {
  Json json = Json::array();
  for (const auto& [window, score] : windows) {
    json.push_back({{"window", window},
                    {"exact", ToJson(score.exact)},
                    {"attack_rows_named", ToJson(score.attack_rows_named)},
                    {"entries_covering_all", score.entries_covering_all}});
  }
  return json;
}

// Such as "0, 5-14".
std::string ListWindows(const std::map<int64_t, int64_t>& counts) {
  std::vector<std::string> stretches;
  for (const auto& [window, count] : counts) {
    if (counts.contains(window - 1)) continue;
    int64_t last = window;
    while (counts.contains(last + 1)) ++last;
    stretches.push_back(last == window ? std::to_string(window)
                                       : fmt::format("{}-{}", window, last));
  }
  return fmt::format("{}", fmt::join(stretches, ", "));
}

// The queries with the most misses come first.
Json ToJson(const Misses& misses) {
  Json json = Json::array();
  for (const auto& [query, counts] : misses) {
    int64_t total = 0;
    for (const auto& [window, count] : counts) total += count;
    json.push_back({{"query", query}, {"count", total}, {"windows", ListWindows(counts)}});
  }
  std::ranges::stable_sort(json.get_ref<Json::array_t&>(), std::greater(),
                           [](const Json& each) { return each.at("count").get<int64_t>(); });
  return json;
}

template <typename T>
Json ToJson(const std::map<std::string, T>& named) {
  Json json = Json::object();
  for (const auto& [name, each] : named) json[name] = ToJson(each);
  return json;
}

// Lines of a label and a figure. A share of nothing is left out.
class Text {
 public:
  void Line(std::string_view label, std::string_view figure) {
    text += fmt::format("{:<48} {}\n", label, figure);
  }
  void Line(std::string_view label, int64_t count) { Line(label, std::to_string(count)); }
  void Line(std::string_view label, const Share& share) {
    if (share.of == 0) return;
    Line(label, fmt::format("{:.2f}% ({} of {})", 100 * share.Ratio(), share.count, share.of));
  }
  void Line(std::string_view label, const Detection& detection) {
    if (detection.found.of == 0) return;
    Line(label, fmt::format("{} of {}", detection.found.count, detection.found.of) +
                    (detection.seconds.empty()
                         ? ""
                         : fmt::format(", after {:.1f} s on average", MeanSeconds(detection))));
  }

  void List(std::string_view what, const Misses& misses) {
    text += fmt::format("\nMisses: {}\n", what);
    const Json queries = ToJson(misses);
    for (size_t i = 0; i < std::min(queries.size(), kMaxShownQueries); ++i) {
      const Json& each = queries[i];
      Line("  " + each.at("query").get<std::string>(),
           fmt::format("{} in windows {}", each.at("count").get<int64_t>(),
                       each.at("windows").get<std::string>()));
    }
    if (queries.size() > kMaxShownQueries)
      Line("  further queries", queries.size() - kMaxShownQueries);
  }

  std::string text;
};

}  // namespace

std::string FormatReport(const Report& report) {
  Text out;
  out.Line("Windows", report.windows);
  if (report.windows_with_switch_missing > 0) {
    out.Line("  with a switch missing, scored apart", report.windows_with_switch_missing);
  }
  out.Line("Queries checked against the reference", report.queries_checked);
  out.Line("Results checked against the reference", report.results_checked);
  out.Line("Wrong results", report.faults.wrong);
  out.Line("Missing results", report.faults.missing);
  out.Line("Doubled results", report.faults.doubled);
  out.Line("Results out of order", report.faults.out_of_order);
  out.Line("Queries refused (no result at all)", report.refused);
  if (report.delayed_changes > 0)
    out.Line("Query changes later than scheduled", report.delayed_changes);
  out.Line("Exact", report.exact.all);
  out.Line("  where the true answer is not empty", report.exact.not_empty);
  if (report.undecided > 0)
    out.Line("  degraded, and only assumed not to be empty", report.undecided);
  out.Line("  worst query, " + report.worst_query, report.worst_query_exact.Lower());
  out.Line("  in the surge's windows", report.exact_in_surge.Lower());
  out.Line("  queries that the surge misses", report.exact_missed_by_surge.Lower());
  out.Line("Exact in windows with a switch missing", report.exact_with_switch_missing.Lower());
  out.Line("Affected entries no wider than a /24 or /48", report.narrow_entries);
  out.Line("Affected entries that cover all keys", report.entries_covering_all);
  out.Line("Attack rows named", report.attack_rows_named);
  out.Line("  in their attack's first window", report.attack_rows_named_first);
  out.Line("  in later windows", report.attack_rows_named_later);
  out.Line("  at twice the threshold or more", report.attack_rows_named_at_twice);
  out.Line("  of unknown size", report.attack_rows_named_of_unknown_size);
  out.Line("Attack rows exact from the third window", report.attack_rows_exact);
  out.Line("  outside the surge", report.attack_rows_exact_outside_surge);
  out.Line("Attacks found", report.detection);
  for (const auto& [size, detection] : report.detection_by_size) out.Line("  " + size, detection);
  for (const auto& [kind, detection] : report.detection_by_kind) out.Line("  " + kind, detection);
  out.Line("False alarms", report.false_alarms);
  if (report.floor_tuples_per_second) {
    out.Line("Floor, in tuples a second", fmt::format("{:.0f}", *report.floor_tuples_per_second));
  }
  for (const auto& [what, misses] : report.misses) out.List(what, misses);
  if (!report.faults.examples.empty()) out.text += "\nFirst faults:\n";
  for (const std::string& example : report.faults.examples) out.text += "  " + example + "\n";
  return out.text;
}

std::string FormatReportAsJson(const Report& report) {
  const auto& floor = report.floor_tuples_per_second;
  const Json json = {
      {"windows", report.windows},
      {"windows_with_switch_missing", report.windows_with_switch_missing},
      {"results", report.results},
      {"queries_checked", ToJson(report.queries_checked)},
      {"results_checked", ToJson(report.results_checked)},
      {"wrong", report.faults.wrong},
      {"missing", report.faults.missing},
      {"doubled", report.faults.doubled},
      {"out_of_order", report.faults.out_of_order},
      {"refused", report.refused},
      {"delayed_changes", report.delayed_changes},
      {"faults", report.faults.examples},
      {"exact", ToJson(report.exact)},
      {"worst_query", report.worst_query},
      {"worst_query_exact", ToJson(report.worst_query_exact)},
      {"worst_query_over_all", ToJson(report.worst_query_over_all)},
      {"undecided", report.undecided},
      {"exact_labelled", ToJson(report.exact_labelled)},
      {"exact_in_surge", ToJson(report.exact_in_surge)},
      {"exact_missed_by_surge", ToJson(report.exact_missed_by_surge)},
      {"exact_with_switch_missing", ToJson(report.exact_with_switch_missing)},
      {"narrow_entries", ToJson(report.narrow_entries)},
      {"entries_covering_all", report.entries_covering_all},
      {"entries_covering_all_later", report.entries_covering_all_later},
      {"attack_rows_named", ToJson(report.attack_rows_named)},
      {"attack_rows_named_first", ToJson(report.attack_rows_named_first)},
      {"attack_rows_named_later", ToJson(report.attack_rows_named_later)},
      {"attack_rows_named_at_twice", ToJson(report.attack_rows_named_at_twice)},
      {"attack_rows_named_of_unknown_size", ToJson(report.attack_rows_named_of_unknown_size)},
      {"attack_rows_exact", ToJson(report.attack_rows_exact)},
      {"attack_rows_exact_outside_surge", ToJson(report.attack_rows_exact_outside_surge)},
      {"detection", ToJson(report.detection)},
      {"detection_by_kind", ToJson(report.detection_by_kind)},
      {"detection_by_size", ToJson(report.detection_by_size)},
      {"false_alarms", report.false_alarms},
      {"false_alarms_by_kind", report.false_alarms_by_kind},
      {"by_kind", ToJson(report.by_kind)},
      {"by_window", ToJson(report.by_window)},
      {"misses", ToJson(report.misses)},
      {"floor_tuples_per_second", floor ? Json(*floor) : Json()}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace needlepoint::reference
