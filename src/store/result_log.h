// Results in the store, and the cursors that give each query one result per window.
//
//   results/<window, 20 digits>/<query>   a result; written once
//   repeats/<window, 20 digits>/<query>   the first window, if that key also holds earlier ones
//   kept/<window, 20 digits>/<query>      rows for `earlier`, under the last window that reads them
//   cursors/<query>                       the first and the last window committed under that name
//   floor                                 results before this window are deleted, and not owed
//   settled                               every result before this window is committed
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "store/store.h"

namespace needlepoint::store {

inline constexpr size_t kMaxResultBytes = 1'000'000;       // Packed.
inline constexpr size_t kMaxResultLineBytes = 64'000'000;  // Unpacked.
static_assert(kMaxResultBytes < kMaxTxnBytes);

// The members `window` and `start`, as the line of a result or of an alert event has them. One
// window of the query lasts for `period` of the cluster's.
std::string WindowMembers(Window window, Nanos window_length, int64_t period = 1);

// So many results with lines of their own can share a key: a bundle.
inline constexpr int64_t kMaxBundledResults = 100;

// The windows just before a result's own that are stored under its key. In a stretch, they have the
// same line but for `window` and `start`, and there can be any number.
struct Repeats {
  int64_t count = 0;
  Nanos window_length = 0;
  std::vector<std::string> lines;  // In a bundle, one for each window.
  int64_t period = 1;              // From one result to the next. Always 1 in a bundle.

  // These are given the result's own window.
  Window First(Window own) const { return own - count * period; }
  int64_t CountBefore(Window own, Window window) const;  // Of the repeats.

  // The line of window `to`, given that of `from`, which is the result's own.
  std::string MoveLine(std::string line, Window from, Window to) const;
};

struct StoredResult {
  StoredResult At(Window repeated) const;  // The result of that window alone.

  std::string query;
  Window window = 0;
  Nanos committed = 0;    // On the committer's clock.
  Revision revision = 0;  // Of the commit.
  std::string line;       // JSON, without the newline.
  Repeats repeats;
};

// A JSON line as it is stored.
struct PackedLine {
  uint64_t inflated_bytes = 0;  // 0 if it is not compressed, as by earlier releases.
  std::string bytes;
};

// Even a short line is compressed, for the checksum: etcd has none on its values.
// kResourceExhausted past either limit above.
absl::StatusOr<PackedLine> PackLine(std::string_view line);

// How a query's result went, for whichever node makes the next. It affects only scheduling.
struct Experience {
  int64_t version = 0;
  int64_t price = 0;   // The tuples that an exact result takes.
  uint8_t record = 0;  // A stream::Record.
  bool has_rows = false;
  bool operator==(const Experience&) const = default;
};

// Outlives versions and removals, so that a name that comes back carries on in window order.
struct Cursor {
  Window first = 0;
  Window last = 0;
  std::optional<Experience> experience;
  bool operator==(const Cursor&) const = default;
};

// The log at one revision.
struct Cursors {
  std::map<std::string, Cursor> by_query;
  Window floor = 0;
  Window settled = 0;  // Lags, and may go back.
  Revision revision = 0;
  Revision latest_commit = 0;  // Of these queries' results.
};

struct ResultId {
  Window window = 0;
  std::string query;
};

// The keys <prefix><window>/<query>, which sort by window.
struct WindowKeys {
  std::string Key(Window window, std::string_view query) const;
  KeyRange From(Window window) const;
  KeyRange Before(Window window) const;
  std::optional<ResultId> Parse(const std::string& key) const;

  const char* prefix;
};
inline constexpr WindowKeys kResults{"results/"};
inline constexpr WindowKeys kRepeats{"repeats/"};
inline constexpr WindowKeys kKeptRows{"kept/"};

// An entry of kRepeats. None if it is damaged.
struct RepeatedWindows {
  std::string query;
  Window first = 0;
  Window last = 0;
  bool bundled = false;
};
std::optional<RepeatedWindows> ParseRepeated(const Entry& entry);

// Reads the entries of kRepeats from a window on, a page at a time, and gives those that are
// wanted.
void ReadRepeats(Store& store, Window from, std::function<bool(const RepeatedWindows&)> wanted,
                 std::function<void(absl::StatusOr<std::vector<Entry>>)> done);

// Of what was read from kRepeats, the window whose record spans `window`.
std::optional<Window> FindRepeated(const std::vector<Entry>& repeats, std::string_view query,
                                   Window window);

// A key that holds a window. One that was never put holds 0.
struct WindowMark {
  Operation Read() const;
  Operation Put(Window window) const;
  static absl::StatusOr<Window> Decode(const std::vector<Entry>& found);

  const char* key;
};
inline constexpr WindowMark kFloor{"floor"};
// Spares stream nodes the reading of all cursors, and a new one the search of older plans.
inline constexpr WindowMark kSettled{"settled"};

// While this key exists, results are refused as by a full store. The room that is left goes to the
// small writes that must come before old results can be deleted.
inline constexpr char kCrowdedKey[] = "crowded";
// Then each sweep puts the settled mark here, as it has deleted what those windows alone needed.
inline constexpr WindowMark kSwept{"swept"};

absl::StatusOr<StoredResult> DecodeResult(const Entry& entry);
size_t InflatedBytes(const Entry& result);  // What that has to decompress.

// The reads that can start a transaction's branch, and what they found there: the floor, the
// settled mark, and then the cursors that have moved since revision `known`, or those of the
// `queries`.
std::vector<Operation> CursorReads(Revision known = 0);
std::vector<Operation> CursorReadsOf(std::span<const std::string> queries);
absl::StatusOr<Cursors> DecodeCursors(const TxnResult& result);

Operation PutCursor(const std::string& query, const Cursor& cursor);

void ReadCursors(Store& store, std::function<void(absl::StatusOr<Cursors>)> done);

struct NewResult {
  Window window = 0;
  const PackedLine* line = nullptr;
  Repeats repeats;
  std::optional<Experience> experience;
  std::span<const Operation> kept;  // A put in kKeptRows, or none. Never with repeats.

  size_t Operations() const { return (repeats.count > 0 ? 2 : 1) + kept.size(); }
};

// Makes `txn` put a query's next results, which ascend, provided that its cursor is still as in
// `known`. Adds at most two conditions, and at most one operation more than the results have, as it
// bundles those of consecutive windows. Returns the cursor that it leaves. The caller adds each
// window's plan guard.
Cursor AddCommit(Txn& txn, const Cursors& known, const std::string& query,
                 std::span<const NewResult> results, Nanos now);

// kNotFound if there is none.
void ReadResult(Store& store, const std::string& query, Window window,
                std::function<void(absl::StatusOr<StoredResult>)> done);

// Deletes the results of earlier windows, and some of the cursors that point only at those. The
// space is free once the store is compacted past the revision that `done` gets.
void DeleteResultsBefore(Store& store, Window window,
                         std::function<void(absl::StatusOr<Revision>)> done);

}  // namespace needlepoint::store
