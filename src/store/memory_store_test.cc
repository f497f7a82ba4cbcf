#include "store/memory_store.h"

#include <gtest/gtest.h>

#include "runtime/virtual_time.h"
#include "store/keys.h"

namespace needlepoint::store {
namespace {

TEST(MemoryDatabase, ConditionsHoldOverWholeRanges) {
  MemoryDatabase database;
  const Revision first = database.Apply({.then = {Put("a/1", "x")}})->revision;
  const Revision second = database.Apply({.then = {Put("a/2", "x")}})->revision;
  const auto holds = [&](const Condition& c) { return database.Apply({{c}})->succeeded; };
  using enum Condition::Kind;
  EXPECT_TRUE(holds({kModifiedEquals, {"a/1"}, first}));
  EXPECT_FALSE(holds({kModifiedEquals, {"a/", "a0"}, first}));
  EXPECT_TRUE(holds({kModifiedEquals, {"b/", "b0"}, 0}));
  EXPECT_FALSE(holds({kModifiedBefore, {"a/", "a0"}, second}));
  EXPECT_TRUE(holds({kModifiedBefore, {"a/", "a0"}, second + 1}));
  EXPECT_TRUE(holds({kValueEquals, {"a/", "a0"}, 0, "x"}));
  EXPECT_FALSE(holds({kValueEquals, {"b"}, 0, ""}));
  EXPECT_EQ(database.revision(), second);
}

TEST(MemoryDatabase, GetsInEitherOrderUpToALimit) {
  MemoryDatabase database;
  const auto result =
      database.Apply({.then = {Put("a", ""),
                               Put("b", ""),
                               Put("c", ""),
                               {.range = {"a", "c"}},
                               {.range = {"a", "z"}, .limit = 1, .descending = true}}});
  EXPECT_EQ(result->entries[3].size(), 2);
  ASSERT_EQ(result->entries[4].size(), 1);
  EXPECT_EQ(result->entries[4][0].key, "c");
}

TEST(MemoryDatabase, RefusesWhatEtcdRefuses) {
  MemoryDatabase database;
  EXPECT_FALSE(database.Apply({.then = {Put("a", ""), Put("a", "")}}).ok());
  EXPECT_FALSE(database.Apply({.then = {Put("a", std::string(kMaxTxnBytes, 'x'))}}).ok());
  EXPECT_FALSE(database.Apply({.then = std::vector<Operation>(kMaxTxnOperations + 1)}).ok());
}

TEST(MemoryStore, WaitEndsWithAPutATimeoutOrACompaction) {
  runtime::VirtualTime time;
  runtime::VirtualEnvironment environment(time);
  MemoryDatabase database;
  MemoryStore store(environment, database);
  std::vector<absl::StatusOr<Changes>> seen;
  const auto wait = [&](const KeyRange& range) {
    store.Wait(range, 1, [&](absl::StatusOr<Changes> changes) { seen.push_back(changes); });
  };
  wait({"a"});
  wait({"z"});
  ASSERT_TRUE(database.Apply({.then = {Put("a", "")}}).ok());
  ASSERT_TRUE(database.Apply({.then = {Put("b", "")}}).ok());
  time.RunFor(MemoryStore::kWaitTimeout);
  ASSERT_TRUE(database.Compact(database.revision()).ok());
  wait({"a"});
  time.RunFor(0);
  ASSERT_EQ(seen.size(), 3);
  EXPECT_EQ(seen[0]->puts.size(), 1);
  EXPECT_TRUE(seen[1]->puts.empty());
  EXPECT_TRUE(absl::IsOutOfRange(seen[2].status()));
}

}  // namespace
}  // namespace needlepoint::store
