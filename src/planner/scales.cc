#include "planner/scales.h"

#include <algorithm>

#include "store/keys.h"

namespace needlepoint::planner {
namespace {

constexpr size_t kMaxWeighedWindows = 100'000;
constexpr int64_t kPageResults = 64;
constexpr int64_t kBytesPerCatchUp = 64 << 20;
constexpr int64_t kBytesPerRead = 32 << 10;  // What a read costs even if it finds nothing.

store::KeyRange RangeOf(const Log& log, Window window) {
  return {log.keys.Key(window, ""), log.keys.Key(window + 1, "")};
}

size_t BytesOf(const std::vector<store::Entry>& entries) {
  size_t bytes = 0;
  for (const store::Entry& entry : entries) bytes += entry.key.size() + entry.value.size();
  return bytes;
}

}  // namespace

void Scales::WeighResult(const Record& record) {
  if (record.window > newest_ + 1) {
    if (missed_from_ >= missed_end_) missed_from_ = newest_;
    missed_end_ = record.window + 1;
  }
  newest_ = std::max(newest_, record.window);
  Add(record.window, record.stored_bytes);
}

void Scales::Add(Window window, size_t bytes) {
  bytes_[window] += bytes;
  if (bytes_.size() > kMaxWeighedWindows) bytes_.erase(bytes_.begin());
}

void Scales::CatchUp(Window oldest, std::function<void()> done) {
  bytes_.erase(bytes_.begin(), bytes_.lower_bound(oldest));
  missed_from_ = std::max(missed_from_, oldest);
  ReadMissed(kBytesPerCatchUp, std::move(done));
}

void Scales::ReadMissed(int64_t bytes_left, std::function<void()> done) {
  const Window window = context_.cluster.timeline.AtOrAfter(missed_from_);
  if (window >= missed_end_ || bytes_left <= 0) return done();
  const bool begins = !reading_ || reading_->window != window;
  const Reading reading = begins ? Reading{window, RangeOf(kResultLog, window)} : *reading_;
  store::Txn txn{.then = {{.range = reading.results, .limit = kPageResults}}};
  if (begins) txn.then.push_back(store::Get(RangeOf(kEventLog, window)));
  context_.store.Run(std::move(txn), [=, this](absl::StatusOr<store::TxnResult> read) {
    if (!read.ok()) return done();
    size_t bytes = 0;
    for (const std::vector<store::Entry>& entries : read->entries) bytes += BytesOf(entries);
    reading_ = reading;
    reading_->bytes += bytes;
    if (const auto& results = read->entries[0]; std::ssize(results) == kPageResults) {
      reading_->results.first = results.back().key + '\0';
    } else {
      bytes_[window] = std::exchange(reading_, std::nullopt)->bytes;
      missed_from_ = window + 1;
    }
    ReadMissed(bytes_left - kBytesPerRead - static_cast<int64_t>(bytes), done);
  });
}

}  // namespace needlepoint::planner
