#include "store/result_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstring>

#include "base/compress.h"
#include "base/time_format.h"
#include "base/wire.h"
#include "store/keys.h"

namespace needlepoint::store {
namespace {

constexpr char kPlainFormatVersion = 1;
constexpr char kRepeatedFormatVersion = 2;
constexpr char kBundleFormatVersion = 3;
constexpr char kLongStretchFormatVersion = 4;
constexpr char kExperienceFormatVersion = 3;
constexpr int64_t kRepeatsPerRead = 2'000;
constexpr size_t kLeastBundledResults = 3;  // A bundle takes two keys.
constexpr size_t kMaxBundleBytes = 64'000;  // Unpacked.
constexpr size_t kWindowDigits = 20;

struct Record {
  Nanos committed = 0;
  PackedLine line;
};

struct RepeatedRecord {
  Record record;
  int64_t count = 0;
  Nanos window_length = 0;
};

struct PeriodicRecord {
  RepeatedRecord repeated;
  int64_t period = 1;
};

template <typename T>
std::string EncodeValue(const T& value, char version = kPlainFormatVersion) {
  return version + wire::Encode(value);
}

template <typename T>
absl::StatusOr<T> DecodeValue(const Entry& entry, char version = kPlainFormatVersion) {
  if (!entry.value.starts_with(version)) {
    return absl::DataLossError(
        fmt::format("{} is in a format that this version cannot read", entry.key));
  }
  absl::StatusOr<T> value = wire::Decode<T>(std::string_view(entry.value).substr(1));
  return value.ok() ? value : absl::DataLossError(fmt::format("{} is damaged", entry.key));
}

absl::StatusOr<PeriodicRecord> DecodeRecord(const Entry& entry) {
  if (entry.value.starts_with(kLongStretchFormatVersion)) {
    return DecodeValue<PeriodicRecord>(entry, kLongStretchFormatVersion);
  }
  if (entry.value.starts_with(kRepeatedFormatVersion)) {
    NP_ASSIGN_OR_RETURN(auto stretch, DecodeValue<RepeatedRecord>(entry, kRepeatedFormatVersion));
    return PeriodicRecord{std::move(stretch)};
  }
  const bool bundled = entry.value.starts_with(kBundleFormatVersion);
  NP_ASSIGN_OR_RETURN(Record record, DecodeValue<Record>(entry, bundled ? kBundleFormatVersion
                                                                        : kPlainFormatVersion));
  return PeriodicRecord{{std::move(record)}};
}

void AddPuts(Txn& txn, const std::string& query, const NewResult& result, Nanos now) {
  const std::string key = kResults.Key(result.window, query);
  const Record record{now, *result.line};
  if (result.repeats.count == 0) return txn.then.push_back(Put(key, EncodeValue(record)));
  const Repeats& repeats = result.repeats;
  const PeriodicRecord stretch{{record, repeats.count, repeats.window_length}, repeats.period};
  txn.then.push_back(Put(key, repeats.period > 1
                                  ? EncodeValue(stretch, kLongStretchFormatVersion)
                                  : EncodeValue(stretch.repeated, kRepeatedFormatVersion)));
  txn.then.push_back(
      Put(kRepeats.Key(result.window, query), EncodeValue(repeats.First(result.window))));
}

using ResultCallback = std::function<void(absl::StatusOr<StoredResult>)>;

absl::Status NoResult(const std::string& query, Window window) {
  return absl::NotFoundError(fmt::format("{} has no result for window {}", query, window));
}

void ReadKey(Store& store, const std::string& query, Window window, ResultCallback done) {
  store.Run({.then = {Get({kResults.Key(window, query)})}},
            [=, done = std::move(done)](absl::StatusOr<TxnResult> result) {
              if (!result.ok()) return done(result.status());
              const std::vector<Entry>& found = result->entries.at(0);
              done(found.empty() ? NoResult(query, window) : DecodeResult(found.front()));
            });
}

void ReadMoreRepeats(Store& store, const KeyRange& left, std::vector<Entry> found,
                     const std::function<bool(const RepeatedWindows&)>& wanted,
                     const std::function<void(absl::StatusOr<std::vector<Entry>>)>& done) {
  store.Run(
      {.then = {{.range = left, .limit = kRepeatsPerRead}}},
      [=, &store, found = std::move(found)](const absl::StatusOr<TxnResult>& read) mutable {
        if (!read.ok()) return done(read.status());
        const std::vector<Entry>& page = read->entries.at(0);
        for (const Entry& entry : page) {
          if (const auto one = ParseRepeated(entry); one && wanted(*one)) found.push_back(entry);
        }
        if (std::ssize(page) < kRepeatsPerRead) return done(std::move(found));
        ReadMoreRepeats(store, {page.back().key + '\0', left.end}, std::move(found), wanted, done);
      });
}

void ReadRepeated(Store& store, const std::string& query, Window window, ResultCallback done) {
  const auto spans = [=](const RepeatedWindows& one) {
    return one.query == query && one.first <= window;
  };
  ReadRepeats(store, window, spans, [=, &store](const absl::StatusOr<std::vector<Entry>>& read) {
    if (!read.ok()) return done(read.status());
    const std::optional<Window> last = FindRepeated(*read, query, window);
    if (!last) return done(NoResult(query, window));
    ReadKey(store, query, *last, [=](const absl::StatusOr<StoredResult>& result) {
      if (!result.ok()) return done(result.status());
      if ((*last - window) % result->repeats.period != 0) return done(NoResult(query, window));
      done(result->At(window));
    });
  });
}

absl::StatusOr<std::string> Unpack(PackedLine packed) {
  if (packed.inflated_bytes == 0) return std::move(packed.bytes);
  return Decompress(packed.bytes, std::min(packed.inflated_bytes, kMaxResultLineBytes));
}

// How many of the first results can share a key.
size_t CountBundled(std::span<const NewResult> results) {
  int64_t count = 0;
  for (size_t bytes = 0; count < std::min(std::ssize(results), kMaxBundledResults); ++count) {
    const NewResult& result = results[count];
    bytes += std::max(result.line->inflated_bytes, result.line->bytes.size());
    if (result.repeats.count > 0 || result.window != results.front().window + count ||
        bytes > kMaxBundleBytes)
      break;
  }
  return count;
}

// Its line is theirs, with newlines between them.
void AddBundle(Txn& txn, const std::string& query, std::span<const NewResult> results, Nanos now) {
  std::vector<std::string> lines;
  for (const NewResult& result : results) lines.push_back(Unpack(*result.line).value());
  const Record record{now, PackLine(absl::StrJoin(lines, "\n")).value()};
  const Window last = results.back().window;
  txn.then.push_back(Put(kResults.Key(last, query), EncodeValue(record, kBundleFormatVersion)));
  txn.then.push_back(
      Put(kRepeats.Key(last, query), EncodeValue(results.front().window, kBundleFormatVersion)));
}

std::string CursorKey(const std::string& query) { return kCursorPrefix + query; }

struct PlainCursor {
  Window first = 0;
  Window last = 0;
};

// A commit compares the stored bytes, so each cursor has just one encoding.
std::string EncodeCursor(const Cursor& cursor) {
  return cursor.experience ? EncodeValue(cursor, kExperienceFormatVersion)
                           : EncodeValue(PlainCursor{cursor.first, cursor.last});
}

absl::StatusOr<Cursor> DecodeCursor(const Entry& entry) {
  if (entry.value.starts_with(kExperienceFormatVersion))
    return DecodeValue<Cursor>(entry, kExperienceFormatVersion);
  NP_ASSIGN_OR_RETURN(const PlainCursor plain, DecodeValue<PlainCursor>(entry));
  return Cursor{plain.first, plain.last};
}

Condition CursorIs(const std::string& query, const Cursor& cursor) {
  return {.kind = Condition::Kind::kValueEquals,
          .range = {CursorKey(query)},
          .value = EncodeCursor(cursor)};
}

Condition FloorUnchanged(const Cursors& known) {
  return UnchangedSince({kFloor.key}, known.revision);
}

Txn DeletionTxn(const Cursors& known, Window window) {
  const Window floor = std::max(window, known.floor);
  Txn txn{
      .conditions = {FloorUnchanged(known)},
      .then = {kFloor.Put(floor), Delete(kResults.Before(floor)), Delete(kRepeats.Before(floor))}};
  for (const auto& [query, cursor] : known.by_query) {
    // The cursor of a running query may lie just under the floor.
    if (cursor.last + 1 >= floor || txn.then.size() == kMaxTxnOperations) continue;
    txn.conditions.push_back(CursorIs(query, cursor));
    txn.then.push_back(Delete({CursorKey(query)}));
  }
  return txn;
}

}  // namespace

std::string WindowMembers(Window window, Nanos window_length, int64_t period) {
  return fmt::format(R"("window":{},"start":"{}")", window,
                     FormatInstant((window + 1 - period) * window_length));
}

int64_t Repeats::CountBefore(Window own, Window window) const {
  return count - (own - std::clamp(window, First(own), own)) / period;
}

std::string Repeats::MoveLine(std::string line, Window from, Window to) const {
  if (from == to) return line;
  if (!lines.empty()) return lines.at(count - (from - to));
  boost::replace_first(line, WindowMembers(from, window_length, period),
                       WindowMembers(to, window_length, period));
  return line;
}

StoredResult StoredResult::At(Window repeated) const {
  return {query, repeated, committed, revision, repeats.MoveLine(line, window, repeated)};
}

absl::StatusOr<PackedLine> PackLine(std::string_view line) {
  if (line.size() <= kMaxResultLineBytes) {
    PackedLine packed{line.size(), Compress(line)};
    if (packed.bytes.size() <= kMaxResultBytes) return packed;
  }
  return OverLimit("a result of {} bytes is too large to store", line.size());
}

std::string WindowKeys::Key(Window window, std::string_view query) const {
  return fmt::format("{}{}/{}", prefix, Padded(window), query);
}

KeyRange WindowKeys::From(Window window) const {
  return {Key(window, ""), PrefixRange(prefix).end};
}

KeyRange WindowKeys::Before(Window window) const { return {prefix, Key(window, "")}; }

std::optional<ResultId> WindowKeys::Parse(const std::string& key) const {
  const size_t name_start = std::strlen(prefix) + kWindowDigits + 1;
  Window window = 0;
  if (key.size() <= name_start || !key.starts_with(prefix) ||
      !absl::SimpleAtoi(key.substr(std::strlen(prefix), kWindowDigits), &window)) {
    return std::nullopt;
  }
  return ResultId{window, key.substr(name_start)};
}

std::optional<RepeatedWindows> ParseRepeated(const Entry& entry) {
  const std::optional<ResultId> id = kRepeats.Parse(entry.key);
  const bool bundled = entry.value.starts_with(kBundleFormatVersion);
  const auto first =
      DecodeValue<Window>(entry, bundled ? kBundleFormatVersion : kPlainFormatVersion);
  if (!id || !first.ok()) return std::nullopt;
  return RepeatedWindows{id->query, *first, id->window, bundled};
}

void ReadRepeats(Store& store, Window from, std::function<bool(const RepeatedWindows&)> wanted,
                 std::function<void(absl::StatusOr<std::vector<Entry>>)> done) {
  ReadMoreRepeats(store, kRepeats.From(from), {}, wanted, done);
}

std::optional<Window> FindRepeated(const std::vector<Entry>& repeats, std::string_view query,
                                   Window window) {
  for (const Entry& entry : repeats) {
    const std::optional<RepeatedWindows> one = ParseRepeated(entry);
    if (one && one->query == query && one->first <= window && window <= one->last) return one->last;
  }
  return std::nullopt;
}

Operation WindowMark::Read() const { return Get({key}); }

Operation WindowMark::Put(Window window) const { return store::Put(key, EncodeValue(window)); }

absl::StatusOr<Window> WindowMark::Decode(const std::vector<Entry>& found) {
  return found.empty() ? 0 : DecodeValue<Window>(found.front());
}

size_t InflatedBytes(const Entry& result) {
  const absl::StatusOr<PeriodicRecord> stored = DecodeRecord(result);
  return stored.ok() ? stored->repeated.record.line.inflated_bytes : 0;
}

absl::StatusOr<StoredResult> DecodeResult(const Entry& entry) {
  NP_ASSIGN_OR_RETURN(PeriodicRecord stored, DecodeRecord(entry));
  auto& [record, count, window_length] = stored.repeated;
  Repeats repeats{.count = count, .window_length = window_length, .period = stored.period};
  absl::StatusOr<std::string> line = Unpack(std::move(record.line));
  if (line.ok() && !line->empty() && entry.value.starts_with(kBundleFormatVersion)) {
    repeats.lines = absl::StrSplit(*line, '\n');
    line = std::move(repeats.lines.back());
    repeats.lines.pop_back();
    repeats.count = std::ssize(repeats.lines);
  }
  const std::optional<ResultId> id = kResults.Parse(entry.key);
  if (!id || !line.ok() || repeats.count < 0 || repeats.period < 1 ||
      repeats.count > id->window / repeats.period) {
    return absl::DataLossError(fmt::format("{} is damaged", entry.key));
  }
  return StoredResult{id->query,      id->window,       record.committed,
                      entry.modified, *std::move(line), std::move(repeats)};
}

std::vector<Operation> CursorReads(Revision known) {
  return {kFloor.Read(),
          kSettled.Read(),
          {.range = PrefixRange(kCursorPrefix), .modified_after = known}};
}

std::vector<Operation> CursorReadsOf(std::span<const std::string> queries) {
  std::vector<Operation> reads = {kFloor.Read(), kSettled.Read()};
  for (const std::string& query : queries) reads.push_back(Get({CursorKey(query)}));
  return reads;
}

absl::StatusOr<Cursors> DecodeCursors(const TxnResult& result) {
  Cursors cursors{.revision = result.revision};
  NP_ASSIGN_OR_RETURN(cursors.floor, WindowMark::Decode(result.entries.at(0)));
  NP_ASSIGN_OR_RETURN(cursors.settled, WindowMark::Decode(result.entries.at(1)));
  for (const std::vector<Entry>& found : std::span(result.entries).subspan(2)) {
    for (const Entry& entry : found) {
      if (!entry.key.starts_with(kCursorPrefix)) return cursors;  // The caller's own reads follow.
      NP_ASSIGN_OR_RETURN(cursors.by_query[entry.key.substr(std::strlen(kCursorPrefix))],
                          DecodeCursor(entry));
      cursors.latest_commit = std::max(cursors.latest_commit, entry.modified);
    }
  }
  return cursors;
}

Operation PutCursor(const std::string& query, const Cursor& cursor) {
  return Put(CursorKey(query), EncodeCursor(cursor));
}

void ReadCursors(Store& store, std::function<void(absl::StatusOr<Cursors>)> done) {
  store.Run({.then = CursorReads(), .for_client = true},
            [done = std::move(done)](absl::StatusOr<TxnResult> result) {
              done(result.ok() ? DecodeCursors(*result) : result.status());
            });
}

Cursor AddCommit(Txn& txn, const Cursors& known, const std::string& query,
                 std::span<const NewResult> results, Nanos now) {
  NP_CHECK(!results.empty());
  Cursor moved{results.front().repeats.First(results.front().window), results.back().window,
               results.back().experience};
  if (const auto old = known.by_query.find(query); old != known.by_query.end()) {
    NP_CHECK(old->second.last < moved.first);
    moved.first = old->second.first;
    txn.conditions.push_back(CursorIs(query, old->second));
  } else {
    txn.conditions.push_back(NoKeyIn({CursorKey(query)}));
    // Or else the cursor may have come and gone since it was read.
    txn.conditions.push_back(FloorUnchanged(known));
  }
  // Two versions may keep rows under one key, and a transaction may write a key only once.
  std::map<std::string_view, const Operation*> kept;
  for (const NewResult& result : results) {
    for (const Operation& put : result.kept) kept[put.range.first] = &put;
  }
  for (const auto& [key, put] : kept) txn.then.push_back(*put);
  while (!results.empty()) {
    const size_t count = CountBundled(results);
    const bool bundles = count >= kLeastBundledResults;
    bundles ? AddBundle(txn, query, results.first(count), now)
            : AddPuts(txn, query, results.front(), now);
    results = results.subspan(bundles ? count : 1);
  }
  txn.then.push_back(PutCursor(query, moved));
  return moved;
}

void ReadResult(Store& store, const std::string& query, Window window,
                std::function<void(absl::StatusOr<StoredResult>)> done) {
  ReadKey(store, query, window, [=, &store](absl::StatusOr<StoredResult> result) {
    if (absl::IsNotFound(result.status())) return ReadRepeated(store, query, window, done);
    done(std::move(result));
  });
}

void DeleteResultsBefore(Store& store, Window window,
                         std::function<void(absl::StatusOr<Revision>)> done) {
  ReadCursors(store, [&store, window, done = std::move(done)](absl::StatusOr<Cursors> known) {
    if (!known.ok()) return done(known.status());
    store.Run(DeletionTxn(*known, window), [done](absl::StatusOr<TxnResult> result) {
      if (!result.ok()) return done(result.status());
      if (!result->succeeded) return done(absl::AbortedError("the result log changed meanwhile"));
      done(result->revision);
    });
  });
}

}  // namespace needlepoint::store
