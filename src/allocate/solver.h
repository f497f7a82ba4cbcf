// Picks at most one option for each query, by mixed-integer programming.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

namespace needlepoint::allocate {

enum Resource : uint8_t { kRegisterBits, kUnits, kSpills, kTuples, kResources };
using Amounts = std::array<double, kResources>;

struct Option {
  double worth = 0;
  Amounts uses{};
  std::vector<size_t> tables;  // Each takes its units once, however many options use it.
};

struct Problem {
  std::vector<std::vector<Option>> queries;
  std::vector<double> table_units;
  Amounts capacity{};  // All above 0.
};

// For each query, the index of its option, or none if it is left out.
using Picks = std::vector<std::optional<size_t>>;

// The picks of most worth that were found in about `seconds`, if any were. Thread-safe.
std::optional<Picks> Solve(const Problem& problem, double seconds);

}  // namespace needlepoint::allocate
