// A made-up router that sends sFlow to an Exporter in virtual time, and knows its true counts.
#pragma once

#include <map>
#include <random>

#include "bounds/sampled_bounds.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"
#include "sampled/exporter.h"
#include "sampled/test_sflow.h"

namespace needlepoint::sampled {

// All but its ports' indexes may be changed between runs.
class TestRouter {
 public:
  static constexpr Nanos kLength = 3 * kSecond;
  static constexpr Window kFirst = 1'000;

  struct Port {
    uint32_t sub_agent = 0;
    uint32_t one_in = 100;
    uint32_t name = 0;  // If samples give a bundle or a subinterface in its place.
    bool samples_egress = false;
    double kept = 1;  // The part of its due samples that it takes, without saying so.
    int64_t counts_each_as = 1;
    Nanos polled_at = 0;  // Its counters last arrived.

    uint32_t received = 0;
    uint32_t passed = 0;
    uint32_t samples = 0;
  };
  struct Flow {
    uint32_t in = 0;
    uint32_t out = 0;
    int64_t per_second = 0;
  };
  struct SubAgent {
    double loss = 0;  // Of its datagrams.
    uint32_t sequence = 0;
    Nanos booted = 0;
    std::vector<std::string> held;
    std::vector<uint32_t> polled;  // The ports whose counters are held.
    Nanos held_since = 0;
  };
  // Hosts are the flows' indexes.
  struct Sealed : WindowSamples {
    int64_t Low(uint32_t host) const { return Bounds().Fewest(estimates[host]); }
    // `more` are packets that it was later found to lack.
    int64_t High(uint32_t host, uint64_t more = 0) const {
      auto known = static_cast<int64_t>(estimates[host] + lost + more);
      for (const UndatedSample& sample : undated)
        known += sample.packet.Bits(Field::kIpDst) == host ? sample.one_in : 0;
      return partial ? kNever : Bounds().Most(known) + static_cast<int64_t>(missed);
    }
    bool Holds(uint32_t host) const {
      return Low(host) <= truth[host] && truth[host] <= High(host);
    }
    bounds::SampledBounds Bounds() const {
      return {1e-9, one_in, std::reduce(estimates.begin(), estimates.end())};
    }

    Window window = 0;
    std::vector<int64_t> estimates;
    std::vector<int64_t> truth;
  };

  explicit TestRouter(uint64_t seed = 1) : random_(seed) {}

  // Until the next window is sealed.
  const Sealed& SealNext() {
    for (const size_t before = sealed.size(); sealed.size() == before;) Tick();
    return sealed.back();
  }
  const Sealed& Run(Nanos time) {
    for (const Nanos end = now + time; now < end;) Tick();
    return sealed.back();
  }

  void Restart(uint32_t sub_agent) {
    sub_agents[sub_agent] = {.booted = now};
    for (auto& [index, port] : ports) {
      if (port.sub_agent == sub_agent) port.received = port.passed = port.samples = 0;
    }
  }

  std::string Problems() const {
    std::string all;
    for (const std::string& problem : exporter.reports().Recent(now)) all += problem + '\n';
    return all;
  }

  Exporter exporter{"r1", kLength, {}};
  std::map<uint32_t, Port> ports;
  std::vector<Flow> flows;
  std::map<uint32_t, SubAgent> sub_agents;
  Nanos counter_period = kSecond;  // With 0 it sends none.
  bool has_true_pools = false;     // Or else it computes them from its samples.
  bool names_bundles = false;      // In its counters.
  Nanos now = kFirst * kLength;
  std::vector<Sealed> sealed;

 private:
  static constexpr Nanos kTick = 20 * kMillisecond;

  void Tick() {
    std::vector<int64_t>& truth = truth_[WindowOf(now, kLength)];
    truth.resize(flows.size());
    for (uint32_t host = 0; host < flows.size(); ++host) {
      const Flow& flow = flows[host];
      const int64_t packets = flow.per_second * kTick / kSecond;
      truth[host] += packets;
      ports[flow.in].received += packets * ports[flow.in].counts_each_as;
      Sample(flow.in, host, packets);
      if (ports[flow.out].samples_egress) Sample(flow.out, host, packets);
    }
    for (auto& [index, port] : ports) {
      if (counter_period == 0 || (now + index * 7'340 * kMillisecond) % counter_period != 0)
        continue;
      sub_agents[port.sub_agent].polled.push_back(index);
      Hold(port.sub_agent, CountersEntry(index, port.received,
                                         names_bundles ? std::optional(port.name) : std::nullopt));
      Send(port.sub_agent);
    }
    for (auto& [id, agent] : sub_agents) {
      if (now - agent.held_since >= 250 * kMillisecond) Send(id);
    }
    now += kTick;
    Count(now - kLongestSampleDelay);
  }

  uint32_t NameOf(uint32_t index) { return ports[index].name > 0 ? ports[index].name : index; }

  void Sample(uint32_t index, uint32_t host, int64_t packets) {
    Port& port = ports[index];
    port.passed += packets;
    const double due = port.kept * static_cast<double>(packets) / port.one_in;
    while (frames_.size() <= host)
      frames_.push_back(WriteFrame(MakeTcp({Prefix::V4(1), Prefix::V4(frames_.size())}, 0x02), ""));
    for (int left = due > 0 ? std::poisson_distribution(due)(random_) : 0; left > 0; --left) {
      ++port.samples;
      Hold(port.sub_agent,
           FlowEntry({.sequence = port.samples,
                      .source_index = index,
                      .one_in = port.one_in,
                      .input = NameOf(flows[host].in),
                      .output = NameOf(flows[host].out),
                      .pool = has_true_pools ? port.passed : port.samples * port.one_in},
                     frames_[host]));
    }
  }

  void Hold(uint32_t id, std::string entry) {
    SubAgent& agent = sub_agents[id];
    if (agent.held.empty()) agent.held_since = now;
    agent.held.push_back(std::move(entry));
    if (agent.held.size() == 7) Send(id);
  }

  void Send(uint32_t id) {
    SubAgent& agent = sub_agents[id];
    if (agent.held.empty()) return;
    const std::string bytes = Datagram(id, ++agent.sequence, (now - agent.booted) / kMillisecond,
                                       std::exchange(agent.held, {}));
    const std::vector<uint32_t> polled = std::exchange(agent.polled, {});
    if (std::bernoulli_distribution(agent.loss)(random_)) return;
    exporter.Receive(now, bytes);
    for (const uint32_t index : polled) ports[index].polled_at = now;
  }

  // As a switch does.
  void Count(Nanos until) {
    if (until <= kFirst * kLength) return;
    yielded_.resize(flows.size());
    for (exporter.Read(until, *batch_); batch_->size > 0; exporter.Read(until, *batch_)) {
      for (uint32_t i = 0; i < batch_->size; ++i)
        ++yielded_[batch_->packets[i].Bits(Field::kIpDst)];
    }
    if (until % kLength != 0) return;
    const Window window = until / kLength - 1;
    sealed.push_back(
        {exporter.Describe(window), window, std::exchange(yielded_, {}), truth_[window]});
    for (int64_t& estimate : sealed.back().estimates) estimate *= sealed.back().unit;
    exporter.SkipTo(until);
  }

  std::mt19937_64 random_;
  std::vector<std::string> frames_;
  std::map<Window, std::vector<int64_t>> truth_;
  std::vector<int64_t> yielded_;
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
};

}  // namespace needlepoint::sampled
