#include "fetch/band_run.h"

#include <algorithm>
#include <ranges>

#include "fetch/band_scopes.h"
#include "fetch/band_slices.h"
#include "fetch/reader.h"

namespace needlepoint::fetch {
namespace {

template <typename T>
void MoveAll(std::vector<T> from, std::vector<T>& to) {
  std::ranges::move(from, std::back_inserter(to));
}

class BandRun : public QueryRun {
 public:
  explicit BandRun(const RunSetup& setup)
      : query_(setup.layouts[0].query),
        slices_(setup.slices),
        switches_(setup.topology->switches.size()) {
    const BandSlices shared(setup);
    slice_count_ = shared.count();
    for (uint32_t leaf = 0; leaf < query_->bands.size(); ++leaf) {
      RunSetup own = setup;
      own.slices = shared.Within(slices_, leaf);
      if (own.slices == 0) continue;
      own.layouts[0].query = std::make_shared<bounds::SplitQuery>(bounds::BandOf(*query_, leaf));
      own.hints =
          setup.hints && leaf < setup.hints->bands.size() ? setup.hints->bands[leaf] : nullptr;
      own.scattered = true;
      bands_.push_back({leaf, QueryRun::Create(std::move(own))});
    }
  }

  // The cheapest get what they need, and the others equal shares of the rest.
  int64_t Wanted(int64_t budget) override {
    int64_t spare = budget;
    for (Band& band : bands_) spare -= band.Need();
    std::ranges::sort(bands_, {}, [](Band& band) { return std::pair(band.Need(), band.leaf); });
    int64_t wanted = 0;
    int64_t left = budget;
    int64_t sharers = std::ssize(bands_);
    for (Band& band : bands_) {
      const int64_t share = spare >= 0 ? band.Need() + spare : left / sharers--;
      left -= std::min(band.Need(), share);
      wanted += band.wanted = band.run->Wanted(budget >= kAmpleBudget ? budget : share);
    }
    return wanted;
  }

  bool FallsShort() const override {
    return std::ranges::any_of(bands_, [](const Band& band) { return band.run->FallsShort(); });
  }

  Round Next(int64_t grant) override {
    Round all;
    for (Band& band : bands_) {
      // One that would be cut short waits for the next round, unless it is the first.
      if (band.wanted == 0 || (all.granted > 0 && band.wanted > grant - all.granted)) continue;
      Round round = band.run->Next(std::min(band.wanted, grant));
      band.outlook.reset();
      all.granted += round.granted;
      all.asks.resize(std::max(all.asks.size(), round.asks.size()));
      for (size_t s = 0; s < round.asks.size(); ++s) {
        for (const program::Ask& ask : round.asks[s]) band.views.insert(ask.view);
        MoveAll(std::move(round.asks[s]), all.asks[s]);
      }
    }
    return all;
  }

  void Absorb(uint32_t switch_index, const std::vector<program::Ask>& asks,
              const std::vector<program::Section>& sections) override {
    const bool returned = given_up_.erase(switch_index) > 0;
    for (Band& band : bands_) {
      const auto is_own = [&](const program::Ask& ask) { return band.views.contains(ask.view); };
      const bool asked = std::ranges::any_of(asks, is_own);
      if (!asked && !returned) continue;
      std::vector<program::Section> own;
      std::ranges::copy_if(sections, std::back_inserter(own), [&](const program::Section& section) {
        return section.ask < asks.size() && is_own(asks[section.ask]);
      });
      asked ? band.run->Absorb(switch_index, asks, own) : band.run->Withdraw(switch_index);
      band.outlook.reset();
    }
  }

  void GiveUp(uint32_t switch_index) override {
    given_up_.insert(switch_index);
    TellAll(&QueryRun::GiveUp, switch_index);
  }

  void Withdraw(uint32_t switch_index) override {
    given_up_.erase(switch_index);
    TellAll(&QueryRun::Withdraw, switch_index);
  }

  void NoteRecounts(uint32_t switch_index) override {
    TellAll(&QueryRun::NoteRecounts, switch_index);
  }

  Demand Outlook() override {
    Demand all;
    size_t asking = 0;
    for (Band& band : bands_) {
      const int64_t need = band.Need();
      const Demand& own = *band.outlook;
      all.certain += own.certain;
      if (need == 0) continue;
      all.round += own.round;
      all.withheld += own.withheld;
      all.held += own.held;
      all.least = std::max(all.least, own.least);
      all.blind |= own.blind;
      all.futile = own.futile && (all.futile || asking == 0);
      all.divisible |= ++asking > 1 || own.divisible;
    }
    return all;
  }

  Findings Proved() override {
    Findings all{.slices = slices_};
    for (Band& band : bands_) {
      Findings one = band.run->Proved();
      if (&band == bands_.data()) all.key = one.key;
      Merge(std::move(one), all);
    }
    return all;
  }

  std::vector<program::Focus> Focus() override {
    std::vector<program::Focus> all;
    for (Band& band : bands_) MoveAll(band.run->Focus(), all);
    return all;
  }

  size_t SliceCount() const override { return slice_count_; }

  bool IsCostly() const override {
    return std::ranges::any_of(bands_, [](const Band& band) { return band.run->IsCostly(); });
  }

  Conclusion Finish(std::optional<query::Reason> stopped) override {
    Findings all{.slices = slices_, .usage = {.exact = true}};
    // Another part's band adds nothing to what that part has measured.
    for (const bounds::Leaf& leaf : query_->leaves)
      all.usage.leaves.push_back({.tap = leaf.tap, .measured = true});
    const auto hints = std::make_shared<Hints>();
    hints->bands.resize(query_->bands.size());
    std::set<uint32_t> missing;
    std::vector<Findings> each;
    for (Band& band : bands_) {
      auto [findings, own_hints] = band.run->Finish(stopped);
      MarkBand(band.leaf, findings.seen);
      MarkBand(band.leaf, findings.bounded);
      hints->bands[band.leaf] = std::move(own_hints);
      all.usage.leaves[band.leaf] = findings.usage.leaves[0];
      missing.insert(findings.missing.begin(), findings.missing.end());
      each.push_back(std::move(findings));
    }
    all.missing.assign(missing.begin(), missing.end());
    const bool any_stopped =
        std::ranges::any_of(each, [](const Findings& one) { return one.stopped.has_value(); });
    std::ranges::copy_if(
        std::views::iota(0U, switches_), std::back_inserter(all.partial), [&](uint32_t s) {
          if (!any_stopped && !missing.contains(s)) return false;
          return std::ranges::any_of(each, [s](const Findings& one) { return one.HasSomeOf(s); });
        });
    if (!each.empty()) all.key = each[0].key;
    for (Findings& one : each) Merge(std::move(one), all);
    return {std::move(all), hints};
  }

 private:
  struct Band {
    uint32_t leaf = 0;
    std::unique_ptr<QueryRun> run;
    std::optional<Demand> outlook;  // Unset when out of date.
    int64_t wanted = 0;
    std::set<uint64_t> views;  // That it has asked about: its own, and any that bound its keys.

    int64_t Need() {
      if (!outlook) outlook = run->Outlook();
      return outlook->round + outlook->withheld;
    }
  };

  void TellAll(void (QueryRun::*tell)(uint32_t), uint32_t switch_index) {
    for (Band& band : bands_) {
      (*band.run.*tell)(switch_index);
      band.outlook.reset();
    }
  }

  static void Merge(Findings one, Findings& all) {
    if (!all.missing.empty()) MoveAll(one.missing.empty() ? one.seen : one.bounded, all.bounded);
    if (one.sampled && !all.sampled) all.sampled = {.estimate = all.seen};
    if (one.sampled) all.sampled->Add(*one.sampled);
    if (all.sampled) MoveAll(one.sampled ? one.sampled->estimate : one.seen, all.sampled->estimate);
    if (one.sampled && one.sampled->least && !all.sampled->least) all.sampled->least = all.seen;
    if (all.sampled && all.sampled->least) MoveAll(one.Least(), *all.sampled->least);
    MoveAll(std::move(one.seen), all.seen);
    MoveAll(std::move(one.focus), all.focus);
    if (all.key != one.key) all.key.reset();
    if (!all.stopped) all.stopped = one.stopped;
    all.usage.tuples += one.usage.tuples;
    all.usage.rounds = std::max(all.usage.rounds, one.usage.rounds);
    all.usage.exact &= one.usage.exact;
    all.usage.throttled |= one.usage.throttled;
  }

  const std::shared_ptr<const bounds::SplitQuery> query_;
  const program::Slices slices_;
  const uint32_t switches_;
  size_t slice_count_ = 0;
  std::vector<Band> bands_;  // Those with any of the slices.
  std::set<uint32_t> given_up_;
};

}  // namespace

std::unique_ptr<QueryRun> RunByBand(const RunSetup& setup) {
  return std::make_unique<BandRun>(setup);
}

}  // namespace needlepoint::fetch
