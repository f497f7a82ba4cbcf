// What a query's leading count or sum comes to in training, without generating the training.
//
// A key's value is a sum over a Poisson number of flows. The model draws such sums for the keys
// that could matter, with each training window's real drift. So a large value is within a few
// percent of what the packets give, and a small one is as close as another seed's would be.
#pragma once

#include <map>
#include <mutex>

#include <vector>

#include "traffic/network.h"
#include "traffic/popularity.h"

namespace needlepoint::traffic {

// Thread-safe. Does no work until it is asked.
class BenignModel {
 public:
  explicit BenignModel(const Network& network) : network_(network) {}

  // In any training window. Needs a kind with `weigh`.
  double Largest(Kind kind, const Scope& scope) const;

  struct Cut {
    int64_t threshold = 1;
    double keys = 0;  // That pass it in a training window, on average.
  };

  // The threshold that comes closest to passing so many keys. Needs a kind that CanReport.
  Cut CutAt(Kind kind, const Scope& scope, double keys) const;

 private:
  // What one flow adds to the measure.
  struct FlowValues {
    double share = 0;              // Of flows that add anything; the rest describes those.
    std::vector<double> values;    // Largest first.
    std::vector<double> at_least;  // The share of flows with each value or a larger one.
    WeightedChoice choice;
    double mean = 0;
    double variance = 0;

    double DrawSum(double flows, Random& random) const;

    // The values of so many flows, one by one, as far as they are among the largest.
    void DrawLargest(double flows, Random& random, std::vector<double>& drawn) const;
  };

  // For each replay of the training, the values of keys in each of its windows.
  using Replays = std::vector<std::vector<std::vector<double>>>;

  static FlowValues MeasureFlows(Kind kind, bool v6);
  const FlowValues& FlowValuesOf(Kind kind, bool v6) const;
  const std::vector<Popularity>& Training() const;
  double FlowsPerWindow() const;

  Replays Replay(Kind kind, const Scope& scope, const Destinations::Census& census) const;
  std::vector<double> DrawWindow(Kind kind, const FlowValues& flow_values,
                                 const Destinations::Census& census, const Popularity& popularity,
                                 Random& random) const;

  const Network& network_;
  mutable std::mutex mutex_;
  mutable std::map<std::pair<Kind, bool>, FlowValues> flow_values_;
  mutable std::vector<Popularity> training_;
};

}  // namespace needlepoint::traffic
