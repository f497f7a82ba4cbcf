#include "fetch/second_pass.h"

#include <algorithm>
#include <set>

namespace needlepoint::fetch {
namespace {

// None unless the row stands for one key.
std::optional<query::Row> SingleKeyOf(const bounds::Row& row,
                                      const std::vector<query::Column>& columns) {
  query::Row key;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].is_value) continue;
    if (!row.cells[i].IsExact()) return std::nullopt;
    key.push_back(row.cells[i].value());
  }
  return key;
}

// Each takes the place of what `rows` has for its key, unless that is certain too.
void AddCertainRows(bounds::Relation more, std::vector<bounds::Row>& rows) {
  std::set<std::optional<query::Row>> had = {std::nullopt};
  for (const bounds::Row& row : rows) {
    if (row.fewest > 0) had.insert(SingleKeyOf(row, more.columns));
  }
  std::erase_if(more.rows, [&](const bounds::Row& row) {
    return row.fewest == 0 || had.contains(SingleKeyOf(row, more.columns));
  });
  std::set<std::optional<query::Row>> added;
  for (const bounds::Row& row : more.rows) added.insert(SingleKeyOf(row, more.columns));
  std::erase_if(
      rows, [&](const bounds::Row& row) { return added.contains(SingleKeyOf(row, more.columns)); });
  std::ranges::move(more.rows, std::back_inserter(rows));
}

class TwoPassRun : public QueryRun {
 public:
  TwoPassRun(RunSetup setup, RunFactory create)
      : setup_(std::move(setup)), create_(std::move(create)), first_(create_(setup_)) {}

  int64_t Wanted(int64_t budget) override {
    if (PrepareSecond() && FirstGoesFirst()) {
      second_asks_ = false;
      if (const int64_t wanted = first_->Wanted(budget); wanted > 0) return wanted;
    }
    const int64_t wanted = PrepareSecond() ? second_->Wanted(budget) : 0;
    second_asks_ = wanted > 0 || (second_ && second_->FallsShort());
    return second_asks_ ? wanted : first_->Wanted(budget);
  }

  Demand Outlook() override {
    const Demand demand = PrepareSecond() && !FirstGoesFirst() ? second_->Outlook() : Demand{};
    return demand.round > 0 ? demand : first_->Outlook();
  }

  bool FallsShort() const override { return (second_asks_ ? second_ : first_)->FallsShort(); }

  Round Next(int64_t grant) override {
    return NoteAsker((second_asks_ ? second_ : first_)->Next(grant));
  }

  Round NextOfFollowers(int64_t grant) override {
    return NoteAsker((second_asks_ ? second_ : first_)->NextOfFollowers(grant));
  }

  void Absorb(uint32_t switch_index, const std::vector<program::Ask>& asks,
              const std::vector<program::Section>& sections) override {
    Overhear(switch_index, asks, sections);
    if (asked_by_second_[switch_index]) second_->Absorb(switch_index, asks, sections);
  }

  // Another run's answer may rest on any that came before it. So the first run takes them all, and
  // the second, which has missed some, takes only its own.
  void Overhear(uint32_t switch_index, const std::vector<program::Ask>& asks,
                const std::vector<program::Section>& sections) override {
    first_->Absorb(switch_index, asks, sections);
    if (given_up_.erase(switch_index) > 0) LetSecondAsk(switch_index);
  }

  void GiveUp(uint32_t switch_index) override {
    given_up_.insert(switch_index);
    first_->GiveUp(switch_index);
    if (second_) second_->GiveUp(switch_index);
  }

  void Withdraw(uint32_t switch_index) override {
    given_up_.erase(switch_index);
    first_->Withdraw(switch_index);
    LetSecondAsk(switch_index);
  }

  void NoteRecounts(uint32_t switch_index) override {
    if (recounting_.insert(switch_index).second) BeginSecond();
  }

  Findings Proved() override { return (recounting_.empty() ? first_ : second_)->Proved(); }

  std::vector<program::Focus> Focus() override { return first_->Focus(); }

  size_t SliceCount() const override { return first_->SliceCount(); }

  bool IsCostly() const override { return first_->IsCostly() || (second_ && second_->IsCostly()); }

  Conclusion Finish(std::optional<query::Reason> stopped) override {
    Conclusion conclusion = first_->Finish(stopped);
    if (!PrepareSecond()) return conclusion;
    Findings& findings = conclusion.findings;
    Findings even = second_->Finish(stopped).findings;
    if (!recounting_.empty()) TakeBounds(even, findings);
    findings.seen = std::move(even.seen);
    if (findings.sampled)
      findings.sampled->least = even.sampled ? std::move(even.sampled->least) : std::nullopt;
    if (Estimates()) AddCertainRows(first_->EstimatedAnswer(), findings.seen);
    if (findings.key != even.key) findings.key.reset();
    if (!findings.sampled) findings.sampled = std::move(even.sampled);
    if (!findings.stopped && even.stopped)
      findings.Stop(*even.stopped, setup_.topology->switches.size());
    findings.usage.rounds += even.usage.rounds;
    return conclusion;
  }

 private:
  static void TakeBounds(Findings& second, Findings& first) {
    std::set<uint32_t> partial(second.partial.begin(), second.partial.end());
    if (first.stopped) partial.insert(first.partial.begin(), first.partial.end());
    for (const uint32_t s : second.missing) {
      if (first.HasSomeOf(s)) partial.insert(s);
    }
    first.partial = {partial.begin(), partial.end()};
    first.missing = std::move(second.missing);
    first.bounded = std::move(second.bounded);
    first.top_floor = second.top_floor;
  }

  // The two runs' values are of different switches, so no owner may rank them or add them up.
  bool Estimates() const {
    const auto merges = [](const query::Step& step) {
      return step.kind == query::StepKind::kTop || step.kind == query::StepKind::kReduce;
    };
    if (setup_.slices != program::kAllSlices &&
        std::ranges::any_of(setup_.layouts[0].query->steps, merges))
      return false;
    return recounting_.empty() && first_->CanEstimate() && first_->UnevenSwitches() == uneven_;
  }

  // It does if it is cheaper: with more of a key's packets, it takes a smaller sample to pass the
  // threshold.
  bool FirstGoesFirst() {
    if (!Estimates()) return false;
    const Demand second = second_->Outlook();
    if (second.held == 0 && second.least == 0) return false;  // It asks for no spills yet.
    const int64_t price = first_->Outlook().round;
    return price > 0 && price < second.round;
  }

  void LetSecondAsk(uint32_t switch_index) {
    if (second_ && !uneven_.contains(switch_index)) second_->Withdraw(switch_index);
  }

  Round NoteAsker(Round round) {
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      if (!round.asks[s].empty()) asked_by_second_[s] = second_asks_;
    }
    return round;
  }

  // False if there is no call for a second run. That may find more uneven switches, and start anew.
  bool PrepareSecond() {
    const size_t known = uneven_.size();
    for (const QueryRun* run : {first_.get(), second_.get()}) {
      if (run != nullptr) uneven_.merge(run->UnevenSwitches());
    }
    if (uneven_.size() > known && (second_ || setup_.layouts[0].MayHaveThreshold())) BeginSecond();
    return second_ != nullptr;
  }

  void BeginSecond() {
    asked_by_second_.assign(asked_by_second_.size(), false);
    second_ = RunSeparately(setup_, create_, recounting_);
    for (const std::set<uint32_t>* switches : {&uneven_, &given_up_}) {
      for (const uint32_t s : *switches) second_->GiveUp(s);
    }
  }

  const RunSetup setup_;
  const RunFactory create_;
  const std::unique_ptr<QueryRun> first_;
  std::unique_ptr<QueryRun> second_;
  bool second_asks_ = false;  // The round that Wanted priced is the second run's.
  // By switch: its latest question was the second run's.
  std::vector<bool> asked_by_second_ = std::vector<bool>(setup_.topology->switches.size());
  std::set<uint32_t> uneven_;
  std::set<uint32_t> recounting_;
  std::set<uint32_t> given_up_;
};

}  // namespace

std::unique_ptr<QueryRun> WithSecondPass(RunSetup setup, RunFactory create) {
  return std::make_unique<TwoPassRun>(std::move(setup), std::move(create));
}

}  // namespace needlepoint::fetch
