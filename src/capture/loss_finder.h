// Finds the windows of which a capture, by its own account, lacks packets.
#pragma once

#include <boost/icl/closed_interval.hpp>
#include <boost/icl/interval_set.hpp>
#include <map>
#include <set>
#include <string>

#include "capture/capture_reader.h"
#include "capture/piece_gaps.h"

namespace needlepoint {

using WindowSet = boost::icl::interval_set<Window, std::less, boost::icl::closed_interval<Window>>;

// Takes the records and notes in the capture's order. A capture seldom says just when it lost
// packets, so every window in which it may have is named.
class LossFinder {
 public:
  LossFinder(const std::vector<CapturePiece>& pieces, Nanos window_length);

  void Add(const CaptureReader::Record& record, Window window) {
    if (window != settled_in_ || record.follows_drops) [[unlikely]] {
      Settle(record, window);
    }
    if (!unheard_.empty()) [[unlikely]] {
      Hear(record.interface, window);
    }
    last_at_[record.interface] = window;
    PieceSummary& piece = pieces_[piece_];
    if (piece.HasPackets())
      piece.longest_pause = std::max(piece.longest_pause, record.time - piece.last);
    if (piece.records++ == 0) piece.opening = record.time;
    piece.frame_bytes += record.frame.bytes.size();
    piece.first = std::min(piece.first, record.time);
    piece.last = std::max(piece.last, record.time);
  }
  void Add(const CaptureReader::Note& note);

  // Interfaces are written in turns, so a lost piece may reach into its neighbours' time.
  void AllowForTurns() { longest_turn_ = kSecond; }

  // Those of all the packets.
  CaptureExtent Extent(uint64_t packets) const;
  // Notes what has gone since the capture had that extent.
  void Compare(const CaptureExtent& before, const CaptureExtent& now);

  WindowSet Finish();

  // One sentence for each kind of loss.
  const std::set<std::string>& causes() const { return causes_; }

 private:
  struct Drops {
    uint64_t count = 0;
    Window as_of = 0;
  };

  void Settle(const CaptureReader::Record& record, Window window);
  void Hear(uint32_t interface, Window window);
  void AddStatistics(const CaptureReader::Note& note);
  void Mark(Window a, Window b);
  void Mark(const PieceGap& gap);
  // Up to the next record, if there is one, and else to the end.
  void MarkFromHere(std::string cause);

  std::vector<PieceSummary> pieces_;
  size_t piece_ = 0;
  const Nanos window_length_;
  Nanos longest_turn_ = 0;
  WindowSet lacking_;
  std::set<std::string> causes_;

  Window settled_in_ = kNever;  // A record of this window changes none of the following.
  Window latest_ = 0;
  Window earliest_in_section_ = kNever;
  int64_t most_windows_late_ = 0;  // That a record came, in a capture that is out of order.
  std::optional<Window> open_from_;

  std::vector<Window> last_at_;      // By interface: its last record's window, or kNever.
  std::map<uint32_t, Drops> drops_;  // By interface of this section.
  // The interfaces with a lossy filter that have had no record yet, and since when.
  std::map<uint32_t, Window> unheard_;
};

}  // namespace needlepoint
