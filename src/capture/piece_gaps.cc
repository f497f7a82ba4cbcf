#include "capture/piece_gaps.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <span>

namespace needlepoint {
namespace {

// What the names say of a run of pieces. Each is worse than the one before.
enum class Evidence : uint8_t { kWhole, kNone, kMissing };

// `editcap` counts from 0 and `dumpcap` from 1, with the same names and the same headers. But
// `editcap` names a piece for its first record's time, and cuts at an exact count or interval.
bool MayBeEditcaps(std::span<const PieceSummary> all) {
  const auto pieces = all.first(std::ranges::count_if(all, &PieceSummary::HasPackets));
  constexpr int64_t kSecondsBetweenTimeZones = 900;
  if (pieces.empty()) return false;
  const uint64_t most_records = std::ranges::max(pieces, {}, &PieceSummary::records).records;
  bool equal_counts = true;
  Nanos least_interval = 0;
  Nanos most_interval = kNever;
  for (size_t i = 0; i < pieces.size(); ++i) {
    const PieceSummary& piece = pieces[i];
    const absl::CivilSecond opening = absl::CivilSecond() + piece.opening / kSecond;
    if (!piece.file.named_time || piece.is_anonymous ||
        (*piece.file.named_time - opening) % kSecondsBetweenTimeZones != 0) {
      return false;
    }
    // The last piece has what is left, and a damaged one less than it had.
    equal_counts &= piece.records == most_records || i + 1 == pieces.size() || piece.is_cut;
    least_interval = std::max(least_interval, piece.last - piece.opening);
    if (i >= 2) most_interval = std::min(most_interval, piece.opening - pieces[i - 2].last);
  }
  return equal_counts || least_interval <= most_interval;
}

// The pieces in the order in which they are written. A ring starts again after the highest rank.
class Sequence {
 public:
  struct Piece {
    const PieceSummary* summary = nullptr;
    int64_t rank = 0;
  };

  explicit Sequence(const std::vector<PieceSummary>& pieces)
      : numbered_(std::ranges::all_of(
            pieces, [](const PieceSummary& piece) { return piece.file.number.has_value(); })) {
    std::vector<Piece> all;
    for (const PieceSummary& piece : pieces) {
      all.push_back({&piece, numbered_ ? *piece.file.number : piece.file.name_order});
    }
    const auto has_packets = [](const Piece& piece) { return piece.summary->HasPackets(); };
    const auto filled = std::ranges::count_if(all, has_packets);
    highest_ = std::ranges::max(all, {}, &Piece::rank).rank;
    const int64_t first_number = numbered_ ? pieces[0].file.first_number : 0;
    lowest_ = MayBeEditcaps(pieces)
                  ? 0
                  : std::min(first_number, std::ranges::min(all, {}, &Piece::rank).rank);
    // logrotate numbers backwards.
    const auto counts_up = [](const PieceSummary& piece) { return piece.file.counts_up; };
    const bool backwards =
        numbered_ && first_number == 0 && std::ranges::none_of(pieces, counts_up) && filled > 1 &&
        std::ranges::is_sorted(all.begin(), all.begin() + filled, std::greater(), &Piece::rank);
    // Two such pieces may also be another program's ring that has wrapped around.
    if (!numbered_ || (backwards && filled == 2)) at_best_ = Evidence::kNone;
    for (Piece& piece : all) {
      if (backwards) piece.rank = highest_ - piece.rank;
      by_rank_.emplace(piece.rank, piece.summary);
    }
    std::ranges::copy_if(all, std::back_inserter(with_packets_), has_packets);
  }

  bool numbered() const { return numbered_; }
  const std::vector<Piece>& with_packets() const { return with_packets_; }

  Evidence All() const { return Of(lowest_, highest_); }
  Evidence Below(int64_t rank) const { return Of(lowest_, rank - 1); }
  Evidence Above(int64_t rank) const { return Of(rank + 1, highest_); }

  // Nothing tells how long a ring is, or which dates have a piece.
  Evidence Between(int64_t earlier, int64_t later) const {
    if (later <= earlier) return std::max({Above(earlier), Below(later), Evidence::kNone});
    return std::max(Of(earlier + 1, later - 1), at_best_);
  }

  bool HasLossBelow(int64_t rank) const {
    return std::any_of(by_rank_.begin(), by_rank_.lower_bound(rank),
                       [](const auto& entry) { return entry.second->lost_all; });
  }

 private:
  // Whether these ranks are all pieces in whose time the link was idle.
  Evidence Of(int64_t first, int64_t last) const {
    Evidence evidence = Evidence::kWhole;
    for (int64_t rank = first; rank <= last; ++rank) {
      const auto found = by_rank_.find(rank);
      if (found == by_rank_.end() || found->second->lost_all) return Evidence::kMissing;
      if (found->second->HasPackets()) evidence = Evidence::kNone;
    }
    return evidence;
  }

  const bool numbered_;
  Evidence at_best_ = Evidence::kWhole;
  int64_t lowest_ = 0;
  int64_t highest_ = 0;
  std::map<int64_t, const PieceSummary*> by_rank_;
  std::vector<Piece> with_packets_;  // In the order of time.
};

// From one piece's start to the next. 0 if there are too few to tell.
Nanos ShortestStep(const std::vector<Sequence::Piece>& pieces) {
  Nanos step = pieces.size() < 3 ? 0 : kNever;
  for (size_t i = 1; i < pieces.size(); ++i) {
    step = std::min(step, pieces[i].summary->first - pieces[i - 1].summary->first);
  }
  return step;
}

std::string Missing(std::string_view side, const PieceSummary& piece) {
  return fmt::format("a file seems to be missing or empty {} {}, so its time is degraded", side,
                     piece.file.path.filename().string());
}

bool AreOfOnePeriod(const CapturePiece& a, const CapturePiece& b) {
  return a.number_in_period && b.number_in_period && a.period == b.period;
}

std::vector<PieceGap> FindGapsInSequence(const std::vector<PieceSummary>& pieces,
                                         Nanos window_length) {
  if (pieces.size() == 1 && !pieces[0].file.number) return {};
  const Sequence sequence(pieces);
  const std::vector<Sequence::Piece>& filled = sequence.with_packets();
  if (filled.empty()) {
    if (sequence.All() != Evidence::kMissing) return {};
    return {{.cause = Missing("beside", pieces[0])}};
  }

  std::vector<PieceGap> gaps;
  const Nanos step = ShortestStep(filled);
  for (size_t i = 1; i < filled.size(); ++i) {
    const PieceSummary& earlier = *filled[i - 1].summary;
    const PieceSummary& later = *filled[i].summary;
    // Where names say nothing, a pause that is out of the ordinary may be a missing piece.
    const Nanos pause = later.first - earlier.last;
    const bool on_schedule =
        pause <= window_length && later.first - earlier.first - step <= step / 2;
    const bool unusual = pause / 2 > std::max(earlier.longest_pause, later.longest_pause) &&
                         (sequence.numbered() || !on_schedule);
    if (AreOfOnePeriod(earlier.file, later.file)) continue;
    if (earlier.file.day && later.file.day == *earlier.file.day + 1) continue;
    const Evidence evidence = sequence.Between(filled[i - 1].rank, filled[i].rank);
    if (evidence == Evidence::kMissing || (evidence == Evidence::kNone && unusual)) {
      gaps.push_back({earlier.last, later.first, Missing("before", later)});
    }
  }

  // In a ring, the oldest piece is also the next to be written. One that has wrapped around has
  // overwritten what came before.
  const auto& [oldest, first_rank] = filled.front();
  const auto& [newest, last_rank] = filled.back();
  const bool wraps = last_rank < first_rank;
  const Evidence before =
      wraps && sequence.numbered() ? Evidence::kMissing : sequence.Below(first_rank);
  const bool reuses_numbers = oldest->file.first_number == 0;
  const bool either_way = pieces.size() == 1 && reuses_numbers && !oldest->file.counts_up;
  const Evidence after = wraps        ? sequence.Between(last_rank, first_rank)
                         : either_way ? before
                                      : sequence.Above(last_rank);
  if (before == Evidence::kMissing) {
    gaps.push_back({0, oldest->first, Missing("before", *oldest)});
  }
  if (after == Evidence::kMissing ||
      (!wraps && reuses_numbers && sequence.HasLossBelow(first_rank))) {
    gaps.push_back({newest->last, kNever, Missing("after", *newest)});
  }
  return gaps;
}

using Periods = std::map<std::string, std::vector<PieceSummary>>;

// Each period's pieces, as a numbered capture of its own.
Periods SplitIntoPeriods(const std::vector<PieceSummary>& pieces) {
  Periods periods;
  for (PieceSummary piece : pieces) {
    if (!piece.file.number_in_period) continue;
    piece.file.number = std::exchange(piece.file.number_in_period, std::nullopt);
    periods[piece.file.period].push_back(std::move(piece));
  }
  return periods;
}

uint64_t PcapBytes(const PieceSummary& piece) {
  constexpr uint64_t kHeaderBytes = 24, kRecordBytes = 16;
  return kHeaderBytes + piece.records * kRecordBytes + piece.frame_bytes;
}

// `tcpdump -C` goes on to the next number once a file is over so many whole millions of bytes. The
// pieces that have a next one show how many. 0 if none does.
uint64_t SizeLimit(const Periods& periods) {
  constexpr uint64_t kUnit = 1'000'000;
  std::optional<uint64_t> least;
  for (const auto& [name, period] : periods) {
    for (size_t i = 0; i + 1 < period.size(); ++i) {
      if (!period[i + 1].file.counts_up || !period[i].HasPackets() || period[i].is_cut) continue;
      least = std::min(least.value_or(UINT64_MAX), PcapBytes(period[i]));
    }
  }
  return least.value_or(0) / kUnit * kUnit;
}

// Ends a gap that is open at one side where the other pieces take over.
PieceGap Enclosed(PieceGap gap, const std::vector<PieceSummary>& pieces) {
  const PieceGap open = gap;
  for (const PieceSummary& piece : pieces) {
    if (!piece.HasPackets()) continue;
    if (open.from == 0 && piece.first < open.to) {
      gap.from = std::max(gap.from, std::min(piece.last, open.to));
    }
    if (open.to == kNever && piece.last > open.from) {
      gap.to = std::min(gap.to, std::max(piece.first, open.from));
    }
  }
  return gap;
}

}  // namespace

std::vector<PieceGap> FindPieceGaps(const std::vector<PieceSummary>& pieces, Nanos window_length) {
  std::vector<PieceGap> gaps = FindGapsInSequence(pieces, window_length);
  const Periods periods = SplitIntoPeriods(pieces);
  const uint64_t limit = SizeLimit(periods);
  for (const auto& [name, period] : periods) {
    // logrotate gives every dated file the same number.
    if (!period[0].HasPackets() ||
        (period.size() == 1 && !period[0].file.counts_up && period[0].file.number != 0))
      continue;
    std::vector<PieceGap> found = FindGapsInSequence(period, window_length);
    if (const PieceSummary& last = period.back(); limit > 0 && PcapBytes(last) > limit) {
      found.push_back({last.last, kNever, Missing("after", last)});
    }
    for (const PieceGap& gap : found) gaps.push_back(Enclosed(gap, pieces));
  }
  return gaps;
}

}  // namespace needlepoint
