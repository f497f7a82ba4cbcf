#include "query/parser.h"

#include "base/time_format.h"
#include "query/limits.h"
#include "query/operators.h"
#include "query/term_parser.h"

namespace needlepoint::query {
namespace {

class Parser {
 public:
  explicit Parser(std::vector<Token> tokens) : tokens_(std::move(tokens)) {}

  absl::StatusOr<syntax::File> File() {
    syntax::File file;
    while (tokens_.Peek().kind != TokenKind::kEnd) {
      if (tokens_.Accept("const")) {
        NP_ASSIGN_OR_RETURN(file.constants.emplace_back(), Constant());
      } else if (tokens_.Accept("table")) {
        NP_ASSIGN_OR_RETURN(file.constants.emplace_back(), TableDeclaration());
      } else if (tokens_.Accept("template")) {
        NP_ASSIGN_OR_RETURN(file.templates.emplace_back(), Template());
      } else if (tokens_.Accept("query")) {
        NP_ASSIGN_OR_RETURN(file.queries.emplace_back(), Query());
      } else {
        return UnexpectedWord("`query`, `template`, `table` or `const`",
                              {"query", "template", "table", "const"},
                              tokens_.At(";") ? "remove it: no `;` follows a `}`"
                                              : "write a query as `query NAME { packets | ... }`");
      }
    }
    return file;
  }

 private:
  absl::Status UnexpectedWord(std::string_view wanted, const std::vector<std::string>& words,
                              std::string_view fallback) const {
    return tokens_.Unexpected(wanted, Suggest(tokens_.Peek().span, words, fallback));
  }

  // One or more elements, separated by commas.
  template <typename T>
  absl::StatusOr<std::vector<T>> List(absl::StatusOr<T> (Parser::*element)()) {
    std::vector<T> list;
    do {
      if (!list.empty() && (tokens_.At(")") || tokens_.At("]"))) break;
      if (list.size() == kMaxListItems) {
        return ErrorAt(tokens_.Peek().span,
                       fmt::format("a list may have at most {} items", kMaxListItems),
                       "leave some out");
      }
      NP_ASSIGN_OR_RETURN(list.emplace_back(), (this->*element)());
    } while (tokens_.Accept(","));
    return list;
  }

  template <typename T>
  absl::StatusOr<std::vector<T>> Parenthesized(absl::StatusOr<T> (Parser::*element)()) {
    NP_RETURN_IF_ERROR(tokens_.Expect("(", "a template's name is followed by `(...)`"));
    std::vector<T> list;
    if (!tokens_.At(")")) {
      NP_ASSIGN_OR_RETURN(list, List(element));
    }
    NP_RETURN_IF_ERROR(tokens_.Expect(")", "separate the items with `,` and end with `)`"));
    return list;
  }

  absl::StatusOr<Span> NewName() {
    constexpr std::string_view kFix = "use letters, digits and `_`, starting with a letter";
    NP_ASSIGN_OR_RETURN(const Span name, tokens_.ExpectName("a name", kFix));
    if (name.Text().find('.') != std::string::npos || tokens_.At("-")) {
      return ErrorAt(name, "a name cannot hold `.` or `-`", kFix);
    }
    return name;
  }

  absl::Status Semicolon() {
    if (tokens_.Accept(";")) return absl::OkStatus();
    // The next token is often lines away, so point at the gap instead.
    const Span& last = tokens_.LastTaken();
    return ErrorAt({last.file, last.end, last.end}, "expected `;`",
                   "end a `const`, a `let` and a use of a template with `;`");
  }

  absl::StatusOr<syntax::Constant> Constant() {
    syntax::Constant constant{tokens_.LastTaken()};
    NP_ASSIGN_OR_RETURN(constant.name, NewName());
    NP_RETURN_IF_ERROR(tokens_.Expect("=", "write `const NAME = VALUE;`"));
    NP_ASSIGN_OR_RETURN(constant.term, ParseTerm(tokens_));
    NP_RETURN_IF_ERROR(Semicolon());
    constant.whole = constant.whole.Through(tokens_.LastTaken());
    return constant;
  }

  absl::StatusOr<syntax::Constant> TableDeclaration() {
    constexpr std::string_view kFix = "write `table NAME from \"FILE.csv\" by COLUMN;`";
    syntax::Constant table{tokens_.LastTaken()};
    NP_ASSIGN_OR_RETURN(table.name, NewName());
    NP_RETURN_IF_ERROR(tokens_.Expect("from", kFix));
    if (tokens_.Peek().type != Type::kText) return tokens_.Unexpected("a path in quotes", kFix);
    const Token& path = tokens_.Take();
    table.term = {.span = path.span, .value = path.value, .type = Type::kText};
    NP_RETURN_IF_ERROR(tokens_.Expect("by", kFix));
    NP_ASSIGN_OR_RETURN(table.table_keys, List(&Parser::ColumnName));
    NP_RETURN_IF_ERROR(tokens_.Expect(";", kFix));
    table.whole = table.whole.Through(tokens_.LastTaken());
    return table;
  }

  absl::StatusOr<syntax::Parameter> Parameter() {
    syntax::Parameter parameter;
    NP_ASSIGN_OR_RETURN(parameter.name, NewName());
    if (tokens_.Accept("=")) {
      NP_ASSIGN_OR_RETURN(parameter.fallback, ParseTerm(tokens_));
    }
    return parameter;
  }

  absl::StatusOr<syntax::Template> Template() {
    syntax::Template pattern{tokens_.LastTaken()};
    NP_ASSIGN_OR_RETURN(pattern.name, NewName());
    NP_ASSIGN_OR_RETURN(pattern.parameters, Parenthesized(&Parser::Parameter));
    NP_ASSIGN_OR_RETURN(pattern.body, Body());
    pattern.whole = pattern.whole.Through(tokens_.LastTaken());
    return pattern;
  }

  absl::StatusOr<syntax::Item> Label() {
    syntax::Item label;
    NP_ASSIGN_OR_RETURN(label.name, NewName());
    NP_RETURN_IF_ERROR(tokens_.Expect("=", "write labels as [severity = \"high\"]"));
    NP_ASSIGN_OR_RETURN(label.term, ParseTerm(tokens_));
    return label;
  }

  absl::StatusOr<syntax::Argument> Argument() {
    syntax::Argument argument;
    if (tokens_.At("=", 1)) {
      NP_ASSIGN_OR_RETURN(argument.name, NewName());
      tokens_.Take();
    }
    NP_ASSIGN_OR_RETURN(argument.term, ParseTerm(tokens_));
    return argument;
  }

  absl::StatusOr<Nanos> Duration(Nanos longest, std::string_view fix) {
    if (tokens_.Peek().kind != TokenKind::kDuration) return tokens_.Unexpected("a duration", fix);
    const Token& token = tokens_.Take();
    const Nanos duration = std::get<int64_t>(token.value);
    if (duration > 0 && duration <= longest) return duration;
    return ErrorAt(token.span,
                   fmt::format("this must be more than 0, and at most {}", FormatDuration(longest)),
                   fix);
  }

  // It may stand before the labels or after them.
  absl::Status Every(syntax::Query& query) {
    if (query.every > 0 || !tokens_.Accept("every")) return absl::OkStatus();
    NP_ASSIGN_OR_RETURN(
        query.every, Duration(kLongestQueryWindow, "write `every 30s`, `every 5m` or `every 1h`"));
    return absl::OkStatus();
  }

  absl::StatusOr<syntax::Query> Query() {
    syntax::Query query{tokens_.LastTaken()};
    NP_ASSIGN_OR_RETURN(query.name, NewName());
    NP_RETURN_IF_ERROR(Every(query));
    if (tokens_.Accept("[")) {
      if (!tokens_.At("]")) {
        NP_ASSIGN_OR_RETURN(query.labels, List(&Parser::Label));
      }
      NP_RETURN_IF_ERROR(tokens_.Expect("]", "separate labels with `,` and end them with `]`"));
    }
    NP_RETURN_IF_ERROR(Every(query));
    if (tokens_.Accept("=")) {
      NP_ASSIGN_OR_RETURN(query.template_name,
                          tokens_.ExpectName("a template", "remove the `=` before a query's body"));
      NP_ASSIGN_OR_RETURN(query.arguments, Parenthesized(&Parser::Argument));
      NP_RETURN_IF_ERROR(Semicolon());
    } else {
      NP_ASSIGN_OR_RETURN(query.body, Body());
    }
    query.whole = query.whole.Through(tokens_.LastTaken());
    return query;
  }

  absl::StatusOr<syntax::Body> Body() {
    NP_RETURN_IF_ERROR(tokens_.Expect("{", "write the body in braces: `{ packets | ... }`"));
    syntax::Body body;
    while (tokens_.Accept("let")) {
      syntax::Let& let = body.lets.emplace_back();
      NP_ASSIGN_OR_RETURN(let.name, NewName());
      NP_RETURN_IF_ERROR(tokens_.Expect("=", "write `let NAME = packets | ...;`"));
      NP_ASSIGN_OR_RETURN(let.pipeline, Pipeline());
      NP_RETURN_IF_ERROR(Semicolon());
    }
    NP_ASSIGN_OR_RETURN(body.output, Pipeline());
    if (tokens_.Accept("}")) return body;
    return tokens_.Unexpected("`|` or `}`",
                              tokens_.At(";") ? "remove it: the last pipeline takes no `;`"
                                              : "put `|` before each step, and `}` after the last");
  }

  absl::StatusOr<syntax::Pipeline> Pipeline() {
    syntax::Pipeline pipeline;
    NP_ASSIGN_OR_RETURN(pipeline.source, Source());
    while (tokens_.Accept("|")) {
      NP_ASSIGN_OR_RETURN(pipeline.steps.emplace_back(), Step());
    }
    if (!pipeline.steps.empty() &&
        StepWords().end() != std::ranges::find_if(StepWords(), [&](const std::string& word) {
          return tokens_.At(word);
        })) {
      return tokens_.Unexpected("`|`", "put `|` before each step");
    }
    return pipeline;
  }

  absl::StatusOr<syntax::Source> Source() {
    syntax::Source source;
    if (tokens_.At("rows") && tokens_.At("(", 1)) {
      source.name = tokens_.Take().span;
      tokens_.Take();
      NP_ASSIGN_OR_RETURN(source.listed, List(&Parser::Item));
      NP_RETURN_IF_ERROR(tokens_.Expect(")", "write `rows(in_port = {1, 2})`"));
      return source;
    }
    source.previous = tokens_.At("previous") && tokens_.At("(", 1);
    const bool earlier = tokens_.At("earlier") && tokens_.At("(", 1);
    if (source.previous || earlier) {
      tokens_.Take();
      tokens_.Take();
    }
    NP_ASSIGN_OR_RETURN(source.name,
                        tokens_.ExpectName("`packets` or the name of a `let`",
                                           "a query ends with the pipeline that it outputs"));
    if (source.previous) NP_RETURN_IF_ERROR(tokens_.Expect(")", "write `previous(NAME)`"));
    if (earlier) {
      NP_ASSIGN_OR_RETURN(source.earlier, RestOfEarlier());
    }
    return source;
  }

  absl::StatusOr<Reach> RestOfEarlier() {
    constexpr std::string_view kFix = "write `earlier(NAME, 1h, 1m)`";
    Reach reach;
    for (int64_t* end : {&reach.furthest, &reach.nearest}) {
      NP_RETURN_IF_ERROR(tokens_.Expect(",", kFix));
      NP_ASSIGN_OR_RETURN(*end, Duration(kFurthestEarlier, kFix));
    }
    if (reach.nearest > reach.furthest)
      return ErrorAt(tokens_.LastTaken(), "the longer time comes first", kFix);
    NP_RETURN_IF_ERROR(tokens_.Expect(")", kFix));
    return reach;
  }

  static const std::vector<std::string>& StepWords() {
    static const std::vector<std::string> words = {"filter", "map",  "distinct", "reduce", "join",
                                                   "left",   "anti", "top",      "lookup"};
    return words;
  }

  absl::StatusOr<syntax::Step> Step() {
    syntax::Step step{.keyword = tokens_.Peek().span};
    if (tokens_.Accept("filter")) {
      NP_ASSIGN_OR_RETURN(step.term, ParseTerm(tokens_));
    } else if (tokens_.At("map") || tokens_.At("distinct")) {
      step.kind = tokens_.Take().span.Text() == "map" ? StepKind::kMap : StepKind::kDistinct;
      NP_ASSIGN_OR_RETURN(step.items, List(&Parser::Item));
    } else if (tokens_.Accept("reduce")) {
      step.kind = StepKind::kReduce;
      NP_ASSIGN_OR_RETURN(step.aggregates, List(&Parser::Aggregate));
      if (tokens_.Accept("by")) {
        NP_ASSIGN_OR_RETURN(step.items, List(&Parser::Item));
      }
    } else if (tokens_.Accept("top")) {
      step.kind = StepKind::kTop;
      NP_ASSIGN_OR_RETURN(step.term, ParseTerm(tokens_));
      NP_RETURN_IF_ERROR(tokens_.Expect("by", "write `top 10 by bytes`"));
      NP_ASSIGN_OR_RETURN(step.on.emplace_back(), ColumnName());
    } else if (tokens_.At("lookup", tokens_.At("left") ? 1 : 0)) {
      NP_RETURN_IF_ERROR(Lookup(step));
    } else if (tokens_.At("join") || tokens_.At("left") || tokens_.At("anti")) {
      NP_RETURN_IF_ERROR(Join(step));
    } else {
      return UnexpectedWord(
          "a step", StepWords(),
          "the steps are filter, map, distinct, reduce, top, lookup and the joins");
    }
    return step;
  }

  absl::Status Lookup(syntax::Step& step) {
    constexpr std::string_view kFix = "write `lookup TABLE on COLUMN`";
    step.kind = StepKind::kLookup;
    step.keeps_unmatched = tokens_.Accept("left");
    tokens_.Take();
    NP_ASSIGN_OR_RETURN(step.right.name, tokens_.ExpectName("the name of a table", kFix));
    NP_RETURN_IF_ERROR(tokens_.Expect("on", kFix));
    NP_ASSIGN_OR_RETURN(step.on, List(&Parser::ColumnName));
    return absl::OkStatus();
  }

  absl::Status Join(syntax::Step& step) {
    step.kind = tokens_.Accept("left")   ? StepKind::kLeftJoin
                : tokens_.Accept("anti") ? StepKind::kAntiJoin
                                         : StepKind::kJoin;
    NP_RETURN_IF_ERROR(tokens_.Expect("join", "write `left join` or `anti join`"));
    NP_ASSIGN_OR_RETURN(step.right, Source());
    NP_RETURN_IF_ERROR(tokens_.Expect("on", "write `join NAME on COLUMN`"));
    NP_ASSIGN_OR_RETURN(step.on, List(&Parser::ColumnName));
    return absl::OkStatus();
  }

  absl::StatusOr<Span> ColumnName() {
    return tokens_.ExpectName("a column", "name a column, such as ip.dst");
  }

  absl::StatusOr<syntax::Item> Item() {
    syntax::Item item;
    const bool named = tokens_.At("=", 1);
    if (named) {
      NP_ASSIGN_OR_RETURN(item.name, ColumnName());
      tokens_.Take();
    }
    NP_ASSIGN_OR_RETURN(item.term, ParseTerm(tokens_));
    if (named) return item;
    if (item.term.kind != syntax::Term::Kind::kName) {
      return ErrorAt(item.term.span, "a computed column needs a name", "put `NAME = ` before it");
    }
    item.name = item.term.span;
    return item;
  }

  absl::StatusOr<syntax::Aggregate> Aggregate() {
    constexpr std::string_view kFix = "write `reduce NAME = count() by COLUMN`";
    syntax::Aggregate aggregate;
    NP_ASSIGN_OR_RETURN(aggregate.name, tokens_.ExpectName("a name", kFix));
    NP_RETURN_IF_ERROR(tokens_.Expect("=", kFix));
    const auto* fold = std::ranges::find(kFoldNames, tokens_.Peek().span.Text());
    if (fold == kFoldNames.end()) {
      return UnexpectedWord("count, sum, min or max", {kFoldNames.begin(), kFoldNames.end()},
                            "compute other values from those four in a later `map`");
    }
    tokens_.Take();
    aggregate.fold = static_cast<Fold>(fold - kFoldNames.begin());
    NP_RETURN_IF_ERROR(tokens_.Expect("(", kFix));
    if (aggregate.fold == Fold::kCount) {
      NP_RETURN_IF_ERROR(
          tokens_.Expect(")", "count() takes nothing; to count values, put `distinct` before it"));
      return aggregate;
    }
    NP_ASSIGN_OR_RETURN(aggregate.argument, ParseTerm(tokens_));
    NP_RETURN_IF_ERROR(tokens_.Expect(")", "an aggregate takes one value"));
    return aggregate;
  }

  TokenStream tokens_;
};

}  // namespace

absl::StatusOr<syntax::File> Parse(const SourceFile& file) {
  NP_ASSIGN_OR_RETURN(std::vector<Token> tokens, Tokenize(file));
  return Parser(std::move(tokens)).File();
}

}  // namespace needlepoint::query
