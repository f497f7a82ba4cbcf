#include "control/former_plan.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/source_path.h"
#include "runtime/virtual_time.h"
#include "store/keys.h"
#include "store/memory_store.h"
#include "store/plan_log.h"

namespace needlepoint::control {
namespace {

std::string Bytes(const std::string& base64) {
  std::string bytes;
  NP_CHECK(absl::Base64Unescape(base64, &bytes));
  return bytes;
}

// The parameter names the release.
using RecordedPlan = testing::TestWithParam<std::string>;

// Fails once a type inside what a release stored has changed. It then needs a copy of the old one.
TEST_P(RecordedPlan, IsReadFromWhatThatReleaseStored) {
  const nlohmann::json recording = nlohmann::json::parse(
      std::ifstream(SourcePath("src/sim/testdata/store-" + GetParam() + ".json")));
  store::MemoryDatabase database;
  for (const nlohmann::json& entry : recording["entries"]) {
    ASSERT_TRUE(
        database.Apply({.then = {store::Put(Bytes(entry["key"]), Bytes(entry["value"]))}}).ok());
  }
  const store::PlanHead head =
      store::ParsePlanHead(
          database.Apply({.then = {store::GetLast(store::PlanHeads())}})->entries[0].at(0))
          .value();
  runtime::VirtualTime time(0);
  runtime::VirtualEnvironment environment(time);
  store::MemoryStore store(environment, database);
  absl::StatusOr<std::string> part;
  store::LoadQueriesPart(store, head,
                         [&](absl::StatusOr<std::string> read) { part = std::move(read); });
  time.RunFor(kSecond);

  const allocate::Allocation plan = DecodeFormerPlan(head.state_layout, part.value()).value();
  const auto flood = std::ranges::find(plan.queries, "syn_flood", &allocate::AllocatedQuery::name);
  ASSERT_NE(flood, plan.queries.end());
  const auto leader = std::ranges::find(flood->taps, allocate::Role::kLeader, &allocate::Tap::role);
  ASSERT_NE(leader, flood->taps.end());
  EXPECT_EQ(leader->threshold, 3'000);
  EXPECT_GT(leader->need.cells, 0);
  EXPECT_GE(leader->want.cells, leader->need.cells);
  EXPECT_FALSE(DecodeFormerPlan(head.state_layout + 1, *part).ok());
}

INSTANTIATE_TEST_SUITE_P(Releases, RecordedPlan, testing::Values("0.5.0", "0.6.0"));

}  // namespace
}  // namespace needlepoint::control
