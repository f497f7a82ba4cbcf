#include "split/split.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/wire.h"
#include "split/expressions.h"
#include "split/lineage.h"
#include "split/test_inputs.h"

namespace needlepoint::split {
namespace {

using program::TableKind;
using testing::ElementsAre;

Split SplitOf(const std::string& body, Depth depth = Depth::kAggregates) {
  return SplitAt(depth, CompileBody(body), MakeTopology({}, {"a", "b", "c"}));
}

Source OnlySource(const std::string& body) {
  const Split split = SplitOf(body);
  EXPECT_EQ(split.sources.size(), 1);
  return split.sources.at(0);
}

std::string ShapeWith(const std::string& filters) {
  return wire::Encode(OnlySource("packets | " + filters + " | reduce n = count() by ip.dst").shape);
}

TEST(Split, KeepsTheScopeOutOfTheShape) {
  const std::string syns = "filter tcp.flags.syn";
  EXPECT_EQ(ShapeWith(syns + " and ip.dst in 10.0.0.0/8"), ShapeWith(syns));
  EXPECT_EQ(ShapeWith("filter ip.dst == 10.0.0.1 or ip.dst == 10.0.0.9 | " + syns),
            ShapeWith(syns));
  EXPECT_THAT(OnlySource("packets | filter ip.dst in 10.0.0.0/8 | filter ip.dst in {10.1.0.0/16, "
                         "11.0.0.0/8} | reduce n = count() by ip.dst")
                  .scope,
              ElementsAre(*ParsePrefix("10.1.0.0/16")));
}

TEST(Split, GivesEquivalentFiltersOneShape) {
  EXPECT_EQ(ShapeWith("filter tcp.len > 0 and tcp.len < 9 and tcp.dstport in {80, 81}"),
            ShapeWith("filter tcp.dstport == 81 or tcp.dstport == 80 | filter 8 >= tcp.len | "
                      "filter tcp.len >= 1"));
}

TEST(Split, NarrowsKeysToTheScopesVersion) {
  const Source source =
      OnlySource("packets | filter net.dst in 10.0.0.0/8 | reduce n = count() by net.src");
  EXPECT_EQ(source.scope_field, Field::kIpDst);
  EXPECT_EQ(source.shape.keys.at(0).field, Field::kIpSrc);
  EXPECT_FALSE(ScopedKey(source));
}

TEST(Split, CountsDistinctElementsInTheSwitch) {
  const Source source = OnlySource(
      "packets | distinct ip.dst, ip.src | reduce n = count() by net = prefix(ip.dst, 24)");
  EXPECT_EQ(source.shape.kind, TableKind::kDistinct);
  EXPECT_EQ(source.shape.keys.at(0).v4_bits, 24);
  EXPECT_EQ(source.shape.elements.size(), 2);
}

TEST(Split, GivesEachTermOfASumItsOwnCounter) {
  const Source source = OnlySource("packets | reduce n = sum(ip.len * 8 - ip.ttl - 20) by ip.dst");
  EXPECT_EQ(source.shape.kind, TableKind::kReduce);
  EXPECT_EQ(source.shape.measures.size(), 3);
}

TEST(Split, GivesATableToEachSetOfPacketsThatAnAggregateCounts) {
  const auto tables = [](const std::string& reduce) {
    const Split split = SplitOf("packets | reduce " + reduce);
    for (const bounds::Leaf& leaf : split.query.leaves) {
      EXPECT_TRUE(leaf.kind == TableKind::kReduce && !leaf.bag) << reduce;
    }
    return split.sources.size();
  };
  EXPECT_EQ(tables("n = count(), b = sum(ip.len), t = min(ip.ttl) by ip.dst"), 1);
  EXPECT_EQ(tables("n = count(), s = sum(tcp.flags.syn), f = max(tcp.flags) by ip.dst"), 2);
  EXPECT_EQ(tables("t = sum(tcp.len), u = sum(udp.length) by ip.dst"), 3);
}

TEST(Split, MirrorsOnlyTheFieldsThatADeepFilterNeeds) {
  const Source source =
      OnlySource("packets | filter payload contains \"x\" | reduce n = count() by ip.dst");
  EXPECT_EQ(source.shape.kind, TableKind::kMirror);
  EXPECT_THAT(source.shape.carried, ElementsAre(Field::kIpDst, Field::kPayload));
}

TEST(Split, CountsABagOnlyOfFieldsThatAreCertainlyThere) {
  EXPECT_TRUE(SplitOf("packets | reduce n = sum(ip.len / 100)").query.leaves[0].bag);
  EXPECT_EQ(OnlySource("packets | filter not (ip.len < ip.ttl) | reduce n = count()").shape.kind,
            TableKind::kMirror);
}

TEST(Split, KeepsOnlyTheBitsOfAFieldThatAKeyDependsOn) {
  const auto key = [](const std::string& expr) {
    const Source source = OnlySource(
        "packets | filter tcp.flags.syn | reduce n = count(), b = sum(frame.len) by k = " + expr);
    EXPECT_EQ(source.shape.keys.size(), 1);
    return NameOf(source.shape.keys.at(0));
  };
  EXPECT_EQ(key("frame.len / 128"), "frame.len / 128");
  EXPECT_EQ(key("tcp.srcport % 16"), "tcp.srcport & 0xf");
  EXPECT_EQ(key("tcp.flags / 4 % 2"), "tcp.flags & 0x4 / 4");
  EXPECT_EQ(key("frame.len / 100 * 100"), "frame.len / 4");
  EXPECT_EQ(key("tcp.dstport > 1023"), "tcp.dstport / 1024");
}

TEST(Split, CountsARegroupedTotalByItsOwnKeys) {
  EXPECT_EQ(wire::Encode(OnlySource(R"(
              packets | reduce n = count(), b = sum(ip.len), t = max(ip.ttl) by ip.src, ip.dst
                | reduce pkts = sum(n), bits = sum(8 * b), ttl = max(t) by ip.dst)")),
            wire::Encode(OnlySource(
                "packets | reduce n = count(), b = sum(ip.len), t = max(ip.ttl) by ip.dst")));
}

TEST(Split, CountsFinerGroupsAsDistinctElementsOnlyUnderAThreshold) {
  const std::string body =
      "packets | reduce n = count() by ip.src, ip.dst | reduce sources = count() by ip.dst";
  EXPECT_EQ(OnlySource(body).shape.kind, TableKind::kReduce);
  EXPECT_EQ(OnlySource(body + " | filter sources > 100").shape.kind, TableKind::kDistinct);
}

TEST(Split, HasOneCounterToLeadForPacketsOrBytes) {
  const Split split = SplitOf(
      "packets | reduce n = count(), b = sum(ip.len) by ip.dst | filter n > 1_000 or b > 500_000");
  EXPECT_EQ(split.sources.at(0).shape.measures.at(2).floor, 500);
  EXPECT_EQ(bounds::QuietBound(split.query, 0, 2), 500'000);
}

TEST(Split, LeavesSwitchAndSiteOutOfATableUnlessItIsAlsoReadAsAWhole) {
  const Split split = SplitOf("packets | reduce n = count() by site, ip.dst");
  EXPECT_THAT(split.query.leaves.at(0).origins, ElementsAre(Field::kSite));
  EXPECT_EQ(split.sources.at(0).shape.keys.size(), 1);
  const Split both = SplitOf(R"(let all = packets | reduce m = count() by ip.dst;
                                packets | reduce n = count() by site, ip.dst | join all on ip.dst)");
  EXPECT_EQ(both.sources.at(0).shape.keys.size(), 2);
}

TEST(Split, TracesAFollowersKeyThroughRenamingAndPrefixes) {
  const Split split = SplitOf(R"(
    let sent = packets | reduce m = count() by net = prefix(ip.src, 24);
    packets | reduce n = count() by ip.src, ip.dst
      | map net = prefix(ip.dst, 24), n | join sent on net)");
  EXPECT_THAT(TraceKeys(split.query, 0, 1).value_or(bounds::Following{}).keys, ElementsAre(1));
  EXPECT_FALSE(TraceKeys(split.query, 1, 0));
}

TEST(Split, TestsKeysBeforeCountingThem) {
  const Split split = SplitOf(R"(
    let a = packets | reduce n = count() by ip.dst;
    let b = packets | distinct ip.dst, ip.src | reduce m = count() by ip.dst;
    a | join b on ip.dst | filter n > m and ip.dst in 10.0.0.0/8)");
  ASSERT_EQ(split.sources.size(), 2);
  for (const Source& source : split.sources) {
    EXPECT_THAT(source.scope, ElementsAre(*ParsePrefix("10.0.0.0/8")));
  }
}

TEST(Split, TurnsPreviousIntoLagsOfOneSource) {
  const Split split = SplitOf(R"(
    let now = packets | reduce n = count() by ip.dst;
    let old = previous(now);
    let twice = now | map ip.dst, m = n;
    now | join twice on ip.dst | anti join previous(old) on ip.dst)");
  ASSERT_EQ(split.query.leaves.size(), 2);
  EXPECT_EQ(split.query.leaves[0].lag, 0);
  EXPECT_EQ(split.query.leaves[1].lag, 2);
  EXPECT_EQ(wire::Encode(split.sources[0]), wire::Encode(split.sources[1]));
}

TEST(Split, HasOneUnfilteredMirrorWhenNothingRunsInSwitches) {
  const Split split = SplitOf(R"(
    let a = packets | filter tcp.flags.syn | reduce n = count() by ip.dst;
    let b = packets | filter udp.length > 9 | reduce m = count() by ip.dst;
    a | join b on ip.dst)",
                              Depth::kNothing);
  ASSERT_EQ(split.sources.size(), 1);
  EXPECT_THAT(split.sources[0].shape.match, ElementsAre(program::Rule{}));
}

TEST(Split, StopsInliningMapsThatDoubleTheirExpression) {
  std::string body = "packets | map x = ip.len";
  for (int i = 0; i < 50; ++i) body += " | map x = x * x";
  EXPECT_LT(wire::Encode(SplitOf(body + " | reduce n = count() by x").query).size(), 20'000);
}

TEST(Split, ALeftLookupGivesItsZerosToPacketsThatLackItsKey) {
  const auto takes_only_ipv4 = [](const std::string& rest) {
    const query::Query query = query::CompileWithTable(
        "packets | left lookup t on ip.dst | " + rest, "prefix,id,name\n10.0.0.0/8,7,a\n");
    const Source source = SplitAt(Depth::kAggregates, query, {}).sources.at(0);
    return source.scope_field == Field::kIpDst;
  };
  EXPECT_FALSE(takes_only_ipv4("reduce n = count() by id"));
  EXPECT_FALSE(takes_only_ipv4("filter id == 0 | reduce n = count()"));
  EXPECT_TRUE(takes_only_ipv4("reduce n = count() by name"));
}

}  // namespace
}  // namespace needlepoint::split
