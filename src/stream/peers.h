// What this node knows of the other stream nodes, from pinging them.
#pragma once

#include <optional>
#include <vector>

#include "stream/context.h"

namespace needlepoint::stream {

class Peers {
 public:
  enum class Health : uint8_t { kUnknown, kAble, kUnable, kSilent };

  // The most messages that a node gets from its peers in a second without having granted them.
  static int64_t MessagesPerSecond(const Timing& timing, int64_t nodes);

  explicit Peers(const Context& context) : context_(context), peers_(context.nodes()) {}

  // Pings the node, if it is time.
  Health Check(uint32_t node);

  // Its answer is overdue, though it may not count as silent yet.
  bool Slow(uint32_t node) const;

  // The node's answer to a ping that left at `time` or later, by this node's clock; or null.
  const messages::Pong* PongSince(uint32_t node, Nanos time) const;

  void Receive(uint32_t node, const messages::Pong& pong);

  // Forgets what a pause or a step of the clock has made stale.
  void Reset();

 private:
  struct Peer {  // Times are in awake time.
    std::optional<Nanos> checked;
    std::optional<Nanos> pinged;
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> ponged;
    messages::Pong pong;
  };

  const Context& context_;
  std::vector<Peer> peers_;
};

}  // namespace needlepoint::stream
