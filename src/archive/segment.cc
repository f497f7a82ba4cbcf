#include "archive/segment.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <zstd.h>

#include <boost/endian/buffers.hpp>
#include <cstring>

#include "archive/block.h"
#include "base/compress.h"
#include "base/wire.h"

namespace needlepoint::archive {
namespace {

using delivery::SharedRecord;

constexpr std::array<char, 8> kMagic = {'n', 'p', 's', 'e', 'g', '0', '1', '\n'};
constexpr int kCompressionLevel = 9;
constexpr size_t kBlockBytes = 1 << 20;  // A block ends with the record that takes it past this.
// A result that came later is of a window that the cluster missed, which must age no history.
constexpr Window kMostCountedDelay = 20;

struct Preface {
  std::array<char, kMagic.size()> magic;
  boost::endian::little_uint64_buf_t index_bytes;
  boost::endian::little_uint64_buf_t index_hash;
};

struct BlockEntry {
  bool events = false;
  std::string query;  // Its records' Record::Name.
  uint64_t bytes = 0;
  uint64_t inflated_bytes = 0;
  uint64_t hash = 0;
};

struct Index {
  SegmentId id;
  Nanos window_length = 0;
  std::vector<BlockEntry> blocks;  // In the file's order.
};

using ReadAt = std::function<absl::StatusOr<std::string>(uint64_t offset, uint64_t bytes)>;

absl::StatusOr<std::string> ReadChecked(const ReadAt& read, uint64_t offset, uint64_t size,
                                        uint64_t hash) {
  NP_ASSIGN_OR_RETURN(std::string bytes, read(offset, size));
  if (bytes.size() == size && HashBytes(bytes) == hash) return bytes;
  return absl::DataLossError("it is damaged or cut short");
}

// Sets `offset` to that of the first block.
absl::StatusOr<Index> ReadIndex(const ReadAt& read, uint64_t& offset) {
  Preface preface{};
  NP_ASSIGN_OR_RETURN(const std::string start, read(0, sizeof preface));
  std::memcpy(&preface, start.data(), start.size());
  if (preface.magic != kMagic) return absl::DataLossError("it is no segment");
  NP_ASSIGN_OR_RETURN(
      const std::string bytes,
      ReadChecked(read, sizeof preface, preface.index_bytes.value(), preface.index_hash.value()));
  offset = sizeof preface + bytes.size();
  absl::StatusOr<Index> index = wire::Decode<Index>(bytes);
  if (!index.ok()) return absl::DataLossError(index.status().message());
  return index;
}

void AddBlock(bool events, std::string_view name, const std::string& block, Index& index,
              std::string& out) {
  std::string packed(ZSTD_compressBound(block.size()), '\0');
  const size_t size =
      ZSTD_compress(packed.data(), packed.size(), block.data(), block.size(), kCompressionLevel);
  NP_CHECK(!ZSTD_isError(size));
  packed.resize(size);
  index.blocks.push_back({events, std::string(name), size, block.size(), HashBytes(packed)});
  out += packed;
}

void AddBlocks(bool events, std::span<const SharedRecord> records, const SegmentExtras& extras,
               Index& index, std::string& out) {
  std::map<std::string_view, std::vector<SharedRecord>> by_query;
  for (const SharedRecord& record : records) by_query[record->Name()].push_back(record);
  for (const auto& [query, own] : by_query) {
    for (auto first = own.begin(), end = first; first != own.end(); first = end) {
      for (size_t bytes = 0; end != own.end() && bytes < kBlockBytes; ++end) {
        bytes += (*end)->Bytes();
        if (!extras.labels_once) bytes += (*end)->lines.size() * (*end)->long_labels.Bytes();
      }
      AddBlock(events, query, EncodeBlock({first, end}, index.window_length, extras.labels_once),
               index, out);
    }
  }
  for (const auto& one : events ? extras.damaged_events : extras.damaged_results) {
    AddBlock(events, fmt::format("{}/{}/{}", one.first, one.last, one.query),
             EncodeBlock({}, index.window_length, /*labels_once=*/false), index, out);
  }
}

std::optional<store::RepeatedWindows> DamagedRecordOf(const BlockEntry& entry) {
  if (entry.query.find('/') == std::string::npos) return std::nullopt;
  const std::vector<std::string> parts = absl::StrSplit(entry.query, absl::MaxSplits('/', 2));
  store::RepeatedWindows one{parts.back()};
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &one.first) ||
      !absl::SimpleAtoi(parts[1], &one.last))
    return std::nullopt;
  return one;
}

void CutAfter(Window last, delivery::Record& result) {
  store::Repeats& repeats = result.repeats;
  const int64_t count = (last - result.FirstWindow()) / repeats.period;
  const Window own = result.FirstWindow() + count * repeats.period;
  result.lines = {repeats.MoveLine(result.lines[0], result.window, own)};
  result.window = own;
  repeats.count = count;
  if (!repeats.lines.empty()) repeats.lines.resize(repeats.count);
}

ReadAt ReaderOf(const std::string& bytes) {
  return [&bytes](uint64_t offset, uint64_t size) {
    return bytes.substr(std::min(offset, bytes.size()), size);
  };
}

absl::StatusOr<delivery::Batch> ReadRecords(const ReadAt& read, const SegmentId& id,
                                            const Wanted& wanted, Window end, size_t max_bytes,
                                            const Ending& ending) {
  uint64_t next = 0;
  NP_ASSIGN_OR_RETURN(const Index index, ReadIndex(read, next));
  if (index.id != id) return absl::DataLossError("it is under another segment's name");
  std::map<Window, std::vector<SharedRecord>> by_window;
  std::vector<store::RepeatedWindows> damaged;
  size_t bytes = 0;
  for (const BlockEntry& entry : index.blocks) {
    const uint64_t offset = std::exchange(next, next + entry.bytes);
    if (entry.events != wanted.log.HoldsEvents()) continue;
    const std::optional<store::RepeatedWindows> lost = DamagedRecordOf(entry);
    if (!wanted.queries.empty() &&
        !wanted.queries.contains(lost ? lost->query : delivery::QueryNamedBy(entry.query)))
      continue;
    if (lost) {
      if (lost->last >= wanted.first) damaged.push_back(*lost);
      continue;
    }
    NP_ASSIGN_OR_RETURN(const std::string packed,
                        ReadChecked(read, offset, entry.bytes, entry.hash));
    NP_ASSIGN_OR_RETURN(const std::string block, ApplyPatch("", packed, entry.inflated_bytes));
    const bool cuts = end == ending.window && !ending.carried_over.contains(entry.query);
    NP_ASSIGN_OR_RETURN(
        std::vector<delivery::Record> records,
        DecodeBlock(block, entry.query, index.window_length, wanted.first, cuts ? kNever : end));
    for (delivery::Record& record : records) {
      if (record.FirstWindow() > std::min(wanted.last, end - 1)) break;
      if (record.window >= end) CutAfter(end - 1, record);
      bytes += record.Bytes();
      std::vector<SharedRecord>& of_window = by_window[record.window];
      of_window.push_back(std::make_shared<const delivery::Record>(std::move(record)));
    }
    while (bytes > max_bytes && by_window.size() > 1) {
      const auto dropped = by_window.extract(std::prev(by_window.end()));
      end = dropped.key();
      for (const SharedRecord& record : dropped.mapped()) bytes -= record->Bytes();
    }
  }
  std::erase_if(damaged, [end](const auto& one) { return one.first >= end; });
  delivery::Batch batch{.end = end, .damaged = std::move(damaged)};
  for (auto& [window, records] : by_window) {
    std::ranges::move(records, std::back_inserter(batch.records));
  }
  return batch;
}

}  // namespace

std::string SegmentId::FileName() const {
  return fmt::format("{:012}-{:012}-{}-{}-{}{}", first, end, reach, counted, lineage,
                     kSegmentSuffix);
}

std::optional<SegmentId> SegmentId::Parse(const std::string& file_name) {
  const std::vector<std::string> parts = absl::StrSplit(file_name, absl::ByAnyChar("-."));
  SegmentId id;
  const bool parsed =
      parts.size() == 6 && absl::SimpleAtoi(parts[0], &id.first) &&
      absl::SimpleAtoi(parts[1], &id.end) && absl::SimpleAtoi(parts[2], &id.reach) &&
      absl::SimpleAtoi(parts[3], &id.counted) && absl::SimpleAtoi(parts[4], &id.lineage);
  if (!parsed || id.first >= id.end || id.FileName() != file_name) return std::nullopt;
  return id;
}

Segment MakeSegment(Window first, Window end, uint64_t lineage, Nanos window_length,
                    std::span<const SharedRecord> results, std::span<const SharedRecord> events,
                    const SegmentExtras& extras) {
  Index index{{.first = first, .end = end, .reach = first, .lineage = lineage}, window_length};
  std::set<Window> counted;
  for (const SharedRecord& result : results) {
    index.id.reach = std::min(index.id.reach, result->FirstWindow());
    const bool missed = result->committed / window_length - result->window > kMostCountedDelay;
    if (result->window < end && !missed) counted.insert(result->window);
  }
  for (const auto& one : extras.damaged_results)
    index.id.reach = std::min(index.id.reach, one.first);
  index.id.counted = std::ssize(counted);
  std::string blocks;
  AddBlocks(/*events=*/false, results, extras, index, blocks);
  AddBlocks(/*events=*/true, events, extras, index, blocks);
  const std::string listed = wire::Encode(index);
  Preface preface{kMagic};
  preface.index_bytes = listed.size();
  preface.index_hash = HashBytes(listed);
  return {index.id,
          std::string(reinterpret_cast<const char*>(&preface), sizeof preface) + listed + blocks};
}

absl::StatusOr<Segment> CheckSegment(std::string bytes) {
  const ReadAt read = ReaderOf(bytes);
  uint64_t offset = 0;
  NP_ASSIGN_OR_RETURN(const Index index, ReadIndex(read, offset));
  for (const BlockEntry& block : index.blocks) {
    NP_RETURN_IF_ERROR(ReadChecked(read, offset, block.bytes, block.hash).status());
    offset += block.bytes;
  }
  if (offset != bytes.size()) return absl::DataLossError("it has stray bytes");
  return Segment{index.id, std::move(bytes)};
}

absl::StatusOr<delivery::Batch> ReadSegment(Disk& disk, const SegmentId& id, const Wanted& wanted,
                                            Window end, size_t max_bytes, const Ending& ending) {
  return ReadRecords(std::bind_front(&Disk::Read, &disk, id.FileName()), id, wanted, end, max_bytes,
                     ending);
}

absl::StatusOr<delivery::Batch> ReadSegment(const Segment& segment, const Wanted& wanted,
                                            Window end, size_t max_bytes, const Ending& ending) {
  return ReadRecords(ReaderOf(segment.bytes), segment.id, wanted, end, max_bytes, ending);
}

absl::StatusOr<delivery::Batch> EventsOf(const Segment& segment, Window first, Window end) {
  return ReadSegment(segment, {delivery::kEventLog, {}, first}, end, SIZE_MAX, {});
}

}  // namespace needlepoint::archive
