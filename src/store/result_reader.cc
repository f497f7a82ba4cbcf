#include "store/result_reader.h"

#include <algorithm>

namespace needlepoint::store {

ResultReader::ResultReader(net::Environment& environment, Store& store, Window from,
                           std::set<std::string> queries)
    : environment_(environment), store_(store), from_(from), queries_(std::move(queries)) {}

template <typename T>
std::function<void(absl::StatusOr<T>)> ResultReader::OnSuccess(
    Done done, std::function<void(T, const Done&)> then) {
  return [this, alive = std::weak_ptr(alive_), done = std::move(done),
          then = std::move(then)](absl::StatusOr<T> outcome) {
    if (alive.expired()) return;
    if (outcome.ok()) return then(*std::move(outcome), done);
    if (absl::IsDataLoss(outcome.status())) return done(outcome.status());
    if (absl::IsOutOfRange(outcome.status())) tailing_ = false;
    environment_.After(kRetryDelay, [alive, done] {
      if (!alive.expired()) done(Page{});
    });
  };
}

void ResultReader::Next(Done done) {
  if (scan_) return ContinueScan(std::move(done));
  if (!tailing_) return BeginScan(std::move(done));
  if (tail_taken_ == tail_.puts.size()) return Tail(std::move(done));
  environment_.After(0, [this, alive = std::weak_ptr(alive_), done = std::move(done)] {
    if (!alive.expired()) YieldTail(done);
  });
}

// The cursors tell where the unread results begin, so a scan after a compaction is short.
void ResultReader::BeginScan(Done done) {
  ReadCursors(
      store_, OnSuccess<Cursors>(std::move(done), [this](const Cursors& log, const Done& done) {
        if (through_ == 0) from_ = std::max(from_, log.floor);
        Window start = kNever;
        for (const auto& [query, cursor] : log.by_query) {
          const auto yielded = last_yielded_.find(query);
          const Window unread =
              std::max(from_, yielded == last_yielded_.end() ? cursor.first : yielded->second + 1);
          if (Wants(query) && unread <= cursor.last) start = std::min(start, unread);
        }
        scan_ = {log.revision, start, ResultsFrom(start).first};
        ContinueScan(done);
      }));
}

// Pages are read at different revisions. Results are written once, so leaving out the ones
// committed since the scan began makes the pages one snapshot.
void ResultReader::ContinueScan(Done done) {
  const KeyRange rest = {scan_->key, ResultsFrom(0).end};
  store_.Run({.then = {FloorRead(), {.range = rest, .limit = kPageResults}}},
             OnSuccess<TxnResult>(std::move(done), [this](TxnResult read, const Done& done) {
               const absl::StatusOr<Window> floor = DecodeFloor(read.entries.at(0));
               if (!floor.ok()) return done(floor.status());
               if (*floor > scan_->window && !last_yielded_.empty()) {
                 return done(absl::OutOfRangeError(fmt::format(
                     "results before window {} were deleted before they could be read", *floor)));
               }
               Page page;
               const std::vector<Entry>& entries = read.entries.at(1);
               for (const Entry& entry : entries) {
                 if (entry.modified <= through_ || entry.modified > scan_->revision) continue;
                 if (const absl::Status taken = Take(entry, page); !taken.ok()) return done(taken);
               }
               if (std::ssize(entries) == kPageResults) {
                 scan_->key = entries.back().key + '\0';
                 scan_->window = ParseResultKey(entries.back().key).value_or(ResultId{}).window;
               } else {
                 through_ = std::exchange(scan_, std::nullopt)->revision;
                 tailing_ = true;
               }
               done(std::move(page));
             }));
}

void ResultReader::Tail(Done done) {
  store_.Wait(ResultsFrom(from_), through_,
              OnSuccess<Changes>(std::move(done), [this](Changes changes, const Done& done) {
                tail_ = std::move(changes);
                tail_taken_ = 0;
                YieldTail(done);
              }));
}

void ResultReader::YieldTail(const Done& done) {
  Page page;
  while (tail_taken_ < tail_.puts.size() && std::ssize(page) < kPageResults) {
    if (absl::Status taken = Take(tail_.puts[tail_taken_++], page); !taken.ok()) return done(taken);
  }
  if (tail_taken_ == tail_.puts.size()) through_ = std::max(through_, tail_.through);
  done(std::move(page));
}

absl::Status ResultReader::Take(const Entry& entry, Page& page) {
  if (const auto id = ParseResultKey(entry.key); id && !Wants(id->query)) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(StoredResult result, DecodeResult(entry));
  last_yielded_[result.query] = result.window;
  page.push_back(std::move(result));
  return absl::OkStatus();
}

}  // namespace needlepoint::store
