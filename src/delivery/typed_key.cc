#include "delivery/typed_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/typed_text.h"
#include "packet/prefix.h"
#include "query/lexer.h"
#include "query/result.h"

namespace needlepoint::delivery {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxReadings = 32;  // Each is looked for in all the rows.
constexpr int kMaxSteps = 1'000;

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
      ++steps_;
      for (const Json& longer : Extend(key, text.substr(0, end))) {
        last ? readings.push_back(longer) : Continue(longer, text.substr(end + 1));
      }
    }
  }

  bool TooMany() const { return steps_ > kMaxSteps || readings.size() > kMaxReadings; }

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
  int steps_ = 0;
};

}  // namespace

absl::StatusOr<std::vector<Json>> ReadingsOfKey(const std::vector<query::Column>& columns,
                                                const std::string& text) {
  if (columns.empty()) return std::vector<Json>(1, Json::object());
  Reader reader(columns);
  if (!text.empty()) reader.Continue(Json::object(), text);
  if (reader.TooMany()) {
    return BadInput(R"(the key can be read in too many ways: write a comma in a text as \x2c)");
  }
  if (!reader.readings.empty()) return std::move(reader.readings);
  NP_RETURN_IF_ERROR(reader.misfit);
  std::vector<std::string> names;
  std::ranges::transform(columns, std::back_inserter(names), &query::Column::name);
  return BadInput("the key needs a value for each of: {}", absl::StrJoin(names, ", "));
}

}  // namespace needlepoint::delivery
