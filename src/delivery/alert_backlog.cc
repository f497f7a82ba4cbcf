#include "delivery/alert_backlog.h"

#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::delivery {
namespace {

constexpr size_t kMaxBacklogBytes = 128 << 20;  // In memory. Other results are read again.

struct StoredBacklog {
  std::map<std::string, std::pair<Window, Window>> queries;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredBacklog, queries)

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

}  // namespace

absl::StatusOr<AlertBacklog> AlertBacklog::Decode(const std::vector<store::Entry>& found,
                                                  Window floor) {
  AlertBacklog backlog;
  if (found.empty()) return backlog;
  NP_ASSIGN_OR_RETURN(const auto stored, store::ParseRecord<StoredBacklog>(found[0].value));
  for (const auto& [query, windows] : stored.queries) {
    if (windows.second >= floor)
      backlog.queries_[query] = {std::max(windows.first, floor), windows.second};
  }
  return backlog;
}

store::Operation AlertBacklog::Write() const {
  if (queries_.empty()) return store::Delete({kAlertBacklogKey});
  StoredBacklog stored;
  for (const auto& [query, entry] : queries_) stored.queries[query] = {entry.first, entry.last};
  return store::Put(kAlertBacklogKey, store::FormatRecord(stored));
}

Window AlertBacklog::Oldest() const {
  Window oldest = kNever;
  for (const auto& [query, entry] : queries_) oldest = std::min(oldest, entry.first);
  return oldest;
}

std::map<std::string, Window> AlertBacklog::NextWindows() const {
  std::map<std::string, Window> windows;
  for (const auto& [query, entry] : queries_)
    windows[query] = entry.next ? std::max(entry.first, entry.next->FirstWindow()) : entry.first;
  return windows;
}

void AlertBacklog::Add(const SharedRecord& record) {
  if (!Has(record->query)) {
    size_t held = 0;
    for (const auto& [query, entry] : queries_) held += entry.next ? entry.next->Bytes() : 0;
    // The earlier results of a bundle have come before it.
    queries_[record->query] = {
        .first = record->repeats.lines.empty() ? record->FirstWindow() : record->window,
        .next = held < kMaxBacklogBytes ? record : nullptr,
        .served = served_};
  }
  Entry& entry = queries_.at(record->query);
  entry.last = record->window;
  entry.bytes = record->Bytes();
}

void AlertBacklog::Advance(const std::string& query, Window judged) {
  Entry& entry = queries_.at(query);
  entry.first = judged + 1;
  entry.next = nullptr;
  entry.has_turn = false;
  if (entry.first > entry.last) queries_.erase(query);
}

std::optional<AlertBacklog::Turn> AlertBacklog::TakeTurn() {
  const auto due = std::ranges::min_element(queries_, {}, [](const auto& one) {
    return std::pair(one.second.has_turn, one.second.served + one.second.bytes);
  });
  if (due == queries_.end() || due->second.has_turn) return std::nullopt;
  Entry& entry = due->second;
  entry.has_turn = true;
  served_ = std::max(served_, entry.served);
  if (entry.next) entry.served += entry.next->Bytes();
  return Turn{due->first, entry.first, entry.last, entry.next};
}

void AlertBacklog::Hold(const SharedRecord& record) {
  Entry& entry = queries_.at(record->query);
  entry.next = record;
  entry.bytes = 0;  // It has waited for this turn already.
  entry.has_turn = false;
}

void ReadNextResult(const control::Context& context, Feed& results, const std::string& query,
                    Window first, control::Callback<SharedRecord> done) {
  // This reads the other queries' results too, so the usual key is tried first.
  const auto scan = [=, &results] {
    ReadBatch(results, {query}, first, kNever, 1, [=](const absl::StatusOr<Batch>& batch) {
      if (!batch.ok()) return done(batch.status());
      done(batch->records.empty() ? SharedRecord() : FirstResultIn(batch->records[0], first));
    });
  };
  context.store.Run(
      {.then = {store::Get({kResultLog.keys.Key(first, query)})}},
      [=, &context](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return done(read.status());
        if (read->entries[0].empty()) return scan();
        context.Compute(
            std::bind_front(&Log::Decode, kResultLog, std::move(read->entries[0][0])),
            [=](absl::StatusOr<Record> record) {
              if (!record.ok()) return scan();
              done(FirstResultIn(std::make_shared<const Record>(*std::move(record)), first));
            });
      });
}

}  // namespace needlepoint::delivery
