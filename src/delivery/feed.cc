#include "delivery/feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr Nanos kLeastAbsence = 3 * control::kBeat;
constexpr Nanos kDamageShown = 300 * kSecond;  // Nothing mends it, so it is shown for a time.
constexpr size_t kMostBytesToInflateOnLoop = 2 << 20;  // A few milliseconds' worth.
// It keeps so many windows of small records even past kMaxRecentBytes. Or else a reader that once
// had to go to the store would never get back to memory.
constexpr Window kSurgeWindows = 5;
constexpr size_t kMaxSurgeBytes = 8 * Feed::kMaxRecentBytes;
constexpr size_t kDecodingLane = 2;  // The archive has those before it.

}  // namespace

void Feed::Start() { ReadMark(); }

void Feed::NoteUnreadable(const absl::Status& why) {
  unreadable_at_ = environment_.Steady();
  const std::string problem =
      fmt::format("A record in the store cannot be read: {}.", std::string(why.message()));
  if (std::exchange(unreadable_, problem) != problem) spdlog::error("{}", problem);
}

std::string Feed::Problem() const {
  return environment_.Steady() - unreadable_at_ < kDamageShown ? unreadable_ : "";
}

std::vector<store::Operation> Feed::MarkReads() const {
  return {store::kFloor.Read(), log_.settled.Read(), store::Get({store::kEpochKey})};
}

void Feed::TakeMarks(const store::TxnResult& read) {
  if (read.revision < read_) return;
  read_ = read.revision;
  const Nanos now = environment_.Steady();
  if (now - std::exchange(read_at_, now).value_or(now) > kLeastAbsence) missed_through_ = read_;
  // A scan meets a damaged floor itself.
  floor_ = store::WindowMark::Decode(read.entries[0]).value_or(0);
  if (const std::vector<store::Entry>& found = read.entries[1]; !found.empty()) {
    settled_[found[0].modified] = DecodeSettled(found);
  }
  while (settled_.size() > 1) {
    const auto [revision, window] = *std::next(settled_.begin());
    if (revision > start_ && window > floor_) break;
    settled_.erase(settled_.begin());
  }
  epoch_ = read.entries[2].empty() ? "" : read.entries[2][0].value;
}

Window Feed::SettledAt(store::Revision revision) const {
  const auto later = settled_.upper_bound(revision);
  return later == settled_.begin() ? 0 : std::prev(later)->second;
}

// The first read also gives the revision that the tail starts from.
void Feed::ReadMark() {
  store_.Run({.then = MarkReads()}, [this](absl::StatusOr<store::TxnResult> read) {
    if (read.ok()) {
      TakeMarks(*read);
      if (through_ == 0) {
        start_ = through_ = read->revision;
        ++tails_;
        if (on_tail_) on_tail_();
        Tail();
      }
    }
    environment_.After(control::kBeat, [this] { ReadMark(); });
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
    if (!changes.ok()) return environment_.After(control::kRetryDelay, [this] { Tail(); });
    Take(*std::move(changes));
  });
}

bool Feed::IsSlowToDecode(std::span<const store::Entry> entries) const {
  size_t bytes = 0;
  for (const store::Entry& entry : entries)
    bytes += log_.HoldsEvents() ? 0 : store::InflatedBytes(entry);
  return bytes > kMostBytesToInflateOnLoop;
}

void Feed::Decode(std::vector<store::Entry> entries, std::function<void(Decoded)> done) {
  const bool slow = IsSlowToDecode(entries);
  const auto decoded = std::make_shared<Decoded>();
  auto work = [log = log_, entries = std::move(entries), decoded] {
    for (const store::Entry& entry : entries) decoded->push_back(log.Decode(entry));
  };
  auto finish = [decoded, done = std::move(done)] { done(std::move(*decoded)); };
  if (slow) return environment_.OffloadApart(kDecodingLane, std::move(work), std::move(finish));
  work();
  finish();
}

void Feed::Take(store::Changes changes) {
  std::ranges::sort(changes.puts, {},
                    [](const store::Entry& put) { return std::tie(put.modified, put.key); });
  std::vector<store::Revision> revisions;
  revisions.reserve(changes.puts.size());
  for (const store::Entry& put : changes.puts) revisions.push_back(put.modified);
  Decode(std::move(changes.puts),
         [this, revisions = std::move(revisions), through = changes.through](Decoded records) {
           for (size_t i = 0; i < records.size(); ++i) Add(revisions[i], std::move(records[i]));
           through_ = std::max(through_, through);
           const auto has_too_much = [this] {
             if (recent_bytes_ <= kMaxRecentBytes) return false;
             const Window span = recent_.back()->window - recent_.front()->window;
             return recent_bytes_ > kMaxSurgeBytes || std::abs(span) >= kSurgeWindows ||
                    recent_.front()->IsLarge();
           };
           for (; has_too_much(); recent_.pop_front()) {
             recent_bytes_ -= recent_.front()->Bytes();
             start_ = std::max(start_, recent_.front()->revision);
           }
           Tail();
           Wake();
         });
}

void Feed::Add(store::Revision revision, absl::StatusOr<Record> decoded) {
  if (!decoded.ok()) {
    // Readers then go to the store for this revision, and meet the error themselves.
    start_ = revision;
    return NoteUnreadable(decoded.status());
  }
  const SharedRecord& record =
      recent_.emplace_back(std::make_shared<const Record>(*std::move(decoded)));
  recent_bytes_ += record->Bytes();
  for (const auto& observer : observers_) observer(record);
}

void Feed::Wake() {
  for (const auto& sleeper : std::exchange(sleepers_, {})) sleeper();
}

void Feed::Read(store::Txn txn, control::Callback<store::TxnResult> done) {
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

}  // namespace needlepoint::delivery
