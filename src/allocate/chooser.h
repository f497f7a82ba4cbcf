// Decides which candidate of each query runs, within the switches' limits and the stream budget.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "allocate/sizing.h"
#include "allocate/solver.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

using Candidates = std::vector<AllocatedQuery>;  // Of one query, best first.

// A coarse query that could be coarser still leaves budget for this many like it.
inline constexpr int64_t kCoarseNewcomers = 8;

struct Choice {
  std::optional<size_t> candidate;  // None fits.
  std::string why;                  // What stopped the first candidate, if something did.

  void NoteObstacle(const absl::Status& status) {
    if (why.empty()) why = std::string(status.message());
  }
};

// The deepest cut that a newcomer may be admitted whole at.
uint8_t FairCut(const Allocation& plan);

// Whether it takes no more than a fair share of what is left for so many coarse queries.
bool IsModest(const AllocatedQuery& candidate, int64_t left, int64_t among, const Config& config);

double WorthOf(const AllocatedQuery& candidate);

// Its parts of the budget and of the registers, as either may run out first, for what it is worth.
double CostOf(const AllocatedQuery& candidate, const Network& network);

class Chooser {
 public:
  Chooser(const Training& training, const Network& network)
      : training_(training), network_(network) {}

  // Whether the budget has the reservations of the queries from `first_new` on, and the switches
  // the room of all at `cut`.
  absl::Status Fits(const std::vector<AllocatedQuery>& queries, size_t first_new,
                    uint8_t cut) const;

  // Adds a candidate of as many of the queries as it can to `running`, whole ones first.
  std::vector<Choice> AddMany(const std::vector<Candidates>& queries,
                              std::vector<AllocatedQuery>& running) const;

 private:
  struct Wish {
    size_t query;
    size_t candidate;
  };
  struct Progress {
    const std::vector<Candidates>& queries;
    std::vector<AllocatedQuery>& running;
    std::vector<Choice> choices;
    int tries_left;
    bool room_for_all;  // At their coarsest. If so, those that still wait keep that room.
    bool short_of_tuples = false;  // For the equal cuts that were tried.
  };

  Problem Price(const std::vector<Candidates>& queries,
                const std::vector<AllocatedQuery>& running) const;
  size_t AddEvenly(Progress& progress) const;
  void AddRest(size_t first, bool solve, Progress& progress) const;
  void AddSolved(Progress& progress) const;
  absl::Status AddAll(std::span<const Wish> wishes, Progress& progress) const;
  void AddWhatFits(std::span<const Wish> wishes, Progress& progress) const;

  const Training& training_;
  const Network& network_;
};

}  // namespace needlepoint::allocate
