#include "reference/graph.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/wire.h"

namespace needlepoint::reference {
namespace {

using query::StepKind;

// The node that a table's rows start from, or null while a table on the way is unfilled.
NodePtr ReadySource(const Node& target) {
  NodePtr node = target.inputs[0];
  for (; !node->inputs.empty(); node = node->inputs[0]) {
    if (node->Unfilled() || (node->inputs.size() == 2 && node->inputs[1]->Unfilled()))
      return nullptr;
  }
  return node;
}

// The table or the packets that a node's rows come from: itself, if it is either.
Node& Origin(Node& node) {
  Node* origin = &node;
  while (origin->table == nullptr && !origin->inputs.empty()) origin = origin->inputs[0].get();
  return *origin;
}

// The columns of a `distinct` that the `reduce` directly after it takes as keys, unchanged.
std::vector<std::string> KeysFromDistinct(const query::Query& query, const query::Step& step) {
  std::vector<std::string> names;
  if (step.kind != StepKind::kReduce || query.steps[step.inputs[0]].kind != StepKind::kDistinct) {
    return names;
  }
  for (const query::Item& item : step.items) {
    if (item.expr.op == query::Op::kColumn) names.push_back(item.expr.column);
  }
  return names;
}

std::vector<std::string> ColumnNames(const query::Step& step) {
  std::vector<std::string> names;
  std::ranges::transform(step.columns, std::back_inserter(names), &query::Column::name);
  return names;
}

}  // namespace

NodePtr Graph::AddOutput(const query::Query& query, Window window) {
  const NodePtr rows = Resolve(query, query.steps.size() - 1, window);
  resolved_.clear();
  return Collect(query.steps.back(), rows);
}

NodePtr Graph::Collect(const query::Step& step, const NodePtr& rows) {
  return Intern("rows", step, rows->window, {rows},
                [&](Node& node) { node.table = std::make_unique<RowList>(step.columns, nullptr); });
}

NodePtr Graph::Resolve(const query::Query& query, uint32_t index, Window window) {
  const query::Step& step = query.steps[index];
  if (step.kind == StepKind::kPrevious) return Resolve(query, step.inputs[0], window - 1);
  if (step.kind == StepKind::kPackets) return Intern("packets", step, window, {});
  if (step.kind == StepKind::kRows) {
    return Intern("listed", step, window, {}, [&](Node& node) {
      auto rows = std::make_unique<RowList>(step.columns, nullptr);
      if (window >= first_) rows->Append(query::ListedRows(step));
      node.table = std::move(rows);
    });
  }
  if (step.kind == StepKind::kEarlier) {
    // It depends on when its version began, so no two share it.
    return Intern(fmt::format("earlier {}", fmt::ptr(&step)), step, window, {}, [&](Node& node) {
      auto rows = std::make_unique<RowList>(step.columns, nullptr);
      rows->Append(earlier_(step, window));
      node.table = std::move(rows);
    });
  }
  if (const auto found = resolved_.find({index, window}); found != resolved_.end()) {
    return found->second;
  }

  NodePtr node;
  if (step.inputs.size() == 2) {
    node = ResolveJoin(query, step, window);
  } else if (step.kind == StepKind::kDistinct || step.kind == StepKind::kReduce) {
    node = ResolveGroups(query, index, window);
  } else if (const auto thresholded = FindThresholded(query, index); thresholded && sieves_) {
    node = ResolveSieved(query, step, *thresholded, window);
  } else {
    const NodePtr input = Resolve(query, step.inputs[0], window);
    node = Intern("step", step, input->window, {input}, [&](Node& made) {
      if (step.kind == StepKind::kTop) made.table = std::make_unique<RowList>(step.columns, &step);
    });
  }
  return resolved_[{index, window}] = node;
}

// A `distinct` is split into parts by the keys of the `reduce` after it. That one then needs no
// table, as it can finish one part at a time.
NodePtr Graph::ResolveGroups(const query::Query& query, uint32_t index, Window window,
                             const NodePtr& gate, const std::vector<std::string>& leading) {
  const query::Step& step = query.steps[index];
  const std::vector<std::string> keys = KeysFromDistinct(query, step);
  NodePtr input = keys.empty() ? gate : ResolveGroups(query, step.inputs[0], window, gate, keys);
  if (input == nullptr) input = Resolve(query, step.inputs[0], window);
  NodePtr groups = Intern(wire::Encode(leading), step, input->window, {input}, [&](Node& node) {
    node.codec = std::make_unique<GroupCodec>(query, index, leading, node.id);
    if (keys.empty()) node.table = std::make_unique<Groups>(*node.codec);
  });
  const std::vector<std::string> names = ColumnNames(step);
  if (names == ColumnNames(*groups->step)) return groups;
  return Intern("names" + wire::Encode(names), step, groups->window, {groups},
                [](Node& node) { node.renames = true; });
}

NodePtr Graph::ResolveSieve(const query::Query& query, const Thresholded& thresholded,
                            Window window) {
  const query::Step& grouping = query.steps[thresholded.grouping];
  const NodePtr packets = Resolve(query, grouping.inputs[0], window);
  const NodePtr cells = Intern("cells" + wire::Encode(thresholded.keys, thresholded.weight),
                               grouping, packets->window, {packets}, [&](Node& node) {
                                 node.table = std::make_unique<KeyCells>(grouping, thresholded);
                               });
  // Queries that differ only in their thresholds share the sieve, and so the groups behind it.
  const char* role = thresholded.only_tests.empty() ? "sieve" : "settling sieve";
  NodePtr sieve = Intern(role, grouping, packets->window, {packets, cells}, [&](Node& node) {
    node.table =
        std::make_unique<Sieve>(query, thresholded, dynamic_cast<KeyCells&>(*cells->table));
  });
  sieve->sieve()->AlsoServe(thresholded);
  return sieve;
}

NodePtr Graph::Gate(const query::Step& grouping, const NodePtr& packets, const NodePtr& sieve,
                    const std::vector<query::Item>& keys, bool right_side) {
  const std::string role = "gate" + wire::Encode(keys, right_side);
  const Window window = std::max(packets->window, sieve->window);
  return Intern(role, grouping, window, {packets, sieve}, [&](Node& node) {
    node.gate_keys = keys;
    node.gates_right_side = right_side;
  });
}

// The usual steps, for the keys that pass the sieve, and then its settled rows.
NodePtr Graph::ResolveSieved(const query::Query& query, const query::Step& filter,
                             const Thresholded& thresholded, Window window) {
  const query::Step& grouping = query.steps[thresholded.grouping];
  const NodePtr sieve = ResolveSieve(query, thresholded, window);
  const NodePtr gate =
      Gate(grouping, Resolve(query, grouping.inputs[0], window), sieve, thresholded.keys, false);
  const NodePtr groups = ResolveGroups(query, thresholded.reduce, window, gate);
  const NodePtr passed = Intern("step", filter, groups->window, {groups});
  return Intern("rows", filter, passed->window, {passed, sieve}, [&](Node& node) {
    node.table = std::make_unique<RowList>(filter.columns, nullptr);
    node.threshold = thresholded.threshold;
  });
}

// A key that cannot be on the left of a join need not be on its right.
NodePtr Graph::ResolveRightSide(const query::Query& query, const query::Step& join, Window window) {
  const std::optional<Thresholded> left = FindThresholded(query, join.inputs[0]);
  const std::vector<query::Item> keys =
      sieves_ && left ? KeysOnRight(query, join, *left) : std::vector<query::Item>();
  if (keys.empty()) return Resolve(query, join.inputs[1], window);
  const query::Step& reduce = query.steps[join.inputs[1]];
  const NodePtr packets = Resolve(query, reduce.inputs[0], window);
  return ResolveGroups(query, join.inputs[1], window,
                       Gate(reduce, packets, ResolveSieve(query, *left, window), keys, true));
}

NodePtr Graph::ResolveJoin(const query::Query& query, const query::Step& join, Window window) {
  NodePtr left = Resolve(query, join.inputs[0], window);
  // Groups are read as soon as they are filled, when the right side may not be ready.
  if (Origin(*left).groups() != nullptr) left = Collect(query.steps[join.inputs[0]], left);
  const NodePtr right = ResolveRightSide(query, join, window);
  const NodePtr index = Intern("index", join, right->window, {right}, [&](Node& node) {
    node.table = std::make_unique<JoinIndex>(join, query.steps[join.inputs[1]].columns);
  });
  return Intern("step", join, std::max(left->window, right->window), {left, index});
}

NodePtr Graph::Intern(std::string_view role, const query::Step& step, Window window,
                      std::vector<NodePtr> inputs, const std::function<void(Node&)>& equip) {
  std::vector<query::Aggregate> aggregates = step.aggregates;
  for (query::Aggregate& each : aggregates) each.name.clear();
  std::string content = wire::Encode(std::string(role), window, step.kind, step.condition,
                                     step.items, aggregates, step.on, step.limit);
  for (const NodePtr& input : inputs) content += fmt::format(" {}", input->id);
  std::weak_ptr<Node>& known = nodes_[content];
  if (NodePtr node = known.lock()) return node;

  auto node = std::make_shared<Node>(Node{next_id_++, &step, window, std::move(inputs)});
  if (equip) equip(*node);
  if (node->table != nullptr) unfilled_.push_back(node);
  if (node->Unfilled()) {
    Node& origin = Origin(*node->inputs[0]);
    if (origin.groups() != nullptr) origin.readers.push_back(node);
  }
  known = node;
  return node;
}

Graph::Pass Graph::PassOver(const NodePtr& groups) {
  Pass pass = {groups};
  for (const std::weak_ptr<Node>& reader : groups->readers) {
    if (NodePtr target = reader.lock(); target && target->Unfilled())
      pass.targets.push_back(target);
  }
  return pass;
}

std::vector<Graph::Pass> Graph::NextPasses(Window window) {
  std::erase_if(unfilled_, [](const NodePtr& node) { return !node->Unfilled(); });
  std::map<uint64_t, Pass> over_tables;
  std::map<Window, Pass> over_packets;
  for (const NodePtr& target : unfilled_) {
    const NodePtr source = target->window <= window ? ReadySource(*target) : nullptr;
    if (source == nullptr) continue;
    Pass& pass = source->table ? over_tables[source->id] : over_packets[source->window];
    pass.source = source;
    pass.targets.push_back(target);
  }

  // Packets are dear to read, so their pass waits until as many tables as possible can join it.
  std::vector<Pass> passes;
  passes.reserve(over_tables.size());
  for (auto& [id, pass] : over_tables) passes.push_back(std::move(pass));
  if (passes.empty() && !over_packets.empty()) passes.push_back(over_packets.begin()->second);
  if (passes.empty())
    absl::erase_if(nodes_, [](const auto& node) { return node.second.expired(); });
  return passes;
}

}  // namespace needlepoint::reference
