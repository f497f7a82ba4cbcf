#include "traffic/scenario.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <set>

#include "base/file.h"
#include "base/source_path.h"
#include "capture/captures.h"
#include "packet/cut_fields.h"
#include "packet/test_files.h"
#include "traffic/kinds.h"
#include "traffic/random.h"
#include "traffic/scenario_files.h"
#include "traffic/test_scenario.h"

namespace needlepoint::traffic {
namespace {

using testing::HasSubstr;

// Every kind of attack in both IP versions, and a surge, within four windows.
std::string BusyScenario() {
  std::string text = R"(
    windows = 4
    training_windows = 1
    network = {switches = 3, packets_per_second = 20_000, rare_packets_per_second = 100, interleaved_flows = 50}
    surge = {start_window = 1, windows = 1, prefixes = 5, sites = 1}
  )";
  for (uint32_t kind = 0; kind < kKinds; ++kind) {
    for (const bool v6 : {false, true}) {
      text += fmt::format(
          "[[query]]\nname = 'q{0}_{1}'\nkind = '{2}'\nipv6 = {1}\nthreshold = 100\n"
          "[[attack]]\nquery = 'q{0}_{1}'\nstart_second = {3}\nseconds = 5\n",
          kind, v6, Describe(static_cast<Kind>(kind)).name, 0.37 * kind);
    }
  }
  return text;
}

struct Seen {
  Nanos time;
  std::array<uint32_t, kPacketWords> words;
  std::string payload;

  auto operator<=>(const Seen&) const = default;
};

Seen See(const PacketBatch& batch, uint32_t i) {
  Seen seen{batch.times[i], batch.packets[i].words, std::string(batch.Payload(i))};
  // A file keeps only the start of a payload, which must hold all of its DNS fields.
  if (!IsCut(Field::kDnsQryName, batch.packets[i], seen.payload) &&
      !IsCut(Field::kDnsQryType, batch.packets[i], seen.payload) &&
      !IsCut(Field::kDnsA, batch.packets[i], seen.payload)) {
    seen.words[kPresentWord] &= ~kCutPayload;
  }
  return seen;
}

std::vector<Seen> PacketsOf(const Traffic& traffic, uint32_t switch_index, Window window) {
  std::vector<Seen> packets;
  ForEachPacket(traffic, switch_index, window,
                [&](const PacketBatch& batch, uint32_t i) { packets.push_back(See(batch, i)); });
  return packets;
}

void ReadUntil(PacketSource& lane, Nanos until, std::vector<Seen>& packets) {
  const auto batch = std::make_unique<PacketBatch>();
  do {
    ASSERT_TRUE(lane.Read(until, *batch).ok());
    for (uint32_t i = 0; i < batch->size; ++i) packets.push_back(See(*batch, i));
  } while (batch->size > 0);
}

TEST(Scenario, ShippedFilesLoad) {
  int files = 0;
  for (const auto& file : std::filesystem::directory_iterator(SourcePath("scenarios"))) {
    if (file.path().extension() != ".toml") continue;
    const auto scenario = Scenario::Load(file);
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    EXPECT_GT(CountWindows((*scenario)->traffic().timeline), 0);
    ++files;
  }
  EXPECT_GE(files, 14);
}

TEST(Scenario, OpsIsTheStormWithTheOperatorsQueries) {
  const auto queries = [](std::string_view name) {
    return Must(query::Compile({Must(Scenario::Load(ShippedPath(name)))->Queries()}));
  };
  EXPECT_EQ(queries("small-ops").size(), queries("small-storm").size() + 14);
}

// Stored reference answers hold only while a scenario and a seed give the same packets.
TEST(Scenario, GivesThePacketsThatItAlwaysHasOnEveryCpu) {
  const Traffic traffic = ParseScenario(BusyScenario())->traffic();
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    uint64_t digest = 0;
    ForEachPacket(traffic, FirstWindow(traffic) + 1, [&](const PacketBatch& batch, uint32_t i) {
      digest =
          HashBytes(batch.Payload(i), HashWords(batch.packets[i].words, digest + batch.times[i]));
    });
    EXPECT_EQ(digest, 0x4d83d449c1621096) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Scenario, PacketsDoNotDependOnHowReadsAreCut) {
  const Traffic traffic = ParseScenario(BusyScenario())->traffic();
  const Nanos start = FirstWindow(traffic) * traffic.window_length;
  const Nanos end = start + 4 * traffic.window_length;
  std::vector<Seen> whole;
  ReadUntil(*Must(traffic.open(1))[0], end + kSecond, whole);
  ASSERT_TRUE(std::ranges::is_sorted(whole, {}, &Seen::time));
  EXPECT_GE(whole.front().time, start);
  EXPECT_LT(whole.back().time, end);

  Random random(1);
  const Lanes paced = Must(traffic.open(1));
  std::vector<Seen> pieces;
  for (Nanos now = start; now < end + kSecond; now += random.Below(200 * kMillisecond)) {
    ReadUntil(*paced[0], now, pieces);
    ASSERT_TRUE(pieces.empty() || pieces.back().time < now);
  }
  EXPECT_TRUE(pieces == whole);

  for (int trial = 0; trial < 10; ++trial) {
    const Nanos from = start + static_cast<Nanos>(random.Unit() * (end - start));
    const Lanes skipping = Must(traffic.open(1));
    std::vector<Seen> rest;
    ReadUntil(*skipping[0], std::max(start, from - kSecond), rest);
    rest.clear();
    skipping[0]->SkipTo(from);
    ReadUntil(*skipping[0], end, rest);
    const auto kept = std::ranges::lower_bound(whole, from, {}, &Seen::time);
    EXPECT_TRUE(std::equal(rest.begin(), rest.end(), kept, whole.end())) << from - start;
  }
}

TEST(Scenario, FirstWindowOnlyShiftsTimeAndSeedChangesAll) {
  const auto usual = ParseScenario(BusyScenario());
  const Window first = FirstWindow(usual->traffic());
  std::vector<Seen> expected = PacketsOf(usual->traffic(), 0, first + 1);
  EXPECT_FALSE(PacketsOf(ParseScenario(BusyScenario(), {.seed = 2})->traffic(), 0, first + 1) ==
               expected);

  const auto shifted = ParseScenario(BusyScenario(), {.first_window = first + 1'000});
  for (Seen& packet : expected) packet.time += 3'000 * kSecond;
  EXPECT_TRUE(PacketsOf(shifted->traffic(), 0, first + 1'001) == expected);
  EXPECT_EQ(shifted->AttacksIn(first + 1'001)[0].start,
            usual->AttacksIn(first + 1)[0].start + 3'000 * kSecond);
}

TEST(Scenario, RunsWithoutEnd) {
  const auto scenario = Must(Scenario::Load(ShippedPath("small-storm"), {.windows = kNever}));
  const Window late = FirstWindow(scenario->traffic()) + 10'000'000;
  EXPECT_GT(PacketsOf(scenario->traffic(), 0, late).size(), 10'000);
  EXPECT_EQ(scenario->ChangesAt(late).size(), 1);
  EXPECT_GE(scenario->AttacksIn(late).size(), 1);
}

TEST(Scenario, SampleHoldsPacketsOfTheLastTrainingWindow) {
  const auto scenario = ParseScenario("network.interleaved_flows = 100");
  const Traffic training = scenario->training();
  std::set<std::array<uint32_t, kPacketWords>> real;
  ForEachPacket(training, FirstWindow(scenario->traffic()) - 1,
                [&](const PacketBatch& batch, uint32_t i) { real.insert(batch.packets[i].words); });
  const TrafficSample sample = scenario->SampleTraining(30'000);
  double packets = 0;
  for (const auto& batch : sample.batches) {
    packets += batch->size;
    for (uint32_t i = 0; i < batch->size; ++i) ASSERT_TRUE(real.contains(batch->packets[i].words));
  }
  EXPECT_LE(packets, 30'000);
  EXPECT_NEAR(packets, sample.windows * 300'000, 600);
  EXPECT_EQ(scenario->SampleTraining(700'000).windows, 2);
  EXPECT_EQ(scenario->SampleTraining(7'000'000).windows, 3);
}

TEST(Scenario, MayHaveNoTraining) {
  const auto scenario = ParseScenario("training_windows = 0\nqueries.count = 16");
  EXPECT_TRUE(scenario->SampleTraining(1'000).batches.empty());
  EXPECT_EQ(CountWindows(scenario->training().timeline), 0);
  EXPECT_EQ(Must(query::Compile({scenario->Queries()})).size(), 16);
}

TEST(Scenario, WorksAtTheEdgesOfItsSettings) {
  for (const char* network :
       {"switches = 1, packets_per_second = 1",
        "switches = 300, destinations = 1000, sources = 1000",
        "customers = 1000, nested_customers = 100, destinations = 1000", "customers = 0, drift = 0",
        "customers = 20_000, nested_customers = 100, customer_prefixes = 180_000",
        "customers = 560, nested_customers = 100, customer_prefixes = 5_040",
        "customers = 2, nested_customers = 1, destinations = 20_000_000, rank_offset = 1",
        "rank_offset = 1e12, drift = 1, interleaved_flows = 1"}) {
    const auto scenario = ParseScenario(fmt::format(
        "network = {{{}}}\nqueries = {{count = 20, network_wide = 2, changes_per_minute = 60}}\n"
        "attacks = {{per_minute = 200, seconds = 2, max_multiple = 2}}\nsurge = {{start_window = "
        "1, windows = 1}}",
        network));
    EXPECT_EQ(Must(query::Compile({scenario->Queries()})).size(), 20) << network;
    double packets = 0;
    ForEachPacket(scenario->traffic(), FirstWindow(scenario->traffic()) + 1,
                  [&](const PacketBatch&, uint32_t) { ++packets; });
    EXPECT_GT(packets, 1.7 * scenario->PacketsPerWindow()) << network;
  }
}

TEST(Scenario, RefusesBadSettings) {
  const std::pair<const char*, const char*> cases[] = {
      {"[network]\nswiches = 3", "test.toml:2:1: unknown key `swiches`; did you mean `switches`?"},
      {"windws = 3", "did you mean"},
      {"network.switches = 0", "`switches` must be a whole number from 1 to 10000"},
      {"network.switches = 2.5", "must be a whole number"},
      {"network.drift = nan", "`drift` must be a number from 0 to 1"},
      {"network = 3", "write [network]"},
      {"[query]", "write [[query]]"},
      {"[network", "test.toml:1:"},
      {"[switch]\nstages = 0", "`stages`"},
      {"base = 'missing.toml'", "missing.toml"},
      {"queries.file = 'missing.npq'", "missing.npq"},
      {"surge.replace_seconds = 1", "`replace_seconds`"},
      {"[[query]]\nkind = 'syn_flod'", "did you mean `syn_flood`?"},
      {"[[query]]\nkind = 'syn_flood'\nname = 'a b'", "`name`"},
      {"[[query]]\nkind = 'syn_flood'\n[[query]]\nkind = 'syn_flood'", "a second query"},
      {"[[attack]]\nquery = 'x'", "must name a [[query]]"},
      {"[[query]]\nkind = 'syn_flood'\n[[attack]]\nquery = 'syn_flood'\nvictim = '::1'",
       "must be an IPv4 address"},
      {"network.nested_customers = 9", "at most half"},
      {"attacks.per_minute = 6", "need drawn queries"},
      {"queries.count = 9\nattacks.per_minute = 999", "would overlap"},
      {"[[query]]\nname = 'a'", "`kind` is missing"},
      {"[[limit]]\nkind = 'syn_flood'\n[[query]]\nkind = 'syn_flood'\n", "a second query"},
      {"network.customers = 0\n[[limit]]\nkind = 'syn_flood'", "needs `customers`"},
      {"network.customer_prefixes = 19", "from 2 to 9 times"},
      {"network.customer_prefixes = 91", "from 2 to 9 times"},
      {"attacks = {long_share = 0.5, ramp_share = 0.4}", "the rest are pulses"},
      {"surge.kind = 'port_scan'", "syn_flood or udp_amplification"},
      {"surge = {prefixes = 2, ipv6_share = 0.1}", "without a net"},
      {"surge.burst_seconds = 0.01", "at least 1/10 of a window"},
      {"surge.min_gap_seconds = 9", "exceeds `max_gap_seconds`"},
      {"training_windows = 0\nsurge.training_share = 0.1", "needs `training_windows`"},
      {"network.switches = 1\noutages.share = 0.1", "at most half of the switches"},
      {"outages = {share = 0.1, seconds = 1}", "a window or more"},
      {"slow_switches = {share = 0.1, delay_seconds = 3.5}", "at most a window late"},
      {"[[outage]]\nof = 'rack'", "`of` must be"},
      {"[[outage]]\nof = 'site'\nname = 'switch-1'", "`switch-1`, which is no site"},
      {"first_window = 9_000_000_000", "the first window must be"},
  };
  for (const auto& [text, message] : cases) {
    const absl::Status status = Scenario::Parse(text, "test.toml").status();
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << text;
    EXPECT_THAT(std::string(status.message()), HasSubstr(message));
  }
  EXPECT_FALSE(Scenario::Parse("", "test.toml", {.windows = 0}).ok());
}

using ScenarioFiles = TestWithFolder;

TEST_F(ScenarioFiles, BaseIsOverriddenKeyByKey) {
  Save("base.toml", "\xef\xbb\xbfwindows = 7\r\nstream.nodes = 5\r\n[network]\r\n\tswitches = 9");
  const auto scenario =
      Must(Scenario::Load(Save("a.toml", "base = 'base.toml'\nnetwork.sites = 3")));
  EXPECT_EQ(CountWindows(scenario->traffic().timeline), 7);
  EXPECT_EQ(scenario->traffic().topology.switches.size(), 9);
  EXPECT_EQ(scenario->config().sites.size(), 3);
  EXPECT_EQ(scenario->config().stream_nodes, 5);
  EXPECT_THAT(Scenario::Load(Save("loop.toml", "base = 'loop.toml'")).status().ToString(),
              HasSubstr("nest more than"));
}

TEST_F(ScenarioFiles, TablesLieBesideTheQueriesThatNameThem) {
  const std::string csv = "prefix,asn\n0.0.0.0/1,64500\n";
  std::filesystem::create_directories(folder_ / "base/lists");
  Save("base/lists/routes.csv", csv);
  Save("base/as.npq", R"(table routes from "lists/routes.csv" by prefix;
       query by_as { packets | lookup routes on net.src | reduce n = count() by asn })");
  Save("base/base.toml", "windows = 1\nqueries.file = 'as.npq'");
  const auto scenario = Must(Scenario::Load(Save("a.toml", "base = 'base/base.toml'")));
  EXPECT_EQ(Must(query::Compile({scenario->Queries()})).back().tables.size(), 1);
  ASSERT_EQ(WriteScenarioQueries(*scenario, folder_ / "out"), absl::OkStatus());
  EXPECT_EQ(Must(ReadFile(folder_ / "out/lists/routes.csv", 100)), csv);

  const auto with_table = [&](const std::string& path) {
    return Scenario::Load(
        Save("base/lists/b.toml",
             fmt::format(R"(queries.text = 'table t from "{}" by prefix;')", path)));
  };
  EXPECT_THAT(with_table("none.csv").status().ToString(), HasSubstr("none.csv"));
  EXPECT_THAT(WriteScenarioQueries(*Must(with_table("../lists/routes.csv")), folder_).ToString(),
              HasSubstr("would lie outside"));
}

TEST_F(ScenarioFiles, HoldExactlyWhatTheFeedGives) {
  const auto scenario = ParseScenario(BusyScenario());
  ASSERT_TRUE(WriteScenarioFiles(*scenario, folder_).ok());
  const Config config = Must(ParseConfig(Must(ReadFile(folder_ / "config.toml", 1 << 20)), ""));
  EXPECT_EQ(Must(query::ReadSources(folder_ / "queries.npq"))[0].text, scenario->Queries().text);
  for (const auto& [fed, name] :
       {std::pair(scenario->traffic(), "traces"), std::pair(scenario->training(), "train")}) {
    const Traffic read = Must(OpenCaptures(folder_ / name, config));
    EXPECT_EQ(read.topology.sites, fed.topology.sites);
    ASSERT_EQ(CountWindows(read.timeline), CountWindows(fed.timeline));
    for (Window window = FirstWindow(fed); fed.timeline.Contains(window); ++window) {
      for (uint32_t i = 0; i < fed.topology.switches.size(); ++i) {
        const std::vector<Seen> expected = PacketsOf(fed, i, window);
        const std::vector<Seen> actual = PacketsOf(read, i, window);
        ASSERT_EQ(actual.size(), expected.size());
        for (size_t k = 0; k < actual.size(); ++k) {
          ASSERT_EQ(actual[k].words, expected[k].words);
          ASSERT_TRUE(actual[k] == expected[k]);
        }
      }
    }
  }
}

TEST_F(ScenarioFiles, ReplaceTheirOwnKindButNothingElse) {
  const auto scenario = ParseScenario("windows = 1\nnetwork.packets_per_second = 100");
  ASSERT_TRUE(WriteScenarioFiles(*scenario, folder_).ok());
  ASSERT_TRUE(WriteScenarioFiles(*scenario, folder_).ok());
  const auto foreign = Save("traces/mine.pcap", "precious");
  EXPECT_THAT(WriteScenarioFiles(*scenario, folder_).ToString(),
              HasSubstr("mine.pcap is not part"));
  EXPECT_TRUE(std::filesystem::exists(foreign));
}

TEST_F(ScenarioFiles, AreRefusedIfTheyCannotFit) {
  const auto scenario = ParseScenario("windows = 1_000_000\nnetwork.packets_per_second = 1e11");
  EXPECT_THAT(WriteScenarioFiles(*scenario, folder_).ToString(), HasSubstr("has room for"));
}

}  // namespace
}  // namespace needlepoint::traffic
