// Finds a piece or section that begins with packets which the capture has already had, as when a
// capture is kept beside the pieces that were cut from it. Equal times tell these from real
// repeats.
#pragma once

#include <string>
#include <vector>

#include "capture/capture_index.h"

namespace needlepoint {

class OverlapCheck {
 public:
  // The next record begins a piece or a section.
  void StartPart(size_t piece) { next_piece_ = piece; }

  // Takes each record in turn, with its number.
  void Add(uint64_t number, const CaptureReader::Record& record) {
    if (next_piece_ || number < compared_until_) [[unlikely]] {
      AddToStart(number, record);
    }
    latest_ = std::max(latest_, record.time);
  }

  // Bad input if there is such a part. Reads the capture again if one begins in another's time.
  absl::Status Finish(const CaptureIndex& index) const;

 private:
  // A part's first records.
  struct Start {
    size_t piece = 0;
    uint64_t number = 0;
    bool goes_back = false;  // In time, or to where an earlier part began.
    std::vector<Nanos> times;
    std::vector<uint64_t> hashes;
  };

  void AddToStart(uint64_t number, const CaptureReader::Record& record);

  std::optional<size_t> next_piece_ = 0;
  uint64_t compared_until_ = 0;
  std::string first_frame_;  // Of the last part.
  Nanos latest_ = 0;
  std::vector<Start> starts_;
};

}  // namespace needlepoint
