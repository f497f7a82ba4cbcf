#include "reference/graph.h"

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

}  // namespace

NodePtr Graph::AddOutput(const query::Query& query, Window window) {
  const query::Step& last = query.steps.back();
  const NodePtr rows = Resolve(query, query.steps.size() - 1, window);
  resolved_.clear();
  return Intern("output", last, rows->window, {rows},
                [&] { return std::make_unique<RowList>(last.columns, nullptr); });
}

NodePtr Graph::Resolve(const query::Query& query, uint32_t index, Window window) {
  const query::Step& step = query.steps[index];
  if (step.kind == StepKind::kPrevious) return Resolve(query, step.inputs[0], window - 1);
  if (step.kind == StepKind::kPackets) return Intern("packets", step, window, {});
  if (const auto found = resolved_.find({index, window}); found != resolved_.end()) {
    return found->second;
  }

  const NodePtr input = Resolve(query, step.inputs[0], window);
  NodePtr node;
  if (step.kind == StepKind::kFilter || step.kind == StepKind::kMap) {
    node = Intern("step", step, input->window, {input});
  } else if (step.kind == StepKind::kDistinct || step.kind == StepKind::kReduce) {
    node = Intern("step", step, input->window, {input},
                  [&] { return std::make_unique<Groups>(step); });
  } else if (step.kind == StepKind::kTop) {
    node = Intern("step", step, input->window, {input},
                  [&] { return std::make_unique<RowList>(step.columns, &step); });
  } else {
    NP_CHECK(step.inputs.size() == 2);
    const NodePtr right = Resolve(query, step.inputs[1], window);
    const NodePtr right_index = Intern("index", step, right->window, {right}, [&] {
      return std::make_unique<JoinIndex>(step, query.steps[step.inputs[1]].columns);
    });
    node = Intern("step", step, std::max(input->window, right->window), {input, right_index});
  }
  return resolved_[{index, window}] = node;
}

NodePtr Graph::Intern(std::string_view role, const query::Step& step, Window window,
                      std::vector<NodePtr> inputs,
                      const std::function<std::unique_ptr<Table>()>& make_table) {
  std::string content = wire::Encode(std::string(role), window, step.kind, step.condition,
                                     step.items, step.aggregates, step.on, step.limit);
  for (const NodePtr& input : inputs) content += fmt::format(" {}", input->id);
  std::weak_ptr<Node>& known = nodes_[content];
  if (NodePtr node = known.lock()) return node;

  auto node = std::make_shared<Node>(Node{next_id_++, &step, window, std::move(inputs)});
  if (make_table) {
    node->table = make_table();
    unfilled_.push_back(node);
  }
  known = node;
  return node;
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
