#include "cli/expression.h"

#include "query/lexer.h"

namespace needlepoint::cli {

std::string WrapExpression(const std::string& name, const std::string& expression) {
  const std::string head = fmt::format("query {} [alerts = \"off\"]", name);
  std::string as_body = head + " {\n" + expression + "\n}\n";
  const query::SourceFile file{"-e", expression};
  const absl::StatusOr<std::vector<query::Token>> tokens = query::Tokenize(file);
  if (!tokens.ok() || tokens->size() < 3) return as_body;  // The compiler says what is wrong.
  const std::string_view first = (*tokens)[0].span.Text();
  const query::Token& second = (*tokens)[1];
  if (first == "query" && second.kind == query::TokenKind::kName) {
    return expression.substr(0, second.span.begin) + name + expression.substr(second.span.end);
  }
  const bool calls = (*tokens)[0].kind == query::TokenKind::kName && second.span.Text() == "(";
  if (!calls || first == "previous" || first == "earlier" || first == "rows") return as_body;
  const bool ended = (*tokens)[tokens->size() - 2].span.Text() == ";";
  return head + " =\n" + expression + (ended ? "\n" : "\n;\n");
}

}  // namespace needlepoint::cli
