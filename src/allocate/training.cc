#include "allocate/training.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/wire.h"
#include "program/key.h"
#include "program/resources.h"
#include "program/zoom_rows.h"
#include "split/match.h"
#include "split/pushdown.h"

namespace needlepoint::allocate {
namespace {

using program::Key;
using program::TableKind;

constexpr size_t kMaxPacketsPerProfile = 500'000;
constexpr size_t kMaxHeavyKeys = 4'096;
constexpr size_t kMaxSightings = 8'192;
constexpr double kLeastFractionForSightings = 0.1;
constexpr size_t kPacketsForMean = 256;
// A thin sample shows nearly every pair once, however often it repeats. But it does show how many
// connections open, and a window is taken to have as many flows again that began earlier or never
// open. Floods and one-sided taps upset that measure, so it is believed only within these limits.
constexpr double kFlowsPerOpen = 2;
constexpr double kFewestPacketsPerFlow = 12;
constexpr double kMostPacketsPerFlow = 32;
// A filter passes fewer of each flow's packets the rarer it is.
constexpr double kRepeatsByRarity = 0.25;  // An exponent.
constexpr double kHeavyNetShare = 1.0 / 16;
constexpr double kCommonRestShare = 0.1;
constexpr double kCommonElementShare = 0.0005;
constexpr double kCommonElementsCover = 0.5;

// How often each thing occurs in a sample.
class Census {
 public:
  // Returns whether it is new.
  bool Add(uint64_t hash) {
    const uint32_t count = ++counts_[hash];
    singles_ += count == 1 ? 1 : count == 2 ? -1 : 0;
    ++total_;
    return count == 1;
  }
  double Seen() const { return static_cast<double>(counts_.size()); }

  // The chance that one more packet brings something new (Good and Turing).
  double Growth() const { return total_ == 0 ? 1 : singles_ / total_; }

  // How many there are in the traffic that the sample is `fraction` of. A growth of 1 is the most
  // that there can be.
  double Extrapolate(double fraction, double growth) const {
    return Seen() - singles_ + singles_ * std::pow(fraction, -growth);
  }

 private:
  absl::flat_hash_map<uint64_t, uint32_t> counts_;
  double singles_ = 0;
  double total_ = 0;
};

// The prior, as far as chance can explain its distance from the count.
double Reconcile(double count, double prior) {
  const double noise = std::sqrt(count);
  return std::clamp(prior, std::max(0.0, count - 1.5 * noise), count + 2 * noise + 2);
}

double ValueOf(const program::Measure& measure, const Packet& packet) {
  if (measure.fold != query::Fold::kSum) return 1;
  return std::max<uint32_t>(packet.Bits(measure.operand.field) & measure.operand.mask,
                            measure.floor);
}

std::vector<std::span<const uint32_t>> InScope(const split::Source& source,
                                               const SampleIndex::Selection& selection) {
  if (!source.scope_field) return {selection.All()};
  std::vector<std::span<const uint32_t>> spans;
  for (const Prefix& prefix : source.scope) spans.push_back(selection.In(prefix));
  return spans;
}

double MeanValue(const program::Measure& measure, const SampleIndex::Selection& selection) {
  const std::span<const uint32_t> places = selection.All();
  const size_t count = std::min(places.size(), kPacketsForMean);
  double sum = 1;
  for (size_t n = 0; n < count; ++n) {
    const auto [batch, i] = selection.At(places[n * places.size() / count]);
    sum += ValueOf(measure, batch.packets[i]);
  }
  return sum / static_cast<double>(count + 1);
}

split::Source AllBy(program::Match match, std::vector<program::Operand> keys) {
  return {{.match = std::move(match), .keys = std::move(keys), .measures = {split::kCountMeasure}}};
}

// Every packet of the source's scope.
split::Source Unfiltered(const split::Source& source, std::vector<program::Operand> keys) {
  return {AllBy({program::Rule{}}, std::move(keys)).shape, source.scope_field, source.scope};
}

// Pairs are taken to be new in each window, which is the most that there can be.
Profile Lengthened(Profile profile, Period period) {
  const auto windows = static_cast<double>(period.windows);
  profile.packets *= windows;
  profile.volume *= windows;
  profile.keys *= std::pow(windows, profile.key_growth);
  for (Profile::HeavyKey& heavy : profile.heaviest) {
    heavy.packets *= windows;
    heavy.value *= windows;
  }
  for (float& sighting : profile.sightings) sighting *= static_cast<float>(windows);
  return profile;
}

std::vector<float> Largest(const absl::flat_hash_map<uint64_t, double>& sums, double scale) {
  std::vector<float> all;
  for (const auto& [name, sum] : sums) all.push_back(static_cast<float>(sum * scale));
  std::vector<float> largest(std::min(all.size(), kMaxSightings));
  std::ranges::partial_sort_copy(all, largest, std::greater());
  return largest;
}

double PacketsPerFlow(const TrafficSample& sample) {
  constexpr uint32_t kSyn = 0x02;
  constexpr uint32_t kAck = 0x10;
  double segments = 0;
  double opens = 0;
  for (const auto& batch : sample.batches) {
    for (uint32_t i = 0; i < batch->size; ++i) {
      const Packet& packet = batch->packets[i];
      if (!packet.Has(Field::kTcpFlags)) continue;
      ++segments;
      opens += (packet.Bits(Field::kTcpFlags) & (kSyn | kAck)) == kSyn ? 1 : 0;
    }
  }
  if (opens == 0) return kFewestPacketsPerFlow;
  return std::clamp(segments / opens / kFlowsPerOpen, kFewestPacketsPerFlow, kMostPacketsPerFlow);
}

}  // namespace

bool HasNarrowPairs(const program::Table& shape) {
  return program::CachedBits(shape) <= program::kPairHashBits;
}

std::optional<double> Profile::SightingsOver(double cutoff) const {
  const auto over =
      std::ranges::partition_point(sightings, [&](float one) { return one > cutoff; });
  const auto count = static_cast<size_t>(over - sightings.begin());
  if (sightings.empty() || count == kMaxSightings) return std::nullopt;
  return static_cast<double>(count) * sighting_weight;
}

struct Training::Tally {
  struct OfKey {
    double packets = 0;
    double value = 0;
  };
  double kept = 1;  // The share of the sample that was looked at.
  OfKey total;
  absl::flat_hash_map<Key, OfKey> by_key;
  absl::flat_hash_map<uint32_t, double> by_switch;
  absl::flat_hash_map<uint64_t, double> by_sighting;  // Of a key at a switch in a window.
  Census keys;
  Census pairs;
};

Training::Training(TrafficSample sample, Nanos window_length)
    : index_(std::move(sample)), window_length_(window_length) {
  if (empty()) return;
  absl::flat_hash_set<Window> windows;
  absl::flat_hash_map<uint32_t, double> by_switch;
  const double held = index_.sample().windows;
  for (const auto& batch : index_.sample().batches) {
    const double packets = by_switch[batch->switch_index] += batch->size;
    busiest_switch_packets_ = std::max(busiest_switch_packets_, packets);
    for (uint32_t i = 0; held >= 1 && i < batch->size; ++i) {
      windows.insert(batch->times[i] / window_length);
    }
  }
  windows_ = std::max(1.0, static_cast<double>(windows.size()));
  if (held > 0) fraction_ = std::min(1.0, held / windows_);
  busiest_switch_packets_ *= scale();
  packets_per_flow_ = PacketsPerFlow(index_.sample());
}

std::shared_ptr<const Profile> Training::ProfileOf(const split::Source& source,
                                                   uint8_t measure) const {
  return profiles_.Get(wire::Encode(source, measure), [&] { return Estimate(source, measure); });
}

Training::Tally Training::Count(const split::Source& source, uint8_t measure,
                                const SampleIndex::Selection& selection) const {
  const program::Table& shape = source.shape;
  const std::vector<std::span<const uint32_t>> spans = InScope(source, selection);
  size_t matched = 0;
  for (const auto& span : spans) matched += span.size();
  const size_t one_in = matched / kMaxPacketsPerProfile + 1;

  Tally tally{.kept = 1 / static_cast<double>(one_in)};
  const bool dense = fraction_ * tally.kept >= kLeastFractionForSightings;
  for (const auto& span : spans) {
    for (const uint32_t place : span) {
      if (one_in > 1 && Mix(place) % one_in != 0) continue;
      const auto [batch, i] = selection.At(place);
      const Key element = program::PackKey(shape.elements, batch, i);
      if (!element.empty() && std::ranges::binary_search(shape.common_elements, element[0]))
        continue;
      const Key key = program::PackKey(shape.keys, batch, i);
      const uint64_t hash =
          HashWords(key, Mix(1, windows_ > 1 ? batch.times[i] / window_length_ : 0));
      tally.keys.Add(hash);
      double value = ValueOf(shape.measures[measure], batch.packets[i]);
      if (!element.empty() && !tally.pairs.Add(HashWords(element, hash))) value = 0;
      for (Tally::OfKey* sum : {&tally.total, &tally.by_key[key]}) {
        sum->packets += 1;
        sum->value += value;
      }
      tally.by_switch[batch.switch_index] += 1;
      if (dense) tally.by_sighting[Mix(hash, batch.switch_index)] += value;
    }
  }
  return tally;
}

Profile Training::Estimate(const split::Source& source, uint8_t measure) const {
  Profile profile;
  if (empty()) return profile;
  const program::Table& shape = source.shape;
  if (shape.period.IsLong()) {
    split::Source usual = source;
    usual.shape.period = {};
    return Lengthened(*ProfileOf(usual, measure), shape.period);
  }
  const SampleIndex::Selection selection = index_.Select(shape, source.scope_field);
  const Tally tally = Count(source, measure, selection);
  const double fraction = fraction_ * tally.kept;
  const auto sample_size = static_cast<double>(index_.size());
  double in_scope = source.scope_field ? 0 : sample_size;
  for (const Prefix& prefix : source.scope) {
    in_scope += static_cast<double>(selection.CountAllIn(prefix));
  }
  profile.table_share = static_cast<double>(selection.All().size()) / sample_size;

  double packets = tally.total.packets;
  double mean = packets > 0 ? tally.total.value / packets : 1;
  double busiest = 0;
  for (const auto& [index, count] : tally.by_switch) busiest = std::max(busiest, count);
  if (packets > 0) profile.busiest_share = busiest / packets;

  // A rare filter leaves too few packets of one scope to go by. Lean on the whole network's rate
  // for the filter, and on where all the scope's traffic enters.
  if (IsThin() && !split::IsNetworkWide(source)) {
    const split::Source everywhere{shape, source.scope_field,
                                   split::WholeSpace(*source.scope_field)};
    double everyone = 1;
    for (const Prefix& prefix : everywhere.scope) {
      everyone += static_cast<double>(selection.CountAllIn(prefix));
    }
    const std::shared_ptr<const Profile> whole = ProfileOf(everywhere, measure);
    const double matched = whole->elsewhere.packets * whole->packets / scale();
    packets = Reconcile(packets, tally.kept * (in_scope + 1) * (matched + 1) / everyone);
    if (tally.total.packets < kPacketsForMean) {
      mean = MeanValue(shape.measures[measure], selection) * whole->elsewhere.volume /
             whole->elsewhere.packets;
      const split::Source unfiltered = Unfiltered(source, {});
      if (wire::Encode(source) != wire::Encode(unfiltered)) {
        profile.busiest_share = ProfileOf(unfiltered, 0)->busiest_share;
      }
    }
  }
  profile.packets = packets / fraction / windows_;
  const double unseen = tally.total.packets == 0 ? profile.packets : 0;
  profile.volume = profile.packets * mean;
  if (shape.kind == TableKind::kDistinct) {
    const double per_flow = HasNarrowPairs(shape) ? packets_per_flow_ : kFewestPacketsPerFlow;
    const double repeats =
        split::OnlyOpens(shape) ? 1 : per_flow * std::pow(profile.table_share, kRepeatsByRarity);
    const double flows =
        fraction < kThinFraction
            ? std::max(profile.packets / std::max(repeats, 1.0), tally.pairs.Seen() / windows_)
            : profile.packets;
    profile.volume = std::min(
        {tally.pairs.Extrapolate(fraction, 1) / windows_ + unseen, flows, profile.packets});
  }
  profile.keys =
      std::min(tally.keys.Extrapolate(fraction, std::sqrt(tally.keys.Growth())) / windows_ + unseen,
               profile.packets);
  if (shape.keys.empty()) profile.keys = 1;
  profile.key_growth = shape.keys.empty() ? 0 : tally.keys.Growth();
  FindHeavyNets(source, tally, profile);
  RankKeys(source, tally, profile);
  profile.sightings = Largest(tally.by_sighting, 1 / fraction);
  profile.sighting_weight = 1 / windows_;
  return profile;
}

// What each key would have if the filter passed the same share of every address's packets, and the
// key's other columns took their commonest values.
absl::flat_hash_map<Key, double> Training::PriorsOf(const split::Source& source,
                                                    double packets) const {
  const auto is_address = [](const program::Operand& key) {
    return Info(key.field).type == Type::kAddress;
  };
  std::vector<program::Operand> others = source.shape.keys;
  if (!IsThin() || std::ranges::count_if(others, is_address) != 1) return {};
  const auto address = std::ranges::find_if(others, is_address);
  const split::Source unfiltered = Unfiltered(source, {*address});
  if (wire::Encode(source) == wire::Encode(unfiltered)) return {};
  const uint32_t words_before = program::WordsOf({others.begin(), address});
  others.erase(address);

  std::vector<std::pair<Key, double>> rests;
  if (others.empty()) {
    rests.emplace_back(Key{}, 1);
  } else {
    const auto common = ProfileOf(AllBy(source.shape.match, others), 0);
    for (const Profile::HeavyKey& rest : common->heaviest) {
      if (rest.packets < kCommonRestShare * common->packets) break;
      rests.emplace_back(rest.key, rest.packets / common->packets);
    }
  }
  absl::flat_hash_map<Key, double> priors;
  const std::shared_ptr<const Profile> all = ProfileOf(unfiltered, 0);
  for (const Profile::HeavyKey& heavy : all->heaviest) {
    for (auto [key, share] : rests) {
      key.insert(key.begin() + words_before, heavy.key.begin(), heavy.key.end());
      priors[key] = heavy.packets / all->packets * packets * share;
    }
  }
  return priors;
}

void Training::FindHeavyNets(const split::Source& source, const Tally& tally,
                             Profile& profile) const {
  const std::optional<uint32_t> operand = split::ScopedKey(source);
  if (!IsThin() || !operand || source.shape.kind != TableKind::kReduce ||
      !split::IsNetworkWide(source))
    return;
  absl::flat_hash_map<Prefix, std::pair<int64_t, Tally::OfKey>> nets;
  for (const auto& [key, own] : tally.by_key) {
    const Prefix host = program::AddressIn(source.shape.keys, key, *operand);
    auto& [hosts, sum] = nets[host.Truncated(host.v6 ? kNetBitsV6 : kNetBitsV4)];
    ++hosts;
    sum = {sum.packets + own.packets, sum.value + own.value};
  }
  for (const auto& [hosts, sum] : nets | std::views::values) {
    if (hosts >= program::kHostsOfFloodedNet && sum.value > kHeavyNetShare * tally.total.value)
      profile.heavy_nets.push_back(
          {sum.packets / tally.total.packets, sum.value / tally.total.value});
  }
  std::ranges::sort(profile.heavy_nets, {}, &Profile::HeavyNet::volume);
  const double least = 1 / (tally.total.packets + 1);
  for (const auto& [packets, volume] : profile.heavy_nets) {
    profile.elsewhere = {std::max(profile.elsewhere.packets - packets, least),
                         std::max(profile.elsewhere.volume - volume, least)};
  }
}

void Training::RankKeys(const split::Source& source, const Tally& tally, Profile& profile) const {
  if (profile.packets == 0 || source.shape.keys.empty()) return;
  const double scale = this->scale() / tally.kept;
  const double mean = profile.volume / profile.packets;

  absl::flat_hash_map<Key, double> priors =
      PriorsOf(source, profile.elsewhere.packets * profile.packets);
  const bool has_prior = !priors.empty();
  for (const auto& [key, sum] : tally.by_key) {
    const auto prior = priors.extract(key);
    double packets = sum.packets;
    if (IsThin()) {
      // With no prior, a key that was seen once is likely far smaller than it looks.
      packets = has_prior ? Reconcile(packets, prior ? prior.mapped() / scale : 0) : packets - 0.9;
    }
    const bool own_mean = !IsThin() || (source.shape.elements.empty() && sum.packets >= 16);
    profile.heaviest.push_back(
        {key, packets * scale, packets * scale * (own_mean ? sum.value / sum.packets : mean)});
  }
  for (const auto& [key, prior] : priors) {
    const double packets = Reconcile(0, prior / scale) * scale;
    profile.heaviest.push_back({key, packets, packets * mean});
  }

  const auto kept = std::min<ptrdiff_t>(std::ssize(profile.heaviest), kMaxHeavyKeys);
  std::ranges::partial_sort(profile.heaviest, profile.heaviest.begin() + kept,
                            [](const Profile::HeavyKey& a, const Profile::HeavyKey& b) {
                              return a.value != b.value ? a.value > b.value : a.key < b.key;
                            });
  profile.heaviest.resize(kept);
  profile.heaviest.shrink_to_fit();
}

std::vector<uint32_t> Training::CommonElements(const program::Table& shape, size_t limit) const {
  if (shape.elements.size() != 1 || Info(shape.elements[0].field).type != Type::kNumber) return {};

  const std::shared_ptr<const Profile> profile = ProfileOf(AllBy(shape.match, shape.elements), 0);
  std::vector<uint32_t> common;
  double covered = 0;
  for (const Profile::HeavyKey& heavy : profile->heaviest) {
    if (common.size() == limit || heavy.packets < kCommonElementShare * profile->packets) break;
    common.push_back(heavy.key[0]);
    covered += heavy.packets;
  }
  if (covered < kCommonElementsCover * profile->packets) return {};
  std::ranges::sort(common);
  return common;
}

}  // namespace needlepoint::allocate
