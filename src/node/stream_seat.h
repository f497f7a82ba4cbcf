// Which id a stream node has. Its place in its own cluster file is only a first guess, as hosts'
// files can differ. Its address decides.
#pragma once

#include <string>
#include <vector>

#include "plan/members.h"

namespace needlepoint::node {

// Whether the plan gives `id` to a member at another address.
bool IsTakenByAnother(const std::vector<plan::Member>& streams, uint32_t id,
                      const std::string& address);

// The id for the node at `address` that runs as `id`. `may_move` says that the member which has
// that id, if another has, is gone, so that this node can take its place.
uint32_t ChooseStreamId(const std::vector<plan::Member>& streams, uint32_t id,
                        const std::string& address, bool may_move);

}  // namespace needlepoint::node
