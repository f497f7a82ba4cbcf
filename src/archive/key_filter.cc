#include "archive/key_filter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "delivery/result_view.h"
#include "delivery/typed_key.h"
#include "packet/field.h"
#include "packet/prefix.h"

namespace needlepoint::archive {
namespace {

using delivery::Json;
using delivery::ResultView;

// The first part of a key that is an address, with no column's name or with a field's. Or empty.
std::string AddressIn(const std::string& key) {
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(key, ','))) {
    const size_t equals = part.find('=');
    const bool is_named = equals != std::string::npos;
    const std::string value(absl::StripAsciiWhitespace(is_named ? part.substr(equals + 1) : part));
    const std::optional<Field> field = FindField(part.substr(0, equals));
    if (ParsePrefix(value) && (!is_named || (field && Info(*field).type != Type::kText)))
      return part;
  }
  return "";
}

// Whether its rows show that no key column holds addresses.
bool LacksAddresses(const ResultView& result) {
  const std::vector<query::Column> columns = result.KeyColumns();
  const Json& rows = result.json().at("rows");
  for (const query::Column& column : columns) {
    if (column.type == Type::kAddress || column.type == Type::kPrefix) return false;
    for (const Json& row : rows) {
      const Json value = row.value(column.name, Json());
      if (value.is_string() && ParsePrefix(value.get<std::string>())) return false;
    }
  }
  return !columns.empty() && !rows.empty();
}

// Reads the text once for each set of columns.
class TypedKey {
 public:
  explicit TypedKey(const std::string& text) : text_(text), address_(AddressIn(text)) {}

  absl::StatusOr<Json> Narrow(const ResultView& result) {
    const std::vector<query::Column> columns = result.KeyColumns();
    std::vector<std::pair<std::string, Type>> shape;
    shape.reserve(columns.size());
    for (const query::Column& column : columns) shape.emplace_back(column.name, column.type);
    const auto [readings, is_new] = readings_.try_emplace(shape);
    if (is_new) readings->second = delivery::ReadingsOfKey(columns, text_);
    NP_RETURN_IF_ERROR(readings->second.status());
    if (!address_.empty() && LacksAddresses(result))
      return BadInput("no key column holds addresses; if `{}` is a text, name its column",
                      address_);
    const std::string name = text_.substr(0, text_.find('='));
    if (name != text_ && FindField(name) && !columns.empty() &&
        std::ranges::count(columns, name, &query::Column::name) == 0)
      return BadInput("`{}` is not a key column", name);
    return result.NarrowedTo(*readings->second);
  }

  // Asks a result whose only row is the event's key. Nothing if the text does not fit its columns.
  std::optional<bool> Matches(const Json& columns) {
    if (!columns.is_object() || columns.empty()) return std::nullopt;
    const absl::StatusOr<Json> narrowed = NarrowRow(columns, Json::array());
    return narrowed.ok() ? std::optional(!narrowed->at("rows").empty()) : std::nullopt;
  }

  // Given the key of any row of the group's query, which shows its columns, or else null.
  bool MayBeIn(const Json& group, const Json& sample) {
    if (sample.empty() || std::ranges::any_of(sample, &Json::is_null)) {  // It shows no type.
      const size_t equals = text_.find('=');
      const bool names_its_column = equals != std::string::npos &&
                                    text_.find(',') == std::string::npos &&
                                    group.contains(text_.substr(0, equals));
      return !names_its_column || Matches(group).value_or(true);
    }
    const absl::StatusOr<Json> narrowed = NarrowRow(sample, Json::array({{{"keys", group}}}));
    return narrowed.ok() && !narrowed->at("affected").empty();
  }

 private:
  absl::StatusOr<Json> NarrowRow(const Json& key, const Json& affected) {
    Json names = Json::array();
    for (const auto& [name, value] : key.items()) names.push_back(name);
    NP_ASSIGN_OR_RETURN(
        const ResultView result,
        ResultView::Of({{"keys", names}, {"rows", Json::array({key})}, {"affected", affected}}));
    return Narrow(result);
  }

  const std::string& text_;
  const std::string address_;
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

// By line, whether each event of a group's alert may concern the key. Only the group's own key can
// rule that out, as rows come and go between events. `largest` shows which columns the rows have.
std::map<std::string, bool> MatchesOfGroups(const std::vector<std::string>& events,
                                            TypedKey& typed) {
  const auto version_of = [](const Json& event) {
    return Json::array({event.value("query", Json()), event.value("version", Json())}).dump();
  };
  std::map<std::string, Json> of_groups;
  std::map<std::string, Json> samples;  // By an alert's id, and by a query's version.
  for (const std::string& line : events) {
    if (line.find(R"("rows_in_group":)") == std::string::npos) continue;
    Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("key") || !event["key"].is_object()) continue;
    const Json values = event.value("values", Json::object());
    if (!values.contains("rows_in_group")) continue;
    if (const Json& rows = event["largest"]; rows.is_array() && !rows.empty()) {
      Json& sample = samples[event["id"].dump()] = rows[0];
      for (const auto& [name, value] : values.items()) sample.erase(name);
      samples[version_of(event)] = sample;
    }
    of_groups[line] = std::move(event);
  }
  std::map<std::string, bool> matches;
  for (auto& [line, event] : of_groups) {
    Json sample = samples[event["id"].dump()];
    // Any other end may come from a version with other columns.
    if (sample.empty() && event.value("reason", "cleared") == "cleared")
      sample = samples[version_of(event)];
    matches[line] = typed.MayBeIn(event["key"], sample);
  }
  return matches;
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
  const std::map<std::string, bool> of_groups = MatchesOfGroups(events, typed);
  std::erase_if(events, [&](const std::string& line) {
    if (const auto group = of_groups.find(line); group != of_groups.end()) return !group->second;
    const auto [match, is_new] = matches.try_emplace(PartWithKey(line));
    if (!is_new) return !match->second;
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("key")) return true;
    const auto may_cover = [&](const Json& pattern) {
      return typed.Matches(pattern).value_or(true);
    };
    const Json shared_by = event.value("shared_by", Json::array());
    const Json unseen =
        event["key"].is_null() ? event.value("unseen", Json::array()) : Json::array();
    match->second = typed.Matches(event["key"]).value_or(false) ||
                    std::any_of(shared_by.begin(), shared_by.end(), may_cover) ||
                    std::any_of(unseen.begin(), unseen.end(), may_cover);
    return !match->second;
  });
  return events;
}

}  // namespace needlepoint::archive
