#include "delivery/typed_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/typed_text.h"
#include "packet/field.h"
#include "packet/prefix.h"
#include "query/lexer.h"
#include "query/result.h"

namespace needlepoint::delivery {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxReadings = 32;        // Each is looked for in all the rows.
constexpr size_t kMaxReadBytes = 1 << 20;  // In all of a reader's steps.
constexpr size_t kLeastStepBytes = 1'000;

std::string Trimmed(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// A backslash that begins no escape of the query language stands for itself.
std::string Unescaped(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    const auto [byte, length] = query::LeadingEscape(text).value_or(query::Escape{text[0], 1});
    bytes += byte;
    text.remove_prefix(length);
  }
  return bytes;
}

// As the query language writes it, or with a sign.
std::optional<int64_t> NumberIn(const std::string& typed) {
  if (HasLeadingZero(typed)) return std::nullopt;
  if (int64_t number = 0; absl::SimpleAtoi(typed, &number)) return number;
  const query::SourceFile file{.text = typed};
  const absl::StatusOr<std::vector<query::Token>> tokens = query::Tokenize(file);
  if (!tokens.ok() || tokens->front().span.Text() != typed) return std::nullopt;
  const query::Token& token = tokens->front();
  if (token.kind != query::TokenKind::kLiteral || token.type != Type::kNumber) return std::nullopt;
  return std::get<int64_t>(token.value);
}

// None if the column cannot hold it.
std::vector<std::string> ValuesOf(const std::string& typed, Type type) {
  const std::string trimmed = Trimmed(typed);
  if (type != Type::kText) {
    if (trimmed == "null" || (type != Type::kNumber && ParsePrefix(trimmed))) return {trimmed};
    const std::optional<int64_t> number = type == Type::kNumber ? NumberIn(trimmed) : std::nullopt;
    return number ? std::vector{std::to_string(*number)} : std::vector<std::string>{};
  }
  std::vector<std::string> values;
  for (const std::string& bytes : {Unescaped(typed), typed, Unescaped(trimmed), trimmed}) {
    std::string value = query::EscapeText(bytes);
    if (std::ranges::count(values, value) == 0) values.push_back(std::move(value));
  }
  return values;
}

class Reader {
 public:
  explicit Reader(const std::vector<query::Column>& columns) : columns_(columns) {}

  // Gives `key` its other columns from `text`, ending the next value at each comma in turn.
  void Continue(const Json& key, const std::string& text) {
    const bool last = key.size() + 1 == columns_.size();
    for (size_t end = last ? text.size() : text.find(','); end != std::string::npos && !TooMany();
         end = last ? std::string::npos : text.find(',', end + 1)) {
      read_bytes_ += std::max(text.size(), kLeastStepBytes);
      for (const Json& longer : Extend(key, text.substr(0, end))) {
        last ? readings.push_back(longer) : Continue(longer, text.substr(end + 1));
      }
    }
  }

  bool TooMany() const { return read_bytes_ > kMaxReadBytes || readings.size() > kMaxReadings; }

  std::vector<Json> readings;
  absl::Status misfit;  // The first value that its column could not hold.

 private:
  std::vector<Json> Extend(const Json& key, const std::string& part) {
    std::vector<Json> keys;
    const auto add = [&](const query::Column& column, const std::string& typed) {
      if (key.contains(column.name)) return;
      const std::vector<std::string> values = ValuesOf(typed, column.type);
      if (values.empty()) misfit.Update(BadInput("`{}` is not a value of {}", typed, column.name));
      for (const std::string& value : values) keys.emplace_back(key)[column.name] = value;
    };
    const size_t equals = part.find('=');
    const auto named =
        std::ranges::find(columns_, Trimmed(part.substr(0, equals)), &query::Column::name);
    if (equals != std::string::npos && named != columns_.end())
      add(*named, part.substr(equals + 1));
    add(*std::ranges::find_if(columns_, [&](const auto& next) { return !key.contains(next.name); }),
        part);
    return keys;
  }

  const std::vector<query::Column>& columns_;
  size_t read_bytes_ = 0;
};

std::string ListOfColumns(const std::vector<query::Column>& columns) {
  return absl::StrJoin(columns, ", ",
                       [](std::string* out, const query::Column& one) { *out += one.name; });
}

// Values without a name come in the order of their columns.
bool MayFollow(const std::vector<query::Column>& columns, const Json& key, const std::string& name,
               bool is_named) {
  const auto column = std::ranges::find(columns, name, &query::Column::name);
  return std::none_of(column, is_named ? column + 1 : columns.end(),
                      [&](const query::Column& one) { return key.contains(one.name); });
}

bool IsMistypedAddress(const std::string& typed) {
  const std::string text = Trimmed(typed);
  const auto looks_like = [&](const char* letters, char separator) {
    return text.find_first_not_of(letters) == std::string::npos &&
           std::ranges::count(text, separator) >= 2;
  };
  return (looks_like("0123456789./", '.') || looks_like("0123456789abcdefABCDEF:./", ':')) &&
         !ParsePrefix(text);
}

// The columns that one part of a key may be for, each with its value. An address is a text only
// if no other column can hold it.
std::vector<Json> PlacesOf(const std::vector<query::Column>& columns, const std::string& part) {
  const size_t equals = part.find('=');
  const bool is_named = equals != std::string::npos;
  if (!is_named && (Trimmed(part).empty() || IsMistypedAddress(part))) return {};
  std::vector<Json> texts;
  std::vector<Json> others;
  for (const query::Column& column : columns) {
    if (is_named && column.name != Trimmed(part.substr(0, equals))) continue;
    for (const std::string& value :
         ValuesOf(is_named ? part.substr(equals + 1) : part, column.type))
      (column.type == Type::kText ? texts : others).push_back({{column.name, value}});
  }
  if (others.empty() || !ParsePrefix(Trimmed(part)))
    others.insert(others.end(), texts.begin(), texts.end());
  return others;
}

// Here every comma ends a value. It stops once there are too many.
absl::StatusOr<std::vector<Json>> PartialReadings(const std::vector<query::Column>& columns,
                                                  const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  if (text.empty() || parts.size() >= columns.size()) return std::vector<Json>();
  std::vector<Json> keys(1, Json::object());
  for (const std::string& part : parts) {
    const std::vector<Json> places = PlacesOf(columns, part);
    if (places.empty())
      return BadInput("`{}` is not a value of any of: {}", part, ListOfColumns(columns));
    for (const Json& key : std::exchange(keys, {})) {
      for (const Json& place : places) {
        if (!MayFollow(columns, key, place.begin().key(), part.find('=') != std::string::npos))
          continue;
        keys.emplace_back(key).update(place);
      }
    }
    if (keys.size() > kMaxReadings) break;
  }
  return keys;
}

// Escapes each comma that can be inside a text, as what follows it is nothing but a text.
std::string JoinTexts(const std::vector<query::Column>& columns, const std::string& text) {
  std::vector<query::Column> others = columns;
  std::erase_if(others, [](const query::Column& column) { return column.type == Type::kText; });
  std::string joined;
  bool after_text = false;
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const bool is_text = PlacesOf(others, part).empty() && !PlacesOf(columns, part).empty();
    const bool goes_on =
        std::exchange(after_text, is_text) && is_text && part.find('=') == part.npos;
    joined += (goes_on ? R"(\x2c)" : ",") + part;
  }
  return joined.substr(1);
}

}  // namespace

absl::Status CheckSizeOfKey(const std::string& text) {
  if (text.size() <= kMaxTypedKeyBytes && std::ranges::count(text, ',') <= kMaxTypedKeyCommas)
    return absl::OkStatus();
  return BadInput(R"(a key has at most {} bytes and {} commas: write a comma in a text as \x2c)",
                  kMaxTypedKeyBytes, kMaxTypedKeyCommas);
}

absl::Status CheckKeyOfAnyQuery(const std::string& text) {
  NP_RETURN_IF_ERROR(CheckSizeOfKey(text));
  if (Trimmed(text).empty()) return BadInput("the key is empty");
  if (Trimmed(text).starts_with('=') || Trimmed(text).starts_with("{\""))
    return BadInput("write a key as VALUE or as COLUMN=VALUE; if this is a text, name its column");
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  for (const std::string& part : parts) {
    if (IsMistypedAddress(part))
      return BadInput("`{}` is not an address or a prefix; if it is a text, name its column", part);
    const std::pair<std::string, std::string> named = absl::StrSplit(part, absl::MaxSplits('=', 1));
    const std::optional<Field> field = FindField(Trimmed(named.first));
    if (field && named.first != part && ValuesOf(named.second, Info(*field).type).empty())
      return BadInput("`{}` is not a value of {}", named.second, named.first);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Json>> ReadingsOfKey(const std::vector<query::Column>& columns,
                                                const std::string& text) {
  if (columns.empty()) return std::vector<Json>(1, Json::object());
  NP_RETURN_IF_ERROR(CheckSizeOfKey(text));
  Reader reader(columns);
  if (!text.empty()) reader.Continue(Json::object(), text);
  if (reader.readings.empty() && !reader.TooMany()) {
    NP_ASSIGN_OR_RETURN(reader.readings, PartialReadings(columns, text));
  }
  if (reader.TooMany()) {
    return BadInput(R"(the key can be read in too many ways: write a comma in a text as \x2c)");
  }
  if (const std::string joined = JoinTexts(columns, text); joined != text) {
    std::ranges::move(PartialReadings(columns, joined).value_or(std::vector<Json>()),
                      std::back_inserter(reader.readings));
  }
  if (!reader.readings.empty()) return std::move(reader.readings);
  NP_RETURN_IF_ERROR(reader.misfit);
  return BadInput("the key needs a value for some of: {}", ListOfColumns(columns));
}

}  // namespace needlepoint::delivery
