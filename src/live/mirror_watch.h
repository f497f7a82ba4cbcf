// Judges each window of one interface, for signs that its mirror does not reach the queries whole:
// it is in a tunnel that is not named, its tunnel loses frames, or it is sent out of the interface.
#pragma once

#include <mutex>

#include "live/delivery_check.h"
#include "live/doubt_log.h"
#include "packet/live_interface.h"
#include "packet/tunnel_tally.h"

namespace needlepoint {

// Thread-safe, as several lanes may read the interface's queues.
class MirrorWatch {
 public:
  // What one queue has had.
  struct Part {
    uint64_t frames = 0;
    TunnelTally tally;
  };

  struct Verdict {
    uint64_t dropped = 0;
    bool is_in_doubt = false;  // Any number of packets may be missing.
  };

  static absl::StatusOr<std::shared_ptr<MirrorWatch>> Open(const LiveInterface& interface,
                                                           const LinkState& link, size_t queues);
  MirrorWatch(LiveInterface interface, size_t queues, std::optional<FrameCounter> sent)
      : interface_(std::move(interface)), queues_(queues), sent_(std::move(sent)) {}

  // Takes a queue's part of the window that ends at `end`. The last queue gets the verdict, and
  // the log says why.
  absl::StatusOr<Verdict> Report(Nanos end, const Part& part);

 private:
  absl::StatusOr<Verdict> Judge(const Part& window);
  std::optional<std::string> FindHiddenMirror(const TunnelTally& window);
  absl::StatusOr<bool> IsSentOut(uint64_t received);

  const LiveInterface interface_;
  const size_t queues_;
  std::mutex mutex_;  // Guards the rest.
  Nanos end_ = 0;
  size_t reports_ = 0;  // For that window.
  Part reported_;

  SequenceCheck sequences_;
  TunnelTally recent_;  // Of the windows since there were last enough packets to judge.
  std::optional<std::string> hidden_mirror_;
  bool has_judged_ = false;
  bool has_unwrapped_ = false;
  std::optional<FrameCounter> sent_;  // Outgoing frames that the link itself did not make.
  int64_t sent_before_ = 0;
  DoubtLog doubts_;
};

}  // namespace needlepoint
