#include "cli/result_text.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>

#include "cli/text_table.h"

namespace needlepoint::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxLinesShown = 20;  // Of one list.

std::string More(const Json& list) {
  if (list.size() <= kMaxLinesShown) return "";
  return fmt::format("  ... and {} more; --json gives all\n", list.size() - kMaxLinesShown);
}

std::string RowsText(const Json& rows) {
  if (rows.empty()) return "";
  std::vector<std::vector<std::string>> table(1);
  for (const auto& [column, value] : rows[0].items()) table[0].push_back(column);
  for (size_t i = 0; i < std::min(rows.size(), kMaxLinesShown); ++i) {
    std::vector<std::string>& line = table.emplace_back();
    for (const Json& value : rows[i]) line.push_back(Plain(value));
  }
  return FormatTable(std::move(table), "  ") + More(rows);
}

// Rows come in no order, and only the first few are shown.
Json LargestFirst(Json rows, const Json& keys) {
  if (rows.empty()) return rows;
  const Json first = rows[0];
  for (const auto& column : first.items()) {
    if (std::find(keys.begin(), keys.end(), column.key()) != keys.end()) continue;
    std::ranges::stable_sort(rows.get_ref<Json::array_t&>(), [&](const Json& a, const Json& b) {
      return a.at(column.key()) > b.at(column.key());
    });
    break;
  }
  return rows;
}

std::string AffectedText(const Json& entry) {
  std::string text = fmt::format("  {}: {}", Plain(entry.at("reason")),
                                 entry.at("keys").empty() ? "any key" : Pairs(entry["keys"]));
  if (!entry.value("bounds", Json()).empty()) text += ", with " + Pairs(entry["bounds"]);
  if (entry.contains("switches")) {
    text += "; missing " + absl::StrJoin(entry["switches"].get<std::vector<std::string>>(), " ");
  }
  return Printable(text) + '\n';
}

std::string SuspectsText(const Json& parent) {
  if (parent.value("suspects", Json()).empty()) return "";
  return "  on the switches that reported:\n" + RowsText(parent["suspects"]);
}

std::string SampledText(const Json& result) {
  if (!result.contains("sampled")) return "";
  const Json& sampled = result["sampled"];
  if (!sampled.contains("estimate"))
    return fmt::format("  sampled; a bound fails with a chance of at most {:.2g}\n",
                       sampled.at("chance").get<double>());
  const Json& estimate = sampled.at("estimate");
  return fmt::format("  sampled at 1 in {}, {}; the estimate{}\n", Plain(sampled.at("one_in")),
                     sampled.at("unchecked") == 0 ? "checked" : "unchecked",
                     estimate.empty() ? " has no rows" : ":") +
         RowsText(LargestFirst(estimate, result.at("keys")));
}

// Empty if no switch is drained.
std::string DrainedText(const Json& parent, std::string_view before, std::string_view after) {
  const auto names = parent.value("drained", std::vector<std::string>());
  if (names.empty()) return "";
  return fmt::format("{}without the drained {}{}", before, Printable(absl::StrJoin(names, " ")),
                     after);
}

}  // namespace

std::string Plain(const Json& value) {
  if (value.is_array() && value.size() == 2) {
    const auto end = [](const Json& number) { return number.is_null() ? "" : number.dump(); };
    return end(value[0]) + ".." + end(value[1]);
  }
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "-" : value.dump();
}

std::string Pairs(const Json& object) {
  std::vector<std::string> pairs;
  if (object.is_null()) return "";
  for (const auto& [name, value] : object.items()) pairs.push_back(name + '=' + Plain(value));
  return absl::StrJoin(pairs, " ");
}

std::string ResultText(const Json& result) {
  const Json& rows = result.at("rows");
  const std::string length =
      result.contains("seconds") ? " +" + Plain(result["seconds"]) + "s" : "";
  std::string text = fmt::format(
      "{}{}  window {}  {} v{}  {}, {} row{}\n", Plain(result.at("start")), length,
      Plain(result.at("window")), Plain(result.at("query")), Plain(result.at("version")),
      Plain(result.at("status")), rows.size(), rows.size() == 1 ? "" : "s");
  if (const Json of = result.value("percentile", Json()); !of.is_null()) {
    text += fmt::format("  percentile {:g} of {} steps of {} s\n", of.at("percent").get<double>(),
                        Plain(of.at("steps")), Plain(of.at("seconds")));
  }
  text += RowsText(LargestFirst(rows, result.at("keys")));
  const Json& affected = result.at("affected");
  for (size_t i = 0; i < std::min(affected.size(), kMaxLinesShown); ++i) {
    text += AffectedText(affected[i]);
  }
  return text + More(affected) + SuspectsText(result) + SampledText(result) +
         DrainedText(result, "  ", "\n");
}

std::string EventText(const Json& event) {
  const char* remark = event.value("certainty", "") == "suspected" ? " (suspected)"
                       : event.value("exact", true)                ? ""
                                                                   : " (lower bounds)";
  std::string detail = Pairs(event.at("values")) + remark;
  if (!event.value("largest", Json()).empty()) detail += ", largest " + Pairs(event["largest"][0]);
  if (event.contains("reason")) {
    const std::string last = std::exchange(detail, Plain(event["reason"]));
    if (event.contains("duration_seconds")) {
      detail +=
          " after " + absl::FormatDuration(absl::Seconds(event["duration_seconds"].get<double>()));
    }
    if (!event.value("peak", Json()).empty()) {
      const bool is_bound =
          !event.value("peak_exact", false) && event.value("certainty", "") == "certain";
      detail += fmt::format(", peak {}{}, last {}", is_bound ? "at least " : "",
                            Pairs(event["peak"]), last);
    }
  }
  const char* separator = ", cannot see ";
  for (const Json& keys : event.value("unseen", Json::array()))
    detail += std::exchange(separator, "; ") + (keys.empty() ? "any key" : Pairs(keys));
  detail += DrainedText(event, ", ", "");
  return Printable(fmt::format("{}  {:<6}  {}  {}  {}  [{}]", Plain(event.at("start")),
                               Plain(event.at("event")), Plain(event.at("query")),
                               Pairs(event.at("key")), detail, Plain(event.at("id")))) +
         '\n';
}

std::string WhyText(const Json& why) {
  std::string text =
      Printable(fmt::format("{}: {} in window {} of {}", Plain(why.at("answer")),
                            Pairs(why.at("key")), Plain(why.at("window")), Plain(why.at("query"))));
  if (why.contains("seconds"))
    text += fmt::format(", which ends a window of {}s", Plain(why["seconds"]));
  if (why.contains("affected")) text += "; the result is degraded here";
  if (!why.contains("affected") && !why.contains("drained"))
    text += why.value("exact", true) ? "; this is certain" : "; this rests on samples";
  text += DrainedText(why, "; this is ", "") + '\n';
  text += RowsText(why.at("rows"));
  if (why.contains("affected")) text += AffectedText(why["affected"]);
  if (why.contains("shortage")) {
    text += Printable(fmt::format("  short of {}: {}", Plain(why["shortage"].at("resource")),
                                  Plain(why["shortage"].at("advice")))) +
            '\n';
  }
  return text + SuspectsText(why);
}

}  // namespace needlepoint::cli
