// When a leading distinct view is drawn from: as a whole in place of a scan, or for its crowded
// cells in place of all their spills. See draws.h.
#include <algorithm>
#include <cmath>
#include <ranges>

#include "fetch/keyed_reader.h"
#include "program/limits.h"

namespace needlepoint::fetch {
namespace {

// A draw leaves room for cells that have lost this many times the mean, up to half of the bound.
constexpr double kLossMargin = 3;

// The price of the way that was not taken shrinks to this in each window, so that it is tried
// again.
constexpr double kPriceKept = 0.98;

// A draw of keys is likely to clear those that have up to this part of the bound.
constexpr double kClearableShare = 0.5;

double Real(uint64_t count) { return static_cast<double>(count); }

// The part of a switch's pairs that lie in entries which are not whole.
double UnspilledShare(const program::Summary& summary) {
  if (summary.spills_whole) return 0;
  const double lost = std::max(Real(summary.packets) - summary.spills_held, 1.0);
  return std::min(1.0, lost / std::max(summary.entries_used, 1U));
}

// Were the unpinned pairs spread at random. Heavy keys make it more.
double EntriesOver(uint64_t cutoff, const program::Summary& summary, double cells, int shift) {
  if (cutoff == 0 || summary.packets == 0) return summary.entries_used;
  const uint64_t unpinned = std::clamp<uint64_t>(summary.cell_volume >> shift, 1, summary.packets);
  const double mean = Real(unpinned) / cells;
  const double share = std::erfc((Real(cutoff) + 0.5 - mean) / std::sqrt(2 * mean)) / 2;
  return std::min<double>(share * cells, summary.entries_used);
}

}  // namespace

int64_t KeyedReader::BoundForDraws() const {
  return style_.may_draw && allowance_ > 0 ? quiet_.value_or(0) - skipper_.LikelyUncounted() : -1;
}

const program::Summary* KeyedReader::LatestSummary(uint32_t s) const {
  const std::optional<Summary>& latest =
      summaries_[s] || setup_.hints == nullptr ? summaries_[s] : setup_.hints->At(s).summary;
  return latest ? &*latest : nullptr;
}

// Summaries are not asked for in every window. They are from before a flood if the last scan found
// over twice the entries that they say are in use.
bool KeyedReader::HasStaleSummaries() const {
  int64_t unexplained = 0;
  for (uint32_t s = 0; setup_.hints != nullptr && s < switches(); ++s) {
    if (const Summary* summary = LatestSummary(s); summary != nullptr && !summaries_[s])
      unexplained += int64_t{setup_.hints->At(s).entries} - 2 * int64_t{summary->entries_used};
  }
  return unexplained > 0;
}

// What is left of a draw that was begun, if it can be finished.
std::optional<KeyedReader::DrawPlan> KeyedReader::RestOf(const Draws::Progress& begun) const {
  DrawPlan plan{begun.draw, &begun};
  double sent = 0;
  double heard = 0;
  for (const auto& at : begun.at) {
    sent += at.sent;
    heard += at.reached > 0 ? 1 : 0;
  }
  for (uint32_t s = 0; s < switches(); ++s) {
    if (absent_[s] || begun.IsDoneAt(s)) continue;
    if (!IsAskable(s)) return std::nullopt;
    plan.Add(s, begun.at[s].withheld > 0 ? begun.at[s].withheld : sent / std::max(heard, 1.0));
  }
  return plan.expected.empty() ? std::nullopt : std::optional(plan);
}

// None if a scan seems cheaper.
std::optional<KeyedReader::DrawPlan> KeyedReader::PlanViewDraw() const {
  const int64_t bound = BoundForDraws();
  if (!cell_draw_limit_ || !IsScanDue() || HasStaleSummaries()) return std::nullopt;
  const int shift = std::ranges::max(map_.shifts());
  const double cells = map_.CellsIn(slices());
  double lost = 0;
  double listed = 0;
  double pairs = 0;
  double in_cells = 0;  // The others are pinned keys', which no draw clears.
  double summaries = 0;
  for (const uint32_t s : askable_) {
    const Summary* summary = LatestSummary(s);
    if (summary == nullptr) continue;
    ++summaries;
    pairs += summary->spills_held;
    in_cells += std::min<double>(summary->spills_held, Real(summary->cell_volume >> shift));
    lost += UnspilledShare(*summary) * Real(summary->cell_volume) / cells;
    if (!NeedsScan(s)) continue;
    const uint32_t counted = ledger_.sources()[s].more_entries;
    listed += counted > 0 ? counted : EntriesOver(cutoffs_[s] >> shift, *summary, cells, shift);
  }
  if (summaries == 0 || 2 * kLossMargin * lost > static_cast<double>(bound)) return std::nullopt;
  const auto below =
      DrawLimitFor(bound - static_cast<int64_t>(kLossMargin * lost), kHitsOfLightKey);
  if (!below) return std::nullopt;
  std::optional<DrawPlan> plan = DrawPlan{{.below = *below}};
  const Draws::Progress* begun = draws_.Of(nullptr);
  if (begun != nullptr && begun->draw.below >= cell_draw_limit_) {
    plan = RestOf(*begun);
  } else {
    for (const uint32_t s : askable_) {
      const Summary* summary = LatestSummary(s);
      const double held = summary != nullptr ? summary->spills_held : pairs / summaries;
      const double losses =
          summary != nullptr ? UnspilledShare(*summary) * summary->entries_used : 0;
      plan->Add(s, DrawnShare(*below, shift) * held + losses);
    }
  }
  if (!plan) return plan;
  // Where the mean cell is nearly full, a scan would only find that the cells must be drawn from.
  const bool crowded =
      in_cells > cutoff_share_ * cells * Real(allowance_ >> shift) && 2 * listed > plan->price;
  const ReaderHints::Prices last =
      setup_.hints != nullptr ? setup_.hints->prices : ReaderHints::Prices{};
  const double price = std::max(plan->price, plan->begun != nullptr ? 0 : last.draw);
  return crowded || price < std::max(listed, last.scan) ? plan : std::nullopt;
}

void KeyedReader::AskToDraw(const DrawPlan& plan, RoundBuilder& round) const {
  for (const auto& [s, expected] : plan.expected) {
    const bool known = plan.begun != nullptr && plan.begun->at[s].withheld > 0;
    const int64_t wanted = known ? std::llround(expected) : WithMargin(expected + 1);
    const int64_t limit = std::clamp<int64_t>(round.room() - 1, 1, wanted);
    if (limit < wanted) round.Forgo();
    program::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr) return;
    round.NoteHeld(std::min<int64_t>(limit, std::llround(expected)));
    if (round.rehearsal()) continue;
    ask->draw = plan.draw;
    ask->draw->from = plan.begun != nullptr ? plan.begun->at[s].reached : 0;
  }
}

void KeyedReader::ScanOrDraw(RoundBuilder& round) {
  if (naming_ == Naming::kListing) return ListForNames(round);
  const std::optional<DrawPlan> plan = PlanViewDraw();
  if (!plan) return Scan(round);
  if (round.rehearsal()) affords_draw_ = plan->price < static_cast<double>(round.room());
  if (affords_draw_) {
    if (round.Claim(&draws_, RoundBuilder::Use::kFetchAll)) AskToDraw(*plan, round);
    return;
  }
  // Part of a draw proves nothing, but part of a scan names the heaviest keys.
  round.Forgo();
  if (FillOfCells() != Skipper::Fill::kHopeless) Scan(round);
}

// Only where no reading could clear the cell.
bool KeyedReader::CallsForDraw(const CellRecord& cell) const {
  if (!cell_draw_limit_ || DrawnShare(*cell_draw_limit_, cell.shift) == 1) return false;
  if (const Draws::Progress* begun = draws_.Of(&cell)) return RestOf(*begun).has_value();
  return !draws_.ClearedView() && (ShownIn(cell) > QuietIn(cell) || !HasUnread(cell));
}

// A switch answers one draw in a round, so this one is for the cells of every crowd that fit.
void KeyedReader::DrawCells(RoundBuilder& round) {
  if (!cell_draw_limit_ || !round.Claim(&draws_, RoundBuilder::Use::kFetchAll)) return;
  DrawPlan plan{{.below = *cell_draw_limit_}};
  std::vector<double> expected(switches());
  double price = 0;
  for (const uint32_t index : crowds_ | std::views::values | std::views::join) {
    const CellRecord& cell = ledger_.cells()[index];
    if (RemedyFor(cell) == Remedy::kNone || !CallsForDraw(cell)) continue;
    if (const Draws::Progress* begun = draws_.Of(&cell)) {
      if (const auto rest = RestOf(*begun)) return AskToDraw(*rest, round);
    }
    if (2 * price > static_cast<double>(round.room())) {
      round.Forgo();
      break;
    }
    plan.draw.cells.push_back(cell.name);
    for (const KeyRecord* key : cell.keys) {
      if (IsHeavy(*key)) plan.draw.known.push_back(key->key);
    }
    for (const auto& [s, at] : cell.at) {
      if (at.rest.empty()) continue;
      const double drawn = std::min<double>(
          at.spills.count, DrawnShare(plan.draw.below, cell.shift) * Real(at.rest[0]));
      expected[s] += drawn + (at.spills.whole ? 0 : 1);
      price += drawn;
    }
  }
  for (const uint32_t s : askable_) plan.Add(s, expected[s]);
  if (!plan.draw.cells.empty()) AskToDraw(plan, round);
}

// A key that has lost spills may still have its whole thin sample. It is most likely a victim, so
// it is drawn only once a fetch has failed to prove that.
std::optional<uint64_t> KeyedReader::DrawLimitOf(const KeyRecord& key) const {
  if (!key_draw_limit_ || triage_ || key.cleared) return std::nullopt;
  if (!fetcher_.HasLoss(key)) return key.elements.empty() ? key_draw_limit_ : std::nullopt;
  const double shown = std::ldexp(static_cast<double>(key.in_sample), key.sample_shift);
  if (!map_.table().counts_thin_pairs || key.shift == 0 || key.sample_shift == 0 ||
      shown > kClearableShare * static_cast<double>(BoundForDraws())) {
    return std::nullopt;
  }
  const int thin = std::min<int>(key.shift + program::kReserveShift, program::kMaxSampleShift);
  return std::min(*key_draw_limit_, uint64_t{1} << (64 - thin));
}

// The most that a draw of the key would take, if it is to clear the key. 0 if there can be none.
double KeyedReader::PriceOfDraw(const KeyRecord& key) const {
  const std::optional<uint64_t> limit = DrawLimitOf(key);
  if (!limit) return 0;
  const Draws::Progress* begun = draws_.Of(key);
  const double most = kClearableShare * static_cast<double>(BoundForDraws());
  if (key.drawn > most || (begun != nullptr && !RestOf(*begun))) return 0;
  return std::ldexp(key.drawn > 0 ? key.drawn : most, -key.shift) * DrawnShare(*limit, key.shift);
}

// For all the keys that call for it, as far as they fit.
void KeyedReader::DrawKeys(const KeyRecord& first, RoundBuilder& round) {
  const std::optional<uint64_t> limit = DrawLimitOf(first);
  if (!limit || !round.Claim(&draws_, RoundBuilder::Use::kFetchAll)) return;
  if (const Draws::Progress* begun = draws_.Of(first)) {
    if (const auto rest = RestOf(*begun)) return AskToDraw(*rest, round);
  }
  DrawPlan plan{{.below = *limit, .cells = {first.key}, .of_keys = true}};
  double price = PriceOfDraw(first);
  for (const KeyRecord& key : ledger_.keys()) {
    if (&key == &first || !key.awaits_draw || draws_.Of(key) != nullptr ||
        DrawLimitOf(key) != limit)
      continue;
    if (2 * price > static_cast<double>(round.room())) {
      round.Forgo();
      break;
    }
    plan.draw.cells.push_back(key.key);
    price += PriceOfDraw(key);
  }
  const std::vector<uint64_t> shares = shares_.Split(static_cast<uint64_t>(price), askable_, 0);
  for (size_t i = 0; i < askable_.size(); ++i) plan.Add(askable_[i], Real(shares[i]));
  AskToDraw(plan, round);
}

void KeyedReader::LearnPrices(ReaderHints::Prices& prices) const {
  if (!cell_draw_limit_) return;
  if (setup_.hints != nullptr) prices = setup_.hints->prices;
  prices = {kPriceKept * prices.scan, kPriceKept * prices.draw};
  // Neither way spares the readings of a key that passes.
  if (triage_ || flooded_ || std::ranges::any_of(ledger_.keys(), &KeyRecord::has_row)) return;
  const auto spent = static_cast<double>(selective_price_ + draws_.records());
  if (draws_.Of(nullptr) == nullptr) {
    prices.scan = spent;
    return;
  }
  double found = 0;
  for (const Ledger::Source& source : ledger_.sources()) found += source.entries_found;
  prices = {std::max(prices.scan, found), spent};
}

}  // namespace needlepoint::fetch
