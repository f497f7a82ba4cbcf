#include "allocate/solver.h"

#include <CbcHeuristic.hpp>
#include <CbcHeuristicDiveFractional.hpp>
#include <CbcModel.hpp>
#include <ClpSolve.hpp>
#include <CoinModel.hpp>
#include <OsiClpSolverInterface.hpp>
#include <map>
#include <mutex>

namespace needlepoint::allocate {
namespace {

constexpr double kGap = 0.002;
constexpr int kMaxNodes = 500;  // Ends most searches before the clock does, so plans repeat.

// Columns are the tables, then the options in order. Rows are the resources, as shares of their
// capacity; then for each query, one option at most, and a table's column for each that it uses.
CoinModel Formulate(const Problem& problem) {
  CoinModel model;
  int rows = 0;
  int columns = 0;
  const auto add_row = [&](double most) {
    model.setRowBounds(rows, -COIN_DBL_MAX, most);
    return rows++;
  };
  const auto add_column = [&](double worth) {
    model.setColumnBounds(columns, 0, 1);
    model.setColumnObjective(columns, -worth);
    model.setColumnIsInteger(columns, true);
    return columns++;
  };
  for (int resource = 0; resource < kResources; ++resource) add_row(1);
  for (const double units : problem.table_units) {
    model.setElement(kUnits, add_column(0), units / problem.capacity[kUnits]);
  }
  for (const std::vector<Option>& options : problem.queries) {
    const int one_option = add_row(1);
    std::map<size_t, int> table_rows;
    for (const Option& option : options) {
      const int column = add_column(option.worth);
      model.setElement(one_option, column, 1);
      for (int resource = 0; resource < kResources; ++resource) {
        const double share = option.uses[resource] / problem.capacity[resource];
        if (share > 0) model.setElement(resource, column, std::min(share, 2.0));
      }
      for (const size_t table : option.tables) {
        if (!table_rows.contains(table)) {
          model.setElement(table_rows[table] = add_row(0), static_cast<int>(table), -1);
        }
        model.setElement(table_rows[table], column, 1);
      }
    }
  }
  return model;
}

}  // namespace

std::optional<Picks> Solve(const Problem& problem, double seconds) {
  static std::mutex mutex;  // The library keeps some state in globals.
  const std::scoped_lock lock(mutex);

  CoinModel formulation = Formulate(problem);
  if (formulation.numberColumns() == 0) return std::nullopt;  // The library would abort.
  OsiClpSolverInterface relaxation;
  relaxation.messageHandler()->setLogLevel(0);
  ClpSolve options;
  options.setSpecialOption(2, 1);  // Or it takes over SIGINT.
  relaxation.setSolveOptions(options);
  relaxation.loadFromCoinModel(formulation);
  CbcModel model(relaxation);
  model.setLogLevel(0);
  model.setUseElapsedTime(true);
  model.setMaximumSeconds(seconds);
  model.setMaximumNodes(kMaxNodes);
  model.setAllowableFractionGap(kGap);
  CbcRounding rounding(model);
  CbcHeuristicDiveFractional dive(model);
  model.addHeuristic(&rounding);
  model.addHeuristic(&dive);
  model.initialSolve();
  model.branchAndBound();
  if (model.bestSolution() == nullptr) return std::nullopt;

  const double* value = model.bestSolution() + problem.table_units.size();
  Picks picks;
  for (const std::vector<Option>& options : problem.queries) {
    std::optional<size_t>& pick = picks.emplace_back();
    for (size_t i = 0; i < options.size(); ++i) {
      if (*value++ > 0.5) pick = i;
    }
  }
  return picks;
}

}  // namespace needlepoint::allocate
