// From text to tokens.
#pragma once

#include <optional>
#include <vector>

#include "query/diagnostic.h"

namespace needlepoint::query {

// Keywords are names: the parser tells them apart by where they stand.
enum class TokenKind : uint8_t { kName, kSymbol, kLiteral, kDuration, kEnd };

struct Token {
  TokenKind kind = TokenKind::kEnd;
  Span span;
  Value value;  // Of a literal, or of a duration in nanoseconds.
  Type type = Type::kNumber;
};

struct Escape {
  char byte = 0;
  size_t length = 0;  // As written, with its backslash.
};

// The escape that a text literal's `text` begins with, if it does.
std::optional<Escape> LeadingEscape(std::string_view text);

// The last token is kEnd.
absl::StatusOr<std::vector<Token>> Tokenize(const SourceFile& file);

}  // namespace needlepoint::query
