// Draws the benign flows that enter at one switch in one window.
#pragma once

#include <cstdint>
#include <span>

#include "traffic/applications.h"
#include "traffic/network.h"
#include "traffic/popularity.h"
#include "traffic/stream.h"

namespace needlepoint::traffic {

// Flows of one size, numbered from 0. Each depends on its number alone.
struct FlowSeries {
  uint64_t key = 0;
  uint64_t shared_key = 0;  // The same at the switches that share flows.
  uint32_t packets = 1;
  const Application* application = nullptr;  // Null: drawn for each flow.
};

class FlowMaker {
 public:
  static constexpr size_t kMaxFlowsAtOnce = 96;

  // The arguments must outlive it.
  FlowMaker(const Network& network, const Popularity& popularity, const HomeDestinations& homes,
            uint32_t switch_index);

  // Many at once is several times faster: it goes through them stage by stage, so that their
  // cache misses overlap and rejected draws cost no branch.
  void Make(const FlowSeries& series, std::span<const uint64_t> numbers,
            std::span<FlowState> flows) const;

 private:
  struct Draft {
    Random random{0};
    uint32_t rank = 0;  // The destination's.
    Arc arc;
    Destinations::Host host;
    Prefix destination;
    uint32_t source = 0;  // A rank.
  };

  template <typename Propose>
  void DrawDestinations(std::span<uint8_t> pending, std::span<Draft> drafts, Propose propose) const;

  const Network& network_;
  const Popularity& popularity_;
  const HomeDestinations& homes_;
  const Ingress::Switch& switch_;
};

}  // namespace needlepoint::traffic
