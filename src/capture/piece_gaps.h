// Finds the times that the pieces of a rotated capture do not show that they cover.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "capture/capture_files.h"

namespace needlepoint {

// What one pass has found in a piece.
struct PieceSummary {
  bool HasPackets() const { return first != kNever; }

  CapturePiece file;
  Nanos first = kNever;  // Of its packets.
  Nanos last = 0;
  Nanos opening = 0;  // The time of its first record.
  uint64_t records = 0;
  uint64_t frame_bytes = 0;
  Nanos longest_pause = 0;
  bool is_cut = false;
  bool lost_all = false;      // It has no packet, but is cut short or records drops.
  bool is_anonymous = false;  // It is a pcapng file that does not name the program that wrote it.
};

struct PieceGap {
  Nanos from = 0;
  Nanos to = kNever;
  std::string cause;
};

// Takes the pieces in the order of their first packets.
std::vector<PieceGap> FindPieceGaps(const std::vector<PieceSummary>& pieces, Nanos window_length);

}  // namespace needlepoint
