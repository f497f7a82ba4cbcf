// A parser's place in a file's tokens.
#pragma once

#include <algorithm>
#include <vector>

#include "query/lexer.h"

namespace needlepoint::query {

class TokenStream {
 public:
  explicit TokenStream(std::vector<Token> tokens) : tokens_(std::move(tokens)) {}

  const Token& Peek(size_t ahead = 0) const {
    return tokens_[std::min(next_ + ahead, tokens_.size() - 1)];
  }
  // Needs a token that is not kEnd.
  const Token& Take() { return tokens_[next_++]; }
  const Span& LastTaken() const { return tokens_[next_ - 1].span; }

  bool At(std::string_view text, size_t ahead = 0) const { return Peek(ahead).span.Text() == text; }
  bool Accept(std::string_view text) {
    if (!At(text)) return false;
    ++next_;
    return true;
  }

  absl::Status Expect(std::string_view text, std::string_view fix) {
    return Accept(text) ? absl::OkStatus() : Unexpected(fmt::format("`{}`", text), fix);
  }
  absl::StatusOr<Span> ExpectName(std::string_view what, std::string_view fix) {
    if (Peek().kind != TokenKind::kName) return Unexpected(what, fix);
    return Take().span;
  }

  absl::Status Unexpected(std::string_view wanted, std::string_view fix) const {
    const Token& token = Peek();
    const std::string found = token.kind == TokenKind::kEnd ? "the end of the file"
                              : token.type == Type::kText   ? "a text"
                                                          : fmt::format("`{}`", token.span.Text());
    return ErrorAt(token.span, fmt::format("expected {}, found {}", wanted, found), fix);
  }

 private:
  std::vector<Token> tokens_;
  size_t next_ = 0;
};

}  // namespace needlepoint::query
