// The steps of many queries in many windows, with each distinct computation once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "reference/groups.h"
#include "reference/sieve.h"

namespace needlepoint::reference {

// A step in one window. There is no node for `previous`: it is its input's node a window earlier.
struct Node {
  uint64_t id = 0;
  const query::Step* step = nullptr;
  Window window = 0;  // The latest whose packets it depends on.
  // Where its rows come from, then the node of a join's JoinIndex, of a Sieve's KeyCells, or of the
  // Sieve that a gate applies or whose settled rows a RowList adds. A table lets go of these when
  // it has been filled, which frees whatever nothing else needs.
  std::vector<std::shared_ptr<Node>> inputs;
  std::unique_ptr<GroupCodec> codec;  // For `distinct` and `reduce`.
  std::unique_ptr<Table> table;       // Null if rows only pass through.
  // Of Groups: the tables that their rows go to.
  std::vector<std::weak_ptr<Node>> readers;

  // A gate passes on the packets whose keys pass its sieve. For the right side of a join it applies
  // only the first key filter, which the settled keys pass too.
  std::vector<query::Item> gate_keys;
  bool gates_right_side = false;

  // Its input is the same `reduce`, from a query that has other names for the aggregates.
  bool renames = false;

  int64_t threshold = 0;  // For a RowList that adds settled rows: they must be over this.

  bool IsGate() const { return !gate_keys.empty(); }
  std::span<const KeyFilter> GateKeyFilters() const {
    const std::span<const KeyFilter> all = inputs[1]->sieve()->key_filters();
    return gates_right_side ? all.first(1) : all;
  }
  Sieve* sieve() const { return dynamic_cast<Sieve*>(table.get()); }
  Groups* groups() const { return dynamic_cast<Groups*>(table.get()); }
  bool Unfilled() const { return table != nullptr && !inputs.empty(); }
};

using NodePtr = std::shared_ptr<Node>;

class Graph {
 public:
  // What a kEarlier step gives in a window.
  using EarlierRows = std::function<std::vector<query::Row>(const query::Step&, Window)>;

  // Nothing has rows before window `first`.
  Graph(bool sieves, Window first, EarlierRows earlier)
      : sieves_(sieves), first_(first), earlier_(std::move(earlier)) {}

  // A node whose table is a RowList of the query's answer. The query must outlive the graph.
  NodePtr AddOutput(const query::Query& query, Window window);

  // Tables that can be filled now, by one scan of `source`: a table, or a window's packets.
  struct Pass {
    NodePtr source;
    std::vector<NodePtr> targets;
  };

  // Empty once every table that depends on no window after `window` has been filled.
  std::vector<Pass> NextPasses(Window window);

  // Every table that reads from these Groups. No join lies on the way, so none has to wait.
  static Pass PassOver(const NodePtr& groups);

 private:
  NodePtr Resolve(const query::Query& query, uint32_t index, Window window);
  // `gate`, if any, takes the place of the input of the first step that groups.
  NodePtr ResolveGroups(const query::Query& query, uint32_t index, Window window,
                        const NodePtr& gate = nullptr,
                        const std::vector<std::string>& leading = {});
  NodePtr ResolveSieve(const query::Query& query, const Thresholded& thresholded, Window window);
  NodePtr ResolveSieved(const query::Query& query, const query::Step& filter,
                        const Thresholded& thresholded, Window window);
  NodePtr ResolveRightSide(const query::Query& query, const query::Step& join, Window window);
  NodePtr ResolveJoin(const query::Query& query, const query::Step& join, Window window);
  NodePtr Gate(const query::Step& grouping, const NodePtr& packets, const NodePtr& sieve,
               const std::vector<query::Item>& keys, bool right_side);
  NodePtr Collect(const query::Step& step, const NodePtr& rows);

  // `equip` is called if the node is new. The names of aggregates do not make it so.
  NodePtr Intern(std::string_view role, const query::Step& step, Window window,
                 std::vector<NodePtr> inputs, const std::function<void(Node&)>& equip = nullptr);

  const bool sieves_;
  const Window first_;
  const EarlierRows earlier_;
  absl::flat_hash_map<std::string, std::weak_ptr<Node>> nodes_;         // By content.
  absl::flat_hash_map<std::pair<uint32_t, Window>, NodePtr> resolved_;  // In the query being added.
  std::vector<NodePtr> unfilled_;
  uint64_t next_id_ = 0;
};

}  // namespace needlepoint::reference
