#include "config/config.h"

#include <gmock/gmock.h>

#include <cfenv>

#include "base/known_bug.h"
#include "base/wire.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kFull = R"(window = "1.5s"
strategy = "sonata"
[switch]
stages = 5
profile = "tofino1"
[stream]
budget = 1_000
[store]
retention = "2h"
[levers]
pins = false
[sites]
ams = ["ams-1", "ams-2"]
[core_ports]
ams-1 = [3, 4]
[captures]
mtu = 9000
[captures.ams-1]
ports = [2, 3]
repeats = "count"
[captures.ams-2]
ports = "all"
[alerts]
webhooks = ["https://example.com/hook"]
start_hold = "0s")";

Config Parsed(std::string_view text) { return ParseConfig(text, "a.toml").value(); }
std::string Error(std::string_view text) {
  return std::string(ParseConfig(text, "a.toml").status().message());
}

TEST(Config, KeysOverrideTheProfileWhereverTheyStand) {
  const Config config = Parsed(kFull);
  EXPECT_EQ(config.limits.stages, 5);
  EXPECT_EQ(config.limits.cell_bits, 64);
  EXPECT_TRUE(config.limits.cell_has_halves && config.limits.meter_takes_unit);
  EXPECT_EQ(config.window_length, 1'500 * kMillisecond);
  EXPECT_EQ(config.strategy, Strategy::kSonata);
}

TEST(Config, ReadsBackWhatItWrites) {
  for (const Config& config : {Config{}, Parsed(kFull)}) {
    EXPECT_EQ(wire::Encode(Parsed(FormatConfig(config))), wire::Encode(config));
  }
}

TEST(Config, ReadsBackNamesThatNeedQuotes) {
  for (const std::string name : {"o'hare", "a\t", "a\nb", "'", "a.b", "a \"b\"", "zürich", ""}) {
    Config config;
    config.sites[name] = {"x"};
    config.core_ports[name] = {1};
    config.captures[name].mtu = 9'000;
    const absl::StatusOr<Config> read = ParseConfig(FormatConfig(config), "a.toml");
    EXPECT_TRUE(read.ok() && wire::Encode(*read) == wire::Encode(config)) << name;
  }
}

TEST(Config, ReadsFilesAsWindowsSavesThem) {
  EXPECT_EQ(Parsed("\xef\xbb\xbf[stream]\r\n\tnodes\t= 7").stream_nodes, 7);
}

TEST(Config, SuggestsTheRightKey) {
  EXPECT_EQ(Error("[switch]\nstagse = 3"),
            "a.toml:2:1: unknown key `stagse`; did you mean `stages`?");
  EXPECT_THAT(Error("[steam]"), HasSubstr("did you mean `stream`?"));
  EXPECT_THAT(Error("budget = 3"), HasSubstr("put it under [stream]"));
  EXPECT_THAT(Error("[stream]\nwindow = \"3s\""), HasSubstr("put it at the top"));
  EXPECT_THAT(Error("[="), HasSubstr("key"));
  EXPECT_THAT(Error("é = 1"), HasSubstr("expected"));
  EXPECT_THAT(Error("switch.profile = \"tofino\""), HasSubstr("did you mean `tofino1`?"));
  EXPECT_THAT(Error("strategy = \"all_stream\""), HasSubstr("did you mean `all-stream`?"));
}

TEST(Config, RefusesValuesOfTheWrongKindOrSize) {
  EXPECT_THAT(Error("window = 3"), HasSubstr("a duration such as"));
  EXPECT_THAT(Error("window = \"0s\""), HasSubstr("from 10ms to 24h"));
  EXPECT_THAT(Error("stream.nodes = 0"), HasSubstr("from 1 to 1024"));
  EXPECT_THAT(Error("stream.nodes = 2.5"), HasSubstr("whole number"));
  EXPECT_THAT(Error("stream = 2"), HasSubstr("write [stream]"));
  EXPECT_THAT(Error("levers.pins = 1"), HasSubstr("true or false"));
  EXPECT_THAT(Error("core_ports.a = [2147483648]"), HasSubstr("port numbers"));
  for (const char* url : {"5", "'host=db'", "'postgresql://a:b/c@db'", "'postgres://a:b@c@db'"})
    EXPECT_THAT(Error(std::string("history.postgresql = ") + url), HasSubstr("a URL")) << url;
  EXPECT_THAT(Error("alerts.webhooks = [\"example.com\"]"), HasSubstr("URLs"));
  for (const std::string url :
       {"http://a@b:c@example.com", "http://", "http://example.com:0", "http://example.com:99999",
        "http://example.com/a b", "http://a:b@c@example.com/d", "http://a:12x/y@example.com",
        "http://a:/b@example.com", "http://192.0.2.010/", "http://192.0.2/", "http://a%2fb/"}) {
    EXPECT_THAT(Error("alerts.batch_webhooks = [\"" + url + "\"]"), HasSubstr("URLs")) << url;
  }
  EXPECT_THAT(Error("sites = {a = [\"x\"], b = [\"x\"]}"), HasSubstr("listed twice"));
  EXPECT_THAT(Error("window = "), HasSubstr("a.toml:1:"));
  EXPECT_THAT(Error(std::string(kMaxConfigBytes + 1, ' ')), HasSubstr("at most"));
}

// The processor notes a cast that is out of range, which GCC's sanitizers do not.
TEST(Config, RefusesAHugeFloatWithoutCastingIt) {
  std::feclearexcept(FE_INVALID);
  EXPECT_THAT(Error("stream.nodes = 6.55e+65"), HasSubstr("a whole number from 1 to 1024"));
  EXPECT_THAT(Error("captures.mtu = -1e19"), HasSubstr("a whole number from 68"));
  EXPECT_FALSE(std::fetestexcept(FE_INVALID));
  EXPECT_EQ(Parsed("stream.budget = 3e6").budget, 3'000'000);
}

// See journal/bugs/deeply-dotted-key.md.
TEST(Config, RefusesAKeyOfVeryManyPartsForItsDepth) {
  std::string key = "a";
  for (int part = 0; part < 300; ++part) key += ".a";
  KNOWN_BUG(EXPECT_THAT(Error(key + " = 1"), HasSubstr("depth")));
}

TEST(Config, ReadsTheSettingsOfCaptures) {
  const CaptureTables captures = Parsed(kFull).captures;
  EXPECT_EQ(captures.at(kEveryCapture), CaptureSettings{.mtu = 9'000});
  EXPECT_EQ(captures.at("ams-1"), (CaptureSettings{.ports = {{2, 3}}, .counts_repeats = true}));
  EXPECT_EQ(captures.at("ams-2").ports, std::vector<uint32_t>{});
  const Config odd = {.captures = {{kEveryCapture, {.mtu = 9'000}}, {"mtu", {.mtu = 4'470}}}};
  EXPECT_EQ(Parsed(FormatConfig(odd)).captures, odd.captures);

  EXPECT_THAT(Error("captures.a.port = [1]"), HasSubstr("did you mean `ports`?"));
  EXPECT_THAT(Error("captures.a.ports = []"), HasSubstr("a list such as"));
  EXPECT_THAT(Error("captures.a.ports = 1"), HasSubstr("a list such as"));
  EXPECT_THAT(Error("captures.a.ports = [-1]"), HasSubstr("port numbers"));
  EXPECT_THAT(Error("captures.mtu = 9"), HasSubstr("from 68 to"));
  EXPECT_THAT(Error("captures.a.repeats = true"), HasSubstr(R"("check" or "count")"));
}

TEST(Config, LeavesForeignKeysAndTheBaseAlone) {
  EXPECT_EQ(ParseConfig("seed = 1", "a.toml", {.budget = 9}, {"seed"})->budget, 9);
}

TEST(Config, AnUnlistedSwitchIsItsOwnSite) {
  const Topology topology = MakeTopology(Parsed(kFull), {"ams-1", "lon-1", "ams-2"});
  EXPECT_THAT(topology.sites, ElementsAre("ams", "lon-1"));
  EXPECT_EQ(topology.switches[2].site, 0);
  EXPECT_THAT(topology.switches[0].core_ports, ElementsAre(3, 4));
}

}  // namespace
}  // namespace needlepoint
