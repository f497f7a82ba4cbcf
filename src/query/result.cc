#include "query/result.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

#include "base/time_format.h"

namespace needlepoint::query {
namespace {

using Json = nlohmann::ordered_json;
using Columns = std::vector<Column>;

Json ValueJson(const Value& value, Type type) {
  if (IsAbsent(value)) return nullptr;
  if (const auto* number = std::get_if<int64_t>(&value)) return *number;
  return FormatValue(value, type);
}

Json RangeJson(const Range& range) {
  const auto end = [](std::optional<int64_t> number) { return number ? Json(*number) : Json(); };
  return Json::array({end(range.low), end(range.high)});
}

Json RowsJson(const std::vector<Row>& rows, const Columns& columns) {
  Json list = Json::array();
  for (const Row& row : rows) {
    Json& object = list.emplace_back(Json::object());
    for (size_t i = 0; i < columns.size(); ++i) {
      object[columns[i].name] = ValueJson(row[i], columns[i].type);
    }
  }
  return list;
}

Json NamesJson(const std::vector<std::string>& names) {
  Json list = Json::array();
  for (const std::string& name : names) list.push_back(EscapeText(name));
  return list;
}

Json AffectedJson(const Affected& entry, const Columns& columns) {
  Json keys = Json::object();
  for (const auto& [name, key] : entry.keys) {
    const auto column = std::ranges::find(columns, name, &Column::name);
    NP_CHECK(column != columns.end());
    const auto* range = std::get_if<Range>(&key);
    keys[name] =
        range != nullptr ? RangeJson(*range) : ValueJson(std::get<Value>(key), column->type);
  }
  Json bounds = Json::object();
  for (const auto& [name, range] : entry.bounds) bounds[name] = RangeJson(range);
  Json object = {{"keys", keys}, {"reason", ReasonName(entry.reason)}, {"bounds", bounds}};
  if (!entry.switches.empty()) object["switches"] = NamesJson(entry.switches);
  return object;
}

bool Matches(const std::variant<Value, Range>& key, const Value& value) {
  if (const auto* range = std::get_if<Range>(&key)) {
    const auto* number = std::get_if<int64_t>(&value);
    return number != nullptr && range->low.value_or(*number) <= *number &&
           *number <= range->high.value_or(*number);
  }
  const auto* outer = std::get_if<Prefix>(&std::get<Value>(key));
  const auto* inner = std::get_if<Prefix>(&value);
  return outer != nullptr && inner != nullptr ? outer->Contains(*inner)
                                              : std::get<Value>(key) == value;
}

}  // namespace

std::string_view ReasonName(Reason reason) { return kReasonNames[static_cast<size_t>(reason)]; }

std::string EscapeText(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  std::string text;
  while (!bytes.empty()) {
    const char* end = bytes.begin();
    const bool is_valid = utf::is_valid_codepoint(utf::utf_traits<char>::decode(end, bytes.end()));
    // A backslash that would read as an escape is escaped too, so no two values look the same.
    if (is_valid && !bytes.starts_with("\\x")) {
      text.append(bytes.begin(), end);
      bytes.remove_prefix(end - bytes.begin());
    } else {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(bytes.front()));
      bytes.remove_prefix(1);
    }
  }
  return text;
}

std::string FormatValue(const Value& value, Type type) {
  if (const auto* number = std::get_if<int64_t>(&value)) return std::to_string(*number);
  if (const auto* text = std::get_if<std::string>(&value)) return EscapeText(*text);
  const auto* prefix = std::get_if<Prefix>(&value);
  if (prefix == nullptr) return "null";
  return type != Type::kPrefix && prefix->IsAddress() ? FormatAddress(*prefix)
                                                      : FormatPrefix(*prefix);
}

std::string FormatResult(const Result& result) {
  Json json;
  json["query"] = result.query;
  json["version"] = result.version;
  json["window"] = result.window;
  json["start"] = FormatInstant(result.start);
  if (result.length % kSecond != 0) {
    json["seconds"] = static_cast<double>(result.length) / kSecond;
  } else if (result.length > 0) {
    json["seconds"] = result.length / kSecond;
  }
  json["status"] = result.IsExact() ? "exact" : "degraded";
  json["labels"] = Json::object();
  for (const auto& [name, text] : result.labels) json["labels"][name] = EscapeText(text);
  json["keys"] = Json::array();
  for (const Column& column : result.columns) {
    if (!column.is_value) json["keys"].push_back(column.name);
  }
  json["rows"] = RowsJson(result.rows, result.columns);
  json["affected"] = Json::array();
  for (const Affected& entry : result.affected) {
    json["affected"].push_back(AffectedJson(entry, result.columns));
  }
  if (const std::optional<Sampling>& sampled = result.sampled) {
    json["sampled"] = {{"switches", sampled->switches},
                       {"unchecked", sampled->unchecked},
                       {"one_in", sampled->one_in},
                       {"chance", sampled->chance},
                       {"estimate", RowsJson(sampled->estimate, result.columns)}};
    if (sampled->awaited_windows) json["sampled"]["awaited_windows"] = *sampled->awaited_windows;
  }
  if (result.suspects) json["suspects"] = RowsJson(*result.suspects, result.columns);
  if (result.suspects_over_threshold) json["suspects_over_threshold"] = true;
  if (result.suspects_complete) json["suspects_complete"] = true;
  if (result.suspects_cut_short) json["suspects_cut_short"] = true;
  if (!result.partial.empty()) json["partial"] = NamesJson(result.partial);
  for (const auto& [name, since] : result.link_down_since)
    json["link_down_since"][EscapeText(name)] = since;
  if (!result.missing_earlier.empty()) json["missing_earlier"] = NamesJson(result.missing_earlier);
  if (!result.drained.empty()) json["drained"] = NamesJson(result.drained);
  if (!result.partly_drained.empty()) json["partly_drained"] = NamesJson(result.partly_drained);
  if (!result.cut_short.empty()) json["cut_short"] = NamesJson(result.cut_short);
  if (!result.drained_earlier.empty()) json["drained_earlier"] = NamesJson(result.drained_earlier);
  if (!result.back_from_drain.empty()) json["back_from_drain"] = NamesJson(result.back_from_drain);
  return json.dump();
}

bool Covers(const Affected& entry, const std::vector<Column>& columns, const Row& row) {
  return std::ranges::all_of(entry.keys, [&](const auto& key) {
    const auto column = std::ranges::find(columns, key.first, &Column::name);
    return column != columns.end() && Matches(key.second, row[column - columns.begin()]);
  });
}

}  // namespace needlepoint::query
