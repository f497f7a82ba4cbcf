// One scan of one span, as all switches have reported it, turned into bounds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bounds/relation.h"
#include "bounds/sampled_bounds.h"
#include "past/scans.h"
#include "protocol/messages.h"

namespace needlepoint::past {

// A row has it if the groups that switches withheld widen it by over a quarter.
inline constexpr uint64_t kWithheldDoubt = 1;

// What any packet could give in a scan.
struct ScanShape {
  explicit ScanShape(const Scan& scan);

  const Scan& scan;
  bool passes_any = false;
  bounds::Cells keys;
  std::vector<bounds::Bound> arguments;  // By place, as in a group's values.
  std::vector<int64_t> usually_most;     // Likewise, from a packet of a usual length.
};

// Whether a switch's report has the form that its ask allows.
bool Fits(const Scan& scan, const protocol::RecordedScan& reported, int64_t rows);

class MergedScan {
 public:
  enum class View : uint8_t {
    kReported,  // As if the packets that switches lack had not been.
    kAll,
    kEstimate
  };

  // The shape must outlive it. With at most that `chance`, any of its bounds fails.
  MergedScan(const ScanShape& shape, double chance, Nanos length);

  void Add(const protocol::RecordedScan& reported);  // It must fit.
  void MarkLacking() { lacks_packets_ = true; }

  // The estimate of a list then has one row for so many packets.
  void ListOneIn(int64_t one_in) { listed_one_in_ = one_in; }

  bounds::Relation Rows(View view) const;

 private:
  // From the switches that have all their packets, and from those that have a sample.
  using Parts = std::array<int64_t, 2>;

  struct Measure {
    Parts sum = {};
    Parts listed_over = {};  // What the switches that list the group withheld of others.
    int64_t extreme = 0;
    bool has_value = false;
  };
  using Group = std::vector<Measure>;  // By place.

  struct Totals {
    Parts withheld = {};
    Parts slack = {};
    int64_t largest = 0;
  };

  struct Sampling {
    bounds::SampledBounds bounds;
    int64_t each = 1;
    int64_t longer = 0;  // What the packets can add that are longer than any sample.
  };

  struct Interval {
    int64_t low = 0;
    bounds::Wide high = 0;
  };

  bool IsComplete(View view) const;
  Sampling SamplingOf(size_t place) const;
  // The most that the group can have at the switches that do not list it.
  int64_t Unlisted(size_t place, const Group& group, size_t part) const;
  bounds::Wide Most(size_t place, const Sampling& sampling, bounds::Wide estimate) const;
  Interval OfSamples(size_t place, const Group& group, const std::vector<Sampling>& samplings,
                     bool with_unlisted) const;
  bounds::Bound Sum(size_t place, const Group& group, const std::vector<Sampling>& samplings,
                    View view, bounds::Row& row) const;
  std::optional<int64_t> Ceiling(size_t place, const Sampling& sampling) const;
  bounds::Bound Extreme(size_t place, const Measure& measure, View view) const;
  bounds::Row RowOf(bounds::Cells key, const Group* group, const std::vector<Sampling>& samplings,
                    View view) const;

  const ScanShape& shape_;
  const double chance_;
  const int64_t most_packets_;
  absl::flat_hash_map<std::string, Group> groups_;
  std::vector<Totals> totals_;  // By place.
  int64_t one_in_ = 1;
  int64_t listed_one_in_ = 1;
  int64_t packets_ = 0;  // These two are of the samples.
  int64_t lost_ = 0;
  bool lacks_packets_ = false;
};

}  // namespace needlepoint::past
