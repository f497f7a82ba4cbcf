#include "delivery/alert_backlog.h"

#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::delivery {
namespace {

constexpr size_t kMaxBacklogBytes = 128 << 20;  // In memory. Other results are read again.
constexpr size_t kMaxTurnBytes = 1'000'000;     // Unless it has only one result.
constexpr size_t kMaxTurnWindows = 32;

struct StoredBacklog {
  std::map<std::string, std::pair<Window, Window>> queries;
  std::map<std::string, std::pair<Window, Window>> unsaved;
};

void to_json(nlohmann::json& json, const StoredBacklog& stored) {
  json["queries"] = stored.queries;
  if (!stored.unsaved.empty()) json["unsaved"] = stored.unsaved;
}

void from_json(const nlohmann::json& json, StoredBacklog& stored) {
  json.at("queries").get_to(stored.queries);
  if (json.contains("unsaved")) json.at("unsaved").get_to(stored.unsaved);
}

// A bundle's results are judged one by one, and a stretch as its last.
SharedRecord FirstResultIn(const SharedRecord& record, Window from) {
  if (record->repeats.lines.empty()) return record;
  Window window = record->FirstWindow();
  while (window < from) window += record->repeats.period;
  return std::make_shared<const Record>(
      Record{.window = window,
             .query = record->query,
             .lines = {window == record->window
                           ? record->lines[0]
                           : record->repeats.MoveLine(record->lines[0], record->window, window)}});
}

// Of entries that were read for one window after another, up to the first that is no such result.
std::vector<SharedRecord> DecodeRun(const store::TxnResult& read, Window first) {
  std::vector<SharedRecord> records;
  size_t bytes = 0;
  for (const std::vector<store::Entry>& found : read.entries) {
    if (found.empty() || bytes > kMaxTurnBytes) break;
    absl::StatusOr<Record> record = kResultLog.Decode(found[0]);
    if (!record.ok()) break;
    records.push_back(FirstResultIn(std::make_shared<const Record>(*std::move(record)), first++));
    bytes += records.back()->Bytes();
  }
  return records;
}

}  // namespace

absl::StatusOr<AlertBacklog> AlertBacklog::Decode(const std::vector<store::Entry>& found,
                                                  Window floor) {
  AlertBacklog backlog;
  if (found.empty()) return backlog;
  NP_ASSIGN_OR_RETURN(auto stored, store::ParseRecord<StoredBacklog>(found[0].value));
  for (const auto& [query, windows] : stored.unsaved) {
    if (windows.second < floor) continue;
    backlog.unsaved_[query] = windows;
    stored.queries.try_emplace(query, windows).first->second.first = windows.first;
  }
  for (const auto& [query, windows] : stored.queries) {
    if (windows.second >= floor)
      backlog.queries_[query] = {std::max(windows.first, floor), windows.second};
  }
  return backlog;
}

store::Operation AlertBacklog::Write() const {
  if (empty()) return store::Delete({kAlertBacklogKey});
  StoredBacklog stored{.unsaved = unsaved_};
  for (const auto& [query, entry] : queries_) stored.queries[query] = {entry.first, entry.last};
  return store::Put(kAlertBacklogKey, store::FormatRecord(stored));
}

Window AlertBacklog::Oldest() const {
  Window oldest = parked_.empty() ? kNever : 0;
  for (const auto& [query, entry] : queries_) oldest = std::min(oldest, entry.first);
  return oldest;
}

std::optional<Window> AlertBacklog::NextWindow(const std::string& query) const {
  const auto found = queries_.find(query);
  if (found == queries_.end()) return std::nullopt;
  const Entry& entry = found->second;
  return entry.held.empty() ? entry.first : std::max(entry.first, entry.held[0]->FirstWindow());
}

void AlertBacklog::Keep(Entry& entry, const SharedRecord& record) {
  entry.held.push_back(record);
  held_bytes_ += record->Bytes();
}

void AlertBacklog::Add(const SharedRecord& record) {
  // The earlier results of a bundle have come before it.
  const Window first = record->repeats.lines.empty() ? record->FirstWindow() : record->window;
  const auto [found, is_new] =
      queries_.try_emplace(record->query, Entry{.first = first, .served = served_});
  Entry& entry = found->second;
  const bool holds_all = is_new || (!entry.held.empty() && entry.held.back()->window == entry.last);
  if (holds_all && held_bytes_ < kMaxBacklogBytes) Keep(entry, record);
  entry.last = record->window;
  entry.bytes = record->Bytes();
}

void AlertBacklog::Advance(const std::string& query, Window judged) {
  Entry& entry = queries_.at(query);
  entry.first = judged + 1;
  for (; !entry.held.empty() && entry.held[0]->window <= judged; entry.held.pop_front())
    held_bytes_ -= entry.held[0]->Bytes();
  entry.has_turn = entry.was_read = false;
  if (entry.first > entry.last) queries_.erase(query);
}

std::optional<Window> AlertBacklog::UnsavedSince(const std::string& query) const {
  const auto found = unsaved_.find(query);
  return found == unsaved_.end() ? std::nullopt : std::optional(found->second.first);
}

void AlertBacklog::NoteUnsaved(const std::string& query, Window first, Window last) {
  unsaved_.try_emplace(query, first, last).first->second.second = last;
}

std::optional<AlertBacklog::Turn> AlertBacklog::TakeTurn() {
  const auto place = [this](const auto& one) {
    const auto& [query, entry] = one;
    return std::pair(entry.has_turn || parked_.contains(query),
                     entry.served + (entry.was_read ? 0 : entry.bytes));
  };
  const auto due = std::ranges::min_element(queries_, {}, place);
  if (due == queries_.end() || place(*due).first) return std::nullopt;
  auto& [query, entry] = *due;
  const auto unsaved = unsaved_.find(query);
  const Window recalled = unsaved == unsaved_.end() ? -1 : unsaved->second.second;
  Turn turn{query, entry.first, entry.last};
  for (const SharedRecord& record : entry.held) {
    if (turn.records.empty()) {
      turn.recalls = record->window <= recalled;
    } else if (record->FirstWindow() > turn.records.back()->window + 1 ||
               turn.recalls != (record->window <= recalled) ||
               turn.bytes + record->Bytes() > kMaxTurnBytes) {
      break;
    }
    turn.records.push_back(record);
    turn.bytes += record->Bytes();
  }
  const size_t fit = kMaxTurnBytes / std::max(entry.bytes, kMaxTurnBytes / kMaxTurnWindows);
  if (entry.bytes > 0)
    turn.windows_to_read =
        std::clamp(static_cast<Window>(fit), Window{1}, turn.last - turn.first + 1);
  entry.has_turn = true;
  served_ = std::max(served_, entry.served);
  entry.served += turn.bytes;
  return turn;
}

void AlertBacklog::Hold(const std::string& query, const std::vector<SharedRecord>& records) {
  Entry& entry = queries_.at(query);
  for (const SharedRecord& record : records) Keep(entry, record);
  entry.bytes = records.back()->Bytes();
  entry.was_read = true;
  entry.has_turn = false;
}

void ReadNextResults(const control::Context& context, Feed& results, const AlertBacklog::Turn& turn,
                     control::Callback<std::vector<SharedRecord>> done) {
  // This reads the other queries' results too, so the usual keys are tried first.
  const auto scan = [query = turn.query, first = turn.first, done, &results] {
    ReadBatch(results, {query}, first, kNever, 1, [=](const absl::StatusOr<Batch>& batch) {
      if (!batch.ok()) return done(batch.status());
      std::vector<SharedRecord> records;
      if (!batch->records.empty()) records.push_back(FirstResultIn(batch->records[0], first));
      done(std::move(records));
    });
  };
  store::Txn txn;
  for (Window window = turn.first; window < turn.first + turn.windows_to_read; ++window)
    txn.then.push_back(store::Get({kResultLog.keys.Key(window, turn.query)}));
  context.store.Run(std::move(txn),
                    [=, first = turn.first, &context](absl::StatusOr<store::TxnResult> read) {
                      if (!read.ok()) return done(read.status());
                      if (read->entries[0].empty()) return scan();
                      context.Compute(std::bind_front(DecodeRun, *std::move(read), first),
                                      [=](std::vector<SharedRecord> records) {
                                        records.empty() ? scan() : done(std::move(records));
                                      });
                    });
}

}  // namespace needlepoint::delivery
