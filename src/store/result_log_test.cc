#include "store/result_log.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/hash.h"
#include "runtime/virtual_time.h"
#include "store/memory_store.h"

namespace needlepoint::store {
namespace {

using testing::ElementsAre;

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

  std::string StoredHex(const std::string& key) {
    return absl::BytesToHexString(
        database_.Apply({.then = {{.range = {key}}}})->entries[0].at(0).value);
  }

  runtime::VirtualTime time_;
  runtime::VirtualEnvironment environment_{time_};
  MemoryDatabase database_;
  MemoryStore store_{environment_, database_};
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

TEST_F(ResultLog, ALaterReadingLeavesOutTheCursorsThatHaveNotMoved) {
  Append("still", 1, 2);
  const Revision known = Read().revision;
  Append("moved", 1, 1);
  const Cursors later = *DecodeCursors(*database_.Apply({.then = CursorReads(known)}));
  EXPECT_THAT(later.by_query, ElementsAre(testing::Key("moved")));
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

TEST_F(ResultLog, NoFlippedBitChangesASmallResultUnnoticed) {
  const std::string line = R"({"status":"exact","rows":[{"n":36}]})";
  ASSERT_TRUE(Commit(Read(), "q", 1, line));
  const Entry stored = database_.Apply({.then = {{.range = kResults.From(0)}}})->entries[0].at(0);
  for (size_t bit = 0; bit < 8 * stored.value.size(); ++bit) {
    Entry damaged = stored;
    damaged.value[bit / 8] = static_cast<char>(damaged.value[bit / 8] ^ (1 << bit % 8));
    if (const auto read = DecodeResult(damaged); read.ok()) {
      EXPECT_EQ(read->line, line) << bit;
    }
  }
}

TEST_F(ResultLog, ConsecutiveResultsShareAKeyAndKeepTheirOwnLines) {
  std::map<Window, std::string> lines;
  for (const Window window : {1, 2, 3, 4, 6, 7, 8, 9, 10, 11}) {
    lines[window] =
        std::string(window == 8 ? 100'000 : 150 * window, static_cast<char>('a' + window));
  }
  std::map<Window, PackedLine> packed;
  std::vector<NewResult> results;
  results.reserve(lines.size());
  for (const auto& [window, line] : lines)
    results.push_back({window, &(packed[window] = *PackLine(line))});
  Txn txn;
  EXPECT_EQ(AddCommit(txn, Read(), "q", results, 300), (Cursor{1, 11}));
  ASSERT_TRUE(database_.Apply(txn)->succeeded);
  EXPECT_EQ(database_.Apply({.then = {{.range = kResults.From(0)}}})->entries[0].size(), 5);
  for (const auto& [window, line] : lines) EXPECT_EQ(Lookup("q", window).value().line, line);
  EXPECT_TRUE(absl::IsNotFound(Lookup("q", 5).status()));
}

TEST_F(ResultLog, ACursorKeepsTheLastResultsExperience) {
  ASSERT_TRUE(Commit(Read(), "q", 1));
  const PackedLine line = *PackLine("{}");
  const Experience experience{.version = 2, .price = 1'040, .record = 1, .has_rows = true};
  Txn txn;
  AddCommit(txn, Read(), "q", std::array{NewResult{2, &line, {}, experience}}, 300);
  ASSERT_TRUE(database_.Apply(txn)->succeeded);
  EXPECT_EQ(Read().by_query["q"], (Cursor{1, 2, experience}));
  ASSERT_TRUE(Commit(Read(), "q", 3));
  EXPECT_EQ(Read().by_query["q"], (Cursor{1, 3}));
}

TEST_F(ResultLog, FormatVersionOneIsStable) {
  const PackedLine plain{.bytes = "{}"};
  Txn txn;
  AddCommit(txn, Read(), "q", {{{599715200, &plain}}}, 300);
  ASSERT_TRUE(database_.Apply(txn)->succeeded);
  EXPECT_EQ(Lookup("q", 599715200).value().line, "{}");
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

TEST_F(ResultLog, AStretchIsFoundBehindManyOthersWithoutReadingThemAtOnce) {
  struct MeteredStore : MemoryStore {
    using MemoryStore::MemoryStore;
    void Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) override {
      MemoryStore::Run(std::move(txn), [this, done](const absl::StatusOr<TxnResult>& read) {
        most = std::max(most, read.value().entries.at(0).size());
        done(read);
      });
    }
    size_t most = 0;
  } metered(environment_, database_);
  constexpr int kQueries = 5'000;
  const PackedLine line = *PackLine("{}");
  for (int i = 0; i < kQueries; ++i) {
    Txn txn;
    AddCommit(txn, {}, fmt::format("q{:04}", i),
              {{{99, &line, {.count = 9, .window_length = kSecond, .period = 10}}}}, 0);
    ASSERT_TRUE(database_.Apply(txn)->succeeded);
  }
  absl::StatusOr<StoredResult> found;
  ReadResult(metered, "q4999", 19, [&](auto result) { found = result; });
  time_.RunFor(0);
  EXPECT_EQ(found.value().window, 19);
  EXPECT_LT(metered.most, kQueries / 2);
  EXPECT_TRUE(absl::IsNotFound(Lookup("q4999", 20).status()));
  EXPECT_EQ(Read().by_query.at("q4999").first, 9);
}

}  // namespace
}  // namespace needlepoint::store
