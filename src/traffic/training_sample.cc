#include "traffic/training_sample.h"

#include <algorithm>
#include <cmath>

#include "traffic/benign.h"

namespace needlepoint::traffic {
namespace {

class Sampler {
 public:
  Sampler(const World& world, double fraction, uint64_t max_packets)
      : network_(world.network),
        attacks_(world.attacks),
        fraction_(fraction),
        log_miss_(std::log1p(-fraction)),
        room_(max_packets),
        random_(Key(network_.settings.seed, Topic::kSample)) {}

  void AddWindow(int64_t window) {
    const Popularity popularity(network_.settings, network_.destinations, window);
    const AttackSchedule::Attacks attacks = attacks_.In(window);
    for (uint32_t i = 0; i < network_.topology.switches.size(); ++i) {
      const HomeDestinations homes(network_.ingress, network_.destinations, i);
      const FlowMaker maker{network_, popularity, homes, i};
      StartBatch(i);
      for (uint32_t lane = 0; lane < network_.Lanes(); ++lane) {
        for (const auto& stream : BenignStreams(network_, maker, {i, lane, window})) {
          AddStream(*stream, network_.settings.first_window + window);
        }
        for (const auto& attack : attacks) {
          for (const auto& stream : attack->StreamsFor(network_, {i, lane, window})) {
            AddStream(*stream, network_.settings.first_window + window);
          }
        }
      }
    }
    sample_.windows += fraction_;
  }

  TrafficSample Finish() && {
    std::erase_if(sample_.batches, [](const auto& batch) { return batch->size == 0; });
    return std::move(sample_);
  }

 private:
  void StartBatch(uint32_t switch_index) {
    sample_.batches.push_back(std::make_unique_for_overwrite<PacketBatch>());
    sample_.batches.back()->switch_index = switch_index;
    sample_.batches.back()->site_index = network_.topology.switches[switch_index].site;
  }

  // The gaps between taken packets are geometric, as if a coin were tossed for each.
  uint64_t DrawGap() {
    if (fraction_ == 1) return 0;
    return static_cast<uint64_t>(std::log(1 - random_.Unit()) / log_miss_);
  }

  void AddStream(Stream& stream, Window window) {
    const Nanos length = network_.settings.config.window_length;
    const auto [packets, start, end] = stream.extent();
    std::vector<uint64_t> taken;
    for (uint64_t i = DrawGap(); i < packets && room_ > 0;) {
      if (sample_.batches.back()->Full()) StartBatch(sample_.batches.back()->switch_index);
      PacketBatch& batch = *sample_.batches.back();
      const uint32_t first = batch.size;
      for (taken.clear(); i < packets && room_ > 0 && !batch.Full(); i += 1 + DrawGap(), --room_) {
        taken.push_back(i);
        const double time = start + (end - start) * (static_cast<double>(i) / packets);
        batch.Add(window * length + static_cast<Nanos>(time * length), {}, {});
      }
      Placer placer(batch, first);
      stream.WriteScattered(taken, placer);
    }
  }

  const Network& network_;
  const AttackSchedule& attacks_;
  double fraction_;
  double log_miss_;
  uint64_t room_;
  Random random_;
  TrafficSample sample_;
};

}  // namespace

TrafficSample SampleTraining(const World& world, uint64_t max_packets) {
  const Settings& settings = world.network.settings;
  if (settings.training_windows == 0 || max_packets == 0) return {};
  // Chance and rounding move the count; aim low enough that the limit is hardly ever met.
  const double aim = std::max(0.5 * max_packets, max_packets - 5 * std::sqrt(max_packets));
  double busiest = settings.PacketsPerWindow();  // Only the last window can hold an attack.
  for (const auto& attack : world.attacks.In(-1)) {
    busiest +=
        attack->summary.PartIn(-1, settings.config.window_length) * attack->packets.per_window();
  }
  const double windows = std::min<double>(aim / busiest, settings.training_windows);
  Sampler sampler(world, std::min(1.0, windows), max_packets);
  for (int64_t back = std::max<int64_t>(1, windows); back > 0; --back) sampler.AddWindow(-back);
  return std::move(sampler).Finish();
}

}  // namespace needlepoint::traffic
