#include "api/routes.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>

#include "allocate/shortage.h"
#include "api/event_stream.h"
#include "api/firing.h"
#include "api/history_routes.h"
#include "api/lanes.h"
#include "api/limits.h"
#include "api/metrics.h"
#include "api/request_compiler.h"
#include "api/sampled_queries.h"
#include "api/token_routes.h"
#include "api/views.h"
#include "api/web_files.h"
#include "api/window_routes.h"
#include "base/suggest.h"
#include "delivery/typed_key.h"
#include "store/keys.h"

namespace needlepoint::api {
namespace {

// Well under the silence after which a client leaves a planner.
constexpr Nanos kLongestHistoryWait = 500 * kMillisecond;

using control::SharedSnapshot;

const std::map<std::string, std::string> kContentTypes = {{".html", "text/html; charset=utf-8"},
                                                          {".js", "text/javascript; charset=utf-8"},
                                                          {".css", "text/css; charset=utf-8"},
                                                          {".json", "application/json"},
                                                          {".svg", "image/svg+xml"},
                                                          {".png", "image/png"}};

using Parameters = std::map<std::string, std::string>;

std::optional<Parameters> MatchPath(const std::string& pattern, const std::string& path) {
  const std::vector<std::string> wanted = absl::StrSplit(pattern, '/');
  const std::vector<std::string> given = absl::StrSplit(path, '/');
  if (wanted.size() != given.size()) return std::nullopt;
  Parameters parameters;
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i].starts_with('{')) {
      parameters[wanted[i].substr(1, wanted[i].size() - 2)] = given[i];
    } else if (wanted[i] != given[i]) {
      return std::nullopt;
    }
  }
  return parameters;
}

const Routes::Route* FindRoute(const std::string& path) {
  const auto& routes = Routes::All();
  const auto found = std::ranges::find_if(
      routes, [&](const Routes::Route& route) { return MatchPath(route.path, path).has_value(); });
  return found == routes.end() ? nullptr : &*found;
}

Reply NotFound(const std::string& message) { return Reply::Error(absl::NotFoundError(message)); }

Reply WhyReply(const std::string& line, const std::string& text,
               const control::Snapshot& snapshot) {
  absl::StatusOr<delivery::ResultView> result = delivery::ResultView::Parse(line);
  if (!result.ok()) return Reply::Error(result.status());
  const std::vector<allocate::AllocatedQuery>& queries = snapshot.plan->queries;
  const auto query = std::ranges::find_if(
      queries, [&](const auto& one) { return result->IsOf(one.name, one.version); });
  if (query != queries.end()) result->SetColumns(query->split.steps.back().columns);
  const absl::StatusOr<Json> key = result->ParseKey(text);
  if (!key.ok()) return Reply::Error(key.status());
  Json why = result->Why(*key);
  if (query == queries.end() || !why.contains("affected")) return Reply::Of(why);
  const std::string reason = why["affected"].value("reason", "");
  if (const auto shortage = allocate::FindShortage(*snapshot.plan, *query, reason))
    why["shortage"] = {{"resource", shortage->resource}, {"advice", shortage->advice}};
  return Reply::Of(why);
}

}  // namespace

const std::vector<Routes::Route>& Routes::All() {
  using enum Access;
  constexpr bool kHeedsLabel = true;
  static const std::vector<std::string> kHistoryParameters = {"query", "from", "to", "key",
                                                              "after"};
  static const std::vector<std::string> kPastParameters = {"from", "to", "windows", "total",
                                                           "one_in"};
  static const std::vector<Route> kRoutes = {
      {"GET", "/v1/status", kRead, {}, &Routes::Status, kHeedsLabel},
      {"GET", "/v1/switches", kRead, {}, &Routes::Switches},
      {"GET", "/v1/timeline", kRead, {}, &Routes::Timeline, kHeedsLabel},
      {"GET", "/v1/windows", kRead, {"limit"}, &Routes::WindowList},
      {"GET", "/v1/windows/{window}", kRead, {"limit"}, &Routes::WindowTimes},
      {"GET", "/v1/queries", kRead, {}, &Routes::Queries, kHeedsLabel},
      {"GET", "/v1/queries/{name}", kRead, {}, &Routes::Query, kHeedsLabel},
      {"GET", "/v1/queries/{name}/result", kRead, {"window"}, &Routes::Result, kHeedsLabel},
      {"GET", "/v1/queries/{name}/why", kRead, {"key", "window"}, &Routes::Why, kHeedsLabel},
      {"POST", "/v1/changes", kWrite, {}, &Routes::Changes, kHeedsLabel},
      {"POST", "/v1/plans", kRead, {}, &Routes::Plans, kHeedsLabel},
      {"GET", "/v1/results", kRead, {"query", "from", "after"}, &Routes::Results, kHeedsLabel},
      {"GET", "/v1/events", kRead, {"query", "from", "after"}, &Routes::Events, kHeedsLabel},
      {"GET", "/v1/history/results", kRead, kHistoryParameters, &Routes::PastResults, kHeedsLabel},
      {"GET", "/v1/history/events", kRead, kHistoryParameters, &Routes::PastEvents, kHeedsLabel},
      {"POST", "/v1/past", kWrite, kPastParameters, &Routes::AskPast, kHeedsLabel},
      {"GET", "/v1/past/{id}", kWrite, {"after"}, &Routes::ReadPast, kHeedsLabel},
      {"GET", "/v1/alerts", kRead, {}, &Routes::Alerts, kHeedsLabel},
      {"GET", "/v1/tokens", kManage, {}, &Routes::ListTokens},
      {"POST", "/v1/tokens/{name}", kManage, {}, &Routes::AddToken},
      {"POST", "/v1/tokens/{name}/revoke", kManage, {}, &Routes::RevokeToken},
      {"GET", "/v1/change-log", kRead, {"name", "by", "after"}, &Routes::LoggedChanges},
      {"GET", "/metrics", kRead, {}, &Routes::Metrics, kHeedsLabel},
      {"GET", "/{file}", kAnyone, {}, &Routes::File}};
  return kRoutes;
}

Routes::Routes(planner::PlannerNode& node, AccessControl access_control, NodeSource nodes,
               const Outputs& outputs, std::filesystem::path revoked_tokens, ZoneSource zones)
    : node_(node),
      access_control_(std::move(access_control)),
      nodes_(std::move(nodes)),
      zones_(std::move(zones)),
      outputs_(outputs),
      started_(node.calendar().Current()),
      tokens_(node.context(), std::move(revoked_tokens)) {
  node.results().Observe([this](const delivery::SharedRecord& record) { feeder_.Note(record); });
  node.results().OnTail([this] { RecallLongResults(); });
  RecallLongResults();
}

// Or they would be missing from the metrics until their next windows close.
void Routes::RecallLongResults() {
  const SharedSnapshot& latest = node_.latest().Cached();
  if (!latest)
    return node_.context().environment.After(control::kBeat, [this] { RecallLongResults(); });
  for (const allocate::AllocatedQuery& query : latest->plan->queries) {
    if (!query.split.period.IsLong()) continue;
    const std::string key = store::kResults.Key(
        query.split.period.LastThrough(node_.calendar().Current() - 1), query.name);
    node_.context().store.Run(
        {.then = {store::Get({key})}}, [this](const absl::StatusOr<store::TxnResult>& read) {
          if (!read.ok() || read->entries[0].empty()) return;
          node_.context().Compute(
              [entry = read->entries[0][0]] { return delivery::kResultLog.Decode(entry); },
              [this](absl::StatusOr<delivery::Record> record) {
                if (record.ok())
                  feeder_.NoteEarlier(std::make_shared<const delivery::Record>(*std::move(record)));
              });
        });
  }
}

bool Routes::IsStream(const std::string& path) {
  const Route* route = FindRoute(path);
  return route != nullptr &&
         (route->handler == &Routes::Results || route->handler == &Routes::Events);
}

std::optional<Reply> Routes::Screen(Call& call) {
  const Route* route = FindRoute(call.path);
  if (route != nullptr) {
    call.opens_stream = IsStream(call.path);
    call.is_public = route->access == Access::kAnyone;
    call.writes = route->access >= Access::kWrite;
  }
  const Nanos now =
      std::chrono::steady_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  if (auto refusal =
          access_control_.Check(call, route ? route->access : Access::kRead, now, &tokens_)) {
    if (refusal->status == 401 && HasNamedToken(call))
      call.catch_up = std::bind_front(&control::TokenBook::CatchUp, &tokens_);
    return refusal;
  }
  if (route == nullptr) return NotFound("there is no such route; /openapi.json lists them");
  if (call.caller.IsLimited() && !route->heeds_label) {
    return Reply::Error(
        absl::PermissionDeniedError("this needs a token that is not limited to a label"));
  }
  if (route->handler == &Routes::Plans && call.caller.IsLimited() && !call.caller.writes) {
    return Reply::Error(
        absl::PermissionDeniedError("this token can only read the queries with its label"));
  }
  if (route->method != call.method) {
    return Reply::Error(405, BadInput("{} takes only {}", route->path, route->method));
  }
  for (const auto& [name, value] : call.parameters) {
    if (route->access != Access::kAnyone && std::ranges::count(route->parameters, name) == 0) {
      return Reply::Error(
          BadInput("unknown parameter `{}`. {}", name, DidYouMean(name, route->parameters)));
    }
  }
  call.parameters.merge(*MatchPath(route->path, call.path));
  return std::nullopt;
}

// The screen went by this planner's copy of the tokens, which may lag. Without the store, that
// must do for the cluster's health, which is then most wanted.
void Routes::Answer(Call call, const Respond& send) {
  const Respond respond = [send, caller = call.caller](Reply reply) {
    send(ShownTo(caller, std::move(reply)));
  };
  const auto handler = FindRoute(call.path)->handler;
  const auto held = std::make_shared<const Call>(std::move(call));
  const auto work = [this, handler, held](const Respond& done) {
    constexpr std::array kOfHealth = {&Routes::Status, &Routes::Metrics, &Routes::WindowList,
                                      &Routes::WindowTimes};
    if (held->caller.sha256.empty() ||
        (!node_.leadership().StoreReachable() && std::ranges::count(kOfHealth, handler) > 0)) {
      return (this->*handler)(*held, done);
    }
    tokens_.Confirm(held->caller, [=, this](const absl::Status& admitted) {
      admitted.ok() ? (this->*handler)(*held, done) : done(Reply::Error(admitted));
    });
  };
  constexpr std::array kCostly = {&Routes::Result,     &Routes::Why,        &Routes::PastResults,
                                  &Routes::PastEvents, &Routes::WindowList, &Routes::WindowTimes};
  std::ranges::count(kCostly, handler) > 0 ? reads_.Run(*held, work, respond) : work(respond);
}

const ResultBoard& Routes::ResultsFor(const control::Caller& caller) {
  if (!caller.IsLimited()) return results_;
  limited_results_ = results_.SeenBy(caller);
  return limited_results_;
}

Views Routes::ViewsFor(const control::Caller& caller, const control::Snapshot& snapshot) {
  return {node_, ResultsFor(caller), snapshot, caller};
}

// Problems name queries and hosts.
Health Routes::HealthFor(const control::Caller& caller, const control::Snapshot* snapshot) const {
  Health health = JudgeCluster(snapshot);
  if (!caller.IsLimited()) return health;
  if (!health.results_stopped) return {};
  return {.results_stopped = true, .problems = {"Results have stopped."}};
}

Health Routes::JudgeCluster(const control::Snapshot* snapshot) const {
  std::vector<NodeHealth> nodes = nodes_ ? nodes_() : std::vector<NodeHealth>{};
  if (snapshot == nullptr) return JudgeHealth(nodes, {}, {}, std::nullopt);
  const plan::Members& members = snapshot->plan->members;
  const runtime::Cluster& cluster = node_.context().cluster;
  const std::optional<Window> due = DueWindow(cluster, node_.calendar().Current());
  for (const std::string& name : results_.MissingSwitches()) {
    if (results_.window < due) break;
    const auto ids = members.SwitchesNamed(name, snapshot->Present(node_.calendar().Current()));
    if (!ids.empty())
      nodes.push_back({"switch", name, members.switches[ids[0]].address, "missing"});
  }
  Health health =
      JudgeHealth(nodes, snapshot->catalog, results_.LatestWindows(), due,
                  AlertLag(cluster, snapshot->catalog, node_.results().SettledAt(INT64_MAX),
                           node_.events().SettledAt(INT64_MAX)),
                  started_);
  if (std::string problem = node_.TimeProblem(); !problem.empty()) {
    health.problems.insert(health.problems.begin(), std::move(problem));
  }
  std::ranges::copy(node_.enrollment().Problems(), std::back_inserter(health.problems));
  std::ranges::copy(node_.StorageProblems(), std::back_inserter(health.problems));
  const std::vector<std::string> of_outputs = ProblemsOf(outputs_);
  std::ranges::copy(of_outputs, std::back_inserter(health.problems));
  health.failing_outputs = std::ssize(of_outputs);
  if (zones_) health.zones = zones_();
  for (const ZoneHealth& zone : health.zones) {
    if (cluster.config.spare_zone && !zone.harms.empty()) health.problems.push_back(zone.sentence);
  }
  return health;
}

// Only once someone looks, as it reads a hundred windows of every query. While the store is away,
// or if the reading takes long, `then` gets what there is.
void Routes::WithHistory(std::function<void()> then) {
  if (!recalling_ && gaps_ != node_.results().gaps()) {
    gaps_ = node_.results().gaps();
    seen_from_ = node_.calendar().Current();
    recalled_ = false;
  }
  const Window first =
      std::max(results_.window, seen_from_ - 1) - planner::kUsageHistoryWindows + 1;
  if (recalled_ || first >= seen_from_ || !node_.leadership().StoreReachable()) return then();
  awaiting_history_.push_back(std::move(then));
  if (awaiting_history_.size() == 1) {
    node_.context().environment.After(kLongestHistoryWait, [this] { AnswerWithHistorySoFar(); });
  }
  if (std::exchange(recalling_, true)) return;
  delivery::Subscription::Open(
      node_.results(), {.from = first, .from_oldest = true},
      [this](absl::StatusOr<std::shared_ptr<delivery::Subscription>> subscription) {
        if (!subscription.ok()) return EndRecall();
        history_ = *std::move(subscription);
        RecallPage();
      });
}

void Routes::RecallPage() {
  history_->Next([this](absl::StatusOr<delivery::Subscription::Page> page) {
    if (!page.ok() || !node_.leadership().StoreReachable()) return EndRecall();
    for (const delivery::Delivery& delivery : *page) feeder_.NoteEarlier(delivery.record);
    feeder_.WhenEntered([this] {
      const delivery::Position& at = history_->position();
      recalled_ = at.done > 0 && at.done == at.through;
      recalled_ ? EndRecall() : RecallPage();
    });
  });
}

void Routes::EndRecall() {
  history_.reset();
  recalling_ = false;
  AnswerWithHistorySoFar();
}

void Routes::AnswerWithHistorySoFar() {
  for (const auto& then : std::exchange(awaiting_history_, {})) then();
}

// From memory, so that it answers when the store does not.
void Routes::Status(const Call& call, const Respond& respond) {
  const auto answer = OrFail<SharedSnapshot>(
      respond, [this, respond, caller = call.caller](SharedSnapshot snapshot) {
        Json status = ViewsFor(caller, *snapshot).Status();
        status["planner"]["started_window"] = started_;
        status["health"] = HealthJson(HealthFor(caller, snapshot.get()));
        respond(Reply::Of(status));
      });
  node_.latest().Cached() ? answer(node_.latest().Cached()) : node_.latest().Read(answer);
}

void Routes::Switches(const Call& call, const Respond& respond) {
  node_.latest().Read(OrFail<SharedSnapshot>(
      respond, [this, respond, caller = call.caller](SharedSnapshot snapshot) {
        respond(Reply::Of(ViewsFor(caller, *snapshot).Switches()));
      }));
}

void Routes::Timeline(const Call& call, const Respond& respond) {
  WithHistory([this, respond, caller = call.caller] {
    respond(Reply::Of(TimelineJson(ResultsFor(caller))));
  });
}

void Routes::WindowList(const Call& call, const Respond& respond) {
  AnswerWindows(node_, call, respond);
}

void Routes::WindowTimes(const Call& call, const Respond& respond) {
  AnswerWindow(node_, call, respond);
}

void Routes::Queries(const Call& call, const Respond& respond) {
  node_.latest().Read(OrFail<SharedSnapshot>(
      respond, [this, respond, caller = call.caller](SharedSnapshot snapshot) {
        respond(Reply::Of(ViewsFor(caller, *snapshot).Queries()));
      }));
}

// Only the explaining takes turns. Requests that waited for the store in their turns could not
// share a reading, so the last would wait for as many as there are requests.
void Routes::Query(const Call& call, const Respond& respond) {
  const auto answer = [this, call, respond](SharedSnapshot snapshot) {
    reads_.Run(call, std::bind_front(&Routes::ExplainQuery, this, call, snapshot), respond);
  };
  WithHistory(
      [this, respond, answer] { node_.latest().Read(OrFail<SharedSnapshot>(respond, answer)); });
}

void Routes::ExplainQuery(const Call& call, const SharedSnapshot& snapshot,
                          const Respond& respond) {
  const control::Caller& caller = call.caller;
  const std::string name = call.Parameter("name");
  if (const auto& failed = snapshot->catalog.failed; failed.contains(name) && !caller.IsLimited()) {
    return respond(Reply::Of(FailedJson(name, failed.at(name))));
  }
  const auto live = LiveQueries(*snapshot->plan, node_.calendar().Current(), caller);
  if (!live.contains(name)) {
    std::vector<std::string> names;
    for (const auto& entry : live) names.push_back(entry.first);
    return respond(
        NotFound(fmt::format("no query is named `{}`. {}", name, DidYouMean(name, names))));
  }
  const allocate::AllocatedQuery* query = live.at(name);
  node_.context().Compute(
      [planner = node_.context().planner, snapshot, query, caller,
       json = ViewsFor(caller, *snapshot).Query(*query)] {
        Json explained = json;
        // A plan can quote any row of the query's tables.
        explained["explanation"] =
            caller.IsLimited() && !caller.writes && !query->split.tables.empty()
                ? "This token may not see the plan of a query that reads a table.\n"
                : planner->Explain(*snapshot->plan, *query);
        return Reply::Of(explained);
      },
      respond);
}

void Routes::WithResult(const Call& call, const Respond& respond,
                        std::function<void(const std::string& line)> then) {
  const absl::StatusOr<std::optional<Window>> window = call.WindowParameter("window");
  if (!window.ok()) return respond(Reply::Error(window.status()));
  FindResult(node_, call.Parameter("name"), *window,
             [=, caller = call.caller](const absl::StatusOr<std::string>& line) {
               // The reason would tell whether there is such a query.
               if (line.ok() ? !SeesLine(caller, *line)
                             : caller.IsLimited() && absl::IsNotFound(line.status())) {
                 return respond(NotFound("there is no such result that this token may read"));
               }
               line.ok() ? then(*line) : respond(Reply::Error(line.status()));
             });
}

void Routes::Result(const Call& call, const Respond& respond) {
  WithResult(call, respond, [respond](const std::string& line) { respond({.body = line + '\n'}); });
}

void Routes::Why(const Call& call, const Respond& respond) {
  if (const absl::Status size = delivery::CheckSizeOfKey(call.Parameter("key")); !size.ok())
    return respond(Reply::Error(size));
  WithResult(call, respond, [this, respond, text = call.Parameter("key")](const std::string& line) {
    node_.latest().Read(OrFail<SharedSnapshot>(respond, [=, this](const SharedSnapshot& snapshot) {
      node_.context().Compute([=] { return WhyReply(line, text, *snapshot); }, respond);
    }));
  });
}

void Routes::Submit(const Call& call, bool dry_run, const Respond& respond) {
  const auto submit = [this, dry_run, respond, left = call.client_left, by = call.caller,
                       arrived = node_.latest().revision()](control::Request request) {
    request.arrived = arrived;
    request.by = by;
    const auto token_labels = tokens_.Labels();
    if (!token_labels && by.IsLimited())
      return respond(Reply::Error(absl::UnavailableError("this planner cannot read the tokens")));
    for (allocate::Change& change : request.changes) change.token_labels = token_labels;
    request.dry_run = dry_run;
    request.client_left = left;
    if (request.id.empty()) request.id = fmt::format("{:x}", node_.context().environment.Random());
    const auto reply = [respond](const control::Answer& answer) {
      const absl::Status made = ConflictOf(answer);
      respond(made.ok() ? Reply::Of(AnswerJson(answer)) : Reply::Error(made));
    };
    auto done =
        OrFail<control::Answer>(respond, WithSamplingAdvice(node_, results_, request, reply));
    node_.Submit(std::move(request), std::move(done));
  };
  CompileBody(node_.context(), node_.latest(), call, OrFail<control::Request>(respond, submit));
}

void Routes::Changes(const Call& call, const Respond& respond) { Submit(call, false, respond); }

void Routes::Plans(const Call& call, const Respond& respond) {
  std::multiset<std::string>& of_kind = plans_[IsReader(call.caller)];
  if (of_kind.size() == kMaxPlansOfKind || of_kind.count(call.caller.name) == kMaxPlansOfToken) {
    return respond(Reply::Error(429, absl::UnavailableError("too many dry runs at once")));
  }
  Submit(call, true, [&of_kind, place = of_kind.insert(call.caller.name), respond](Reply reply) {
    of_kind.erase(place);
    respond(std::move(reply));
  });
}

void Routes::Results(const Call& call, const Respond& respond) {
  OpenEventStream(node_, node_.results(), "result", tokens_, call, respond);
}

void Routes::Events(const Call& call, const Respond& respond) {
  OpenEventStream(node_, node_.events(), "alert", tokens_, call, respond);
}

void Routes::PastResults(const Call& call, const Respond& respond) {
  AnswerHistory(node_, node_.results(), call, respond);
}

void Routes::PastEvents(const Call& call, const Respond& respond) {
  AnswerHistory(node_, node_.events(), call, respond);
}

void Routes::AskPast(const Call& call, const Respond& respond) { past_.Ask(call, respond); }

void Routes::ReadPast(const Call& call, const Respond& respond) { past_.Read(call, respond); }

void Routes::Alerts(const Call& call, const Respond& respond) {
  const auto list = std::bind_front(&Routes::ListAlerts, this, call.caller);
  alerts_.try_emplace({call.caller.label, call.caller.label_value}, list)
      .first->second.Get(respond);
}

void Routes::ListAlerts(const control::Caller& caller, const Respond& respond) {
  const auto answer = [this, respond, caller](std::vector<store::Entry> states) {
    const ResultBoard& results = ResultsFor(caller);
    std::map<std::string, ResultBoard::Digest> latest;
    for (const store::Entry& state : states) {
      const auto seen = results.queries.find(state.key.substr(state.key.rfind('/') + 1));
      if (seen != results.queries.end()) latest[seen->first] = seen->second.latest;
    }
    const auto list = [config = node_.context().cluster.config, states = std::move(states),
                       latest = std::move(latest)] {
      const absl::StatusOr<delivery::OpenAlerts> open = delivery::DecodeStates(states);
      return open.ok() ? FiringReply(config, *open, latest) : Reply::Error(open.status());
    };
    node_.context().ComputeApart(AlertListingLane(caller), list, respond);
  };
  alert_reader_.Read(caller, OrFail<std::vector<store::Entry>>(respond, answer));
}

void Routes::Metrics(const Call& call, const Respond& respond) {
  const auto answer = [this, respond,
                       caller = call.caller](const absl::StatusOr<AlertCounts>& alerts) {
    const control::Snapshot* snapshot = node_.latest().Cached().get();
    respond({.content_type = kMetricsType,
             .body = FormatMetrics(node_, ResultsFor(caller), HealthFor(caller, snapshot), snapshot,
                                   alerts.ok() ? &*alerts : nullptr, caller)});
  };
  if (!node_.leadership().StoreReachable()) return answer(absl::UnavailableError(""));
  alert_reader_.Count(call.caller, answer);
}

void Routes::ListTokens(const Call& /*call*/, const Respond& respond) {
  AnswerTokens(tokens_, respond);
}

void Routes::AddToken(const Call& call, const Respond& respond) {
  AnswerAddToken(tokens_, node_.latest(), call, respond);
}

void Routes::RevokeToken(const Call& call, const Respond& respond) {
  AnswerRevokeToken(tokens_, call, respond);
}

void Routes::LoggedChanges(const Call& call, const Respond& respond) {
  AnswerChangeLog(node_.context(), call, respond);
}

void Routes::File(const Call& call, const Respond& respond) {
  respond(WebFileReply(call.path).value_or(NotFound("there is no such file")));
}

std::optional<Reply> WebFileReply(const std::string& path) {
  const std::string name = path.size() > 1 ? path.substr(1) : "index.html";
  const auto file = WebFiles().find(name);
  const auto type = kContentTypes.find(std::filesystem::path(name).extension());
  if (file == WebFiles().end() || type == kContentTypes.end()) return std::nullopt;
  return Reply{.content_type = type->second, .body = std::string(file->second)};
}

}  // namespace needlepoint::api
