#include "bounds/threshold.h"

#include <gtest/gtest.h>

#include "split/split.h"
#include "split/test_inputs.h"

namespace needlepoint::split {
namespace {

constexpr const char* kCounts = R"(
  let opens = packets | filter tcp.flags == 2 | reduce syns = count() by ip.dst;
  let talk = packets | filter tcp.len > 0 | reduce segments = count() by ip.dst;
  let pairs = packets | distinct ip.dst, ip.src;
  let names = packets | reduce asks = count() by dns.qry.name;
  let expected = rows(ip.dst = {192.0.2.1, 192.0.2.2, 192.0.2.3});
)";

// The answer must not depend on how much of the query the switches count.
void ExpectThreshold(bool expected, const std::string& pipeline) {
  for (const Depth depth : {Depth::kNothing, Depth::kFilters, Depth::kAggregates}) {
    Split split = SplitAt(depth, CompileBody(kCounts + pipeline), MakeTopology({}, {"a", "b"}));
    split.query.ceilings = bounds::Ceilings::For(3 * kSecond);
    program::Program program;
    for (uint32_t i = 0; i < split.sources.size(); ++i) {
      split.query.leaves[i].tap = i;
      program.tables.push_back(split.sources[i].shape);
      program.views.push_back({.tap = i, .table = i});
    }
    EXPECT_EQ(bounds::HasThreshold(split.query, program), expected)
        << pipeline << ", at depth " << static_cast<int>(depth);
  }
}

TEST(HasThreshold, IfEveryRowNeedsALargeCountOrSum) {
  for (const char* pipeline : {
           "opens | filter syns > 100 | left join talk on ip.dst | filter syns > 2 * segments",
           "opens | left join talk on ip.dst | filter syns - segments > 100",
           "opens | left join talk on ip.dst | map ip.dst, d = syns - segments | filter d >= 100",
           "opens | join talk on ip.dst | filter (syns > 100 or 100 < segments) and syns < 500",
           "opens | filter not (syns <= 100) | top 3 by syns",
           "pairs | reduce n = count() by ip.dst | filter n > 100 | anti join previous(opens) "
           "on ip.dst",
           "packets | reduce n = count(), b = sum(ip.len) by ip.dst | filter n > 9 or b > 9000",
           "names | filter asks > 100 | anti join previous(names) on dns.qry.name",
           "opens | anti join expected on ip.dst | reduce all = sum(syns) | filter all > 100",
           "opens | filter syns > 100 | anti join talk on ip.dst | reduce n = count() "
           "| filter n < 3",
           "previous(opens) | filter syns > 100 | anti join opens on ip.dst",
       }) {
    ExpectThreshold(true, pipeline);
  }
}

TEST(HasThreshold, NotIfSilenceCanMakeARow) {
  for (const char* pipeline : {
           "opens | left join talk on ip.dst | filter syns > 2 * segments",
           "opens | join talk on ip.dst | filter syns > 2 * segments",
           "opens | filter syns < 100",
           "opens | filter syns > 100 or syns < 5",
           "opens | top 3 by syns",
           "opens | filter syns > 0 | anti join talk on ip.dst",
           "expected | anti join opens on ip.dst",
           "let busy = opens | filter syns > 100; expected | anti join busy on ip.dst",
           "packets | filter ip.len > 100 | distinct ip.dst | anti join talk on ip.dst",
       }) {
    ExpectThreshold(false, pipeline);
  }
}

TEST(HasThreshold, NotIfFurtherPacketsCanLowerTheCount) {
  for (const char* pipeline : {
           "expected | anti join opens on ip.dst | reduce n = count() | filter n > 1",
           "let all = expected | map ip.dst, k = 1; let many = all | reduce n = count() by k "
           "| filter n > 1; all | join many on k | anti join opens on ip.dst",
           "opens | filter syns < 5 | reduce n = count() | filter n > 100",
           "opens | reduce n = count() by syns | filter n > 100",
           "opens | reduce lack = sum(50 - syns) | filter lack > 100",
           "pairs | anti join previous(pairs) on ip.dst, ip.src | reduce n = count() by ip.dst "
           "| filter n > 100",
           "packets | reduce least = min(ip.ttl) by ip.dst | filter least > 100",
       }) {
    ExpectThreshold(false, pipeline);
  }
}

}  // namespace
}  // namespace needlepoint::split
