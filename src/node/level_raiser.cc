#include "node/level_raiser.h"

#include <spdlog/spdlog.h>

#include "protocol/level.h"

namespace needlepoint::node {

void RaiseLevelWhenAllHaveIt(Participant& self, planner::PlannerNode& planner) {
  const auto again = [&self, &planner] { RaiseLevelWhenAllHaveIt(self, planner); };
  const control::SharedSnapshot latest = planner.latest().Cached();
  const uint32_t level = protocol::BuildLevel();
  if (!latest || latest->plan->members.level >= level) return self.loop().AfterWall(kSecond, again);
  const Nanos asked = net::SteadyNow();
  self.ProbeAll();
  self.loop().AfterWall(kSecond, [=, &self, &planner] {
    if (self.LowestLevelSince(asked) < level) return again();
    planner.Submit({.id = fmt::format("level-{:016x}", self.loop().Random()), .level = level},
                   [=](const absl::StatusOr<control::Answer>& answer) {
                     if (answer.ok() && answer->conflict.empty())
                       spdlog::info("protocol level {} holds from window {}", level, answer->from);
                     again();
                   });
  });
}

}  // namespace needlepoint::node
