#include "emulator/mirror_rate.h"

#include <algorithm>
#include <map>
#include <vector>

#include "program/resources.h"

namespace needlepoint::emulator {
namespace {

// One region's spills of one second.
struct Queue {
  // Spreads the losses evenly.
  bool PassesNext() {
    progress += passed;
    if (progress < offered) return false;
    progress -= offered;
    return true;
  }

  int64_t offered = 0;
  int64_t passed = 0;
  int64_t progress = 0;
  bool lossy = false;
};

// One table's, by second and region.
class TableQueues {
 public:
  explicit TableQueues(const TableState& table) : table_(table) {}

  Queue& Of(SpillOrigin origin) {
    if (last_ == nullptr || origin.second != last_second_) {
      last_second_ = origin.second;
      last_ =
          by_second_.try_emplace(last_second_, table_.layout.regions.size()).first->second.data();
    }
    return last_[origin.region];
  }

  void ListBusy(std::map<uint32_t, std::vector<Queue*>>& busy) {
    for (auto& [second, queues] : by_second_) {
      for (uint32_t region = 0; region < queues.size(); ++region) {
        if (queues[region].offered == 0) continue;
        queues[region].lossy = table_.meters.HasRefused(region, second);
        busy[second].push_back(&queues[region]);
      }
    }
  }

  bool LosesAny() const {
    return std::ranges::any_of(by_second_, [](const auto& second) {
      return std::ranges::any_of(second.second, [](auto& one) { return one.passed < one.offered; });
    });
  }

 private:
  const TableState& table_;
  std::map<uint32_t, std::vector<Queue>> by_second_;
  uint32_t last_second_ = 0;  // Spills are nearly in the order of their times.
  Queue* last_ = nullptr;
};

// Gives each of that kind an equal share, and what a short one leaves to the others. Returns the
// rest.
int64_t ShareOut(int64_t room, bool lossy, std::vector<Queue*> busy) {
  std::erase_if(busy, [&](const Queue* queue) { return queue->lossy != lossy; });
  std::ranges::stable_sort(busy, {}, &Queue::offered);
  int64_t left = std::ssize(busy);
  for (Queue* queue : busy) {
    queue->passed = std::min(queue->offered, room / left--);
    room -= queue->passed;
  }
  return room;
}

template <typename Keep>
void KeepSpills(TableState& table, size_t words, Keep keep) {
  size_t kept = 0;
  for (size_t first = 0, end = 0; first < table.origins.size(); first = ++end) {
    while (end < table.origins.size() && keep(table.origins[end])) ++end;
    if (kept != first) {
      std::shift_left(table.spills.begin() + kept * words, table.spills.begin() + end * words,
                      (first - kept) * words);
      std::shift_left(table.origins.begin() + kept, table.origins.begin() + end, first - kept);
    }
    kept += end - first;
  }
  table.origins.resize(kept);
  table.spills.resize(kept * words);
}

}  // namespace

int64_t MirrorRate::RoomIn(uint32_t second) const {
  const Nanos start = second * kSecond;
  const int64_t left = std::max<int64_t>(per_second_ - charged_, 0);
  return program::PerWindow(left, std::min(start + kSecond, window_length_)) -
         program::PerWindow(left, start);
}

void MirrorRate::Begin() {
  held_.assign((window_length_ - 1) / kSecond + 1, 0);
  judged_.clear();
}

bool MirrorRate::Admit(const std::deque<TableState>& tables) {
  judged_.resize(tables.size());
  for (size_t t = 0; t < tables.size(); ++t) {
    const std::vector<SpillOrigin>& origins = tables[t].origins;
    // Spills are nearly in the order of their times.
    for (size_t& next = judged_[t]; next < origins.size();) {
      const uint32_t second = origins[next].second;
      int64_t mirrored = 0;
      for (; next < origins.size() && origins[next].second == second; ++next)
        mirrored += origins[next].IsMirrored() ? 1 : 0;
      held_[second] += mirrored;
    }
  }
  bool has_room = true;
  for (uint32_t second = 0; second < held_.size(); ++second) {
    has_room &= held_[second] <= RoomIn(second);
    held_[second] = std::min(held_[second], RoomIn(second));
  }
  return has_room;
}

void MirrorRate::DropExcess(std::deque<TableState>& tables, Helpers& helpers) {
  if (Admit(tables)) return;

  std::deque<TableQueues> queues(tables.begin(), tables.end());
  helpers.Share(tables.size(), [&](size_t t) {
    TableQueues& own = queues[t];
    for (const SpillOrigin origin : tables[t].origins) {
      if (origin.IsMirrored()) ++own.Of(origin).offered;
    }
  });
  std::map<uint32_t, std::vector<Queue*>> by_second;
  for (TableQueues& own : queues) own.ListBusy(by_second);
  for (const auto& [second, busy] : by_second)
    ShareOut(ShareOut(RoomIn(second), /*lossy=*/false, busy), /*lossy=*/true, busy);
  helpers.Share(tables.size(), [&](size_t t) {
    TableQueues& own = queues[t];
    if (!own.LosesAny()) return;
    KeepSpills(tables[t], SpillWords(tables[t].layout), [&](SpillOrigin origin) {
      return !origin.IsMirrored() || own.Of(origin).PassesNext();
    });
    judged_[t] = tables[t].origins.size();
  });
}

}  // namespace needlepoint::emulator
