// Draws routers with several sub-agents, directions, bundles, rates and faults. Their windows'
// bounds, and the alerts that follow from those, are judged by the routers' true counts.
#include <gtest/gtest.h>

#include "delivery/alerts.h"
#include "query/result.h"
#include "sampled/test_router.h"

namespace needlepoint::sampled {
namespace {

constexpr int kRouterSeeds = 140;
constexpr uint32_t kRouterPorts = 4;
constexpr uint32_t kFloodedHost = 0;
constexpr int64_t kFloodPerSecond = 80'000;
constexpr int64_t kFloodThreshold = 60'000;  // In a window.

enum class RouterFault : uint8_t { kNone, kLoss, kRestart, kRate, kCut, kShedding, kNoSamples };

class RouterTrial {
 public:
  RouterTrial(int seed, bool is_plain) : random_(seed), router_(seed) {
    spdlog::set_level(spdlog::level::err);
    router_.counter_period = Draw(2) == 0 ? kSecond : 30 * kSecond;
    router_.has_true_pools = Draw(2) == 0;
    router_.names_bundles = Draw(2) == 0;
    const bool samples_egress = Draw(2) == 0;
    // Samples are ambiguous where both directions meet a name that is not explained, or a hairpin.
    const bool is_clear = is_plain && samples_egress;
    for (uint32_t index = 1; index <= kRouterPorts; ++index) {
      const bool has_name = Draw(3) == 0 && (!is_clear || router_.names_bundles);
      router_.ports[index] = {.sub_agent = Draw(3),
                              .one_in = 100U << Draw(2),
                              .name = has_name ? 100 + index : 0,
                              .samples_egress = samples_egress};
      const uint32_t step = is_clear ? 1 + Draw(kRouterPorts - 1) : Draw(kRouterPorts);
      const int64_t usual = index == 1 ? 0 : index == 2 ? 20'000 : 5'000 * Draw(3);
      router_.flows.push_back({index, 1 + (index - 1 + step) % kRouterPorts, usual});
    }
    router_.flows.push_back({1, 2, 3'000});
  }

  uint32_t Draw(uint32_t count) { return random_() % count; }

  void Play(RouterFault fault) {
    Run(23);
    router_.Run(Draw(150) * 20 * kMillisecond);
    router_.flows[kFloodedHost].per_second = kFloodPerSecond;
    flood_began = WindowOf(router_.now, TestRouter::kLength);
    Run(3);
    router_.Run(Draw(150) * 20 * kMillisecond);
    TestRouter::Port& port = router_.ports[1];
    double& loss = router_.sub_agents[port.sub_agent].loss;
    if (fault == RouterFault::kLoss) loss = 0.1 * (1 + Draw(5));
    if (fault == RouterFault::kCut) loss = 1;
    if (fault == RouterFault::kRestart) router_.Restart(port.sub_agent);
    if (fault == RouterFault::kRate) port.one_in *= 4;
    if (fault == RouterFault::kShedding) port.kept = 0.1 * (1 + Draw(5));
    if (fault == RouterFault::kNoSamples) port.kept = 0;
    // Only counters, or their absence, show these. So they do a restart or a loss of the last ones.
    may_hide_ = fault != RouterFault::kNone && fault != RouterFault::kRate;
    fault_began_ = router_.now;
    sheds_ = fault == RouterFault::kShedding;
    const bool is_unclear =
        router_.flows[kFloodedHost].out == 1 || (port.name > 0 && !router_.names_bundles);
    can_mask_ = port.kept < 1 && port.samples_egress && is_unclear;
    Run(2 + Draw(20));
    loss = 0;
    port.kept = 1;
    Run(2);
    router_.flows[kFloodedHost].per_second = 0;
    flood_ended = WindowOf(router_.now, TestRouter::kLength);
    Run(35);
    for (const auto& [window, more] : too_low_) {
      const TestRouter::Sealed& sealed = router_.sealed[window - TestRouter::kFirst];
      for (uint32_t host = 0; more && host < sealed.truth.size(); ++host)
        EXPECT_GE(sealed.High(host, *more), sealed.truth[host]) << "never corrected: " << window;
    }
  }

  const TestRouter& router() const { return router_; }

  Window flood_began = kNever;
  Window flood_ended = kNever;
  Window started = kNever;  // The flood's alert, like the next.
  Window ended = kNever;

 private:
  void Run(uint32_t windows) {
    for (; windows > 0; --windows) {
      router_.SealNext();
      while (judged_ < router_.sealed.size()) Judge(router_.sealed[judged_++]);
    }
  }

  bool MayBeTooLow(const TestRouter::Sealed& sealed) const {
    const Nanos end = (sealed.window + 1) * TestRouter::kLength;
    if (!may_hide_ || sealed.checked || sealed.awaited == 0) return false;
    return !(sheds_ && router_.has_true_pools && fault_began_ < end) &&
           router_.ports.at(1).polled_at < end;
  }

  void Judge(const TestRouter::Sealed& sealed) {
    for (auto& [window, more] : too_low_) {
      if (window < sealed.earlier.short_from || !more) continue;
      more =
          sealed.earlier.short_by ? std::optional(*more + *sealed.earlier.short_by) : std::nullopt;
    }
    for (uint32_t host = 0; host < sealed.truth.size(); ++host) {
      EXPECT_LE(sealed.Low(host), sealed.truth[host]) << host << " in " << sealed.window;
      if (sealed.High(host) >= sealed.truth[host]) continue;
      // Where directions cannot be told apart, counters cannot show which samples were shed.
      if (can_mask_ && !sealed.checked) continue;
      EXPECT_TRUE(MayBeTooLow(sealed)) << host << " in " << sealed.window;
      too_low_.try_emplace(sealed.window, 0);
    }
    const auto view = delivery::ResultView::Parse(FormatResult(ResultOf(sealed)));
    for (const std::string& line : AdvanceAlerts({}, "q", sealed.window, view.value(), alerts_)) {
      const delivery::Json event = delivery::Json::parse(line);
      if (event["key"].is_null()) continue;
      if (event["event"] == "start") started = std::min(started, sealed.window);
      if (event["event"] != "end") continue;
      ended = sealed.window;
      EXPECT_TRUE(sealed.window > flood_ended || event["reason"] != "cleared") << sealed.window;
    }
  }

  // Of a query for the flooded host alone.
  static query::Result ResultOf(const TestRouter::Sealed& sealed) {
    query::Result result{.query = "q", .window = sealed.window};
    result.columns = {{.name = "host", .type = Type::kNumber},
                      {.name = "n", .type = Type::kNumber, .is_value = true}};
    result.sampled.emplace();
    if (sealed.awaited > 0) result.sampled->awaited_windows = sealed.awaited;
    const Value host(int64_t{kFloodedHost});
    if (sealed.Low(kFloodedHost) > kFloodThreshold)
      result.rows = {{host, sealed.Low(kFloodedHost)}};
    if (sealed.estimates[kFloodedHost] > kFloodThreshold)
      result.sampled->estimate = {{host, sealed.estimates[kFloodedHost]}};
    if (sealed.High(kFloodedHost) <= kFloodThreshold) return result;
    result.affected = {{.keys = {{"host", host}}, .reason = query::Reason::kSampled}};
    if (sealed.partial || sealed.missed > 0)
      result.affected[0] = {{{"host", host}}, query::Reason::kSwitchMissing, {}, {"r1"}};
    return result;
  }

  std::mt19937_64 random_;
  TestRouter router_;
  size_t judged_ = 0;
  bool may_hide_ = false;
  bool sheds_ = false;
  bool can_mask_ = false;
  Nanos fault_began_ = kNever;
  // By window: what it was later said to lack, or none if that was unbounded.
  std::map<Window, std::optional<uint64_t>> too_low_;
  delivery::QueryAlerts alerts_;
};

TEST(Routers, BoundsHoldAndNoAlertIsClearedWhileItsFloodLasts) {
  for (int seed = 0; seed < kRouterSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RouterTrial trial(seed, false);
    trial.Play(static_cast<RouterFault>(seed % 7));
    EXPECT_LE(trial.started, trial.flood_began + 1);
    EXPECT_NE(trial.ended, kNever);
  }
}

// Gives its width over that which sampling alone makes. Samples near a boundary add to that.
double ExpectNothingLost(const TestRouter::Sealed& sealed) {
  EXPECT_FALSE(sealed.partial);
  EXPECT_EQ(sealed.lost + sealed.missed, 0);
  EXPECT_LE(sealed.one_in, 200);
  const int64_t truth = sealed.truth[kFloodedHost];
  const int64_t least = sealed.Bounds().Most(truth) - sealed.Bounds().Fewest(truth);
  return static_cast<double>(sealed.High(kFloodedHost) - sealed.Low(kFloodedHost)) /
         static_cast<double>(least);
}

TEST(Routers, AHealthyOneHasNarrowBoundsAndPromptAlerts) {
  for (int seed = 0; seed < kRouterSeeds / 2 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RouterTrial trial(seed, true);
    trial.Play(RouterFault::kNone);
    const TestRouter& router = trial.router();
    double widths = 0;
    for (Window window = trial.flood_began + 1; window < trial.flood_ended; ++window)
      widths += ExpectNothingLost(router.sealed[window - TestRouter::kFirst]);
    widths /= static_cast<double>(trial.flood_ended - trial.flood_began - 1);
    EXPECT_LT(widths, 1.19);  // A tenth over the 1.09 that such routers have on average.
    EXPECT_EQ(router.Problems(), "");
    EXPECT_LE(trial.started, trial.flood_began + 1);
    // The end hold is two windows.
    EXPECT_LE(trial.ended, trial.flood_ended + 2 + router.counter_period / TestRouter::kLength);
  }
}

}  // namespace
}  // namespace needlepoint::sampled
