// Builds the steps of a query that a rewrite gives.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "split/chain.h"

namespace needlepoint::split {

// Each call adds a step, works out its columns, and returns its index.
class StepList {
 public:
  const query::Step& operator[](uint32_t index) const { return steps_[index]; }
  const std::vector<query::Step>& steps() const { return steps_; }
  const std::optional<Chain>& ChainAt(uint32_t index) const { return chains_[index]; }

  uint32_t Add(query::Step step);
  uint32_t Filter(uint32_t input, query::Expr condition);
  // A map, a distinct or a reduce.
  uint32_t Project(query::StepKind kind, uint32_t input, std::vector<query::Item> items,
                   std::vector<query::Aggregate> aggregates = {});
  uint32_t Join(query::StepKind kind, uint32_t left, uint32_t right, std::vector<std::string> on);

 private:
  std::vector<query::Step> steps_;
  std::vector<std::optional<Chain>> chains_;
};

// Given a step whose inputs are in the list, may add steps that give the same rows, and return the
// last of them.
using Rewrite = std::function<std::optional<uint32_t>(const query::Step&, StepList&)>;

// Offers each step in turn to `rewrite`.
std::vector<query::Step> RewriteEach(const std::vector<query::Step>& steps, const Rewrite& rewrite);

// Items that keep the columns of these as they are.
std::vector<query::Item> Copies(const std::vector<query::Item>& items);

std::vector<std::string> ItemNames(const std::vector<query::Item>& items);
std::vector<std::string> ColumnNames(const std::vector<query::Column>& columns);

inline bool IsAggregate(const query::Step& step) {
  return step.kind == query::StepKind::kReduce || step.kind == query::StepKind::kDistinct;
}

// Whether the step's columns come from its own expressions, and not from its inputs.
inline bool DefinesColumns(const query::Step& step) {
  return step.kind == query::StepKind::kMap || IsAggregate(step);
}

}  // namespace needlepoint::split
