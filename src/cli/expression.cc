#include "cli/expression.h"

#include <algorithm>

#include "query/lexer.h"

namespace needlepoint::cli {
namespace {

// A whole query, with the label `alerts = "off"` unless it sets that label itself.
std::string WithoutAlerts(std::string text, const std::vector<query::Token>& tokens) {
  const auto next = std::ranges::find_if(tokens, [](const query::Token& token) {
    return token.span.Text() == "[" || token.span.Text() == "=" || token.span.Text() == "{";
  });
  if (next == tokens.end()) return text;
  if (next->span.Text() != "[") return text.insert(next->span.begin, R"([alerts = "off"] )");
  for (auto token = next; token + 1 != tokens.end() && token->span.Text() != "]"; ++token) {
    if (token->span.Text() == "alerts" && token[1].span.Text() == "=") return text;
  }
  return text.insert(next->span.end,
                     next[1].span.Text() == "]" ? R"(alerts = "off")" : R"(alerts = "off", )");
}

}  // namespace

std::string WrapExpression(const std::string& name, const std::string& expression) {
  const std::string head = fmt::format("query {} [alerts = \"off\"]", name);
  std::string as_body = head + " {\n" + expression + "\n}\n";
  const query::SourceFile file{"-e", expression};
  const absl::StatusOr<std::vector<query::Token>> tokens = query::Tokenize(file);
  if (!tokens.ok() || tokens->size() < 3) return as_body;  // The compiler says what is wrong.
  const std::string_view first = (*tokens)[0].span.Text();
  const query::Token& second = (*tokens)[1];
  if (first == "query" && second.kind == query::TokenKind::kName) {
    return expression.substr(0, second.span.begin) + name +
           WithoutAlerts(expression, *tokens).substr(second.span.end);
  }
  const bool calls = (*tokens)[0].kind == query::TokenKind::kName && second.span.Text() == "(";
  if (!calls || first == "previous" || first == "earlier" || first == "rows") return as_body;
  const bool ended = (*tokens)[tokens->size() - 2].span.Text() == ";";
  return head + " =\n" + expression + (ended ? "\n" : "\n;\n");
}

}  // namespace needlepoint::cli
