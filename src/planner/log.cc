#include "planner/log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "planner/packed_record.h"

namespace needlepoint::planner {
namespace {

struct EventLines {
  std::vector<std::string> events;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EventLines, events)

}  // namespace

absl::StatusOr<Record> Log::DecodeKey(const store::Entry& entry) const {
  std::optional<store::ResultId> id = keys.Parse(entry.key);
  if (!id) return absl::DataLossError(fmt::format("stray key in the store: {}", entry.key));
  return Record{.revision = entry.modified,
                .window = id->window,
                .query = std::move(id->query),
                .stored_bytes = entry.key.size() + entry.value.size()};
}

absl::StatusOr<Record> Log::Decode(const store::Entry& entry) const {
  NP_ASSIGN_OR_RETURN(Record record, DecodeKey(entry));
  if (entry.key.starts_with(kEventLog.keys.prefix)) {
    NP_ASSIGN_OR_RETURN(EventLines lines, UnpackRecord<EventLines>(entry.value));
    record.lines = std::move(lines.events);
  } else {
    NP_ASSIGN_OR_RETURN(store::StoredResult result, store::DecodeResult(entry));
    record.committed = result.committed;
    record.lines.push_back(std::move(result.line));
  }
  return record;
}

std::string EncodeEvents(std::vector<std::string> lines) {
  return PackRecord(EventLines{std::move(lines)});
}

Window DecodeSettled(const std::vector<store::Entry>& found) {
  return store::WindowMark::Decode(found).value_or(0);
}

absl::Status PastRetention(Window window, Window oldest_kept) {
  return absl::OutOfRangeError(
      fmt::format("window {} is past the retention; the oldest kept is {}", window, oldest_kept));
}

size_t Position::LinesHad(const Record& record) const {
  if (record.revision <= done) return record.lines.size();
  if (record.revision > through) return record.window < low ? record.lines.size() : 0;
  const auto order = std::tie(record.window, record.query) <=> std::tie(window, query);
  return order < 0 ? record.lines.size() : order == 0 ? lines : 0;
}

std::string Position::ToString() const {
  return fmt::format("{}-{}-{}-{}-{}-{}", low, done, through, window, lines, query);
}

absl::StatusOr<Position> Position::Parse(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('-', 5));
  Position at;
  if (parts.size() != 6 || !absl::SimpleAtoi(parts[0], &at.low) ||
      !absl::SimpleAtoi(parts[1], &at.done) || !absl::SimpleAtoi(parts[2], &at.through) ||
      !absl::SimpleAtoi(parts[3], &at.window) || !absl::SimpleAtoi(parts[4], &at.lines) ||
      at.done > at.through) {
    return BadInput("that is not the id of an event from this API");
  }
  at.query = parts[5];
  return at;
}

}  // namespace needlepoint::planner
