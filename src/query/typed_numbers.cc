#include "query/typed_numbers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <span>

#include "base/typed_text.h"
#include "query/lexer.h"

namespace needlepoint::query {
namespace {

constexpr size_t kGroupDigits = 3;

using Tokens = std::span<const Token>;

// 0 unless the token is all digits.
size_t DigitsIn(const Token& token) {
  const std::string_view text = token.span.Text();
  return std::ranges::all_of(text, absl::ascii_isdigit) ? text.size() : 0;
}

bool Touch(const Token& left, const Token& right) { return left.span.end == right.span.begin; }

// How many of the first tokens can be read as one number, such as 12,500,000. At least 1.
size_t GroupedLength(Tokens tokens) {
  size_t length = 1;
  if (DigitsIn(tokens[0]) == 0 || DigitsIn(tokens[0]) > kGroupDigits ||
      tokens[0].span.Text()[0] == '0') {
    return length;
  }
  while (length + 1 < tokens.size() && tokens[length].span.Text() == "," &&
         DigitsIn(tokens[length + 1]) == kGroupDigits &&
         Touch(tokens[length - 1], tokens[length]) && Touch(tokens[length], tokens[length + 1])) {
    length += 2;
  }
  return length;
}

// A brace after any other token begins the body of a query or a template.
bool PrecedesValue(const Token& token) {
  const std::string_view text = token.span.Text();
  return text == "in" || (token.kind == TokenKind::kSymbol && text != ")" && text != "]");
}

// Which tokens stand directly in a set that has no space after any of its commas.
std::vector<bool> InTightSets(Tokens tokens) {
  std::vector<bool> tight = {false};  // For each pair of braces. The first stands for the file.
  std::vector<size_t> open = {0};
  std::vector<size_t> around;  // For each token.
  for (size_t i = 0; i < tokens.size(); ++i) {
    const Span& span = tokens[i].span;
    around.push_back(open.back());
    if (span.Text() == "{") {
      open.push_back(tight.size());
      tight.push_back(i > 0 && PrecedesValue(tokens[i - 1]));
    } else if (span.Text() == "}" && open.size() > 1) {
      open.pop_back();
    } else if (span.Text() == "," && span.file->text[span.end] == ' ') {
      tight[open.back()] = false;
    }
  }
  std::vector<bool> inside(tokens.size());
  for (size_t i = 0; i < tokens.size(); ++i) inside[i] = tight[around[i]];
  return inside;
}

absl::Status ThousandsComma(const Span& span, bool may_be_list) {
  const std::string text(span.Text());
  std::string fix = fmt::format("write {}", absl::StrReplaceAll(text, {{",", "_"}}));
  if (may_be_list) {
    fix +=
        fmt::format(" for one number, or {} for a list", absl::StrReplaceAll(text, {{",", ", "}}));
  }
  return ErrorAt(span, "a comma separates values, not thousands", fix);
}

}  // namespace

absl::Status CheckTypedNumbers(const SourceFile& file) {
  NP_ASSIGN_OR_RETURN(const std::vector<Token> tokens, Tokenize(file));
  const std::vector<bool> in_tight_set = InTightSets(tokens);
  const auto has_zero = [](const Token& token) {
    return token.type == Type::kNumber && HasLeadingZero(token.span.Text());
  };
  for (Tokens rest = tokens; !rest.empty();) {
    const Tokens group = rest.first(GroupedLength(rest));
    const bool zero = std::ranges::any_of(group, has_zero);
    if (group.size() > 1 && (zero || !in_tight_set[tokens.size() - rest.size()])) {
      return ThousandsComma(group.front().span.Through(group.back().span), !zero);
    }
    if (zero) {
      return ErrorAt(rest[0].span, "a number may not begin with a zero",
                     "leave it out; there is no octal, and thousands are written as 10_000");
    }
    rest = rest.subspan(group.size());
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::query
