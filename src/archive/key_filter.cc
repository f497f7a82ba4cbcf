#include "archive/key_filter.h"

#include "delivery/result_view.h"
#include "delivery/typed_key.h"

namespace needlepoint::archive {
namespace {

using delivery::Json;
using delivery::ResultView;

// Reads the text once for each set of columns.
class TypedKey {
 public:
  explicit TypedKey(const std::string& text) : text_(text) {}

  absl::StatusOr<Json> Narrow(const ResultView& result) {
    const std::vector<query::Column> columns = result.KeyColumns();
    std::vector<std::pair<std::string, Type>> shape;
    shape.reserve(columns.size());
    for (const query::Column& column : columns) shape.emplace_back(column.name, column.type);
    const auto [readings, is_new] = readings_.try_emplace(shape);
    if (is_new) readings->second = delivery::ReadingsOfKey(columns, text_);
    NP_RETURN_IF_ERROR(readings->second.status());
    return result.NarrowedTo(*readings->second);
  }

  // Asks a result whose only row is the event's key. Nothing if the text does not fit its columns.
  std::optional<bool> Matches(const Json& columns) {
    if (!columns.is_object() || columns.empty()) return std::nullopt;
    Json names = Json::array();
    for (const auto& [name, value] : columns.items()) names.push_back(name);
    const absl::StatusOr<ResultView> result = ResultView::Of(
        {{"keys", names}, {"rows", Json::array({columns})}, {"affected", Json::array()}});
    const absl::StatusOr<Json> narrowed = result.ok() ? Narrow(*result) : result.status();
    return narrowed.ok() ? std::optional(!narrowed->at("rows").empty()) : std::nullopt;
  }

 private:
  const std::string& text_;
  std::map<std::vector<std::pair<std::string, Type>>, absl::StatusOr<std::vector<Json>>> readings_;
};

// It may have more, as a label or a column can have either name.
std::string PartWithKey(const std::string& event) {
  const size_t first = event.find(R"("key":)");
  const size_t end = event.rfind(R"("values":)");
  return first < end && !std::string_view(event).substr(first).starts_with(R"("key":null)")
             ? event.substr(first, end - first)
             : event;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ResultsForKey(std::vector<std::string> results,
                                                       const std::string& key, bool fits_another) {
  TypedKey typed(key);
  bool fits = fits_another;
  absl::Status misfit;
  for (std::string& line : results) {
    // Most results are empty, and need no parsing once the key has been checked.
    if (fits && line.ends_with(R"("rows":[],"affected":[]})")) continue;
    NP_ASSIGN_OR_RETURN(const ResultView result, ResultView::Parse(line));
    if (const absl::StatusOr<Json> narrowed = typed.Narrow(result); narrowed.ok()) {
      fits = true;
      line = narrowed->dump();
    } else if (misfit.ok()) {
      misfit = BadInput("in the result of {}: {}", result.json().value("start", Json()).dump(),
                        std::string(narrowed.status().message()));
    }
  }
  if (!fits) NP_RETURN_IF_ERROR(misfit);
  return results;
}

std::vector<std::string> EventsForKey(std::vector<std::string> events, const std::string& key) {
  std::map<std::string, bool> matches;  // Events share few keys, and parsing is most of the cost.
  TypedKey typed(key);
  std::erase_if(events, [&](const std::string& line) {
    const auto [match, is_new] = matches.try_emplace(PartWithKey(line));
    if (!is_new) return !match->second;
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("key")) return true;
    const auto may_cover = [&](const Json& pattern) {
      return typed.Matches(pattern).value_or(true);
    };
    const Json shared_by = event.value("shared_by", Json::array());
    match->second = typed.Matches(event["key"]).value_or(false) ||
                    std::any_of(shared_by.begin(), shared_by.end(), may_cover);
    return !match->second;
  });
  return events;
}

}  // namespace needlepoint::archive
