// The queries of a scenario, and their changes.
//
// Each drawn query fills a slot, which fixes its kind, IP version and role. Changes come in threes
// that go round the slots: replace one query, remove another, and add a new one in its slot. So
// the mix never shifts, and the queries of any window follow from its number alone.
#pragma once

#include <string>
#include <vector>

#include "traffic/benign_model.h"
#include "traffic/scenario.h"

namespace needlepoint::traffic {

struct DrawnQuery {
  std::string name;
  Kind kind = Kind::kNewTcpConnections;
  Scope scope;
  int64_t threshold = 0;
  bool report = false;
  int64_t revision = 0;  // How often its slot's query has been replaced.
};

// Thread-safe. Windows count from the scenario's first.
class QuerySet {
 public:
  explicit QuerySet(const Network& network);

  std::vector<DrawnQuery> Initial() const;
  DrawnQuery Listed(uint32_t index) const;
  std::vector<QueryChange> ChangesAt(int64_t window) const;

  // The kinds of the drawn queries, in a random order.
  const std::vector<Kind>& kinds() const { return kinds_; }

  // A query of one of kinds() that runs in window `first`; if possible, an alert that is not
  // changed until `last`.
  DrawnQuery DrawTarget(Kind kind, int64_t first, int64_t last, Random& random) const;

  // The query that looks up a limit, as it is for one customer.
  DrawnQuery Limit(uint32_t index, const Scope& scope) const;
  std::string CustomersTable() const;
  std::string LookupQueries() const;  // One for each limit.

  // With the constants that they use.
  std::string Source(const std::vector<DrawnQuery>& queries) const;

 private:
  struct Slot {
    Kind kind;
    uint32_t turn = 0;  // Its place in the round of changes.
    bool network_wide = false;
    bool v6 = false;
    bool report = false;
  };

  enum Step : uint8_t { kReplace, kRemove, kAdd, kSteps };

  int64_t ChangesUntil(int64_t window) const;
  uint32_t TurnOf(int64_t change) const;
  int64_t Times(Step step, const Slot& slot, int64_t changes) const;

  // The slot's query, or its last one if it is empty, after so many changes in all.
  DrawnQuery Draw(uint32_t slot_index, int64_t changes) const;
  int64_t AlertThreshold(Kind kind, const Scope& scope, Random& random) const;

  const Network& network_;
  BenignModel model_;
  std::vector<Kind> kinds_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> slot_by_turn_;
};

}  // namespace needlepoint::traffic
