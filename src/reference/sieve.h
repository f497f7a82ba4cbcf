// Rules out the keys that cannot pass a threshold, so that only the others need groups.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "reference/key_cells.h"
#include "reference/rounds.h"

namespace needlepoint::reference {

// Filled in up to three rounds, each a reading of the grouping step's input that adds a key filter.
// Once the last has ended, a key that does not pass every key filter is either at most at the
// lowest threshold, or settled.
class Sieve : public Table {
 public:
  // The first round is the reading that fills `cells`, which must last until the last has ended.
  // The query must outlive the sieve.
  Sieve(const query::Query& query, Thresholded thresholded, const KeyCells& cells)
      : state_{query, std::move(thresholded)}, cells_(cells) {}

  // Makes it hold for another threshold on the same cells, before the first round has ended. Either
  // both have `only_tests`, or neither.
  void AlsoServe(const Thresholded& other);

  std::unique_ptr<Consumer> NewWriter(const Scope& input) override {
    return round_ != nullptr ? round_->NewWriter(input) : nullptr;
  }

  // Once every writer has flushed.
  void EndRound();

  // An estimate of the memory that a `distinct` of the keys that still pass would take.
  size_t DistinctBytes() const;

  // For when that is too much. False if no further round can help.
  bool StartRound(size_t bytes);

  std::span<const KeyFilter> key_filters() const { return state_.key_filters; }

  // Rows of the `reduce` that pass one of its thresholds. Each has a lower bound for its count, on
  // which every test in the queries comes out as it does on the true count.
  std::vector<query::Row> SettledOver(int64_t threshold) const;

 private:
  // Whether keys are so many that most cells say little about any of them.
  bool AreCellsCrowded() const;

  SieveState state_;
  const KeyCells& cells_;
  std::unique_ptr<Round> round_;
  bool has_settled_ = false;
};

}  // namespace needlepoint::reference
