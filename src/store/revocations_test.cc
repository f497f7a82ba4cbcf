#include "store/revocations.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "runtime/virtual_time.h"
#include "store/memory_store.h"

namespace needlepoint::store {
namespace {

class RevocationsTest : public testing::Test {
 protected:
  void Revoke(MemoryDatabase& database, const std::string& good_key, Nanos now) {
    runtime::VirtualEnvironment environment(time_, nullptr, 1);
    MemoryStore store(environment, database);
    absl::StatusOr<Txn> write;
    RevokeAllBut(store, "a", good_key, now, [&](const absl::StatusOr<Txn>& got) { write = got; });
    time_.RunFor(kSecond);
    EXPECT_TRUE(database.Apply(write.value()).ok());
  }

  // What a node that starts on that host reads first.
  runtime::Revocations Read(MemoryDatabase& database, const std::string& host) {
    runtime::VirtualEnvironment environment(time_, nullptr, 1);
    MemoryStore store(environment, database);
    runtime::Revocations read;
    const RevocationFollower follower(store, environment, folder_.path() / host / "file",
                                      [&](runtime::Revocations got) { read = std::move(got); });
    time_.RunFor(kSecond / 2);
    return read;
  }

  static runtime::Revocations Only(const std::string& good_key) { return {{"a", good_key}}; }

  TemporaryFolder folder_;
  runtime::VirtualTime time_{0};
  MemoryDatabase live_;
  MemoryDatabase restored_;
};

TEST_F(RevocationsTest, ANodePutsBackWhatARestoreLost) {
  Revoke(live_, "first", 100);
  EXPECT_EQ(Read(live_, "x"), Only("first"));
  EXPECT_TRUE(Read(restored_, "new").empty());
  EXPECT_EQ(Read(restored_, "x"), Only("first"));
  EXPECT_EQ(Read(restored_, "new"), Only("first"));
}

TEST_F(RevocationsTest, TheLaterOneWinsEvenIfItsClockWasBehind) {
  for (MemoryDatabase* database : {&live_, &restored_}) Revoke(*database, "first", 100);
  EXPECT_EQ(Read(live_, "stale"), Only("first"));
  Revoke(live_, "second", 50);
  EXPECT_EQ(Read(live_, "x"), Only("second"));
  for (const std::string host : {"x", "stale", "new"})
    EXPECT_EQ(Read(restored_, host), Only("second"));
}

TEST_F(RevocationsTest, OneThatFollowsARestoreIsNotUndoneByANodeThatReturns) {
  for (const std::string key : {"first", "second"}) Revoke(live_, key, 100);
  Read(live_, "x");
  Revoke(restored_, "third", 200);
  EXPECT_EQ(Read(restored_, "x"), Only("third"));
}

}  // namespace
}  // namespace needlepoint::store
