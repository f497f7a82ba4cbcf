// The peers that work on parts of this node's runs.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "stream/context.h"

namespace needlepoint::stream {

// One part at one peer. The peer is free again once this is destroyed.
struct Engagement {
  uint32_t node = 0;
  uint64_t id = 0;
  pipeline::Slices slices = 0;
  Nanos sent = 0;                  // By this node's clock.
  std::optional<Nanos> collected;  // When it was asked for, in awake time.
  std::optional<messages::Part> answer;
};

// A peer has one part from this node at a time, and one a second, which bounds the messages that it
// gets unasked. Its answer comes only against a grant.
class Crew {
 public:
  explicit Crew(const Context& context) : context_(context), members_(context.nodes()) {}

  bool IsFree(uint32_t node) const;

  // Sets the request's id, and sends it to a free node.
  std::shared_ptr<Engagement> Engage(uint32_t node, messages::Delegate request);

  void Collect(const std::shared_ptr<Engagement>& engagement, int64_t grant);
  void Receive(uint32_t node, messages::Part part, size_t bytes);

  // Frees lapsed grants.
  void Tick();

 private:
  struct Member {
    std::weak_ptr<Engagement> engagement;
    std::optional<Nanos> engaged;  // In metered time.
  };
  struct Grant {
    int64_t tuples = 0;
    Nanos awake = 0;
  };

  const Context& context_;
  std::vector<Member> members_;
  std::map<uint64_t, Grant> grants_;  // By engagement.
};

}  // namespace needlepoint::stream
