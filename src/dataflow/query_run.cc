#include "dataflow/query_run.h"

#include <algorithm>
#include <functional>

#include "dataflow/operators.h"
#include "dataflow/parts.h"
#include "dataflow/reader_set.h"
#include "dataflow/remedies.h"
#include "dataflow/render.h"

namespace needlepoint::dataflow {
namespace {

using query::Reason;

constexpr int64_t kRestingDivisor = 16;
constexpr uint64_t kRestingWindows = 16;
constexpr int kRoundsBeforeTrickle = 24;
constexpr size_t kLeastHalvedRound = 32;  // Tuples a switch.

// Past this, evaluating the query between the rounds of a scan costs more than it might save.
constexpr int64_t kBulkTuples = 20'000;

// A run that splits knows only its next round's price, and later rounds may cost more.
constexpr int64_t kPartMargin = 3;
constexpr int64_t kPartMarginForSamples = 8;
constexpr int64_t kMostParts = 12;
constexpr int64_t kMostPartsForSamples = 40;  // Naming a key takes hundreds of them.
constexpr int64_t kSplitGain = 2;
constexpr size_t kFewestDoubtsToSplit = 8;
constexpr int64_t kFewestPartTuples = 3;  // In its answer.

// A part leaves room for what its scan calls for, and proving a distinct count calls for most.
constexpr int64_t kScanDivisor = 2;
constexpr int64_t kSampledScanDivisor = 32;

// A region's reserve of spills is sized for its share of a surge's victims.
std::vector<int64_t> SurgeShares(const ViewMap& map) {
  std::vector<int64_t> shares;
  for (const uint32_t region : map.view().regions)
    shares.insert(shares.end(), pipeline::RegionSlices::PerRegion(map.table(), map.view()),
                  1 + map.table().regions[region].spill_reserve);
  return shares;
}

class Run : public QueryRun {
 public:
  explicit Run(RunSetup setup)
      : setup_(std::move(setup)),
        query_(*setup_.layouts[0].query),
        readers_(setup_),
        asked_(setup_.topology->switches.size()),
        heard_(asked_.size()),
        given_up_(asked_.size()) {}

  int64_t Wanted(int64_t budget) override {
    if (Rests()) {
      const int64_t most = std::max(setup_.reservation, (budget + tuples_) / kRestingDivisor);
      budget = std::clamp<int64_t>(most - tuples_, 0, std::max<int64_t>(budget, 0));
    }
    const int64_t price = Price(budget);
    // What does not fit is begun with half the budget, to leave some for what its answers call for.
    const auto least = static_cast<int64_t>(kLeastHalvedRound * asked_.size());
    if (!starved_ || price == 0 || proposals_[0].remedy == Remedy::kScan) return price;
    if (price > least) return price / 2;
    // Grants are mostly left unspent, so the last of a budget could trickle out for ever.
    return rounds_ < kRoundsBeforeTrickle ? price : 0;
  }

  bool FallsShort() const override { return starved_ || triage_; }

  Round Next(int64_t grant) override {
    Prepare();
    Round round = Build(grant, false).Finish();
    for (size_t s = 0; s < round.asks.size(); ++s) {
      if (!round.asks[s].empty()) asked_[s] = true;
    }
    began_triage_ = triage_;
    rounds_ += round.granted > 0 ? 1 : 0;
    Reconsider();
    return round;
  }

  void Absorb(uint32_t switch_index, const std::vector<pipeline::Ask>& asks,
              const std::vector<pipeline::Section>& sections) override {
    heard_[switch_index] = true;
    given_up_[switch_index] = false;
    Reconsider();
    std::vector<const pipeline::Section*> section_of(asks.size());
    for (const pipeline::Section& section : sections) {
      tuples_ += section.Tuples();
      if (section.ask < asks.size()) section_of[section.ask] = &section;
    }
    for (size_t i = 0; i < asks.size(); ++i) {
      for (const auto& reader : readers_.all()) {
        if (reader->Reads(asks[i])) reader->Absorb(switch_index, asks[i], section_of[i]);
      }
    }
  }

  void GiveUp(uint32_t switch_index) override {
    given_up_[switch_index] = true;
    Reconsider();
  }

  Outcome Finish(std::optional<Reason> stopped, size_t max_rows) override {
    Outcome outcome;
    PartOutcome all = Conclude(stopped, outcome);
    for (const PartOutcome& part : adopted_) Append(part, all);
    if (!adopted_.empty()) {
      AddLessons(adopted_, *setup_.layouts[0].program, outcome);
      if (triage_) outcome.hints = setup_.hints;  // Its scan was too short to learn from.
    }
    outcome.usage.exact = std::ranges::all_of(all.seen, &Row::IsExact);
    outcome.usage.throttled = all.stopped == Reason::kThrottled;
    outcome.result = Describe(std::move(all), max_rows);
    outcome.result.window = setup_.window;
    for (uint32_t s = 0; s < setup_.drained.size(); ++s) {
      if (setup_.drained[s]) outcome.result.drained.push_back(setup_.topology->switches[s].name);
    }
    return outcome;
  }

  std::vector<pipeline::Slices> Split(int64_t budget, size_t helpers) override {
    helpers = std::min<size_t>(helpers, std::max<int64_t>(budget, 0) / kFewestPartTuples);
    if (!readers_.IsDivisible() || IsPart() || lent_ != 0 || rounds_ == 0 || helpers < 2 ||
        Rests()) {
      return {};
    }
    const KeyedReader& leader = *readers_.leader();
    Price(budget);
    if (!(starved_ || triage_) || leader.IsFlooded()) return {};
    const int64_t most = leader.IsDistinct() ? kMostPartsForSamples : kMostParts;
    const int64_t price = std::max(leader.ScanPrice(), Build(budget * most, true).granted());
    // Parts ask again for all that is known, and have no reservation. A price is also only the most
    // that a round can cost, and a few costly keys would cost a part as much.
    const bool pays =
        price > kSplitGain * (budget + tuples_) && proposals_.size() >= kFewestDoubtsToSplit;
    if (!triage_ && !pays) return {};
    const int64_t margin = leader.IsDistinct() ? kPartMarginForSamples : kPartMargin;
    const std::vector<pipeline::Slices> parts = DivideRegions(
        SurgeShares(leader.map()),
        std::min<size_t>(std::clamp<int64_t>(margin * price / budget, 2, most), helpers));
    for (const pipeline::Slices part : parts) lent_ |= part;
    return parts;
  }

  PartOutcome FinishPart(std::optional<Reason> stopped, int64_t max_tuples) override {
    Outcome outcome;
    PartOutcome part = Conclude(stopped, outcome);
    part.focus = std::move(outcome.focus);
    part.leaves = std::move(outcome.usage.leaves);
    Abridge(part, max_tuples);
    return part;
  }

  void Adopt(pipeline::Slices slices, PartOutcome part) override {
    KeyedReader* leader = readers_.leader();
    if (lent_ == 0 || slices == 0 || (slices & ~(lent_ & leader->slices())) != 0 ||
        !Fits(part, query_.steps.back().columns.size(), asked_.size())) {
      return;
    }
    adopted_.push_back(std::move(part));
    leader->Confine(~slices);
    Reconsider();
    proposals_.clear();
  }

 private:
  Relation Answer(Assume assume) { return Evaluate(query_.steps, readers_.Leaves(assume)); }

  void Reconsider() {
    answer_.reset();
    priced_for_.reset();
  }

  // A coarse query lives off the pool, so one that could not finish there seldom tries in full.
  bool Rests() const {
    return setup_.coarse && setup_.hints != nullptr && setup_.hints->throttled &&
           (query_.leaves[0].tap + setup_.window) % kRestingWindows != 0;
  }

  // Of the next round, as far as the budget goes.
  int64_t Price(int64_t budget) {
    if (std::exchange(priced_for_, budget) == budget) return price_;
    SetReach();
    SetTriage(began_triage_ || NeedsTriage(budget));
    Rehearse(budget);
    // A part has no one to pass the work on to.
    if (starved_ && IsPart() && !triage_) {
      SetTriage(true);
      Rehearse(budget);
    }
    return price_;
  }

  bool NeedsTriage(int64_t budget) const {
    const KeyedReader* leader = readers_.leader();
    if (leader == nullptr) return false;
    const int64_t divisor = leader->IsDistinct() ? kSampledScanDivisor : kScanDivisor;
    return leader->ScanPrice() > budget / (IsPart() ? divisor : 1);
  }

  void Rehearse(int64_t budget) {
    Prepare();
    const RoundBuilder round = Build(budget, true);
    starved_ = round.forgone();
    price_ = round.granted();
  }

  void SetTriage(bool triage) {
    if (std::exchange(triage_, triage) == triage) return;
    readers_.SetTriage(triage);
    answer_.reset();
    proposals_.clear();
  }

  bool IsPart() const { return readers_.IsDivisible() && setup_.slices != pipeline::kAllSlices; }

  void SetReach() {
    std::vector<bool> silent(asked_.size());
    for (size_t s = 0; s < silent.size(); ++s)
      silent[s] = !heard_[s] && (asked_[s] || given_up_[s]);
    for (const auto& reader : readers_.all()) reader->SetReach(silent, given_up_);
  }

  // Leaves the next round's proposals: the last round's, if they were bulk scans that go on.
  void Prepare() {
    if (answer_) return;
    SetReach();
    const auto goes_on = [&](const Proposal& proposal) {
      return proposal.remedy == Remedy::kScan && readers_.all()[proposal.doubt.reader]->IsMidScan();
    };
    if (tuples_ < kBulkTuples || std::ranges::none_of(proposals_, goes_on)) return Deliberate();
    std::erase_if(proposals_, std::not_fn(goes_on));
  }

  // Evaluates what is known, and picks a remedy for each row that is not exact.
  void Deliberate() {
    if (answer_) return;
    SetReach();
    std::optional<std::vector<Proposal>> chosen;
    while (!chosen) {
      answer_ = Answer(Assume::kOnlyPresent);
      chosen = ChooseRemedies(*answer_, readers_, triage_);
    }
    proposals_ = *std::move(chosen);
  }

  RoundBuilder Build(int64_t grant, bool rehearsal) {
    RoundBuilder round(asked_.size(), grant, rehearsal);
    // A struggling query most needs the planner to hear of it, so summaries go first if they are a
    // small part of the grant.
    const auto summaries = static_cast<int64_t>(readers_.all().size() * asked_.size());
    if (rounds_ == 0 && !proposals_.empty() && grant >= 4 * summaries) Summarize(round);
    for (const Proposal& proposal : proposals_) {
      if (round.room() <= 0) {
        round.Forgo();
        break;
      }
      readers_.all()[proposal.doubt.reader]->Pursue(proposal, round);
    }
    if (rounds_ == 0 && round.granted() > 0) Summarize(round);
    return round;
  }

  void Summarize(RoundBuilder& round) {
    for (const auto& reader : readers_.all()) reader->Summarize(round);
  }

  Reason Why(const Row& row, std::optional<Reason> stopped) const {
    if (stopped) return *stopped;
    for (size_t s = 0; s < heard_.size(); ++s) {
      if (heard_[s] && given_up_[s]) return Reason::kDeadline;
    }
    if (setup_.coarse) return Reason::kCoarse;
    return ReaderSet::HasOverflow(row) ? Reason::kOverflow : Reason::kRefining;
  }

  // What this run itself knows. Also fills in the outcome's usage, focus and hints.
  PartOutcome Conclude(std::optional<Reason> stopped, Outcome& outcome) {
    Deliberate();
    if (!stopped && starved_) stopped = Reason::kThrottled;
    if (proposals_.empty()) stopped = triage_ ? std::optional(Reason::kThrottled) : std::nullopt;
    outcome.usage = {.tuples = tuples_,
                     .rounds = rounds_,
                     .exact = std::ranges::all_of(answer_->rows, &Row::IsExact),
                     .throttled = stopped == Reason::kThrottled};
    readers_.Conclude(*answer_, outcome);
    PartOutcome own{.seen = answer_->rows, .keyed = answer_->key.has_value(), .stopped = stopped};
    readers_.MarkFullPins(own.seen);
    if (lent_ == 0 || (lent_ & readers_.leader()->slices()) != 0) own.missing = readers_.Missing();
    if (!own.missing.empty()) {
      Relation bounded = Answer(Assume::kNothing);
      own.keyed &= bounded.key.has_value();
      own.bounded = std::move(bounded.rows);
    }
    return own;
  }

  query::Result Describe(PartOutcome all, size_t max_rows) {
    const auto render = [&](std::vector<Row>& rows, const std::function<Reason(const Row&)>& why) {
      return Render({answer_->columns, std::move(rows), all.keyed ? answer_->key : std::nullopt},
                    why, max_rows);
    };
    const auto why = [&](const Row& row) { return Why(row, all.stopped); };
    query::Result seen = render(all.seen, why);
    if (setup_.strategy == Strategy::kSampling) {
      return {
          .columns = seen.columns,
          .affected = {{.reason = Reason::kCoarse}},
          .suspects = Render(Evaluate(query_.steps, readers_.Extrapolated()), why, max_rows).rows};
    }
    if (all.missing.empty()) return seen;
    query::Result result = render(all.bounded, [](const Row&) { return Reason::kSwitchMissing; });
    std::vector<std::string> missing;
    for (const uint32_t s : all.missing) missing.push_back(setup_.topology->switches[s].name);
    for (query::Affected& entry : result.affected) entry.switches = missing;
    if (!result.affected.empty()) result.suspects = std::move(seen.rows);
    return result;
  }

  const RunSetup setup_;
  const SplitQuery& query_;
  ReaderSet readers_;
  std::vector<bool> asked_;
  std::vector<bool> heard_;
  std::vector<bool> given_up_;
  std::optional<Relation> answer_;  // On the switches that are present; unset when out of date.
  std::vector<Proposal> proposals_;
  pipeline::Slices lent_ = 0;
  std::vector<PartOutcome> adopted_;
  int64_t tuples_ = 0;
  int rounds_ = 0;
  std::optional<int64_t> priced_for_;  // A budget.
  int64_t price_ = 0;
  bool starved_ = false;
  bool triage_ = false;  // See keyed_triage.cc.
  bool began_triage_ = false;
};

}  // namespace

std::unique_ptr<QueryRun> QueryRun::Create(RunSetup setup) {
  return std::make_unique<Run>(std::move(setup));
}

}  // namespace needlepoint::dataflow
