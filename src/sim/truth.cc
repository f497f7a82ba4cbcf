#include "sim/truth.h"

#include <fmt/format.h>

#include <algorithm>

#include "allocate/past.h"
#include "query/windows.h"
#include "reference/past.h"

namespace needlepoint::sim {
namespace {

std::vector<MemoryPacket> Counted(const Workload& workload, const History& history,
                                  const std::set<std::string>& absent) {
  std::vector<MemoryPacket> packets = workload.packets;
  std::erase_if(packets, [&](const MemoryPacket& packet) {
    const std::string& name = workload.cluster.topology.switches[packet.switch_index].name;
    return absent.contains(name) || DrainedIn(history, packet.time / kWindowLength).contains(name);
  });
  return packets;
}

}  // namespace

std::string Describe(const Slot& slot) {
  return fmt::format("{}, window {}", slot.first, slot.second - kFirstWindow);
}

bool Installs(const allocate::Verdict& verdict) {
  using Kind = allocate::Verdict::Kind;
  return verdict.kind == Kind::kAdmitted || verdict.kind == Kind::kCoarse;
}

std::vector<reference::Assignment> Promised(const History& history) {
  std::vector<reference::Assignment> promised;
  for (const auto& [query, verdict, time] : history.changes) {
    const bool installs = Installs(verdict);
    if (!installs && verdict.kind != allocate::Verdict::Kind::kRemoved) continue;
    // The older versions end where the first window of the new one begins.
    const Period period = installs ? query::PeriodOf(*query, kWindowLength) : Period{};
    for (reference::Assignment& older : promised) {
      if (older.query.name != verdict.name) continue;
      older.windows.last = std::min(older.windows.last, period.FirstOf(verdict.first_window) - 1);
    }
    if (installs) promised.push_back({*query, verdict.version, {verdict.first_window, kNever}});
  }
  if (history.level >= allocate::kInheritedPastLevel) reference::LinkVersions(promised);
  return promised;
}

const reference::Assignment& VersionOf(const query::Result& truth,
                                       const std::vector<reference::Assignment>& promised) {
  return *std::ranges::find_if(promised, [&](const reference::Assignment& one) {
    return one.query.name == truth.query && one.version == truth.version;
  });
}

std::set<std::string> DrainedIn(const History& history, Window window) {
  const auto next = history.drained.upper_bound(window);
  return next == history.drained.begin() ? std::set<std::string>{} : std::prev(next)->second;
}

std::map<Slot, query::Result> TrueResults(const Workload& workload, const History& history,
                                          const std::vector<reference::Assignment>& assignments,
                                          const std::set<std::string>& absent) {
  std::map<Slot, query::Result> truths;
  const auto keep = [&](query::Result truth) {
    const Slot slot{truth.query, truth.window};
    truths.emplace(slot, std::move(truth));
    return absl::OkStatus();
  };
  const std::vector<MemoryPacket> packets = Counted(workload, history, absent);
  Traffic traffic = MemoryTraffic(workload.cluster.topology, kWindowLength, packets);
  traffic.timeline.stretches = {{kFirstWindow, kLastWindow}};
  NP_CHECK(reference::Evaluate(traffic, assignments, {.threads = 1}, keep).ok());
  return truths;
}

}  // namespace needlepoint::sim
