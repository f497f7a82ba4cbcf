#include "switch/plan_subscriber.h"

#include <gtest/gtest.h>

#include "base/dice.h"
#include "runtime/virtual_time.h"
#include "store/memory_store.h"
#include "store/plan_relay.h"

namespace needlepoint::switches {
namespace {

using protocol::NodeId;
using protocol::Role;

constexpr Nanos kOneWay = 40 * kMillisecond;
constexpr uint32_t kRelays = 2;  // Of each role.
constexpr uint32_t kPins = 5'000;

class CountingStore : public store::MemoryStore {
 public:
  CountingStore(runtime::Environment& environment, store::MemoryDatabase& database)
      : MemoryStore(environment, database), environment_(environment) {}

  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override {
    ++reads;
    cut ? Fail(done) : MemoryStore::Run(std::move(txn), std::move(done));
  }
  void Wait(store::KeyRange range, store::Revision after,
            std::function<void(absl::StatusOr<store::Changes>)> done) override {
    MemoryStore::Wait(std::move(range), after,
                      [this, done](auto changes) { cut ? Fail(done) : done(std::move(changes)); });
  }

  int reads = 0;
  bool cut = false;

 private:
  void Fail(const auto& done) {
    environment_.After(0, [done] { done(absl::UnavailableError("no route")); });
  }

  runtime::Environment& environment_;
};

class PlanSubscriberTest : public testing::Test {
 protected:
  struct Host {
    std::optional<runtime::VirtualEnvironment> environment;
    std::optional<CountingStore> store;
    std::optional<store::PlanRelay> relay;
    std::optional<PlanSubscriber> plans;
  };

  PlanSubscriberTest() {
    Dice dice(1);
    plan_.program.views.resize(1);
    for (uint32_t i = 0; i < kPins; ++i) {
      plan_.program.views[0].first_pins.push_back({static_cast<uint32_t>(dice.Next())});
    }
    plan_.members = plan::FirstMembers({}, kRelays);
    Publish(10);
    StartRelays("");
  }

  Host& Boot(NodeId id) {
    hosts_.erase(id);
    Host& host = hosts_[id];
    host.environment.emplace(time_, std::bind_front(&PlanSubscriberTest::Send, this, id));
    return host;
  }

  void StartRelays(const std::string& epoch) {
    for (const Role role : {Role::kStream, Role::kPlanner}) {
      for (uint32_t index = 0; index < kRelays; ++index) {
        Host& host = Boot({role, index});
        host.relay.emplace(host.store.emplace(*host.environment, *database_), *host.environment);
        host.relay->Start();
        host.relay->SetOrigin({.first_window = 10, .epoch = epoch});
      }
    }
  }

  PlanSubscriber& StartSwitch(uint32_t index = 0) {
    Host& host = Boot({Role::kSwitch, index});
    host.plans.emplace(*host.environment, Config{.stream_nodes = kRelays, .planner_nodes = kRelays},
                       index);
    host.plans->Start();
    host.plans->NeedFrom(10);
    return *host.plans;
  }

  void Send(NodeId from, NodeId to, protocol::Message message) {
    to_streams_ += to.role == Role::kStream ? 1 : 0;
    if (const auto* program = std::get_if<protocol::PlanProgram>(&message)) {
      program_bytes_ += program->packed.size();
    }
    time_.After(kOneWay, [=, this]() mutable {
      const auto host = hosts_.find(to);
      if (host == hosts_.end()) return;
      host->second.relay ? host->second.relay->Receive(from, message)
                         : host->second.plans->Receive(from, message);
    });
  }

  // Each plan differs from the last in its view's id.
  void Publish(Window from) {
    plan_.from = from;
    const uint64_t id = ++plan_.program.views[0].id;
    const store::Publication publication =
        store::PreparePlan(plan_, {}, head_ ? &*head_ : nullptr, id);
    for (const store::Txn& txn : publication.body) ASSERT_TRUE(database_->Apply(txn).ok());
    ASSERT_TRUE(database_->Apply(publication.commit)->succeeded);
    head_ = publication.head;
    head_->published = database_->revision();
  }

  bool HasLatest(const PlanSubscriber& plans) const {
    const auto plan = plans.At(plan_.from);
    return plan && plan->program.views[0].id == plan_.program.views[0].id;
  }

  runtime::VirtualTime time_{0};
  std::unique_ptr<store::MemoryDatabase> database_ = std::make_unique<store::MemoryDatabase>();
  std::map<NodeId, Host> hosts_;
  plan::Plan plan_;
  std::optional<store::PlanHead> head_;
  size_t program_bytes_ = 0;
  int to_streams_ = 0;
};

TEST_F(PlanSubscriberTest, TheStoresLoadDoesNotGrowWithSwitches) {
  const auto reads = [&] {
    time_.RunFor(kSecond);
    return std::exchange(hosts_[{Role::kPlanner, 0}].store->reads, 0);
  };
  reads();
  Publish(11);
  const int with_none = reads();
  for (uint32_t index = 0; index < 100; ++index) StartSwitch(index);
  Publish(12);
  EXPECT_EQ(reads(), with_none);
  for (uint32_t index = 0; index < 100; ++index) {
    EXPECT_TRUE(HasLatest(*hosts_[{Role::kSwitch, index}].plans));
  }
}

TEST_F(PlanSubscriberTest, ABurstOfChangesComesAsPatches) {
  const PlanSubscriber& plans = StartSwitch();
  time_.RunFor(kSecond);
  const size_t whole = std::exchange(program_bytes_, 0);
  for (int change = 0; change < 5; ++change) {
    Publish(11);
    time_.RunFor(kOneWay / 2);
  }
  time_.RunFor(6 * kOneWay);
  EXPECT_TRUE(HasLatest(plans));
  EXPECT_LT(program_bytes_, whole / 10);
}

TEST_F(PlanSubscriberTest, APlanIsInTimeThoughEitherPlannerHasJustDied) {
  for (uint32_t planner = 0; planner < kRelays; ++planner) {
    StartRelays("");
    const PlanSubscriber& plans = StartSwitch();
    time_.RunFor(kSecond);
    hosts_.erase({Role::kPlanner, planner});
    Publish(plan_.from + 1);
    time_.RunFor(kSecond / 2);
    EXPECT_TRUE(HasLatest(plans));
  }
}

TEST_F(PlanSubscriberTest, LeavesRelaysThatAreDeadOrCutFromTheStore) {
  const PlanSubscriber& plans = StartSwitch();
  time_.RunFor(5 * kSecond);
  EXPECT_EQ(to_streams_, 0);
  hosts_[{Role::kStream, 0}].store->cut = true;
  hosts_.erase({Role::kPlanner, 0});
  hosts_.erase({Role::kPlanner, 1});
  Publish(11);
  time_.RunFor(8 * kSecond);
  EXPECT_TRUE(HasLatest(plans));
}

TEST_F(PlanSubscriberTest, ASwitchCanStartWhileTheStoreIsAway) {
  time_.RunFor(kSecond);
  for (auto& [id, host] : hosts_) host.store->cut = true;
  time_.RunFor(5 * kSecond);
  const PlanSubscriber& plans = StartSwitch();
  time_.RunFor(kSecond);
  EXPECT_TRUE(HasLatest(plans));
  EXPECT_EQ(plans.origin().value().first_window, 10);
}

TEST_F(PlanSubscriberTest, FollowsARestoredStoreBackToLowerRevisions) {
  PlanSubscriber& plans = StartSwitch();
  for (const Window from : {11, 12, 13}) Publish(from);
  time_.RunFor(kSecond);
  const auto lost = std::exchange(database_, std::make_unique<store::MemoryDatabase>());
  head_.reset();
  Publish(10);
  StartRelays("restored");
  time_.RunFor(3 * kSecond);
  EXPECT_TRUE(HasLatest(plans));
  EXPECT_EQ(plans.At(13), plans.At(10));
  // The undone plans are gone, and do not displace the one in force.
  const auto in_force = plans.At(13);
  plans.NeedFrom(14);
  EXPECT_EQ(plans.LatestLoaded(14), in_force);
}

}  // namespace
}  // namespace needlepoint::switches
