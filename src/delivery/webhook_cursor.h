// How far one webhook's receiver has come in the event log.
//
//   webhooks/<hash of the URL>   the position after the last event that it took
#pragma once

#include <optional>
#include <set>

#include "control/context.h"
#include "delivery/log.h"

namespace needlepoint::delivery {

std::set<std::string> WebhookUrls(const Config& config);
store::KeyRange WebhookCursors();

// The position of each of WebhookUrls, given the entries of WebhookCursors.
std::vector<Position> WebhookPositions(const Config& config,
                                       const std::vector<store::Entry>& entries);

// Stores positions in the background, one write at a time, so that no event waits for a commit.
// Each write checks the one before, which stops a planner that has lost the lead without knowing.
class WebhookCursor {
 public:
  // `on_change` is called when `unsaved` has fallen, or `lost` has become true.
  WebhookCursor(const control::Context& context, const std::string& url,
                std::function<void()> on_change);

  // Forgets what is not saved, and gives the stored position, if there is one.
  void Load(control::Callback<std::optional<Position>> done);

  // The receiver has taken `events` more, and is at `position`.
  void Advance(Position position, size_t events);

  // The events that a successor would post again.
  size_t unsaved() const { return unsaved_; }
  // Another planner has written the cursor since Load.
  bool lost() const { return lost_; }

 private:
  void Write(const std::string& value, size_t events);
  void WriteNext();

  const control::Context& context_;
  const std::string key_;
  const std::function<void()> on_change_;
  int64_t loads_ = 0;  // A write from before the last Load is ignored.
  store::Revision revision_ = 0;
  std::optional<Position> next_;
  size_t unsaved_ = 0;
  bool writing_ = false;
  bool lost_ = false;
};

}  // namespace needlepoint::delivery
