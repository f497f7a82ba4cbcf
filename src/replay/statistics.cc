#include "replay/statistics.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "api/limits.h"
#include "base/time_format.h"
#include "deploy/node_name.h"

namespace needlepoint::replay {
namespace {

using nlohmann::ordered_json;

constexpr int64_t kTenthsPerSecond = 10;
constexpr size_t kMaxListedWindows = 200;

bool IsThrottled(const nlohmann::json& result) {
  const auto affected = result.find("affected");
  return affected != result.end() && std::ranges::any_of(*affected, [](const auto& entry) {
           return entry.at("reason") == "throttled";
         });
}

bool HasAny(const nlohmann::json& result, const char* list) {
  return result.contains(list) && !result[list].empty();
}

}  // namespace

void Statistics::NoteResult(const store::StoredResult& result, Nanos delay) {
  ++results_;
  const auto json = nlohmann::json::parse(result.line);
  exact_ += json.at("status") == "exact" ? 1 : 0;
  if (IsThrottled(json)) throttled_windows_.insert(result.window);
  // Without a clock there is no deadline.
  late_ +=
      cluster_.speed > 0 && delay > api::kDeadlineWindows * cluster_.config.window_length ? 1 : 0;
  const int64_t milliseconds = (std::max<Nanos>(delay, 0) + kMillisecond - 1) / kMillisecond;
  ++results_by_delay_[milliseconds];
  Deliveries& deliveries = first_windows_[result.window];
  ++deliveries.all[milliseconds];
  if (HasAny(json, "rows") || HasAny(json, "suspects")) {
    deliveries.seconds_by_query[result.query] = ToSeconds(milliseconds * kMillisecond);
  }
  if (first_windows_.size() > kMaxListedWindows)
    first_windows_.erase(std::prev(first_windows_.end()));
}

void Statistics::NoteUsage(uint32_t stream_node, const protocol::UsageReport& usage) {
  tuples_ += usage.tuples;
  tuple_bytes_ += usage.tuple_bytes;
  digests_ += usage.digests.value_or(0);
  request_items_ += usage.request_items;
  request_bytes_ += usage.request_bytes;
  tuples_by_node_[stream_node] += usage.tuples;
  node_peak_ = std::max(node_peak_, usage.peak_tuples_per_second);
  for (const auto& [tenth, tuples] : usage.tuples_by_tenth) tuples_by_tenth_[tenth] += tuples;
}

void Statistics::NoteProcesses(const std::map<uint64_t, node::Participant::Answer>& answers) {
  answers_ = answers;
  first_answers_.insert(answers.begin(), answers.end());
  for (const auto& [incarnation, answer] : answers) NoteRefusals(answer.vitals.refusals);
}

void Statistics::NoteRefusals(const std::vector<std::string>& refusals) {
  refusals_.insert(refusals.begin(), refusals.end());
}

int64_t Statistics::Packets() const {
  int64_t packets = 0;
  for (const auto& [incarnation, answer] : answers_) packets += answer.vitals.packets;
  return packets;
}

double Statistics::DelaySeconds(double quantile) const {
  auto rank = static_cast<int64_t>(std::ceil(quantile * static_cast<double>(results_)));
  for (const auto& [milliseconds, count] : results_by_delay_) {
    rank -= count;
    if (rank <= 0) return ToSeconds(milliseconds * kMillisecond);
  }
  return 0;
}

// From the window's close to the next one's.
int64_t Statistics::TuplesAfter(Window window) const {
  const auto at_close = [&](Window closing) {
    return tuples_by_tenth_.lower_bound((closing + 1) * cluster_.config.window_length /
                                        (kSecond / kTenthsPerSecond));
  };
  int64_t tuples = 0;
  for (const auto& [tenth, count] : std::ranges::subrange(at_close(window), at_close(window + 1)))
    tuples += count;
  return tuples;
}

ordered_json Statistics::IdleWhileThrottled() const {
  if (throttled_windows_.empty()) return nullptr;
  double used = 0;
  for (const Window window : throttled_windows_) used += static_cast<double>(TuplesAfter(window));
  const double seconds = ToSeconds(cluster_.config.window_length * std::ssize(throttled_windows_));
  return 1 - used / (seconds * static_cast<double>(cluster_.config.budget));
}

ordered_json Statistics::FirstWindows() const {
  ordered_json list = ordered_json::array();
  for (const auto& [window, deliveries] : first_windows_) {
    list.push_back({{"window", window},
                    {"tuples", TuplesAfter(window)},
                    {"throttled", throttled_windows_.contains(window)},
                    {"results_by_delivery_milliseconds", deliveries.all},
                    {"delivery_seconds_by_query", deliveries.seconds_by_query}});
  }
  return list;
}

int64_t Statistics::PeakTuplesPerSecond() const {
  int64_t peak = 0;
  int64_t in_span = 0;
  auto oldest = tuples_by_tenth_.begin();
  for (const auto& [tenth, tuples] : tuples_by_tenth_) {
    for (; oldest->first <= tenth - kTenthsPerSecond; ++oldest) in_span -= oldest->second;
    peak = std::max(peak, in_span += tuples);
  }
  return std::max(peak, node_peak_);
}

// A node that was restarted is the sum of its processes.
ordered_json Statistics::Processes() const {
  std::map<protocol::NodeId, std::vector<const node::Participant::Answer*>> lives;
  for (const auto& [incarnation, answer] : answers_) lives[answer.node].push_back(&answer);
  ordered_json list = ordered_json::array();
  const auto add = [&](const std::string& role, ResourceUse use) -> ordered_json& {
    list.push_back({{"role", role},
                    {"cpu_seconds", ToSeconds(use.cpu)},
                    {"peak_memory_bytes", use.peak_memory_bytes}});
    return list.back();
  };
  for (const auto& [node, processes] : lives) {
    ResourceUse use;
    int64_t packets = 0;
    Nanos watched = 1;
    Nanos watched_cpu = 0;
    for (const node::Participant::Answer* last : processes) {
      const protocol::Vitals& vitals = last->vitals;
      use = {use.cpu + vitals.cpu, std::max(use.peak_memory_bytes, vitals.peak_memory_bytes)};
      packets += vitals.packets;
      const node::Participant::Answer& first = first_answers_.at(vitals.incarnation);
      watched += last->received - first.received;
      watched_cpu += vitals.cpu - first.vitals.cpu;
    }
    const deploy::NodeName name = deploy::NameOf(cluster_, node);
    ordered_json& entry = add(name.role, use);
    entry.update({{"id", name.id},
                  {"restarts", processes.size() - 1},
                  {"cores", ToSeconds(watched_cpu) / ToSeconds(watched)}});
    if (node.role == protocol::Role::kSwitch) entry["packets"] = packets;
    if (node.role == protocol::Role::kStream && tuples_by_node_.contains(node.index)) {
      entry["tuples"] = tuples_by_node_.at(node.index);
    }
  }
  for (const auto& [role, use] : others_) add(role, use);
  return list;
}

ordered_json Statistics::ToJson(Nanos wall_duration) const {
  const ordered_json processes = Processes();
  ordered_json roles = ordered_json::object();
  double cpu_seconds = 0;
  for (const ordered_json& process : processes) {
    ordered_json& role = *roles.emplace(process["role"], ordered_json::object()).first;
    const double cpu = process["cpu_seconds"];
    cpu_seconds += cpu;
    role["cpu_seconds"] = role.value("cpu_seconds", 0.0) + cpu;
    if (process.contains("cores")) {
      role["busiest_cores"] = std::max<double>(role.value("busiest_cores", 0.0), process["cores"]);
    }
    role["peak_memory_bytes"] = std::max<int64_t>(role.value("peak_memory_bytes", int64_t{0}),
                                                  process["peak_memory_bytes"]);
  }
  const double trace_seconds =
      static_cast<double>(windows_) * ToSeconds(cluster_.config.window_length);
  const auto rate = [&](int64_t count) {
    return windows_ == 0 ? 0 : static_cast<double>(count) / trace_seconds;
  };
  return {{"packets", Packets()},
          {"wall_seconds", ToSeconds(wall_duration)},
          {"cpu_seconds", cpu_seconds},
          {"speed", cluster_.speed},
          {"first_window", first_window_},
          {"windows", windows_},
          {"results", results_},
          {"exact", exact_},
          {"late", late_},
          {"refused", refusals_.size()},
          {"tuples", tuples_},
          {"tuple_bytes", tuple_bytes_},
          {"tuples_per_second_mean", rate(tuples_)},
          {"digests_per_second_mean", rate(digests_)},
          {"tuples_per_second_peak", PeakTuplesPerSecond()},
          {"node_tuples_per_second_peak", node_peak_},
          {"windows_throttled", throttled_windows_.size()},
          {"budget_idle_while_throttled", IdleWhileThrottled()},
          {"request_items", request_items_},
          {"request_bytes", request_bytes_},
          {"delivery_seconds_p50", DelaySeconds(0.5)},
          {"delivery_seconds_p99", DelaySeconds(0.99)},
          {"delivery_seconds_worst", DelaySeconds(1)},
          {"roles", roles},
          {"processes", processes},
          {"first_windows", FirstWindows()}};
}

}  // namespace needlepoint::replay
