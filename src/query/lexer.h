// From text to tokens.
#pragma once

#include <vector>

#include "query/diagnostic.h"

namespace needlepoint::query {

// Keywords are names: the parser tells them apart by where they stand.
enum class TokenKind : uint8_t { kName, kSymbol, kLiteral, kEnd };

struct Token {
  TokenKind kind = TokenKind::kEnd;
  Span span;
  Value value;  // Of a literal.
  Type type = Type::kNumber;
};

// The last token is kEnd.
absl::StatusOr<std::vector<Token>> Tokenize(const SourceFile& file);

}  // namespace needlepoint::query
