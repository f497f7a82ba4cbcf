#include "store/served_store.h"

#include <gtest/gtest.h>

#include "net/port_reservations.h"
#include "store/keys.h"

namespace needlepoint::store {
namespace {

class ServedStoreTest : public testing::Test {
 protected:
  absl::StatusOr<TxnResult> Run(Txn txn) {
    return loop_.Await<absl::StatusOr<TxnResult>>([&](auto done) { store_.Run(txn, done); });
  }

  net::PortReservations ports_;
  const net::Address address_ = {"127.0.0.1", *ports_.Reserve()};
  std::unique_ptr<StoreServer> server_ = *StoreServer::Open(address_, nullptr);
  runtime::EventLoop loop_;
  ServedStore store_{loop_, {protocol::Role::kStream}, address_, nullptr};
};

TEST_F(ServedStoreTest, AWaitDoesNotHoldUpTheWriteThatEndsIt) {
  std::vector<Entry> seen;
  std::function<void()> wait = [&] {
    store_.Wait({"a"}, 1, [&](const absl::StatusOr<Changes>& changes) {
      seen = changes.value().puts;
      if (seen.empty()) wait();
    });
  };
  wait();
  const Txn create = {{NoKeyIn({"a"})}, {Put("a", "x")}, {Get({"a"})}};
  const Revision created = Run(create).value().revision;
  ASSERT_TRUE(loop_.RunUntil([&] { return !seen.empty(); }).ok());
  EXPECT_EQ(seen.at(0).modified, created);
  EXPECT_EQ(Run(create).value().entries.at(0).at(0).value, "x");
  EXPECT_TRUE(absl::IsInvalidArgument(Run({.then = {Put("b", ""), Put("b", "")}}).status()));
}

TEST_F(ServedStoreTest, AnAnswerMayBeLargerThanAnyMessageBetweenNodes) {
  const std::string value(1 << 20, 'x');
  const size_t count = net::kMaxMessageBytes / value.size() + 1;
  for (size_t i = 0; i < count; ++i) {
    ASSERT_TRUE(Run({.then = {Put(fmt::format("a/{}", i), value)}}).ok());
  }
  EXPECT_EQ(Run({.then = {Get(PrefixRange("a/"))}}).value().entries.at(0).size(), count);
}

TEST_F(ServedStoreTest, CallsFailOnceTheServerHasGone) {
  ASSERT_TRUE(Run({}).ok());
  server_.reset();
  EXPECT_TRUE(absl::IsUnavailable(Run({}).status()));  // On the old connection.
  EXPECT_TRUE(absl::IsUnavailable(Run({}).status()));
}

}  // namespace
}  // namespace needlepoint::store
