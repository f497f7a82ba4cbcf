#include "archive/key_filter.h"

#include "delivery/result_view.h"

namespace needlepoint::archive {
namespace {

using delivery::Json;
using delivery::ResultView;

absl::StatusOr<std::string> Narrow(const std::string& line, const std::string& text) {
  NP_ASSIGN_OR_RETURN(const ResultView result, ResultView::Parse(line));
  const absl::StatusOr<Json> key = result.ParseKey(text);
  if (!key.ok()) {
    return BadInput("in the result of {}: {}", result.json().value("start", Json()).dump(),
                    std::string(key.status().message()));
  }
  Json why = result.Why(*key);
  const bool exact = why["exact"];
  why["status"] = exact ? "exact" : "degraded";
  why["affected"] = exact ? Json::array() : Json::array({why["affected"]});
  Json narrowed;
  for (const auto& [name, value] : result.json().items()) {
    narrowed[name] = why.contains(name) ? std::move(why[name]) : Json(value);
  }
  return narrowed.dump();
}

// Asks a result whose only row is the event's key.
bool IsKey(const Json& columns, const std::string& text) {
  if (!columns.is_object() || columns.empty()) return false;
  Json names = Json::array();
  for (const auto& [name, value] : columns.items()) names.push_back(name);
  const Json alone = {
      {"keys", names}, {"rows", Json::array({columns})}, {"affected", Json::array()}};
  const absl::StatusOr<ResultView> result = ResultView::Parse(alone.dump());
  const absl::StatusOr<Json> key = result.ok() ? result->ParseKey(text) : result.status();
  return key.ok() && !result->Why(*key)["rows"].empty();
}

// It may have more, as a label or a column can have either name.
std::string PartWithKey(const std::string& event) {
  const size_t first = event.find(R"("key":)");
  const size_t end = event.rfind(R"("values":)");
  return first < end ? event.substr(first, end - first) : event;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ResultsForKey(std::vector<std::string> results,
                                                       const std::string& key) {
  for (std::string& line : results) {
    // Most results are empty, and need no parsing once the key has been checked.
    if (&line != results.data() && line.ends_with(R"("rows":[],"affected":[]})")) continue;
    NP_ASSIGN_OR_RETURN(line, Narrow(line, key));
  }
  return results;
}

std::vector<std::string> EventsForKey(std::vector<std::string> events, const std::string& key) {
  std::map<std::string, bool> matches;  // Events share few keys, and parsing is most of the cost.
  std::erase_if(events, [&](const std::string& line) {
    const auto [match, is_new] = matches.try_emplace(PartWithKey(line));
    if (!is_new) return !match->second;
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    match->second = event.contains("key") && IsKey(event["key"], key);
    return !match->second;
  });
  return events;
}

}  // namespace needlepoint::archive
