#include "delivery/subscription.h"

#include <algorithm>

#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::delivery {
namespace {

constexpr int64_t kPageRecords = 128;
constexpr int64_t kPassRecords = 16 * kPageRecords;  // In memory, where each page sorts its pass.
// etcd visits every key of a range, whatever the limit, so a scan reads few windows at a time and
// lengthens its stride over empty stretches.
constexpr Window kSpanGrowth = 16;
constexpr Window kOpenEndedSpan = 1'000;
constexpr size_t kScanBytes = 1 << 20;  // As stored.
constexpr int64_t kFirstScanRecords = 16;
constexpr int64_t kLeastScanRecords = 2;  // The first may be the last of the page before.
constexpr int64_t kMostByKey = 32;        // Queries.
// A page ends with the record that takes it past this, as it is made and sent on the event loop.
constexpr size_t kPageBytes = 1 << 20;

// Each reading visits a whole window's keys, so small records are read in larger pages.
int64_t ScanLimitAfter(const std::vector<store::Entry>& entries, int64_t limit) {
  size_t bytes = 0;
  for (const store::Entry& entry : entries) bytes += entry.value.size();
  if (bytes > kScanBytes) return std::max(limit / 2, kLeastScanRecords);
  const bool has_room = std::ssize(entries) == limit && 2 * bytes <= kScanBytes;
  return has_room ? std::min(2 * limit, kPassRecords) : limit;
}

// Puts all that follows the floor in one list.
store::TxnResult JoinRecords(store::TxnResult read) {
  std::vector<store::Entry> records;
  for (std::vector<store::Entry>& found : std::span(read.entries).subspan(1))
    std::ranges::move(found, std::back_inserter(records));
  read.entries.resize(2);
  read.entries[1] = std::move(records);
  return read;
}

absl::Status CheckKept(Window needed, const std::vector<store::Entry>& floor_entry) {
  NP_ASSIGN_OR_RETURN(const Window floor, store::WindowMark::Decode(floor_entry));
  return needed >= floor ? absl::OkStatus() : PastRetention(needed, floor);
}

// The result of one of the windows that repeat the record, counted from the first.
SharedRecord EarlierResult(const Record& record, int64_t index) {
  const Window window = record.FirstWindow() + index * record.repeats.period;
  return std::make_shared<const Record>(
      Record{record.revision,
             window,
             record.query,
             record.committed,
             {record.repeats.MoveLine(record.lines[0], record.window, window)}});
}

SharedRecord WholeEvent(const Record& record, size_t index) {
  return std::make_shared<const Record>(
      Record{.revision = record.revision,
             .window = record.window,
             .query = record.query,
             .lines = {record.long_labels.RestoreIn(record.lines[index])}});
}

absl::StatusOr<Position> FirstPositionOf(const Subscription::Options& options,
                                         const store::TxnResult& read,
                                         const absl::StatusOr<Window>& oldest) {
  NP_RETURN_IF_ERROR(oldest.status());
  NP_ASSIGN_OR_RETURN(const Window floor, store::WindowMark::Decode(read.entries[0]));
  Position at{std::max(floor, DecodeSettled(read.entries[1])), read.revision, read.revision};
  if (options.position) {
    at = *options.position;
    if (at.through > read.revision) return FromAnotherStore();
  } else if (options.from) {
    // Its first pass begins at once, so that the next sweep takes nothing from it.
    const Window first = std::max<Window>(*options.from, options.from_oldest ? *oldest : 0);
    at = {.low = std::max(at.low, first), .through = read.revision, .window = first, .from = first};
  }
  if (at.Oldest() < *oldest) return PastRetention(at.Oldest(), *oldest);
  return at;
}

// A subscription's first pass goes through the store in the order of the keys.
void FillBatch(const std::shared_ptr<Subscription>& reader, const std::shared_ptr<Batch>& batch,
               int64_t bytes_left, const control::Callback<Batch>& done) {
  reader->Next([=](const absl::StatusOr<Subscription::Page>& page) mutable {
    if (!page.ok()) return done(page.status());
    for (const Delivery& delivery : *page) {
      if (delivery.index > 0 || delivery.record->window >= batch->end) continue;
      batch->records.push_back(delivery.record);
      bytes_left -= static_cast<int64_t>(delivery.record->Bytes());
      if (bytes_left <= 0) batch->end = delivery.record->window + 1;
    }
    const Position& at = reader->position();
    if (at.done < at.through && at.window < batch->end)
      return FillBatch(reader, batch, bytes_left, done);
    batch->damaged = reader->TakeSkipped();
    std::erase_if(batch->damaged, [&](const auto& one) { return one.last >= batch->end; });
    done(std::move(*batch));
  });
}

}  // namespace

void Subscription::Open(Feed& feed, Options options,
                        control::Callback<std::shared_ptr<Subscription>> done) {
  // The ids of earlier releases do not hold the first window that was asked for.
  if (options.position && options.position->from == 0) {
    options.position->from = options.from.value_or(0);
  }
  // A reader that moves here has often lost its planner together with a member of the store, and
  // has no time for an election. The floor may have risen since it was read, but a scan checks it.
  if (const std::optional<Position>& at = options.position;
      at && feed.through_ > 0 && at->through <= std::max(feed.through_, feed.read_) &&
      at->Oldest() >= feed.floor_) {
    return feed.environment_.After(
        0, [done, resumed = std::make_shared<Subscription>(feed, *at, options)] { done(resumed); });
  }
  feed.store_.Run({.then = feed.MarkReads(), .for_client = true},
                  [&feed, options, done](absl::StatusOr<store::TxnResult> read) {
                    if (!read.ok()) return done(read.status());
                    feed.TakeMarks(*read);
                    const auto open = [&feed, options, done,
                                       marks = *read](const absl::StatusOr<Window>& oldest) {
                      const absl::StatusOr<Position> at = FirstPositionOf(options, marks, oldest);
                      if (!at.ok()) return done(at.status());
                      done(std::make_shared<Subscription>(feed, *at, options));
                    };
                    const absl::StatusOr<Window> floor =
                        store::WindowMark::Decode(read->entries[0]);
                    const Window wanted = options.position ? options.position->Oldest()
                                                           : options.from.value_or(kNever);
                    if (options.older == nullptr || wanted >= floor.value_or(0)) return open(floor);
                    if (options.on_gap && options.position) return open(wanted);
                    options.older->FindOldest(wanted, open);
                  });
}

bool Subscription::InRecent() const {
  return feed_.through_ > 0 && at_.done >= feed_.start_ &&
         (at_.done == at_.through || at_.through <= feed_.through_);
}

bool Subscription::HasPageInMemory() const { return InRecent() && at_.done < feed_.through_; }

bool Subscription::IsBehind() const {
  return HasPageInMemory() || (feed_.through_ > 0 && !InRecent());
}

bool Subscription::WaitsForCatchUp() const {
  return feed_.through_ > 0 && feed_.through_ < std::min(at_.through, feed_.missed_through_);
}

void Subscription::Next(control::Callback<Page> done) {
  if (!InRecent() && at_.done < at_.through) return ContinueScan(done);
  if (!InRecent() && feed_.through_ > 0) return BeginScan(done);
  auto resume = [weak = weak_from_this(), done = std::move(done)] {
    if (const auto self = weak.lock()) self->InRecent() ? self->FromRecent(done) : done(Page{});
  };
  if (HasPageInMemory()) {
    feed_.environment_.After(0, std::move(resume));
  } else {
    feed_.sleepers_.push_back(std::move(resume));
  }
}

// Like a scan, it goes in key order. So a reader that is behind first gets what is due first, and
// a pass can go on at any planner, from memory or from the store.
void Subscription::FromRecent(const control::Callback<Page>& done) {
  const std::deque<SharedRecord>& recent = feed_.recent_;
  const auto after = [&](store::Revision revision) {
    return std::ranges::upper_bound(recent, revision, {}, &Record::revision);
  };
  const auto first = after(at_.done);
  if (at_.done == at_.through && first != recent.end()) {
    const SharedRecord& last = first[std::min<int64_t>(kPassRecords, recent.end() - first) - 1];
    at_.through = last->revision;
    at_.MoveTo(at_.low);
  }
  std::vector<SharedRecord> owed;
  std::copy_if(first, after(at_.through), std::back_inserter(owed), [&](const auto& record) {
    return Wants(record->query) && at_.LinesHad(*record) < record->LineCount();
  });
  const auto sorted_end = owed.begin() + std::min(kPageRecords, std::ssize(owed));
  std::ranges::partial_sort(owed, sorted_end, {}, [](const SharedRecord& record) {
    return std::tie(record->window, record->Name());
  });
  Page page;
  auto page_end = owed.begin();
  for (size_t bytes = 0; page_end != sorted_end && Deliver(*page_end, page, bytes);) ++page_end;
  if (page_end == owed.end()) {
    if (after(at_.through) == recent.end()) at_.through = std::max(at_.through, feed_.through_);
    EndPass();
  }
  at_.low = std::max(at_.low, feed_.SettledAt(at_.through));
  done(std::move(page));
}

void Subscription::BeginScan(const control::Callback<Page>& done) {
  Read({.then = {feed_.log_.settled.Read()}}, done, [this, done](const store::TxnResult& read) {
    at_.MoveTo(at_.low);
    at_.low = std::max(at_.low, DecodeSettled(read.entries[0]));
    at_.through = read.revision;
    span_ = 1;
    ContinueScan(done);
  });
}

// Gives the window before which they end. A range would visit every other query's results too, so
// a reader of few asks key by key where there are many. Only a range can cross a gap, or end a
// pass.
Window Subscription::AddScanReads(store::Txn& txn) const {
  const store::WindowKeys& keys = feed_.log_.keys;
  const std::string first = keys.Key(at_.window, at_.query);
  if (by_key_ && at_.window <= kNever - kOpenEndedSpan) {
    const int64_t most = std::min<int64_t>(scan_limit_, store::kMaxTxnOperations - 1);
    const Window end = at_.window + std::max<Window>(most / std::ssize(queries_), 1);
    for (Window window = at_.window; window < end; ++window) {
      for (const std::string& query : queries_) {
        if (std::string key = keys.Key(window, query); key >= first)
          txn.then.push_back(store::Get({std::move(key)}));
      }
    }
    return end;
  }
  store::KeyRange range = keys.From(0);
  range.first = first;
  const bool open = span_ >= kOpenEndedSpan || at_.window > kNever - kOpenEndedSpan;
  const Window end = open ? kNever : at_.window + span_;
  if (!open) range.end = keys.Key(end, "");
  txn.then.push_back({.range = range, .limit = scan_limit_});
  return end;
}

// Records are written once, so leaving out those committed after the pass began makes its pages
// one snapshot.
void Subscription::ContinueScan(const control::Callback<Page>& done) {
  if (older_ != nullptr && (batch_ || at_.window < floor_)) return ScanOlder(done);
  if (scan_limit_ == 0) scan_limit_ = kFirstScanRecords;
  store::Txn txn{.then = {store::kFloor.Read()}};
  const Window end = AddScanReads(txn);
  Read(txn, done, [=, this](const store::TxnResult& read) {
    const absl::Status kept = CheckKept(at_.window, read.entries[0]);
    if (kept.ok()) return DecodeAndTake(JoinRecords(read), end, done);
    // A sweep has passed the reader, but the store remembers what it held for a few sweeps more.
    floor_ = store::WindowMark::Decode(read.entries[0]).value_or(0);
    store::Txn earlier = txn;
    for (store::Operation& get : earlier.then) get.as_of = at_.through;
    feed_.Read(std::move(earlier), [=, weak = weak_from_this()](const auto& then) {
      const auto self = weak.lock();
      if (!self) return;
      absl::StatusOr<Page> page = then.ok() ? self->TakeScanned(JoinRecords(*then), end) : kept;
      if (self->older_ != nullptr && absl::IsOutOfRange(page.status()))
        return self->ScanOlder(done);
      done(std::move(page));
    });
  });
}

void Subscription::ScanOlder(const control::Callback<Page>& done) {
  const auto deliver = [weak = weak_from_this(), done](absl::StatusOr<Batch> batch) {
    const auto self = weak.lock();
    if (!self) return;
    if (absl::IsOutOfRange(batch.status()) && self->on_gap_) {
      const Window first = self->at_.window;
      batch = Batch{.end = self->older_->NextKept(first)};
      self->on_gap_(absl::OutOfRangeError(
          fmt::format("windows {} to {} are no longer kept", first, batch->end - 1)));
    }
    if (!batch.ok()) return done(batch.status());
    self->batch_ = *std::move(batch);
    done(self->TakeOlder());
  };
  if (batch_) return feed_.environment_.After(0, std::bind_front(deliver, *std::move(batch_)));
  older_->Read({feed_.log_, queries_, at_.window}, deliver);
}

absl::StatusOr<Subscription::Page> Subscription::TakeOlder() {
  for (const store::RepeatedWindows& one : batch_->damaged) {
    if (std::tie(one.last, one.query) < std::tie(at_.window, at_.query)) continue;
    absl::Status gap = absl::OutOfRangeError(
        one.first == one.last
            ? fmt::format("window {} of {} was damaged in the store", one.last, one.query)
            : fmt::format("windows {} to {} of {} were damaged in the store", one.first, one.last,
                          one.query));
    if (skips_damaged_ || from_oldest_) {
      feed_.NoteUnreadable(gap);
    } else if (one.last == at_.window) {
      return gap;
    } else {
      batch_->end = std::min(batch_->end, one.last);
    }
  }
  Page page;
  size_t bytes = 0;
  for (const SharedRecord& record : batch_->records) {
    if (record->window >= batch_->end) break;
    const bool owed = InPass(*record) && at_.LinesHad(*record) < record->LineCount();
    if (owed && !Deliver(record, page, bytes)) return page;
  }
  at_.MoveTo(batch_->end);
  batch_.reset();
  return page;
}

// A page ends with its first large record, so only that one needs decoding.
void Subscription::DecodeAndTake(const store::TxnResult& read, Window end,
                                 const control::Callback<Page>& done) {
  const auto large = std::ranges::find_if(read.entries[1], [&](const store::Entry& entry) {
    const absl::StatusOr<Record> record = feed_.log_.DecodeKey(entry);
    return record.ok() && InPass(*record) && Wants(record->query) && entry.key != last_scanned_ &&
           feed_.IsSlowToDecode({&entry, 1});
  });
  if (large == read.entries[1].end()) return done(TakeScanned(read, end));
  feed_.Decode({*large}, [=, key = large->key, weak = weak_from_this()](Feed::Decoded records) {
    const auto self = weak.lock();
    if (!self) return;
    self->decoded_.emplace(key, std::move(records[0]));
    absl::StatusOr<Page> page = self->TakeScanned(read, end);
    self->decoded_.clear();
    done(std::move(page));
  });
}

absl::StatusOr<Subscription::Page> Subscription::TakeScanned(const store::TxnResult& read,
                                                             Window end) {
  NP_RETURN_IF_ERROR(CheckKept(at_.window, read.entries[0]));
  Page page;
  size_t bytes = 0;
  const int64_t limit = std::exchange(scan_limit_, ScanLimitAfter(read.entries[1], scan_limit_));
  const bool was_by_key = by_key_;
  by_key_ = !feed_.log_.HoldsEvents() && !queries_.empty() && std::ssize(queries_) <= kMostByKey &&
            std::ssize(read.entries[1]) >= (was_by_key ? 1 : limit);
  for (const store::Entry& entry : read.entries[1]) {
    NP_ASSIGN_OR_RETURN(Record record, feed_.log_.DecodeKey(entry));
    if (!InPass(record) || !Wants(record.query)) {
      at_.MoveTo(record.window, record.Name());
      continue;
    }
    if (entry.key == last_scanned_) continue;
    if (bytes >= kPageBytes) {
      span_ = 1;
      return page;
    }
    const auto ready = decoded_.extract(entry.key);
    absl::StatusOr<Record> whole = ready ? std::move(ready.mapped()) : feed_.log_.Decode(entry);
    if (skips_damaged_ && absl::IsDataLoss(whole.status())) {
      feed_.NoteUnreadable(absl::DataLossError(entry.key + " is damaged, and was skipped"));
      if (expand_ == Expand::kNone)
        skipped_.push_back({record.query, record.window, record.window});
      last_scanned_ = entry.key;
      at_.MoveTo(record.window, record.Name());
      continue;
    }
    NP_ASSIGN_OR_RETURN(record, std::move(whole));
    if (!Deliver(std::make_shared<const Record>(std::move(record)), page, bytes)) {
      span_ = 1;
      return page;
    }
    last_scanned_ = entry.key;
  }
  if (std::ssize(read.entries[1]) == limit) {
    span_ = 1;
  } else if (end == kNever) {
    EndPass();
  } else {
    at_.MoveTo(end);
    if (!was_by_key && std::ssize(read.entries[1]) < kPageRecords / kSpanGrowth)
      span_ *= kSpanGrowth;
  }
  return page;
}

void Subscription::Read(store::Txn txn, const control::Callback<Page>& done,
                        std::function<void(const store::TxnResult&)> then) {
  feed_.Read(std::move(txn),
             [weak = weak_from_this(), done, then](absl::StatusOr<store::TxnResult> read) {
               const auto self = weak.lock();
               if (!self) return;
               if (read.ok()) return then(*read);
               self->feed_.sleepers_.emplace_back([weak, done] {
                 if (const auto awake = weak.lock()) done(Page{});
               });
             });
}

bool Subscription::Deliver(const SharedRecord& record, Page& page, size_t& bytes) {
  if (bytes >= kPageBytes) return false;
  const size_t had = at_.LinesHad(*record);
  const size_t repeats = record->repeats.count;
  at_.MoveTo(record->window, record->Name());
  const bool expands =
      record->repeats.lines.empty() ? expand_ == Expand::kAll : expand_ != Expand::kNone;
  at_.lines = expands ? had : std::max(had, repeats);
  while (at_.lines < repeats) {
    const SharedRecord earlier = EarlierResult(*record, static_cast<int64_t>(at_.lines++));
    page.push_back({earlier, 0, at_});
    bytes += earlier->Bytes();
    if (bytes >= kPageBytes) return false;
  }
  while (!record->long_labels.empty() && expand_ != Expand::kNone &&
         at_.lines < record->LineCount()) {
    if (bytes >= kPageBytes) return false;
    const SharedRecord event = WholeEvent(*record, at_.lines++);
    page.push_back({event, 0, at_});
    bytes += event->Bytes();
  }
  if (at_.lines < record->LineCount()) bytes += record->Bytes();
  while (at_.lines < record->LineCount()) {
    const size_t index = at_.lines++ - repeats;
    page.push_back({record, index, at_});
  }
  return true;
}

void Subscription::EndPass() {
  at_.done = at_.through;
  at_.MoveTo(0);
}

void ReadBatch(Feed& feed, std::set<std::string> queries, Window first, Window end,
               size_t enough_bytes, control::Callback<Batch> done) {
  Subscription::Open(feed,
                     {.from = first,
                      .queries = std::move(queries),
                      .expand = Subscription::Expand::kNone,
                      .skips_damaged = true},
                     [=](const absl::StatusOr<std::shared_ptr<Subscription>>& reader) {
                       if (!reader.ok()) return done(reader.status());
                       FillBatch(*reader, std::make_shared<Batch>(Batch{.end = end}),
                                 static_cast<int64_t>(enough_bytes), done);
                     });
}

}  // namespace needlepoint::delivery
