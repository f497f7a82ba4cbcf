#include "capture/saved_index.h"

#include "base/wire.h"

namespace needlepoint {
namespace {

struct SavedSpan {
  uint64_t record = 0;
  size_t piece = 0;
  uint64_t offset = 0;
  size_t section = 0;
  uint64_t last_record = 0;
  Nanos last_time = 0;
};

// The basis covers the program, so this may change freely.
struct SavedIndex {
  std::vector<std::string> pieces;  // Their file names.
  UnpackedCopies::Links copies;
  std::map<uint64_t, Nanos> known_times;
  CaptureExtent extent;
  std::vector<CaptureReader::Section> sections;
  std::vector<std::map<Window, SavedSpan>> runs;
  std::vector<std::pair<Window, Window>> lacking;
  std::vector<Window> doubled;
  RecordSet doubtful;
  bool counts_nothing = false;
  bool is_uncut = false;
  PortFilter filter;
  std::vector<std::string> warnings;
};

// Starts the bytes, and holds only for the same body and basis.
std::string SealOf(std::string_view body, uint64_t basis) {
  return fmt::format("{:016x}", HashBytes(body, basis));
}

}  // namespace

std::string EncodeIndex(const CaptureIndex& index) {
  SavedIndex saved = {.copies = index.copies.links(),
                      .known_times = index.known_times,
                      .extent = index.extent,
                      .doubled = {index.doubled.begin(), index.doubled.end()},
                      .doubtful = index.doubtful,
                      .counts_nothing = index.counts_nothing,
                      .is_uncut = index.is_uncut,
                      .filter = index.filter,
                      .warnings = index.warnings};
  for (const auto& piece : index.pieces) saved.pieces.push_back(piece.filename());
  for (const auto& gap : index.lacking) saved.lacking.emplace_back(gap.lower(), gap.upper());
  const CaptureReader::Section* section = nullptr;
  for (const CaptureIndex::Run& run : index.runs) {
    saved.runs.emplace_back();
    for (const auto& [window, span] : run) {
      const CaptureReader::Position& start = span.start;
      if (std::exchange(section, start.section.get()) != start.section.get()) {
        saved.sections.push_back(*section);
      }
      saved.runs.back()[window] = {start.record,     start.piece,
                                   start.offset,     saved.sections.size() - 1,
                                   span.last_record, span.last_time};
    }
  }
  const std::string body = wire::Encode(saved);
  return SealOf(body, index.basis) + body;
}

std::optional<CaptureIndex> DecodeIndex(std::string_view bytes,
                                        const std::vector<CapturePiece>& pieces,
                                        Nanos window_length, const CaptureRules& rules) {
  CaptureIndex index = BeginIndex(pieces, window_length, rules);
  const std::string_view body = After(bytes, SealOf("", 0).size());
  if (!bytes.starts_with(SealOf(body, index.basis))) return std::nullopt;
  absl::StatusOr<SavedIndex> saved = wire::Decode<SavedIndex>(body);
  if (!saved.ok() || saved->pieces.size() != pieces.size()) return std::nullopt;

  for (const auto& name : saved->pieces)
    index.pieces.push_back(pieces[0].path.parent_path() / name);
  index.copies = UnpackedCopies(std::move(saved->copies));
  index.known_times = std::move(saved->known_times);
  index.extent = saved->extent;
  index.doubled = {saved->doubled.begin(), saved->doubled.end()};
  index.doubtful = std::move(saved->doubtful);
  index.counts_nothing = saved->counts_nothing;
  index.is_uncut = saved->is_uncut;
  index.filter = std::move(saved->filter);
  index.warnings = std::move(saved->warnings);
  for (const auto& [first, last] : saved->lacking) {
    index.lacking.add(WindowSet::interval_type(first, last));
  }
  std::vector<std::shared_ptr<const CaptureReader::Section>> sections;
  for (CaptureReader::Section& section : saved->sections) {
    sections.push_back(std::make_shared<CaptureReader::Section>(std::move(section)));
  }
  for (const auto& run : saved->runs) {
    index.runs.emplace_back();
    for (const auto& [window, span] : run) {
      if (span.piece >= pieces.size() || span.section >= sections.size()) return std::nullopt;
      index.runs.back()[window] = {{span.record, span.piece, span.offset, sections[span.section]},
                                   span.last_record,
                                   span.last_time};
    }
  }
  return index;
}

}  // namespace needlepoint
