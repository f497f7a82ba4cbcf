// What reading a capture through finds: where its packets lie, which count, and which are missing.
#pragma once

#include <map>
#include <set>
#include <string>

#include "capture/capture_files.h"
#include "capture/capture_reader.h"
#include "capture/loss_finder.h"
#include "capture/ports.h"
#include "capture/record_set.h"
#include "capture/repeat_check.h"
#include "capture/unpacked_copies.h"
#include "packet/tunnel_tally.h"

namespace needlepoint {

struct CaptureIndex {
  struct Span {
    CaptureReader::Position start;  // No packet of this window or a later one is before it.
    uint64_t last_record = 0;       // The window's last packet.
    Nanos last_time = 0;
  };
  // A stretch of the capture that is roughly in time order, and has a reader of its own. Captures
  // that were joined end to end are one each. Its spans speak only of its own packets.
  using Run = std::map<Window, Span>;

  std::set<Window> WindowsWithPackets() const;
  // Whether the record counts. If so, its frame becomes the one that queries see.
  bool Take(CaptureReader::Record& record) const {
    if (!filter.Counts(record) || (tunnel && !TakeMirrored(tunnel, record.frame))) return false;
    record.frame.is_uncut = is_uncut;
    return true;
  }
  // The index must outlive it.
  absl::StatusOr<CaptureReader> OpenReader() const {
    return CaptureReader::Open(pieces, std::bind_front(&UnpackedCopies::Open, &copies));
  }

  uint64_t basis = 0;  // Identifies what it was made from: the files, the settings and the program.
  std::vector<std::filesystem::path> pieces;  // In the order of their first packets.
  UnpackedCopies copies;
  // What a replay checks, as files may be replaced or grow: the times of the records at the ends of
  // the spans and at the starts of the pieces, and the sizes that the files had.
  std::map<uint64_t, Nanos> known_times;
  std::map<std::filesystem::path, uintmax_t> sizes;
  CaptureExtent extent;
  Nanos window_length = 0;
  std::vector<Run> runs;
  WindowSet lacking;            // The windows that are known to lack packets.
  std::set<Window> doubled;     // Those of them whose packets may count twice.
  Likeness likeness;            // Of those copies. It is not saved.
  RecordSet doubtful;           // Frames of lacking windows that may not be one packet each.
  bool counts_nothing = false;  // Any frame may be one that another switch has counted.
  PacketSample sample;          // To compare it with other captures. It is not saved.
  bool is_uncut = false;        // By a mirror.
  PortFilter filter;
  std::optional<MirrorTunnel> tunnel;
  absl::Status countable;  // Bad input if it cannot be told which of its frames count.
  std::vector<std::string> warnings;
};

// What is known before any file is read: the basis, the sizes, the window's length and the tunnel.
CaptureIndex BeginIndex(const std::vector<CapturePiece>& pieces, Nanos window_length,
                        const CaptureRules& rules);

// Reads the whole capture, so any damage is found here. `before` is what an earlier pass found.
absl::StatusOr<CaptureIndex> IndexCapture(std::vector<CapturePiece> pieces, Nanos window_length,
                                          const CaptureRules& rules = {},
                                          const CaptureExtent& before = {});

}  // namespace needlepoint
