// Gathers one round's asks within a grant of tuples.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cmath>
#include <span>
#include <vector>

#include "fetch/query_run.h"

namespace needlepoint::fetch {

// Room for the records that will come, where `usual` came last time.
inline int64_t WithMargin(double usual) {
  return static_cast<int64_t>(std::ceil(1.25 * usual + 3 * std::sqrt(usual)));
}

class RoundBuilder {
 public:
  // A `rehearsal` only finds the price: readers must not remember having asked, and need
  // not fill in the asks.
  RoundBuilder(size_t switches, int64_t grant, bool rehearsal)
      : grant_(grant), rehearsal_(rehearsal), expected_(switches) {
    round_.asks.resize(switches);
  }

  // Later calls give switches by their place in this list.
  RoundBuilder& Among(std::span<const uint32_t> switches) {
    among_ = switches;
    return *this;
  }

  // The switch's ask for the view and window of `blank`, with room for `records` more. Null if the
  // grant does not stretch to it.
  program::Ask* Buy(uint32_t switch_index, const program::Ask& blank, int64_t records) {
    const size_t place = PlaceOf(switch_index, blank);
    std::vector<program::Ask>& asks = round_.asks[among_[switch_index]];
    const int64_t price = records + (place == asks.size() ? 1 : 0);
    if (price > room()) {
      Forgo();
      return nullptr;
    }
    round_.granted += price;
    if (place == asks.size()) asks.push_back(blank);
    asks[place].limit += static_cast<uint32_t>(records);
    return &asks[place];
  }

  // The same for records that may come or not. Those of one ask share their margin, and
  // once the grant is used up, questions that expect silence make do with the room that it has.
  program::Ask* Expect(uint32_t switch_index, const program::Ask& blank, double records) {
    const size_t place = PlaceOf(switch_index, blank);
    auto& expected = expected_[among_[switch_index]];
    if (expected.size() <= place) expected.resize(place + 1);
    const double before = expected[place];
    const int64_t wanted = WithMargin(before + records) - WithMargin(before);
    const bool rides = before > 0 && records < kLikelySilent && wanted > room();
    program::Ask* ask = Buy(switch_index, blank, rides ? 0 : wanted);
    if (ask != nullptr) expected[place] += records;
    return ask;
  }

  // Whether this round may still do that with a reader's cell, and not have a record sent twice.
  enum class Use : uint8_t { kList, kFetchAll, kFetchOneKey };
  bool Claim(const void* cell, Use use) {
    const auto [claim, is_first] = claims_.try_emplace({cell, use == Use::kList}, use);
    return is_first || (use == Use::kFetchOneKey && claim->second == use);
  }

  // Notes that so many of the records that were bought are known to be at their switch.
  void NoteHeld(int64_t records) { held_ += records; }

  // Notes that so many were bought for one key's sample, which is of use only whole.
  void NoteSample(int64_t tuples) {
    NoteHeld(tuples);
    if (tuples == granted()) least_ = tuples;
  }

  // Notes that something useful was left out for want of budget.
  void Forgo() { forgone_ = true; }

  int64_t room() const { return grant_ - round_.granted; }
  int64_t granted() const { return round_.granted; }
  int64_t held() const { return held_; }
  int64_t least() const { return least_; }  // A smaller grant would cut a sample off.
  bool rehearsal() const { return rehearsal_; }
  bool forgone() const { return forgone_; }
  Round Finish() && { return round_.granted > 0 ? std::move(round_) : Round{}; }

 private:
  static constexpr double kLikelySilent = 0.1;

  // Among the switch's asks; past the last if it has none for that view and window.
  size_t PlaceOf(uint32_t switch_index, const program::Ask& blank) const {
    size_t place = 0;
    for (const program::Ask& ask : round_.asks[among_[switch_index]]) {
      if (ask.view == blank.view && ask.window == blank.window) break;
      ++place;
    }
    return place;
  }

  int64_t grant_;
  bool rehearsal_;
  bool forgone_ = false;
  int64_t held_ = 0;
  int64_t least_ = 0;
  Round round_;
  absl::flat_hash_map<std::pair<const void*, bool>, Use> claims_;
  std::span<const uint32_t> among_;
  std::vector<absl::InlinedVector<double, 2>> expected_;  // Of each ask.
};

}  // namespace needlepoint::fetch
