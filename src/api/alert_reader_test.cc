#include "api/alert_reader.h"

#include <gtest/gtest.h>

#include "control/packed_record.h"
#include "planner/test_planners.h"
#include "store/keys.h"

namespace needlepoint::api {
namespace {

class AlertReaderTest : public planner::PlannersTest {
 protected:
  void SetUp() override {
    Start();
    time_.RunFor(kLength);
    reader_.emplace(Node().context());
  }

  static std::string KeyOf(const std::string& customer) {
    return std::string(delivery::kAlertStatePrefix) + customer;
  }

  void Store(const std::string& customer, int alerts) {
    delivery::QueryAlerts state{.labels = fmt::format(R"({{"customer":"{}"}})", customer)};
    for (int i = 0; i < alerts; ++i)
      state.by_key[std::to_string(i)] = {.phase = delivery::Phase::kCertain, .values = "{}"};
    ASSERT_TRUE(
        database_.Apply({.then = {store::Put(KeyOf(customer), control::PackRecord(state))}}).ok());
  }

  int64_t FiringFor(const control::Caller& caller) {
    return Await<absl::StatusOr<AlertCounts>>([&](auto done) { reader_->Count(caller, done); })
        .value()
        ->firing;
  }

  const control::Caller acme_{.label = "customer", .label_value = "acme"};
  std::optional<AlertReader> reader_;
};

TEST_F(AlertReaderTest, CountsFollowTheStoreAndTheCallersLabel) {
  Store("acme", 2);
  Store("globex", 500);
  EXPECT_EQ(FiringFor(acme_), 2);
  EXPECT_EQ(FiringFor({}), 502);
  Store("acme", 3);
  EXPECT_EQ(FiringFor({}), 503);
  ASSERT_TRUE(database_.Apply({.then = {store::Delete({KeyOf("globex")})}}).ok());
  EXPECT_EQ(FiringFor({}), 3);
}

TEST_F(AlertReaderTest, ManyCallersShareTwoReadingsAndGetNobodyElsesAlertsToUnpack) {
  Store("acme", 2);
  Store("globex", 500);
  std::set<Nanos> answered_at;
  for (int i = 0; i < 200; ++i) {
    reader_->Read(acme_, [&](const absl::StatusOr<std::vector<store::Entry>>& states) {
      answered_at.insert(Node().context().environment.Now());
      ASSERT_EQ(states.value().size(), 1);
      EXPECT_EQ(states->front().key, KeyOf("acme"));
    });
  }
  time_.RunFor(control::kBeat);
  EXPECT_GE(answered_at.size(), 1);
  EXPECT_LE(answered_at.size(), 2);
}

}  // namespace
}  // namespace needlepoint::api
