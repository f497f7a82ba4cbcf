// Passes a log to a webhook, an Alertmanager or PostgreSQL, in order, from the leading planner.
#pragma once

#include "api/sink.h"
#include "delivery/output_cursor.h"
#include "net/socket.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// Its position is stored after the sink has taken a line, so a planner's crash can repeat up to
// kMaxUnsavedEvents but never lose one. A sink that is away holds up only its own lines, and gets
// them from the archive if they leave the store meanwhile.
class Output {
 public:
  static absl::StatusOr<std::unique_ptr<Output>> Create(net::asio::io_context& io,
                                                        planner::PlannerNode& node,
                                                        const delivery::Destination& to);

  Output(net::asio::io_context& io, planner::PlannerNode& node, const delivery::Destination& to,
         std::unique_ptr<Sink> sink);

  void Start();

  // A sentence for an operator, at any planner. Empty if all is well.
  const std::string& problem() const { return cursor_.problem(); }

 private:
  void Subscribe(delivery::Subscription::Options options);
  void Pump();
  void Rewind(const delivery::Position& to);
  void ReadPage();
  void Refresh(bool is_first);
  void Repost();
  void EndRefresh(const absl::Status& failure);
  void ChooseLines();
  void Finish(const Sink::Outcome& outcome, Nanos began);
  void Sent(const Sink::Outcome& outcome, Nanos began);
  void NoteTry(const absl::Status& failure, Nanos began);
  void NoteHang();
  void NoteLoss(const std::string& what);
  void After(Nanos wait, void (Output::*then)());
  void Restart(Nanos wait = control::kRetryDelay);

  planner::PlannerNode& node_;
  delivery::Feed& feed_;
  const std::unique_ptr<Sink> sink_;
  delivery::OutputCursor cursor_;
  net::asio::steady_timer timer_;  // The node's timers follow trace time, and a sink does not.
  std::shared_ptr<delivery::Subscription> subscription_;
  Sink::Lines pending_;
  delivery::RefusedEvents refused_;
  Sink::Lines chosen_;        // If they are sent in place of those: the first few,
  bool is_retry_ = false;     // or one that was refused.
  std::string refusal_;       // The latest, to end a sentence.
  delivery::Position saved_;  // The last that the cursor was given.
  bool awaits_cursor_ = false;
  bool cannot_read_ = false;         // A page has failed, and the position has not moved since.
  int failures_ = 0;                 // Of the first pending line.
  Nanos failing_since_ = kNever;     // These are on the steady clock.
  Nanos loss_shown_until_ = kNever;  // Set by the first try that succeeds after a loss.
  Nanos sending_since_ = kNever;
  Nanos next_refresh_ = 0;
  Nanos refresh_began_ = 0;
  bool is_first_refresh_ = false;
  bool reposted_last_ = false;  // The log has not been looked at since.
  Nanos next_load_ = 0;
};

using Outputs = std::vector<std::unique_ptr<Output>>;
std::vector<std::string> ProblemsOf(const Outputs& outputs);

}  // namespace needlepoint::api
