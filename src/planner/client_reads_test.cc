// The store may give an old state to any read that is not `for_client`.
#include "archive/history.h"
#include "delivery/look_up.h"
#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

class SilentStore : public FaultyStore {
 public:
  using FaultyStore::FaultyStore;

  void Run(store::Txn txn,
           std::function<void(absl::StatusOr<store::TxnResult>)> /*done*/) override {
    for_client.push_back(txn.for_client);
  }

  std::vector<bool> for_client;
};

using ClientReadsTest = PlannersTest;

TEST_F(ClientReadsTest, EachKindBeginsWithOneThatCannotBeOld) {
  Start();
  runtime::Environment& environment = planners_[0]->environment;
  SilentStore store(environment, database_);
  PlannerNode node(cluster_, 0, environment, store, make_planner_(cluster_), max_bytes_, nullptr);
  const auto ignore = [](const auto&) {};
  node.latest().Read(ignore);
  delivery::ReadOpenAlerts(node.context(), ignore);
  delivery::LookUpResult(store, "q", kFirst, ignore);
  delivery::Subscription::Open(node.results(), {}, ignore);
  archive::ReadHistory(node.context(), node.archive(), {node.results(), {"q"}}, ignore);
  EXPECT_EQ(store.for_client, std::vector<bool>(5, true));
}

}  // namespace
}  // namespace needlepoint::planner
