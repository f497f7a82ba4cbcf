#include "reference/evaluator.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"

namespace needlepoint::reference {
namespace {

using query::CompileBody;

using testing::ElementsAre;

constexpr Nanos kWindow = 10;

std::string Show(const query::Result& result) {
  std::vector<std::string> rows;
  for (const query::Row& row : result.rows) {
    rows.push_back(absl::StrJoin(row, " ", [](std::string* out, const Value& value) {
      if (IsAbsent(value)) *out += "-";
      if (const auto* number = std::get_if<int64_t>(&value)) *out += std::to_string(*number);
      if (const auto* text = std::get_if<std::string>(&value)) *out += *text;
      if (const auto* prefix = std::get_if<Prefix>(&value)) {
        *out += prefix->IsAddress() ? FormatAddress(*prefix) : FormatPrefix(*prefix);
      }
    }));
  }
  return absl::StrJoin(rows, ", ");
}

class EvaluatorTest : public testing::Test {
 protected:
  EvaluatorTest() {
    Tcp(0, 0, "10.0.0.1", 80, 5);
    Tcp(0, 1, "10.0.0.1", 80, 7);
    Tcp(0, 1, "10.0.1.2", 22, 0);
    packets_.push_back(
        {0, 0, MakeUdp({Prefix::V6(1, 1), *ParsePrefix("2001:db8::9")}, "a.b.c"), "a.b.c"});
  }

  void Tcp(Window window, uint32_t at, const char* to, uint16_t port, uint32_t bytes) {
    packets_.push_back(
        {at, window * kWindow, MakeTcp({Prefix::V4(1), *ParsePrefix(to), 9, port}, 2, bytes)});
  }

  std::vector<std::string> Answers(const std::vector<Assignment>& assignments,
                                   const EvaluationOptions& options = {.threads = 2}) {
    Traffic traffic = MemoryTraffic(topology_, kWindow, packets_);
    traffic.open = [this, open = traffic.open](uint32_t index) {
      ++opens_;
      return open(index);
    };
    std::vector<std::string> answers;
    EXPECT_TRUE(Evaluate(traffic, assignments, options, [&](const query::Result& result) {
                  answers.push_back(Show(result));
                  return absl::OkStatus();
                }).ok());
    return answers;
  }

  // Windows are separated by bars.
  std::string Run(const std::string& body) {
    return absl::StrJoin(Answers({{CompileBody(body)}}), " | ");
  }

  Topology topology_ = {{{"a", 0, {}}, {"b", 1, {}}}, {"north", "south"}};
  std::vector<MemoryPacket> packets_;
  std::atomic<int> opens_ = 0;
};

TEST_F(EvaluatorTest, AJoinThatMultipliesRowsPastTheMemoryIsAnError) {
  for (int i = 0; i < 400; ++i) Tcp(0, 0, "10.0.0.1", 80, 5);
  const query::Query cube = CompileBody(
      "let bag = packets | map ip.dst; bag | join bag on ip.dst | join bag on ip.dst"
      "| reduce n = count()");
  const auto results = EvaluateAll(MemoryTraffic(topology_, kWindow, packets_), {cube}, 0);
  EXPECT_TRUE(absl::IsResourceExhausted(results.status()));
  EXPECT_THAT(std::string(results.status().message()), testing::HasSubstr("a join on ip.dst"));
}

TEST_F(EvaluatorTest, ReducesAcrossSwitches) {
  EXPECT_EQ(Run("packets | reduce n = count(), s = sum(tcp.len), a = min(tcp.len), b = "
                "max(-tcp.len) by ip.dst"),
            "10.0.0.1 2 12 5 -5, 10.0.1.2 1 0 0 0");
  EXPECT_EQ(Run("packets | reduce n = count() by site"), "north 2, south 2");
  EXPECT_EQ(Run("packets | filter icmp.type == 8 | reduce n = count()"), "");
}

TEST_F(EvaluatorTest, EachAggregateSkipsOnlyTheRowsThatLackItsOwnValue) {
  EXPECT_EQ(Run("packets | reduce n = count(), s = sum(tcp.len), m = min(tcp.len) by net.dst"),
            "10.0.0.1 2 12 5, 10.0.1.2 1 0 0, 2001:db8::9 1 0 -");
  EXPECT_EQ(Run("packets | reduce s = sum(tcp.len), m = max(10 / tcp.len) by net.dst"),
            "10.0.0.1 12 2, 10.0.1.2 0 -");
  EXPECT_EQ(Run("packets | reduce s = sum(icmp.type), m = max(vlan.id)"), "");
}

TEST_F(EvaluatorTest, ListedRowsAreThereWithOrWithoutPackets) {
  Tcp(2, 0, "10.0.0.1", 80, 5);
  EXPECT_EQ(Run(R"(let heard = packets | reduce n = count() by switch;
                   rows(switch = {"a", "b"}) | left join heard on switch | filter n < 1)"),
            " | a 0, b 0 | b 0");
}

TEST_F(EvaluatorTest, ListedRowsHaveNoPastBeforeTheFirstWindow) {
  Tcp(1, 0, "10.0.0.1", 80, 5);
  EXPECT_EQ(Run(R"(let ports = rows(port = {7});
                   let heard = packets | distinct port = tcp.dstport;
                   previous(ports) | anti join heard on port)"),
            " | 7");
}

TEST_F(EvaluatorTest, LowerMakesCapitalsSmall) {
  EXPECT_EQ(Run(R"(packets | distinct name = lower("WwW.Ex-1\xc3\x89"))"), "www.ex-1\xc3\x89");
}

TEST_F(EvaluatorTest, MapKeepsDuplicatesAndDistinctDoesNot) {
  EXPECT_EQ(Run("packets | map tcp.dstport"), "22, 80, 80");
  EXPECT_EQ(Run("packets | distinct net = prefix(net.dst, 24, 32)"),
            "10.0.0.0/24, 10.0.1.0/24, 2001:db8::/32");
}

TEST_F(EvaluatorTest, AbsentValuesFailComparisonsAndSpreadThroughArithmetic) {
  EXPECT_EQ(Run("packets | filter tcp.dstport != 80 | map net.dst"), "10.0.1.2");
  EXPECT_EQ(Run("packets | filter not (tcp.dstport == 80) | map net.dst"), "10.0.1.2, 2001:db8::9");
  EXPECT_EQ(Run("packets | map q = -12 / tcp.len, r = -12 % tcp.len"), "-2 -2, -1 -5");
  EXPECT_EQ(Run("packets | filter tcp.len or udp.length | reduce n = count()"), "3");
}

TEST_F(EvaluatorTest, ArithmeticWrapsAround) {
  EXPECT_EQ(Run("packets | reduce n = count() | map x = (0x7fffffffffffffff + n - 3) / (3 - n)"),
            "-9223372036854775808");
}

TEST_F(EvaluatorTest, TestsMembershipAndText) {
  EXPECT_EQ(Run("packets | filter net.dst in {10.0.1.0/24, 2000::/3} | map net.dst"),
            "10.0.1.2, 2001:db8::9");
  EXPECT_EQ(Run(R"(packets | filter tcp.dstport in {80, 443} and switch in {"b"} | map tcp.len)"),
            "7");
  EXPECT_EQ(Run(R"(packets | filter payload contains ".b" | map n = len(payload),
                   two = suffix(payload, 2), all = suffix(payload, 4))"),
            "5 b.c a.b.c");
}

TEST_F(EvaluatorTest, JoinsBags) {
  const std::string sides = R"(let l = packets | map net.dst;
                               let r = packets | filter tcp.len > 0 | map net.dst, tcp.len, switch;)";
  EXPECT_EQ(Run(sides + "l | join r on net.dst | map tcp.len"), "5, 5, 7, 7");
  EXPECT_EQ(Run(sides + "l | left join r on net.dst | filter tcp.len != 5"),
            "10.0.0.1 7 b, 10.0.0.1 7 b, 10.0.1.2 0 -, 2001:db8::9 0 -");
  EXPECT_EQ(Run(sides + "l | anti join r on net.dst"), "10.0.1.2, 2001:db8::9");
}

TEST_F(EvaluatorTest, AnAbsentKeyMatchesNothing) {
  EXPECT_EQ(Run("let all = packets; packets | anti join all on ip.dst | map net.dst"),
            "2001:db8::9");
}

TEST_F(EvaluatorTest, JoinsPacketsWithAnAggregateOfTheirOwnWindow) {
  EXPECT_EQ(Run(R"(let most = packets | reduce peak = max(tcp.len) by ip.dst;
                   packets | join most on ip.dst | filter tcp.len < peak | map switch)"),
            "a");
}

TEST_F(EvaluatorTest, TopBreaksTiesTowardTheSmallerRow) {
  EXPECT_EQ(Run("packets | reduce n = count() by net.dst | top 2 by n"), "10.0.0.1 2, 10.0.1.2 1");
}

TEST_F(EvaluatorTest, PreviousIsOneWindowEarlierAndCostsNoSecondReading) {
  Tcp(1, 0, "10.0.0.1", 80, 1);
  Tcp(1, 0, "10.0.0.3", 80, 1);
  Tcp(3, 0, "10.0.0.3", 80, 1);
  EXPECT_EQ(Run("let seen = packets | distinct ip.dst; seen | anti join previous(seen) on ip.dst"),
            "10.0.0.1, 10.0.1.2 | 10.0.0.3 |  | 10.0.0.3");
  EXPECT_EQ(opens_, 2);
  EXPECT_EQ(Run("let a = packets; let b = previous(a); previous(b) | reduce n = count()"),
            " |  | 4 | 2");
}

TEST_F(EvaluatorTest, PreviousReachesBeforeTheQueryOrTheShardStarted) {
  Tcp(1, 0, "10.0.0.1", 80, 1);
  Tcp(2, 0, "10.0.0.1", 80, 1);
  const query::Query query = CompileBody("let n = packets | reduce n = count(); previous(n)");
  EXPECT_THAT(Answers({{query, 1, {1, 1}}}), ElementsAre("4"));
  EXPECT_THAT(Answers({{query}}, {.windows = {2, 9}}), ElementsAre("1"));
}

TEST_F(EvaluatorTest, QueriesThatShareStepsKeepTheirOwnAnswers) {
  const std::string counts = "packets | reduce n = count() by ip.dst | filter n ";
  EXPECT_THAT(Answers({{CompileBody(counts + "> 1")},
                       {CompileBody(counts + "< 2")},
                       {CompileBody(counts + "> 1")}}),
              ElementsAre("10.0.0.1 2", "10.0.1.2 1", "10.0.0.1 2"));
}

TEST_F(EvaluatorTest, PacketsFromCorePortsAreNotCounted) {
  topology_.switches[1].core_ports = {3};
  packets_[0].packet.SetBits(Field::kInPort, 3);
  packets_[1].packet.SetBits(Field::kInPort, 3);
  EXPECT_EQ(Run("packets | map tcp.len"), "0, 5");
}

TEST_F(EvaluatorTest, ManyGroupsSurviveMergingBetweenThreads) {
  packets_.clear();
  for (uint32_t i = 0; i < 120'000; ++i) {
    packets_.push_back({i / 60'000, 0, MakeTcp({Prefix::V4(i % 40'000), Prefix::V4(i % 4)}, 2)});
  }
  EXPECT_EQ(Run(R"(packets | reduce n = count() by ip.src, ip.dst
                   | reduce sources = count(), least = min(n), most = max(n) by ip.dst | top 1 by sources)"),
            "0.0.0.0 10000 3 3");
}

TEST_F(EvaluatorTest, GroupsThatDoNotFitTakeMorePassesAndGiveTheSameAnswers) {
  packets_.clear();
  for (uint32_t i = 0; i < 300'000; ++i) {
    packets_.push_back(
        {i / 150'000, 0, MakeTcp({Prefix::V4(i % 200'000), Prefix::V4(i % 100)}, 2)});
  }
  const std::vector<Assignment> assignments = {
      {CompileBody(
          R"(let sources = packets | distinct ip.src, ip.dst | reduce s = count() by ip.dst;
                   let volume = packets | reduce n = count() by ip.dst;
                   sources | join volume on ip.dst | reduce sum_s = sum(s), sum_n = sum(n))")},
      {CompileBody("packets | reduce n = count() by ip.src | reduce hosts = count() by n")}};
  const std::vector<std::string> expected = {"200000 300000", "1 100000, 2 100000"};
  EXPECT_EQ(Answers(assignments), expected);
  EXPECT_EQ(opens_, 2);
  EXPECT_EQ(Answers(assignments, {.threads = 2, .group_bytes = 1 << 20}), expected);
  EXPECT_GT(opens_, 4);
}

TEST_F(EvaluatorTest, AScopedQuerySeesItsPacketsWithTheirSwitchesAndPayloads) {
  EXPECT_EQ(Run("packets | filter ip.dst in {10.0.0.0/24, 11.0.0.0/8} | map switch, tcp.len"),
            "a 5, b 7");
  EXPECT_EQ(Run("packets | filter net.dst in {10.0.1.2/32, 2001:d00::/24} | distinct net.dst"),
            "10.0.1.2, 2001:db8::9");
  EXPECT_EQ(Run("packets | filter ipv6.dst in 2001:db8::/64 | distinct payload, ipv6.dst"),
            "a.b.c 2001:db8::9");
}

}  // namespace
}  // namespace needlepoint::reference
