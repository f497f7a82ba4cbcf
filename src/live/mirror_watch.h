// Judges each window of one interface, for signs that its mirror does not reach the queries whole:
// it is in a tunnel that is not named, its tunnel loses frames or falls silent, or it is sent out
// of the interface.
#pragma once

#include <mutex>

#include "live/delivery_check.h"
#include "live/doubt_log.h"
#include "live/repeated_frames.h"
#include "live/silent_tunnels.h"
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
    HeardTunnels heard;
    uint64_t strays = 0;   // IP packets outside the named tunnel, and not for the host.
    uint64_t unnamed = 0;  // ERSPAN packets for the host, which were not unwrapped.
  };

  struct Verdict {
    uint64_t dropped = 0;
    bool is_in_doubt = false;  // Any number of packets may be missing.
    std::vector<std::string> doubts;
  };

  static absl::StatusOr<std::shared_ptr<MirrorWatch>> Open(const LiveInterface& interface,
                                                           const LinkState& link, size_t queues,
                                                           const std::filesystem::path& tunnels);
  // `own_address` is the link's, if it is Ethernet. For the folder `tunnels`, see SilentTunnels.
  MirrorWatch(LiveInterface interface, size_t queues, std::optional<FrameCounter> sent,
              std::string own_address = {}, const std::filesystem::path& tunnels = {});

  // Adds the frame to its queue's part. Gives whether it counts, and then makes it the frame that
  // queries see.
  bool Take(Nanos time, Nanos window_length, Frame& frame, Part& part);

  // Takes a queue's part of the window that ends at `end`. The last queue gets the verdict, and
  // the log says why.
  absl::StatusOr<Verdict> Report(Nanos end, const Part& part);

  // Names those of the last verdict.
  std::vector<std::string> SilentTunnelNames() const;

 private:
  absl::StatusOr<Verdict> Judge(const Part& window);
  std::optional<std::string> FindHiddenMirror(const Part& window);
  absl::StatusOr<bool> IsSentOut(uint64_t received);

  const LiveInterface interface_;
  const size_t queues_;
  const std::string own_address_;
  const std::unique_ptr<RepeatedFrames> repeats_;  // If it unwraps a tunnel.
  mutable std::mutex mutex_;                       // Guards the rest.
  Nanos end_ = 0;
  size_t reports_ = 0;  // For that window.
  Part reported_;

  SequenceCheck sequences_;
  SilentTunnels silent_tunnels_;
  std::vector<SilentTunnels::Silent> silent_;
  Part recent_;  // Of the windows since there were last enough packets to judge.
  std::optional<std::string> hidden_mirror_;
  bool has_judged_ = false;
  bool has_unwrapped_ = false;
  std::optional<FrameCounter> sent_;  // Outgoing frames that the link itself did not make.
  int64_t sent_before_ = 0;
  DoubtLog doubts_;
};

}  // namespace needlepoint
