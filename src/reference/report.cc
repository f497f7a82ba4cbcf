#include "reference/report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

namespace needlepoint::reference {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxShownQueries = 5;  // For each kind of miss.

double MeanSeconds(const Detection& detection) {
  return std::reduce(detection.seconds.begin(), detection.seconds.end()) /
         static_cast<double>(detection.seconds.size());
}

double Quantile(std::vector<double> values, double share) {
  const auto place = values.begin() + static_cast<size_t>(std::ceil(share * values.size())) - 1;
  std::ranges::nth_element(values, place);
  return *place;
}

Json Quantiles(const std::vector<double>& values) {
  if (values.empty()) return {};
  return {{"p50", Quantile(values, 0.5)},
          {"p99", Quantile(values, 0.99)},
          {"worst", Quantile(values, 1)},
          {"of", values.size()}};
}

const ExactShare& OfKind(const Report& report, const std::string& kind,
                         ExactShare KindScore::*exact) {
  static const ExactShare kNone;
  return kind.empty() ? kNone : report.by_kind.at(kind).*exact;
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

Json ToJson(const AlertScore& score) {
  Json victims = Json::array();
  for (const VictimTimes& one : score.victims) {
    victims.push_back({{"query", one.query},
                       {"key", Json::parse(one.key.empty() ? "null" : one.key)},
                       {"attack", one.attack},
                       {"multiple", one.multiple},
                       {"count_or_sum", one.count_or_sum},
                       {"seconds_to_detect", one.to_detect ? Json(*one.to_detect) : Json()},
                       {"seconds_to_alert", one.to_alert ? Json(*one.to_alert) : Json()}});
  }
  return {{"victims_alerted", ToJson(score.victims_alerted)},
          {"victims_at_twice_in_time", ToJson(score.victims_at_twice_in_time)},
          {"windows_to_alert", Quantiles(score.windows_to_alert)},
          {"seconds_to_alert", Quantiles(score.seconds_to_alert)},
          {"false_suspected", ToJson(score.false_suspected)},
          {"suspected_unchecked", score.suspected_unchecked},
          {"victims", std::move(victims)}};
}

Json ToJson(const KindScore& score) {
  return {{"exact", ToJson(score.exact)},
          {"exact_in_surge", ToJson(score.exact_in_surge)},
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
std::string ListWindows(const std::set<int64_t>& windows) {
  std::vector<std::string> stretches;
  for (const int64_t window : windows) {
    if (windows.contains(window - 1)) continue;
    int64_t last = window;
    while (windows.contains(last + 1)) ++last;
    stretches.push_back(last == window ? std::to_string(window)
                                       : fmt::format("{}-{}", window, last));
  }
  return fmt::format("{}", fmt::join(stretches, ", "));
}

Json ToJson(const std::set<int64_t>& windows) { return ListWindows(windows); }

// The queries with the most misses come first.
Json ToJson(const Misses& misses) {
  Json json = Json::array();
  for (const auto& [query, counts] : misses) {
    int64_t total = 0;
    for (const auto& [window, count] : counts) total += count;
    const auto windows = std::views::keys(counts);
    json.push_back({{"query", query},
                    {"count", total},
                    {"windows", ListWindows({windows.begin(), windows.end()})}});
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
  void Line(std::string_view label, const std::vector<double>& values) {
    if (values.empty()) return;
    Line(label, fmt::format("p50 {:.3g}, p99 {:.3g}, worst {:.3g}", Quantile(values, 0.5),
                            Quantile(values, 0.99), Quantile(values, 1)));
  }

  void Lines(const AlertScore& score) {
    Line("Victims that got an alert", score.victims_alerted);
    Line("  in time, at twice the threshold or more", score.victims_at_twice_in_time);
    Line("  windows to the alert", score.windows_to_alert);
    Line("  seconds to the alert", score.seconds_to_alert);
    Line("Suspected alerts that are false", score.false_suspected);
    if (score.suspected_unchecked > 0)
      Line("Suspected alerts not checked", score.suspected_unchecked);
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
  out.Line("Results that name a healthy switch", report.results_naming_healthy_switch);
  out.Line("Exact", report.exact.all);
  out.Line("  where the true answer is not empty", report.exact.not_empty);
  if (report.undecided > 0)
    out.Line("  degraded, and only assumed not to be empty", report.undecided);
  out.Line("  worst query, " + report.worst_query, report.worst_query_exact.Lower());
  out.Line("  worst kind, " + report.worst_kind,
           OfKind(report, report.worst_kind, &KindScore::exact).Lower());
  out.Line("  in the surge's windows", report.exact_in_surge.Lower());
  out.Line("  worst kind in them, " + report.worst_kind_in_surge,
           OfKind(report, report.worst_kind_in_surge, &KindScore::exact_in_surge).Lower());
  out.Line("  queries that the surge misses", report.exact_missed_by_surge.Lower());
  out.Line("Exact in windows with a switch missing", report.exact_with_switch_missing.Lower());
  out.Line("Complete in those windows", report.complete.Lower());
  out.Line("  compared with the truth on the others", report.complete_compared);
  out.Line("Attack rows named in those windows", report.attack_rows_named_with_switch_missing);
  for (const auto& [query, share] : report.by_customer)
    out.Line("Customers with no affected key, " + query, share);
  for (const auto& [query, share] : report.rows_named_over_limit) {
    out.Line("Rows named at 1.2 times their limit, " + query, share);
    out.Line("  of unknown size", report.rows_named_of_unknown_size.at(query));
  }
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
  if (report.alerts) out.Lines(*report.alerts);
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
      {"results_naming_healthy_switch", report.results_naming_healthy_switch},
      {"healthy_switches_named", ToJson(report.healthy_switches_named)},
      {"exact", ToJson(report.exact)},
      {"worst_kind", report.worst_kind},
      {"worst_kind_exact", ToJson(OfKind(report, report.worst_kind, &KindScore::exact))},
      {"worst_kind_in_surge", report.worst_kind_in_surge},
      {"worst_kind_in_surge_exact",
       ToJson(OfKind(report, report.worst_kind_in_surge, &KindScore::exact_in_surge))},
      {"worst_query", report.worst_query},
      {"worst_query_exact", ToJson(report.worst_query_exact)},
      {"worst_query_over_all", ToJson(report.worst_query_over_all)},
      {"undecided", report.undecided},
      {"exact_labelled", ToJson(report.exact_labelled)},
      {"exact_in_surge", ToJson(report.exact_in_surge)},
      {"exact_missed_by_surge", ToJson(report.exact_missed_by_surge)},
      {"exact_with_switch_missing", ToJson(report.exact_with_switch_missing)},
      {"complete", ToJson(report.complete)},
      {"complete_compared", ToJson(report.complete_compared)},
      {"by_customer", ToJson(report.by_customer)},
      {"rows_named_over_limit", ToJson(report.rows_named_over_limit)},
      {"rows_named_of_unknown_size", ToJson(report.rows_named_of_unknown_size)},
      {"attack_rows_named_with_switch_missing",
       ToJson(report.attack_rows_named_with_switch_missing)},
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
      {"alerts", report.alerts ? ToJson(*report.alerts) : Json()},
      {"by_kind", ToJson(report.by_kind)},
      {"by_window", ToJson(report.by_window)},
      {"misses", ToJson(report.misses)},
      {"floor_tuples_per_second", floor ? Json(*floor) : Json()}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace needlepoint::reference
