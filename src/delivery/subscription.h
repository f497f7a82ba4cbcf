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

// Holds the records that have left the store.
class OlderRecords {
 public:
  struct Wanted {
    Log log;
    std::set<std::string> queries;  // None means all.
    Window first = 0;               // Records that are stored under it, or a later window,
    Window last = kNever;           // and whose first window is not after this.
  };
  virtual ~OlderRecords() = default;

  // The window from which no record is missing. kUnavailable if this planner has yet to copy some
  // of those from `wanted` on.
  virtual void FindOldest(Window wanted, control::Callback<Window> done) = 0;

  // The first batch, of at least one window. kOutOfRange if that window has expired or is lost.
  virtual void Read(Wanted wanted, control::Callback<Batch> done) = 0;
  // After that error, the next window that is kept here or in the store.
  virtual Window NextKept(Window gone) const = 0;
};

// Yields every line after a position once, each query's in window order. It reads only when asked.
class Subscription : public std::enable_shared_from_this<Subscription> {
 public:
  // Which results that share a key come one by one. The others come once, for their last window.
  // Only with kNone do events lack their long labels.
  enum class Expand : uint8_t { kAll, kBundles, kNone };

  struct Options {
    std::optional<Position> position;  // Where to resume; or else
    std::optional<Window> from;        // the first window; or else whatever is committed next.
    bool from_oldest = false;          // Takes a `from` that is past retention for the oldest kept.
    std::set<std::string> queries;     // None means all.
    Expand expand = Expand::kAll;
    OlderRecords* older = nullptr;  // Without it, the reader is limited to the store.
    bool skips_damaged =
        false;  // For a reader that serves all queries. The feed reports the record.
    // With it and a position, older windows that are gone are reported here, and passed over.
    std::function<void(const absl::Status&)> on_gap;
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
  // Whether Next need not wait for news.
  bool IsBehind() const;
  // Whether it has yielded all that the feed has.
  bool HasCaughtUp() const { return InRecent() && !HasPageInMemory(); }
  // Whether it is ahead of a feed that has yet to fetch what it missed while the store was away.
  bool WaitsForCatchUp() const;

  // With Expand::kNone, the records in the store that it has skipped as damaged.
  std::vector<store::RepeatedWindows> TakeSkipped() { return std::exchange(skipped_, {}); }

  // Past the last page.
  const Position& position() const { return at_; }

  Subscription(Feed& feed, Position at, const Options& options)
      : feed_(feed),
        at_(std::move(at)),
        queries_(options.queries),
        expand_(options.expand),
        older_(options.older),
        skips_damaged_(options.skips_damaged),
        from_oldest_(options.from_oldest),
        on_gap_(options.on_gap) {}

 private:
  bool InRecent() const;
  void FromRecent(const control::Callback<Page>& done);
  void BeginScan(const control::Callback<Page>& done);
  Window AddScanReads(store::Txn& txn) const;
  void ContinueScan(const control::Callback<Page>& done);
  void DecodeAndTake(const store::TxnResult& read, Window end, const control::Callback<Page>& done);
  absl::StatusOr<Page> TakeScanned(const store::TxnResult& read, Window end);
  void ScanOlder(const control::Callback<Page>& done);
  absl::StatusOr<Page> TakeOlder();
  bool InPass(const Record& record) const {
    return at_.done < record.revision && record.revision <= at_.through;
  }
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
  const Expand expand_;
  OlderRecords* const older_;
  const bool skips_damaged_;
  const bool from_oldest_;  // Such a reader wants what is kept, which a damaged record is not.
  const std::function<void(const absl::Status&)> on_gap_;
  std::vector<store::RepeatedWindows> skipped_;
  Window floor_ = 0;            // The store's, as a scan last found it.
  std::optional<Batch> batch_;  // Of older records, until all of them are delivered.
  Window span_ = 1;             // Windows that the next page of a scan covers.
  bool by_key_ = false;         // From a range that was full, until that finds nothing.
  std::string last_scanned_;    // The key of the last record that a scan has delivered whole.
  std::map<std::string, absl::StatusOr<Record>> decoded_;  // For TakeScanned, by key.
  int64_t scan_limit_ = 0;                                 // And the most records in it.
};

// Reads the store's records of the windows in [first, end), or of as many as it takes to have
// `enough_bytes`. A repeated result comes as it is stored.
void ReadBatch(Feed& feed, std::set<std::string> queries, Window first, Window end,
               size_t enough_bytes, control::Callback<Batch> done);

}  // namespace needlepoint::delivery
