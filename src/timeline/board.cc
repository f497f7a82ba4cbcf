#include "timeline/board.h"

#include <algorithm>

#include "packet/timeline.h"

namespace needlepoint::timeline {
namespace {

constexpr Window kPromisedWindows = 2;
constexpr Nanos kLongestTime = 24 * 3'600 * kSecond;
constexpr int64_t kMostPackets = int64_t{1} << 50;

}  // namespace

void Board::Advance(Nanos now) {
  const Window current = WindowOf(now, window_length_);
  if (current < current_) {
    while (!windows_.empty() && windows_.rbegin()->first > current) {
      records_ -= windows_.extract(std::prev(windows_.end())).mapped().size();
    }
    oldest_ = std::min(oldest_, current);
    first_open_ = std::min(first_open_, current);
  }
  current_ = current;
  Finish(WindowOf(now - kReportingTime, window_length_) - kPromisedWindows - 1);
  oldest_ = std::max(oldest_, current - kDetailedWindows);
  while (!windows_.empty() && windows_.begin()->first < oldest_) DropOldest();
}

void Board::Finish(Window last) {
  if (last < first_open_) return;
  for (auto next = windows_.lower_bound(std::exchange(first_open_, last + 1));
       next != windows_.end() && next->first <= last; ++next) {
    on_final_(next->second);
  }
}

void Board::DropOldest() {
  const Window window = windows_.begin()->first;
  Finish(window);
  oldest_ = std::max(oldest_, window + 1);
  records_ -= windows_.extract(window).mapped().size();
}

WindowRecords* Board::Admit(Window window) {
  if (window < oldest_ || window - 1 > current_) return nullptr;
  while (records_ >= kMostRecords && windows_.begin()->first < window) DropOldest();
  if (records_ >= kMostRecords) return nullptr;
  return &windows_.try_emplace(window, WindowRecords{window}).first->second;
}

void Board::Hear(protocol::NodeId from, const protocol::Message& message) {
  using protocol::Role;
  const auto* watch = std::get_if<protocol::WatchPlans>(&message);
  const auto* usage = std::get_if<protocol::UsageReport>(&message);
  const auto* passed_on = std::get_if<protocol::TimelineReport>(&message);
  if (from.role == Role::kSwitch && watch != nullptr && watch->seals) {
    for (protocol::SealTimes seal : *watch->seals) {
      seal.switch_index = from.index;
      Add(seal);
    }
  } else if (from.role == Role::kStream && usage != nullptr && usage->timeline) {
    Add(*usage->timeline);
    if (WindowRecords* records = Admit(usage->window))
      records->cpu[from.index] += usage->timeline->cpu;
  } else if (from.role == Role::kPlanner && passed_on != nullptr) {
    Add(*passed_on);
  }
}

void Board::Add(const protocol::TimelineReport& report) {
  for (const protocol::SealTimes& seal : report.seals) Add(seal);
  const auto add = [this](const auto& record, auto list) {
    WindowRecords* records = Admit(record.window);
    if (records == nullptr) return;
    (records->*list).push_back(record);
    ++records_;
  };
  for (const protocol::RunTimes& run : report.runs) add(run, &WindowRecords::runs);
  for (const protocol::CommitTimes& commit : report.commits) add(commit, &WindowRecords::commits);
}

// A switch is trusted less than the cluster's own nodes, and its figures go into sums.
void Board::Add(protocol::SealTimes seal) {
  for (Nanos* time : {&seal.counted, &seal.sealed, &seal.preparing, &seal.reading, &seal.cpu})
    *time = std::clamp(*time, -kLongestTime, kLongestTime);
  seal.packets = std::clamp<int64_t>(seal.packets, 0, kMostPackets);
  if (WindowRecords* records = Admit(seal.window))
    records_ += records->seals.insert_or_assign(seal.switch_index, seal).second ? 1 : 0;
}

const WindowRecords* Board::Find(Window window) const {
  const auto found = windows_.find(window);
  return found != windows_.end() ? &found->second : nullptr;
}

}  // namespace needlepoint::timeline
