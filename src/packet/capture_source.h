// Replays one capture file window after window, whatever the order of its packets.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "packet/capture_reader.h"
#include "packet/source.h"

namespace needlepoint {

// Where each window's packets lie in a file.
struct CaptureIndex {
  struct Span {
    CaptureReader::Position start;  // No packet of this window or a later one is before it.
    uint64_t last_offset = 0;       // Of the window's last packet.
  };

  std::filesystem::path path;
  Nanos window_length = 0;
  std::map<Window, Span> windows;  // Those with packets.
};

// Reads the whole file, so any damage is found here.
absl::StatusOr<std::shared_ptr<const CaptureIndex>> IndexCapture(const std::filesystem::path& path,
                                                                 Nanos window_length);

// Packets that stand before an earlier window's last one wait in memory, up to this much.
// Beyond it, that part of the file is read again.
inline constexpr size_t kMaxHeldBytes = 32 << 20;

absl::StatusOr<std::unique_ptr<PacketSource>> ReplayCapture(
    std::shared_ptr<const CaptureIndex> index, uint32_t switch_index, uint32_t site_index,
    size_t max_held_bytes = kMaxHeldBytes);

}  // namespace needlepoint
