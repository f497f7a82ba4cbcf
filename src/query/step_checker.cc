#include "query/step_checker.h"

#include <algorithm>

#include "packet/field.h"
#include "query/limits.h"
#include "query/table_checker.h"
#include "query/term_checker.h"

namespace needlepoint::query {
namespace {

using Columns = std::vector<Column>;

constexpr uint32_t kPacketsStep = 0;

Step PacketsStep() {
  Step step;
  for (const FieldInfo& field : kFields) {
    step.columns.push_back({std::string(field.name), field.type});
  }
  return step;
}

bool ReadsValue(const Expr& expr, const Columns& columns) {
  if (expr.op == Op::kColumn)
    return std::ranges::find(columns, expr.column, &Column::name)->is_value;
  return std::ranges::any_of(expr.args, [&](const Expr& arg) { return ReadsValue(arg, columns); });
}

absl::StatusOr<Column> FindColumn(const Span& name, const Columns& columns) {
  const auto column = std::ranges::find(columns, name.Text(), &Column::name);
  if (column == columns.end()) return UnknownColumn(name, columns);
  return *column;
}

absl::Status AddColumn(const Span& name, Type type, bool is_value, Columns& columns) {
  if (std::ranges::count(columns, name.Text(), &Column::name) > 0) {
    return ErrorAt(name, fmt::format("there is already a column `{}`", name.Text()),
                   "remove one, or give it another name");
  }
  columns.push_back({std::string(name.Text()), type, is_value});
  return absl::OkStatus();
}

bool TestsValue(const Expr& expr, const Columns& columns) {
  const auto is_read = [&](const Column& one) { return one.is_value && one.name == expr.column; };
  return std::ranges::any_of(columns, is_read) ||
         std::ranges::any_of(expr.args, [&](const Expr& arg) { return TestsValue(arg, columns); });
}

bool IsThreshold(const Step& step) {
  return step.kind == StepKind::kTop || TestsValue(step.condition, step.columns);
}

class StepChecker {
 public:
  explicit StepChecker(Scope& scope) : scope_(scope) { query_.steps = {PacketsStep()}; }

  absl::StatusOr<std::vector<Step>> Body(const syntax::Body& body) && {
    for (const syntax::Let& let : body.lets) {
      NP_ASSIGN_OR_RETURN(const uint32_t last, Pipeline(let.pipeline));
      if (!sources_.emplace(let.name.Text(), last).second) {
        return ErrorAt(let.name, fmt::format("`{}` is already defined", let.name.Text()),
                       "give this `let` another name");
      }
    }
    NP_ASSIGN_OR_RETURN(const uint32_t output, Pipeline(body.output));
    std::vector<Step> steps = StepsLeadingTo(output, std::move(query_.steps));
    if (steps[0].kind == StepKind::kPackets) return steps;
    return ErrorAt(body.output.source.name, "this query reads no packets",
                   "join its rows with a `let` that starts from `packets`");
  }

 private:
  absl::StatusOr<uint32_t> Add(const Span& where, Step step) {
    if (query_.steps.size() > kMaxSteps) {
      return ErrorAt(where, fmt::format("a query may have at most {} steps", kMaxSteps),
                     "merge filters with `and`, or split the query");
    }
    NP_RETURN_IF_ERROR(scope_.Charge(where, step.columns.size()));
    query_.steps.push_back(std::move(step));
    return query_.steps.size() - 1;
  }

  absl::StatusOr<uint32_t> Listed(const syntax::Source& source) {
    Step step{StepKind::kRows};
    size_t rows = 1;
    for (const syntax::Item& item : source.listed) {
      NP_ASSIGN_OR_RETURN(Operand values, CheckConstant(item.term, scope_));
      Expr& expr = values.expr;
      rows *= expr.literals.size();
      if (rows == 0 || rows > kMaxListedRows) {
        return ErrorAt(item.term.span, fmt::format("`rows` gives 1 to {} rows", kMaxListedRows),
                       "it has a row for each combination of its values");
      }
      if (std::ranges::any_of(expr.literals, IsNetwork)) expr.type = Type::kPrefix;
      NP_RETURN_IF_ERROR(AddColumn(item.name, expr.type, false, step.columns));
      step.items.push_back({std::string(item.name.Text()), std::move(expr)});
    }
    return Add(source.name, std::move(step));
  }

  absl::StatusOr<uint32_t> Earlier(const Span& name, uint32_t input, Reach reach) {
    if (std::ranges::none_of(StepsLeadingTo(input, query_.steps), IsThreshold)) {
      return ErrorAt(
          name, fmt::format("`{}` has no threshold, so it has too many rows to keep", name.Text()),
          "end it with a filter on a count or a sum, or with `top`");
    }
    return Add(name, {.kind = StepKind::kEarlier,
                      .inputs = {input},
                      .columns = query_.steps[input].columns,
                      .reach = reach});
  }

  absl::StatusOr<uint32_t> Source(const syntax::Source& source) {
    if (!source.listed.empty()) return Listed(source);
    const auto found = sources_.find(source.name.Text());
    if (found == sources_.end()) {
      return ErrorAt(source.name, fmt::format("unknown source `{}`", source.name.Text()),
                     Suggest(source.name, NamesIn(sources_),
                             "start from `packets`, or from a `let` further up"));
    }
    const uint32_t input = found->second;
    if (source.earlier) return Earlier(source.name, input, *source.earlier);
    if (!source.previous) return input;
    NP_ASSIGN_OR_RETURN(
        const uint32_t index,
        Add(source.name, {StepKind::kPrevious, {input}, query_.steps[input].columns}));
    if (Lookback(query_) > kMaxLookbackWindows) {
      return ErrorAt(source.name,
                     fmt::format("a query may look at most {} windows back", kMaxLookbackWindows),
                     "use fewer nested `previous`, or a longer window");
    }
    return index;
  }

  absl::StatusOr<uint32_t> Pipeline(const syntax::Pipeline& pipeline) {
    NP_ASSIGN_OR_RETURN(uint32_t last, Source(pipeline.source));
    for (const syntax::Step& written : pipeline.steps) {
      if (written.kind == StepKind::kLookup) {
        NP_ASSIGN_OR_RETURN(last, Lookup(written, last));
        continue;
      }
      Step step{written.kind, {last}};
      // A copy, because a join may add a step.
      const Columns input = query_.steps[last].columns;
      NP_RETURN_IF_ERROR(Fill(written, input, step));
      NP_ASSIGN_OR_RETURN(last, Add(written.keyword, std::move(step)));
    }
    return last;
  }

  absl::StatusOr<Operand> TableNamed(const Span& name) {
    std::vector<std::string> tables;
    for (const auto& [known, constant] : scope_.definitions.constants) {
      if (constant.value->IsTable()) tables.emplace_back(known);
    }
    if (scope_.parameters.contains(name.Text()) || std::ranges::count(tables, name.Text()) > 0) {
      NP_ASSIGN_OR_RETURN(Operand table, CheckArgument({syntax::Term::Kind::kName, name}, scope_));
      if (table.IsTable()) return table;
    }
    return ErrorAt(name, fmt::format("`{}` is not a table", name.Text()),
                   Suggest(name, tables, "declare it: `table NAME from \"FILE.csv\" by COLUMN;`"));
  }

  absl::StatusOr<uint32_t> Lookup(const syntax::Step& written, uint32_t input) {
    const Span& name = written.right.name;
    NP_ASSIGN_OR_RETURN(const Operand table, TableNamed(name));
    Columns columns = query_.steps[input].columns;
    std::vector<Expr> keys;
    for (const Span& key : written.on) {
      NP_ASSIGN_OR_RETURN(const Column column, FindColumn(key, columns));
      keys.push_back({Op::kColumn, column.type, column.name});
      std::ranges::find(columns, column.name, &Column::name)->is_value = false;
    }
    NP_ASSIGN_OR_RETURN(const Expr match,
                        CheckMatch(name.Through(written.on.back()), table, std::move(keys)));
    if (!written.keeps_unmatched) {
      NP_ASSIGN_OR_RETURN(input,
                          Add(written.keyword, {StepKind::kFilter, {input}, columns, match}));
    }
    std::vector<Item> items = LookedUpItems(match, written.keeps_unmatched);
    NP_RETURN_IF_ERROR(scope_.Charge(name, items.size() * (1 + match.args.size())));
    for (const Item& item : items) {
      if (std::ranges::count(columns, item.name, &Column::name) > 0) {
        return ErrorAt(name,
                       fmt::format("both the table and the rows have a column `{}`", item.name),
                       "drop it with `map` before the `lookup`, or rename it in the table's file");
      }
      columns.push_back({item.name, item.expr.type});
    }
    return Add(written.keyword, {.kind = StepKind::kLookup,
                                 .inputs = {input},
                                 .columns = std::move(columns),
                                 .items = std::move(items)});
  }

  absl::Status Fill(const syntax::Step& written, const Columns& input, Step& step) {
    switch (written.kind) {
      case StepKind::kFilter: {
        step.columns = input;
        NP_ASSIGN_OR_RETURN(step.condition, CheckNumber(written.term, input, scope_));
        return absl::OkStatus();
      }
      case StepKind::kMap:
      case StepKind::kDistinct:
      case StepKind::kReduce:
        return Projection(written, input, step);
      case StepKind::kTop:
        return Top(written, input, step);
      default:
        return Join(written, input, step);
    }
  }

  absl::Status Projection(const syntax::Step& written, const Columns& input, Step& step) {
    for (const syntax::Item& item : written.items) {
      NP_ASSIGN_OR_RETURN(Expr expr, CheckTerm(item.term, input, scope_));
      const bool is_value = written.kind == StepKind::kMap && ReadsValue(expr, input);
      NP_RETURN_IF_ERROR(AddColumn(item.name, expr.type, is_value, step.columns));
      step.items.push_back({std::string(item.name.Text()), std::move(expr)});
    }
    for (const syntax::Aggregate& aggregate : written.aggregates) {
      Expr argument{.literals = {int64_t{1}}};
      if (aggregate.argument) {
        NP_ASSIGN_OR_RETURN(argument, CheckNumber(*aggregate.argument, input, scope_));
      }
      NP_RETURN_IF_ERROR(AddColumn(aggregate.name, Type::kNumber, true, step.columns));
      step.aggregates.push_back(
          {std::string(aggregate.name.Text()), aggregate.fold, std::move(argument)});
    }
    return absl::OkStatus();
  }

  absl::Status Top(const syntax::Step& written, const Columns& input, Step& step) {
    NP_ASSIGN_OR_RETURN(step.limit, CheckConstantBetween(written.term, 1, kMaxTopRows, scope_));
    NP_ASSIGN_OR_RETURN(const Column rank, FindColumn(written.on[0], input));
    if (rank.type != Type::kNumber) {
      return ErrorAt(written.on[0],
                     fmt::format("`top` ranks by a number, but this is {}", Describe(rank.type)),
                     "rank by a count or a sum");
    }
    step.on = {rank.name};
    step.columns = input;
    return absl::OkStatus();
  }

  static absl::Status JoinOn(const syntax::Step& written, const Columns& right, Step& step) {
    Columns joined;
    for (const Span& name : written.on) {
      NP_ASSIGN_OR_RETURN(const Column ours, FindColumn(name, step.columns));
      const auto theirs = std::ranges::find(right, ours.name, &Column::name);
      if (theirs == right.end()) {
        return ErrorAt(name,
                       fmt::format("`{}` has no column `{}`", written.right.name.Text(), ours.name),
                       fmt::format("give both sides that column, with `map {} = ...`", ours.name));
      }
      if (theirs->type != ours.type) {
        return ErrorAt(name,
                       fmt::format("`{}` is {} on the left but {} on the right", ours.name,
                                   Describe(ours.type), Describe(theirs->type)),
                       "compute it the same way on both sides");
      }
      NP_RETURN_IF_ERROR(AddColumn(name, ours.type, false, joined));
      std::ranges::find(step.columns, ours.name, &Column::name)->is_value = false;
      step.on.push_back(ours.name);
    }
    return absl::OkStatus();
  }

  absl::Status Join(const syntax::Step& written, const Columns& left, Step& step) {
    NP_ASSIGN_OR_RETURN(step.inputs.emplace_back(), Source(written.right));
    const Columns& right = query_.steps[step.inputs[1]].columns;
    step.columns = left;
    NP_RETURN_IF_ERROR(JoinOn(written, right, step));
    if (written.kind == StepKind::kAntiJoin) return absl::OkStatus();
    for (const Column& column : right) {
      if (std::ranges::count(step.on, column.name) > 0) continue;
      if (std::ranges::count(left, column.name, &Column::name) > 0) {
        return ErrorAt(written.right.name,
                       fmt::format("both sides have a column `{}`", column.name),
                       "join on it too, or rename it on one side with `map`");
      }
      step.columns.push_back(column);
    }
    return absl::OkStatus();
  }

  Scope& scope_;
  Query query_;
  std::map<std::string_view, uint32_t> sources_ = {{"packets", kPacketsStep}};
};

}  // namespace

absl::StatusOr<std::vector<Step>> CheckBody(const syntax::Body& body, Scope& scope) {
  return StepChecker(scope).Body(body);
}

}  // namespace needlepoint::query
