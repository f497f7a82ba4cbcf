#include "capture/capture_index.h"

#include <boost/range/adaptor/reversed.hpp>

#include "capture/merged_frames.h"
#include "packet/frame_survey.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

// Names do not give the order: a ring of files wraps around, and some programs number backwards.
void SortByFirstPacket(std::vector<CapturePiece>& pieces) {
  if (pieces.size() == 1) return;
  std::map<std::filesystem::path, std::pair<bool, Nanos>> starts;  // Those with no header go last.
  for (const CapturePiece& piece : pieces) {
    absl::StatusOr<CaptureReader> reader = CaptureReader::Open({piece.path});
    CaptureReader::Record record;
    starts[piece.path] = {!reader.ok(), reader.ok() && reader->Peek(record) ? record.time : kNever};
  }
  std::ranges::stable_sort(pieces, {}, [&](const CapturePiece& piece) {
    return std::pair(starts[piece.path], piece.number);
  });
}

void StartSpansAtEarliestRecords(CaptureIndex& index) {
  const CaptureReader::Position* later = nullptr;
  for (auto& [window, earlier] : boost::adaptors::reverse(index.windows)) {
    if (later != nullptr && later->record < earlier.start.record) earlier.start = *later;
    later = &earlier.start;
  }
}

void NotePort(const CaptureReader& reader, const CaptureReader::Record& record,
              CaptureIndex& index) {
  if (record.frame.link == Link::kLinuxCooked2) [[unlikely]] {
    index.named_ports.insert(record.frame.in_port);
  } else {
    index.ports = std::max<uint32_t>(index.ports, reader.section().interfaces.size());
  }
}

void NoteMerged(const std::set<Window>& windows, CaptureIndex& index) {
  if (windows.empty()) return;
  for (const Window window : windows) index.lacking.add(window);
  index.warnings.emplace_back(
      "offload merged several packets into one frame, so results are degraded; before capturing, "
      "run `ethtool -K NAME gro off lro off tso off gso off`");
}

}  // namespace

absl::StatusOr<std::shared_ptr<const CaptureIndex>> IndexCapture(
    std::vector<CapturePiece> pieces, Nanos window_length, const std::vector<uint32_t>& core_ports,
    const CaptureExtent& before) {
  SortByFirstPacket(pieces);
  auto index = std::make_shared<CaptureIndex>();
  for (const CapturePiece& piece : pieces) index->pieces.push_back(piece.path);
  index->sizes = SizesOfPieces(pieces[0].path);
  index->window_length = window_length;
  NP_ASSIGN_OR_RETURN(CaptureReader reader, CaptureReader::Open(index->pieces));
  LossFinder losses(pieces, window_length);
  bool starts_piece = true;
  reader.Listen([&](const CaptureReader::Note& note) {
    starts_piece |= note.kind == CaptureReader::Note::Kind::kNewPiece;
    losses.Add(note);
  });

  CopyFinder finder;
  FrameSurvey survey;
  MergedFrames merged;
  CaptureIndex::Span* span = nullptr;
  Window window = 0;  // Of `span`.
  for (CaptureReader::Record record; reader.Peek(record); reader.Advance()) {
    if (!record.has_time) {
      return reader.Refuse("a simple packet block has no time, so it belongs to no window");
    }
    if (std::exchange(starts_piece, false)) index->known_times[reader.record()] = record.time;
    if (const Nanos into = record.time - window * window_length;
        span == nullptr || into < 0 || into >= window_length) {
      window = WindowOf(record.time, window_length);
      const auto [entry, is_new] =
          index->windows.try_emplace(window, CaptureIndex::Span{reader.Tell()});
      span = &entry->second;
      if (is_new) index->known_times[reader.record()] = record.time;
    }
    span->last_record = reader.record();
    span->last_time = record.time;
    NotePort(reader, record, *index);
    losses.Add(record, window);
    survey.Add(record.frame);
    merged.Add(record, window);
    finder.Add(reader, record);
  }
  NP_RETURN_IF_ERROR(reader.status());
  StartSpansAtEarliestRecords(*index);
  for (const auto& [key, last] : index->windows)
    index->known_times[last.last_record] = last.last_time;

  index->extent = losses.Extent(reader.record());
  index->extent.unread_files = index->sizes.size() - std::min(index->sizes.size(), pieces.size());
  losses.Compare(before, index->extent);
  index->lacking = losses.Finish();
  index->warnings = survey.Warnings();
  NoteMerged(merged.WindowsInDoubt(), *index);
  NP_ASSIGN_OR_RETURN(index->copies, finder.Finish(index->pieces, window_length, core_ports));
  for (const Window doubtful : index->copies.windows_in_doubt) index->lacking.add(doubtful);
  std::ranges::copy(index->copies.Warnings(), std::back_inserter(index->warnings));
  std::ranges::copy(losses.causes(), std::back_inserter(index->warnings));
  return index;
}

}  // namespace needlepoint
