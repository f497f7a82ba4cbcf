// Takes a mirror out of the tunnel that the operator has named, and looks for a mirror in a tunnel
// that is not named. See journal/tunnelled-mirrors.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>

#include "packet/sequence_check.h"
#include "packet/tunnel.h"

namespace needlepoint {

// For warnings.
inline constexpr std::string_view kNothingInTunnel =
    "`tunnel` is set, and no packet has come in a tunnel of that kind";
inline constexpr std::string_view kCannotUnwrap =
    "frames that may be the tunnel's are cut short, or have a header that is not known";
inline constexpr std::string_view kNumbersOutOfTurn =
    "the tunnel's sequence numbers go back or repeat, as when its sender restarts, or it has too "
    "many sessions";

constexpr bool Unwraps(std::optional<MirrorTunnel> setting) {
  return setting.value_or(MirrorTunnel::kNone) != MirrorTunnel::kNone;
}

// Whether the frame counts under the setting. If so, it becomes the frame that queries see.
bool TakeMirrored(std::optional<MirrorTunnel> setting, Frame& frame);

// Of some of one input's frames.
class TunnelTally {
 public:
  // Among fewer packets, a tunnel that carries ordinary traffic may have the most by chance.
  static constexpr uint64_t kEnoughPackets = 100;

  // Hears of each frame of the named tunnel. If it gives false, the frame is ignored.
  using Listener = std::function<bool(const Tunnel&)>;

  // Does what TakeMirrored does.
  bool Take(std::optional<MirrorTunnel> setting, Frame& frame, const Listener& listener = nullptr);
  void Add(const TunnelTally& other);

  // If most packets are in a few tunnels that lead one way and were not unwrapped, what to tell the
  // operator.
  std::optional<std::string> FindHiddenMirror() const;

  uint64_t packets() const { return unwrapped_ + others_; }  // Of IP, as they came.
  uint64_t unwrapped() const { return unwrapped_; }
  // Frames that may have been the named tunnel's, and could not be unwrapped.
  uint64_t unreadable() const { return unreadable_; }
  const SequenceNumbers& numbers() const { return numbers_; }

  // Of the packets that were not unwrapped.
  bool HasTunnels() const { return !ways_.empty(); }
  uint64_t erspan() const { return erspan_; }

  void ForgetNumbers() { numbers_ = {}; }

 private:
  struct Way {
    std::string_view name;
    MirrorTunnel kind = MirrorTunnel::kNone;
    uint64_t back = 0;
    uint64_t packets = 0;
  };

  void Add(uint64_t id, const Way& way);

  uint64_t unwrapped_ = 0;
  uint64_t others_ = 0;
  uint64_t unreadable_ = 0;
  uint64_t erspan_ = 0;
  absl::flat_hash_map<uint64_t, Way> ways_;
  SequenceNumbers numbers_;
};

}  // namespace needlepoint
