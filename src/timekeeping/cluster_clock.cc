#include "timekeeping/cluster_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "packet/timeline.h"
#include "plan/witnesses.h"

namespace needlepoint::timekeeping {
namespace {

// In real time.
constexpr Nanos kSlowestRoundTrip = 500 * kMillisecond;  // That still tells the time.
constexpr Nanos kReadingLife = 10 * kSecond;
constexpr Nanos kPatience = 2 * kSecond;  // For the switches, before the store's time is taken.
constexpr Nanos kPlannersGone = 1'300 * kMillisecond;  // If none has stored the time for so long.
// No divisor of a second, so that some read comes just after a planner's write.
constexpr Nanos kStoreReadGap = 230 * kMillisecond;
constexpr Nanos kLongestReadGap = kSecond;

constexpr int64_t kTimePerMostDrift = 10;         // The kernel slews a clock no faster.
constexpr Nanos kJudgingGap = 20 * kMillisecond;  // So that answers are judged in batches.

constexpr auto kClock = [](const auto& reading) -> std::optional<Nanos> { return reading.clock; };
constexpr auto kCarried = [](const auto& reading) -> std::optional<Nanos> {
  return reading.carried;
};
constexpr auto kCarriedOrClock = [](const auto& reading) -> std::optional<Nanos> {
  return reading.carried.value_or(reading.clock);
};

}  // namespace

ClusterClock::ClusterClock(const runtime::Cluster& cluster, runtime::Environment& host,
                           store::Store& store)
    : host_(host),
      store_(store),
      window_length_(cluster.config.window_length),
      speed_(std::max(cluster.speed, 1.0)),
      is_replay_(cluster.unpaced || cluster.timeline.stretches.size() > 1),
      began_(host.Steady()),
      offset_(OwnOffset(host)),
      own_offset_(offset_),
      agreed_(is_replay_),
      floor_(std::min(offset_, cluster.timeline.AtOrAfter(0) * window_length_ - began_)) {}

void ClusterClock::Start() { ReadStore(); }

void ClusterClock::ReadStore() {
  if (agreed_) return;
  ReadTimePassed(store_, window_length_, [this](const absl::StatusOr<TimePassed>& passed) {
    After(Real(kStoreReadGap), [this] { ReadStore(); });
    // While the store is away, planners cannot write to it.
    const Nanos gap = Steady() - read_;
    read_ += gap;
    unwritten_for_ += gap < Real(kLongestReadGap) ? gap : Real(kStoreReadGap);
    if (!passed.ok() || !stored_ || stored_->by_planners != passed->by_planners) unwritten_for_ = 0;
    if (!passed.ok()) return;
    stored_ = *passed;
    if (passed->time > 0) floor_ = std::max(floor_, passed->time - read_);
    Judge();
  });
}

void ClusterClock::Follow(const plan::Members& members, const std::vector<plan::Drain>& drains,
                          Window from) {
  if (is_replay_) return;
  const Window window = std::max(from, WindowOf(Now(), window_length_));
  witnesses_ = plan::WitnessesIn(members, drains, window);
  // Without the time, no switch could be undrained.
  if (witnesses_.empty()) witnesses_ = members.SwitchesIn(window);
  JudgeSoon();
}

void ClusterClock::Hear(uint32_t switch_index, Nanos asked, const protocol::Report& report) {
  const Nanos now = Steady();
  if (is_replay_ || asked > now || asked < now - Real(kSlowestRoundTrip)) return;
  const auto offset = [now](Nanos time) {
    return std::clamp<Nanos>(time, -kNever / 2, kNever / 2) - now;  // Sums must not overflow.
  };
  heard_ = now;
  if (switch_index >= readings_.size()) readings_.resize(switch_index + 1);
  Reading& reading =
      readings_[switch_index].emplace(Reading{now, now - asked, offset(report.clock)});
  if (report.carried_time) reading.carried = offset(*report.carried_time);
  JudgeSoon();
}

void ClusterClock::Hear(const protocol::SetTime& order) {
  if (!CarriedTime(host_).Confirm(order.time)) return;
  if (std::abs(OwnOffset(host_) - offset_) > kTolerance) readings_.clear();
  offset_ = OwnOffset(host_);
  agreed_ = true;
}

void ClusterClock::JudgeSoon() {
  if (std::exchange(judging_, true)) return;
  After(kJudgingGap, [this] {
    judging_ = false;
    Judge();
  });
}

void ClusterClock::Judge() {
  const Nanos before = offset_;
  const std::optional<Range> carried = Majority(kCarried);
  const Nanos own = OwnOffset(host_);
  const bool steps = std::abs(own - std::exchange(own_offset_, own)) > kTolerance;
  stepped_ = agreed_ && (steps || (stepped_ && !carried));
  if (agreed_ && steps) readings_.clear();
  // The store and this host's clock both say that a later time has come: see FollowCarried.
  const bool lags = carried && stored_ && stored_->time > 0 &&
                    carried->high + kTolerance < floor_ && floor_ <= own + kTolerance;
  if (agreed_) {
    if (carried) FollowCarried(*carried, own);
  } else if (!stored_) {
    return;
  } else if (IsOwnClockRight() || (lags && own <= floor_ + kTolerance)) {
    offset_ = own;
    agreed_ = true;
  } else if (carried && !lags && Margin(carried->low, kCarried) > 0) {
    offset_ = carried->low;
    agreed_ = true;
  } else if (offset_ < floor_ || (!NotAhead() && Steady() - began_ >= Real(kPatience))) {
    offset_ = floor_;
  }
  if (std::abs(offset_ - before) <= kTolerance) return;
  spdlog::warn("moving the time by {} ms, to that of {}", (offset_ - before) / kMillisecond,
               agreed_ ? "most switches" : "the store, until most switches answer");
}

// A steady clock gains only by drift, but loses all the time for which its machine is frozen. So if
// the switches have fallen far behind both of this host's clocks at once, it is they who are wrong.
void ClusterClock::FollowCarried(const Range& carried, Nanos own) {
  const Nanos drift = (heard_ - std::exchange(followed_, heard_)) / kTimePerMostDrift;
  if (offset_ - carried.high > kTolerance + drift && std::abs(own - offset_) <= kTolerance) return;
  offset_ = std::clamp(offset_, carried.low, carried.high);
}

// Where the offset of each witness that has answered lies.
std::vector<ClusterClock::Range> ClusterClock::Ranges(Pick pick) {
  std::vector<Range> ranges;
  ranges.reserve(witnesses_.size());
  const Nanos oldest = Steady() - Real(kReadingLife);
  for (const uint32_t index : witnesses_) {
    if (index >= readings_.size()) continue;
    const std::optional<Reading>& reading = readings_[index];
    if (!reading || reading->heard < oldest) continue;
    if (const std::optional<Nanos> low = pick(*reading)) {
      ranges.push_back({*low, *low + reading->round_trip});
    }
  }
  return ranges;
}

// Most witnesses are past its low end, and most are before its high end.
std::optional<ClusterClock::Range> ClusterClock::Majority(Pick pick) {
  std::vector<Range> ranges = Ranges(pick);
  const ptrdiff_t half = std::ssize(witnesses_) / 2;
  if (std::ssize(ranges) <= half) return std::nullopt;
  std::ranges::nth_element(ranges, ranges.begin() + half, std::greater(), &Range::low);
  const Nanos low = ranges[half].low;
  std::ranges::nth_element(ranges, ranges.begin() + half, std::less(), &Range::high);
  return Range{low, ranges[half].high};
}

// How many more witnesses agree than do not. Negative if none does.
ptrdiff_t ClusterClock::Margin(Nanos offset, Pick pick) {
  const auto agrees = [offset](const Range& range) {
    return range.low - kTolerance <= offset && offset <= range.high + kTolerance;
  };
  const ptrdiff_t agreeing = std::ranges::count_if(Ranges(pick), agrees);
  return agreeing == 0 ? -1 : 2 * agreeing - std::ssize(witnesses_);
}

// Switches that carry no time may have booted with this host's error. So half of them are too few,
// and a planner that still runs knows better than all.
bool ClusterClock::IsOwnClockRight() {
  const Nanos own = OwnOffset(host_);
  if (stored_->time > 0 && host_.Now() + kTolerance < stored_->time) return false;
  if (Margin(own, kCarried) >= 0) return true;
  return Margin(own, kCarriedOrClock) > 0 &&
         (own <= floor_ + kTolerance || unwritten_for_ >= Real(kPlannersGone));
}

bool ClusterClock::NotAhead() const {
  return agreed_ || (stored_ && offset_ <= floor_ + kTolerance);
}

bool ClusterClock::Sure() {
  return agreed_ || (NotAhead() && std::abs(OwnOffset(host_) - offset_) <= kTolerance);
}

std::string ClusterClock::Problem() {
  if (const std::optional<Range> clocks = Majority(kClock); clocks && NotAhead()) {
    const Nanos lead = std::clamp(offset_, clocks->low, clocks->high) - offset_;
    if (std::abs(lead) > kTolerance) {
      return fmt::format(
          "Most switches' clocks are {:.1f} s {} the cluster's time. Put them right, or if they "
          "are, run `needlepoint set-time{}`.",
          static_cast<double>(std::abs(lead)) / kSecond, lead > 0 ? "ahead of" : "behind",
          lead > 0 ? "" : " --discard");
    }
  }
  if (Sure() || !stored_ || Steady() - began_ < Real(kPatience)) return "";
  return "The time is not known, as too few switches answer or agree on it. Start them and check "
         "their clocks, or if the clocks are right, run `needlepoint set-time`.";
}

}  // namespace needlepoint::timekeeping
