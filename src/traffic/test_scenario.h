// Scenarios and their packets, for tests.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/must.h"
#include "base/source_path.h"
#include "packet/timeline.h"
#include "traffic/scenario.h"

namespace needlepoint::traffic {

inline std::string ShippedPath(std::string_view name) {
  return SourcePath(fmt::format("scenarios/{}.toml", name));
}

// A `base` may name a shipped scenario.
inline std::shared_ptr<const Scenario> ParseScenario(std::string_view text,
                                                     const ScenarioOptions& options = {}) {
  return Must(Scenario::Parse(text, ShippedPath("test"), options));
}

inline Window FirstWindow(const Traffic& traffic) { return traffic.timeline.stretches[0].first; }

using PacketVisitor = std::function<void(const PacketBatch& batch, uint32_t i)>;

inline void ForEachPacket(const Traffic& traffic, uint32_t switch_index, Window window,
                          const PacketVisitor& visit) {
  for (const auto& lane : Must(traffic.open(switch_index))) {
    NP_CHECK(
        ReadWindows(*lane, {window, window}, traffic.window_length, [&](const PacketBatch& batch) {
          for (uint32_t i = 0; i < batch.size; ++i) visit(batch, i);
        }).ok());
  }
}

inline void ForEachPacket(const Traffic& traffic, Window window, const PacketVisitor& visit) {
  for (uint32_t i = 0; i < traffic.topology.switches.size(); ++i) {
    ForEachPacket(traffic, i, window, visit);
  }
}

inline bool IsSyn(const Packet& packet) {
  return packet.Has(Field::kTcpFlags) && (packet.Bits(Field::kTcpFlags) & 0x12) == 0x02;
}

}  // namespace needlepoint::traffic
