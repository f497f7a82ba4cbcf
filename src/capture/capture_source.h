// Replays one capture window after window, whatever the order of its packets.
#pragma once

#include <memory>

#include "capture/capture_index.h"
#include "packet/source.h"

namespace needlepoint {

// Packets that stand before an earlier window's last one wait in memory, up to this much.
// Beyond it, that part of the file is read again.
inline constexpr size_t kMaxHeldBytes = 32 << 20;

absl::StatusOr<std::unique_ptr<PacketSource>> ReplayCapture(
    std::shared_ptr<const CaptureIndex> index, uint32_t switch_index, uint32_t site_index,
    size_t max_held_bytes = kMaxHeldBytes);

}  // namespace needlepoint
