#include "fetch/reader_set.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <set>

#include "bounds/totals.h"
#include "bounds/work.h"
#include "fetch/mirror_reader.h"
#include "fetch/origins.h"
#include "fetch/parts.h"
#include "split/lineage.h"

namespace needlepoint::fetch {
namespace {

using query::StepKind;

// Summaries cost a tuple a switch, so a query that is doing well asks only this often.
constexpr uint64_t kSummaryPeriodWindows = 8;

constexpr uint64_t kRoundingSteps = 8;  // To each doubling.

struct Lead {
  uint32_t leaf = 0;
  ReadingStyle style;
};

// The leaf whose count or sum a `top` step ranks by, if it is one's.
std::optional<Lead> RankedLeaf(const bounds::SplitQuery& query, const query::Step& top) {
  std::string column = top.on[0];
  const query::Step* step = &query.steps[top.inputs[0]];
  for (; step->kind != StepKind::kLeaf; step = &query.steps[step->inputs[0]]) {
    if (step->kind == StepKind::kReduce || step->kind == StepKind::kDistinct ||
        step->inputs.empty())
      return std::nullopt;
    const auto item = std::ranges::find(step->items, column, &query::Item::name);
    if (step->kind != StepKind::kMap && item == step->items.end()) continue;
    if (item == step->items.end() || item->expr.op != query::Op::kColumn) return std::nullopt;
    column = item->expr.column;
  }
  const bounds::Leaf& leaf = query.leaves[step->limit];
  const auto index =
      std::ranges::find(step->columns, column, &query::Column::name) - step->columns.begin();
  if (leaf.kind == program::TableKind::kMirror || index < leaf.key_count ||
      index == std::ssize(step->columns)) {
    return std::nullopt;
  }
  return Lead{static_cast<uint32_t>(step->limit),
              {.measure = static_cast<uint8_t>(index - leaf.key_count), .top = top.limit}};
}

std::optional<Lead> FindLead(const bounds::SplitQuery& query, bool local_bounds) {
  const auto top = std::ranges::find(query.steps, StepKind::kTop, &query::Step::kind);
  std::optional<Lead> ranked;
  if (top != query.steps.end() && local_bounds) ranked = RankedLeaf(query, *top);
  for (uint32_t i = 0; i < query.leaves.size(); ++i) {
    const std::optional<bounds::Threshold>& threshold = query.leaves[i].threshold;
    if (!threshold) continue;
    if (!ranked || ranked->leaf != i || ranked->style.measure != threshold->measure)
      ranked = {i, {.measure = threshold->measure}};
    ranked->style.quiet = threshold->value;
    break;
  }
  return ranked;
}

bool IsOnlyCompared(const bounds::SplitQuery& query, const bounds::Leaf& distinct) {
  for (uint32_t i = 0; i < query.leaves.size(); ++i) {
    if (query.leaves[i].view == distinct.view && split::TraceMeasure(query, i, 0).exact)
      return false;
  }
  return true;
}

template <typename T>
void Append(std::vector<T>& list, const std::vector<T>& more, size_t limit) {
  std::set<T> present(list.begin(), list.end());
  for (const T& item : more) {
    if (list.size() < limit && present.insert(item).second) list.push_back(item);
  }
}

}  // namespace

ReaderSet::ReaderSet(const RunSetup& setup, int64_t top_floor, std::optional<uint32_t> divided_leaf)
    : setup_(setup),
      query_(*setup.layouts[0].query),
      readers_of_(query_.leaves.size()),
      unplanned_(query_.leaves.size()),
      divided_leaf_(divided_leaf) {
  const bool local_bounds = setup.HasLocalBounds();
  std::optional<Lead> lead = FindLead(query_, local_bounds);
  if (lead) {
    // Nor does a part need the rows that are under its floor.
    if (lead->style.top > 0 && top_floor > 0)
      lead->style.quiet = std::max(lead->style.quiet.value_or(0), top_floor);
    lead->style.scans = true;
    lead->style.local_bounds = local_bounds;
    const bounds::Leaf& leaf = query_.leaves[lead->leaf];
    lead->style.may_draw = setup.levers.sampled_distinct &&
                           leaf.kind == program::TableKind::kDistinct &&
                           IsOnlyCompared(query_, leaf);
    Open(lead->leaf, lead->style, false);
  }
  for (uint32_t leaf = 0; leaf < query_.leaves.size(); ++leaf) {
    const bool follows = lead && local_bounds;
    if (lead && leaf == lead->leaf) continue;
    Open(leaf, {.scans = !follows}, follows);
  }
  if (lead && local_bounds) leader_ = OnlyReader(lead->leaf);
  if (!divided_leaf_ && local_bounds && (lead || query_.leaves.size() == 1)) {
    divided_leaf_ = IfDivisible(lead ? lead->leaf : 0);
  }
  if (divided_leaf_) OnlyReader(*divided_leaf_)->Confine(setup.slices);
  if (leader_ != nullptr) leader_->PlanSweep();
}

std::optional<uint32_t> ReaderSet::IfDivisible(uint32_t leaf) const {
  const KeyedReader* reader = OnlyReader(leaf);
  // Each part would fetch all of a mirror's packets.
  const bool mirrors =
      std::ranges::count(query_.leaves, program::TableKind::kMirror, &bounds::Leaf::kind) > 0;
  const bool divisible = reader != nullptr && !mirrors && reader->map().IsDivisible() &&
                         std::ranges::count(readers_of_, readers_of_[leaf]) == 1 &&
                         DivideSteps(query_, leaf);
  return divisible ? std::optional(leaf) : std::nullopt;
}

size_t ReaderSet::SliceCount() const {
  if (!divided_leaf_) return 1;
  return OnlyReader(*divided_leaf_)->map().SliceCount();
}

KeyedReader* ReaderSet::OnlyReader(uint32_t leaf) const {
  return readers_of_[leaf].size() == 1 ? Keyed(readers_of_[leaf][0]->index()) : nullptr;
}

void ReaderSet::Open(uint32_t leaf, const ReadingStyle& style, bool follows) {
  const int lag = query_.leaves[leaf].lag;
  const Layout& layout = setup_.layouts[lag];
  unplanned_[leaf] = layout.unknown;
  if (layout.program == nullptr) return;
  const std::vector<program::View>& views = layout.program->views;
  const auto view = layout.query == nullptr
                        ? views.end()
                        : std::ranges::find_if(views, [&](const program::View& candidate) {
                            return candidate.id == layout.query->leaves[leaf].view &&
                                   candidate.tap == layout.query->leaves[leaf].tap;
                          });
  unplanned_[leaf] = view == views.end();
  if (unplanned_[leaf]) return;
  for (const auto& reader : readers_) {
    if (!reader->Reads({.view = view->id, .window = setup_.WindowAt(lag)})) continue;
    unplanned_[leaf] = query_.leaves[LeafOf(*reader)].origins != query_.leaves[leaf].origins;
    if (!unplanned_[leaf]) readers_of_[leaf] = readers_of_[LeafOf(*reader)];
    return;
  }
  for (std::vector<uint32_t>& switches : SwitchesByOrigin(query_.leaves[leaf], *setup_.topology)) {
    OpenReader(leaf,
               {.run = &setup_,
                .program = layout.program.get(),
                .view = &*view,
                .switches = std::move(switches),
                .index = static_cast<uint32_t>(readers_.size()),
                .window = setup_.WindowAt(lag)},
               style, follows);
  }
}

void ReaderSet::OpenReader(uint32_t leaf, ReaderSetup reader, const ReadingStyle& style,
                           bool follows) {
  const Hints* hints = setup_.hints.get();
  const uint32_t index = reader.index;
  const bool hinted =
      hints != nullptr && index < hints->readers.size() && !hints->readers[index].switches.empty();
  // Where summaries can throttle a node, being throttled must not call for more of them.
  const bool wants_summary =
      hinted ? !hints->exact && !(setup_.sparing && hints->throttled) : !setup_.sparing;
  reader.summarize =
      wants_summary || (reader.view->tap + setup_.window) % kSummaryPeriodWindows == 0;
  reader.hints = hinted ? &hints->readers[index] : nullptr;
  const program::Table& table = reader.program->tables[reader.view->table];
  if (table.kind == program::TableKind::kMirror) {
    readers_.push_back(std::make_unique<MirrorReader>(reader, follows));
  } else {
    // A min or a max is not the sum of its parts, so it has no local cutoffs.
    const bool adds = table.measures[style.measure].fold <= query::Fold::kSum;
    readers_.push_back(
        std::make_unique<KeyedReader>(reader, adds ? style : ReadingStyle{.scans = true}));
  }
  readers_of_[leaf].push_back(readers_.back().get());
  leaf_of_.push_back(leaf);
}

void ReaderSet::SetTriage(bool triage) {
  for (size_t i = 0; i < readers_.size(); ++i) {
    if (KeyedReader* reader = Keyed(i)) reader->SetTriage(triage);
  }
}

std::vector<bounds::Relation> ReaderSet::Leaves(Assume assume) {
  std::vector<bounds::Relation> leaves(query_.leaves.size());
  for (const query::Step& step : query_.steps) {
    if (step.kind != StepKind::kLeaf) continue;
    const auto leaf = static_cast<size_t>(step.limit);
    for (Reader* reader : readers_of_[leaf]) {
      AddRowsOfOrigin(query_.leaves[leaf], *setup_.topology, reader->switch_ids(),
                      reader->Rows(query_.leaves[leaf], assume), leaves[leaf]);
    }
    if (unplanned_[leaf]) leaves[leaf].rows = {bounds::AnyRow(step.columns)};
  }
  bounds::LimitTotals(query_, leaves);
  return leaves;
}

std::vector<bounds::Relation> ReaderSet::Extrapolated() const {
  std::vector<bounds::Relation> leaves;
  for (const std::vector<Reader*>& readers : readers_of_) {
    const auto* mirror = readers.empty() ? nullptr : dynamic_cast<const MirrorReader*>(readers[0]);
    leaves.push_back(mirror != nullptr ? mirror->Extrapolate() : bounds::Relation{});
  }
  return leaves;
}

std::vector<uint32_t> ReaderSet::Missing() const {
  std::set<uint32_t> missing;
  for (const auto& reader : readers_) {
    for (const uint32_t s : reader->Missing()) missing.insert(s);
  }
  return {missing.begin(), missing.end()};
}

std::vector<uint32_t> ReaderSet::Partial() const {
  std::set<uint32_t> partial = UnevenSwitches();
  for (const auto& reader : readers_) {
    for (const uint32_t s : reader->AnsweredAs(program::Section::State::kPartial))
      partial.insert(s);
  }
  return {partial.begin(), partial.end()};
}

std::vector<uint32_t> ReaderSet::Heard() const {
  using State = program::Section::State;
  std::set<uint32_t> heard;
  for (const auto& reader : readers_) {
    for (const State state : {State::kComplete, State::kPartial}) {
      for (const uint32_t s : reader->AnsweredAs(state)) heard.insert(s);
    }
  }
  return {heard.begin(), heard.end()};
}

std::optional<SampledFindings> ReaderSet::Sampled() const {
  SampledFindings all;
  std::map<uint32_t, bool> checked;  // By switch.
  for (const auto& reader : readers_) {
    for (uint32_t s = 0; const auto& one : reader->sampled().by_switch()) {
      const uint32_t id = reader->switch_ids()[s++];
      if (!one) continue;
      checked.try_emplace(id, true).first->second &= one->checked;
      all.one_in = std::max(all.one_in, one->one_in);
      all.awaited = std::max(all.awaited, one->awaited);
    }
  }
  if (checked.empty()) return std::nullopt;
  all.switches = checked.size();
  all.unchecked = std::ranges::count(checked | std::views::values, false);
  return all;
}

std::set<uint32_t> ReaderSet::UnevenSwitches() const {
  using State = program::Section::State;
  std::map<uint32_t, std::set<Window>> lacked;  // By switch. kNever stands for a whole view.
  for (const auto& reader : readers_) {
    for (const uint32_t s : reader->AnsweredAs(State::kUnknown)) lacked[s].insert(kNever);
    for (const uint32_t s : reader->AnsweredAs(State::kPartial)) lacked[s].insert(reader->window());
  }
  std::set<uint32_t> uneven;
  if (lacked.empty()) return uneven;
  // One that lacks the same part of each window is even.
  std::set<uint32_t> unsteady;
  for (const auto& reader : readers_) {
    for (const State state : {State::kComplete, State::kPartial, State::kUnknown}) {
      for (const uint32_t s : reader->AnsweredAs(state)) {
        if (!reader->IsSteady(s)) unsteady.insert(s);
      }
    }
  }
  std::erase_if(lacked, [&](const auto& one) { return !unsteady.contains(one.first); });
  for (const auto& reader : readers_) {
    for (const State state : {State::kComplete, State::kPartial}) {
      for (const uint32_t s : reader->AnsweredAs(state)) {
        if (lacked.contains(s) && lacked[s] != std::set{reader->window()}) uneven.insert(s);
      }
    }
  }
  return uneven;
}

std::optional<program::Key> ReaderSet::KeyFor(const KeyedReader& to, const KeyedReader& from,
                                              const program::Key& key) const {
  const std::vector<program::Operand>& own = to.map().table().keys;
  const std::optional<bounds::Following>& follows = query_.leaves[LeafOf(to)].follows;
  if (follows && follows->leaf == LeafOf(from)) {
    return program::ConvertKey(from.map().table().keys, key, own, follows->keys);
  }
  return from.map().table().keys == own ? std::optional(key) : std::nullopt;
}

// Each of these takes dozens of evaluations, so they are made only once a key is followed, and
// kept.
Aim ReaderSet::AimFor(const KeyedReader& follower, const KeyedReader& from, const Doubt& key) {
  if (leader_ == nullptr) return {};
  if (!prober_) prober_.emplace(query_, bounds::kMaxExtraWork);
  const uint32_t leaf = LeafOf(follower);
  const auto [enough, is_first] = enough_.try_emplace(leaf);
  if (is_first && follower.IsDistinct())
    enough->second = prober_->QuietBound(leaf, 0).value_or(-1) + 1;
  if (&from != leader_) return {.enough = enough->second};
  // Rounded, so that a surge's keys share a few evaluations.
  const int64_t least = from.LeastOf(key);
  const int64_t step = std::max<int64_t>(1, std::bit_floor<uint64_t>(least) / kRoundingSteps);
  const auto [under, is_new] = follower_bounds_.try_emplace({leaf, least / step * step});
  if (is_new) under->second = prober_->FollowerBound(LeafOf(from), least, leaf);
  return {under->second, enough->second};
}

bool ReaderSet::ShareKeys(const bounds::Row& row) {
  bool shared = false;
  for (const uint64_t packed : row.doubts) {
    const Doubt unknown = Doubt::Unpack(packed);
    KeyedReader* to = unknown.about == Doubt::About::kRemainder ? Keyed(unknown.reader) : nullptr;
    if (to == nullptr || to->Leads()) continue;
    for (const uint64_t other : row.doubts) {
      const Doubt known = Doubt::Unpack(other);
      if (known.about != Doubt::About::kKey || known.reader == unknown.reader) continue;
      const KeyedReader& from = *Keyed(known.reader);
      const std::optional<program::Key> key = KeyFor(*to, from, from.KeyOf(known));
      if (!key || to->Tracks(*key) || from.NeedsNoFollower(known)) continue;
      to->Follow(from, known, *key, AimFor(*to, from, known));
      shared = true;
    }
  }
  return shared;
}

bool ReaderSet::HasCrowd(const bounds::Row& row) const {
  return std::ranges::any_of(row.doubts, [&](uint64_t packed) {
    const Doubt doubt = Doubt::Unpack(packed);
    const KeyedReader* reader = Keyed(doubt.reader);
    return reader != nullptr && reader->IsCrowd(doubt);
  });
}

void ReaderSet::MarkFullPins(program::Slices slices, std::vector<bounds::Row>& rows) const {
  std::vector<std::set<uint32_t>> keys(readers_.size());
  for (const bounds::Row& row : rows) {
    if (row.IsExact()) continue;
    for (const uint64_t packed : row.doubts) {
      const Doubt doubt = Doubt::Unpack(packed);
      if (doubt.about == Doubt::About::kKey && Keyed(doubt.reader) != nullptr)
        keys[doubt.reader].insert(doubt.index);
    }
  }
  for (uint32_t i = 0; i < keys.size(); ++i) {
    if (!keys[i].empty()) Keyed(i)->KeepSoonPinned(slices, keys[i]);
  }
  for (bounds::Row& row : rows) {
    for (uint64_t& packed : row.doubts) {
      Doubt doubt = Doubt::Unpack(packed);
      const KeyedReader* reader = Keyed(doubt.reader);
      if (doubt.about != Doubt::About::kKey || !reader || keys[doubt.reader].contains(doubt.index))
        continue;
      doubt.about = Doubt::About::kFullPin;
      packed = doubt.Pack();
    }
  }
}

bool ReaderSet::HasOverflow(const bounds::Row& row) {
  return std::ranges::any_of(row.doubts, [](uint64_t packed) {
    return Doubt::Unpack(packed).about != Doubt::About::kKey;
  });
}

// Followers take the leader's pins and zooms, so that they are exact wherever it is.
void ReaderSet::AddFocus(std::vector<program::Focus>& all) const {
  const KeyedReader* first = readers_.empty() ? nullptr : Keyed(0);
  if (first != nullptr && !first->Leads()) first = nullptr;
  const program::Focus led =
      first != nullptr ? FocusOf(readers_of_[leaf_of_[0]]) : program::Focus{};
  for (uint32_t i = 0; i < readers_.size(); i += readers_of_[leaf_of_[i]].size()) {
    const KeyedReader* reader = Keyed(i);
    if (reader == nullptr) continue;
    if (reader->map().view().pin_quota == 0 && reader->map().table().skip_entries == 0) continue;
    const bool same_keys =
        first != nullptr && first->map().table().keys == reader->map().table().keys;
    const bool follows = same_keys || (first != nullptr && query_.leaves[leaf_of_[i]].follows);
    program::Focus wanted = follows ? program::Focus{} : FocusOf(readers_of_[leaf_of_[i]]);
    if (same_keys) wanted.zooms = led.zooms;
    for (size_t k = 0; follows && k < led.pins.size(); ++k) {
      if (auto key = KeyFor(*reader, *first, led.pins[k])) wanted.pins.push_back(*std::move(key));
    }
    auto focus = std::ranges::find(all, reader->map().view().tap, &program::Focus::tap);
    if (focus == all.end()) focus = all.insert(all.end(), {reader->map().view().tap});
    Append(focus->pins, wanted.pins, reader->map().view().pin_quota);
    Append(focus->zooms, wanted.zooms, reader->map().view().pin_quota);
    focus->TakeSkips(reader == first ? led : wanted);
  }
  std::erase_if(all, [](const program::Focus& focus) {
    return focus.pins.empty() && focus.zooms.empty() && !focus.skips;
  });
}

void ReaderSet::AddWatchedKeys(Hints& hints) const {
  ReaderHints& led = hints.readers[leader_->index()];
  for (const program::Key& key : leader_->WarmKeys(led)) {
    bool ruled_out = false;
    for (size_t i = 0; i < readers_.size(); ++i) {
      KeyedReader* follower = Keyed(i);
      if (follower == nullptr || !follower->Follows()) continue;
      const std::optional<program::Key> own = KeyFor(*follower, *leader_, key);
      if (!own) continue;
      follower->Watch(*own, hints.readers[i]);
      ruled_out |= follower->RulesOut(*own);
    }
    if (!ruled_out) leader_->Watch(key, led);
  }
}

std::vector<program::Focus> ReaderSet::Focus(const bounds::Relation& answer) {
  for (uint32_t i = 0; i < readers_.size(); ++i) {
    if (KeyedReader* reader = Keyed(i)) reader->ForgetUnsettled();
  }
  for (const bounds::Row& row : answer.rows) {
    for (size_t i = 0; i < row.doubts.size() && !row.IsExact(); ++i) {
      const Doubt doubt = Doubt::Unpack(row.doubts[i]);
      if (KeyedReader* reader = Keyed(doubt.reader)) reader->NoteUnsettled(doubt);
    }
  }
  std::vector<program::Focus> focus;
  AddFocus(focus);
  return focus;
}

void ReaderSet::Conclude(const bounds::Relation& answer, Outcome& outcome) {
  for (const bounds::Row& row : answer.rows) {
    for (const uint64_t packed : row.doubts) {
      const Doubt doubt = Doubt::Unpack(packed);
      KeyedReader* reader = Keyed(doubt.reader);
      if (reader != nullptr && row.fewest > 0 && doubt.about == Doubt::About::kKey)
        reader->NoteRow(doubt);
    }
  }
  outcome.focus = Focus(answer);
  for (size_t leaf = 0; leaf < readers_of_.size(); ++leaf) {
    LeafUsage& usage = outcome.usage.leaves.emplace_back(LeafUsage{.tap = query_.leaves[leaf].tap});
    ReportAll(readers_of_[leaf], usage);
  }
  auto hints = std::make_shared<Hints>();
  hints->exact = outcome.usage.exact;
  hints->throttled = outcome.usage.throttled;
  const auto unnamed = std::ranges::count(answer.rows, 0, &bounds::Row::fewest);
  if (hints->throttled && unnamed > 0) hints->named_of_more = std::ssize(answer.rows) - unnamed;
  hints->window = setup_.window;
  hints->missing = Missing();
  for (const auto& reader : readers_) hints->readers.push_back(reader->Lessons());
  if (leader_ != nullptr) AddWatchedKeys(*hints);
  outcome.hints = std::move(hints);
}

}  // namespace needlepoint::fetch
