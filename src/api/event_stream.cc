#include "api/event_stream.h"

#include "api/access_control.h"
#include "api/attempts.h"
#include "api/limits.h"
#include "api/sse_parser.h"
#include "base/wire.h"
#include "delivery/subscription.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

using delivery::Subscription;

class EventStream : public Stream {
 public:
  EventStream(const planner::Leadership& leadership, std::shared_ptr<Subscription> subscription,
              std::string name, std::string suffix, const control::TokenBook& tokens,
              control::Caller caller, bool timed)
      : leadership_(leadership),
        subscription_(std::move(subscription)),
        name_(std::move(name)),
        suffix_(std::move(suffix)),
        tokens_(tokens),
        caller_(std::move(caller)),
        timed_(timed),
        sent_(subscription_->position()) {}

  void Next(std::function<void(Piece)> done) override {
    subscription_->Next([this, done](absl::StatusOr<Subscription::Page> page) {
      // The client then resumes at another planner, whose archive may be whole.
      if (WorthRetrying(page.status())) return done({.last = true});
      if (!page.ok()) return done(Failure(page.status()));
      if (IsRevoked()) return done(Heartbeat());
      std::string text;
      for (const delivery::Delivery& delivery : *page) {
        if (!SeesLine(caller_, delivery.line())) continue;
        sent_ = delivery.after;
        fmt::format_to(std::back_inserter(text), "id: {}{}\nevent: {}\ndata: {}\n\n",
                       delivery.after.ToString(), suffix_, name_, delivery.line());
      }
      // In the midst of a pass, a position can hold the name of another's query.
      const delivery::Position& at = subscription_->position();
      if (!caller_.IsLimited() || at.query.empty()) sent_ = at;
      if (timed_ && subscription_->HasCaughtUp() && net::SteadyNow() >= beat_ + kHeartbeatInterval)
        text += Beat(true);
      done({std::move(text)});
    });
  }

  // A bare id keeps a quiet client's position inside the retention.
  Piece Heartbeat() override {
    if (IsRevoked()) return Failure(absl::UnauthenticatedError("the token has been revoked"));
    const bool is_first = !std::exchange(begun_, true);
    // Another planner may still reach the store.
    return {Beat(timed_ && is_first), !is_first && !leadership_.StoreReachable()};
  }

 private:
  std::string Beat(bool with_time) {
    beat_ = net::SteadyNow();
    return fmt::format("id: {}{}\n{}\n", sent_.ToString(), suffix_,
                       with_time ? fmt::format("data: {}\n", beat_) : "");
  }

  bool IsRevoked() const { return !caller_.sha256.empty() && !tokens_.Find(caller_.sha256).ok(); }

  Piece Failure(const absl::Status& status) const {
    Json error = Json::parse(ShownTo(caller_, Reply::Error(status)).body);
    error["status"] = HttpStatusOf(status);
    return {fmt::format("event: failure\ndata: {}\n\n", Dump(error)), true};
  }

  const planner::Leadership& leadership_;
  const std::shared_ptr<Subscription> subscription_;
  const std::string name_;
  const std::string suffix_;  // Of each id.
  const control::TokenBook& tokens_;
  const control::Caller caller_;
  const bool timed_;  // See kTimedBeatsHeader.
  Nanos beat_ = 0;    // When the last heartbeat was made.
  delivery::Position sent_;
  bool begun_ = false;
};

// An event's id is a position, and then this. A position means nothing in another store, or in the
// same one after a restore. The ids of 0.5.0 have no suffix.
constexpr char kSuffixMark = '@';
std::string SuffixOf(const planner::PlannerNode& node, const delivery::Feed& feed) {
  const Window first = node.context().cluster.timeline.AtOrAfter(0);
  return fmt::format("{}{:08x}", kSuffixMark,
                     static_cast<uint32_t>(wire::Fingerprint(first, feed.epoch())));
}

std::string LastId(const Call& call) {
  const std::string header = call.Header("last-event-id");
  return header.empty() ? call.Parameter("after") : header;
}

absl::StatusOr<Subscription::Options> ReadOptions(const Call& call) {
  Subscription::Options options;
  if (const std::string id = LastId(call); !id.empty()) {
    NP_ASSIGN_OR_RETURN(options.position,
                        delivery::Position::Parse(id.substr(0, id.find(kSuffixMark))));
  }
  if (call.Parameter("from") == "oldest") {
    options.from = 0;
    options.from_oldest = true;
  } else {
    NP_ASSIGN_OR_RETURN(options.from, call.WindowParameter("from"));
  }
  options.queries = call.Parameters("query");
  return options;
}

}  // namespace

void OpenEventStream(planner::PlannerNode& node, delivery::Feed& feed, const std::string& name,
                     const control::TokenBook& tokens, const Call& call, const Respond& respond) {
  absl::StatusOr<Subscription::Options> options = ReadOptions(call);
  if (!options.ok()) return respond(Reply::Error(options.status()));
  options->older = &node.archive();
  Subscription::Open(
      feed, *std::move(options),
      [&node, &feed, &tokens, caller = call.caller, name, respond,
       timed = !call.Header(kTimedBeatsHeader).empty(),
       id = LastId(call)](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
        if (!subscription.ok()) return respond(Reply::Error(subscription.status()));
        const std::string suffix = SuffixOf(node, feed);
        if (id.find(kSuffixMark) != std::string::npos && !id.ends_with(suffix)) {
          return respond(Reply::Error(delivery::FromAnotherStore()));
        }
        if (!id.empty() && !node.leadership().StoreReachable() &&
            !(*subscription)->HasPageInMemory()) {
          return respond(Reply::Error(absl::UnavailableError("this planner has lost the store")));
        }
        if (!id.empty() && (*subscription)->WaitsForCatchUp())
          return respond(Reply::Error(absl::UnavailableError("this planner is catching up")));
        respond({.content_type = kEventStreamType,
                 .stream = std::make_shared<EventStream>(node.leadership(), *subscription, name,
                                                         suffix, tokens, caller, timed)});
      });
}

}  // namespace needlepoint::api
