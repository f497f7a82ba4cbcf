// Which version of which query answers in which window.
#pragma once

#include <functional>
#include <map>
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

// The version in each of a run's results, by query name and window.
using Answered = std::map<std::string, std::map<Window, int64_t>>;

// Moves each change after the run's first window to where the results show that it took effect, if
// that is at most `max_delay` windows later. Returns how many it moved.
int64_t DelayAsRun(const Answered& answered, Timeline::Stretch run, int64_t max_delay,
                   std::vector<Submission>& submissions);

}  // namespace needlepoint::reference
