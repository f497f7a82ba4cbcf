#include "bounds/prober.h"

#include <algorithm>

#include "bounds/operators.h"

namespace needlepoint::bounds {
namespace {

using query::StepKind;

constexpr size_t kMostConstantRows = 64;

// The last number from 1 up to `high` that passes, if those before it all do.
std::optional<int64_t> LastPassing(int64_t high, const auto& passes) {
  int64_t low = 1;
  if (!passes(low)) return std::nullopt;
  while (high - low > 1) {
    const int64_t middle = low + (high - low) / 2;
    (passes(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace

Prober::Prober(const SplitQuery& query, int64_t most_work)
    : query_(query), most_work_(most_work), steps_(query.steps) {
  std::vector<bool> constant;
  const auto is_constant = [&](uint32_t step) -> bool { return constant[step]; };
  for (const query::Step& step : query.steps) {
    constant.push_back(step.kind != StepKind::kLeaf &&
                       std::ranges::all_of(step.inputs, is_constant));
    for (const uint32_t input : step.inputs) {
      if (constant.back() || !constant[input] || steps_[input].kind == StepKind::kLeaf) continue;
      steps_[input] = {.kind = StepKind::kLeaf,
                       .columns = query.steps[input].columns,
                       .limit = std::ssize(query.leaves) + std::ssize(merged_)};
      Work work;
      AddConstant(Evaluate(query::StepsLeadingTo(input, query.steps), {}, work));
      work_ += work.extra();
    }
  }
  const auto last = static_cast<uint32_t>(steps_.size() - 1);
  steps_ = query::StepsLeadingTo(last, std::move(steps_));
}

void Prober::AddConstant(Relation constant) {
  if (constant.rows.size() > kMostConstantRows) {
    std::vector<const Row*> rows;
    for (const Row& row : constant.rows) rows.push_back(&row);
    merged_.push_back({.columns = constant.columns, .rows = {Hull(rows)}});
    constant.rows.resize(kMostConstantRows);
  } else {
    merged_.push_back(constant);
  }
  cut_.push_back(std::move(constant));
}

std::optional<Relation> Prober::Answer(std::vector<Relation> leaves,
                                       const std::vector<Relation>& constants) {
  if (work_ >= most_work_) return std::nullopt;
  leaves.insert(leaves.end(), constants.begin(), constants.end());
  Work work;
  Relation answer = Evaluate(steps_, std::move(leaves), work);
  work_ += work.extra();
  return answer;
}

int64_t Prober::FollowerBound(uint32_t leader, int64_t least, uint32_t follower) {
  std::vector<Relation> leaves = UnknownLeaves(query_);
  const uint32_t keys = query_.leaves[leader].key_count;
  const std::optional<Threshold>& threshold = query_.leaves[leader].threshold;
  if (!threshold || !leaves[leader].key || leaves[leader].key != leaves[follower].key) return 0;
  Row& led = leaves[leader].rows[0];
  Row& following = leaves[follower].rows[0];
  for (uint32_t i = 0; i < keys; ++i) {
    // Which key it is makes no difference to the usual query.
    const Type type = leaves[leader].columns[i].type;
    if (type == Type::kText) return 0;
    following.cells[i] = led.cells[i] =
        type == Type::kNumber ? Bound::Of(int64_t{0}) : Bound::Of(Prefix::V4(0));
  }
  led.fewest = led.most = following.most = 1;
  Bound& count = led.cells[keys + threshold->measure];
  count = Bound::Between(std::min(least, count.high()), count.high());
  const auto gives_row = [&](int64_t bound) {
    following.cells[keys] = Bound::Between(1, bound);
    const std::optional<Relation> answer = Answer(leaves, cut_);
    return answer &&
           std::ranges::any_of(answer->rows, [](const Row& row) { return row.fewest > 0; });
  };
  return LastPassing(query_.ceilings.packets, gives_row).value_or(0);
}

std::optional<int64_t> Prober::QuietBound(uint32_t leaf, uint8_t measure,
                                          std::optional<uint8_t> lowest) {
  std::vector<Relation> leaves = UnknownLeaves(query_);
  if (lowest && leaves[leaf].key) {
    leaves[leaf].rows[0].cells[query_.leaves[leaf].key_count + *lowest] =
        Bound::Of(int64_t{*lowest == 0 ? 1 : 0});
  }
  return BoundIn(leaves, leaf, measure);
}

std::optional<int64_t> Prober::LoneBound(uint32_t leaf, uint8_t measure) {
  std::vector<Relation> leaves = UnknownLeaves(query_);
  leaves[leaf].rows[0].most = 1;
  const std::optional<int64_t> bound = BoundIn(leaves, leaf, measure);
  const int64_t ceiling = measure == 0 ? query_.ceilings.packets : query_.ceilings.sum;
  return bound < ceiling / 2 ? bound : std::nullopt;
}

std::optional<int64_t> Prober::BoundIn(std::vector<Relation>& leaves, uint32_t leaf,
                                       uint8_t measure) {
  const size_t column = query_.leaves[leaf].key_count + measure;
  if (!leaves[leaf].key || column >= leaves[leaf].columns.size()) return std::nullopt;
  Bound& cell = leaves[leaf].rows[0].cells[column];
  const int64_t floor = std::max<int64_t>(cell.low(), 0);
  return LastPassing(cell.high(), [&](int64_t bound) {
    cell = Bound::Between(floor, bound);
    const std::optional<Relation> answer = Answer(leaves, merged_);
    return answer && answer->rows.empty();
  });
}

}  // namespace needlepoint::bounds
