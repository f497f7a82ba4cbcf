#include <absl/time/time.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "query/result.h"

namespace needlepoint::query {
namespace {

using Json = nlohmann::ordered_json;
using Columns = std::vector<Column>;

constexpr double kMaxWindowSeconds = 86'400;

// The readers below report a wrong shape as the JSON library does, by an exception, which
// ParseResult turns into a status.
void Require(bool holds, std::string_view problem) {
  if (!holds) throw std::runtime_error(std::string(problem));
}

const Json::array_t& ReadList(const Json& json) { return json.get_ref<const Json::array_t&>(); }
const Json::object_t& ReadObject(const Json& json) { return json.get_ref<const Json::object_t&>(); }

std::string TextOf(const Json& json) {
  const std::string_view text = json.get_ref<const std::string&>();
  std::string bytes;
  for (size_t i = 0; i < text.size(); ++i) {
    const std::string_view escape = text.substr(i, 4);
    auto byte = static_cast<uint8_t>(text[i]);
    if (escape.starts_with("\\x")) {
      Require(escape.size() == 4 &&
                  std::from_chars(escape.begin() + 2, escape.end(), byte, 16).ptr == escape.end(),
              "\\x needs two hex digits");
      i += 3;
    }
    bytes.push_back(static_cast<char>(byte));
  }
  return bytes;
}

int64_t NumberOf(const Json& json) {
  Require(json.is_number_integer() && (!json.is_number_unsigned() || json.get<int64_t>() >= 0),
          "expected a signed 64-bit integer");
  return json.get<int64_t>();
}

Value ReadValue(const Json& json, Type type) {
  if (json.is_null()) return Absent{};
  if (type == Type::kNumber) return NumberOf(json);
  if (type == Type::kText) return TextOf(json);
  const std::optional<Prefix> prefix = ParsePrefix(json.get<std::string>());
  if (!prefix) throw std::runtime_error("expected an address or a prefix");
  return *prefix;
}

Range ReadRange(const Json& json) {
  Require(ReadList(json).size() == 2, "a range has two ends");
  const auto end = [](const Json& number) {
    return number.is_null() ? std::nullopt : std::optional(NumberOf(number));
  };
  return {end(json[0]), end(json[1])};
}

std::vector<std::string> ReadNames(const Json& parent, const char* key) {
  std::vector<std::string> names;
  if (!parent.contains(key)) return names;
  for (const Json& name : ReadList(parent[key])) names.push_back(TextOf(name));
  return names;
}

std::vector<Row> ReadRows(const Json& json, const Columns& columns) {
  std::vector<Row> rows;
  for (const Json& object : ReadList(json)) {
    Require(object.size() == columns.size(), "a row's columns differ from the query's");
    Row& row = rows.emplace_back();
    for (const Column& column : columns) {
      row.push_back(ReadValue(object.at(column.name), column.type));
    }
  }
  return rows;
}

Type TypeOf(const std::string& name, const Columns& columns) {
  const auto column = std::ranges::find(columns, name, &Column::name);
  Require(column != columns.end(), "`affected` names a column that the query lacks");
  return column->type;
}

Affected ReadAffected(const Json& json, const Columns& columns) {
  Affected entry;
  for (const auto& [name, key] : ReadObject(json.at("keys"))) {
    const Type type = TypeOf(name, columns);
    if (key.is_array() && type == Type::kNumber) {
      entry.keys[name] = ReadRange(key);
    } else {
      entry.keys[name] = ReadValue(key, type);
    }
  }
  const auto* reason = std::ranges::find(kReasonNames, json.at("reason").get<std::string>());
  Require(reason != kReasonNames.end(), "unknown reason");
  entry.reason = static_cast<Reason>(reason - kReasonNames.begin());
  if (json.contains("bounds")) {
    for (const auto& [name, range] : ReadObject(json["bounds"])) {
      Require(TypeOf(name, columns) == Type::kNumber, "only numbers have bounds");
      entry.bounds[name] = ReadRange(range);
    }
  }
  entry.switches = ReadNames(json, "switches");
  return entry;
}

Result ReadResult(const Json& json, const Columns& columns) {
  Result result;
  result.query = json.at("query").get<std::string>();
  result.version = NumberOf(json.at("version"));
  result.window = NumberOf(json.at("window"));
  absl::Time start;
  Require(absl::ParseTime(absl::RFC3339_full, json.at("start").get<std::string>(), &start, nullptr),
          "`start` is not a time");
  result.start = absl::ToUnixNanos(start);
  const double seconds = json.value("seconds", 0.0);
  Require(seconds >= 0 && seconds <= kMaxWindowSeconds, "`seconds` is not the length of a window");
  result.length = absl::ToInt64Milliseconds(absl::Seconds(seconds)) * kMillisecond;
  if (json.contains("labels")) {
    for (const auto& [name, text] : ReadObject(json["labels"])) result.labels[name] = TextOf(text);
  }
  result.columns = columns;
  if (json.contains("keys")) {
    std::vector<std::string> keys;
    for (const Column& column : columns) {
      if (!column.is_value) keys.push_back(column.name);
    }
    Require(ReadNames(json, "keys") == keys, "`keys` are not the query's");
  }
  result.rows = ReadRows(json.at("rows"), columns);
  for (const Json& entry : ReadList(json.at("affected"))) {
    result.affected.push_back(ReadAffected(entry, columns));
  }
  if (json.contains("sampled")) {
    const Json& sampled = json["sampled"];
    result.sampled = {NumberOf(sampled.at("switches")), NumberOf(sampled.at("unchecked")),
                      NumberOf(sampled.at("one_in")), sampled.at("chance").get<double>(),
                      ReadRows(sampled.at("estimate"), columns)};
    if (sampled.contains("awaited_windows"))
      result.sampled->awaited_windows = NumberOf(sampled["awaited_windows"]);
  }
  Require(json.at("status") == (result.IsExact() ? "exact" : "degraded"),
          "`status` disagrees with `affected`");
  if (json.contains("suspects")) result.suspects = ReadRows(json["suspects"], columns);
  result.suspects_over_threshold = json.value("suspects_over_threshold", false);
  result.suspects_complete = json.value("suspects_complete", false);
  result.suspects_cut_short = json.value("suspects_cut_short", false);
  Require(result.suspects || !(result.suspects_over_threshold || result.suspects_complete),
          "it lacks its `suspects`");
  result.partial = ReadNames(json, "partial");
  result.drained = ReadNames(json, "drained");
  result.partly_drained = ReadNames(json, "partly_drained");
  result.cut_short = ReadNames(json, "cut_short");
  return result;
}

}  // namespace

absl::StatusOr<Result> ParseResult(std::string_view line, const std::vector<Column>& columns) {
  try {
    return ReadResult(Json::parse(line), columns);
  } catch (const std::exception& error) {
    return BadInput("not a result: {}", error.what());
  }
}

}  // namespace needlepoint::query
