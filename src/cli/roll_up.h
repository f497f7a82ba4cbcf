// Adds up a query's results over longer steps, and takes a percentile of those, with bounds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/step_rules.h"
#include "base/time.h"
#include "delivery/result_view.h"

namespace needlepoint::cli {

// In a window in which a key is no row, its values count as 0. A window without a result leaves
// every key of its step unbounded. What it gives has the form of a result.
class RollUp {
 public:
  using Json = delivery::Json;

  struct Span {
    Nanos from = 0;
    Nanos until = 0;
  };
  using FindRules = std::function<api::StepRules(int64_t version, Window window)>;

  // Steps begin at multiples of `step`. With `percent`, only the percentile is given, by Finish.
  // `asked` is the time that should have results.
  RollUp(Nanos step, std::optional<double> percent, Span asked = {0, 0},
         FindRules find_rules = nullptr)
      : step_(step), percent_(percent), asked_(asked), find_rules_(std::move(find_rules)) {}

  // Takes the next result, and gives the steps that it ends. A step that began before the first
  // result is left out.
  absl::StatusOr<std::vector<Json>> Add(const std::string& line);

  // By the nearest rank, of the steps that have ended and the lacking ones, which have no bounds.
  // Nothing without `percent` or a step that has ended.
  std::optional<Json> Finish();

  Span Covered() const;  // By the steps that have ended.
  // Of the whole steps in the time that was asked for, those before and after that.
  std::pair<int64_t, int64_t> Lacking() const;
  const std::set<std::string>& left_out() const { return left_out_; }  // Columns that are no sums.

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
  Sum SumInDoubt(const Json& entry, int64_t rows);
  void Take(const delivery::ResultView& result);
  void AdvanceTo(Nanos time, bool is_gap, std::vector<Json>& ended);
  void KeepStep();
  Json Render(const Tally& tally, Nanos start, Nanos end) const;

  const Nanos step_;
  const std::optional<double> percent_;
  const Span asked_;
  const FindRules find_rules_;
  api::StepRules rules_;
  std::set<std::string> left_out_;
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
