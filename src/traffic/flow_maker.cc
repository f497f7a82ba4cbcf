#include "traffic/flow_maker.h"

namespace needlepoint::traffic {
namespace {

// A switch's arc is repeated in each quarter of the sources' probability, turned by a different
// angle, so that every switch sees both busy and rare sources of a destination.
constexpr int kStripeBits = 2;

uint64_t DrawFromArc(const Arc& arc, uint32_t destination, uint64_t bits) {
  const uint64_t stripe = bits % (1 << kStripeBits);
  const uint64_t turn = Mix(uint64_t{destination} << kStripeBits | stripe);
  const uint64_t point = turn + arc.start + (arc.length >> 32) * (bits >> 32);
  return stripe << (64 - kStripeBits) | point >> kStripeBits;
}

}  // namespace

FlowMaker::FlowMaker(const Network& network, const Popularity& popularity,
                     const HomeDestinations& homes, uint32_t switch_index)
    : network_(network),
      popularity_(popularity),
      homes_(homes),
      switch_(network.ingress.switches()[switch_index]) {}

// Proposals follow the fixed weights, and are accepted in proportion to their drift.
template <typename Propose>
void FlowMaker::DrawDestinations(std::span<uint8_t> pending, std::span<Draft> drafts,
                                 Propose propose) const {
  const float scale = popularity_.max_drift() * 0x1p-16F;
  while (!pending.empty()) {
    std::array<uint16_t, kMaxFlowsAtOnce> hurdles;
    for (const uint8_t i : pending) {
      const uint64_t bits = drafts[i].random.Bits();
      propose(bits, drafts[i]);
      hurdles[i] = static_cast<uint16_t>(bits);
    }
    size_t rejected = 0;
    for (const uint8_t i : pending) {
      pending[rejected] = i;
      rejected += hurdles[i] * scale >= popularity_.Drift(drafts[i].rank);
    }
    pending = pending.first(rejected);
  }
}

void FlowMaker::Make(const FlowSeries& series, std::span<const uint64_t> numbers,
                     std::span<FlowState> flows) const {
  NP_CHECK(numbers.size() <= kMaxFlowsAtOnce);
  const Destinations& destinations = network_.destinations;
  std::array<Draft, kMaxFlowsAtOnce> drafts;
  std::array<uint8_t, kMaxFlowsAtOnce> at_home;
  std::array<uint8_t, kMaxFlowsAtOnce> away;
  size_t at_home_count = 0;
  const double shared_share = network_.ingress.shared_flow_share();
  for (size_t i = 0; i < numbers.size(); ++i) {
    const bool shared = ToUnit(series.shared_key + numbers[i] * kGoldenRatio) < shared_share;
    const uint64_t key = Mix((shared ? series.shared_key : series.key) + numbers[i]);
    drafts[i].random = Random(key);
    drafts[i].arc = shared ? Arc() : switch_.arc;
    at_home[at_home_count] = away[i - at_home_count] = i;
    at_home_count += !shared & (ToUnit(key) < switch_.home_share);
  }

  DrawDestinations(std::span(at_home).first(at_home_count), drafts,
                   [&](uint64_t bits, Draft& draft) {
                     const HomeDestinations::Pick pick = homes_.Draw(bits);
                     draft.rank = pick.rank;
                     draft.arc = network_.ingress.HomeArc(pick.place);
                   });
  DrawDestinations(
      std::span(away).first(numbers.size() - at_home_count), drafts,
      [&](uint64_t bits, Draft& draft) { draft.rank = destinations.law().Draw(bits); });

  for (size_t i = 0; i < numbers.size(); ++i) {
    drafts[i].host = popularity_.HostOf(drafts[i].rank);
    destinations.Prefetch(drafts[i].host);
  }

  for (size_t i = 0; i < numbers.size(); ++i) {
    Draft& draft = drafts[i];
    draft.destination = destinations.Address(draft.host);
    const Sources& sources = network_.sources[draft.destination.v6];
    draft.source = sources.law().Draw(DrawFromArc(draft.arc, draft.rank, draft.random.Bits()));
    sources.Prefetch(draft.source);
  }

  const FlowWriter& writer = FlowWriter::Get();
  for (size_t i = 0; i < numbers.size(); ++i) {
    Draft& draft = drafts[i];
    const Application& application =
        series.application != nullptr ? *series.application
                                      : writer.DrawApplication(series.packets, draft.random.Bits());
    flows[i] =
        writer.Start(application, network_.sources[draft.destination.v6].Address(draft.source),
                     draft.destination, series.packets, draft.random.Bits());
  }

  if (const double share = network_.settings.network.probe_share;
      share > 0 && series.packets == 1) {
    for (size_t i = 0; i < numbers.size(); ++i)
      writer.MakeProbe(share, drafts[i].random.Bits(), flows[i]);
  }
}

}  // namespace needlepoint::traffic
