// Decides how queries are split, laid out in the switches and spread over stream nodes.
#pragma once

#include <memory>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "allocate/allocation.h"
#include "allocate/cpu_prices.h"
#include "config/config.h"
#include "fetch/query_run.h"
#include "packet/source.h"

namespace needlepoint::allocate {

struct Draft;

struct Change {
  std::string name;
  std::optional<query::Query> query;  // None removes it.
  int64_t windows = 0;                // Above 0: expires after so many results.
  int64_t last_version = 0;           // The highest that the name ever had.
  Window not_before = 0;  // Results change no earlier, though the plan may start earlier.
  std::shared_ptr<const Draft> draft;  // From a Decision on the same change, if there was one.
  Timeline timeline;          // The windows that a replay skips do not count towards `windows`.
  std::stop_token abandoned;  // Once it is set, Admit soon returns a decision that is of no use.
  // The names of the labels that tokens are limited to. If they are not known, any may be.
  std::optional<std::set<std::string>> token_labels;
  std::optional<CpuUse> cpu;  // Without it, the query's CPU time is not priced.
};

struct Verdict {
  enum class Kind : uint8_t { kAdmitted, kCoarse, kUnchanged, kRemoved, kRefused, kNotFound };
  std::string name;
  Kind kind = Kind::kAdmitted;
  int64_t version = 0;
  Window first_window = 0;  // For a removal, the first window without a result.
  std::string why;          // Coarse or refused: the limit that it hit, and what would fit.
};

struct Decision {
  Allocation plan;
  std::vector<Verdict> verdicts;  // One for each change.
  std::vector<std::shared_ptr<const Draft>>
      drafts;  // The same, from Admit; null if it priced none.
};

// Holds only measurements, from training and from live usage: any planner can carry on from any
// plan. No I/O. Thread-safe, so that a slow Replan can run beside Admit.
class Planner {
 public:
  // `training` may be empty.
  static std::unique_ptr<Planner> Create(const Config& config, const Topology& topology,
                                         TrafficSample training);
  virtual ~Planner() = default;

  // The first plan. Nothing came before `from`, so queries that use `previous` answer at once.
  virtual Decision Start(const std::vector<query::Query>& queries, Window from,
                         uint64_t secret) = 0;

  // The same for other members than those that it was created with.
  virtual Decision StartWith(const plan::Members& members, const std::vector<query::Query>& queries,
                             Window from, uint64_t secret) = 0;

  // The plan's queries, laid out for these members from `from`. Fails if one cannot go on.
  virtual absl::StatusOr<Allocation> ChangeMembers(Allocation plan, plan::Members members,
                                                   Window from) = 0;

  // A plan of this release with the queries of an earlier one's, each in the form and with the room
  // that it had. It needs no program. Fails if one cannot go on like that.
  virtual absl::StatusOr<Allocation> Resume(Allocation former) = 0;

  // Applies changes in order, quickly if they have drafts, to take effect at `from`, which is not
  // before current.from. Leaves running queries their guarantees, and drops those that have ended.
  virtual Decision Admit(const Allocation& current, const std::vector<Change>& changes,
                         Window from) = 0;

  virtual void Observe(const std::string& name, int64_t version, Window window,
                       const fetch::Usage& usage) = 0;

  // A better layout of the same queries, if live usage or freed room calls for one. The caller sets
  // its `from`.
  virtual std::optional<Allocation> Replan(const Allocation& current) = 0;

  // The split, the stages, the levels and the expected tuples, for a person.
  virtual std::string Explain(const Allocation& plan, const AllocatedQuery& query) = 0;
};

}  // namespace needlepoint::allocate
