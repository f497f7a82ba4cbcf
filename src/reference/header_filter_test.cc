#include "reference/header_filter.h"

#include <gtest/gtest.h>

#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"

namespace needlepoint::reference {
namespace {

// A `map` before the filter makes it take the general path.
void ExpectTheSameRows(const std::string& condition) {
  std::vector<MemoryPacket> packets;
  for (const char* to : {"0.0.0.0", "10.0.0.1", "32.1.13.184", "255.255.255.255", "2001:db8::1"}) {
    const Prefix host = *ParsePrefix(to);
    for (const uint16_t port : {0, 1, 79, 80, 81, 65'535}) {
      packets.push_back({0, 0, MakeTcp({host, host, port, port}, 2)});
      packets.push_back({0, 0, MakeUdp({host, host, port, port}, "")});
    }
  }
  const query::Query masked =
      query::CompileBody("packets | filter " + condition + " | map net.dst, net.proto");
  const query::Query general =
      query::CompileBody("packets | map net.dst, net.proto, passes = (" + condition +
                         ") | filter passes | map net.dst, net.proto");
  ASSERT_TRUE(AsHeaderCondition(masked.steps[1].condition)) << condition;
  const auto results =
      Must(EvaluateAll(MemoryTraffic({{{"a"}}, {"site"}}, kSecond, packets), {masked, general}));
  EXPECT_EQ(results[0].rows, results[1].rows) << condition;
}

TEST(HeaderFilter, ComparesNumbersAsAnyExpressionDoes) {
  for (const char* field : {"tcp.srcport", "tcp.dstport & 0x51", "tcp.dstport & -2", "frame.len"}) {
    for (const char* comparison : {"==", "!=", "<", "<=", ">", ">="}) {
      for (const int64_t number : {-1L, 0L, 1L, 80L, 65'535L, 65'536L, 1L << 32, INT64_MAX}) {
        ExpectTheSameRows(fmt::format("{} {} {}", field, comparison, number));
      }
    }
  }
}

TEST(HeaderFilter, TestsSetsAndCombinationsAsAnyExpressionDoes) {
  for (const char* condition :
       {"ip.dst in 0.0.0.0/0", "ipv6.dst in ::/0", "net.src in 2001:db8::/32",
        "net.dst in {10.0.0.0/8, 255.255.255.255/32}", "net.dst in 32.1.13.184/32",
        "udp.dstport in {80, 65535, 65616, -1}", "not (tcp.dstport == 80)",
        "tcp.dstport < 80 or (udp.srcport > 1 and not (ip.dst in 10.0.0.0/8))"}) {
    ExpectTheSameRows(condition);
  }
}

}  // namespace
}  // namespace needlepoint::reference
