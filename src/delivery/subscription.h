// One reader of a log.
#pragma once

#include <optional>
#include <set>

#include "delivery/feed.h"

namespace needlepoint::delivery {

struct Delivery {
  SharedRecord record;
  size_t index = 0;
  Position after;  // To resume from.

  const std::string& line() const { return record->lines[index]; }
};

// Yields every line after a position once, each query's in window order. It reads only when asked.
class Subscription : public std::enable_shared_from_this<Subscription> {
 public:
  struct Options {
    std::optional<Position> position;  // Where to resume; or else
    std::optional<Window> from;        // the first window; or else whatever is committed next.
    bool from_oldest = false;          // Takes a `from` that is past retention for the oldest kept.
    std::set<std::string> queries;     // None means all.
    bool skips_repeats = false;        // A repeated result then comes once, for its last window.
  };
  using Page = std::vector<Delivery>;

  // kOutOfRange if some of what is asked for is past retention. The feed outlives the subscription.
  static void Open(Feed& feed, Options options,
                   control::Callback<std::shared_ptr<Subscription>> done);

  // One call at a time. With nothing new, or with the store away, the page comes empty within a few
  // seconds. An error is final: kOutOfRange if records were deleted before they could be read.
  // `done` is dropped if the subscription is destroyed first.
  void Next(control::Callback<Page> done);

  // Whether Next can go on without the store.
  bool HasPageInMemory() const;

  // Past the last page.
  const Position& position() const { return at_; }

  Subscription(Feed& feed, Position at, const Options& options)
      : feed_(feed),
        at_(std::move(at)),
        queries_(options.queries),
        skips_repeats_(options.skips_repeats) {}

 private:
  bool InRecent() const;
  void FromRecent(const control::Callback<Page>& done);
  void BeginScan(const control::Callback<Page>& done);
  void ContinueScan(const control::Callback<Page>& done);
  absl::StatusOr<Page> TakeScanned(const store::TxnResult& read, Window end);
  void Read(store::Txn txn, const control::Callback<Page>& done,
            std::function<void(const store::TxnResult&)> then);
  // Adds to the page and its `bytes`. False if the page is full before the record's end.
  bool Deliver(const SharedRecord& record, Page& page, size_t& bytes);
  void EndPass();
  bool Wants(const std::string& query) const {
    return queries_.empty() || queries_.contains(query);
  }

  Feed& feed_;
  Position at_;
  const std::set<std::string> queries_;
  const bool skips_repeats_;
  Window span_ = 1;         // Windows that the next page of a scan covers.
  int64_t scan_limit_ = 0;  // And the most records in it.
};

}  // namespace needlepoint::delivery
