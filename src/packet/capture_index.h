// What one pass over a capture finds: where each window's packets lie, and which are missing.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "packet/capture_files.h"
#include "packet/capture_reader.h"
#include "packet/copy_finder.h"
#include "packet/loss_finder.h"

namespace needlepoint {

struct CaptureIndex {
  struct Span {
    CaptureReader::Position start;  // No packet of this window or a later one is before it.
    uint64_t last_record = 0;       // The window's last packet.
  };

  std::vector<std::filesystem::path> pieces;  // In the order of their first packets.
  std::vector<uint64_t> first_records;        // By piece.
  Nanos window_length = 0;
  std::map<Window, Span> windows;  // Those with packets.
  WindowSet lacking;               // Those that are known to lack some.
  Copies copies;
  std::vector<std::string> warnings;
};

// Reads the whole capture, so any damage is found here.
absl::StatusOr<std::shared_ptr<const CaptureIndex>> IndexCapture(
    std::vector<CapturePiece> pieces, Nanos window_length,
    const std::vector<uint32_t>& core_ports = {});

}  // namespace needlepoint
