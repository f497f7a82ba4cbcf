#include "archive/block.h"

#include "base/wire.h"

namespace needlepoint::archive {
namespace {

// Without its `window` and `start`, a line is mostly the same as the one before it.
struct BareLine {
  uint64_t stamp_at = 0;  // Where those were, or 0.
  std::string text;
};

struct BareRecord {
  uint64_t window_step = 0;  // From the record before.
  uint64_t repeats = 0;
  std::vector<BareLine> lines;  // A bundle's earlier ones first.
};

struct BareBlock {
  std::vector<uint64_t> revision_steps;  // Apart, as they would cut the records' matches short.
  std::vector<BareRecord> records;
};

absl::Status DamagedBlock() { return absl::DataLossError("a block is damaged"); }

BareLine Unstamp(std::string line, const std::string& stamp) {
  const size_t at = line.find(stamp, 1);
  if (at != std::string::npos) line.erase(at, stamp.size());
  return {at == std::string::npos ? 0 : at, std::move(line)};
}

}  // namespace

std::string EncodeBlock(std::span<const delivery::SharedRecord> records, Nanos window_length) {
  BareBlock block;
  Window window = 0;
  store::Revision revision = 0;
  for (const delivery::SharedRecord& record : records) {
    block.revision_steps.push_back(record->revision - std::exchange(revision, record->revision));
    BareRecord& bare = block.records.emplace_back();
    bare.window_step = record->window - std::exchange(window, record->window);
    bare.repeats = record->repeats.count;
    Window earlier = record->FirstWindow();
    for (const std::string& line : record->repeats.lines)
      bare.lines.push_back(Unstamp(line, store::WindowMembers(earlier++, window_length)));
    const std::string stamp = store::WindowMembers(window, window_length);
    for (const std::string& line : record->lines) bare.lines.push_back(Unstamp(line, stamp));
  }
  return wire::Encode(block);
}

absl::StatusOr<std::vector<delivery::Record>> DecodeBlock(std::string_view bytes,
                                                          const std::string& query,
                                                          Nanos window_length, Window first,
                                                          Window end) {
  absl::StatusOr<BareBlock> block = wire::Decode<BareBlock>(bytes);
  if (!block.ok() || block->revision_steps.size() != block->records.size() || window_length <= 0) {
    return DamagedBlock();
  }
  std::vector<delivery::Record> records;
  uint64_t window = 0;
  uint64_t revision = 0;
  for (size_t i = 0; i < block->records.size(); ++i) {
    BareRecord& bare = block->records[i];
    window += bare.window_step;
    revision += block->revision_steps[i];
    const bool bundled = bare.repeats > 0 && bare.lines.size() > 1;
    if (std::cmp_greater(window, kNever / window_length) || bare.repeats > window ||
        bare.lines.empty() || (bundled && bare.lines.size() != bare.repeats + 1)) {
      return DamagedBlock();
    }
    if (std::cmp_less(window, first) || std::cmp_greater_equal(window, end)) continue;
    delivery::Record record{.revision = static_cast<store::Revision>(revision),
                            .window = static_cast<Window>(window),
                            .query = query,
                            .repeats = {static_cast<int64_t>(bare.repeats), window_length}};
    Window own = bundled ? record.FirstWindow() : record.window;
    std::string stamp = store::WindowMembers(own, window_length);
    for (BareLine& line : bare.lines) {
      if (line.stamp_at > line.text.size()) return DamagedBlock();
      if (line.stamp_at > 0) line.text.insert(line.stamp_at, stamp);
      (own < record.window ? record.repeats.lines : record.lines).push_back(std::move(line.text));
      if (own < record.window) stamp = store::WindowMembers(++own, window_length);
    }
    records.push_back(std::move(record));
  }
  return records;
}

}  // namespace needlepoint::archive
