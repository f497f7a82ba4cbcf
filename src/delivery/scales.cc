#include "delivery/scales.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr size_t kMaxWeighedWindows = 100'000;
constexpr Window kOlderRuns = kMaxWeighedWindows / 4;
constexpr int64_t kPageWeights = 10'000;
constexpr int64_t kPageResults = 64;
constexpr int64_t kBytesPerCatchUp = 64 << 20;
constexpr int64_t kBytesPerRead = 32 << 10;  // What a read costs even if it finds nothing.

}  // namespace

void Scales::WeighResult(const Record& record) {
  NoteWindows(record.FirstWindow(), record.window);
  Add(record.window, record.stored_bytes);
}

void Scales::NoteWindows(Window first, Window last) {
  if (first > newest_ + 1) {
    if (missed_from_ >= missed_end_) missed_from_ = newest_;
    missed_end_ = last + 1;
  }
  newest_ = std::max(newest_, last);
}

void Scales::Add(Window window, size_t bytes) {
  bytes_[window] += bytes;
  if (bytes_.size() > kMaxWeighedWindows) Coarsen();
}

// All but the newest windows are weighed in runs, each under its last.
void Scales::Coarsen() {
  const auto end = std::prev(bytes_.end(), kMaxWeighedWindows / 2);
  const Window run = (end->first - bytes_.begin()->first) / kOlderRuns + 1;
  for (auto weight = bytes_.begin(); weight != end;) {
    const auto next = std::next(weight);
    if (next != end && next->first / run == weight->first / run) {
      next->second += weight->second;
      bytes_.erase(weight);
    }
    weight = next;
  }
}

void Scales::CatchUp(Window oldest, Window latest, std::function<void()> done) {
  NoteWindows(latest, latest);  // No result passes while the store is full.
  bytes_.erase(bytes_.begin(), bytes_.lower_bound(oldest));
  missed_from_ = std::max(missed_from_, oldest);
  store::Txn txn{.then = {store::GetLast(kWeights.From(0))}};
  if (missed_from_ < missed_end_) {
    txn.then.push_back({.range = kWeights.From(missed_from_), .limit = kPageWeights});
  }
  context_.store.Run(std::move(txn), [=, this](const absl::StatusOr<store::TxnResult>& read) {
    unstored_from_ = kNever;
    if (!read.ok()) return done();
    TakeWeights(*read);
    const bool has_more = read->entries.size() > 1 && std::ssize(read->entries[1]) == kPageWeights;
    has_more ? CatchUp(oldest, latest, done) : ReadMissed(kBytesPerCatchUp, done);
  });
}

void Scales::TakeWeights(const store::TxnResult& read) {
  const auto window_of = [](const store::Entry& entry) {
    return kWeights.Parse(entry.key).value_or(store::ResultId{}).window;
  };
  unstored_from_ = read.entries[0].empty() ? 0 : window_of(read.entries[0][0]) + 1;
  if (read.entries.size() == 1) return;
  for (const store::Entry& entry : read.entries[1]) {
    const Window window = window_of(entry);
    if (size_t bytes = 0; absl::SimpleAtoi(entry.value, &bytes)) bytes_[window] = bytes;
    missed_from_ = std::max(missed_from_, window + 1);
  }
}

store::Txn Scales::StoreWeights(Window end) const {
  end = std::min({end, newest_, missed_from_ < missed_end_ ? missed_from_ : kNever});
  store::Txn txn;
  for (auto weight = bytes_.lower_bound(unstored_from_);
       weight != bytes_.end() && weight->first < end && txn.then.size() < store::kMaxTxnOperations;
       ++weight) {
    txn.then.push_back(
        store::Put(kWeights.Key(weight->first, "all"), std::to_string(weight->second)));
  }
  return txn;
}

void Scales::ReadMissed(int64_t bytes_left, std::function<void()> done) {
  const Window first = context_.cluster.timeline.AtOrAfter(missed_from_);
  if (first >= missed_end_) missed_from_ = missed_end_;
  if (first >= missed_end_ || bytes_left <= 0) return done();
  if (!reading_ || reading_->first != first) {
    reading_ = {first, first + std::min(stride_, missed_end_ - first)};
  }
  const auto range_of = [&](const Log& log) {
    return store::KeyRange{log.keys.Key(first, ""), log.keys.Key(reading_->end, "")};
  };
  store::Txn txn{.then = {{.range = range_of(kResultLog), .limit = kPageResults}}};
  if (reading_->next_key.empty()) {
    txn.then.push_back({.range = range_of(kEventLog), .limit = stride_ > 1 ? kPageResults : 0});
  } else {
    txn.then[0].range.first = reading_->next_key;
  }
  context_.store.Run(std::move(txn), [=, this](const absl::StatusOr<store::TxnResult>& read) {
    read.ok() ? ReadMissed(bytes_left - kBytesPerRead - TakePage(*read), done) : done();
  });
}

// A window may take many pages, and a page takes many windows where those are nearly empty.
int64_t Scales::TakePage(const store::TxnResult& read) {
  int64_t page_bytes = 0;
  const std::array logs = {&kResultLog, &kEventLog};
  for (size_t i = 0; i < read.entries.size(); ++i) {
    for (const store::Entry& entry : read.entries[i]) {
      const Record record = logs[i]->DecodeKey(entry).value_or(Record{.window = reading_->first});
      reading_->bytes[record.window] += record.stored_bytes;
      page_bytes += static_cast<int64_t>(record.stored_bytes);
    }
  }
  const auto is_full = [](const auto& entries) { return std::ssize(entries) == kPageResults; };
  const std::vector<store::Entry>& results = read.entries[0];
  if (stride_ > 1 && std::ranges::any_of(read.entries, is_full)) {
    stride_ = 1;
    reading_.reset();
  } else if (is_full(results)) {
    reading_->next_key = results.back().key + '\0';
  } else {
    for (const auto& [window, bytes] : reading_->bytes) bytes_[window] = bytes;
    missed_from_ = std::max(missed_from_, reading_->end);
    if (reading_->next_key.empty() && 2 * std::ssize(results) < kPageResults) {
      stride_ = 2 * (reading_->end - reading_->first);
    }
    reading_.reset();
  }
  return page_bytes;
}

}  // namespace needlepoint::delivery
