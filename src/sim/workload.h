// The cluster, the traffic and the queries of one seed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/dice.h"
#include "packet/memory_source.h"
#include "query/query.h"
#include "runtime/environment.h"
#include "store/store.h"

namespace needlepoint::sim {

// Tests run so many times fewer seeds under a sanitizer.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr size_t kSanitizerSlowdown = 5;
#else
inline constexpr size_t kSanitizerSlowdown = 1;
#endif

inline constexpr Nanos kWindowLength = 3 * kSecond;
inline constexpr Window kFirstWindow = 600'000'000;
inline constexpr Window kHealWindow = kFirstWindow + 10;  // Faults and the surge end before it.
inline constexpr Window kCalmWindow = kHealWindow + 5;    // The cluster has recovered by then.
inline constexpr Window kLastWindow = kCalmWindow + 2;    // That is checked.

constexpr Nanos StartOf(Window window) { return window * kWindowLength; }
constexpr Nanos CloseOf(Window window) { return StartOf(window + 1); }

// Since the first window began.
constexpr double Seconds(Nanos time) {
  return static_cast<double>(time - StartOf(kFirstWindow)) / kSecond;
}

// Counts every packet under a few keys. It is cheap, and never changed, so nothing but a fault of a
// switch or of the network excuses it from being exact.
inline constexpr const char* kCanary = "canary";

// Queries with names that start so read no packet of the surge.
inline constexpr const char* kBystander = "bystander";
inline constexpr const char* kMerged = "merged";
inline constexpr int kSurgeWindows = 2;

struct Workload {
  runtime::Cluster cluster;
  std::optional<runtime::Cluster>
      founders;             // If only the first of its nodes are members at the start.
  bool tight = false;       // Registers and budget are so small that the surge overruns them.
  bool spans_time = false;  // Its queries use `every` and `earlier`.
  bool archives = false;    // Its planners have disks.
  uint32_t level = 1;       // Of the protocol, at the start.
  Window surge = 0;         // Its first.
  std::vector<MemoryPacket> packets;
  std::vector<MemoryPacket> training;  // May be empty.
  std::vector<query::Query> first_queries;
  std::map<std::pair<uint32_t, Window>, Nanos> seal_delays;  // By switch.
  std::vector<store::Entry> stored;       // What an earlier cluster left, in place of a first plan.
  std::vector<std::string> stream_zones;  // By node, or empty.
  // In place of `packets` and `training`, for traffic that is too large to hold.
  std::optional<Traffic> traffic;
  std::function<TrafficSample()> sample;
};

Workload MakeWorkload(Dice dice, bool spans_time = false);

bool IsOfSurge(const MemoryPacket& sent);

query::Query RandomQuery(const std::string& name, Dice& dice, bool spans_time = false);

}  // namespace needlepoint::sim
