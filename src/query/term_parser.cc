#include "query/term_parser.h"

#include "query/limits.h"
#include "query/operators.h"
#include "query/rates.h"

namespace needlepoint::query {
namespace {

using syntax::Term;

absl::Status TooDeep(const Span& span) {
  return ErrorAt(span,
                 fmt::format("an expression may nest at most {} levels deep", kMaxExpressionDepth),
                 "split it into steps, or replace a long `or` with `in {...}`");
}

absl::Status Adopt(Term& parent, Term child) {
  parent.depth = std::max(parent.depth, child.depth + 1);
  if (parent.depth > kMaxExpressionDepth) return TooDeep(child.span);
  parent.span = parent.span.Through(child.span);
  parent.args.push_back(std::move(child));
  return absl::OkStatus();
}

// Precedence climbing. `depth` counts the calls of Parse that are under way.
class TermParser {
 public:
  explicit TermParser(TokenStream& tokens) : tokens_(tokens) {}

  // Parses as far as operators bind at least as tightly as `loosest`.
  absl::StatusOr<Term> Parse(Binding loosest, int depth) {
    if (depth > kMaxExpressionDepth) return TooDeep(tokens_.Peek().span);
    NP_ASSIGN_OR_RETURN(Term left, Operand(loosest, depth));
    if (const RateUnit* unit = FindRateUnit(tokens_.Peek().span.Text())) {
      Term rate{Term::Kind::kOperation, left.span, Op::kRate, std::string(unit->name)};
      NP_RETURN_IF_ERROR(Adopt(rate, std::move(left)));
      rate.span = rate.span.Through(tokens_.Take().span);
      left = std::move(rate);
    } else if (const Span word = tokens_.Peek().span; ResemblesRateUnit(word.Text())) {
      return ErrorAt(
          word, fmt::format("unknown unit `{}`", word.Text()),
          "the units are pps, kpps, Mpps, Gpps, and for bits bps, kbps, Mbps, Gbps, Tbps");
    }
    bool compared = false;
    while (const Spelling* infix = PeekInfix(loosest)) {
      const Span symbol = tokens_.Take().span;
      if (compared && infix->binding == Binding::kComparison) {
        return ErrorAt(symbol, "comparisons do not chain", "write `a < b and b < c`");
      }
      compared = infix->binding == Binding::kComparison;
      Term operation{Term::Kind::kOperation, left.span, infix->op};
      NP_RETURN_IF_ERROR(Adopt(operation, std::move(left)));
      NP_ASSIGN_OR_RETURN(Term right, Parse(Tighter(infix->binding), depth + 1));
      NP_RETURN_IF_ERROR(Adopt(operation, std::move(right)));
      operation.span = operation.span.Through(tokens_.LastTaken());
      left = std::move(operation);
    }
    if (tokens_.At("=")) {
      return ErrorAt(tokens_.Peek().span, "`=` does not compare", "did you mean `==`?");
    }
    if (tokens_.At("not") && tokens_.At("in", 1)) {
      return ErrorAt(tokens_.Peek().span, "`not` goes before the whole test",
                     "write `not x in {...}`");
    }
    return left;
  }

 private:
  const Spelling* PeekInfix(Binding loosest) const {
    for (const Spelling& spelling : kSpellings) {
      if (spelling.binding >= loosest && spelling.binding <= Binding::kProduct &&
          spelling.op != Op::kNot && tokens_.At(spelling.text)) {
        return &spelling;
      }
    }
    return nullptr;
  }

  absl::StatusOr<Term> Operand(Binding loosest, int depth) {
    if (tokens_.At("not")) {
      if (loosest > Binding::kNot) return tokens_.Unexpected("a value", "write `(not x)`");
      return Unary(Op::kNot, depth);
    }
    if (tokens_.At("-")) return Unary(Op::kNegate, depth);
    if (tokens_.Accept("(")) {
      NP_ASSIGN_OR_RETURN(Term inner, Parse(Binding::kOr, depth + 1));
      NP_RETURN_IF_ERROR(tokens_.Expect(")", "close the parenthesis"));
      return inner;
    }
    if (tokens_.Accept("{")) return List({Term::Kind::kSet, tokens_.LastTaken()}, "}", depth);
    const Token& token = tokens_.Peek();
    if (token.kind == TokenKind::kLiteral) {
      return Term{Term::Kind::kLiteral, tokens_.Take().span, Op::kLiteral, token.value, token.type};
    }
    if (token.kind != TokenKind::kName || PeekInfix(Binding::kOr) != nullptr) {
      return tokens_.Unexpected("a value", tokens_.At("[")
                                               ? "a set is written in braces: {53, 123}"
                                               : "put a column, a number or a constant here");
    }
    tokens_.Take();
    return tokens_.Accept("(") ? Call(token.span, depth) : Term{Term::Kind::kName, token.span};
  }

  absl::StatusOr<Term> Unary(Op op, int depth) {
    Term operation{Term::Kind::kOperation, tokens_.Take().span, op};
    NP_ASSIGN_OR_RETURN(Term operand, Parse(Spell(op).binding, depth + 1));
    NP_RETURN_IF_ERROR(Adopt(operation, std::move(operand)));
    return operation;
  }

  absl::StatusOr<Term> Call(const Span& name, int depth) {
    std::vector<std::string> functions;
    for (const Spelling& spelling : kSpellings) {
      if (spelling.binding != Binding::kPrimary) continue;
      if (spelling.text == name.Text()) {
        return List({Term::Kind::kOperation, name, spelling.op}, ")", depth);
      }
      functions.emplace_back(spelling.text);
    }
    if (std::ranges::count(kFoldNames, name.Text()) > 0) {
      return ErrorAt(name, fmt::format("`{}` belongs in a `reduce` step", name.Text()),
                     "name it first, as in `reduce n = count() by ip.dst`, then use that column");
    }
    return ErrorAt(name, fmt::format("unknown function `{}`", name.Text()),
                   Suggest(name, functions, "the functions are prefix, suffix, lower and len"));
  }

  absl::StatusOr<Term> List(Term list, std::string_view close, int depth) {
    while (!tokens_.At(close)) {
      NP_ASSIGN_OR_RETURN(Term member, Parse(Binding::kOr, depth + 1));
      NP_RETURN_IF_ERROR(Adopt(list, std::move(member)));
      if (!tokens_.Accept(",")) break;
    }
    NP_RETURN_IF_ERROR(tokens_.Expect(close, "separate the values with `,` and close the list"));
    list.span = list.span.Through(tokens_.LastTaken());
    return list;
  }

  TokenStream& tokens_;
};

}  // namespace

absl::StatusOr<Term> ParseTerm(TokenStream& tokens) {
  return TermParser(tokens).Parse(Binding::kOr, 1);
}

}  // namespace needlepoint::query
