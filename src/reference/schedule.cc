#include "reference/schedule.h"

#include <algorithm>
#include <map>

#include "base/wire.h"
#include "reference/past.h"

namespace needlepoint::reference {
namespace {

bool MeanTheSame(const query::Query& a, const query::Query& b) {
  return wire::Encode(a.steps, a.labels, a.every) == wire::Encode(b.steps, b.labels, b.every);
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

// Where a change that was due in `due.first` took effect, if it did so by `due.last`. `before` is
// the version that it ends, or 0.
std::optional<Window> FindEffect(const Submission& change, int64_t before,
                                 const std::map<Window, int64_t>& versions, Timeline::Stretch due) {
  Window after_old = due.first;
  for (auto each = versions.lower_bound(due.first);
       each != versions.end() && each->first <= due.last; ++each) {
    if (each->second > before) return change.query ? each->first : after_old;
    after_old = each->first + 1;
  }
  return change.query || after_old > due.last ? std::nullopt : std::optional(after_old);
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
  LinkVersions(assignments);
  return assignments;
}

int64_t DelayAsRun(const Answered& answered, Timeline::Stretch run, int64_t max_delay,
                   std::vector<Submission>& submissions) {
  const std::map<Window, int64_t> none;
  std::map<std::string, Window> latest;  // Changes to one query take effect in order.
  int64_t moved = 0;
  for (Submission& change : submissions) {
    if (change.window <= run.first) continue;
    const auto found = answered.find(change.name);
    const auto& versions = found == answered.end() ? none : found->second;
    const Window earliest = std::max(change.window, latest[change.name]);
    const auto next = versions.lower_bound(earliest);
    const int64_t before = next == versions.begin() ? 0 : std::prev(next)->second;
    const Window deadline = change.window + max_delay;
    // The run may end before a change has had its time.
    const Window window = FindEffect(change, before, versions, {earliest, deadline})
                              .value_or(deadline > run.last ? run.last + 1 : earliest);
    moved += window > change.window ? 1 : 0;
    latest[change.name] = change.window = window;
  }
  std::ranges::stable_sort(submissions, {}, &Submission::window);
  return moved;
}

}  // namespace needlepoint::reference
