#include "traffic/benign.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::traffic {
namespace {

constexpr uint32_t kTelnetFlowPackets = 5;
constexpr uint32_t kLongDnsFlowPackets = 2;
constexpr uint64_t kLeastSlots = 32;  // With fewer, whole cohorts would round too coarsely.

// Flows of n packets take turns in a ring of slots, one packet each per pass. Slot j starts j
// packets into its flow, so that flows begin and end all the time. A slot serves `cohorts` flows,
// and ends the window with the start of the one that it began with: no flow is cut short.
class FlowStream final : public Stream {
 public:
  FlowStream(const FlowMaker& maker, const FlowSeries& series, uint32_t slots, uint64_t cohorts)
      : Stream({.packets = slots * cohorts * series.packets}),
        maker_(maker),
        series_(series),
        slots_(slots),
        cohorts_(cohorts) {}

  void Write(uint64_t first, uint64_t end, Placer& placer) override {
    if (ring_.empty() || first != next_) {
      ring_.resize(slots_);
      stale_until_ = first + slots_;
    }
    next_ = end;
    while (first < end) {
      const Turn turn = TurnOf(first);
      const bool stale = first < stale_until_;
      const uint64_t most = FlowMaker::kMaxFlowsAtOnce * (stale ? 1 : series_.packets);
      const auto count = static_cast<uint32_t>(std::min({end - first, slots_ - turn.slot, most}));
      StartFlows(turn, count, stale);
      WriteRun(turn, count, placer);
      first += count;
    }
  }

  void WriteOne(uint64_t index, Placer& placer) override {
    const Turn turn = TurnOf(index);
    const uint64_t number = FlowNumber(turn.pass, turn.slot);
    FlowState flow;
    maker_.Make(series_, {&number, 1}, {&flow, 1});
    writer_.Write(flow, turn.k, series_.packets, placer.Next(), placer.batch());
  }

 private:
  struct Turn {
    uint64_t pass;
    uint32_t slot;
    uint32_t k;  // Which of its flow's packets it is.
  };

  Turn TurnOf(uint64_t index) const {
    const uint64_t pass = index / slots_;
    const auto slot = static_cast<uint32_t>(index % slots_);
    return {pass, slot, static_cast<uint32_t>((pass + slot) % series_.packets)};
  }

  uint64_t FlowNumber(uint64_t pass, uint32_t slot) const {
    const uint64_t cohort = (pass + slot % series_.packets) / series_.packets;
    return (cohort == cohorts_ ? 0 : cohort) * slots_ + slot;
  }

  // Renews the run's slots whose flows begin in this pass, or all of them if they are stale.
  void StartFlows(const Turn& turn, uint32_t count, bool stale) {
    const uint32_t step = stale ? 1 : series_.packets;
    const uint32_t first = turn.slot + (stale || turn.k == 0 ? 0 : step - turn.k);
    std::array<uint64_t, FlowMaker::kMaxFlowsAtOnce> numbers;
    size_t started = 0;
    for (uint32_t slot = first; slot < turn.slot + count; slot += step) {
      numbers[started++] = FlowNumber(turn.pass, slot);
    }
    if (started == 0) return;
    std::array<FlowState, FlowMaker::kMaxFlowsAtOnce> flows;
    maker_.Make(series_, std::span(numbers).first(started), flows);
    for (size_t i = 0; i < started; ++i) ring_[first + i * step] = flows[i];
  }

  void WriteRun(const Turn& turn, uint32_t count, Placer& shared_placer) const {
    Placer placer = shared_placer;  // Copies stay in registers.
    const uint32_t packets = series_.packets;
    uint32_t k = turn.k;
    for (const FlowState& flow : std::span(ring_).subspan(turn.slot, count)) {
      writer_.Write(flow, k, packets, placer.Next(), placer.batch());
      k = k + 1 == packets ? 0 : k + 1;
    }
    shared_placer = placer;
  }

  const FlowWriter& writer_ = FlowWriter::Get();
  const FlowMaker& maker_;
  FlowSeries series_;
  uint64_t slots_;
  uint64_t cohorts_;
  std::vector<FlowState> ring_;
  uint64_t next_ = 0;
  uint64_t stale_until_ = 0;
};

// The most cohorts that still keep enough of a switch's flows between first and last packet.
uint64_t CountCohorts(double switch_packets, int64_t interleaved_flows) {
  constexpr double kMargin = 1.02;  // For the rounding of each size's flows.
  double in_progress = 0;
  for (const FlowSize& size : FlowSizes()) in_progress += size.share * (1 - 1.0 / size.packets);
  const double flows = switch_packets / kMeanFlowPackets;
  return std::max<uint64_t>(1, flows * in_progress / (kMargin * interleaved_flows));
}

}  // namespace

Streams BenignStreams(const Network& network, const FlowMaker& maker, const LaneWindow& where) {
  const Settings& settings = network.settings;
  const Ingress::Switch& ingress = network.ingress.switches()[where.switch_index];
  const uint64_t key =
      Key(settings.seed, Topic::kFlows, where.switch_index, where.lane, where.window);
  const uint64_t shared_key =
      Key(settings.seed, Topic::kSharedFlows, ingress.partners, where.lane, where.window);
  Streams streams;
  const auto add = [&](uint32_t packets, const Application* application, uint64_t slots,
                       uint64_t cohorts) {
    const FlowSeries series = {Key(key, streams.size()), Key(shared_key, streams.size()), packets,
                               application};
    streams.push_back(std::make_unique<FlowStream>(maker, series, slots, cohorts));
    return streams.back()->extent().packets;
  };

  Random random(key);
  const double lane_seconds = ingress.load / network.Lanes() * settings.WindowSeconds();
  const double rare = settings.network.rare_packets_per_second * lane_seconds;
  add(kTelnetFlowPackets, &kTelnetSession, rare / kTelnetFlowPackets + random.Unit(), 1);
  add(kLongDnsFlowPackets, &kLongDnsLookup, rare / kLongDnsFlowPackets + random.Unit(), 1);

  const double packets = settings.network.packets_per_second * lane_seconds - 2 * rare;
  const uint64_t most_cohorts =
      CountCohorts(packets * network.Lanes(), settings.network.interleaved_flows);
  double owed = 0.5;  // What rounding leaves of one size goes to the next.
  for (const FlowSize& size : FlowSizes()) {
    owed += packets / kMeanFlowPackets * size.share * size.packets;
    const auto flows = static_cast<uint64_t>(owed / size.packets);
    const uint64_t cohorts = std::clamp<uint64_t>(
        flows / kLeastSlots, 1,
        size.packets == 1 ? 1 + flows / FlowMaker::kMaxFlowsAtOnce : most_cohorts);
    owed -= add(size.packets, nullptr, flows / cohorts, cohorts);
  }
  return streams;
}

}  // namespace needlepoint::traffic
