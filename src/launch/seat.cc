#include "launch/seat.h"

#include <spdlog/spdlog.h>

#include "packet/timeline.h"

namespace needlepoint::launch {
namespace {

constexpr Nanos kNoticeGap = 15 * kSecond;

// Runs the loop until `obstacle` gives nothing, and logs what it gives now and then.
absl::Status AwaitClear(net::EventLoop& loop, const std::function<std::string()>& obstacle) {
  while (true) {
    absl::Status waited = loop.RunUntil([&] { return obstacle().empty(); }, kNoticeGap);
    if (!absl::IsDeadlineExceeded(waited)) return waited;
    spdlog::warn("{}", obstacle());
  }
}

}  // namespace

absl::StatusOr<Seat> AwaitSeat(Participant& self, const SwitchEntry& entry,
                               switches::PlanSubscriber& plans) {
  self.OnMessage([&plans](messages::NodeId from, messages::Message message, size_t /*bytes*/) {
    plans.Receive(from, message);
  });
  plans.OnMembers(std::bind_front(&Participant::Learn, &self));
  plans.Start();
  self.MarkReady();
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), [&]() -> std::string {
    return plans.origin() ? "" : "waiting for a planner or a stream node to start the cluster";
  }));
  const messages::Origin origin = plans.origin().value_or(messages::Origin{});
  Seat seat{.cluster = self.TakeStart({origin.first_window, origin.wall})};
  const Window now = WindowOf(self.loop().Now(), seat.cluster.config.window_length);
  plans.NeedFrom(seat.cluster.unpaced ? 0 : now);
  NP_RETURN_IF_ERROR(AwaitClear(self.loop(), [&]() -> std::string {
    const auto plan = plans.LatestLoaded(kNever);
    if (!plan) return "waiting for a plan";
    const std::optional<uint32_t> id = planning::FindSwitch(plan->members.topology, entry.name);
    if (!id) return "this switch is not a member of the cluster: see `needlepoint node add`";
    seat.id = *id;
    seat.cluster.topology = plan->members.topology;
    return "";
  }));
  self.Identify({messages::Role::kSwitch, seat.id});
  return seat;
}

}  // namespace needlepoint::launch
