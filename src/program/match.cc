#include "program/match.h"

#include <netinet/in.h>

#include <algorithm>
#include <bit>
#include <map>

#include "program/key.h"

namespace needlepoint::program {
namespace {

bool Holds(const Test& test, const Packet& packet, uint32_t switch_index, uint32_t site_index) {
  if (!packet.Has(test.field)) return false;
  if (Info(test.field).storage == Storage::kAddress) {
    const Prefix address = packet.Address(test.field);
    return std::ranges::any_of(test.prefixes, [&](const Prefix& p) { return p.Contains(address); });
  }
  if (Info(test.field).storage == Storage::kOrigin) {
    const uint32_t index = test.field == Field::kSwitch ? switch_index : site_index;
    return InRanges(test.ranges, index & test.mask);
  }
  return InRanges(test.ranges, packet.Bits(test.field) & test.mask);
}

PathSet PathsWith(uint32_t presence) {
  PathSet paths;
  for (int path = 0; path < kParsePaths; ++path) paths[path] = (PresenceOn(path) & presence) != 0;
  return paths;
}

PathSet PathsOf(const Test& test) {
  if (test.negated) return PathSet().set();
  PathSet paths = PathsWith(Info(test.field).present);
  if (Info(test.field).storage == Storage::kAddress) {
    uint32_t versions = 0;
    for (const Prefix& prefix : test.prefixes) versions |= prefix.v6 ? kHasIpv6 : kHasIpv4;
    return paths & PathsWith(versions);
  }
  const auto allows = [&](uint32_t protocol) {
    return InRanges(test.ranges, protocol & test.mask);
  };
  if (test.field == Field::kNetProto || (test.field == Field::kIpProto && !allows(IPPROTO_AH))) {
    if (!allows(IPPROTO_TCP)) paths &= ~PathsWith(kHasTcp);
    if (!allows(IPPROTO_UDP)) paths &= ~PathsWith(kHasUdp);
  }
  return paths;
}

bool IsTcpFlag(Field field) { return field >= Field::kTcpFlags && field <= Field::kTcpFlagsPush; }

TcpFlagSet FindTcpFlagsPassing(const Test& test) {
  const FieldInfo& info = Info(test.field);
  const int shift = info.shift - Info(Field::kTcpFlags).shift;
  const uint32_t mask = test.mask & ((1U << info.width) - 1);
  // The pattern repeats above the mask.
  const uint32_t period = 1U << std::bit_width(mask << shift);
  TcpFlagSet passing;
  if (mask == passing.size() - 1) {
    for (const Test::Range& range : test.ranges) {
      const uint32_t high = std::min(range.high, mask);
      if (range.low <= high) passing |= ~TcpFlagSet() >> (mask - (high - range.low)) << range.low;
    }
    return test.negated ? ~passing : passing;
  }
  for (uint32_t flags = 0; flags < period; ++flags) {
    passing[flags] = InRanges(test.ranges, (flags >> shift) & mask) != test.negated;
  }
  for (size_t filled = period; filled < passing.size(); filled *= 2) passing |= passing << filled;
  return passing;
}

// The planner asks about the same few tests thousands of times for each layout.
const TcpFlagSet& TcpFlagsPassing(const Test& test) {
  constexpr size_t kMostRemembered = 64;
  thread_local std::map<Test, TcpFlagSet> known;
  if (const auto found = known.find(test); found != known.end()) return found->second;
  if (known.size() == kMostRemembered) known.clear();
  return known[test] = FindTcpFlagsPassing(test);
}

// No value passes both tests.
bool Contradict(const Test& a, const Test& b) {
  if (a.field != b.field || a.mask != b.mask) return false;
  if (a.negated || b.negated) {
    return a.negated != b.negated && a.ranges == b.ranges && a.prefixes == b.prefixes;
  }
  if (Info(a.field).storage == Storage::kAddress) return false;
  return std::ranges::none_of(a.ranges, [&](const Test::Range& x) {
    return std::ranges::any_of(
        b.ranges, [&](const Test::Range& y) { return x.low <= y.high && y.low <= x.high; });
  });
}

}  // namespace

bool InRanges(std::span<const Test::Range> ranges, uint32_t value) {
  return std::ranges::any_of(
      ranges, [&](const Test::Range& range) { return range.low <= value && value <= range.high; });
}

bool TestsPresence(const Test& test) {
  const FieldInfo& info = Info(test.field);
  if (info.storage == Storage::kAddress) {
    const auto all = [&](bool v6) {
      return std::ranges::count(test.prefixes, Prefix::All(v6)) > 0;
    };
    return ((info.present & kHasIpv4) == 0 || all(false)) &&
           ((info.present & kHasIpv6) == 0 || all(true));
  }
  const uint32_t largest = test.mask & (~0U >> (32 - info.width));
  return std::ranges::any_of(test.ranges, [&](const Test::Range& range) {
    return range.low == 0 && range.high >= largest;
  });
}

bool Passes(const Test& test, const Packet& packet, uint32_t switch_index, uint32_t site_index) {
  return Holds(test, packet, switch_index, site_index) != test.negated;
}

bool MatchesPacket(const Match& match, const PacketBatch& batch, uint32_t i) {
  const auto passes = [&](const Test& test) {
    return Passes(test, batch.packets[i], batch.switch_index, batch.site_index);
  };
  return std::ranges::any_of(match,
                             [&](const Rule& rule) { return std::ranges::all_of(rule, passes); });
}

std::vector<Field> NeededFields(const Table& table) {
  std::vector<Field> fields;
  for (const Operand& operand : table.keys) fields.push_back(operand.field);
  for (const Operand& operand : table.elements) fields.push_back(operand.field);
  for (const Measure& measure : table.measures) {
    if (measure.fold != query::Fold::kCount) fields.push_back(measure.operand.field);
  }
  if (table.route_field) fields.push_back(*table.route_field);
  return fields;
}

bool Covers(const Match& wide, const Match& narrow) {
  return std::ranges::all_of(narrow, [&](const Rule& rule) {
    const auto is_in_rule = [&](const Test& test) { return std::ranges::count(rule, test) > 0; };
    return std::ranges::any_of(
        wide, [&](const Rule& other) { return std::ranges::all_of(other, is_in_rule); });
  });
}

bool ReachesTable(const Table& table, const PacketBatch& batch, uint32_t i) {
  if (!MatchesPacket(table.match, batch, i)) return false;
  const auto has = [&](Field field) { return batch.packets[i].Has(field); };
  if (!std::ranges::all_of(NeededFields(table), has)) return false;
  return table.common_elements.empty() ||
         std::ranges::count(table.common_elements, PackKey(table.elements, batch, i)[0]) == 0;
}

uint32_t PresenceOn(int path) {
  constexpr std::array<uint32_t, 3> kVersion = {0, kHasIpv4, kHasIpv6};
  constexpr std::array<uint32_t, kTransports> kTransport = {
      0, kHasTcpPorts | kHasTcp, kHasUdpPorts | kHasUdp | kHasDns, kHasIcmp, kHasIcmpv6};
  return kHasFrame | kHasVlan | kVersion[path / kTransports] | kTransport[path % kTransports];
}

Reach::Reach(const Table& table) {
  PathSet needed = PathSet().set();
  for (const Field field : NeededFields(table)) needed &= PathsWith(Info(field).present);
  if (table.route_field) {
    uint32_t versions = 0;
    for (const Route& route : table.routes) versions |= route.prefix.v6 ? kHasIpv6 : kHasIpv4;
    needed &= PathsWith(versions);
  }
  for (const Rule& rule : table.match) {
    RuleReach& reach = rules_.emplace_back(RuleReach{&rule, needed});
    reach.tcp_flags.set();
    for (const Test& test : rule) {
      reach.paths &= PathsOf(test);
      if (!IsTcpFlag(test.field)) continue;
      reach.needs_tcp_flags |= !test.negated;
      reach.tcp_flags &= TcpFlagsPassing(test);
    }
    paths_ |= reach.paths;
  }
}

bool Reach::Exclusive(const RuleReach& a, const RuleReach& b) {
  if ((a.paths & b.paths).none()) return true;
  if ((a.needs_tcp_flags || b.needs_tcp_flags) && (a.tcp_flags & b.tcp_flags).none()) return true;
  return std::ranges::any_of(*a.rule, [&](const Test& x) {
    return std::ranges::any_of(*b.rule, [&](const Test& y) { return Contradict(x, y); });
  });
}

bool Reach::Excludes(const Reach& other) const {
  if ((paths_ & other.paths_).none()) return true;
  return std::ranges::all_of(rules_, [&](const RuleReach& a) {
    return std::ranges::all_of(other.rules_, [&](const RuleReach& b) { return Exclusive(a, b); });
  });
}

}  // namespace needlepoint::program
