#include "sim/faults.h"

#include <array>

namespace needlepoint::sim {
namespace {

constexpr Nanos kFirstFault = StartOf(kFirstWindow) + kSecond;
constexpr Nanos kHealed = StartOf(kHealWindow);
constexpr Nanos kHour = 3'600 * kSecond;
constexpr Nanos kElection = 600 * kMillisecond;
// A node counts as failed for this long after its fault: it starts, checks its clock, catches up.
constexpr Nanos kRecovery = 3 * kSecond;
constexpr Nanos kLongestSealDelay = 2'500 * kMillisecond;
constexpr std::array kRoleNames = {"switch", "stream", "planner"};
constexpr std::array kClockErrors = {100 * kMillisecond, kSecond, 7 * kSecond, 5 * kHour};

struct Span {
  Nanos start = 0;
  Nanos end = 0;
};

using Action = std::function<void(World&)>;

Action Pausing(NodeId node) {
  return [node](World& world) {
    if (World::Process* process = world.Find(node)) process->environment->Pause();
  };
}

Action Resuming(NodeId node) {
  return [node](World& world) {
    if (World::Process* process = world.Find(node)) process->environment->Resume();
  };
}

class Scheduler {
 public:
  Scheduler(World& world, Dice dice) : world_(world), dice_(dice) {}

  Schedule Draw() {
    schedule_.severity = static_cast<Severity>(dice_.Below(3));
    const bool anything = schedule_.severity == Severity::kAnything;
    // Clocks are checked against each other, so most of them must stay right.
    for (int track = 0; track < (anything ? 4 : 2); ++track)
      StrikeInTurn(Role::kStream, track == 0);
    for (int track = 0; track < (anything ? 2 : 1); ++track)
      StrikeInTurn(Role::kPlanner, track == 0);
    Sometimes(kElection, "store election", &Conditions::store_down);
    if (schedule_.severity >= Severity::kSwitches) {
      for (int track = 0; track < 2; ++track) StrikeInTurn(Role::kSwitch, track == 0);
      Sometimes(10 * kSecond, "lossy network", &Conditions::lossy);
    }
    if (anything) {
      Sometimes(12 * kSecond, "store outage", &Conditions::store_down);
      Sometimes(12 * kSecond, "erratic store", &Conditions::store_erratic);
      if (dice_.Percent(25)) RestartEverything();
      if (dice_.Percent(25)) Overload();
    }
    return std::move(schedule_);
  }

 private:
  // Half begin just after a close, while results are being made.
  Span SpanAfter(Nanos earliest, Nanos longest) {
    Nanos start = earliest + dice_.Between(0, 8 * kSecond);
    if (dice_.Percent(50)) start = CloseOf(start / kWindowLength) + dice_.Between(0, kSecond / 2);
    const Nanos length =
        dice_.Between(10 * kMillisecond, dice_.Percent(30) ? longest / 8 : longest);
    return {start, std::min(start + length, kHealed)};
  }

  void During(Span span, const std::string& kind, const std::string& detail, const Action& begin,
              const Action& end) {
    if (span.start >= span.end) return;
    Note(span, kind, detail);
    Between(span, begin, end);
  }

  void Note(Span span, const std::string& kind, const std::string& detail) {
    schedule_.log.push_back(fmt::format("{:6.3f} to {:6.3f}: {} {}", Seconds(span.start),
                                        Seconds(span.end), kind, detail));
    ++world_.history().counters["fault: " + kind];
  }

  void Between(Span span, const Action& begin, const Action& end) {
    runtime::VirtualTime& time = world_.time();
    time.After(span.start - time.Now(), [&world = world_, begin] { begin(world); });
    time.After(span.end - time.Now(), [&world = world_, end] { end(world); });
  }

  void Sometimes(Nanos longest, const std::string& kind, int Conditions::*count) {
    if (dice_.Percent(40)) return;
    During(
        SpanAfter(dice_.Between(kFirstFault, kHealed - 10 * kSecond), longest), kind, "",
        [count](World& world) { ++(world.conditions().*count); },
        [count](World& world) { --(world.conditions().*count); });
  }

  // Puts `members` into one of the conditions' sets for a while.
  template <typename T>
  void Hold(Span span, const std::string& kind, const std::string& detail,
            std::multiset<T> Conditions::*set, const std::vector<T>& members) {
    During(
        span, kind, detail,
        [=](World& world) { (world.conditions().*set).insert(members.begin(), members.end()); },
        [=](World& world) {
          for (const T& member : members) (world.conditions().*set).extract(member);
        });
  }

  // One node of the role at a time.
  void StrikeInTurn(Role role, bool clocks_too) {
    for (Nanos free = kFirstFault; free < kHealed;) {
      const Span span = SpanAfter(free, 9 * kSecond);
      Strike(dice_.Pick(world_.Nodes(role)), span, clocks_too);
      free = span.start < kHealed ? span.end + kRecovery : kHealed;
    }
  }

  void Strike(NodeId node, Span span, bool clocks_too) {
    const std::string name =
        fmt::format("{} {}", kRoleNames[static_cast<size_t>(node.role)], node.index);
    const uint32_t way = dice_.Below(clocks_too ? 8 : 7);
    const bool slow_link = way == 6 && schedule_.severity != Severity::kNodes;
    if (span.start < span.end) schedule_.faults.push_back({node, span.start, span.end, slow_link});
    switch (way) {
      case 0:
      case 1:
        return Crash(node, span, name);
      case 2:
      case 3:
        return During(span, "pause", name, Pausing(node), Resuming(node));
      case 4:
        return Partition(node, span, name);
      case 5:
        return Hold(span, "cut from the store", name, &Conditions::cut_from_store, {node});
      case 6:
        if (!slow_link) return Crash(node, span, name);
        return Hold(span, "slow link", name, &Conditions::slow, {node});
      default:
        const Nanos error = dice_.Pick(kClockErrors) * (dice_.Percent(50) ? 1 : -1);
        During(
            span, "clock step", fmt::format("{} by {} s", name, error / 1e9),
            [=](World& world) { world.SetClockError(node, error); },
            [=](World& world) { world.SetClockError(node, 0); });
    }
  }

  void Crash(NodeId node, Span span, const std::string& name) {
    During(
        span, "crash", name,
        [node](World& world) {
          world.Kill(node);
          if (node.role == Role::kStream)
            world.history().stream_crashes.push_back(world.time().Now());
        },
        [node](World& world) { world.Boot(node); });
  }

  // From all switches, all stream nodes or both; one way or both.
  void Partition(NodeId node, Span span, const std::string& name) {
    const uint32_t ways = 1 + dice_.Below(3);
    const uint32_t roles = 1 + dice_.Below(3);
    std::vector<std::pair<NodeId, NodeId>> cuts;
    std::string detail = name + (ways == 1 ? " to" : ways == 2 ? " from" : " to and from");
    for (const Role role : {Role::kSwitch, Role::kStream}) {
      if ((roles >> static_cast<int>(role) & 1) == 0) continue;
      detail += fmt::format(" [{}]", kRoleNames[static_cast<size_t>(role)]);
      for (const NodeId other : world_.Nodes(role)) {
        if ((ways & 1) != 0) cuts.emplace_back(node, other);
        if ((ways & 2) != 0) cuts.emplace_back(other, node);
      }
    }
    Hold(span, "partition", detail, &Conditions::cuts, cuts);
  }

  void RestartEverything() {
    const Span span = SpanAfter(dice_.Between(kFirstFault, kHealed - 10 * kSecond), 8 * kSecond);
    for (const Role role : {Role::kSwitch, Role::kStream, Role::kPlanner}) {
      for (const NodeId node : world_.Nodes(role)) Crash(node, span, "of everything");
    }
  }

  // As on a machine with several times more work than cores: every process runs in snatches.
  void Overload() {
    const Span span = SpanAfter(dice_.Between(kFirstFault, kHealed - 15 * kSecond), 20 * kSecond);
    Note(span, "overload", "of everything");
    for (const Role role : {Role::kSwitch, Role::kStream, Role::kPlanner}) {
      for (const NodeId node : world_.Nodes(role)) {
        for (Nanos start = span.start; start < span.end;) {
          const Nanos end = std::min(start + dice_.Between(0, 2 * kSecond), span.end);
          Between({start, end}, Pausing(node), Resuming(node));
          start = end + dice_.Between(kMillisecond, kSecond / 4);
        }
      }
    }
  }

  World& world_;
  Dice dice_;
  Schedule schedule_;
};

}  // namespace

// Some stay late for a few windows, and half of the delays are the longest.
void SlowDownSwitches(Workload& workload, Dice dice) {
  const int64_t percent = dice.Pick({5, 15, 30});
  for (uint32_t index = 0; index < workload.cluster.topology.switches.size(); ++index) {
    Nanos delay = 0;
    for (Window window = kFirstWindow; window < kHealWindow; ++window) {
      if (dice.Percent(percent)) {
        delay = std::min(dice.Between(0, 2 * kLongestSealDelay), kLongestSealDelay);
      } else if (dice.Percent(60)) {
        delay = 0;
      }
      if (delay > 0) workload.seal_delays[{index, window}] = delay;
    }
  }
}

Schedule ScheduleFaults(World& world, Dice dice) { return Scheduler(world, dice).Draw(); }

}  // namespace needlepoint::sim
