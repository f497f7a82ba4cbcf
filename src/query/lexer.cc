#include "query/lexer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "base/time_format.h"
#include "query/limits.h"
#include "query/rates.h"

namespace needlepoint::query {
namespace {

bool IsDigit(char c) { return absl::ascii_isdigit(c); }
bool IsWordPart(char c) { return absl::ascii_isalnum(c) || c == '_' || c == '.' || c == ':'; }

template <typename Predicate>
size_t SkipWhile(std::string_view text, size_t at, Predicate predicate) {
  while (at < text.size() && predicate(text[at])) ++at;
  return at;
}

size_t SkipSpaceAndComments(std::string_view text, size_t at) {
  for (;;) {
    at = SkipWhile(text, at, absl::ascii_isspace);
    if (at == text.size() || text[at] != '#') return at;
    at = SkipWhile(text, at, [](char c) { return c != '\n'; });
  }
}

absl::StatusOr<Token> ReadNumber(const Span& span) {
  std::string digits(span.Text());
  std::erase(digits, '_');
  const bool hex = digits.starts_with("0x") || digits.starts_with("0X");
  const char* end = digits.data() + digits.size();
  int64_t number = 0;
  const auto [stop, error] =
      std::from_chars(digits.data() + (hex ? 2 : 0), end, number, hex ? 16 : 10);
  if (error == std::errc::result_out_of_range) {
    return ErrorAt(span, "this number is too large", "the largest is 9_223_372_036_854_775_807");
  }
  if (error != std::errc() || stop != end) {
    return ErrorAt(span, "this is not a number", "write it out in full, as 10_000 or 0x12");
  }
  return Token{TokenKind::kLiteral, span, number, Type::kNumber};
}

bool IsDuration(std::string_view word) {
  const std::string_view unit = word.substr(SkipWhile(word, 0, IsDigit));
  return unit == "ms" || unit == "s" || unit == "m" || unit == "h" || unit == "d";
}

absl::StatusOr<Token> ReadDuration(const Span& span) {
  // One that is too long to read is refused by whatever takes it.
  const Nanos duration = ParseDuration(std::string(span.Text())).value_or(kNever);
  return Token{TokenKind::kDuration, span, duration};
}

absl::Status BadAddress(const Span& span) {
  const std::string_view text = span.Text();
  const size_t slash = text.find('/');
  const std::optional<Prefix> address = ParsePrefix(text.substr(0, slash));
  if (!address) {
    if (text.find("..") != std::string::npos) {
      return ErrorAt(span, "there are no ranges", "write `x >= 80 and x <= 90`");
    }
    const bool fraction = std::ranges::count(text, '.') == 1 && text.find(':') == std::string::npos;
    return fraction ? ErrorAt(span, "numbers are whole",
                              "scale both sides, as in `2 * a > 3 * b`, or use a smaller unit")
                    : ErrorAt(span, "this is not an IP address",
                              "write it as 192.0.2.1, 192.0.2.0/24 or 2001:db8::/32");
  }
  int length = address->MaxLength() + 1;
  std::from_chars(text.begin() + slash + 1, text.end(), length);
  if (length > address->MaxLength()) {
    return ErrorAt(span, "this prefix is longer than its address",
                   fmt::format("use a length from 0 to {}", address->MaxLength()));
  }
  return ErrorAt(span, "this prefix has bits set past its length",
                 fmt::format("did you mean `{}`?", FormatPrefix(address->Truncated(length))));
}

absl::StatusOr<Token> ReadAddress(Span span) {
  const std::string_view text = span.file->text;
  const bool has_length =
      span.end + 1 < text.size() && text[span.end] == '/' && IsDigit(text[span.end + 1]);
  if (has_length) span.end = SkipWhile(text, span.end + 1, IsDigit);
  const std::optional<Prefix> prefix = ParsePrefix(span.Text());
  if (!prefix) return BadAddress(span);
  return Token{TokenKind::kLiteral, span, *prefix, has_length ? Type::kPrefix : Type::kAddress};
}

absl::StatusOr<Token> ReadWord(const SourceFile& file, size_t begin) {
  Span span{&file, begin, SkipWhile(file.text, begin, IsWordPart)};
  // In `400Mbps` the unit is the next token.
  const size_t unit =
      SkipWhile(file.text, begin, [](char c) { return IsDigit(c) || c == '_' || c == '.'; });
  if (IsDigit(file.text[begin]) && ResemblesRateUnit(Span{&file, unit, span.end}.Text()))
    span.end = unit;
  const std::string_view word = span.Text();
  if (word.size() > kMaxNameBytes) {
    return ErrorAt(span, fmt::format("a name may have at most {} characters", kMaxNameBytes),
                   "shorten it");
  }
  const auto colons = std::ranges::count(word, ':');
  if (colons == 1) {
    const size_t colon = begin + word.find(':');
    return ErrorAt({&file, colon, colon + 1}, "unexpected `:`", "did you mean `=`?");
  }
  const bool numeric = IsDigit(word.front()) || word.front() == '.';
  if (colons > 1 || (numeric && word.find('.') != std::string::npos)) return ReadAddress(span);
  if (numeric) return IsDuration(word) ? ReadDuration(span) : ReadNumber(span);
  return Token{TokenKind::kName, span};
}

// Reads the escape whose backslash is at `at`, and moves `at` to its last character.
absl::StatusOr<char> ReadEscape(const SourceFile& file, size_t& at) {
  if (const std::optional<Escape> escape = LeadingEscape(std::string_view(file.text).substr(at))) {
    at += escape->length - 1;
    return escape->byte;
  }
  return ErrorAt({&file, at, at + 1}, "unknown escape", R"(use \\, \", \n, \r, \t or \xHH)");
}

absl::StatusOr<Token> ReadText(const SourceFile& file, size_t begin) {
  std::string bytes;
  size_t at = begin + 1;
  for (; at < file.text.size() && file.text[at] != '"' && file.text[at] != '\n'; ++at) {
    char byte = file.text[at];
    if (byte == '\\') {
      NP_ASSIGN_OR_RETURN(byte, ReadEscape(file, at));
    }
    bytes.push_back(byte);
  }
  if (at == file.text.size() || file.text[at] != '"') {
    return ErrorAt({&file, begin, at}, "this text never ends", "close it with \" on the same line");
  }
  const Span span{&file, begin, at + 1};
  if (bytes.size() > kMaxTextBytes) {
    return ErrorAt(span, fmt::format("a text may have at most {} bytes", kMaxTextBytes),
                   "match a shorter part of it");
  }
  return Token{TokenKind::kLiteral, span, std::move(bytes), Type::kText};
}

absl::StatusOr<Token> ReadSymbol(const SourceFile& file, size_t begin) {
  static constexpr std::string_view kPairs[] = {"==", "!=", "<=", ">="};
  static constexpr std::pair<std::string_view, std::string_view> kFromOtherLanguages[] = {
      {"&&", "write `and`"},
      {"||", "write `or`"},
      {"<>", "write `!=`"},
      {"!", "write `not`"},
      {"//", "a comment starts with `#`"},
      {"/*", "a comment starts with `#`"},
      {"'", "put text in double quotes"},
      {"“", "put text in straight double quotes"},
      {"\u00a0", "replace this no-break space with a plain one"},
      {"\xff\xfe", "save the file as UTF-8"},
      {"\xfe\xff", "save the file as UTF-8"}};
  const std::string_view rest = std::string_view(file.text).substr(begin);
  for (const std::string_view pair : kPairs) {
    if (rest.starts_with(pair)) return Token{TokenKind::kSymbol, {&file, begin, begin + 2}};
  }
  for (const auto& [symbol, fix] : kFromOtherLanguages) {
    if (rest.starts_with(symbol)) {
      return ErrorAt({&file, begin, begin + symbol.size()}, "this is not part of the language",
                     fix);
    }
  }
  if (std::string_view("{}[]()|,;=<>+-*/%&").find(rest[0]) != std::string::npos) {
    return Token{TokenKind::kSymbol, {&file, begin, begin + 1}};
  }
  const size_t end = SkipWhile(file.text, begin + 1, [](char c) { return (c & 0xc0) == 0x80; });
  return ErrorAt({&file, begin, end}, "unexpected character", "remove it, or put it in \"quotes\"");
}

}  // namespace

std::optional<Escape> LeadingEscape(std::string_view text) {
  constexpr std::string_view kLetters = "nrt\"\\";
  constexpr std::string_view kBytes = "\n\r\t\"\\";
  if (text.size() < 2 || text[0] != '\\') return std::nullopt;
  if (const size_t letter = kLetters.find(text[1]); letter != std::string::npos) {
    return Escape{kBytes[letter], 2};
  }
  uint8_t byte = 0;
  const std::string_view hex = text.substr(2, 2);
  if (text[1] != 'x' || hex.size() < 2 ||
      std::from_chars(hex.begin(), hex.end(), byte, 16).ptr != hex.end()) {
    return std::nullopt;
  }
  return Escape{static_cast<char>(byte), 4};
}

absl::StatusOr<std::vector<Token>> Tokenize(const SourceFile& file) {
  std::vector<Token> tokens;
  size_t end = 0;
  for (size_t at = 0; (at = SkipSpaceAndComments(file.text, end)) < file.text.size();) {
    const char first = file.text[at];
    const auto read = first == '"' ? ReadText : IsWordPart(first) ? ReadWord : ReadSymbol;
    NP_ASSIGN_OR_RETURN(Token token, read(file, at));
    end = token.span.end;
    tokens.push_back(std::move(token));
  }
  tokens.push_back({TokenKind::kEnd, {&file, end, end}});
  return tokens;
}

}  // namespace needlepoint::query
