// The time by which stream nodes and planners act: what most switches agree on, carried forward by
// a steady clock.
//
// Switches carry it forward too, so setting any number of hosts' clocks does not move it. It is
// taken from hosts' clocks only when nothing carries it, or when an operator says that they are
// right. Until most switches have answered, a node counts on from the last time in the store. That
// may be behind, but is never ahead.
#pragma once

#include <optional>

#include "plan/drains.h"
#include "store/store.h"
#include "timekeeping/carried_time.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::timekeeping {

// The host's environment, but for Now.
class ClusterClock : public runtime::Environment {
 public:
  // `host` and `store` outlive it.
  ClusterClock(const runtime::Cluster& cluster, runtime::Environment& host, store::Store& store);

  void Start();

  // Given the latest plan's, once a window or more. They say which switches count.
  void Follow(const plan::Members& members, const std::vector<plan::Drain>& drains, Window from);
  const std::vector<uint32_t>& witnesses() const { return witnesses_; }

  // A switch's answer to a pull that left at `asked` on the steady clock.
  void Hear(uint32_t switch_index, Nanos asked, const protocol::Report& report);
  void Hear(const protocol::SetTime& order);

  // Most switches or an operator have told the time.
  bool Agreed() const { return agreed_; }
  // Until then, and after a step of the host's clock, which may show that its machine was frozen.
  bool NeedsAnswers() const { return !agreed_ || stepped_; }
  // Now has come for certain, so earlier windows have closed.
  bool NotAhead() const;
  // And it is not behind either, so later windows have yet to begin.
  bool Sure();

  // A sentence for an operator. Empty if all is well.
  std::string Problem();

  // A span of real time, in trace time.
  Nanos Real(Nanos span) const { return static_cast<Nanos>(static_cast<double>(span) * speed_); }

  Nanos Now() override { return is_replay_ ? host_.Now() : host_.Steady() + offset_; }
  Nanos Steady() override { return host_.Steady(); }
  void After(Nanos delay, std::function<void()> callback) override {
    host_.After(delay, std::move(callback));
  }
  void Send(protocol::NodeId to, protocol::Message message) override {
    host_.Send(to, std::move(message));
  }
  void Offload(std::function<void()> work, std::function<void()> done) override {
    host_.Offload(std::move(work), std::move(done));
  }
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override {
    host_.OffloadApart(lane, std::move(work), std::move(done));
  }
  uint64_t Random() override { return host_.Random(); }

 private:
  // Times are kept as offsets from the steady clock, so that they carry themselves forward.
  struct Range {
    Nanos low = 0;
    Nanos high = 0;
  };
  struct Reading {
    Nanos heard = 0;  // On the steady clock.
    Nanos round_trip = 0;
    Nanos clock = 0;  // At least, like the next.
    std::optional<Nanos> carried;
  };
  using Pick = std::optional<Nanos> (*)(const Reading&);

  void ReadStore();
  void JudgeSoon();
  void Judge();
  void FollowCarried(const Range& carried, Nanos own);
  std::vector<Range> Ranges(Pick pick);
  std::optional<Range> Majority(Pick pick);
  ptrdiff_t Margin(Nanos offset, Pick pick);
  bool IsOwnClockRight();

  runtime::Environment& host_;
  store::Store& store_;
  const Nanos window_length_;
  const double speed_;
  const bool is_replay_;  // Whose time leaps by design.
  const Nanos began_;     // On the steady clock.

  Nanos offset_;
  Nanos own_offset_;  // When the answers were last judged.
  bool agreed_;
  bool stepped_ = false;  // And most switches have not answered since.
  Nanos floor_;           // The offset is at least this, by the store.
  std::optional<TimePassed> stored_;
  Nanos read_ = 0;           // When the last reading of it ended, on the steady clock.
  Nanos unwritten_for_ = 0;  // How long the store has worked with no planner storing the time.
  Nanos heard_ = began_;     // When a switch last answered, on the steady clock,
  Nanos followed_ = began_;  // and the same as of when most last carried a time.
  std::vector<uint32_t> witnesses_;
  std::vector<std::optional<Reading>> readings_;  // By switch.
  bool judging_ = false;
};

}  // namespace needlepoint::timekeeping
