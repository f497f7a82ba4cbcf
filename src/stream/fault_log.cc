#include "stream/fault_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int64_t kLinesPerMinute = 12;
constexpr size_t kMostNames = 8;  // In a line.
// A fault is over after so many windows without it. `previous` meets it once more in the first.
constexpr Window kQuietWindows = 2;

std::string NamesOf(const std::vector<uint32_t>& ids, const Topology& topology) {
  std::vector<std::string_view> names;
  for (const uint32_t id : ids) {
    if (names.size() < kMostNames && id < topology.switches.size())
      names.push_back(topology.switches[id].name);
  }
  const size_t more = ids.size() - names.size();
  return fmt::format("{} {}{}", ids.size() == 1 ? "switch" : "switches", fmt::join(names, ", "),
                     more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace

void FaultLog::NoteReach() {
  const std::string_view problem = results_.StoreProblem();
  if (std::exchange(lacks_store_, !problem.empty()) != lacks_store_) {
    Write(kStore, lacks_store_ ? fmt::format("lost the store, so results wait: {}", problem)
                               : "the store answers again");
  }
  if (std::exchange(lacks_switches_, !links_.ReachesSwitches()) == lacks_switches_) return;
  Write(kReach, !lacks_switches_ ? "the switches answer again"
                : links_.PeersHearMore()
                    ? "leaving results to other stream nodes, as they hear switches that this one "
                      "does not"
                    : "most switches do not answer, so other stream nodes may take over");
}

void FaultLog::NotePause() {
  Write(kPause, "this node stood still, or its clock was set, so others may have taken over");
}

void FaultLog::NoteTakeover(const Pending& pending, std::string_view cause) {
  const uint32_t owner = pending.succession.NodeAt(0);
  const auto [latest, is_first] = taken_over_.try_emplace(owner, pending.window);
  if (is_first || pending.window > latest->second + kQuietWindows) {
    Write(kTakeover, fmt::format("taking over from stream node {}, first {} in window {}: it {}",
                                 owner, pending.query->name, pending.window, cause));
  }
  latest->second = std::max(latest->second, pending.window);
}

void FaultLog::NoteCommitted(const Finished& finished) {
  const Window window = finished.pending.window;
  const Topology& topology = finished.pending.plan->members.topology;
  std::map<std::string_view, std::vector<uint32_t>> by_cause;
  for (const uint32_t index : finished.missing) {
    const auto [latest, is_new] = named_.try_emplace(index, window);
    latest->second = std::max(latest->second, window);
    if (is_new) by_cause[WhyNamed(index, window)].push_back(index);
  }
  for (const auto& [cause, ids] : by_cause) {
    Write(kSwitch, fmt::format("naming {} as missing in window {}: {}", NamesOf(ids, topology),
                               window, cause));
  }
  std::vector<uint32_t> back;
  for (const auto& [index, latest] : named_) {
    if (window >= latest + kQuietWindows && links_.StateOf(index) <= Links::State::kLate)
      back.push_back(index);
  }
  for (const uint32_t index : back) named_.erase(index);
  if (!back.empty()) Write(kSwitch, fmt::format("no longer missing: {}", NamesOf(back, topology)));
}

std::string_view FaultLog::WhyNamed(uint32_t switch_index, Window window) const {
  if (links_.PeersHearMore() && links_.StateOf(switch_index) >= Links::State::kOverdue)
    return "no answer here, and no other stream node could make the result";
  if (links_.StateOf(switch_index) == Links::State::kSilent) return "no answer within switch_wait";
  if (links_.IsAtFault(switch_index, window) || links_.StallSince(switch_index, window, 0) > 0)
    return "answers came too slowly";
  return "no whole count of the window, as the switch's own log should explain";
}

void FaultLog::Write(Topic topic, const std::string& line) {
  Allowance& allowance = allowances_[topic];
  const Nanos now = context_.clock.Steady();
  if (allowance.written.At(now) >= kLinesPerMinute) {
    ++allowance.left_out;
    return;
  }
  allowance.written.Add(1, now + 60 * kSecond);
  const int64_t left_out = std::exchange(allowance.left_out, 0);
  spdlog::warn("{}{}", line,
               left_out > 0 ? fmt::format(" ({} such lines were left out)", left_out) : "");
}

}  // namespace needlepoint::stream
