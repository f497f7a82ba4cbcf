#include "delivery/log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "control/packed_record.h"
#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kNoLabels = "{}";
constexpr uint32_t kLevelOfLabelSets = 2;
const std::string kLabelsMember = R"("labels":)";

// Labels can be far longer than the rest of an event, so they are stored once. If all events have
// the same, those are `labels`, and each has `{}` in their place. Otherwise each has the number of
// one of `label_sets`, or else its own labels.
struct EventLines {
  std::vector<std::string> events;
  std::string labels = kNoLabels;
  std::vector<std::string> label_sets;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EventLines, events, labels, label_sets)

void ReplaceLabels(std::vector<std::string>& events, const std::string& from,
                   const std::string& to) {
  for (std::string& event : events) {
    const size_t member = event.find(kLabelsMember);
    if (member == std::string::npos) continue;
    const size_t first = member + kLabelsMember.size();
    if (event.compare(first, from.size(), from) == 0 &&
        !absl::ascii_isdigit(event[first + from.size()]))
      event.replace(first, from.size(), to);
  }
}

std::vector<std::string> LabelSetsOf(const std::vector<std::string>& events) {
  std::vector<std::string> sets;
  for (const std::string_view event : events) {
    const std::string_view rest = event.substr(event.find(kLabelsMember) + kLabelsMember.size());
    if (std::ranges::none_of(sets, [&](const std::string& set) { return rest.starts_with(set); }))
      sets.push_back(nlohmann::ordered_json::parse(event).at("labels").dump());
  }
  return sets;
}

}  // namespace

bool Log::HoldsEvents() const { return std::string_view(keys.prefix) == kEventLog.keys.prefix; }

absl::StatusOr<Record> Log::DecodeKey(const store::Entry& entry) const {
  std::optional<store::ResultId> id = keys.Parse(entry.key);
  if (!id) return absl::DataLossError(fmt::format("stray key in the store: {}", entry.key));
  Record record{.revision = entry.modified,
                .window = id->window,
                .stored_bytes = entry.key.size() + entry.value.size()};
  record.SetName(std::move(id->query));
  return record;
}

absl::StatusOr<Record> Log::Decode(const store::Entry& entry) const {
  NP_ASSIGN_OR_RETURN(Record record, DecodeKey(entry));
  if (HoldsEvents()) {
    NP_ASSIGN_OR_RETURN(EventLines lines, control::UnpackRecord<EventLines>(entry.value));
    ReplaceLabels(lines.events, kNoLabels, record.long_labels.Shorten(lines.labels));
    for (size_t i = 0; i < lines.label_sets.size(); ++i)
      ReplaceLabels(lines.events, std::to_string(i),
                    record.long_labels.Shorten(lines.label_sets[i]));
    for (std::string& event : lines.events) record.long_labels.ShortenIn(event);
    record.lines = std::move(lines.events);
  } else {
    NP_ASSIGN_OR_RETURN(store::StoredResult result, store::DecodeResult(entry));
    record.committed = result.committed;
    record.repeats = result.repeats;
    record.lines.push_back(std::move(result.line));
  }
  return record;
}

std::string EncodeEvents(std::vector<std::string> lines, uint32_t level,
                         const LongLabels& long_labels) {
  std::vector<std::string> sets = LabelSetsOf(lines);
  EventLines record{std::move(lines)};
  if (sets.size() == 1) {
    record.labels = long_labels.Restore(sets[0]);
    ReplaceLabels(record.events, sets[0], kNoLabels);
  } else if (level >= kLevelOfLabelSets) {
    for (size_t i = 0; i < sets.size(); ++i) {
      ReplaceLabels(record.events, sets[i], std::to_string(i));
      record.label_sets.push_back(long_labels.Restore(sets[i]));
    }
  } else {
    for (std::string& event : record.events) event = long_labels.RestoreIn(std::move(event));
  }
  return control::PackRecord(record);
}

std::string EarlyEventsName(const std::string& query, store::Revision revision) {
  return fmt::format(".{}.{}", store::Padded(revision), query);
}

std::string QueryNamedBy(const std::string& name) {
  return name.starts_with('.') ? name.substr(name.rfind('.') + 1) : name;
}

void Record::SetName(std::string name) {
  query = QueryNamedBy(name);
  if (query != name) early_name = std::move(name);
}

size_t Record::Bytes() const {
  size_t bytes = sizeof(Record) + query.size() + long_labels.Bytes();
  for (const std::string& line : lines) bytes += sizeof(std::string) + line.size();
  for (const std::string& line : repeats.lines) bytes += sizeof(std::string) + line.size();
  return bytes;
}

bool Record::IsLarge() const {
  constexpr size_t kLargeBytes = 100'000;  // A few milliseconds' worth.
  return Bytes() > kLargeBytes;
}

Window DecodeSettled(const std::vector<store::Entry>& found) {
  return store::WindowMark::Decode(found).value_or(0);
}

absl::Status PastRetention(Window window, Window oldest_kept) {
  return absl::OutOfRangeError(
      fmt::format("window {} is past the retention; the oldest kept is {}", window, oldest_kept));
}

absl::Status FromAnotherStore() {
  return BadInput(
      "that event id is from another cluster, or from before a restore: start again from a window");
}

void Position::MoveTo(Window record_window, std::string record_query) {
  window = record_window;
  query = std::move(record_query);
  lines = 0;
}

size_t Position::LinesHad(const Record& record) const {
  if (record.revision <= done) return record.LineCount();
  const size_t unwanted = record.repeats.CountBefore(record.window, from);
  if (record.revision > through) return record.window < low ? record.LineCount() : unwanted;
  const auto order = std::tie(record.window, record.Name()) <=> std::tie(window, query);
  return order < 0 ? record.LineCount() : std::max(order == 0 ? lines : 0, unwanted);
}

std::string Position::ToString() const {
  const std::string bounds = from > 0 ? fmt::format("{}.{}", low, from) : std::to_string(low);
  return fmt::format("{}-{}-{}-{}-{}-{}", bounds, done, through, window, lines, query);
}

absl::StatusOr<Position> Position::Parse(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('-', 5));
  const std::vector<std::string> bounds = absl::StrSplit(parts[0], absl::MaxSplits('.', 1));
  Position at;
  if (parts.size() != 6 || !absl::SimpleAtoi(bounds[0], &at.low) ||
      (bounds.size() > 1 && !absl::SimpleAtoi(bounds[1], &at.from)) ||
      !absl::SimpleAtoi(parts[1], &at.done) || !absl::SimpleAtoi(parts[2], &at.through) ||
      !absl::SimpleAtoi(parts[3], &at.window) || !absl::SimpleAtoi(parts[4], &at.lines) ||
      at.done > at.through || !std::ranges::all_of(parts[5], absl::ascii_isgraph)) {
    return BadInput("that is not the id of an event from this API");
  }
  at.query = parts[5];
  return at;
}

}  // namespace needlepoint::delivery
