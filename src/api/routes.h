// What each of the API's routes does. docs/openapi.json describes them.
#pragma once

#include <vector>

#include "api/access_control.h"
#include "api/alert_reader.h"
#include "api/board_feeder.h"
#include "api/health.h"
#include "api/output.h"
#include "api/past_questions.h"
#include "api/read_queue.h"
#include "api/result_board.h"
#include "api/shared_reply.h"
#include "api/victim_keeper.h"
#include "api/views.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// Callbacks into it may be pending in the node, so the event loop must not run once it is gone.
class Routes {
 public:
  struct Route {
    std::string method;
    std::string path;  // A segment in braces is a parameter.
    Access access = Access::kRead;
    std::vector<std::string> parameters;  // Of the query string.
    void (Routes::*handler)(const Call&, const Respond&) = nullptr;
    bool heeds_label = false;  // Or else a token that is limited to one is refused.
  };
  static const std::vector<Route>& All();
  static bool IsStream(const std::string& path);

  Routes(planner::PlannerNode& node, AccessControl access_control, NodeSource nodes,
         const Outputs& outputs, std::filesystem::path revoked_tokens = {},
         ZoneSource zones = nullptr);

  // See HttpServer::Handlers.
  std::optional<Reply> Screen(Call& call);
  void Answer(Call call, const Respond& send);

 private:
  void Status(const Call& call, const Respond& respond);
  void Switches(const Call& call, const Respond& respond);
  void Timeline(const Call& call, const Respond& respond);
  void WindowList(const Call& call, const Respond& respond);
  void WindowTimes(const Call& call, const Respond& respond);
  void Queries(const Call& call, const Respond& respond);
  void Query(const Call& call, const Respond& respond);
  void Result(const Call& call, const Respond& respond);
  void Why(const Call& call, const Respond& respond);
  void Changes(const Call& call, const Respond& respond);
  void Plans(const Call& call, const Respond& respond);
  void Results(const Call& call, const Respond& respond);
  void Events(const Call& call, const Respond& respond);
  void PastResults(const Call& call, const Respond& respond);
  void PastEvents(const Call& call, const Respond& respond);
  void AskPast(const Call& call, const Respond& respond);
  void ReadPast(const Call& call, const Respond& respond);
  void Alerts(const Call& call, const Respond& respond);
  void Metrics(const Call& call, const Respond& respond);
  void ListTokens(const Call& call, const Respond& respond);
  void AddToken(const Call& call, const Respond& respond);
  void RevokeToken(const Call& call, const Respond& respond);
  void LoggedChanges(const Call& call, const Respond& respond);
  void File(const Call& call, const Respond& respond);

  Health JudgeCluster(const control::Snapshot* snapshot) const;
  Health HealthFor(const control::Caller& caller, const control::Snapshot* snapshot) const;
  // Valid until the next call.
  const ResultBoard& ResultsFor(const control::Caller& caller);
  Views ViewsFor(const control::Caller& caller, const control::Snapshot& snapshot);
  void ListAlerts(const control::Caller& caller, const Respond& respond);
  void ExplainQuery(const Call& call, const control::SharedSnapshot& snapshot,
                    const Respond& respond);
  void WithHistory(std::function<void()> then);
  void RecallLongResults();
  void RecallPage();
  void EndRecall();
  void AnswerWithHistorySoFar();
  void Submit(const Call& call, bool dry_run, const Respond& respond);
  void WithResult(const Call& call, const Respond& respond,
                  std::function<void(const std::string& line)> then);

  planner::PlannerNode& node_;
  AccessControl access_control_;
  const NodeSource nodes_;
  const ZoneSource zones_;
  const Outputs& outputs_;
  const Window started_;
  Window seen_from_ = started_;  // This planner has seen every result from this window on.
  int gaps_ = 0;                 // In its feed, which that allows for.
  ResultBoard results_;
  BoardFeeder feeder_{node_.context(), results_};
  ResultBoard limited_results_;
  control::TokenBook tokens_;
  std::map<std::pair<std::string, std::string>, SharedReply> alerts_;  // By the callers' label.
  AlertReader alert_reader_{node_.context()};
  ReadQueue reads_;
  PastQuestions past_{node_};
  VictimKeeper victims_{node_, tokens_};
  bool recalling_ = false;
  bool recalled_ = false;
  std::vector<std::function<void()>> awaiting_history_;
  std::shared_ptr<delivery::Subscription> history_;   // While earlier results are being read.
  std::map<bool, std::multiset<std::string>> plans_;  // Who has dry runs, by IsReader.
};

// None if the web page has no file at this path.
std::optional<Reply> WebFileReply(const std::string& path);

}  // namespace needlepoint::api
