// The numbers and uptimes that a sub-agent's datagrams have lately had, which tell its repeats and
// its stragglers from the datagrams of another exporter that goes by its name.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace needlepoint::sampled {

class RecentDatagrams {
 public:
  static constexpr Nanos kMemory = 10 * kSecond;

  // Those between it and the last count too, unless it `starts_anew`.
  void Add(Nanos now, uint32_t sequence, uint32_t uptime, bool starts_anew) {
    const Mark mark{sequence, uptime};
    if (starts_anew || runs_.empty() || now - runs_.back().began > kSecond) {
      const Mark first = starts_anew || runs_.empty() ? mark : runs_.back().last;
      std::erase_if(runs_, [=](const Run& run) { return now - run.began > kMemory + kSecond; });
      if (runs_.size() == kMostRuns) runs_.erase(runs_.begin());
      runs_.push_back({now, first});
    }
    runs_.back().last = mark;
  }

  bool Has(uint32_t sequence, uint32_t uptime) const {
    return std::ranges::any_of(runs_, [=](const Run& run) {
      return sequence - run.first.sequence <= run.last.sequence - run.first.sequence &&
             uptime - run.first.uptime <= run.last.uptime - run.first.uptime;
    });
  }

 private:
  static constexpr size_t kMostRuns = 32;

  struct Mark {
    uint32_t sequence = 0;  // Both wrap around.
    uint32_t uptime = 0;
  };
  struct Run {
    Nanos began = 0;
    Mark first;
    Mark last;
  };
  std::vector<Run> runs_;
};

}  // namespace needlepoint::sampled
