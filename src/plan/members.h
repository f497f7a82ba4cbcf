// The switches and stream nodes of a cluster, as a plan names them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

namespace needlepoint::plan {

struct Member {
  struct Term {
    Window first = 0;
    Window last = kNever;
    bool operator==(const Term&) const = default;
  };
  std::string address;                 // "host:port"
  std::vector<Term> terms = {Term{}};  // The windows in which it belongs to the cluster, in order.
  // For a switch: a request gave or left it its site, and its own cluster file has never named
  // that.
  bool site_by_request = false;
  std::string zone;  // A stream node's, as its own cluster file gives it. It may have none.
  // For a switch: where the last term begins that a request gave it, as opposed to its own asking.
  std::optional<Window> requested_from;

  bool Serves(Window window) const { return ServesIn(window, window); }
  bool ServesIn(Window first, Window last) const;  // In any of them.
  bool ServesThroughout(Window first, Window last) const;
  // Whether it serves in that window or a later one.
  bool ServesFrom(Window window) const { return !terms.empty() && terms.back().last >= window; }
  bool IsRemoved() const { return terms.empty() || terms.back().last != kNever; }
  bool operator==(const Member&) const = default;
};

// By name, so that it follows a switch that moves. Lists of them are in order.
struct Drain {
  std::string name;
  Window first = 0;  // 0 once it is in force in the earliest window that its plan reads.
  Window last = kNever;
  auto operator<=>(const Drain&) const = default;
};

inline constexpr uint32_t kShareLevel = 2;
inline constexpr uint32_t kRequestedTermLevel =
    3;  // Earlier releases cannot read `requested_from`.

// A member's id is its index. The lists only grow, and a removed member keeps its place, so an id
// means the same in every plan. A plan also knows who served in the windows before it.
struct Members {
  Topology topology;  // The switches' names and sites.
  std::vector<Member> switches;
  std::vector<Member> streams;
  uint32_t level = 1;  // Of the protocol that they all speak.
  // Tuples a second for each stream node, from kShareLevel on. Without it, each node's file says.
  std::optional<int64_t> share;
  std::optional<std::vector<Drain>>
      drains;  // Only in the bytes that switches get: see Plan::drains.

  // The ids of those that serve in the window, in order.
  std::vector<uint32_t> SwitchesIn(Window window) const;
  std::vector<uint32_t> StreamsIn(Window window) const;

  const std::string& SiteOf(uint32_t id) const {
    return topology.sites[topology.switches[id].site];
  }

  std::string_view ZoneOf(uint32_t stream) const {
    return stream < streams.size() ? streams[stream].zone : std::string_view();
  }

  // The ids under which a switch serves in that window or later. It has several if it is to move.
  std::vector<uint32_t> SwitchesNamed(std::string_view name, Window from) const;

  // The id for a switch whose own file gives it that address, and that site or none. It may be one
  // that has left by window `from`. None if the switch has to ask to join.
  std::optional<uint32_t> FindSeat(std::string_view name, std::string_view address,
                                   std::string_view site, Window from) const;

  // Whether a request has moved the switch to its site, and not just left it where a file put it.
  bool WasSitedByRequest(uint32_t id) const;

  // The last switch with that name and address, and that site unless it is empty.
  std::optional<uint32_t> FindSwitchAt(std::string_view name, std::string_view address,
                                       std::string_view site) const;
};

// The last of that name: a switch that moves to another address or site gets a new id.
std::optional<uint32_t> FindSwitch(const Topology& topology, std::string_view name);

// The last window, up to `until`, from which a switch was removed that was not back by `from`, or
// 0. One that moves goes on under another id, and so is not removed.
Window LastRemoval(const Members& members, Window from, Window until);

// Whether a switch of that name has had that site, under any id.
bool HasBeenIn(const Topology& topology, std::string_view name, std::string_view site);

// Each stream node keeps its share of the configured budget, so the budget follows the nodes.
// With `spare_zone`, so does the number that may be lost.
Config ConfigFor(Config config, const Members& members);

// With no addresses.
Members FirstMembers(const Topology& topology, int64_t stream_nodes);

}  // namespace needlepoint::plan
