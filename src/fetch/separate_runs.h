// Switches that count the same packets cannot be added up. But each one's own count is a lower
// bound, and so is the sum of all the others.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "fetch/query_run.h"

namespace needlepoint::fetch {

using RunFactory = std::function<std::unique_ptr<QueryRun>(const RunSetup&)>;

// Runs the query on each of the switches `apart` by itself, and on the others together, all in the
// same rounds. Each key gets the highest of its lower bounds. Those switches are named as missing.
std::unique_ptr<QueryRun> RunSeparately(const RunSetup& setup, const RunFactory& create,
                                        const std::set<uint32_t>& apart);

}  // namespace needlepoint::fetch
