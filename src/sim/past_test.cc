// What `every`, `previous` and `earlier` give across changes and faults, on whole clusters.
#include "base/known_bug.h"
#include "delivery/log.h"
#include "sim/test_past.h"
#include "store/keys.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;

std::multiset<std::string> EventsIn(World& world, const char* field = "event") {
  const auto stored =
      world.database().Apply({.then = {store::Get(delivery::kEventLog.keys.From(0))}});
  std::multiset<std::string> events;
  for (const store::Entry& entry : stored->entries[0]) {
    const delivery::Record record = delivery::kEventLog.Decode(entry).value();
    for (const std::string& line : record.lines) events.insert(json::parse(line).value(field, ""));
  }
  return events;
}

TEST_F(PastTest, ALongPreviousIsTheEarlierResultAcrossDrains) {
  Send(1, 0, 30);
  Start(
      "query now every 12s { packets | reduce n = count() }"
      "query q every 12s { let x = packets | reduce n = count(); previous(x) }");
  RunInto(8);
  Submit({.drain = {"s0"}});
  RunInto(16);
  Submit({.undrain = {"s0"}});
  RunInto(30);
  auto now = Results("now");
  auto before = Results();
  EXPECT_EQ(now[15]["rows"][0]["n"], 8);
  for (Window w = 7; w < 28; w += 4) {
    EXPECT_EQ(before[w]["status"], "exact") << w;
    EXPECT_EQ(before[w]["rows"], now[w - 4]["rows"]) << w;
  }
}

TEST_F(PastTest, ResultsCoverEachWindowOnceAcrossChangesOfEvery) {
  const auto every = [](int seconds) {
    return fmt::format("query q every {}s {{ packets | reduce n = count() }}", seconds);
  };
  Send(1, 0, 80);
  Start(every(15));
  for (const auto& [at, seconds] :
       std::map<Window, int>{{6, 3}, {16, 15}, {26, 9}, {27, 12}, {55, 6}}) {
    RunInto(at);
    Replace(every(seconds));
  }
  RunInto(70);
  int64_t counted = 0;
  const auto results = Results();
  for (const auto& [window, result] : results) {
    counted += result.at("rows").at(0).at("n").get<int64_t>();
    ASSERT_EQ(counted, 3 * (window + 1)) << result;
  }
  EXPECT_EQ(results.rbegin()->second["version"], 6);
}

TEST_F(PastTest, TimeThatCapturesLackIsNotTakenAsEmpty) {
  Timeline& timeline = workload_.cluster.timeline;
  timeline.stretches = {{kFirstWindow, kFirstWindow + 3}, {kFirstWindow + 12, kNever}};
  timeline.lost = {{kFirstWindow + 4, kFirstWindow + 11}};
  Send(1, 12, 20);
  const std::string busy = "let busy = packets | reduce n = count() by ip.dst | filter n > 2;";
  Start("query q { " + busy + "busy | anti join earlier(busy, 18s, 15s) on ip.dst | map ip.dst }" +
        "query long every 6s { " + busy + "busy | anti join previous(busy) on ip.dst }");
  RunInto(20);
  EXPECT_EQ(Results()[13]["suspects"], Only("0.0.0.1"));
  for (const char* name : {"q", "long"}) {
    EXPECT_EQ(Results(name)[13]["status"], "degraded") << name;
    EXPECT_EQ(Results(name)[13]["rows"], json::array()) << name;
  }
}

TEST_F(PastTest, ANewcomerIsSuspectedAfterALongStop) {
  Send(1, 0, 60);
  Send(2, 55, 55);
  Start(kNewcomers);
  RunInto(4);
  for (const Role role : {Role::kSwitch, Role::kStream}) {
    for (const NodeId node : world_->Nodes(role)) world_->Kill(node);
  }
  RunInto(48);
  for (const Role role : {Role::kSwitch, Role::kStream}) {
    for (const NodeId node : world_->Nodes(role)) world_->Boot(node);
  }
  RunInto(58);
  json result = Results()[55];
  EXPECT_EQ(result["rows"], json::array());
  EXPECT_EQ(result["suspects"], Only("0.0.0.2")) << result;
  EXPECT_EQ(result["suspects_over_threshold"], true);
}

TEST_F(PastTest, ANewcomerIsSuspectedAfterAWindowWithTooManyRows) {
  for (uint32_t host = 1; host < 600; host += 2) Send(host, 2, 2);
  for (const uint32_t host : {2, 598}) Send(host, 6, 6);
  Start(
      "query q { let busy = packets | reduce n = count() by ip.dst | filter n > 2;"
      " busy | anti join earlier(busy, 1d, 3s) on ip.dst | map ip.dst }");
  RunInto(9);
  json result = Results()[6];
  EXPECT_EQ(result["suspects"].size(), 2) << result;
  EXPECT_EQ(result["suspects_over_threshold"], true);
  EXPECT_EQ(result["affected"][0]["reason"], "overflow");
}

TEST_F(PastTest, ASuccessorReadsMoreRowsOfAWindowThanASmallPartOfItsShare) {
  workload_.cluster.config.budget = 4'000;
  for (uint32_t host = 1; host < 400; host += 2) Send(host, 2, 2);
  for (const uint32_t host : {2, 398}) Send(host, 10, 10);
  Start(kNewcomers);
  RunInto(6);
  world_->Kill(Owner());
  RunInto(13);
  json result = Results()[10];
  EXPECT_EQ(result["status"], "exact") << result;
  EXPECT_EQ(result["rows"].size(), 2);
}

TEST_F(PastTest, KnownBugASuccessorIsExactAtOnceThoughThePastIsMoreThanItsShare) {
  workload_.cluster.config.budget = 1'000;
  for (uint32_t host = 1; host <= 50; ++host) Send(host, 0, 44);
  Send(99, 41, 41);
  Start(kNewcomers);
  RunInto(41);
  world_->Kill(Owner());
  RunInto(44);
  auto results = Results();
  ASSERT_EQ(results[39]["status"], "exact");
  EXPECT_EQ(results[41].value("suspects", results[41]["rows"]), Only("0.0.0.99"));
  KNOWN_BUG(EXPECT_EQ(results[41]["status"], "exact"));
}

TEST_F(PastTest, AKeyThatIsHeavyInOneLongWindowIsPinnedInTheNext) {
  workload_.cluster.config.limits.mirrors_per_second = 10;
  workload_.cluster.config.levers.replan = false;
  for (uint32_t host = 1; host <= 400; ++host) Send(host, 4, 11, 10);
  Start("query q every 12s { packets | reduce n = count() by ip.dst | filter n > 100 }");
  RunInto(13);
  auto results = Results();
  ASSERT_EQ(results[7]["status"], "degraded");
  EXPECT_EQ(results[11]["status"], "exact");
}

TEST_F(PastTest, AnOwnerThatLostTheRaceForAWindowTakesTheWinnersRows) {
  Send(1, 0, 20);
  Send(2, 15, 15);
  for (const Nanos lead : {0, 20, 100, 300}) {
    Start(kNewcomers);
    world_->time().RunUntil(StartOf(kFirstWindow + 5) - lead * kMillisecond);
    world_->Find(Owner())->environment->Pause();
    world_->conditions().cut_from_store.insert(Owner());
    RunInto(7);
    world_->Find(Owner())->environment->Resume();
    RunInto(10);
    world_->conditions().cut_from_store.clear();
    RunInto(18);
    EXPECT_EQ(world_->history().commits.back().node, Owner().index);
    EXPECT_EQ(Results()[15]["rows"], Only("0.0.0.2")) << Results()[15];
  }
}

TEST_F(PastTest, SumsOnTheStreamSideKeepTheirLowerBoundsWithoutASwitch) {
  Send(1, 0, 10, 5);
  Send(2, 0, 10, 5);
  const std::string hosts = "packets | reduce b = sum(ip.len) by ip.dst | filter b > 50";
  const std::map<std::string, std::string> bodies = {
      {"customers", "packets | lookup t on ip.dst | reduce all = sum(ip.len) by name"},
      {"hosts", hosts + " | reduce all = sum(b)"},
      {"mirrored", "packets | filter len(payload) < 9 | reduce all = sum(ip.len)"},
      {"past", "let x = " + hosts + "; earlier(x, 3s, 3s) | reduce all = sum(b)"}};
  std::vector<query::Query> queries;
  for (const auto& [name, body] : bodies)
    queries.push_back(query::CompileWithTable(body, "prefix,name\n0.0.0.0/24,a\n", name));
  Start(std::move(queries));
  world_->Kill({Role::kSwitch, 0});
  RunInto(9);
  for (const auto& [name, body] : bodies)
    EXPECT_EQ(Results(name)[6]["rows"][0]["all"], 2 * 2 * 5 * 40) << Results(name)[6];
}

TEST_F(PastTest, ALimitOfZeroMutesOnlyItsOwnKeys) {
  Send(1, 0, 10, 20);
  Send(0x101, 6, 6, 20);
  Start({query::CompileWithTable(
      "let ends = packets | filter tcp.flags == 1 | reduce ends = count() by ip.dst;"
      "packets | reduce n = count() by ip.dst | left join ends on ip.dst | lookup t on ip.dst"
      " | filter n - ends > most | map ip.dst",
      "prefix,most\n0.0.0.0/24,10\n0.0.1.0/24,0\n")});
  world_->Kill({Role::kSwitch, 0});
  RunInto(9);
  for (const Window window : {5, 6}) {
    json result = Results()[window];
    EXPECT_EQ(result["suspects"], Only("0.0.0.1")) << result;
    EXPECT_EQ(result["suspects_over_threshold"], true);
    EXPECT_EQ(result.contains("suspects_complete"), window == 5);
  }
}

TEST_F(PastTest, ALimitOfZeroMutesOnlyItsOwnKeysThoughItIsGroupedByAndDropped) {
  Send(1, 0, 10, 20);
  Send(0x101, 0, 10, 20);
  for (const auto& [key, suspect] : {std::pair("ip.dst", "0.0.0.1"), std::pair("name", "a")}) {
    Start({query::CompileWithTable(
        fmt::format("let ends = packets | filter tcp.flags == 1 | lookup t on ip.dst"
                    " | reduce ends = count() by {0};"
                    "packets | lookup t on ip.dst | reduce n = count() by {0}, most"
                    " | left join ends on {0} | filter n - ends > most | map {0}",
                    key),
        "prefix,name,most\n0.0.0.0/24,a,10\n0.0.1.0/24,b,0\n0.0.2.0/24,b,10\n")});
    world_->Kill({Role::kSwitch, 0});
    RunInto(8);
    json result = Results()[5];
    EXPECT_EQ(result["suspects"], json::array({{{key, suspect}}})) << result;
    EXPECT_EQ(result["suspects_over_threshold"], true);
  }
}

TEST_F(PastTest, ANewVersionGoesOnWithThePastIfItKeepsTheSameRows) {
  const auto version = [](int kept_over, int shown_over, const std::string& prefix) {
    return query::CompileWithTable(
        fmt::format("let x = packets | filter ip.dst in t | reduce n = count() | filter n > {};"
                    "earlier(x, 1h, 3s) | reduce all = sum(n) | filter all > {}",
                    kept_over, shown_over),
        "prefix\n" + prefix + "\n");
  };
  Send(1, 0, 30);
  Start({version(1, 0, "0.0.0.0/24")});
  Submit({.level = 2});
  query::Query relabelled = version(1, 0, "0.0.0.0/24");
  relabelled.labels = {{"team", "noc"}};
  Window now = 1;
  for (const query::Query& next : {relabelled, version(1, 0, "0.0.0.0/16"),
                                   version(1, 1, "0.0.0.0/16"), version(2, 1, "0.0.0.0/16")}) {
    RunInto(now += 4);
    Submit(
        {.changes = {{.name = "q", .query = next, .token_labels = std::set<std::string>{"desk"}}}});
    if (now == 13) world_->Kill(Owner());
  }
  RunInto(25);
  std::optional<Window> fresh_from;
  for (auto& [window, result] : Results()) {
    if (result["version"] == 5 && !fresh_from) fresh_from = window;
    EXPECT_EQ(result["status"], "exact") << result;
    const int64_t all = result["rows"].empty() ? 0 : result["rows"][0]["all"].get<int64_t>();
    EXPECT_EQ(all, 3 * (window - fresh_from.value_or(0))) << result;
  }
  EXPECT_TRUE(fresh_from);
}

// The rows of either version are kept under the last window that reads them.
TEST_F(PastTest, ABacklogIsCommittedThoughAnEditInItShortensThePast) {
  const auto version = [](int seconds) {
    return fmt::format(
        "query q {{ let x = packets | reduce n = count() | filter n > 1; earlier(x, {}s, 3s) | "
        "reduce all = "
        "sum(n) }}",
        seconds);
  };
  Send(1, 0, 20);
  Start(version(9));
  Replace(version(6));
  world_->time().RunFor(kSecond * 9 / 10);
  ++world_->conditions().store_down;
  RunInto(7);
  --world_->conditions().store_down;
  RunInto(12);
  EXPECT_EQ(Results().size(), 12);
  EXPECT_EQ(Results().rbegin()->second["version"], 2);
}

TEST_F(PastTest, ThePastOutlastsEditsOfATablesUnusedColumns) {
  const auto version = [](const char* table) {
    return query::CompileWithTable(
        "let x = packets | reduce n = count() by ip.dst | lookup t on ip.dst | filter n > least;"
        "earlier(x, 1h, 3s) | reduce all = sum(n)",
        table);
  };
  Send(1, 0, 20);
  Start({version("prefix,least,note\n0.0.0.0/8,1,\n")});
  Submit({.level = 2});
  Window now = 1;
  for (const char* table : {"prefix,least,note\n0.0.0.0/8,1,call first\n",
                            "prefix,note,vlan,least\n0.0.0.0/8,call first,7,1\n"}) {
    RunInto(now += 4);
    Submit({.changes = {{"q", version(table)}}});
  }
  RunInto(17);
  EXPECT_EQ(Results()[15]["version"], 3);
  EXPECT_EQ(Results()[15]["rows"][0]["all"], 3 * 15);
}

TEST_F(PastTest, ThePastOutlastsAnyOrderOfItsTablesColumns) {
  const auto version = [](const char* table) {
    return query::CompileWithTable(
        "let x = packets | reduce n = count() by ip.dst | lookup t on ip.dst | filter n > 1;"
        "earlier(x, 1h, 3s) | reduce all = sum(n) by customer, region, tier",
        table);
  };
  const char* const first = "prefix,customer,region,tier\n0.0.0.0/8,acme,west,7\n";
  Send(1, 0, 20);
  workload_.level = 2;
  Start({version(first)});
  Window now = 1;
  for (const char* table : {"prefix,region,tier,customer\n0.0.0.0/8,west,7,acme\n",
                            "prefix,tier,region,customer\n0.0.0.0/8,7,west,acme\n", first}) {
    RunInto(now += 4);
    Submit({.changes = {{"q", version(table)}}});
    if (now == 9) world_->Kill(Owner());
  }
  RunInto(20);
  auto results = Results();
  ASSERT_EQ(results[18]["version"], 4);
  for (Window w = 1; w <= 18; ++w) {
    const json row = {{"customer", "acme"}, {"region", "west"}, {"tier", 7}, {"all", 3 * w}};
    EXPECT_EQ(results[w]["status"], "exact");
    EXPECT_EQ(results[w]["rows"], json::array({row}));
  }
}

TEST_F(PastTest, ThePastOutlastsARowThatTurnsAColumnOfNumbersIntoText) {
  const auto version = [](const std::string& row) {
    return query::CompileWithTable(
        "let x = packets | left lookup t on ip.dst | reduce n = count() by customer | filter n > 1;"
        "let usual = earlier(x, 1h, 3s) | reduce all = sum(n) by customer;"
        "x | left join usual on customer",
        "prefix,customer\n0.0.0.0/8,1001\n" + row);
  };
  Send(1, 0, 16);
  workload_.level = 3;
  Start({version("")});
  Window now = 1;
  for (const char* row : {"10.0.0.0/8,0420\n", ""}) {
    RunInto(now += 4);
    Submit({.changes = {{"q", version(row)}}});
  }
  RunInto(16);
  auto results = Results();
  ASSERT_EQ(results[9]["rows"][0]["customer"], "1001");
  ASSERT_EQ(results[14]["rows"][0]["customer"], 1001);
  for (Window w = 1; w <= 14; ++w) {
    EXPECT_EQ(results[w]["status"], "exact");
    EXPECT_EQ(results[w]["rows"][0]["all"], 3 * w);
  }
}

TEST_F(PastTest, AScheduledVersionCountsNoPacketBeforeItsWindow) {
  Start("query q every 12s { packets | reduce n = count() }");
  Submit({.changes = {{"q", query::CompileText("query q every 12s { packets | reduce m = count() }")
                                .front()}},
          .window = kFirstWindow + 11});
  RunInto(18);
  EXPECT_EQ(Results()[11]["version"], 1);
  EXPECT_EQ(Results()[15]["version"], 2);
}

TEST_F(PastTest, ALongQueryIsRefusedIfTheReplayWouldCutOneOfItsWindowsShort) {
  workload_.cluster.timeline.stretches = {{kFirstWindow, kFirstWindow + 9},
                                          {kFirstWindow + 40, kNever}};
  Start("query short { packets | reduce n = count() }");
  Replace("query q every 12s { packets | reduce n = count() }");
  RunInto(2);
  EXPECT_EQ(Planner().latest().Cached()->plan->queries.size(), 1);
  Replace("query q every 15s { packets | reduce n = count() }");
  RunInto(3);
  EXPECT_EQ(Planner().latest().Cached()->plan->queries.size(), 2);
}

TEST_F(PastTest, ALongTableGrowsThoughItsQueryUsesPrevious) {
  for (uint32_t host = 0; host < 3'000; ++host) Send(host, 0, 47);
  Start(
      "query q every 24s { let x = packets | reduce n = count() by ip.dst;"
      " previous(x) | reduce all = sum(n) }");
  Submit({.level = 2});
  const auto cells = [this] {
    return Planner().latest().Cached()->plan->program.tables.at(0).regions.at(0).cells;
  };
  const int64_t at_first = cells();
  RunInto(49);
  EXPECT_GT(cells(), at_first);
  auto results = Results();
  for (Window w = 15; w < 48; w += 8) {
    EXPECT_EQ(results[w]["status"], "exact") << results[w];
    EXPECT_EQ(results[w]["rows"][0]["all"], 3'000 * 3 * 8);
  }
}

TEST_F(PastTest, ANewcomerIsSuspectedThoughItNeedsARestartedSwitchAndASteadyHostIsNot) {
  Send(1, 5, 5, 10);
  Send(2, 0, 8, 10);
  Send(3, 0, 8, 10);
  for (MemoryPacket& packet : std::span(workload_.packets).last(9 * 30)) packet.switch_index = 0;
  Start(
      "query q { let x = packets | reduce n = count() by ip.dst | filter n > 25;"
      " x | anti join previous(x) on ip.dst | map ip.dst }");
  RunInto(4);
  world_->Kill({Role::kSwitch, 0});
  world_->Boot({Role::kSwitch, 0});
  RunInto(8);
  EXPECT_EQ(Results().at(5).at("suspects"), Only("0.0.0.1"));
}

// The switches hold the same for it as for the steady host above.
TEST_F(PastTest, KnownBugANewcomerThatOnlyARestartedSwitchSeesIsSuspected) {
  Send(3, 5, 8, 10);
  for (MemoryPacket& packet : workload_.packets) packet.switch_index = 0;
  Start(
      "query q { let x = packets | reduce n = count() by ip.dst | filter n > 25;"
      " x | anti join previous(x) on ip.dst | map ip.dst }");
  RunInto(4);
  world_->Kill({Role::kSwitch, 0});
  world_->Boot({Role::kSwitch, 0});
  RunInto(8);
  const json suspects = Results().at(5).at("suspects");
  KNOWN_BUG(EXPECT_EQ(suspects, Only("0.0.0.3")));
}

TEST_F(PastTest, AnAlertLastsAcrossAChangeToALongerWindow) {
  Send(1, 0, 30);
  Start("query q { packets | reduce n = count() by ip.dst | filter n > 2 }");
  Replace("query q every 30s { packets | reduce n = count() by ip.dst | filter n > 2 }");
  RunInto(24);
  EXPECT_EQ(Results()[19]["version"], 2);
  const std::multiset<std::string> events = EventsIn(*world_);
  EXPECT_EQ(events.count("start"), 1);
  EXPECT_EQ(events.count("end"), 0);
}

TEST_F(PastTest, ARemovalThatIsCalledOffCostsNoResultAndEndsNoAlert) {
  Send(1, 0, 30);
  for (const char* last_step : {"x", "x | join previous(x) on ip.dst"}) {
    for (const Window due : {17, 18}) {
      const std::string text =
          fmt::format("query q every 18s {{ let x = packets | distinct ip.dst; {} }}", last_step);
      SCOPED_TRACE(fmt::format("{} from {}", text, due));
      Start(text);
      RunInto(12);
      Submit({.changes = {{"q"}}, .window = kFirstWindow + due});
      RunInto(13);
      Replace(text);
      RunInto(31);
      auto results = Results();
      for (const Window w : {11, 17, 23, 29}) EXPECT_EQ(results[w]["rows"], Only("0.0.0.1")) << w;
      EXPECT_EQ(EventsIn(*world_).count("end"), 0);
    }
  }
}

TEST_F(PastTest, ARemovalThatIsCalledOffAtALongWindowsStartEndsNoAlert) {
  const auto version = [](int least) {
    return query::CompileText(fmt::format(
        "query q every 18s {{ packets | reduce n = count() by ip.dst | filter n > {} }}", least));
  };
  Send(1, 0, 30);
  Start(version(1));
  RunInto(7);
  Submit({.changes = {{"q"}}, .window = kFirstWindow + 15});
  RunInto(10);
  Submit({.changes = {{"q", version(2).front()}}, .window = kFirstWindow + 12});
  RunInto(20);
  ASSERT_EQ(Results()[17]["version"], 2);
  const std::multiset<std::string> events = EventsIn(*world_);
  EXPECT_EQ(events.count("start"), 1);
  EXPECT_EQ(events.count("end"), 0);
}

TEST_F(PastTest, AResultIsSampledForAsLongAsItsPastIs) {
  Send(1, 0, 30);
  Send(2, 12, 12, /*packets=*/1'000);
  workload_.level = 3;
  workload_.cluster.config.sampled_one_in["s0"] = 2;
  Start(
      "query q { let busy = packets | reduce n = count() by ip.dst | filter n > 1500;"
      " busy | anti join earlier(busy, 24s, 3s) on ip.dst }");
  RunInto(8);
  Submit({.drain = {"s0"}});
  RunInto(24);
  auto results = Results();
  EXPECT_EQ(results[12]["rows"].size(), 1);
  EXPECT_EQ(results[12]["status"], "degraded");
  EXPECT_TRUE(results[12].contains("sampled"));
  EXPECT_EQ(results[22]["status"], "exact");
}

TEST_F(PastTest, ADrainThatOnlyPreviousReadsClearsNoAlert) {
  Send(1, 0, 30);
  workload_.level = 3;
  Start(
      "query q every 18s { let x = packets | reduce n = count() by ip.dst | filter n > 17;"
      " previous(x) }");
  RunInto(12);
  Submit({.drain = {"s0"}});
  RunInto(14);
  Submit({.undrain = {"s0"}});
  RunInto(26);
  const std::multiset<std::string> reasons = EventsIn(*world_, "reason");
  ASSERT_EQ(EventsIn(*world_).count("end"), 1);
  EXPECT_EQ(reasons.count("cleared"), 0);
  EXPECT_EQ(reasons.count("switch_drained"), 1);
  EXPECT_FALSE(Results().at(23).contains("back_from_drain"));
}

TEST_F(PastTest, ADrainThatOnlyPreviousReadsStartsNoCertainAlert) {
  Send(1, 0, 30);
  workload_.level = 3;
  Start(
      "query q every 18s { let x = packets | reduce n = count() by switch;"
      " let p = previous(x) | map switch, old = n; x | join p on switch | filter n > old }");
  RunInto(12);
  Submit({.drain = {"s0"}});
  RunInto(14);
  Submit({.undrain = {"s0"}});
  RunInto(26);
  EXPECT_EQ(EventsIn(*world_, "certainty"), std::multiset<std::string>{"suspected"});
}

TEST_F(PastTest, AJumpAtAnotherSwitchIsCertainAsADrainEnds) {
  Send(1, 0, 12);
  Send(2, 7, 7, 5);
  workload_.level = 3;
  Start(
      "query q { let x = packets | reduce n = count() by switch;"
      " let p = previous(x) | map switch, old = n; x | left join p on switch | filter n > old + 3 "
      "}");
  Submit({.drain = {"s0"}});
  Submit({.undrain = {"s0"}, .window = kFirstWindow + 7});
  RunInto(8);
  ASSERT_EQ(Results().at(7).at("rows").size(), 3);
  EXPECT_EQ(Results().at(7).at("back_from_drain"), json::array({"s0"}));
  EXPECT_EQ(EventsIn(*world_, "certainty").count("certain"), 2);
  EXPECT_EQ(EventsIn(*world_, "certainty").count("suspected"), 1);
}

TEST_F(PastTest, EarlierKnowsItsDrainsAfterAFailover) {
  Send(1, 0, 30);
  workload_.level = 3;
  const auto query = [](const char* name, const char* rest) {
    return fmt::format(
        "query {} {{ let x = packets | reduce n = count() by ip.dst | filter n > 2;"
        " let past = earlier(x, 15s, 6s); {} }}",
        name, rest);
  };
  Start(query("fresh", "x | anti join past on ip.dst") +
        query("sum",
              "let u = past | reduce all = sum(n) by ip.dst;"
              " x | left join u on ip.dst | filter n > all") +
        query("again", "past | reduce most = max(n) by ip.dst"));
  Submit({.drain = {"s0"}, .window = kFirstWindow + 8});
  RunInto(9);
  Submit({.undrain = {"s0"}, .window = kFirstWindow + 16});
  RunInto(13);
  for (const uint32_t node : {0, 1}) {
    world_->Kill({Role::kStream, node});
    world_->Boot({Role::kStream, node});
  }
  RunInto(26);
  const auto windows_with = [&](const char* name, const char* field) {
    std::vector<Window> windows;
    for (const auto& [window, result] : Results(name)) {
      if (window >= 15 && result.contains(field)) windows.push_back(window);
    }
    return windows;
  };
  EXPECT_EQ(windows_with("fresh", "back_from_drain"), (std::vector<Window>{16, 17}));
  EXPECT_EQ(windows_with("sum", "back_from_drain"), (std::vector<Window>{16, 17, 18, 19, 20}));
  EXPECT_EQ(windows_with("again", "drained_earlier"), (std::vector<Window>{15, 16, 17}));
  EXPECT_TRUE(windows_with("again", "back_from_drain").empty());
  EXPECT_EQ(Results("fresh").at(16).at("rows").size(), 1);
  EXPECT_EQ(EventsIn(*world_, "reason").count("switch_drained"), 1);
  EXPECT_EQ(EventsIn(*world_, "reason").count("no_longer_suspected"), 2);
}

TEST_F(PastTest, UnmatchedRowsAreNotNewOnceTheirColumnHoldsNumbers) {
  const auto version = [](const std::string& name) {
    return query::CompileWithTable(
        "let x = packets | left lookup t on ip.dst | reduce n = count() by customer | filter n > 1;"
        "x | anti join earlier(x, 1h, 3s) on customer",
        "prefix,customer\n10.0.0.0/8," + name + "\n");
  };
  Send(1, 0, 12);
  Send(0x0a000001, 9, 9);
  workload_.level = 3;
  Start({version("0420")});
  RunInto(5);
  Submit({.changes = {{"q", version("420")}}});
  RunInto(8);
  ASSERT_EQ(Results()[7]["version"], 2);
  EXPECT_EQ(EventsIn(*world_, "certainty").count("certain"), 0);
  RunInto(12);
  EXPECT_EQ(Results()[9]["status"], "exact");
  EXPECT_EQ(Results()[9]["rows"], json::array({{{"customer", 420}, {"n", 3}}}));
  // That row's start and end are the only certain events.
  EXPECT_EQ(EventsIn(*world_, "certainty").count("certain"), 2);
}

TEST_F(PastTest, NorDoTheyMakeAJumpInAPastWithoutThatColumn) {
  const auto version = [](const std::string& name) {
    return query::CompileWithTable(
        "let x = packets | left lookup t on ip.dst | reduce n = count() by customer"
        " | filter n > 1 | map all = 1, n;"
        "let usual = earlier(x, 1h, 3s) | reduce most = max(n) by all;"
        "x | join usual on all | filter n > 2 * most",
        "prefix,customer\n10.0.0.0/8," + name + "\n");
  };
  Send(1, 0, 12, 20);
  Send(0x0a000001, 0, 12);
  workload_.level = 3;
  Start({version("0420")});
  RunInto(5);
  Submit({.changes = {{"q", version("420")}}});
  RunInto(10);
  ASSERT_EQ(Results()[7]["version"], 2);
  EXPECT_EQ(EventsIn(*world_, "certainty").count("certain"), 0);
}

TEST_F(PastTest, ATopHasNoMoreSuspectsThanRowsAfterARestart) {
  Send(1, 5, 5, 12);
  Send(2, 5, 5, 10);
  for (MemoryPacket& packet : std::span(workload_.packets).last(30)) packet.switch_index = 1;
  Start(
      "query q { let x = packets | reduce n = count() by ip.dst | filter n > 20;"
      " x | anti join previous(x) on ip.dst | top 1 by n }");
  RunInto(4);
  world_->Kill({Role::kSwitch, 0});
  world_->Boot({Role::kSwitch, 0});
  RunInto(8);
  EXPECT_EQ(Results().at(5).at("suspects").size(), 1);
}

TEST_F(PastTest, ARefusedVersionCallsOffNoRemoval) {
  Start("query q { packets | reduce n = count() }");
  Submit({.changes = {{"q"}}, .window = kFirstWindow + 8});
  RunInto(2);
  const auto next = query::CompileText(
      "query q every 4s { packets | reduce n = count() } query r { packets | reduce n = count() }");
  Submit({.changes = {{"q", next[0]}, {"r", next[1]}}});
  RunInto(12);
  EXPECT_EQ(Results().rbegin()->first, 7);
  EXPECT_TRUE(Results("r").contains(10));
}

TEST_F(PastTest, AChangeOfEveryCannotBeScheduledInsideALongWindow) {
  Start("query q every 30s { packets | reduce n = count() }");
  std::map<Window, std::string> conflicts;
  for (const Window window : {15, 20}) {
    Planner().Submit(
        {.id = std::to_string(window),
         .changes = {{"q", query::CompileBody("packets | reduce n = count()")}},
         .window = kFirstWindow + window},
        [&, window](const auto& answer) { conflicts[window] = answer.value().conflict; });
  }
  RunInto(4);
  EXPECT_TRUE(conflicts.at(15).ends_with(std::to_string(kFirstWindow + 20))) << conflicts[15];
  EXPECT_EQ(conflicts.at(20), "");
}

TEST_F(PastTest, ThePastOutlastsAnEditThatIsCalledOffButNoChangeOfHands) {
  Start(kNewcomers);
  Submit({.level = 2});
  Window now = 1;
  query::Query next = query::CompileText(kNewcomers).front();
  const auto inherits = [&](std::map<std::string, std::string> labels, std::optional<Window> at) {
    RunInto(now += 3);
    next.labels = std::move(labels);
    Submit(
        {.changes = {{.name = "q", .query = next, .token_labels = std::set<std::string>{"desk"}}},
         .window = at});
    RunInto(++now);
    return Planner().latest().Cached()->plan->queries.back().past.has_value();
  };
  EXPECT_FALSE(inherits({{"customer", "bolt"}}, kFirstWindow + 50));
  EXPECT_TRUE(inherits({}, std::nullopt));
  EXPECT_FALSE(inherits({{"desk", "east"}}, std::nullopt));
}

TEST_F(PastTest, ACoarseLongQueryBecomesWholeWhenRoomIsFreed) {
  workload_.cluster.config.budget = 2'000;
  for (uint32_t host = 0; host < 500; ++host) Send(host, 0, 1, 5);
  std::string queries;
  control::Request removal;
  workload_.training = workload_.packets;
  Send(1, 2, 44, 2);
  for (int i = 0; i < 40; ++i) {
    queries +=
        fmt::format("query f{0} {{ packets | reduce n = count() by net.dst | filter n > {0} }}", i);
    removal.changes.push_back({fmt::format("f{}", i)});
  }
  Start(queries + "query q every 9s { packets | reduce n = count() by ip.dst | filter n > 12 }");
  const auto is_coarse = [this] {
    return control::FindQuery(*Planner().latest().Cached()->plan, "q")->coarse;
  };
  ASSERT_NE(control::FindQuery(*Planner().latest().Cached()->plan, "q"), nullptr);
  ASSERT_TRUE(is_coarse());
  Submit(removal);
  RunInto(45);
  EXPECT_FALSE(is_coarse());
  for (auto& [window, result] : Results()) EXPECT_FALSE(result.contains("suspects")) << window;
  EXPECT_EQ(Results()[41]["status"], "exact");
  EXPECT_EQ(Results()[41]["rows"].size(), 1);
}

TEST_F(PastTest, AVersionThatIsScheduledBeforeTheStartCountsNoEarlierPacket) {
  workload_.first_queries =
      query::CompileText("query q every 12s { packets | reduce n = count() }");
  workload_.cluster.timeline.stretches = {{kFirstWindow + 4, kNever}};
  world_.emplace(workload_, Dice(1), nullptr);
  const auto next = query::CompileText("query q every 12s { packets | reduce m = count() }");
  Submit({.changes = {{"q", next.front()}}, .window = kFirstWindow + 11});
  RunInto(18);
  EXPECT_EQ(Results()[11]["version"], 1);
  EXPECT_EQ(Results()[15]["version"], 2);
}

}  // namespace
}  // namespace needlepoint::sim
