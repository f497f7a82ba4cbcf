#include "planner/feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::planner {
namespace {

size_t BytesOf(const Record& record) {
  size_t bytes = sizeof(Record) + record.query.size();
  for (const std::string& line : record.lines) bytes += sizeof(std::string) + line.size();
  return bytes;
}

}  // namespace

void Feed::Start() { ReadMark(); }

// The first read also gives the revision that the tail starts from.
void Feed::ReadMark() {
  store_.Run({.then = {log_.settled.Read(), store::kFloor.Read()}},
             [this](absl::StatusOr<store::TxnResult> read) {
               if (read.ok()) {
                 const std::vector<store::Entry>& found = read->entries[0];
                 mark_ = {found.empty() ? 0 : found[0].modified, DecodeSettled(found)};
                 // A scan meets a damaged floor itself.
                 floor_ = store::WindowMark::Decode(read->entries[1]).value_or(0);
                 read_ = read->revision;
                 if (through_ == 0) {
                   start_ = through_ = read->revision;
                   Tail();
                 }
               }
               environment_.After(kBeat, [this] { ReadMark(); });
               Wake();
             });
}

void Feed::Tail() {
  store_.Wait(log_.keys.From(0), through_, [this](absl::StatusOr<store::Changes> changes) {
    if (absl::IsOutOfRange(changes.status())) {
      recent_.clear();
      recent_bytes_ = 0;
      start_ = through_ = 0;
      return;
    }
    if (!changes.ok()) return environment_.After(kRetryDelay, [this] { Tail(); });
    Take(*std::move(changes));
    Tail();
    Wake();
  });
}

void Feed::Take(store::Changes changes) {
  std::ranges::sort(changes.puts, {},
                    [](const store::Entry& put) { return std::tie(put.modified, put.key); });
  for (const store::Entry& entry : changes.puts) {
    absl::StatusOr<Record> decoded = log_.Decode(entry);
    if (!decoded.ok()) {
      // Readers then go to the store for this revision, and meet the error themselves.
      spdlog::error("{}", std::string(decoded.status().message()));
      start_ = entry.modified;
      continue;
    }
    const SharedRecord& record =
        recent_.emplace_back(std::make_shared<const Record>(*std::move(decoded)));
    recent_bytes_ += BytesOf(*record);
    for (const auto& observer : observers_) observer(record);
  }
  through_ = std::max(through_, changes.through);
  for (; recent_bytes_ > kMaxRecentBytes; recent_.pop_front()) {
    recent_bytes_ -= BytesOf(*recent_.front());
    start_ = std::max(start_, recent_.front()->revision);
  }
}

void Feed::Wake() {
  for (const auto& sleeper : std::exchange(sleepers_, {})) sleeper();
}

void Feed::Read(store::Txn txn, Callback<store::TxnResult> done) {
  if (reads_ == kMaxReadsAtOnce) {
    waiting_reads_.emplace_back(std::move(txn), std::move(done));
    return;
  }
  ++reads_;
  store_.Run(std::move(txn), [this, done](absl::StatusOr<store::TxnResult> result) {
    --reads_;
    if (!waiting_reads_.empty()) {
      auto [next, next_done] = std::move(waiting_reads_.front());
      waiting_reads_.pop_front();
      Read(std::move(next), std::move(next_done));
    }
    done(std::move(result));
  });
}

}  // namespace needlepoint::planner
