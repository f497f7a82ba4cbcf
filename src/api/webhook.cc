#include "api/webhook.h"

#include <spdlog/spdlog.h>

#include "api/limits.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

using delivery::Position;
using delivery::Subscription;

constexpr Nanos kPatience = 10 * kSecond;
constexpr Nanos kPatiencePerEvent = 40 * kMillisecond;
constexpr Nanos kFirstRetry = 250 * kMillisecond;
constexpr int kMaxRetryDoublings = 7;
constexpr int kMaxRejections = 3;

Nanos PatienceFor(size_t events) {
  return kPatience + kPatiencePerEvent * static_cast<Nanos>(events);
}

// Only these blame the event itself; sending it for ever would hold up all the later ones.
bool Rejects(int status) { return status == 400 || status == 413 || status == 422; }

}  // namespace

// URLs often hold secrets, so messages leave them out.
absl::StatusOr<std::unique_ptr<Webhook>> Webhook::Create(net::asio::io_context& io,
                                                         planner::PlannerNode& node,
                                                         const std::string& url) {
  const std::optional<WebhookUrl> to = ParseWebhookUrl(url);
  if (!to) return BadInput("each webhook must be an http:// or https:// URL");
  return std::make_unique<Webhook>(io, node, url, *to);
}

Webhook::Webhook(net::asio::io_context& io, planner::PlannerNode& node, const std::string& url,
                 const WebhookUrl& to)
    : node_(node),
      batched_(std::ranges::count(node.context().cluster.config.batch_webhooks, url) > 0),
      cursor_(node.context(), url,
              [this] {
                if (std::exchange(awaits_cursor_, false)) Pump();
              }),
      client_(io, to),
      retry_(io),
      batch_events_(batched_ ? kMaxBatchEvents : 1) {}

void Webhook::Start() {
  if (!node_.leadership().Leading()) return Restart();
  cursor_.Load([this](absl::StatusOr<std::optional<Position>> position) {
    position.ok() ? Subscribe(*std::move(position)) : Restart();
  });
}

void Webhook::Subscribe(std::optional<Position> position) {
  Subscription::Open(node_.events(), {.position = position, .from = 0, .from_oldest = true},
                     [this](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
                       if (absl::IsOutOfRange(subscription.status())) {
                         spdlog::error("the webhook at {} has lost events: {}", client_.Origin(),
                                       std::string(subscription.status().message()));
                         return Subscribe(std::nullopt);
                       }
                       if (!subscription.ok()) return Restart();
                       subscription_ = *std::move(subscription);
                       saved_ = subscription_->position();
                       Pump();
                     });
}

void Webhook::Pump() {
  if (!node_.leadership().Leading() || cursor_.lost()) return Restart();
  if (pending_.empty()) return ReadPage();
  awaits_cursor_ = cursor_.unsaved() + batch_events_ > kMaxUnsavedEvents;
  if (!awaits_cursor_) Post();
}

void Webhook::ReadPage() {
  const Position& at = subscription_->position();
  if (at.Oldest() > saved_.Oldest() || at.EndsPassOf(saved_)) cursor_.Advance(saved_ = at, 0);
  subscription_->Next([this](absl::StatusOr<Subscription::Page> page) {
    if (!page.ok()) return Restart();
    pending_.assign(std::make_move_iterator(page->begin()), std::make_move_iterator(page->end()));
    Pump();
  });
}

void Webhook::Post() {
  std::string body;
  size_t events = 0;
  for (const size_t most = std::min(batch_events_, pending_.size()); events < most; ++events) {
    const std::string& line = pending_[events].line();
    if (events > 0 && body.size() + line.size() > kMaxBatchBytes) break;
    if (batched_) body += events == 0 ? '[' : ',';
    body += line;
  }
  if (batched_) body += ']';
  client_.Post(std::move(body), PatienceFor(events),
               [this, events, began = net::SteadyNow()](const auto& response) {
                 Posted(events, net::SteadyNow() - began, response);
               });
}

void Webhook::Posted(size_t events, Nanos took, const absl::StatusOr<net::HttpResponse>& response) {
  const int status = response.ok() ? response->status : 0;
  if ((Rejects(status) || absl::IsDeadlineExceeded(response.status())) && events > 1) {
    batch_events_ = events / 2;
    return Pump();
  }
  if (status / 100 != 2) {
    const bool give_up = Rejects(status) && ++rejections_ >= kMaxRejections;
    spdlog::warn("the webhook at {} failed ({}); {}", client_.Origin(),
                 response.ok() ? std::to_string(status) : std::string(response.status().message()),
                 give_up ? "skipping this event" : "will retry");
    if (!give_up) return RetryLater(response);
  }
  failures_ = rejections_ = 0;
  if (batched_ && events == batch_events_ && took < kPatience) {
    batch_events_ = std::min(2 * batch_events_, kMaxBatchEvents);
  }
  saved_ = std::move(pending_[events - 1].after);
  pending_.erase(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(events));
  cursor_.Advance(saved_, events);
  Pump();
}

void Webhook::RetryLater(const absl::StatusOr<net::HttpResponse>& response) {
  const Nanos backoff = kFirstRetry << std::min(failures_++, kMaxRetryDoublings);
  const Nanos asked = response.ok() ? RetryAfter(*response, net::WallNow()) : 0;
  retry_.expires_after(std::chrono::nanoseconds(std::max(backoff, asked)));
  retry_.async_wait([this](net::ErrorCode cancelled) {
    if (!cancelled) Pump();
  });
}

void Webhook::Restart() {
  subscription_.reset();
  pending_.clear();
  node_.context().environment.After(control::kRetryDelay, [this] { Start(); });
}

}  // namespace needlepoint::api
