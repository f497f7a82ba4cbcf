#include "query/allow_list.h"

#include <algorithm>

#include "query/table_checker.h"
#include "query/term_checker.h"

namespace needlepoint::query {

bool IsAllowList(const syntax::Argument& argument, const syntax::Template& pattern) {
  const auto is_allow = [](const Span& name) { return name.Text() == "allow"; };
  return argument.name && is_allow(*argument.name) &&
         std::ranges::none_of(pattern.parameters, is_allow, &syntax::Parameter::name);
}

absl::Status DropAllowed(const syntax::Term& list, Scope& scope, std::vector<Step>& steps) {
  scope.parameters.clear();  // They are the template's, and this is the query's.
  const std::vector<Column> columns = steps.back().columns;
  const size_t before = steps.size();
  for (const Column& column : columns) {
    if (!AreAlike(column.type, Type::kAddress)) continue;
    NP_ASSIGN_OR_RETURN(const Operand allowed, CheckArgument(list, scope));
    NP_RETURN_IF_ERROR(scope.Charge(list.span, columns.size()));
    Expr listed{.op = Op::kIn,
                .literals = allowed.expr.literals,
                .args = {{Op::kColumn, column.type, column.name}}};
    if (allowed.IsTable()) {
      NP_ASSIGN_OR_RETURN(listed, CheckMatch(list.span, allowed, listed.args));
    } else if (!listed.literals.empty() && !AreAlike(allowed.expr.type, column.type)) {
      return ErrorAt(list.span, "`allow` takes addresses", "give a prefix, a set or a table");
    }
    const auto input = static_cast<uint32_t>(steps.size() - 1);
    steps.push_back({StepKind::kFilter, {input}, columns, {.op = Op::kNot, .args = {listed}}});
  }
  if (steps.size() > before) return absl::OkStatus();
  return ErrorAt(list.span, "this template's rows have no address to allow", "remove `allow`");
}

}  // namespace needlepoint::query
