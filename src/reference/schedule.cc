#include "reference/schedule.h"

#include <algorithm>
#include <map>

#include "base/wire.h"

namespace needlepoint::reference {
namespace {

bool MeanTheSame(const query::Query& a, const query::Query& b) {
  return wire::Encode(a.steps, a.labels) == wire::Encode(b.steps, b.labels);
}

// The last window before a submission with another meaning takes the place of `current`.
Window LastWindow(std::vector<Submission>::const_iterator current,
                  std::vector<Submission>::const_iterator end) {
  const auto next = std::find_if(current, end, [&](const Submission& later) {
    return later.name == current->name &&
           !(later.query && MeanTheSame(*later.query, *current->query));
  });
  return next == end ? kNever : next->window - 1;
}

}  // namespace

std::vector<Assignment> Schedule(const std::vector<Submission>& submissions,
                                 const std::function<bool(const Assignment&)>& admitted) {
  struct History {
    int64_t version = 0;
    std::optional<size_t> running;  // Into `assignments`.
  };
  std::map<std::string, History> histories;
  std::vector<Assignment> assignments;
  for (auto each = submissions.begin(); each != submissions.end(); ++each) {
    History& history = histories[each->name];
    std::optional<size_t> successor;
    if (each->query) {
      if (history.running && MeanTheSame(assignments[*history.running].query, *each->query))
        continue;
      Assignment& added = assignments.emplace_back(Assignment{
          *each->query, history.version + 1, {each->window, LastWindow(each, submissions.end())}});
      // One that is superseded before its first window leaves no result to tell by.
      added.refused = admitted && added.windows.first <= added.windows.last && !admitted(added);
      if (added.refused) continue;
      added.windows.last = kNever;
      ++history.version;
      successor = assignments.size() - 1;
    }
    if (history.running) assignments[*history.running].windows.last = each->window - 1;
    history.running = successor;
  }
  return assignments;
}

}  // namespace needlepoint::reference
