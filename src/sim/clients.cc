#include "sim/clients.h"

namespace needlepoint::sim {
namespace {

constexpr Nanos kWatchTimeout = 3 * kSecond;
constexpr int kNamesPerOperator = 3;
constexpr int kLostAnswerPercent = 15;
constexpr int kCutPagePercent = 5;

}  // namespace

void CallAnyPlanner(World& world, Dice& dice, std::function<void(World::Process&)> call) {
  World::Process* process = world.Find(dice.Pick(world.Nodes(Role::kPlanner)));
  if (process == nullptr) return;
  process->environment->After(world.conditions().one_way,
                              [process, call = std::move(call)] { call(*process); });
}

Operator::Operator(World& world, std::string name, Dice dice, Draw draw)
    : world_(world), name_(std::move(name)), dice_(dice), draw_(std::move(draw)) {
  world_.time().After(dice_.Between(kSecond, 5 * kSecond), [this] { Compose(); });
}

std::vector<allocate::Change> Operator::DrawRandomChanges() {
  std::vector<allocate::Change> changes;
  const uint32_t first = dice_.Below(kNamesPerOperator);
  for (uint32_t i = 0, count = dice_.Percent(20) ? kNamesPerOperator : 1; i < count; ++i) {
    allocate::Change& change = changes.emplace_back();
    change.name = fmt::format("{}_{}", name_, (first + i) % kNamesPerOperator);
    if (dice_.Percent(75))
      change.query = RandomQuery(change.name, dice_, world_.workload().spans_time);
  }
  return changes;
}

void Operator::Compose() {
  if (world_.time().Now() >= StartOf(kHealWindow)) return;
  request_ = {.id = fmt::format("{}-{}", name_, ++requests_),
              .changes = draw_ ? draw_(dice_) : DrawRandomChanges()};
  ++world_.history().unanswered_requests;
  Attempt();
}

void Operator::Attempt() {
  const bool answer_is_lost =
      dice_.Percent(kLostAnswerPercent) && world_.time().Now() < StartOf(kHealWindow);
  CallAnyPlanner(world_, dice_, [=, this, request = *request_](World::Process& process) {
    process.AsPlanner().Submit(request, [=, this](const absl::StatusOr<control::Answer>& answer) {
      if (answer.ok() && !answer_is_lost) Acknowledge(request.id, *answer);
    });
  });
  world_.time().After(kRetryGap, [this, attempt = ++attempts_] {
    if (!request_ || attempt != attempts_) return;
    ++world_.history().counters["requests retried"];
    Attempt();
  });
}

void Operator::Acknowledge(const std::string& id, const control::Answer& answer) {
  if (!request_ || request_->id != id) return;
  History& history = world_.history();
  for (size_t i = 0; i < request_->changes.size(); ++i) {
    history.changes.push_back(
        {request_->changes[i].query, answer.verdicts.at(i), world_.time().Now()});
  }
  --history.unanswered_requests;
  request_.reset();
  const bool burst = dice_.Percent(35);
  world_.time().After(burst ? 0 : dice_.Between(0, 10 * kSecond), [this] { Compose(); });
}

Watcher::Watcher(World& world, Dice dice) : world_(world), dice_(dice) { ReconnectIfSilent(); }

void Watcher::ReconnectIfSilent() {
  if (world_.time().Now() - last_heard_ >= kWatchTimeout) Connect();
  world_.time().After(kSecond / 2, [this] { ReconnectIfSilent(); });
}

void Watcher::Connect() {
  last_heard_ = world_.time().Now();
  if (position_) ++world_.history().counters["watches resumed"];
  delivery::Subscription::Options options{.position = position_};
  if (!position_) options.from = kFirstWindow;
  CallAnyPlanner(world_, dice_, [=, this, connection = ++connection_](World::Process& process) {
    delivery::Subscription::Options own = options;
    if (world_.workload().archives) own.older = &process.AsPlanner().archive();
    delivery::Subscription::Open(
        process.AsPlanner().results(), own,
        [=, this, &process](absl::StatusOr<std::shared_ptr<delivery::Subscription>> opened) {
          if (!opened.ok()) return;
          process.connections.push_back(*opened);
          Read(*opened, connection);
        });
  });
}

void Watcher::Read(const std::weak_ptr<delivery::Subscription>& subscription, int connection) {
  subscription.lock()->Next([=, this](absl::StatusOr<delivery::Subscription::Page> page) {
    if (connection != connection_ || !page.ok()) return;
    const bool cut = world_.time().Now() < StartOf(kHealWindow) && dice_.Percent(kCutPagePercent);
    if (cut) page->resize(dice_.Below(page->size() + 1));
    for (const delivery::Delivery& delivery : *page) {
      world_.history().watched.push_back({.query = delivery.record->query,
                                          .window = delivery.record->window,
                                          .line = delivery.line()});
      position_ = delivery.after;
    }
    if (cut) return Connect();
    if (!page->empty()) last_heard_ = world_.time().Now();
    Read(subscription, connection);
  });
}

}  // namespace needlepoint::sim
