#include "packet/loss_finder.h"

#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr Window kEnd = kNever - 1;  // The set looks one past its members.
constexpr const char* kRecordsDrops =
    "the capture records that it dropped packets, so results are degraded where it may have";

// The numbers of a ring of files wrap around, so a step back is no gap.
bool HasGapBefore(const std::vector<CapturePiece>& pieces, size_t piece) {
  const std::optional<int64_t> before = pieces[piece - 1].number;
  const std::optional<int64_t> after = pieces[piece].number;
  if (!before || !after || std::abs(*after - *before) == 1) return false;
  const auto is_there = [&](int64_t number) {
    return std::ranges::count(pieces, number, &CapturePiece::number) > 0;
  };
  const int64_t step = *after > *before ? 1 : -1;
  return !is_there(*before + step) && !is_there(*after - step);
}

}  // namespace

LossFinder::LossFinder(std::vector<CapturePiece> pieces, Nanos window_length)
    : pieces_(std::move(pieces)), window_length_(window_length), last_at_(kMaxInterfaces, kNever) {}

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

void LossFinder::Add(const CaptureReader::Note& note) {
  using Kind = CaptureReader::Note::Kind;
  const std::string name = pieces_[note.piece].path.filename();
  switch (note.kind) {
    case Kind::kNewPiece:
      if (HasGapBefore(pieces_, note.piece)) {
        MarkFromHere(fmt::format("a file is missing before {}, so its time is degraded", name));
      }
      break;
    case Kind::kNewSection:
      drops_.clear();
      earliest_in_section_ = settled_in_ = kNever;
      break;
    case Kind::kStatistics:
      AddStatistics(note);
      break;
    case Kind::kCutShort:
      MarkFromHere(
          fmt::format("{} is cut short, so results are degraded from its last packet on", name));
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
  }
  known = {*note.drops, std::min(stated, latest_)};
}

void LossFinder::Mark(Window a, Window b) {
  lacking_.add(WindowSet::interval_type(std::min(a, b), std::max(a, b)));
}

void LossFinder::MarkFromHere(std::string cause) {
  if (!open_from_) open_from_ = latest_ - most_windows_late_;
  settled_in_ = kNever;
  causes_.insert(std::move(cause));
}

WindowSet LossFinder::Finish() {
  if (open_from_) Mark(*open_from_, kEnd);
  return lacking_;
}

}  // namespace needlepoint
