// What this node knows of the other stream nodes, from pinging them.
#pragma once

#include <map>
#include <optional>

#include "stream/context.h"
#include "stream/links.h"

namespace needlepoint::stream {

// Only a few nodes may ping any one, however large the cluster: the next in line for its queries,
// those just after it in every line, and those that may ask it about switches.
class Peers {
 public:
  enum class Health : uint8_t { kUnknown, kAble, kLacksStore, kCutOff, kSilent };

  Peers(const Context& context, Links& links) : context_(context), links_(links) {}

  void SetOwnedQueries(int64_t count) { owned_queries_ = count; }
  // The most pings, and pongs that it has not granted, that this node gets in a second.
  int64_t MessagesPerSecond() const;

  // Pings the node, if it is time.
  Health Check(uint32_t node);
  Health HealthOf(uint32_t node) const;

  // For how long this node's slow links would explain that another hears nothing.
  Nanos QueueAllowance() const { return 4 * links_.usual_lag(); }
  // After Check. It says that it is cut off, but for no longer than that.
  bool MayOnlyQueue(uint32_t node) const;

  // For how long it has owed an answer.
  Nanos Silence(uint32_t node) const;

  // Those of the nodes just before this one in every line that do not answer or, if this one is
  // `able`, are not. It pings as many as it takes to find a few others, each of those once a
  // window.
  std::vector<uint32_t> FailedPredecessors(bool able);

  // If any switch does not answer this node, pings a few others to learn if it answers them. All
  // but one change until one says so: a node's neighbours often share its faults.
  void AskAround();

  void Receive(uint32_t node, const protocol::Pong& pong);
  void NotePing(uint32_t node) { peers_[node].stirred = context_.clock.Awake(); }

  // Forgets what a pause or a step of the clock has made stale.
  void Reset();

 private:
  struct Peer {  // Times are in awake time.
    std::optional<Nanos> checked;
    std::optional<Nanos> pinged;
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> ponged;
    // It last showed that it runs: by a ping, or by a pong with another time, which is no answer.
    Nanos stirred = 0;
    Health health = Health::kUnknown;  // As it said.
    Nanos since = 0;                   // When it first said so.
  };

  int64_t MostPingers() const;
  bool MakeRoomForPong();

  const Context& context_;
  Links& links_;
  int64_t owned_queries_ = 0;
  SlidingSum ungranted_pongs_;
  std::map<uint32_t, Peer> peers_;
  size_t first_asked_ = 0;  // About switches. Counted from the next node.
  Nanos asked_since_ = 0;   // In awake time.
};

}  // namespace needlepoint::stream
