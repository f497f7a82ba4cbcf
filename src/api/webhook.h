// Posts alert events to one URL, in order, from the leading planner.
#pragma once

#include <deque>

#include "net/http_client.h"
#include "planner/planner_node.h"
#include "planner/subscription.h"

namespace needlepoint::api {

// Its position is stored after the receiver has taken an event, so a planner's crash can repeat
// one but never lose one. A receiver that is away holds up only its own events.
class Webhook {
 public:
  static absl::StatusOr<std::unique_ptr<Webhook>> Create(net::asio::io_context& io,
                                                         planner::PlannerNode& node,
                                                         const std::string& url);

  Webhook(planner::PlannerNode& node, std::string cursor_key, net::HttpClient client,
          net::HttpRequest request)
      : node_(node),
        cursor_key_(std::move(cursor_key)),
        client_(std::move(client)),
        request_(std::move(request)) {}

  void Start();

 private:
  void Subscribe(std::optional<planner::Position> position);
  void Pump();
  void Posted(const absl::StatusOr<net::HttpResponse>& response);
  void Save(const planner::Position& position);
  void Restart();

  planner::PlannerNode& node_;
  const std::string cursor_key_;
  net::HttpClient client_;
  net::HttpRequest request_;
  std::shared_ptr<planner::Subscription> subscription_;
  std::deque<planner::Delivery> pending_;
  store::Revision cursor_revision_ = 0;
  Window saved_oldest_ = -1;
  int failures_ = 0;  // Of the first pending event.
};

}  // namespace needlepoint::api
