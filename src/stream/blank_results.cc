#include "stream/blank_results.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "stream/contained.h"

namespace needlepoint::stream {
namespace {

// A look-up reads the whole index of repeated results, so short stretches stay out of it.
constexpr Window kLeastStretch = 32;
constexpr uint32_t kLongStretchLevel = 2;  // Earlier releases cannot read a long query's.

}  // namespace

bool BlankResults::IsDropped(const plan::Plan& plan, Window window) const {
  const std::vector<uint32_t> drained = plan.DrainedIn(window);
  int64_t dropped = 0;
  int64_t silent = 0;
  for (uint32_t index = 0; index < plan.members.switches.size(); ++index) {
    if (links_.HasDropped(index, window)) {
      ++dropped;
    } else if (plan.members.switches[index].Serves(window) &&
               std::ranges::count(drained, index) == 0) {
      if (links_.StateOf(index) != Links::State::kSilent) return false;
      ++silent;
    }
  }
  // If all are silent, they may have left since, or this node may be cut off.
  return dropped > 0 || (silent > 0 && links_.ReachesSwitches());
}

std::optional<Finished> BlankResults::Make(const Pending& pending, Window last) {
  const Period period = pending.query->split.period;
  if (period.LastThrough(last) - pending.window < kLeastStretch) return MakeOne(pending);
  if (period.IsLong()) {
    const auto latest = plans_.LatestLoaded(kNever - 1);
    if (!latest || latest->members.level < kLongStretchLevel) return MakeOne(pending);
  }
  Pending end = pending;
  // Switches drop windows in order.
  for (Window held = std::min(last, LastSetUpAlike(context_, plans_, pending)) + 1;
       end.window + 1 < held;) {
    const Window middle = std::midpoint(end.window, held);
    (IsDropped(*pending.plan, middle) ? end.window : held) = middle;
  }
  end.window = period.LastThrough(end.window);
  if (end.window - pending.window < kLeastStretch) return MakeOne(pending);
  std::optional<Finished> finished = MakeOne(end);
  if (finished) {
    finished->pending = pending;
    finished->repeats = {.count = (end.window - pending.window) / period.windows,
                         .window_length = context_.timing.window,
                         .period = period.windows};
  }
  return finished;
}

// The result of a run that every switch has failed.
std::optional<Finished> BlankResults::MakeOne(const Pending& pending) {
  const auto setup = SetUpRun(context_, plans_, pending, false);
  if (!setup) return std::nullopt;
  const std::unique_ptr<fetch::QueryRun> run = make_run_(*setup);
  for (uint32_t index = 0; index < pending.plan->members.switches.size(); ++index) {
    run->GiveUp(index);
  }
  const std::array findings = {run->Finish(std::nullopt).findings};
  return ContainedResult(*setup, findings, pending, context_.timing.window);
}

}  // namespace needlepoint::stream
