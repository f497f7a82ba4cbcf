#include "sim/staff.h"

#include "archive/history.h"
#include "sim/clients.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kFewestUndrained = 2;
constexpr Nanos kPollGap = 100 * kMillisecond;
constexpr Nanos kHistoryPatience = 10 * kSecond;

absl::StatusOr<archive::HistoryPage> AwaitPage(World& world, planner::PlannerNode& planner,
                                               const archive::HistoryRequest& request) {
  const auto page = std::make_shared<std::optional<absl::StatusOr<archive::HistoryPage>>>();
  archive::ReadHistory(
      planner.context(), planner.archive(), request,
      [page](absl::StatusOr<archive::HistoryPage> got) { *page = std::move(got); });
  runtime::VirtualTime& time = world.time();
  for (const Nanos end = time.Now() + kHistoryPatience; !*page && time.Now() < end;)
    time.RunFor(kMillisecond);
  return page->value_or(absl::DeadlineExceededError("no answer came"));
}

// With no query, the events of all. A failure is given as a line, which no checker expects.
std::vector<std::string> ReadLines(World& world, planner::PlannerNode& planner,
                                   const std::set<std::string>& query) {
  delivery::Feed& feed = query.empty() ? planner.events() : planner.results();
  std::vector<std::string> lines;
  for (std::optional at = archive::HistoryCursor::Of(kFirstWindow, kLastWindow); at;) {
    const auto page = AwaitPage(world, planner, {feed, query, *at});
    if (!page.ok()) return {page.status().ToString()};
    if (!page->lost.empty()) return {"windows are lost"};
    lines.insert(lines.end(), page->lines.begin(), page->lines.end());
    at = page->next;
  }
  return lines;
}

}  // namespace

Drainer::Drainer(World& world, Dice dice) : world_(world), dice_(dice) {
  world_.time().After(dice_.Between(kSecond, 12 * kSecond), [this] { Compose(); });
}

void Drainer::Compose() {
  if (world_.time().Now() >= StartOf(kHealWindow)) return;
  const auto& switches = world_.workload().cluster.topology.switches;
  const bool has_room = drained_.size() + kFewestUndrained < switches.size();
  const std::string name = has_room ? dice_.Pick(switches).name : *drained_.begin();
  open_request_ = fmt::format("drain-{}", ++requests_);
  control::Request request{.id = open_request_};
  if (drained_.erase(name) > 0) {
    request.undrain = {name};
  } else {
    request.drain = {name};
    drained_.insert(name);
  }
  ++world_.history().unanswered_requests;
  Attempt(request);
}

void Drainer::Attempt(const control::Request& request) {
  if (request.id != open_request_) return;
  const auto acknowledge = [this, id = request.id](const absl::StatusOr<control::Answer>& answer) {
    if (!answer.ok() || !answer->conflict.empty() || id != open_request_) return;
    open_request_.clear();
    --world_.history().unanswered_requests;
    world_.history().drained[answer->from] = drained_;
    world_.time().After(dice_.Between(0, 15 * kSecond), [this] { Compose(); });
  };
  CallAnyPlanner(world_, dice_, [request, acknowledge](World::Process& process) {
    process.AsPlanner().Submit(request, acknowledge);
  });
  world_.time().After(kRetryGap, [this, request] { Attempt(request); });
}

TimedReader::TimedReader(World& world, NodeId planner) : world_(world), planner_(planner) {
  KeepConnected();
}

void TimedReader::KeepConnected() {
  if (World::Process* process = world_.Find(planner_); process && connection_.expired()) {
    connection_ = process->connections.emplace_back(std::make_shared<bool>());
    process->environment->After(0, [this, process] { Connect(*process); });
  }
  world_.time().After(kPollGap, [this] { KeepConnected(); });
}

void TimedReader::Connect(World::Process& process) {
  delivery::Subscription::Options options{.position = position_,
                                          .older = &process.AsPlanner().archive()};
  if (!position_) options.from = kFirstWindow;
  delivery::Subscription::Open(
      process.AsPlanner().results(), options,
      [this, &process](const absl::StatusOr<std::shared_ptr<delivery::Subscription>>& opened) {
        if (!opened.ok()) return connection_.reset();
        process.connections.push_back(*opened);
        subscription_ = *opened;
        Read();
      });
}

void TimedReader::Read() {
  subscription_.lock()->Next([this](const absl::StatusOr<delivery::Subscription::Page>& page) {
    if (!page.ok()) return connection_.reset();
    for (const delivery::Delivery& delivery : *page) {
      world_.history().arrivals.try_emplace({delivery.record->query, delivery.record->window},
                                            world_.time().Now());
      position_ = delivery.after;
    }
    Read();
  });
}

void ScheduleLossOfADisk(World& world, Dice dice) {
  const NodeId planner = dice.Pick(world.Nodes(Role::kPlanner));
  world.time().After(dice.Between(0, StartOf(kHealWindow) - world.time().Now()),
                     [&world, planner] { world.ReplaceDiskAtNextBoot(planner); });
}

void ReadHistories(World& world) {
  History& history = world.history();
  std::set<std::string> names;
  for (const History::Commit& commit : history.commits) names.insert(commit.result.query);
  for (const NodeId node : world.Nodes(Role::kPlanner)) {
    planner::PlannerNode& planner = world.Find(node)->AsPlanner();
    if (planner.archive().inventory().floor > kFirstWindow)
      ++history.counters["histories that the store no longer holds"];
    History::Recalled recalled{.events = ReadLines(world, planner, {})};
    for (const std::string& name : names)
      recalled.results[name] = ReadLines(world, planner, {name});
    history.recalled.push_back(std::move(recalled));
  }
}

}  // namespace needlepoint::sim
