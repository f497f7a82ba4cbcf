#include "api/window_routes.h"

#include <absl/strings/numbers.h>

#include "api/history_routes.h"
#include "timeline/json.h"

namespace needlepoint::api {
namespace {

constexpr size_t kWindowsListed = 100;

absl::StatusOr<size_t> LimitOf(const Call& call, size_t usual) {
  size_t limit = usual;
  if (call.parameters.contains("limit") && !absl::SimpleAtoi(call.Parameter("limit"), &limit))
    return BadInput("`limit` must be a whole number");
  return limit;
}

absl::Status NoTimeline(const planner::Timelines& timelines,
                        const control::SharedSnapshot& latest) {
  if (latest && latest->plan->members.level < protocol::kTimelineLevel)
    return absl::NotFoundError("timelines are recorded once every node has been upgraded");
  if (timelines.digests().empty())
    return absl::NotFoundError("this planner has no window's timeline yet");
  return absl::NotFoundError(
      fmt::format("this planner has no timeline of that window; it has those from {} to {}",
                  timelines.digests().begin()->first, timelines.digests().rbegin()->first));
}

}  // namespace

void AnswerWindows(planner::PlannerNode& node, const Call& call, const Respond& respond) {
  const absl::StatusOr<size_t> limit = LimitOf(call, kWindowsListed);
  if (!limit.ok()) return respond(Reply::Error(limit.status()));
  const auto& digests = node.timelines().digests();
  std::vector<timeline::Analysis> listed;
  const auto count = static_cast<ptrdiff_t>(std::min(*limit, digests.size()));
  for (auto next = std::prev(digests.end(), count); next != digests.end(); ++next)
    listed.push_back(next->second);
  node.context().Compute(
      [listed = std::move(listed), length = node.context().WindowLength()] {
        Json windows = Json::array();
        for (const timeline::Analysis& one : listed) windows.push_back(SummaryJson(one, length));
        return Reply::Of({{"windows", std::move(windows)}});
      },
      respond);
}

void AnswerWindow(planner::PlannerNode& node, const Call& call, const Respond& respond) {
  const planner::Timelines& timelines = node.timelines();
  const control::SharedSnapshot latest = node.latest().Cached();
  const Nanos length = node.context().WindowLength();
  const std::string text = call.Parameter("window");
  const absl::StatusOr<size_t> limit = LimitOf(call, SIZE_MAX);
  const absl::StatusOr<Window> window =
      text == "latest" ? timelines.last_final().window
                       : ParseTime(text, node.context().environment.Now(), length);
  if (!limit.ok() || !window.ok())
    return respond(Reply::Error(limit.ok() ? window.status() : limit.status()));

  const auto reply = [=, is_final = timelines.board().IsFinal(*window)](timeline::Analysis all) {
    all.Trim(*limit);
    return Reply::Of(DetailJson(all, length, is_final));
  };
  if (const auto* records = timelines.board().Find(*window); records != nullptr && latest) {
    return node.context().Compute(
        [=, records = *records] { return reply(Analyze(records, latest->plan->members)); },
        respond);
  }
  const auto digest = timelines.digests().find(*window);
  respond(digest != timelines.digests().end() ? reply(digest->second)
                                              : Reply::Error(NoTimeline(timelines, latest)));
}

}  // namespace needlepoint::api
