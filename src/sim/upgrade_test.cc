// Starts today's roles on what an earlier release left in etcd. tools/record_store.py made the
// recordings, each with that release's program: never make one again with a later one.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/source_path.h"
#include "node/fixed_settings.h"
#include "packet/make_packet.h"
#include "query/compile.h"
#include "sim/world.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::IsSupersetOf;

constexpr uint32_t kSynsPerWindow = 4'000;  // Over the recorded syn_flood's threshold.
constexpr Window kEnd = kFirstWindow + 4;

std::string Bytes(const std::string& base64) {
  std::string bytes;
  NP_CHECK(absl::Base64Unescape(base64, &bytes));
  return bytes;
}

// The parameter names the recording.
class Upgrade : public testing::TestWithParam<std::string> {
 protected:
  Upgrade() {
    spdlog::set_level(spdlog::level::off);
    runtime::Cluster& cluster = workload_.cluster;
    cluster.config = {.window_length = kWindowLength, .stream_nodes = 2};
    cluster.topology = MakeTopology(cluster.config, recording_["switches"]);
    cluster.timeline.stretches = {{first_, kNever}};
    for (const json& recorded : recording_["entries"]) {
      workload_.stored.push_back(
          {Bytes(recorded["key"]), Bytes(recorded["value"]), recorded["modified"]});
    }
    const Packet syn = MakeTcp({Prefix::V4(0xc6120001), Prefix::V4(0x0a000001), 40'000, 80}, 0x02);
    for (Window window = kFirstWindow; window <= kEnd; ++window) {
      for (uint32_t i = 0; i < kSynsPerWindow; ++i) {
        workload_.packets.push_back({i % 3, StartOf(window) + kSecond, syn});
      }
    }
    world_.emplace(workload_, Dice(1), nullptr);
    world_->time().RunUntil(CloseOf(kEnd + 1) - kSecond);
  }

  planner::PlannerNode& Planner() { return world_->Find({Role::kPlanner, 0})->AsPlanner(); }

  template <typename T>
  T Await(const std::function<void(control::Callback<T>)>& start) {
    std::optional<absl::StatusOr<T>> value;
    start([&value](absl::StatusOr<T> got) { value = std::move(got); });
    while (!value) world_->time().RunFor(kMillisecond);
    return std::move(*value).value();
  }

  // Every line of the log up to kEnd.
  std::vector<std::string> Lines(delivery::Feed& feed) {
    const auto subscription = Await<std::shared_ptr<delivery::Subscription>>(
        [&](auto done) { delivery::Subscription::Open(feed, {.from = first_}, done); });
    std::vector<std::string> lines;
    for (const Nanos until = world_->time().Now() + kWindowLength; world_->time().Now() < until;) {
      for (const delivery::Delivery& delivery :
           Await<delivery::Subscription::Page>([&](auto done) { subscription->Next(done); })) {
        if (delivery.record->window <= kEnd) lines.push_back(delivery.line());
      }
    }
    return lines;
  }

  // As the owner, who also made the recorded requests.
  allocate::Verdict Add(const std::string& request, const std::string& text) {
    const query::Query query = query::Compile({{"-", text}}).value().at(0);
    return Await<control::Answer>([&](auto done) {
             Planner().Submit({.id = request, .changes = {{query.name, query}}, .by = {"(owner)"}},
                              done);
           })
        .verdicts.at(0);
  }

  const json recording_ =
      json::parse(std::ifstream(SourcePath("src/sim/testdata/store-" + GetParam() + ".json")));
  const Window first_ = recording_["first_window"];
  Workload workload_;
  std::optional<World> world_;
};

TEST_P(Upgrade, OldResultsStayAndEveryQueryCarriesOnWithNoGap) {
  const std::vector<std::string> lines = Lines(Planner().results());
  EXPECT_THAT(lines, IsSupersetOf(recording_["results"].get<std::vector<std::string>>()));

  std::map<std::string, json> latest;
  for (const std::string& line : lines) {
    const json result = json::parse(line);
    const json before = std::exchange(latest[result["query"]], result);
    EXPECT_TRUE(before.is_null() || before["window"] == result["window"].get<Window>() - 1) << line;
  }
  for (const json& query : recording_["queries"]["queries"]) {
    const json& result = latest[query["name"]];
    EXPECT_EQ(result["window"], kEnd) << result;
    EXPECT_EQ(result["version"], query["version"]) << result;
    EXPECT_EQ(result["labels"], query["labels"]) << result;
    EXPECT_EQ(result["status"], "exact") << result;
    EXPECT_EQ(result["drained"], json::array({recording_["switches"].back()})) << result;
  }
  EXPECT_LT(latest["gone"]["window"], kFirstWindow);
  EXPECT_EQ(latest["total"]["rows"], json::array({{{"n", kSynsPerWindow}}}));
  EXPECT_EQ(latest["sizes"]["rows"], json::array({{{"ip.proto", 6}, {"n", kSynsPerWindow}}}));
  EXPECT_EQ(latest["syn_flood"]["rows"],
            json::array({{{"ip.dst", "10.0.0.1"}, {"syns", kSynsPerWindow}, {"segments", 0}}}));
}

TEST_P(Upgrade, OldEventsStayAndOpenAlertsEndUnderTheirIds) {
  const std::vector<std::string> lines = Lines(Planner().events());
  EXPECT_THAT(lines, IsSupersetOf(recording_["events"].get<std::vector<std::string>>()));

  std::set<std::string> open;
  std::vector<std::string> ended_since;
  for (const std::string& line : lines) {
    const json event = json::parse(line);
    if (event["event"] == "start") {
      EXPECT_TRUE(open.insert(event["id"]).second) << line;
    } else if (event["event"] == "end") {
      EXPECT_EQ(open.erase(event["id"]), 1) << line;
      if (event["window"] >= kFirstWindow) ended_since.push_back(event["query"]);
    }
  }
  EXPECT_THAT(ended_since, Contains("slow_connections"));
}

TEST_P(Upgrade, ReceiptsAndVersionsAreRemembered) {
  const std::string total = "query total { packets | reduce n = count() }";
  const allocate::Verdict retried = Add("add-total", total);
  EXPECT_EQ(retried.kind, allocate::Verdict::Kind::kAdmitted);
  EXPECT_LT(retried.first_window, kFirstWindow);
  EXPECT_EQ(Add("again", total).kind, allocate::Verdict::Kind::kUnchanged);
  EXPECT_EQ(Add("return", "query gone { packets | reduce n = count() }").version, 2);
}

TEST_P(Upgrade, TheClusterKeepsItsFirstWindow) {
  runtime::EventLoop loop;
  store::MemoryStore store(loop, world_->database());
  EXPECT_EQ(node::ReadStart(loop, store).value().value().first_window, first_);
}

TEST_P(Upgrade, OnlyAFileWithTheClustersOwnWindowIsTaken) {
  runtime::EventLoop loop(1);
  store::MemoryStore store(loop, world_->database());
  deploy::ClusterFile file{.timeline = workload_.cluster.timeline};
  const node::StartRecord start = node::ReadStart(loop, store).value().value();
  EXPECT_EQ(node::CheckFixedSettings(loop, store, file, start), absl::OkStatus());
  file.config.window_length = kSecond;
  EXPECT_TRUE(absl::IsInvalidArgument(node::CheckFixedSettings(loop, store, file, start)));
}

INSTANTIATE_TEST_SUITE_P(Releases, Upgrade,
                         testing::Values("0.1.0", "f68aea8", "0.4.0", "0.5.0", "0.6.0", "1f5320cc",
                                         "0.7.0", "0.8.0"));

}  // namespace
}  // namespace needlepoint::sim
