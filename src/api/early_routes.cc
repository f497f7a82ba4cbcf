#include "api/early_routes.h"

#include "api/metrics.h"
#include "api/routes.h"
#include "api/views.h"
#include "runtime/event_loop.h"

namespace needlepoint::api {

Reply AnswerEarly(Call& call, AccessControl& access_control, uint32_t planner,
                  const std::vector<NodeHealth>& nodes) {
  call.opens_stream = Routes::IsStream(call.path);
  const std::optional<Reply> file = WebFileReply(call.path);
  const Access needed = file ? Access::kAnyone : Access::kRead;
  if (auto refusal = access_control.Check(call, needed, net::SteadyNow())) return *refusal;
  const bool reads = call.method == "GET";
  if (reads && file) return *file;
  if (reads && call.path == "/v1/windows") return Reply::Of({{"windows", Json::array()}});
  if (!reads || !LacksStore(nodes) || (call.path != "/v1/status" && call.path != "/metrics")) {
    return Reply::Error(absl::UnavailableError("this planner has not started yet"));
  }
  const Health health = JudgeHealth(nodes, {}, {}, std::nullopt);
  if (call.path == "/metrics") {
    return {.content_type = kMetricsType, .body = FormatEarlyMetrics(health)};
  }
  return Reply::Of({{"planner", {{"id", planner}, {"leading", false}, {"store_reachable", false}}},
                    {"health", HealthJson(health)}});
}

}  // namespace needlepoint::api
