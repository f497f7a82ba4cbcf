// Split queries for tests, written in the query language.
#pragma once

#include <string>
#include <vector>

#include "bounds/split_query.h"
#include "query/test_queries.h"

namespace needlepoint::bounds {

// Each `reduce` that reads `packets` directly becomes a kReduce leaf; its count must come first.
inline SplitQuery SplitAtReduces(const std::string& body) {
  const std::vector<query::Step> steps = query::CompileBody(body).steps;
  SplitQuery split;
  std::vector<uint32_t> moved_to;
  for (query::Step step : steps) {
    moved_to.push_back(split.steps.size());
    if (step.kind == query::StepKind::kPackets) continue;
    if (!step.inputs.empty() && steps[step.inputs[0]].kind == query::StepKind::kPackets) {
      split.leaves.push_back({.key_count = static_cast<uint32_t>(step.items.size())});
      step = {.kind = query::StepKind::kLeaf,
              .columns = step.columns,
              .limit = std::ssize(split.leaves) - 1};
    }
    for (uint32_t& input : step.inputs) input = moved_to[input];
    split.steps.push_back(step);
  }
  return split;
}

}  // namespace needlepoint::bounds
