// Gathers one round's asks within a grant of tuples.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "dataflow/query_run.h"

namespace needlepoint::dataflow {

class RoundBuilder {
 public:
  // A `rehearsal` only finds the price: readers must not remember having asked.
  RoundBuilder(size_t switches, int64_t grant, bool rehearsal)
      : switches_(switches), grant_(grant), rehearsal_(rehearsal) {}

  // The switch's ask for the view and window of `blank`, with room for `records` more. Null if the
  // grant does not stretch to it.
  pipeline::Ask* Buy(uint32_t switch_index, const pipeline::Ask& blank, int64_t records) {
    const std::tuple id(switch_index, blank.view, blank.window);
    auto found = open_.find(id);
    const int64_t price = records + (found == open_.end() ? 1 : 0);
    if (price > room()) {
      Forgo();
      return nullptr;
    }
    round_.granted += price;
    round_.asks.resize(switches_);
    std::vector<pipeline::Ask>& asks = round_.asks[switch_index];
    if (found == open_.end()) {
      found = open_.emplace(id, asks.size()).first;
      asks.push_back(blank);
    }
    asks[found->second].limit += static_cast<uint32_t>(records);
    return &asks[found->second];
  }

  // The same for an item that will most likely get no answer: room for one in every few.
  pipeline::Ask* BuyChance(uint32_t switch_index, const pipeline::Ask& blank) {
    int64_t& chances = chances_[{switch_index, blank.view, blank.window}];
    pipeline::Ask* ask = Buy(switch_index, blank, Price(chances));
    if (ask != nullptr) ++chances;
    return ask;
  }

  // Notes that something useful was left out for want of budget.
  void Forgo() { forgone_ = true; }

  int64_t room() const { return grant_ - round_.granted; }
  int64_t granted() const { return round_.granted; }
  bool rehearsal() const { return rehearsal_; }
  bool forgone() const { return forgone_; }
  Round Finish() && { return std::move(round_); }

 private:
  using AskId = std::tuple<uint32_t, uint64_t, Window>;

  // The more such items there are, the likelier that they come from a surge and are all silent.
  static int64_t Price(int64_t earlier) {
    const int64_t one_in = earlier < 4 ? 1 : earlier < 128 ? 3 : 16;
    return earlier % one_in == 0 ? 1 : 0;
  }

  size_t switches_;
  int64_t grant_;
  bool rehearsal_;
  bool forgone_ = false;
  Round round_;
  absl::flat_hash_map<AskId, size_t> open_;
  absl::flat_hash_map<AskId, int64_t> chances_;
};

}  // namespace needlepoint::dataflow
