// Estimates a window's traffic from a sample that may hold a tiny share of one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "allocate/sample_index.h"

namespace needlepoint::allocate {

// One source's traffic in one window, over the whole network.
struct Profile {
  struct HeavyKey {
    program::Key key;
    double packets = 0;
    double value = 0;
  };

  double packets = 0;
  double volume = 0;  // In the measure asked for; for kDistinct, key-element pairs.
  double keys = 0;
  double key_growth = 1;  // A share s of the packets has about keys * s^key_growth keys.
  double busiest_share = 1;
  double table_share = 0;          // Of all packets, those that match, in the scope or not.
  std::vector<HeavyKey> heaviest;  // Largest value first.
  // The largest values that one key had at one switch, largest first, each standing for
  // `sighting_weight` a window. Empty if the sample is too thin to show them.
  std::vector<float> sightings;
  double sighting_weight = 1;

  // How many sightings a window are over the cutoff, if that is known.
  std::optional<double> SightingsOver(double cutoff) const;

  // Shares of a network-wide count, for each net that has a good part of it over many hosts, as if
  // it was flooded. Only of a thin sample, which shows too little of each host.
  struct HeavyNet {
    double packets = 0;
    double volume = 0;
  };
  std::vector<HeavyNet> heavy_nets;
  // What they leave. Only that says anything about other keys and scopes.
  HeavyNet elsewhere = {1, 1};
};

// Only then does its cache keep the latest pairs, as wide ones would take too much metadata. Other
// caches let about twice the pairs through.
bool HasNarrowPairs(const program::Table& shape);

// Thread-safe.
class Training {
 public:
  Training(TrafficSample sample, Nanos window_length);

  bool empty() const { return index_.size() == 0; }
  const SampleIndex& index() const { return index_; }

  // The packets a window that each sampled one stands for.
  double scale() const { return 1 / (fraction_ * windows_); }
  double busiest_switch_packets() const { return busiest_switch_packets_; }

  std::shared_ptr<const Profile> ProfileOf(const split::Source& source, uint8_t measure) const;

  // At most `limit` values of the one numeric element that make up much of the table's traffic,
  // whatever the scope. Sorted.
  std::vector<uint32_t> CommonElements(const program::Table& shape, size_t limit) const;

 private:
  struct Tally;
  static constexpr double kThinFraction = 0.5;
  static constexpr size_t kMaxProfiles = 16'384;

  Tally Count(const split::Source& source, uint8_t measure,
              const SampleIndex::Selection& selection) const;
  Profile Estimate(const split::Source& source, uint8_t measure) const;
  absl::flat_hash_map<program::Key, double> PriorsOf(const split::Source& source,
                                                     double packets) const;
  void FindHeavyNets(const split::Source& source, const Tally& tally, Profile& profile) const;
  void RankKeys(const split::Source& source, const Tally& tally, Profile& profile) const;
  bool IsThin() const { return fraction_ < kThinFraction; }

  const SampleIndex index_;
  const Nanos window_length_;
  double windows_ = 1;   // That the sample is drawn from; one, if it holds less than a window.
  double fraction_ = 1;  // Of their packets.
  double busiest_switch_packets_ = 0;
  double packets_per_flow_ = 1;  // In a window.
  mutable Memo<Profile> profiles_{kMaxProfiles};
};

}  // namespace needlepoint::allocate
