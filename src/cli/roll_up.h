// Adds up a query's results over longer steps, and takes a percentile of those, with bounds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "delivery/result_view.h"

namespace needlepoint::cli {

// In a window in which a key is no row, its values count as 0. A window without a result leaves
// every key of its step unbounded. What it gives has the form of a result.
class RollUp {
 public:
  using Json = delivery::Json;

  // Steps begin at multiples of `step`. With `percent`, only the percentile is given, by Finish.
  RollUp(Nanos step, std::optional<double> percent) : step_(step), percent_(percent) {}

  // Takes the next result, and gives the steps that it ends. A step that began before the first
  // result is left out.
  absl::StatusOr<std::vector<Json>> Add(const std::string& line);

  // By the nearest rank, of the steps that have ended. Nothing without `percent` or such a step.
  std::optional<Json> Finish();

 private:
  // An open end is a huge number, so that it can be taken out of a sum again.
  struct Range {
    absl::int128 low = 0;
    absl::int128 high = 0;
  };
  struct Sum {
    void Add(const Sum& other, int sign = 1);
    Range At(size_t column) const;

    std::vector<Range> by_column;
    int64_t unbounded = 0;  // Terms that have no bounds in any column.
  };
  // The results of a span of time. A key's total is its own sum and that of `others`.
  struct Tally {
    struct Key {
      Sum own;
      bool is_row = false;
    };
    absl::flat_hash_map<std::string, Key> keys;  // By their JSON.
    Sum others;
    std::string reason;
    std::set<std::string> drained;
    double chance = 0;
  };

  absl::Status CheckShape(const delivery::ResultView& result);
  Sum SumOf(const Json& values, bool is_certain);
  void Take(const delivery::ResultView& result);
  void AdvanceTo(Nanos time, bool is_gap, std::vector<Json>& ended);
  void KeepStep();
  Json Render(const Tally& tally, Nanos start, Nanos end) const;

  const Nanos step_;
  const std::optional<double> percent_;
  Json latest_;  // The last result, without its rows.
  std::vector<std::string> columns_;
  Nanos cluster_window_ = 0;
  Nanos first_ = kNever;  // The start of the first whole step.
  Nanos reached_ = 0;
  Tally open_;
  Tally all_;  // Of the ended steps. Finish gives it its sums.
  std::vector<Sum> others_by_step_;
  absl::flat_hash_map<std::string, std::vector<std::pair<size_t, Sum>>> own_by_step_;
};

}  // namespace needlepoint::cli
