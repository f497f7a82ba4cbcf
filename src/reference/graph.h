// The steps of many queries in many windows, with each distinct computation once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "reference/groups.h"

namespace needlepoint::reference {

// A step in one window. There is no node for `previous`: it is its input's node a window earlier.
struct Node {
  uint64_t id = 0;
  const query::Step* step = nullptr;
  Window window = 0;  // The latest whose packets it depends on.
  // Where its rows come from, then for a join the node of its JoinIndex. A table lets go of these
  // when it has been filled, which frees whatever nothing else needs.
  std::vector<std::shared_ptr<Node>> inputs;
  std::unique_ptr<GroupCodec> codec;  // For `distinct` and `reduce`.
  std::unique_ptr<Table> table;       // Null if rows only pass through.

  Groups* groups() const { return dynamic_cast<Groups*>(table.get()); }
  bool Unfilled() const { return table != nullptr && !inputs.empty(); }
};

using NodePtr = std::shared_ptr<Node>;

class Graph {
 public:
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
  Pass PassOver(const NodePtr& groups) const;

 private:
  NodePtr Resolve(const query::Query& query, uint32_t index, Window window);
  NodePtr ResolveGroups(const query::Query& query, uint32_t index, Window window,
                        const std::vector<std::string>& leading = {});
  NodePtr ResolveJoin(const query::Query& query, const query::Step& join, Window window);
  NodePtr Collect(const query::Step& step, const NodePtr& rows);

  // `equip` is called if the node is new.
  NodePtr Intern(std::string_view role, const query::Step& step, Window window,
                 std::vector<NodePtr> inputs, const std::function<void(Node&)>& equip = nullptr);

  absl::flat_hash_map<std::string, std::weak_ptr<Node>> nodes_;         // By content.
  absl::flat_hash_map<std::pair<uint32_t, Window>, NodePtr> resolved_;  // In the query being added.
  std::vector<NodePtr> unfilled_;
  uint64_t next_id_ = 0;
};

}  // namespace needlepoint::reference
