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

// Gives each of that kind an equal share, and what a short one leaves to the others. Returns the
// rest.
int64_t ShareOut(int64_t room, bool lossy, std::vector<Queue>& queues) {
  std::vector<Queue*> busy;
  for (Queue& queue : queues) {
    if (queue.offered > 0 && queue.lossy == lossy) busy.push_back(&queue);
  }
  std::ranges::stable_sort(busy, {}, &Queue::offered);
  int64_t left = std::ssize(busy);
  for (Queue* queue : busy) {
    queue->passed = std::min(queue->offered, room / left--);
    room -= queue->passed;
  }
  return room;
}

// False if all fit.
bool Serve(int64_t room, uint32_t second, const std::deque<TableState>& tables,
           std::vector<Queue>& queues) {
  auto queue = queues.begin();
  for (const TableState& table : tables) {
    for (uint32_t region = 0; region < table.layout.regions.size(); ++region)
      queue++->lossy = table.meters.HasRefused(region, second);
  }
  ShareOut(ShareOut(room, /*lossy=*/false, queues), /*lossy=*/true, queues);
  return std::ranges::any_of(queues, [](const Queue& one) { return one.passed < one.offered; });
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
  return program::PerWindow(per_second_, std::min(start + kSecond, window_length_)) -
         program::PerWindow(per_second_, start);
}

void MirrorRate::DropExcess(std::deque<TableState>& tables) const {
  // Calls visit(table, words of a spill, the number of the table's first queue).
  const auto for_each_table = [&](auto visit) {
    size_t first = 0;
    for (TableState& table : tables) {
      visit(table, SpillWords(table.layout), first);
      first += table.layout.regions.size();
    }
    return first;
  };
  int64_t spills = 0;
  const size_t regions = for_each_table(
      [&](const TableState& table, size_t, size_t) { spills += std::ssize(table.origins); });
  if (spills <= RoomIn((window_length_ - 1) / kSecond)) return;

  std::map<uint32_t, std::vector<Queue>> by_second;
  uint32_t last_second = 0;  // Spills are nearly in the order of their times.
  Queue* last_queues = nullptr;
  const auto queue_of = [&](SpillOrigin origin, size_t first) -> Queue& {
    if (last_queues == nullptr || origin.second != last_second) {
      last_second = origin.second;
      last_queues = by_second.try_emplace(last_second, regions).first->second.data();
    }
    return last_queues[first + origin.region];
  };
  for_each_table([&](const TableState& table, size_t, size_t first) {
    for (const SpillOrigin origin : table.origins) {
      if (origin.IsMirrored()) ++queue_of(origin, first).offered;
    }
  });
  bool drops = false;
  for (auto& [second, queues] : by_second) drops |= Serve(RoomIn(second), second, tables, queues);
  if (!drops) return;
  for_each_table([&](TableState& table, size_t words, size_t first) {
    KeepSpills(table, words, [&](SpillOrigin origin) {
      return !origin.IsMirrored() || queue_of(origin, first).PassesNext();
    });
  });
}

}  // namespace needlepoint::emulator
