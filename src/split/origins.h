// `switch` and `site` are the same for every packet at a switch, so a table need not hold them.
#pragma once

#include "split/split.h"

namespace needlepoint::split {

// Takes them out of each leaf's table and leaves them to its readers; see Leaf::origins.
void LeaveOriginsToReaders(Split& split);

}  // namespace needlepoint::split
