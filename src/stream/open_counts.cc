#include "stream/open_counts.h"

#include <algorithm>

#include "bounds/operators.h"
#include "bounds/prober.h"
#include "bounds/totals.h"
#include "program/key.h"

namespace needlepoint::stream {
namespace {

constexpr size_t kMostOpenKeys = 4'096;
constexpr int64_t kMostProbingWork = 1'000'000;  // In each window.

// One key's digests say nothing of these steps' rows.
bool ReadsMoreThanAKey(const query::Step& step) {
  using enum query::StepKind;
  return step.kind == kTop || step.kind == kEarlier || step.kind == kRows;
}

// Null unless each of its rows is one key's counts in this window, at all switches.
const program::Table* PlainTableOf(const bounds::Leaf& leaf, const program::Program& program) {
  const auto view = std::ranges::find(program.views, leaf.view, &program::View::id);
  const bool is_plain = leaf.kind == program::TableKind::kReduce && !leaf.bag && leaf.lag == 0 &&
                        leaf.origins.empty() && view != program.views.end();
  return is_plain ? &program.tables[view->table] : nullptr;
}

// A query that adds up several keys, as of a customer, has no threshold for any one of them. But
// one key alone can pass that of the total.
std::optional<bounds::Threshold> LoneThreshold(const bounds::SplitQuery& query,
                                               const program::Table& table) {
  bounds::Prober prober(query, kMostProbingWork);
  for (size_t m = 0; m < std::min<size_t>(table.measures.size(), UINT8_MAX); ++m) {
    const auto measure = static_cast<uint8_t>(m);
    if (!program::Adds(table.measures[m])) continue;
    if (const auto bound = prober.LoneBound(0, measure)) return bounds::Threshold{measure, *bound};
  }
  return std::nullopt;
}

// A sum whose terms can be negative is split into counters with factors.
bool HasNegativeFactor(const query::Expr& expr) {
  const auto is_negative = [](const query::Expr& arg) {
    return arg.op == query::Op::kLiteral && arg.literals[0] < Value(int64_t{0});
  };
  if (expr.op == query::Op::kMultiply) return std::ranges::any_of(expr.args, is_negative);
  return expr.op == query::Op::kAdd && std::ranges::any_of(expr.args, HasNegativeFactor);
}

bool HasSumThatCanFall(const bounds::SplitQuery& query, uint32_t leaf) {
  return std::ranges::any_of(query.steps, [&](const query::Step& step) {
    if (step.kind != query::StepKind::kMap) return false;
    const query::Step& input = query.steps[step.inputs[0]];
    return input.kind == query::StepKind::kLeaf && input.limit == leaf &&
           std::ranges::any_of(query::ColumnsComputed(step), HasNegativeFactor, &query::Item::expr);
  });
}

}  // namespace

OpenCounts::OpenCounts(bounds::SplitQuery query, std::vector<const program::Table*> tables,
                       uint32_t lead)
    : query_(std::move(query)), tables_(std::move(tables)), lead_(lead) {}

std::vector<OpenCounts> OpenCounts::Of(const bounds::SplitQuery& query,
                                       const program::Program& program) {
  std::vector<OpenCounts> all;
  for (uint32_t band = 0; band < query.bands.size(); ++band)
    std::ranges::move(Of(bounds::BandOf(query, band), program), std::back_inserter(all));
  if (!query.bands.empty() || query.period.IsLong() ||
      std::ranges::any_of(query.steps, ReadsMoreThanAKey))
    return all;
  std::vector<const program::Table*> tables;
  for (const bounds::Leaf& leaf : query.leaves) {
    const program::Table* table = tables.emplace_back(PlainTableOf(leaf, program));
    if (table == nullptr || table->keys != tables[0]->keys) return all;
  }
  const bounds::Leaf* lead = bounds::LeafWithThreshold(query);
  const auto index = static_cast<uint32_t>(lead != nullptr ? lead - query.leaves.data() : 0);
  std::optional<bounds::Threshold> threshold = lead != nullptr ? lead->threshold : std::nullopt;
  if (lead == nullptr && tables.size() == 1) threshold = LoneThreshold(query, *tables[0]);
  if (!threshold || threshold->value < 0 ||
      !program::Adds(tables[index]->measures[threshold->measure]))
    return all;
  all.push_back({query, std::move(tables), index});
  all.back().query_.leaves[index].threshold = threshold;
  all.back().may_suspect_ = lead != nullptr && !HasSumThatCanFall(query, index);
  return all;
}

protocol::WatchCounts::Item OpenCounts::Request() const {
  const bounds::Leaf& lead = query_.leaves[lead_];
  protocol::WatchCounts::Item item{{.tap = lead.tap, .measure = lead.threshold->measure},
                                   static_cast<uint64_t>(lead.threshold->value)};
  for (const bounds::Leaf& leaf : query_.leaves) {
    if (&leaf != &lead) item.ask.joined.push_back(leaf.tap);
  }
  return item;
}

bool OpenCounts::Reads(const program::Digest& digest) const {
  const bounds::Leaf& lead = query_.leaves[lead_];
  const program::Table& table = *tables_[lead_];
  return digest.tap == lead.tap && digest.view == lead.view &&
         digest.key.size() == program::WordsOf(table.keys) &&
         digest.counted.size() == table.measures.size() &&
         digest.joined.size() + 1 == query_.leaves.size() && TallyOf(lead_).IsPlain(digest.counted);
}

// A switch's digests count the same packets again, even those of two of its processes. So only its
// largest is kept.
double OpenCounts::Add(uint32_t switch_index, const program::Digest& digest) {
  if (by_key_.size() >= kMostOpenKeys && !by_key_.contains(digest.key)) return 0;
  const bounds::Threshold threshold = *query_.leaves[lead_].threshold;
  auto& [by_switch, sum] = by_key_[digest.key];
  const auto [held, is_first] = by_switch.try_emplace(switch_index, digest);
  const uint64_t before = is_first ? 0 : held->second.counted[threshold.measure];
  if (const uint64_t count = digest.counted[threshold.measure]; count > before) {
    held->second = digest;
    sum += static_cast<double>(count - before);
  }
  return sum / (static_cast<double>(threshold.value) + 1);
}

fetch::Tally OpenCounts::TallyOf(uint32_t leaf) const {
  return {tables_[leaf]->measures, 0, query_.ceilings};
}

std::optional<bounds::Row> OpenCounts::RowOf(uint32_t leaf, const program::Key& key,
                                             const Topology& topology, Counted counted,
                                             bool is_all) const {
  const fetch::Tally tally = TallyOf(leaf);
  fetch::Estimate estimate{tally.none(), is_all ? tally.none() : tally.unknown()};
  for (const auto& [index, digest] : by_key_.at(key).by_switch) {
    const program::Counts& counts =
        leaf == lead_ ? digest.counted : digest.joined[leaf < lead_ ? leaf : leaf - 1];
    if (counted(index)) tally.Add(estimate.seen, tally.Read(counts));
  }
  if (estimate.seen[0] == 0) return std::nullopt;
  bounds::Row row;
  for (const Value& value : program::UnpackKey(tables_[leaf]->keys, key, topology))
    row.cells.push_back(bounds::Bound::Of(value));
  for (size_t m = 0; m < estimate.seen.size(); ++m) row.cells.push_back(tally.BoundOf(estimate, m));
  return row;
}

// The other leaves stay unknown, as the digests do not say under which views they were counted.
bounds::Relation OpenCounts::Proved(const program::Key& key, const Topology& topology,
                                    Counted counted) const {
  std::vector<bounds::Relation> leaves = bounds::UnknownLeaves(query_);
  std::optional<bounds::Row> row = RowOf(lead_, key, topology, counted, /*is_all=*/false);
  if (!row) return {};
  bounds::LimitTotals(query_, leaves);
  if (key.empty()) leaves[lead_].rows.clear();
  leaves[lead_].rows.push_back(*std::move(row));
  return bounds::Evaluate(query_.steps, std::move(leaves));
}

bounds::Relation OpenCounts::Likely(const program::Key& key, const Topology& topology,
                                    Counted counted) const {
  const auto lacks_a_leaf = [](const auto& one) {
    return std::ranges::any_of(one.second.joined, &program::Counts::empty);
  };
  if (!may_suspect_ || std::ranges::any_of(by_key_.at(key).by_switch, lacks_a_leaf)) return {};
  std::vector<bounds::Relation> leaves = bounds::UnknownLeaves(query_);
  for (uint32_t leaf = 0; leaf < leaves.size(); ++leaf) {
    leaves[leaf].rows.clear();
    if (std::optional<bounds::Row> row = RowOf(leaf, key, topology, counted, /*is_all=*/true))
      leaves[leaf].rows.push_back(*std::move(row));
  }
  return bounds::Evaluate(query_.steps, std::move(leaves));
}

}  // namespace needlepoint::stream
