// The stock queries, as far as drawing thresholds needs to know them.
#pragma once

#include <cstdint>
#include <string_view>

#include "packet/packet.h"

namespace needlepoint::traffic {

enum class Kind : uint8_t {
  kNewTcpConnections,
  kSynFlood,
  kIncompleteFlows,
  kSlowConnections,
  kSuddenlyPopular,
  kManySourceDdos,
  kSuperspreader,
  kPortScan,
  kSshBruteForce,
  kDnsReflection,
  kDnsTunnelling,
  kTelnetPayload,
  kHeavyHittersBytes,
  kCarpetBombing,
  kUdpAmplification,
  kFragmentFlood,
};
inline constexpr uint32_t kKinds = static_cast<uint32_t>(Kind::kFragmentFlood) + 1;

// What a query's leading threshold is compared with.
enum class Measure : uint8_t {
  kHostTotal,        // A count or sum, by destination.
  kNetTotal,         // The same by destination net.
  kHostConnections,  // Distinct flows, by destination.
  kHostSources,      // Distinct sources, by destination.
  kSourceTargets,    // Distinct destinations, by source.
  kPairPorts,        // Distinct ports, by source and destination.
  kPairNames,
};

struct KindInfo {
  std::string_view name;  // Of its IPv4 template.
  Measure measure;
  // What a packet adds to the count or sum; 0 if it is filtered out. Null if `fixed_threshold` is
  // always used.
  uint32_t (*weigh)(const Packet& packet);
  int64_t fixed_threshold = 0;  // For a customer's alerts, in place of one from training.

  bool IsTotal() const { return measure == Measure::kHostTotal || measure == Measure::kNetTotal; }
  bool CanReport() const { return weigh != nullptr && IsTotal(); }
};

const KindInfo& Describe(Kind kind);

// The stock query with each customer's own threshold, whose column replaces `{0}`. Empty if the
// kind has no such form.
std::string_view LookupQueryOf(Kind kind);

}  // namespace needlepoint::traffic
