#include "api/event_stream.h"

#include "planner/subscription.h"

namespace needlepoint::api {
namespace {

using planner::Subscription;

class EventStream : public Stream {
 public:
  EventStream(const planner::Leadership& leadership, std::shared_ptr<Subscription> subscription,
              std::string name)
      : leadership_(leadership),
        subscription_(std::move(subscription)),
        name_(std::move(name)),
        sent_(subscription_->position()) {}

  void Next(std::function<void(Piece)> done) override {
    subscription_->Next([this, done](absl::StatusOr<Subscription::Page> page) {
      if (!page.ok()) return done(Failure(page.status()));
      std::string text;
      for (const planner::Delivery& delivery : *page) {
        fmt::format_to(std::back_inserter(text), "id: {}\nevent: {}\ndata: {}\n\n",
                       delivery.after.ToString(), name_, delivery.line());
      }
      sent_ = subscription_->position();
      done({std::move(text)});
    });
  }

  // A bare id keeps a quiet client's position inside the retention.
  Piece Heartbeat() override {
    // Another planner may still reach the store.
    const bool cut_off = std::exchange(begun_, true) && !leadership_.StoreReachable();
    return {fmt::format("id: {}\n\n", sent_.ToString()), cut_off};
  }

 private:
  static Piece Failure(const absl::Status& status) {
    const Json error = {{"error", std::string(status.message())}, {"status", HttpStatusOf(status)}};
    return {fmt::format("event: failure\ndata: {}\n\n", Dump(error)), true};
  }

  const planner::Leadership& leadership_;
  const std::shared_ptr<Subscription> subscription_;
  const std::string name_;
  planner::Position sent_;
  bool begun_ = false;
};

absl::StatusOr<Subscription::Options> ReadOptions(const Call& call) {
  Subscription::Options options;
  const std::string header = call.Header("last-event-id");
  if (const std::string id = header.empty() ? call.Parameter("after") : header; !id.empty()) {
    NP_ASSIGN_OR_RETURN(options.position, planner::Position::Parse(id));
  }
  if (call.Parameter("from") == "oldest") {
    options.from = 0;
    options.from_oldest = true;
  } else {
    NP_ASSIGN_OR_RETURN(options.from, call.WindowParameter("from"));
  }
  for (const auto& [name, value] : call.parameters) {
    if (name == "query") options.queries.insert(value);
  }
  return options;
}

}  // namespace

void OpenEventStream(planner::PlannerNode& node, planner::Feed& feed, const std::string& name,
                     const Call& call, const Respond& respond) {
  absl::StatusOr<Subscription::Options> options = ReadOptions(call);
  if (!options.ok()) return respond(Reply::Error(options.status()));
  const bool resumes = options->position.has_value();
  Subscription::Open(
      feed, *std::move(options),
      [&node, name, respond, resumes](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
        if (!subscription.ok()) return respond(Reply::Error(subscription.status()));
        if (resumes && !node.leadership().StoreReachable() && !(*subscription)->HasPageInMemory()) {
          return respond(Reply::Error(absl::UnavailableError("this planner has lost the store")));
        }
        respond({.content_type = kEventStreamType,
                 .stream = std::make_shared<EventStream>(node.leadership(), *subscription, name)});
      });
}

}  // namespace needlepoint::api
