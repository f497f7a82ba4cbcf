#include "fetch/second_pass.h"

#include <set>

namespace needlepoint::fetch {
namespace {

class TwoPassRun : public QueryRun {
 public:
  TwoPassRun(RunSetup setup, RunFactory create)
      : setup_(std::move(setup)), create_(std::move(create)), first_(create_(setup_)) {}

  int64_t Wanted(int64_t budget) override {
    const int64_t wanted = PrepareSecond() ? second_->Wanted(budget) : 0;
    second_asks_ = wanted > 0 || (second_ && second_->FallsShort());
    return second_asks_ ? wanted : first_->Wanted(budget);
  }

  Demand Outlook() override {
    const Demand demand = PrepareSecond() ? second_->Outlook() : Demand{};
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
    given_up_.erase(switch_index);
  }

  void GiveUp(uint32_t switch_index) override {
    given_up_.insert(switch_index);
    first_->GiveUp(switch_index);
    if (second_) second_->GiveUp(switch_index);
  }

  void Withdraw(uint32_t switch_index) override {
    given_up_.erase(switch_index);
    first_->Withdraw(switch_index);
    if (second_ && !uneven_.contains(switch_index) && !recounting_.contains(switch_index))
      second_->Withdraw(switch_index);
  }

  void NoteRecounts(uint32_t switch_index) override {
    if (recounting_.insert(switch_index).second) BeginSecond();
  }

  size_t SliceCount() const override { return first_->SliceCount(); }

  bool IsCostly() const override { return first_->IsCostly() || (second_ && second_->IsCostly()); }

  Conclusion Finish(std::optional<query::Reason> stopped) override {
    Conclusion conclusion = first_->Finish(stopped);
    if (!PrepareSecond()) return conclusion;
    Findings& findings = conclusion.findings;
    Findings even = second_->Finish(stopped).findings;
    if (!recounting_.empty()) TakeBounds(even, findings);
    if (!uneven_.empty() || !findings.HasBounded()) findings.seen = std::move(even.seen);
    if (findings.key != even.key) findings.key.reset();
    if (!findings.stopped) findings.stopped = even.stopped;
    findings.usage.rounds += even.usage.rounds;
    return conclusion;
  }

 private:
  static void TakeBounds(Findings& second, Findings& first) {
    std::set<uint32_t> partial(second.partial.begin(), second.partial.end());
    for (const uint32_t s : second.missing) {
      if (first.HasSomeOf(s)) partial.insert(s);
    }
    first.partial = {partial.begin(), partial.end()};
    first.missing = std::move(second.missing);
    first.bounded = std::move(second.bounded);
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
    second_ = create_(setup_);
    for (const std::set<uint32_t>* switches : {&uneven_, &recounting_, &given_up_}) {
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
