#include "delivery/victim_prefixes.h"

#include <gmock/gmock.h>

#include "base/dice.h"

namespace needlepoint::delivery {
namespace {

TEST(VictimPrefixesTest, TheyAreTheFewestAndHoldNoNetWithoutAVictim) {
  constexpr uint32_t kNets = 64;
  Dice dice(1);
  for (int turn = 0; turn < 200; ++turn) {
    std::vector<Prefix> victims;
    std::set<uint32_t> nets;
    for (uint64_t left = dice.Below(200); left > 0; --left) {
      const auto address = static_cast<uint32_t>(dice.Below(kNets << 8));
      victims.push_back(Prefix::V4(address));
      nets.insert(address >> 8);
    }
    // Each block of nets that is full, and whose parent is not, needs a prefix of its own.
    const auto is_full = [&](uint32_t first, uint32_t size) {
      return std::distance(nets.lower_bound(first), nets.lower_bound(first + size)) == size;
    };
    size_t needed = 0;
    for (uint32_t size = 1; size <= kNets; size *= 2) {
      for (uint32_t first = 0; first < kNets; first += size)
        needed += is_full(first, size) && !is_full(first & ~size, 2 * size) ? 1 : 0;
    }
    const std::vector<Prefix> fewest = FewestPrefixes(victims);
    ASSERT_EQ(fewest.size(), needed);
    const auto meets = [&](const Prefix& other) {
      return std::ranges::any_of(fewest, [&](const Prefix& one) { return one.Overlaps(other); });
    };
    EXPECT_TRUE(std::ranges::all_of(victims, meets));
    for (uint32_t net = 0; net <= kNets; ++net)
      ASSERT_EQ(meets(Prefix::V4(net << 8).Truncated(24)), nets.contains(net));
  }
}

TEST(VictimPrefixesTest, AListKeepsWhatItHadAndCountsWhatDoesNotFit) {
  Victims victims{"dst"};
  for (const char* text : {"192.0.2.7", "198.51.100.0/24", "2001:db8::1", "2001:db8:1::1"})
    victims.prefixes.push_back(*ParsePrefix(text));
  victims.prefixes = FewestPrefixes(victims.prefixes);
  const std::string earlier = R"({"dst":["192.0.2.4/32"]})";
  EXPECT_EQ(ExtendPrefixes(earlier, victims, 1'000).text,
            R"({"dst":["192.0.2.4/30","198.51.100.0/24","2001:db8::/47"]})");
  const PrefixList full = ExtendPrefixes(earlier, victims, 20);
  EXPECT_EQ(full.text, R"({"dst":["192.0.2.4/30"]})");
  EXPECT_EQ(full.left_out, 2);
}

}  // namespace
}  // namespace needlepoint::delivery
