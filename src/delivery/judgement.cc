#include "delivery/judgement.h"

#include "delivery/steady_rows.h"
#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

// A transaction has room for these beside the worst that one result can do.
constexpr size_t kMaxEarlierEventBytes = 15'000;
constexpr size_t kMaxEarlierEventRecords = 16;

// Gives each alert the course that it has in `later`. True if that changed any.
bool TakeCourses(const QueryAlerts& later, QueryAlerts& alerts) {
  bool moved = false;
  auto next = later.by_key.begin();
  for (auto& [key, alert] : alerts.by_key) {
    if (next == later.by_key.end() || next->first != key) next = later.by_key.lower_bound(key);
    if (next == later.by_key.end() || next->first != key) continue;
    const Alert& other = (next++)->second;
    if (other.since != alert.since || other.course == alert.course) continue;
    alert.course = other.course;
    moved = true;
  }
  return moved;
}

void LogEvents(Effect& effect, Window window, const std::string& name, uint32_t level) {
  if (effect.events.empty()) return;
  effect.logged.push_back(
      store::Put(kEventLog.keys.Key(window, name),
                 EncodeEvents(std::exchange(effect.events, {}), level, effect.long_labels)));
}

bool IsFull(const Effect& effect) {
  size_t bytes = 0;
  for (const store::Operation& write : effect.logged) bytes += write.value.size();
  return bytes > kMaxEarlierEventBytes || effect.logged.size() >= kMaxEarlierEventRecords ||
         effect.damaged;
}

void JudgeOne(const Config& config, const Judging::Result& one, Effect& effect) {
  const Record& record = *one.record;
  effect.last = record.window;
  const auto result =
      SplitSteadyRows(config, record.window, record.lines.at(0), effect.next, one.circumstances);
  if (!result.ok()) {
    effect.damaged = record.window;
    return;
  }
  effect.relabels |=
      !effect.next.by_key.empty() && effect.next.labels != result->rest.Labels().dump();
  if (effect.next.by_key.empty()) effect.next.outages = effect.doubts->OutagesBefore(result->rest);
  Circumstances circumstances = one.circumstances;
  circumstances.last_doubts = effect.doubts->DoubtsBefore(result->rest);
  effect.doubts->Note(result->rest, record.window);
  effect.events = AdvanceAlerts(config, record.query, record.window, result->rest, effect.next,
                                circumstances, &effect.long_labels, result->steady);
}

}  // namespace

void Effect::Pack(Window window, const std::string& name, uint32_t level) {
  LogEvents(*this, window, name, level);
  if (saves && packed.empty() && !next.by_key.empty()) packed = PackAlerts(next);
}

Effect Judge(const Config& config, Judging judging) {
  Effect effect{.next = judging.alerts, .doubts = std::move(judging.doubts)};
  const std::string& query = judging.results.at(0).record->query;
  for (const Judging::Result& result : judging.results) {
    if (IsFull(effect)) break;
    JudgeOne(config, result, effect);
    if (!judging.recalls) LogEvents(effect, effect.last, query, judging.level);
  }
  effect.moves_courses = TakeCourses(effect.next, judging.alerts);
  // Those windows' events are settled, even if a restore has since given the alerts an end to send.
  if (judging.recalls)
    return {.next = std::move(judging.alerts), .saves = false, .last = effect.last};
  effect.saves = !effect.logged.empty() || effect.next != judging.alerts ||
                 judging.saving == Saving::kAlways ||
                 (judging.saving == Saving::kIfChanged && effect.moves_courses);
  effect.Pack(effect.last, query, judging.level);
  return effect;
}

}  // namespace needlepoint::delivery
