#include "store/result_log.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <ranges>

#include "base/hash.h"
#include "net/virtual_time.h"
#include "store/memory_store.h"
#include "store/result_reader.h"

namespace needlepoint::store {
namespace {

using testing::ElementsAre;

// Fails every third transaction.
class FlakyStore : public MemoryStore {
 public:
  using MemoryStore::MemoryStore;
  void Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) override {
    MemoryStore::Run(std::move(txn), [done, fail = ++calls_ % 3 == 0](auto result) {
      done(fail ? absl::UnavailableError("no leader") : std::move(result));
    });
  }

 private:
  int calls_ = 0;
};

class ResultLog : public testing::Test {
 protected:
  Cursors Read() { return *DecodeCursors(*database_.Apply({.then = CursorReads()})); }

  bool Commit(const Cursors& known, const std::string& query, Window window,
              const std::string& line = "{}") {
    const PackedLine packed = *PackLine(line);
    Txn txn;
    AddCommit(txn, known, query, {{{window, &packed}}}, 300);
    return database_.Apply(txn)->succeeded;
  }
  void Append(const std::string& query, Window first, Window last) {
    for (Window window = first; window <= last; ++window)
      ASSERT_TRUE(Commit(Read(), query, window));
  }

  absl::StatusOr<StoredResult> Lookup(const std::string& query, Window window) {
    absl::StatusOr<StoredResult> found;
    ReadResult(store_, query, window, [&](auto result) { found = result; });
    time_.RunFor(0);
    return found;
  }

  void DeleteBefore(Window window) {
    DeleteResultsBefore(store_, window, [](auto revision) { EXPECT_TRUE(revision.ok()); });
    time_.RunFor(0);
  }

  absl::Status ReadPage(ResultReader& reader) {
    absl::StatusOr<ResultReader::Page> page;
    reader.Next([&](auto next) { page = next; });
    time_.RunFor(MemoryStore::kWaitTimeout);
    NP_RETURN_IF_ERROR(page.status());
    EXPECT_LE(page->size(), ResultReader::kPageResults);
    for (const StoredResult& result : *page) seen_[result.query].push_back(result.window);
    return absl::OkStatus();
  }

  std::string StoredHex(const std::string& key) {
    return absl::BytesToHexString(
        database_.Apply({.then = {{.range = {key}}}})->entries[0].at(0).value);
  }

  net::VirtualTime time_;
  net::VirtualEnvironment environment_{time_};
  MemoryDatabase database_;
  MemoryStore store_{environment_, database_};
  std::map<std::string, std::vector<Window>> seen_;
};

TEST_F(ResultLog, OnlyOneOfTwoRivalsCommits) {
  for (const Window window : {5, 6, 2'000}) {
    const Cursors known = Read();
    EXPECT_TRUE(Commit(known, "q", window, "winner"));
    EXPECT_FALSE(Commit(known, "q", window, "loser"));
    EXPECT_EQ(Lookup("q", window)->line, "winner");
  }
  EXPECT_EQ(Read().by_query["q"], (Cursor{5, 2'000}));
  EXPECT_TRUE(absl::IsNotFound(Lookup("q", 7).status()));
}

TEST_F(ResultLog, DeletionKeepsRunningCursorsAndFencesSleepers) {
  const Cursors asleep = Read();
  Append("ended", 1, 2);
  Append("running", 1, 9);
  DeleteBefore(10);
  DeleteBefore(3);
  EXPECT_EQ(Read().floor, 10);
  EXPECT_THAT(Read().by_query, ElementsAre(testing::Key("running")));
  EXPECT_FALSE(Lookup("running", 9).ok());
  EXPECT_FALSE(Commit(asleep, "ended", 1));
}

TEST_F(ResultLog, LargeLinesAreCompressedAndHugeOnesRefused) {
  const std::string line(2 * kMaxResultBytes, 'x');
  ASSERT_TRUE(Commit(Read(), "q", 1, line));
  EXPECT_EQ(Lookup("q", 1)->line, line);
  std::string noise;
  while (noise.size() < 2 * kMaxResultBytes) noise += static_cast<char>(Mix(noise.size()));
  EXPECT_TRUE(absl::IsResourceExhausted(PackLine(noise).status()));
}

TEST_F(ResultLog, FormatVersionOneIsStable) {
  ASSERT_TRUE(Commit(Read(), "q", 599715200));
  EXPECT_EQ(StoredHex("results/00000000000599715200/q"), "01ac0200027b7d");
  EXPECT_EQ(StoredHex("cursors/q"), "0180dbfb9d0280dbfb9d02");
  DeleteBefore(7);
  EXPECT_EQ(StoredHex("floor"), "0107");

  const auto decode = [](const char* hex) {
    return DecodeResult({"results/00000000000000000009/q", absl::HexStringToBytes(hex)});
  };
  const auto compressed = decode("01ac02f4030e7801aba81805232d0400664fea61");
  ASSERT_TRUE(compressed.ok());
  EXPECT_EQ(compressed->line, std::string(500, 'x'));
  EXPECT_EQ(compressed->committed, 300);
  EXPECT_EQ(compressed->window, 9);
  EXPECT_TRUE(absl::IsDataLoss(decode("02ac0200027b7d").status()));
  EXPECT_TRUE(absl::IsDataLoss(decode("01ac0205027b7d").status()));
}

TEST_F(ResultLog, ReaderHasNoGapOrRepeatThroughErrorsAndCompactions) {
  FlakyStore flaky(environment_, database_);
  ResultReader reader(environment_, flaky, 3);
  std::map<std::string, Window> last = {{"fast", 700}, {"lagging", 3}, {"later", 2}};
  Append("fast", 1, 700);
  Append("lagging", 1, 3);
  for (uint64_t step = 0; step < 200; ++step) {
    for (auto& [query, window] : last) {
      const Window count = Mix(step, window) % 50 == 0 ? 300 : Mix(step, window) % 3;
      Append(query, window + 1, window + count);
      window += count;
    }
    if (step % 7 == 6) {
      ASSERT_TRUE(database_.Compact(database_.revision()).ok());
    }
    ASSERT_TRUE(ReadPage(reader).ok());
  }
  while (reader.through() < database_.revision()) ASSERT_TRUE(ReadPage(reader).ok());
  for (const auto& [query, window] : last) {
    EXPECT_TRUE(std::ranges::equal(seen_[query], std::views::iota(Window{3}, window + 1))) << query;
  }
}

TEST_F(ResultLog, ReaderSelectsQueriesAndStartsAtTheOldestKept) {
  Append("a", 1, 4);
  Append("b", 1, 4);
  DeleteBefore(3);
  ResultReader reader(environment_, store_, 0, {"b"});
  ASSERT_TRUE(ReadPage(reader).ok());
  EXPECT_THAT(seen_, ElementsAre(testing::Pair("b", ElementsAre(3, 4))));
}

TEST_F(ResultLog, ReaderThatIsOvertakenByDeletionSaysSo) {
  Append("q", 1, 600);
  ResultReader reader(environment_, store_, 0);
  ASSERT_TRUE(ReadPage(reader).ok());
  DeleteBefore(500);
  EXPECT_TRUE(absl::IsOutOfRange(ReadPage(reader)));
}

}  // namespace
}  // namespace needlepoint::store
