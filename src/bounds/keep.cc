#include "bounds/keep.h"

#include <fmt/format.h>

namespace needlepoint::bounds {

void AddKeepStep(uint32_t kept, const std::vector<query::Column>& columns, int64_t number,
                 std::vector<query::Step>& steps) {
  query::Step step{.kind = query::StepKind::kKeep,
                   .inputs = {static_cast<uint32_t>(steps.size() - 1), kept},
                   .columns = steps.back().columns,
                   .limit = number};
  for (const auto& [name, type, is_value] : columns) {
    const std::string own = fmt::format("{} kept as {}", name, number);
    step.columns.push_back({own, type, is_value});
    step.items.push_back({own, {query::Op::kColumn, type, name}});
  }
  step.columns.push_back({fmt::format("kept as {}", number)});
  steps.push_back(std::move(step));
}

uint32_t AnswerStepOf(const std::vector<query::Step>& steps) {
  return std::ranges::find(steps, query::StepKind::kKeep, &query::Step::kind) - steps.begin() - 1;
}

Relation Keep(const query::Step& step, Relation answer, const Relation& kept) {
  const size_t first = std::exchange(answer.columns, step.columns).size();
  for (Row& row : answer.rows) row.cells.resize(step.columns.size());
  ColumnSet columns;
  for (const query::Item& item : step.items) columns.push_back(kept.IndexOf(item.expr.column));
  for (const Row& row : kept.rows) {
    if (row.most == 0) continue;
    Row& added = answer.rows.emplace_back(Row{Cells(first), row.fewest, row.most, row.doubts});
    for (const uint32_t column : columns) added.cells.push_back(row.cells[column]);
    added.cells.push_back(Bound::Between(1, 1));
  }
  return answer;
}

// A row that stands for any rows at all may or may not have a mark, and goes both ways.
std::vector<std::vector<Row>> TakeKept(const std::vector<query::Step>& steps, Relation& all) {
  std::vector<std::vector<Row>> kept(steps.size() - 1 - AnswerStepOf(steps));
  for (auto step = steps.rbegin(); step->kind == query::StepKind::kKeep; ++step) {
    all.columns = steps[step->inputs[0]].columns;
    for (Row& row : all.rows) {
      const Bound& mark = row.cells.back();
      if (!mark.IsExact()) row.fewest = 0;
      if (mark.MayBePresent()) {
        kept[step->limit].push_back(
            {Cells(row.cells.begin() + all.columns.size(), row.cells.end() - 1), row.fewest,
             row.most});
      }
      if (!mark.MayBeAbsent()) row.most = 0;
      row.cells.resize(all.columns.size());
    }
    std::erase_if(all.rows, [](const Row& row) { return row.most == 0; });
  }
  return kept;
}

}  // namespace needlepoint::bounds
