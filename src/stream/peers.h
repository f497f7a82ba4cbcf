// What this node knows of the other stream nodes, from pinging them.
#pragma once

#include <map>
#include <optional>

#include "stream/context.h"

namespace needlepoint::stream {

class Peers {
 public:
  enum class Health : uint8_t { kUnknown, kAble, kLacksStore, kCutOff, kSilent };

  // The most pings and pongs that a node gets in a second.
  static int64_t MessagesPerSecond(const Timing& timing, int64_t nodes);

  explicit Peers(const Context& context) : context_(context) {}

  // Pings the node, if it is time.
  Health Check(uint32_t node);

  // Its answer is overdue, though it may not count as silent yet.
  bool Slow(uint32_t node) const;

  void Receive(uint32_t node, const messages::Pong& pong);

  // Forgets what a pause or a step of the clock has made stale.
  void Reset();

 private:
  struct Peer {  // Times are in awake time.
    std::optional<Nanos> checked;
    std::optional<Nanos> pinged;
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> ponged;
    Health health = Health::kUnknown;  // As it said.
  };

  const Context& context_;
  std::map<uint32_t, Peer> peers_;
};

}  // namespace needlepoint::stream
