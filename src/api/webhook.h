// Posts alert events to one URL, in order, from the leading planner.
#pragma once

#include <deque>

#include "api/webhook_client.h"
#include "delivery/subscription.h"
#include "delivery/webhook_cursor.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// Its position is stored after the receiver has taken an event, so a planner's crash can repeat up
// to kMaxUnsavedEvents but never lose one. A receiver that is away holds up only its own events.
class Webhook {
 public:
  static absl::StatusOr<std::unique_ptr<Webhook>> Create(net::asio::io_context& io,
                                                         planner::PlannerNode& node,
                                                         const std::string& url);

  Webhook(net::asio::io_context& io, planner::PlannerNode& node, const std::string& url,
          const WebhookUrl& to);

  void Start();

 private:
  void Subscribe(std::optional<delivery::Position> position);
  void Pump();
  void ReadPage();
  void Post();
  void Posted(size_t events, Nanos took, const absl::StatusOr<net::HttpResponse>& response);
  void RetryLater(const absl::StatusOr<net::HttpResponse>& response);
  void Restart();

  planner::PlannerNode& node_;
  const bool batched_;  // Each body is an array of events.
  delivery::WebhookCursor cursor_;
  WebhookClient client_;
  net::asio::steady_timer retry_;  // The node's timers follow trace time, and a receiver does not.
  std::shared_ptr<delivery::Subscription> subscription_;
  std::deque<delivery::Delivery> pending_;
  delivery::Position saved_;  // The last that the cursor was given.
  bool awaits_cursor_ = false;
  // Halved while the receiver rejects batches, to find the event at fault, or is too slow for them.
  size_t batch_events_;
  int failures_ = 0;  // Of the first pending event, like the next.
  int rejections_ = 0;
};

}  // namespace needlepoint::api
