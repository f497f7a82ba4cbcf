#include "traffic/benign.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::traffic {
namespace {

constexpr uint32_t kTelnetFlowPackets = 5;
constexpr uint32_t kLongDnsFlowPackets = 2;
constexpr ptrdiff_t kPrefetchedSlots = 24;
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
    if (ring_.empty() || first != next_) Restart(first);
    next_ = end;
    while (first < end) {
      const Turn turn = TurnOf(first);
      const bool stale = first < stale_until_;
      const uint64_t stop = stale ? std::min(end, stale_until_) : end;
      const uint64_t count = std::min(stop - first, slots_ - turn.slot);
      WriteRun(turn, count, stale, placer);
      first += count;
    }
  }

  void WriteScattered(std::span<const uint64_t> indices, Placer& placer) override {
    while (!indices.empty()) {
      const size_t count = std::min(indices.size(), FlowMaker::kMaxFlowsAtOnce);
      std::array<uint64_t, FlowMaker::kMaxFlowsAtOnce> numbers;
      std::array<FlowState, FlowMaker::kMaxFlowsAtOnce> flows;
      for (size_t i = 0; i < count; ++i) numbers[i] = FlowNumber(TurnOf(indices[i]));
      maker_.Make(series_, std::span(numbers).first(count), flows);
      for (size_t i = 0; i < count; ++i) {
        writer_.Write(flows[i], TurnOf(indices[i]).k, series_.packets, placer.Next(),
                      placer.batch());
      }
      indices = indices.subspan(count);
    }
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

  uint64_t FlowNumber(const Turn& turn) const {
    const uint64_t cohort = (turn.pass + turn.slot % series_.packets) / series_.packets;
    return (cohort == cohorts_ ? 0 : cohort) * slots_ + turn.slot;
  }

  // For one pass every slot is stale: it needs its flow made, even in the middle of it.
  void Restart(uint64_t index) {
    ring_.resize(slots_ + kPrefetchedSlots);
    stale_until_ = index + slots_;
    prepared_until_ = index;
    next_upcoming_ = upcoming_.size();
  }

  // Makes the flows that slots will need next, in that order.
  void PrepareUpcoming() {
    std::array<uint64_t, FlowMaker::kMaxFlowsAtOnce> numbers;
    size_t count = 0;
    while (count < numbers.size() && prepared_until_ < extent().packets) {
      const Turn turn = TurnOf(prepared_until_);
      if (prepared_until_ < stale_until_) {
        numbers[count++] = FlowNumber(turn);
        ++prepared_until_;
        continue;
      }
      // The flows that start in the rest of this pass are of one cohort.
      uint64_t slot = turn.slot + (turn.k == 0 ? 0 : series_.packets - turn.k);
      const uint64_t cohort_start = FlowNumber({turn.pass, static_cast<uint32_t>(slot)}) - slot;
      for (; slot < slots_ && count < numbers.size(); slot += series_.packets) {
        numbers[count++] = cohort_start + slot;
      }
      prepared_until_ += std::min(slot, slots_) - turn.slot;
    }
    maker_.Make(series_, std::span(numbers).first(count), upcoming_);
    next_upcoming_ = 0;
  }

  // Gives every `step`th of the slots its next flow.
  void Refill(std::span<FlowState> slots, uint64_t first, uint64_t step) {
    for (uint64_t i = first; i < slots.size(); i += step) {
      if (next_upcoming_ == upcoming_.size()) PrepareUpcoming();
      slots[i] = upcoming_[next_upcoming_++];
    }
  }

  void WriteRun(const Turn& turn, uint64_t count, bool stale, Placer& shared_placer) {
    const uint32_t packets = series_.packets;
    const std::span<FlowState> flows = std::span(ring_).subspan(turn.slot, count);
    Refill(flows, stale || turn.k == 0 ? 0 : packets - turn.k, stale ? 1 : packets);
    Placer placer = shared_placer;  // Copies stay in registers.
    const FlowWriter& writer = writer_;
    uint32_t k = turn.k;
    for (const FlowState& flow : flows) {
      __builtin_prefetch(&flow + kPrefetchedSlots);
      writer.Write(flow, k, packets, placer.Next(), placer.batch());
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
  std::array<FlowState, FlowMaker::kMaxFlowsAtOnce> upcoming_;
  size_t next_upcoming_ = 0;
  // These are packet numbers.
  uint64_t next_ = 0;
  uint64_t stale_until_ = 0;
  uint64_t prepared_until_ = 0;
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
    const uint64_t cohorts = std::max<uint64_t>(
        1, std::min(flows / kLeastSlots, size.packets == 1 ? flows : most_cohorts));
    owed -= add(size.packets, nullptr, flows / cohorts, cohorts);
  }
  return streams;
}

}  // namespace needlepoint::traffic
