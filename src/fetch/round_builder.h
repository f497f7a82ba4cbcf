// Gathers one round's asks within a grant of tuples.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <optional>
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
  // A `rehearsal` only finds the price: readers must not remember having asked. It makes no asks,
  // and gives one stand-in for them all.
  RoundBuilder(size_t switches, int64_t grant, bool rehearsal)
      : switches_(switches), grant_(grant), rehearsal_(rehearsal) {
    if (!rehearsal) round_.asks.resize(switches);
  }

  // Later calls give switches by their place in this list.
  RoundBuilder& Among(std::span<const uint32_t> switches) {
    among_ = switches;
    return *this;
  }

  // The switch's ask for the view, window and slices of `blank`, with room for `records` more.
  // Null if the grant does not stretch to it.
  program::Ask* Buy(uint32_t switch_index, const program::Ask& blank, int64_t records) {
    Booking& booking = BookingOf(switch_index, blank);
    const int64_t price = records + (booking.place ? 0 : 1);
    if (price > room()) {
      Forgo();
      return nullptr;
    }
    round_.granted += price;
    if (rehearsal_) {
      booking.place = 0;
      return &stand_in_;
    }
    std::vector<program::Ask>& asks = round_.asks[among_[switch_index]];
    if (!booking.place) {
      booking.place = asks.size();
      asks.push_back(blank);
    }
    program::Ask& ask = asks[*booking.place];
    ask.limit += static_cast<uint32_t>(records);
    return &ask;
  }

  // The same for records that may come or not. Those of one ask share their margin, and
  // once the grant is used up, questions that expect silence make do with the room that it has.
  program::Ask* Expect(uint32_t switch_index, const program::Ask& blank, double records) {
    Booking& booking = BookingOf(switch_index, blank);
    const int64_t with_margin = WithMargin(booking.expected + records);
    const int64_t wanted = with_margin - booking.with_margin;
    const bool rides = booking.expected > 0 && records < kLikelySilent && wanted > room();
    program::Ask* ask = Buy(switch_index, blank, rides ? 0 : wanted);
    if (ask == nullptr) return nullptr;
    booking.expected += records;
    booking.with_margin = with_margin;
    return ask;
  }

  // Makes room in the asks like `blank` that are bought so far, as probes come one key at a time.
  void ReserveProbes(const program::Ask& blank, size_t more) {
    for (uint32_t s = 0; s < among_.size() && !rehearsal_ && more > 1; ++s) {
      const std::optional<uint32_t> place = BookingOf(s, blank).place;
      if (!place) continue;
      std::vector<program::Cutoff>& probes = round_.asks[among_[s]][*place].probes;
      probes.reserve(probes.size() + more);
    }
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

  // Of one ask.
  struct Booking {
    std::optional<uint32_t> place;  // Among its switch's, once it is bought.
    double expected = 0;
    int64_t with_margin = 0;
  };
  struct OfView {
    uint64_t view = 0;
    Window window = 0;
    program::Slices slices = 0;
    std::vector<Booking> by_switch;
  };

  Booking& BookingOf(uint32_t switch_index, const program::Ask& blank) {
    const uint32_t s = among_[switch_index];
    for (OfView& one : views_) {
      if (one.view == blank.view && one.window == blank.window && one.slices == blank.slices)
        return one.by_switch[s];
    }
    views_.push_back({blank.view, blank.window, blank.slices, std::vector<Booking>(switches_)});
    return views_.back().by_switch[s];
  }

  size_t switches_;
  int64_t grant_;
  bool rehearsal_;
  bool forgone_ = false;
  int64_t held_ = 0;
  int64_t least_ = 0;
  Round round_;
  absl::flat_hash_map<std::pair<const void*, bool>, Use> claims_;
  std::span<const uint32_t> among_;
  std::vector<OfView> views_;
  program::Ask stand_in_;
};

}  // namespace needlepoint::fetch
