#include "store/plan_log.h"

#include <gmock/gmock.h>

#include "base/wire.h"
#include "query/parse_table.h"
#include "runtime/virtual_time.h"
#include "store/keys.h"
#include "store/memory_store.h"
#include "store/notice_log.h"
#include "store/plan_follower.h"
#include "store/result_log.h"

namespace needlepoint::store {
namespace {

using testing::HasSubstr;

class PlanLogTest : public testing::Test {
 protected:
  static plan::Plan PlanOf(Window from, std::string text = "text") {
    return {from, {.secret = 7}, {{.name = "q", .labels = {{"text", std::move(text)}}}}};
  }

  std::optional<PlanHead> Put(const plan::Plan& plan, const std::optional<PlanHead>& base,
                              const plan::Plan* base_plan = nullptr) {
    Publication publication =
        PreparePlan(plan, own_, base ? &*base : nullptr, environment_.Random(), base_plan);
    PlanHead head = publication.head;
    Publish(store_, std::move(publication), [&](absl::StatusOr<TxnResult> result) {
      if (result.value().succeeded) head.published = result->revision;
    });
    time_.RunFor(kSecond);
    return head.published > 0 ? std::optional(head) : std::nullopt;
  }

  absl::StatusOr<StoredPlan> Load(const PlanHead& head, PlanParts parts) {
    absl::StatusOr<StoredPlan> loaded;
    LoadPlan(store_, environment_, head, parts, [&](auto stored) { loaded = stored; });
    time_.RunFor(kSecond);
    return loaded;
  }

  bool Holds(const Condition& guard) { return database_.Apply({{guard}})->succeeded; }

  PlannerParts own_;
  runtime::VirtualTime time_;
  runtime::VirtualEnvironment environment_{time_};
  MemoryDatabase database_;
  MemoryStore store_{environment_, database_};
  PlanFollower follower_{store_, environment_, PlanParts::kWhole, [] {}};
};

TEST_F(PlanLogTest, KeepsAPlanLargerThanATransaction) {
  std::string text;
  while (text.size() < 3 * kMaxTxnBytes) text += fmt::format("{:x}", environment_.Random());
  const plan::Plan plan = PlanOf(10, text);
  own_ = {{.queries = {{"q", 1, text}}}, text};
  const PlanHead head = Put(plan, {}).value();
  EXPECT_TRUE(wire::Encode(*Load(head, PlanParts::kWhole).value().plan) == wire::Encode(plan));

  plan::Plan shared;
  PlannerParts own;
  LoadPlannerParts(store_, head, [&](auto read) { EXPECT_TRUE(read.value()(shared, own).ok()); });
  time_.RunFor(kSecond);
  EXPECT_EQ(shared.program.secret, 7);
  EXPECT_TRUE(own.state == text);
  EXPECT_TRUE(FormatCatalog(own.catalog) == FormatCatalog(own_.catalog));
}

TEST_F(PlanLogTest, ATableIsWrittenOnceAndKeptWhileAnyPlanHasIt) {
  const auto with_table = [](Window from, const std::string& csv) {
    plan::Plan plan = PlanOf(from);
    plan.queries[0].split.tables = {query::ParseTable("t.csv", csv, {"n"}).value().table};
    return plan;
  };
  const auto rows_in = [&](const PlanHead& head) -> int64_t {
    const absl::StatusOr<StoredPlan> loaded = Load(head, PlanParts::kWhole);
    return loaded.ok() ? int64_t{loaded->plan->queries[0].split.tables[0]->size()} : -1;
  };
  const auto keep_from = [&](const PlanHead& head) {
    ASSERT_TRUE(database_.Apply({.then = DeleteTablesBefore(head.sequence, head.tables)}).ok());
  };
  std::string large = "n,noise\n";
  for (int i = 0; i < 4'000; ++i) {
    large += fmt::format("{},", i);
    for (int word = 0; word < 50; ++word) large += fmt::format("{:x}", environment_.Random());
    large += '\n';
  }
  const PlanHead first = Put(with_table(10, large), {}).value();
  const PlanHead second = Put(with_table(20, large), first).value();
  const PlanHead other = Put(with_table(30, "n\n1\n"), second).value();
  const PlanHead back = Put(with_table(40, large), other).value();
  EXPECT_GT(first.tables.begin()->second.chunks, 1);
  EXPECT_EQ(second.tables.begin()->second.prefix, first.tables.begin()->second.prefix);

  keep_from(second);
  EXPECT_EQ(rows_in(second), 4'000);
  keep_from(other);
  EXPECT_EQ(rows_in(second), -1);
  EXPECT_EQ(rows_in(other), 1);
  keep_from(back);
  EXPECT_EQ(rows_in(other), -1);
  EXPECT_EQ(rows_in(back), 4'000);
  EXPECT_TRUE(Load(other, PlanParts::kProgram).ok());
}

TEST_F(PlanLogTest, TheTablesThatWereDroppedLastAreKeptWithinACountAndASize) {
  std::vector<PlanHead> heads;
  for (int i = 0; i < 300; ++i) {
    plan::Plan plan = PlanOf(10);  // Each head replaces the one before.
    plan.queries[0].split.tables = {
        query::ParseTable("t.csv", fmt::format("n\n{}\n", i), {"n"}).value().table};
    heads.push_back((heads.empty() ? Put(plan, {}) : Put(plan, heads.back())).value());
  }
  const auto keys = [&](const KeyRange& range) {
    return database_.Apply({.then = {Get(range)}})->entries[0];
  };
  const PlanHead last = ParsePlanHead(keys(PlanHeads()).at(0)).value();
  const auto left_within = [&](int64_t bytes) {
    for (const Operation& one :
         DeleteTablesBefore(last.sequence, last.tables, last.former_tables, bytes))
      EXPECT_TRUE(database_.Apply({.then = {one}}).ok());
    return keys(PrefixRange("tables/"));
  };
  EXPECT_EQ(left_within(1 << 20).size(), 1 + 256);
  const TablePlace& dropped_last = heads[298].tables.begin()->second;
  const std::vector<Entry> left = left_within(dropped_last.bytes);
  ASSERT_EQ(left.size(), 2);
  EXPECT_TRUE(left[0].key.starts_with(dropped_last.prefix));
}

TEST_F(PlanLogTest, ANodeWithThePlanBeforeReadsOnlyASmallPatch) {
  std::string text;
  while (text.size() < kPlanChunkBytes) text += fmt::format("{:x}", environment_.Random());
  const plan::Plan first = PlanOf(10, text);
  const plan::Plan second = PlanOf(20, text.insert(text.size() / 2, "changed"));
  const PlanHead first_head = Put(first, {}).value();
  const PlanHead head = Put(second, first_head, &first).value();
  const auto load_after = [&](const std::shared_ptr<const PlanBytes>& earlier) {
    absl::StatusOr<StoredPlan> loaded;
    LoadPlanAfter(earlier, store_, environment_, head, PlanParts::kWhole,
                  [&](auto stored) { loaded = stored; });
    time_.RunFor(kSecond);
    return loaded.ok() && wire::Encode(*loaded->plan) == wire::Encode(second);
  };
  const auto earlier = Load(first_head, PlanParts::kWhole).value().bytes;
  EXPECT_TRUE(load_after(std::make_shared<PlanBytes>(PlanBytes{earlier->program, "another"})));

  const auto patches = database_.Apply({.then = {Get(PrefixRange(head.body + "patch/"))}});
  ASSERT_EQ(patches->entries[0].size(), 2);
  for (const Entry& patch : patches->entries[0]) EXPECT_LT(patch.value.size(), 1'000);
  ASSERT_TRUE(database_.Apply({.then = {Delete(PrefixRange(head.body + "runs/"))}}).ok());
  EXPECT_TRUE(load_after(earlier));
  EXPECT_FALSE(load_after(nullptr));
}

TEST_F(PlanLogTest, ASwitchLoadsOnlyTheProgram) {
  const auto stored = Load(Put(PlanOf(10), {}).value(), PlanParts::kProgram);
  EXPECT_EQ(stored.value().plan->from, 10);
  EXPECT_EQ(stored->plan->program.secret, 7);
  EXPECT_TRUE(stored->plan->queries.empty());
}

TEST_F(PlanLogTest, RefusesAChangeToAPlanThatIsNotTheLatest) {
  const auto first = Put(PlanOf(10), {});
  EXPECT_FALSE(Put(PlanOf(11), {}));
  EXPECT_TRUE(Put(PlanOf(12), first));
  EXPECT_FALSE(Put(PlanOf(13), first));
}

TEST_F(PlanLogTest, RefusesAChangeToAWindowWithAResult) {
  const auto first = Put(PlanOf(10), {});
  ASSERT_TRUE(database_.Apply({.then = {store::Put(kResults.Key(12, "q"), "")}}).ok());
  EXPECT_FALSE(Put(PlanOf(11), first));
  EXPECT_FALSE(Put(PlanOf(12), first));
  EXPECT_TRUE(Put(PlanOf(13), first));
}

TEST_F(PlanLogTest, RefusesAChangeToAWindowWithANotice) {
  const auto first = Put(PlanOf(10), {});
  ASSERT_TRUE(database_.Apply({.then = {PutNotice({12, "q", "{}"}, 1).value()}}).ok());
  EXPECT_FALSE(Put(PlanOf(12), first));
  EXPECT_TRUE(Put(PlanOf(13), first));
}

TEST_F(PlanLogTest, AGuardFailsOnlyOnAnUnseenPlanForItsWindow) {
  auto head = Put(PlanOf(10), {});
  follower_.Start();
  time_.RunFor(kSecond);
  const Condition before = follower_.Guard(11);
  const Condition after = follower_.Guard(12);
  head = Put(PlanOf(12, "second"), head);
  EXPECT_TRUE(Holds(before));
  EXPECT_FALSE(Holds(after));

  const Condition replaced = follower_.Guard(12);
  EXPECT_TRUE(Holds(replaced));
  Put(PlanOf(12, "third"), head);
  EXPECT_FALSE(Holds(replaced));
  EXPECT_EQ(follower_.At(12)->queries[0].labels.at("text"), "third");
}

TEST_F(PlanLogTest, AGuardFailsOnceTheUnseenPlanHasBeenDeletedToo) {
  auto head = Put(PlanOf(10), {});
  follower_.Start();
  time_.RunFor(kSecond);
  const Condition stale = follower_.Guard(13);
  head = Put(PlanOf(12, "second"), head);
  Put(PlanOf(20, "third"), head);
  ASSERT_TRUE(database_.Apply({.then = {Delete({PlanHeads().first, PlanHeadKey(20)})}}).ok());
  EXPECT_FALSE(Holds(stale));
}

TEST_F(PlanLogTest, AFollowerLoadsOldPlansOnDemandAndOutlivesCompaction) {
  std::optional<PlanHead> head;
  for (Window from = 10; from < 20; ++from) head = Put(PlanOf(from), head);
  follower_.Start();
  time_.RunFor(kSecond);
  EXPECT_EQ(follower_.At(25)->from, 19);
  EXPECT_EQ(follower_.At(9), nullptr);
  EXPECT_EQ(follower_.At(11), nullptr);
  time_.RunFor(kSecond);
  EXPECT_EQ(follower_.At(11)->from, 11);

  runtime::VirtualEnvironment other(time_);
  MemoryStore other_store(other, database_);
  environment_.Pause();
  Publish(other_store, PreparePlan(PlanOf(30), {}, &*head, 1), [](auto) {});
  time_.RunFor(kSecond);
  ASSERT_TRUE(database_.Apply({.then = {store::Put("other", "")}}).ok());
  ASSERT_TRUE(database_.Compact(database_.revision()).ok());
  environment_.Resume();
  time_.RunFor(kSecond);
  EXPECT_EQ(follower_.At(30)->from, 30);
}

TEST(CatalogTest, KeepsScheduledDrainsAndWhereASiteCameFrom) {
  const Catalog catalog{.drains = {{"a", 0, 4}, {"a", 9}, {"b"}},
                        .members = {{.switches = {{"h:1", {{0}}, true}, {"h:2", {{7}}, false}}}}};
  const Catalog read = ParseCatalog(FormatCatalog(catalog)).value();
  EXPECT_EQ(read.drains, catalog.drains);
  EXPECT_EQ(read.members.value().switches, catalog.members->switches);
}

// Written by release 0.1.0. Every later release must read these bytes; never edit them.
TEST(CatalogTest, ReadsFormatOne) {
  const auto catalog =
      ParseCatalog(R"({"drained":["ams-1"],"format":1,"last_versions":{"gone":4,"q":2},"queries":[)"
                   R"({"first_window":10,"last_window":9223372036854775807,"name":"q",)"
                   R"("text":"query q { packets | reduce n = count() }","version":2}]})");
  const Catalog expected{{{"q", 2, "query q { packets | reduce n = count() }", 10, kNever}},
                         {{"gone", 4}, {"q", 2}},
                         {{"ams-1"}}};
  EXPECT_EQ(FormatCatalog(catalog.value()), FormatCatalog(expected));

  const auto head = ParsePlanHead(
      {.value = R"({"body":"plans/body/00000000000000000003-00000000000000ff/","catalog_bytes":3,)"
                R"("format":1,"from":10,"layout":1,"program_bytes":1,"queries_bytes":2,)"
                R"("sequence":3})"});
  EXPECT_EQ(head.value().from, 10);
  EXPECT_EQ(head->sequence, 3);
  EXPECT_EQ(head->catalog_bytes, 3);
  EXPECT_EQ(head->state_layout, 1);
}

TEST(CatalogTest, RefusesANewerFormatAndDamage) {
  EXPECT_THAT(ParseCatalog(R"({"format":2})").status().ToString(), HasSubstr("upgrade this node"));
  EXPECT_TRUE(absl::IsDataLoss(ParseCatalog(R"({"format":1,"queries":)").status()));
}

TEST(CatalogTest, AFloatIsDamage) {
  for (const char* text :
       {R"({"format":1e65,"queries":[],"drained":[],"last_versions":{}})",
        R"({"format":1,"queries":[],"drained":[],"last_versions":{"q":1e65}})"}) {
    EXPECT_TRUE(absl::IsDataLoss(ParseCatalog(text).status())) << text;
  }
}

}  // namespace
}  // namespace needlepoint::store
