#include "archive/history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <deque>

#include "base/time_format.h"
#include "base/wire.h"
#include "delivery/alerts.h"
#include "store/keys.h"

namespace needlepoint::archive {
namespace {

using delivery::Batch;

// A page ends with the batch that takes it past this.
constexpr size_t kHistoryPageBytes = 1 << 20;
// Or else, if events have long labels, in the midst of a window.
constexpr size_t kMostEventPageBytes = 16 << 20;
constexpr int kBatchesPerPage = 16;
// A page begins with few, as they may be large.
constexpr size_t kResultsInFirstRead = 4;
constexpr size_t kResultsPerRead = 32;

// The next windows from `first` on under which the query may have a result, and the one after them.
std::vector<Window> StoredWindows(const store::Cursors& cursors,
                                  const std::vector<store::Entry>& repeats, Window first,
                                  size_t count) {
  std::vector<Window> windows;
  for (const auto& [name, cursor] : cursors.by_query) {
    for (Window at = std::max(first, cursor.first); at <= cursor.last; ++at) {
      if (windows.size() < count) {
        at = store::FindRepeated(repeats, name, at).value_or(at);
      }
      windows.push_back(at);
      if (windows.size() > count) return windows;
    }
  }
  windows.push_back(kNever);
  return windows;
}

// The floor is read first.
absl::StatusOr<Batch> DecodeResults(const store::TxnResult& read, Window first, Window end) {
  NP_ASSIGN_OR_RETURN(const Window floor, store::WindowMark::Decode(read.entries[0]));
  if (first < floor) return delivery::PastRetention(first, floor);
  Batch batch{.end = end};
  size_t bytes = 0;
  for (const std::vector<store::Entry>& found : std::span(read.entries).subspan(1)) {
    if (found.empty()) continue;
    NP_ASSIGN_OR_RETURN(delivery::Record record, delivery::kResultLog.Decode(found[0]));
    batch.records.push_back(std::make_shared<const delivery::Record>(std::move(record)));
    bytes += batch.records.back()->Bytes();
    if (bytes < kHistoryPageBytes) continue;
    batch.end = batch.records.back()->window + 1;
    break;
  }
  return batch;
}

// Key by key, as a scan would visit every other query's results too.
void ReadResultKeys(store::Store& store, const std::string& query, Window first,
                    const std::vector<Window>& windows, const control::Callback<Batch>& done) {
  store::Txn txn{.then = {store::kFloor.Read()}};
  for (const Window window : std::span(windows).first(windows.size() - 1)) {
    txn.then.push_back(store::Get({store::kResults.Key(window, query)}));
  }
  store.Run(std::move(txn),
            [=, end = windows.back()](const absl::StatusOr<store::TxnResult>& read) {
              done(read.ok() ? DecodeResults(*read, first, end) : read.status());
            });
}

// The index of repeats holds every query's, so it is read only to pass windows that have no key.
void ReadStoredResults(store::Store& store, const std::string& query, Window first, size_t count,
                       const control::Callback<Batch>& done) {
  const store::Txn survey{.then = store::CursorReadsOf({&query, 1})};
  store.Run(survey, [=, &store](const absl::StatusOr<store::TxnResult>& surveyed) {
    const auto cursors = surveyed.ok() ? store::DecodeCursors(*surveyed) : surveyed.status();
    if (!cursors.ok()) return done(cursors.status());
    const auto read_past = [=, &store](const absl::StatusOr<std::vector<store::Entry>>& repeats) {
      if (!repeats.ok()) return done(repeats.status());
      ReadResultKeys(store, query, first, StoredWindows(*cursors, *repeats, first, count), done);
    };
    ReadResultKeys(store, query, first, StoredWindows(*cursors, {}, first, count),
                   [=, &store](absl::StatusOr<Batch> batch) {
                     if (!batch.ok() || !batch->records.empty() || batch->end == kNever)
                       return done(std::move(batch));
                     store::ReadRepeats(
                         store, first, [query](const auto& one) { return one.query == query; },
                         read_past);
                   });
  });
}

// As far as both reach. An event that both have comes once.
Batch MergeEvents(const Batch& first, const Batch& second) {
  Batch merged{first.records, std::min(first.end, second.end), first.damaged};
  std::ranges::copy(second.damaged, std::back_inserter(merged.damaged));
  std::set<std::string_view> had;
  for (const delivery::SharedRecord& record : first.records)
    had.insert(record->lines.begin(), record->lines.end());
  for (const delivery::SharedRecord& record : second.records) {
    const auto rest = std::make_shared<delivery::Record>(*record);
    std::erase_if(rest->lines, [&](const std::string& line) { return had.contains(line); });
    merged.records.push_back(rest);
  }
  std::erase_if(merged.records, [&](const auto& record) { return record->window >= merged.end; });
  std::ranges::stable_sort(merged.records, {}, [](const delivery::SharedRecord& record) {
    return std::tie(record->window, record->Name());
  });
  return merged;
}

// How many of the batch's events go up to the one of that window and hash. 0 if it has none such.
size_t EventsHad(const Batch& batch, Window window, uint64_t hash) {
  size_t count = 0;
  for (const delivery::SharedRecord& record : batch.records) {
    if (hash == 0 || record->window > window) break;
    for (const std::string& line : record->lines) {
      ++count;
      if (HashBytes(line) == hash) return count;
    }
  }
  return 0;
}

// The first of the cluster's windows whose packets the result counts.
Window FirstCounted(const delivery::Record& result, Nanos window_length) {
  const std::string_view line = result.lines[0];
  const std::string member = fmt::format(R"("window":{},"start":")", result.window);
  const size_t found = line.find(member);
  if (found == std::string::npos) return result.FirstWindow();
  const std::string_view rest = line.substr(found + member.size());
  const Nanos start = ParseInstant(std::string(rest.substr(0, rest.find('"')))).value_or(kNever);
  return result.FirstWindow() - std::max<Window>(result.window - start / window_length, 0);
}

class PageReader : public std::enable_shared_from_this<PageReader> {
 public:
  PageReader(const control::Context& context, Archive& archive, HistoryRequest request,
             control::Callback<HistoryPage> done)
      : context_(context),
        archive_(archive),
        request_(std::move(request)),
        done_(std::move(done)) {}

  void Start() {
    archive_.Survey(
        [self = shared_from_this()](const absl::Status& surveyed) {
          surveyed.ok() ? self->Continue() : self->done_(surveyed);
        },
        /*for_client=*/true);
  }

 private:
  bool OfEvents() const { return request_.feed.log().HoldsEvents(); }
  Window Reached(const HistoryCursor& at) const { return OfEvents() ? at.stored : at.first; }

  void Finish(Window end) {
    page_.lost += (archive_.inventory().LostUndone() - archive_.Held(Layer::kUndone)) &
                  Span(Reached(request_.cursor), end);
    done_(std::move(page_));
  }

  // A leg is a span of windows that were all undone by a restore, or none of which was.
  void ChooseLeg() {
    const Window first = Reached(at_);
    const Windows undone = archive_.Undone() & Span(first, kNever);
    leg_is_undone_ = contains(undone, first);
    leg_end_ = undone.empty() ? kNever : leg_is_undone_ ? undone.begin()->upper() : lower(undone);
  }
  Window LegLast() const { return std::min(at_.last, leg_end_ - 1); }

  // Gives the undone results that come next. Where the query had none at the time, it leaves a leg
  // for the current ones. False if more must be read first, or the page is full.
  bool AddUndoneResults() {
    for (; !undone_.empty(); undone_.pop_front()) {
      const delivery::Record& next = *undone_.front();
      if (next.window < at_.first) continue;
      if (at_.first < next.FirstWindow() && at_.first < FirstCounted(next, context_.WindowLength()))
        break;
      if (!AddResult(next)) return false;
      at_.stored = at_.first;
      if (at_.first > LegLast()) return true;
    }
    leg_end_ = undone_.empty() ? undone_end_ : undone_.front()->FirstWindow();
    return at_.first < leg_end_;
  }

  void ReadUndoneResults() {
    const Wanted wanted{request_.feed.log(), request_.queries, at_.first, at_.last};
    archive_.ReadLayer(
        Layer::kUndone, wanted,
        [this, self = shared_from_this()](const absl::StatusOr<Batch>& batch) {
          if (!batch.ok()) return Take(batch);
          undone_.assign(batch->records.begin(), batch->records.end());
          std::erase_if(undone_, [&](const auto& record) { return record->window < at_.first; });
          // A batch that is full may end inside a stretch, which the next one has.
          undone_end_ = undone_.empty() ? batch->end : undone_.back()->window + 1;
          Continue();
        });
  }

  // Moves on to the next leg if this one is read.
  bool EndLeg() {
    if (at_.stored < kNever && Reached(at_) <= LegLast()) return false;
    at_.first = at_.stored = LegLast() + 1;
    return true;
  }

  void SkipLost() {
    if (at_.first > LegLast()) return;
    for (const Span& gap : archive_.inventory().Lost() - archive_.Held()) {
      if (at_.stored < gap.lower() || at_.stored >= gap.upper()) continue;
      // The windows just before it that have had no result may have been in a bundle inside it.
      const Window reach = OfEvents() ? 0 : store::kMaxBundledResults - 1;
      const Window first =
          context_.cluster.timeline.AtOrAfter(std::max(at_.first, at_.stored - reach));
      page_.lost += Span(first, std::min(gap.upper(), LegLast() + 1));
      at_.first = at_.stored = gap.upper();
    }
  }

  void Continue() {
    const Window start = archive_.inventory().lineage.start;
    if (at_.first < start) page_.kept_from = at_.first = start;
    at_.stored = std::max(at_.stored, at_.first);
    bool reads_undone = false;
    do {
      if (at_.first > at_.last) return Finish(at_.last + 1);
      ChooseLeg();
      reads_undone = leg_is_undone_ && !OfEvents() && !AddUndoneResults();
      if (reads_undone) break;
      SkipLost();
    } while (EndLeg());
    if (bytes_ >= kHistoryPageBytes || ++batches_ > kBatchesPerPage) {
      page_.next = at_;
      return Finish(Reached(at_));
    }
    const auto take = std::bind_front(&PageReader::Take, shared_from_this());
    if (reads_undone) return ReadUndoneResults();
    if (!leg_is_undone_ || !OfEvents()) return ReadCurrent(take);
    // A window has one result, which is its first. But all of its events were delivered.
    ReadCurrent([self = shared_from_this(), take](absl::StatusOr<Batch> current) {
      if (!current.ok()) return take(current);
      self->archive_.ReadLayer(Layer::kUndone, self->Rest(), [=](absl::StatusOr<Batch> undone) {
        take(undone.ok() ? MergeEvents(*undone, *current) : undone);
      });
    });
  }

  Wanted Rest() const { return {request_.feed.log(), request_.queries, at_.stored, LegLast()}; }

  void ReadCurrent(const control::Callback<Batch>& take) {
    if (at_.stored < archive_.inventory().floor || contains(archive_.Held(), at_.stored)) {
      archive_.Read(Rest(), take);
    } else if (OfEvents()) {
      delivery::ReadBatch(request_.feed, request_.queries, at_.stored, LegLast() + 1, kBatchBytes,
                          take);
    } else {
      const size_t count = batches_ == 1 ? kResultsInFirstRead : kResultsPerRead;
      ReadStoredResults(context_.store, *request_.queries.begin(), at_.stored, count, take);
    }
  }

  void Take(const absl::StatusOr<Batch>& batch) {
    // The windows have left the store or expired meanwhile.
    if (absl::IsOutOfRange(batch.status())) return Start();
    if (!batch.ok()) return done_(batch.status());
    for (const store::RepeatedWindows& one : batch->damaged)
      page_.lost += Windows(Span(one.first, one.last + 1)) & Span(at_.first, LegLast() + 1);
    size_t had = EventsHad(*batch, at_.stored, std::exchange(at_.after_event, 0));
    for (const delivery::SharedRecord& record : batch->records) {
      if (!(OfEvents() ? AddEvents(*record, had) : AddResult(*record))) return Continue();
    }
    at_.stored = batch->end;
    EndLeg();
    Continue();
  }

  // Passes over the first `had`, and counts that down. False if the page is full.
  bool AddEvents(const delivery::Record& record, size_t& had) {
    const size_t passed = std::min(had, record.lines.size());
    had -= passed;
    for (const std::string& line : std::span(record.lines).subspan(passed)) {
      // A restored store repeats an undone `end` with its next result, which may be later.
      const Window own = delivery::WindowOfEnd(line).value_or(record.window);
      if (own != record.window && contains(archive_.Undone(), own)) continue;
      Add(record.long_labels.RestoreIn(line));
      if (record.long_labels.empty() || bytes_ < kMostEventPageBytes) continue;
      at_.stored = record.window;
      at_.after_event = HashBytes(line);
      return false;
    }
    return true;
  }

  // False if the page is full in the midst of a repeated result.
  bool AddResult(const delivery::Record& record) {
    at_.stored = record.window;
    while (at_.first <= record.window) {
      at_.first = record.FirstWindow() +
                  record.repeats.CountBefore(record.window, at_.first) * record.repeats.period;
      if (at_.first > LegLast()) break;
      if (at_.first < record.window && bytes_ >= kHistoryPageBytes) return false;
      Add(record.repeats.MoveLine(record.lines[0], record.window, at_.first++));
    }
    return true;
  }

  void Add(std::string line) {
    bytes_ += line.size();
    page_.lines.push_back(std::move(line));
  }

  const control::Context& context_;
  Archive& archive_;
  const HistoryRequest request_;
  const control::Callback<HistoryPage> done_;
  HistoryCursor at_ = request_.cursor;
  Window leg_end_ = kNever;
  bool leg_is_undone_ = false;
  std::deque<delivery::SharedRecord> undone_;  // All the results that are left of those before
  Window undone_end_ = 0;                      // this window.
  HistoryPage page_;
  size_t bytes_ = 0;
  int batches_ = 0;
};

}  // namespace

std::string HistoryCursor::ToString() const {
  return fmt::format("{}-{}-{}", first, stored, last) +
         (after_event == 0 ? "" : fmt::format("-{}", after_event));
}

absl::StatusOr<HistoryCursor> HistoryCursor::Parse(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '-');
  HistoryCursor at;
  const bool is_in_window = parts.size() == 4 && absl::SimpleAtoi(parts[3], &at.after_event);
  if ((parts.size() != 3 && !is_in_window) || !absl::SimpleAtoi(parts[0], &at.first) ||
      !absl::SimpleAtoi(parts[1], &at.stored) || !absl::SimpleAtoi(parts[2], &at.last)) {
    return BadInput("`after` must be the `next` of an earlier page");
  }
  return at;
}

void ReadHistory(const control::Context& context, Archive& archive, HistoryRequest request,
                 control::Callback<HistoryPage> done) {
  request.cursor.last = std::min(request.cursor.last, kNever - 1);
  std::make_shared<PageReader>(context, archive, std::move(request), std::move(done))->Start();
}

}  // namespace needlepoint::archive
