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

// Only a block with a long query's stretch is stored with its periods.
struct PeriodicBlock {
  BareBlock bare;
  std::vector<int64_t> periods;  // By record.
};

// And only one of events with long labels has those.
struct LabelledBlock {
  PeriodicBlock periodic;
  delivery::LongLabels long_labels;
};

absl::Status DamagedBlock() { return absl::DataLossError("a block is damaged"); }

absl::StatusOr<LabelledBlock> ParseBlock(std::string_view bytes) {
  absl::StatusOr<BareBlock> bare = wire::Decode<BareBlock>(bytes);
  if (!bare.ok()) {
    absl::StatusOr<PeriodicBlock> periodic = wire::Decode<PeriodicBlock>(bytes);
    if (!periodic.ok()) return wire::Decode<LabelledBlock>(bytes);
    return LabelledBlock{*std::move(periodic)};
  }
  std::vector<int64_t> periods(bare->records.size(), 1);
  return LabelledBlock{{*std::move(bare), std::move(periods)}};
}

BareLine Unstamp(std::string line, const std::string& stamp) {
  const size_t at = line.find(stamp, 1);
  if (at != std::string::npos) line.erase(at, stamp.size());
  return {at == std::string::npos ? 0 : at, std::move(line)};
}

}  // namespace

std::string EncodeBlock(std::span<const delivery::SharedRecord> records, Nanos window_length,
                        bool labels_once) {
  BareBlock block;
  delivery::LongLabels long_labels;
  std::vector<int64_t> periods;
  Window window = 0;
  store::Revision revision = 0;
  for (const delivery::SharedRecord& record : records) {
    block.revision_steps.push_back(record->revision - std::exchange(revision, record->revision));
    BareRecord& bare = block.records.emplace_back();
    bare.window_step = record->window - std::exchange(window, record->window);
    bare.repeats = record->repeats.count;
    periods.push_back(record->repeats.period);
    Window earlier = record->FirstWindow();
    for (const std::string& line : record->repeats.lines)
      bare.lines.push_back(Unstamp(line, store::WindowMembers(earlier++, window_length)));
    const std::string stamp = store::WindowMembers(window, window_length);
    for (const std::string& line : record->lines)
      bare.lines.push_back(
          Unstamp(labels_once ? line : record->long_labels.RestoreIn(line), stamp));
    if (labels_once) long_labels.Add(record->long_labels);
  }
  if (!long_labels.empty())
    return wire::Encode(LabelledBlock{{std::move(block), std::move(periods)}, long_labels});
  if (std::ranges::count(periods, 1) == std::ssize(periods)) return wire::Encode(block);
  return wire::Encode(PeriodicBlock{std::move(block), std::move(periods)});
}

absl::StatusOr<std::vector<delivery::Record>> DecodeBlock(std::string_view bytes,
                                                          const std::string& name,
                                                          Nanos window_length, Window first,
                                                          Window end) {
  absl::StatusOr<LabelledBlock> parsed = ParseBlock(bytes);
  if (!parsed.ok() || window_length <= 0) return DamagedBlock();
  auto& [block, periods] = parsed->periodic;
  if (block.revision_steps.size() != block.records.size() ||
      periods.size() != block.records.size()) {
    return DamagedBlock();
  }
  std::vector<delivery::Record> records;
  uint64_t window = 0;
  uint64_t revision = 0;
  for (size_t i = 0; i < block.records.size(); ++i) {
    BareRecord& bare = block.records[i];
    window += bare.window_step;
    revision += block.revision_steps[i];
    const bool bundled = bare.repeats > 0 && bare.lines.size() > 1;
    if (std::cmp_greater(window, kNever / window_length) || periods[i] < 1 ||
        std::cmp_greater(periods[i], window + 1) || bare.repeats > window / periods[i] ||
        bare.lines.empty() ||
        (bundled && (bare.lines.size() != bare.repeats + 1 || periods[i] > 1))) {
      return DamagedBlock();
    }
    if (std::cmp_less(window, first) || std::cmp_greater_equal(window, end)) continue;
    delivery::Record record{
        .revision = static_cast<store::Revision>(revision),
        .window = static_cast<Window>(window),
        .repeats = {static_cast<int64_t>(bare.repeats), window_length, {}, periods[i]},
        .long_labels = parsed->long_labels};
    record.SetName(name);
    Window own = bundled ? record.FirstWindow() : record.window;
    std::string stamp = store::WindowMembers(own, window_length);
    for (BareLine& line : bare.lines) {
      if (line.stamp_at > line.text.size()) return DamagedBlock();
      if (line.stamp_at > 0) line.text.insert(line.stamp_at, stamp);
      if (line.text.starts_with(R"({"event":)")) record.long_labels.ShortenIn(line.text);
      (own < record.window ? record.repeats.lines : record.lines).push_back(std::move(line.text));
      if (own < record.window) stamp = store::WindowMembers(++own, window_length);
    }
    records.push_back(std::move(record));
  }
  return records;
}

}  // namespace needlepoint::archive
