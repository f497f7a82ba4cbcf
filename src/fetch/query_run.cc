#include "fetch/query_run.h"

#include <algorithm>
#include <functional>

#include "bounds/operators.h"
#include "bounds/threshold.h"
#include "fetch/band_run.h"
#include "fetch/parts.h"
#include "fetch/reader_set.h"
#include "fetch/remedies.h"
#include "fetch/second_pass.h"

namespace needlepoint::fetch {
namespace {

using query::Reason;

// Nearly all that can be named is named by then. Rounds that a grant cut short do not count.
constexpr int kMostTriageRounds = 12;
constexpr int kRoundsBeforeTrickle = 24;
constexpr size_t kLeastHalvedRound = 32;  // Tuples a switch.

// Past this, evaluating the query between the rounds of a scan costs more than it might save.
constexpr int64_t kBulkTuples = 20'000;

// The entries that a scan lists call for reads, and a distinct count's for hundreds of samples.
constexpr int64_t kTuplesPerEntry = 2;
constexpr int64_t kTuplesPerSampledEntry = 8;
constexpr int64_t kUsualEntriesPerRead = 8;  // Of ordinary traffic, few entries call for anything.
constexpr size_t kFewestDoubtsToDivide = 8;

// A part leaves room for what its scan calls for, and proving a distinct count calls for most.
constexpr int64_t kScanDivisor = 2;
constexpr int64_t kSampledScanDivisor = 32;

constexpr int64_t kEntriesToNameFirst = 8;  // At each switch.

constexpr int64_t kOverbooking = 2;

// Of all a run's evaluations together. Past the first it is costly, and at the second it asks no
// more.
constexpr int64_t kCostlyWork = bounds::kMaxExtraWork / 8;
constexpr int64_t kMaxExtraWorkOfRun = 3 * bounds::kMaxExtraWork;

constexpr uint32_t kLeastRowsLevel = 4;  // Earlier releases refuse SampledFindings::least.

// Nothing has rows before the first window, not even a list.
RunSetup WithoutListsBeforeStart(RunSetup setup) {
  if (!setup.layouts.back().before_start) return setup;
  auto query = std::make_shared<bounds::SplitQuery>(*setup.layouts[0].query);
  for (query::Step& step : query->steps) {
    if (step.kind != query::StepKind::kRows || !setup.layouts.at(step.limit).before_start) continue;
    for (query::Item& item : step.items) item.expr.literals.clear();
  }
  setup.layouts[0].query = std::move(query);
  return setup;
}

// A part runs fewer steps.
RunSetup WithOwnSteps(RunSetup setup, std::optional<uint32_t>& leaf,
                      std::optional<int64_t>& top_floor) {
  if (setup.slices == program::kAllSlices) return setup;
  leaf = ReaderSet(setup).divided_leaf();
  if (!leaf) {
    setup.slices = program::kAllSlices;
    return setup;
  }
  std::shared_ptr<const bounds::SplitQuery>& query = setup.layouts[0].query;
  const Division division = *DivideSteps(*query, *leaf);
  if (const query::Step* top = division.Top()) top_floor = TopFloor(top->limit, setup.last_place);
  query = std::make_shared<bounds::SplitQuery>(PartQuery(*query, *leaf, top_floor.value_or(0)));
  return setup;
}

class Run : public QueryRun {
 public:
  explicit Run(RunSetup setup)
      : setup_(WithOwnSteps(WithoutListsBeforeStart(std::move(setup)), divided_leaf_, top_floor_)),
        query_(*setup_.layouts[0].query),
        readers_(setup_, top_floor_.value_or(0), divided_leaf_),
        asked_(setup_.topology->switches.size()),
        heard_(asked_.size()),
        given_up_(asked_.size()) {}

  int64_t Wanted(int64_t budget) override {
    if (budget >= kAmpleBudget) StopNamingInBulk();
    const int64_t price = Price(budget);
    // What does not fit is begun with half the budget, to leave some for what its answers call for.
    const auto least = static_cast<int64_t>(kLeastHalvedRound * asked_.size());
    if (!starved_ || price == 0 || proposals_[0].remedy == Remedy::kScan) return price;
    if (price > least) return std::max(price / 2, least_);
    // Grants are mostly left unspent, so the last of a budget could trickle out for ever.
    return rounds_ < kRoundsBeforeTrickle ? price : 0;
  }

  bool FallsShort() const override { return starved_ || triage_; }

  Round Next(int64_t grant) override {
    Prepare();
    Round round = Build(grant, false).Finish();
    for (size_t s = 0; s < round.asks.size(); ++s) {
      if (!round.asks[s].empty()) asked_[s] = true;
      if (WasAbsent(s)) ToggleAbsences(s, round.asks[s]);
    }
    began_triage_ = triage_;
    triage_rounds_ += triage_ && 2 * grant >= price_ - 1 ? 1 : 0;
    rounds_ += round.granted > 0 ? 1 : 0;
    Reconsider();
    return round;
  }

  Round NextOfFollowers(int64_t grant) override {
    Prepare();
    std::erase_if(proposals_, std::not_fn(std::bind_front(&Run::IsForFollower, this)));
    spares_leader_ = true;
    Round round = Next(grant);
    spares_leader_ = false;
    return round;
  }

  void Absorb(uint32_t switch_index, const std::vector<program::Ask>& asks,
              const std::vector<program::Section>& sections) override {
    heard_[switch_index] = true;
    given_up_[switch_index] = false;
    Reconsider();
    absl::InlinedVector<const program::Section*, 4> section_of(asks.size());
    for (const program::Section& section : sections) {
      tuples_ += section.Tuples();
      if (section.ask < asks.size()) section_of[section.ask] = &section;
    }
    const program::Section silence;
    std::vector<program::Ask> unmarked;
    if (WasAbsent(switch_index)) ToggleAbsences(switch_index, unmarked = asks);
    for (size_t i = 0; i < asks.size(); ++i) {
      const program::Ask& ask = unmarked.empty() ? asks[i] : unmarked[i];
      if (KeyedReader* leader = readers_.leader())
        leader->packets().Absorb(switch_index, ask, section_of[i] ? *section_of[i] : silence);
      for (const auto& reader : readers_.all()) {
        if (reader->Reads(ask)) reader->Absorb(switch_index, ask, section_of[i]);
      }
    }
  }

  void GiveUp(uint32_t switch_index) override {
    given_up_[switch_index] = true;
    Reconsider();
  }

  void Withdraw(uint32_t switch_index) override {
    asked_[switch_index] = given_up_[switch_index] = false;
    Reconsider();
  }

  Demand Outlook() override {
    const int64_t round = Price(kAmpleBudget);
    const auto scans = [](const Proposal& proposal) { return proposal.remedy == Remedy::kScan; };
    Demand demand{
        round, 0, false,
        proposals_.size() >= kFewestDoubtsToDivide || std::ranges::any_of(proposals_, scans)};
    demand.held = std::min(held_, round);
    demand.least = std::min(least_, round);
    demand.follows = std::ranges::any_of(proposals_, std::bind_front(&Run::IsForFollower, this));
    if (answer_) {
      const int64_t possible = std::ranges::count(answer_->rows, 0, &bounds::Row::fewest);
      demand.certain = std::ssize(answer_->rows) - possible;
      demand.named = demand.certain > possible;
    }
    KeyedReader* leader = readers_.leader();
    if (leader == nullptr || (round == 0 && !triage_)) return demand;
    // It will not list its cells, but still seeks hot elements and settles the keys that it knows.
    if (leader->IsFlooded() && (!triage_ || leader->SeeksHotElements()))
      return {
          .round = round, .held = demand.held, .least = demand.least, .certain = demand.certain};
    const int64_t entries = leader->ScanPrice();
    const int64_t each = leader->IsDistinct() && !leader->map().table().anonymous
                             ? kTuplesPerSampledEntry
                             : kTuplesPerEntry;
    demand.withheld = HasLongLists() ? entries + entries / kUsualEntriesPerRead : entries * each;
    demand.blind = entries == 0 && std::ranges::any_of(proposals_, scans);
    if (entries > tuples_ && !HasLongLists()) {
      leader->SetTriage(true);
      demand.futile = leader->IsFlooded() && !leader->SeeksHotElements();
      demand.divisible = !leader->IsFlooded();
      leader->SetTriage(triage_);
    }
    return demand;
  }

  Findings Proved() override {
    Deliberate();
    const bool lacks_some = !readers_.Missing().empty() || PastIsInDoubt() || readers_.Sampled();
    const int64_t work = extra_work_;
    bounds::Relation proved = lacks_some ? Answer(Assume::kNothing) : *answer_;
    extra_work_ = work;
    // The readers remember the doubts of their latest rows.
    if (lacks_some) Reconsider();
    return {.slices = setup_.slices,
            .divided_leaf = divided_leaf_.value_or(0),
            .top_floor = top_floor_,
            .seen = std::move(proved.rows),
            .key = proved.key};
  }

  std::vector<program::Focus> Focus() override {
    SetReach();
    return readers_.Focus(answer_ ? *answer_ : Answer(Assume::kEstimates));
  }

  size_t SliceCount() const override { return readers_.SliceCount(); }

  bool IsCostly() const override { return extra_work_ + readers_.work() > kCostlyWork; }

  std::set<uint32_t> UnevenSwitches() const override { return readers_.UnevenSwitches(); }

  bool CanEstimate() const override { return readers_.CanEstimate(); }

  bounds::Relation EstimatedAnswer() override {
    return bounds::Evaluate(query_.steps, readers_.Estimated());
  }

  Conclusion Finish(std::optional<Reason> stopped) override {
    Deliberate();
    if (!stopped && FallsShort()) stopped = Reason::kThrottled;
    if (proposals_.empty()) stopped = triage_ ? std::optional(Reason::kThrottled) : std::nullopt;
    Outcome lessons{.usage = {.tuples = tuples_,
                              .rounds = std::max(rounds_, tuples_ > 0 ? 1 : 0),
                              .exact = std::ranges::all_of(answer_->rows, &bounds::Row::IsExact),
                              .throttled = stopped == Reason::kThrottled}};
    readers_.Conclude(*answer_, lessons);
    for (size_t s = 0; s < heard_.size() && !stopped; ++s) {
      if (heard_[s] && given_up_[s]) stopped = Reason::kDeadline;
    }
    if (!stopped && (answer_->too_costly || IsWorkedOut())) stopped = Reason::kOverflow;
    Findings findings{.slices = setup_.slices,
                      .seen = answer_->rows,
                      .missing = readers_.Missing(),
                      .partial = readers_.Partial(),
                      .key = answer_->key,
                      .stopped = lessons.usage.exact ? std::nullopt : stopped,
                      .focus = std::move(lessons.focus),
                      .usage = std::move(lessons.usage)};
    if (findings.stopped) findings.partial = readers_.Heard();
    if (divided_leaf_) {
      findings.divided_leaf = *divided_leaf_;
      findings.top_floor = top_floor_;
    }
    if (setup_.earlier)
      std::ranges::copy(setup_.earlier->missing, std::back_inserter(findings.missing_earlier));
    readers_.MarkFullPins(setup_.slices, findings.seen);
    findings.sampled = readers_.Sampled();
    if (findings.sampled) AllowForSampling(findings);
    if (setup_.strategy == Strategy::kSampling) {
      findings.seen = bounds::Evaluate(query_.steps, readers_.Extrapolated()).rows;
      findings.key.reset();
    } else if (findings.HasBounded() || PastIsInDoubt()) {
      bounds::Relation bounded = Answer(Assume::kNothing);
      if (bounded.key != findings.key) findings.key.reset();
      findings.bounded = std::move(bounded.rows);
      if (!findings.HasBounded()) findings.seen.clear();
    }
    return {std::move(findings), std::move(lessons.hints)};
  }

 private:
  // For findings that still take the estimates for the truth.
  void AllowForSampling(Findings& findings) {
    bounds::Relation present = Answer(Assume::kOnlyPresent);
    if (present.key != findings.key) findings.key.reset();
    findings.sampled->estimate = std::exchange(findings.seen, std::move(present.rows));
    const auto is_certain = [](const bounds::Row& row) { return row.fewest > 0; };
    if (setup_.level < kLeastRowsLevel || std::ranges::all_of(findings.seen, is_certain)) return;
    bounds::Relation least = Answer(Assume::kLeast);
    if (std::ranges::count_if(least.rows, is_certain) <=
        std::ranges::count_if(findings.seen, is_certain))
      return;
    if (least.key != findings.key) findings.key.reset();
    findings.sampled->least = std::move(least.rows);
  }

  bool WasAbsent(uint32_t s) const {
    return std::ranges::any_of(setup_.layouts,
                               [s](const Layout& layout) { return layout.absences.contains(s); });
  }

  // Turns the views' ids into those that the switch knows them by, or back.
  void ToggleAbsences(uint32_t s, std::vector<program::Ask>& asks) const {
    for (program::Ask& ask : asks) {
      const auto& absences = setup_.layouts.at(setup_.LagOf(ask.window)).absences;
      if (const auto marks = absences.find(s); marks != absences.end()) ask.view ^= marks->second;
    }
  }

  bool PastIsInDoubt() const { return setup_.earlier && !setup_.earlier->known.empty(); }

  bounds::Relation Answer(Assume assume) {
    bounds::Work work;
    std::span<const bounds::Relation> earlier;
    if (setup_.earlier) earlier = setup_.earlier->rows;
    if (PastIsInDoubt() && assume != Assume::kNothing) earlier = setup_.earlier->known;
    bounds::Relation answer = readers_.Answer(assume, work, earlier);
    extra_work_ += work.extra();
    return answer;
  }

  bool IsWorkedOut() const { return extra_work_ >= kMaxExtraWorkOfRun; }

  void Reconsider() {
    answer_.reset();
    priced_for_.reset();
  }

  // Of the next round, as far as the budget goes.
  int64_t Price(int64_t budget) {
    if (std::exchange(priced_for_, budget) == budget) return price_;
    SetReach();
    SetTriage(began_triage_ || NeedsTriage(budget));
    Rehearse(budget);
    // Limits are mostly left unspent, so a round that is only a little too dear may yet fit.
    if (starved_ && !triage_ && rounds_ > 0 && readers_.leader() != nullptr &&
        Build(kOverbooking * budget, true).forgone()) {
      SetTriage(true);
      Rehearse(budget);
    }
    // To a run that has the tuples, asking a few switches at a time saves less than it delays.
    const int64_t least = budget >= kAmpleBudget ? std::ssize(asked_) : 1;
    if (triage_ && (price_ < least || triage_rounds_ >= kMostTriageRounds)) EndTriage(budget);
    return price_;
  }

  // With the keys named, the run goes on to exact values if what is left will pay for them.
  void EndTriage(int64_t budget) {
    SetTriage(false);
    Rehearse(budget);
    named_ |= !starved_;
    if (!starved_) return;
    SetTriage(true);
    Prepare();
    price_ = 0;
  }

  // Naming takes a dozen small rounds, each of which evaluates all that is known. With many keys,
  // that would use up the time of a run that has the tuples to be exact.
  void StopNamingInBulk() {
    if (!began_triage_ || named_ || tuples_ < kBulkTuples) return;
    named_ = true;
    began_triage_ = false;
    priced_for_.reset();
  }

  bool NeedsTriage(int64_t budget) const {
    const KeyedReader* leader = readers_.leader();
    if (leader == nullptr) return false;
    if (HasLongLists()) return leader->ScanPrice() > budget;
    // Whatever its budget seems to be, other parts may yet take that.
    const bool was_exact = setup_.hints != nullptr && setup_.hints->exact;
    if (IsPart() && !was_exact && !named_ &&
        leader->ScanPrice() > kEntriesToNameFirst * std::ssize(asked_)) {
      return true;
    }
    const int64_t divisor = leader->IsDistinct() ? kSampledScanDivisor : kScanDivisor;
    return leader->ScanPrice() > budget / (IsPart() ? divisor : kScanDivisor);
  }

  void Rehearse(int64_t budget) {
    Prepare();
    const RoundBuilder round = Build(budget, true);
    starved_ = round.forgone();
    price_ = round.granted();
    held_ = round.held();
    least_ = round.least();
  }

  void SetTriage(bool triage) {
    if (std::exchange(triage_, triage) == triage) return;
    readers_.SetTriage(triage);
    answer_.reset();
    proposals_.clear();
  }

  bool IsForFollower(const Proposal& proposal) const {
    return readers_.leader() != nullptr && proposal.doubt.reader != readers_.leader()->index();
  }

  // Needs a leader. A band has thousands of thresholds' worth of traffic, so a long list is no sign
  // of a flood. But if that of a distinct count is full of victims, most tuples must go to proofs.
  bool HasLongLists() const {
    const KeyedReader& leader = *readers_.leader();
    return setup_.scattered && (!leader.IsDistinct() || leader.ListsFewVictims());
  }

  bool IsPart() const { return setup_.slices != program::kAllSlices; }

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
      answer_ = Answer(Assume::kEstimates);
      chosen =
          IsWorkedOut() ? std::vector<Proposal>{} : ChooseRemedies(*answer_, readers_, triage_);
    }
    proposals_ = *std::move(chosen);
  }

  RoundBuilder Build(int64_t grant, bool rehearsal) {
    RoundBuilder round(asked_.size(), grant, rehearsal);
    if (IsWorkedOut()) return round;
    // A struggling query most needs the planner to hear of it, so summaries go first if they are a
    // small part of the grant.
    const auto summaries = static_cast<int64_t>(query_.leaves.size() * asked_.size());
    if (rounds_ == 0 && !proposals_.empty() && grant >= 4 * summaries) Summarize(round);
    if (rounds_ == 0 && !proposals_.empty() && grant >= 2 * summaries) {
      for (const auto& reader : readers_.all())
        reader->AskWhoLacksWindow(round.Among(reader->switch_ids()));
    }
    KeyedReader* leader = readers_.leader();
    if (leader != nullptr && !spares_leader_ &&
        !(answer_ && std::ranges::all_of(answer_->rows, &bounds::Row::IsExact))) {
      leader->SeekHotElements(round.Among(leader->switch_ids()));
      leader->AskByPrefix(round);
      if (!proposals_.empty()) leader->AskForSweep(round);
    }
    for (const Proposal& proposal : proposals_) {
      if (round.room() <= 0 && !(triage_ && proposal.remedy == Remedy::kTighten)) {
        round.Forgo();
        continue;
      }
      Reader& reader = *readers_.all()[proposal.doubt.reader];
      reader.Pursue(proposal, round.Among(reader.switch_ids()));
    }
    if (rounds_ > 0 || round.granted() == 0) return round;
    Summarize(round);
    for (const auto& reader : readers_.all()) reader->Anticipate(round.Among(reader->switch_ids()));
    return round;
  }

  void Summarize(RoundBuilder& round) {
    for (const auto& reader : readers_.all()) reader->Summarize(round.Among(reader->switch_ids()));
  }

  std::optional<uint32_t> divided_leaf_;  // Of a part.
  std::optional<int64_t> top_floor_;
  const RunSetup setup_;
  const bounds::SplitQuery& query_;
  ReaderSet readers_;
  std::vector<bool> asked_;
  std::vector<bool> heard_;
  std::vector<bool> given_up_;
  std::optional<bounds::Relation>
      answer_;  // On the switches that are present; unset when out of date.
  std::vector<Proposal> proposals_;
  int64_t tuples_ = 0;
  int64_t extra_work_ = 0;
  int rounds_ = 0;
  int triage_rounds_ = 0;
  std::optional<int64_t> priced_for_;  // A budget.
  int64_t price_ = 0;
  int64_t held_ = 0;  // Of the price, like the next: see Demand.
  int64_t least_ = 0;
  bool spares_leader_ = false;  // In the round that is being built.
  bool starved_ = false;
  bool triage_ = false;  // See keyed_triage.cc.
  bool began_triage_ = false;
  bool named_ = false;  // Triage has come to an end.
};

}  // namespace

bool Layout::MayHaveThreshold() const {
  return program && (!query->tables.empty() || bounds::HasThreshold(*query, *program));
}

std::unique_ptr<QueryRun> QueryRun::Create(RunSetup setup) {
  if (!setup.layouts[0].query->bands.empty()) return RunByBand(setup);
  return WithSecondPass(std::move(setup),
                        [](const RunSetup& pass) { return std::make_unique<Run>(pass); });
}

}  // namespace needlepoint::fetch
