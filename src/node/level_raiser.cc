#include "node/level_raiser.h"

#include <spdlog/spdlog.h>

#include "protocol/level.h"

namespace needlepoint::node {
namespace {

// An earlier release cannot read a plan with a checksum, and so learns of no level. It would go on,
// and skip each record as damaged. But it exits if the record of the start has one.
void ShutOutEarlierReleases(Participant& self) {
  RewriteStart(self.store(), [&self](const absl::Status& written) {
    if (!written.ok()) self.loop().AfterWall(kSecond, [&self] { ShutOutEarlierReleases(self); });
  });
}

}  // namespace

void RaiseLevelWhenAllHaveIt(Participant& self, planner::PlannerNode& planner) {
  const auto again = [&self, &planner] { RaiseLevelWhenAllHaveIt(self, planner); };
  const control::SharedSnapshot latest = planner.latest().Cached();
  const uint32_t level = protocol::BuildLevel();
  if (!latest) return self.loop().AfterWall(kSecond, again);
  if (latest->plan->members.level >= level) {
    self.NoteLevel(latest->plan->members);
    return ShutOutEarlierReleases(self);
  }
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
