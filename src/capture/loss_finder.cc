#include "capture/loss_finder.h"

#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr Window kEnd = kNever - 1;  // The set looks one past its members.
constexpr const char* kRecordsDrops =
    "the capture records that it dropped packets, so results are degraded where it may have";
constexpr const char* kLossyFilter =
    "a capture filter such as `inbound` loses an interface's first packets, so results are "
    "degraded "
    "up to the first that each interface kept; capture with `tcpdump -Q in` instead";

}  // namespace

LossFinder::LossFinder(const std::vector<CapturePiece>& pieces, Nanos window_length)
    : window_length_(window_length), last_at_(kMaxInterfaces, kNever) {
  for (const CapturePiece& piece : pieces) pieces_.push_back({piece});
}

void LossFinder::Settle(const CaptureReader::Record& record, Window window) {
  settled_in_ = window;
  latest_ = std::max(latest_, window);
  earliest_in_section_ = std::min(earliest_in_section_, window);
  most_windows_late_ = std::max(most_windows_late_, latest_ - window);
  if (open_from_) Mark(*std::exchange(open_from_, std::nullopt), window);
  if (record.follows_drops) {
    const Window last = last_at_[record.interface];
    Mark(last == kNever ? earliest_in_section_ : last, window);
    causes_.insert(kRecordsDrops);
  }
}

void LossFinder::Hear(uint32_t interface, Window window) {
  if (const auto since = unheard_.extract(interface)) Mark(since.mapped(), window);
}

void LossFinder::Add(const CaptureReader::Note& note) {
  using Kind = CaptureReader::Note::Kind;
  piece_ = note.piece;
  PieceSummary& piece = pieces_[piece_];
  // Only its name tells when a piece without packets was written.
  const bool is_timeless = pieces_.size() > 1 && !piece.HasPackets();
  switch (note.kind) {
    case Kind::kNewPiece:
      break;
    case Kind::kNewSection:
      piece.is_anonymous = !note.names_program;
      drops_.clear();
      earliest_in_section_ = settled_in_ = kNever;
      break;
    case Kind::kLossyFilter:
      // The later pieces of one run of `dumpcap` describe the interface again, without opening it.
      if (piece_ > 0 && piece.file.first_number == 1 && piece.file.number > 1) break;
      unheard_.try_emplace(note.interface, latest_);
      causes_.insert(kLossyFilter);
      break;
    case Kind::kStatistics:
      piece.lost_all |= is_timeless && note.drops.value_or(0) != 0;
      AddStatistics(note);
      break;
    case Kind::kCutShort:
      piece.is_cut = true;
      piece.lost_all = is_timeless;
      if (is_timeless) break;
      MarkFromHere(fmt::format("{} is cut short, so results are degraded from its last packet on",
                               piece.file.path.filename().string()));
      break;
  }
}

// The drops fell between the interface's last statistics and these.
void LossFinder::AddStatistics(const CaptureReader::Note& note) {
  if (!note.drops) return;
  const Window stated = note.time ? WindowOf(*note.time, window_length_) : latest_;
  Window start = std::min(earliest_in_section_, stated);
  if (note.start) start = std::min(start, WindowOf(*note.start, window_length_));
  Drops& known = drops_.try_emplace(note.interface, Drops{0, start}).first->second;
  if (*note.drops != known.count && *note.drops != 0) {
    Mark(known.as_of, std::max(stated, latest_));
    causes_.insert(kRecordsDrops);
    // Without a time that can be believed, they may have gone on after the last packet. dumpcap
    // states it in the wrong unit.
    if (!note.time || stated < latest_) MarkFromHere(kRecordsDrops);
  }
  known = {*note.drops, std::min(stated, latest_)};
}

void LossFinder::Mark(Window a, Window b) {
  lacking_.add(WindowSet::interval_type(std::min(a, b), std::max(a, b)));
}

void LossFinder::Mark(const PieceGap& gap) {
  const auto [from, to] = std::minmax(gap.from, gap.to);
  Mark(WindowOf(std::max<Nanos>(from - longest_turn_, 0), window_length_),
       to == kNever ? kEnd : WindowOf(to + longest_turn_, window_length_));
  causes_.insert(gap.cause);
}

CaptureExtent LossFinder::Extent(uint64_t packets) const {
  if (packets == 0) return {};
  return {std::ranges::min(pieces_, {}, &PieceSummary::first).first,
          std::ranges::max(pieces_, {}, &PieceSummary::last).last, packets};
}

void LossFinder::Compare(const CaptureExtent& before, const CaptureExtent& now) {
  const std::string cause = "packets that it had before have gone, so their time is degraded";
  if (before.packets == 0) return;
  if (now.unread_files > before.unread_files) {
    Mark({now.last, kNever, "it has new pieces, which are not read, so their time is degraded"});
  }
  const bool same_ends = now.first == before.first && now.last == before.last;
  if (now.packets == 0 || (same_ends && now.packets < before.packets)) {
    return Mark({before.first, before.last, cause});
  }
  if (now.first > before.first) Mark({before.first, now.first, cause});
  if (now.last < before.last) Mark({now.last, before.last, cause});
}

void LossFinder::MarkFromHere(std::string cause) {
  if (!open_from_) open_from_ = latest_ - most_windows_late_;
  settled_in_ = kNever;
  causes_.insert(std::move(cause));
}

WindowSet LossFinder::Finish() {
  if (open_from_) Mark(*open_from_, kEnd);
  for (const auto& [interface, since] : unheard_) Mark(since, kEnd);
  for (const PieceGap& gap : FindPieceGaps(pieces_, window_length_)) Mark(gap);
  return lacking_;
}

}  // namespace needlepoint
