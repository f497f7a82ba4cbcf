// Follows the result log: first what is stored, then each new commit.
#pragma once

#include <memory>
#include <set>

#include "net/environment.h"
#include "store/result_log.h"

namespace needlepoint::store {

// Yields each query's results in window order, with no gap or repeat. It reads only when asked, so
// a slow consumer holds at most a page. It may be destroyed at any time, also from its callback.
class ResultReader {
 public:
  static constexpr int64_t kPageResults = 256;
  static constexpr Nanos kRetryDelay = 100 * kMillisecond;

  using Page = std::vector<StoredResult>;
  using Done = std::function<void(absl::StatusOr<Page>)>;

  // Starts at window `from`, or at the oldest that is kept. No `queries` means all.
  ResultReader(net::Environment& environment, Store& store, Window from,
               std::set<std::string> queries = {});

  // One call at a time. The page is empty if nothing came for a few seconds or the store failed:
  // just ask again. An error is final: kOutOfRange if results were deleted before they were read,
  // kDataLoss if one cannot be decoded.
  void Next(Done done);

  // Everything committed up to this revision has been yielded. 0 until the stored results are.
  Revision through() const { return through_; }

 private:
  // A pass over the stored results that yields those committed in (through_, revision].
  struct Scan {
    Revision revision = 0;
    Window window = 0;  // Of `key`.
    std::string key;    // The next to read.
  };

  void BeginScan(Done done);
  void ContinueScan(Done done);
  void Tail(Done done);
  void YieldTail(const Done& done);
  absl::Status Take(const Entry& entry, Page& page);
  bool Wants(const std::string& query) const {
    return queries_.empty() || queries_.contains(query);
  }

  // Wraps a store callback: it is dropped with the reader, and a failure yields an empty page.
  template <typename T>
  std::function<void(absl::StatusOr<T>)> OnSuccess(Done done,
                                                   std::function<void(T, const Done&)> then);

  net::Environment& environment_;
  Store& store_;
  Window from_;
  std::set<std::string> queries_;

  Revision through_ = 0;
  bool tailing_ = false;
  std::optional<Scan> scan_;
  Changes tail_;  // Received, and yielded up to `tail_taken_`.
  size_t tail_taken_ = 0;
  std::map<std::string, Window> last_yielded_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace needlepoint::store
