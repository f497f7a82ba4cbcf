#include "store/former_plan.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "runtime/virtual_time.h"
#include "store/keys.h"
#include "store/memory_store.h"
#include "store/plan_log.h"

namespace needlepoint::store {
namespace {

std::string Bytes(const std::string& base64) {
  std::string bytes;
  NP_CHECK(absl::Base64Unescape(base64, &bytes));
  return bytes;
}

// Fails once a type inside FormerPlan has changed. FormerPlan then needs a copy of the old one.
TEST(FormerPlan, IsReadFromWhatThatReleaseStored) {
  const nlohmann::json recording = nlohmann::json::parse(
      std::ifstream(NEEDLEPOINT_SOURCE_DIR "/src/sim/testdata/store-0.5.0.json"));
  MemoryDatabase database;
  for (const nlohmann::json& entry : recording["entries"]) {
    ASSERT_TRUE(database.Apply({.then = {Put(Bytes(entry["key"]), Bytes(entry["value"]))}}).ok());
  }
  const PlanHead head =
      ParsePlanHead(database.Apply({.then = {GetLast(PlanHeads())}})->entries[0].at(0)).value();
  runtime::VirtualTime time(0);
  runtime::VirtualEnvironment environment(time);
  MemoryStore store(environment, database);
  absl::StatusOr<std::string> part;
  LoadQueriesPart(store, head, [&](absl::StatusOr<std::string> read) { part = std::move(read); });
  time.RunFor(kSecond);

  const plan::Plan plan = DecodeFormerPlan(head.layout, part.value()).value();
  const auto flood = std::ranges::find(plan.queries, "syn_flood", &plan::PlannedQuery::name);
  ASSERT_NE(flood, plan.queries.end());
  const auto leader = std::ranges::find(flood->taps, plan::Role::kLeader, &plan::Tap::role);
  ASSERT_NE(leader, flood->taps.end());
  EXPECT_EQ(leader->threshold, 3'000);
  EXPECT_GT(leader->need.cells, 0);
  EXPECT_GE(leader->want.cells, leader->need.cells);
  EXPECT_FALSE(DecodeFormerPlan(head.layout + 1, *part).ok());
}

}  // namespace
}  // namespace needlepoint::store
