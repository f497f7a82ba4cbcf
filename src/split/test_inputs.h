// Queries and traffic for this folder's tests.
#pragma once

#include <string>

#include "query/test_queries.h"
#include "traffic/scenario.h"

namespace needlepoint::split {

using query::CompileBody;
using query::CompileText;

// Four switches and four customers, with 3 s windows. `more` is appended to the scenario's text.
inline std::shared_ptr<const traffic::Scenario> SmallScenario(int packets_per_second, int windows,
                                                              const std::string& more = "",
                                                              int seed = 1) {
  return Must(traffic::Scenario::Parse(fmt::format(R"(
    seed = {}
    windows = {}
    training_windows = 1
    [network]
    switches = 4
    sites = 2
    packets_per_second = {}
    rare_packets_per_second = 20
    destinations = 20_000
    sources = 50_000
    customers = 4
    nested_customers = 1
    {})",
                                                   seed, windows, packets_per_second, more),
                                       "test.toml"));
}

}  // namespace needlepoint::split
