// Which version of which query answers in which window.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "reference/evaluator.h"

namespace needlepoint::reference {

struct Submission {
  Window window = 0;  // The first whose result follows it.
  std::string name;
  std::optional<query::Query> query;  // None removes the query.
};

// `submissions` are in window order. One that changes nothing is ignored; otherwise the version
// rises. An assignment that `admitted` declines is kept, marked as refused, and leaves the version
// before it running.
std::vector<Assignment> Schedule(const std::vector<Submission>& submissions,
                                 const std::function<bool(const Assignment&)>& admitted = nullptr);

}  // namespace needlepoint::reference
