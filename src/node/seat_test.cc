#include "node/seat.h"

#include <gtest/gtest.h>

#include "node/new_process.h"

namespace needlepoint::node {
namespace {

TEST(Seat, ASwitchThatIsToChangeItsSiteKeepsItsIdUntilThen) {
  plan::Members members{.topology = {.switches = {{"s", 0}, {"s", 1}}},
                        .switches = {{"h:1", {{0, 89}}}, {"h:1", {{90}}}}};
  EXPECT_EQ(SeatIn(members, 1, 89), 0);
  EXPECT_EQ(SeatIn(members, 1, 90), 1);
  EXPECT_EQ(SeatIn(members, 0, 90), 0);
  members.switches[1].address = "other:1";
  EXPECT_EQ(SeatIn(members, 1, 89), 1);
}

TEST(Seat, OnlyAMovedSwitchInAnUpgradeNeedsAPlainRestart) {
  plan::Members members{.topology = {.switches = {{"s", 0}, {"t", 0}, {"s", 0}}}, .level = 2};
  EXPECT_TRUE(CheckKeysStay(members, 0).ok());
  EXPECT_TRUE(CheckKeysStay(members, 1).ok());
  EXPECT_FALSE(CheckKeysStay(members, 2).ok());
  members.level = 3;
  EXPECT_TRUE(CheckKeysStay(members, 2).ok());
}

TEST(Seat, OnlyAStoreFromBeforeASwitchsReturnKnowsNothingOfIt) {
  plan::Members members{.topology = {.switches = {{"s", 0}, {"s", 0}}},
                        .switches = {{"h:1", {{0, 9}}}, {"other:1", {{10}}}}};
  EXPECT_TRUE(KnowsNothingSince(members, "s", 50));
  members.switches[1].terms = {{60}};
  EXPECT_FALSE(KnowsNothingSince(members, "s", 50));
  members.switches[1].terms = {};
  members.switches[0].terms = {{0, 59}};
  EXPECT_FALSE(KnowsNothingSince(members, "s", 50));
}

TEST(Seat, ASwitchRefusesSettingsThatMayBeMeantForItUnderAnotherName) {
  const plan::Members members{.topology = {.switches = {{"former", 0}, {"other", 0}}},
                              .switches = {{"h:1"}, {"h:2"}}};
  const auto accepts = [&](const Config& config) {
    const deploy::ClusterFile file{.config = config, .switches = {{"s", {"h", 1}}}};
    return CheckOwnSettings(file, file.switches[0], members, true).ok();
  };
  for (const std::string name : {"s", "other", "former", "misspelt"}) {
    SCOPED_TRACE(name);
    const bool fine = name == "s" || name == "other";
    EXPECT_EQ(accepts({.core_ports = {{name, {2}}}}), fine);
    EXPECT_EQ(accepts({.sites = {{"ams", {name}}}}), fine);
    EXPECT_EQ(accepts({.captures = {{name, {}}}}), fine);
    EXPECT_TRUE(accepts({.core_ports = {{name, {2}}, {"s", {3}}}}));
  }
}

TEST(Seat, ASwitchWithANewNameAndAddressRefusesItsOldNamesSettings) {
  plan::Members members{.topology = {.switches = {{"former", 0}}}, .switches = {{"h:2"}}};
  const deploy::ClusterFile file{.config = {.core_ports = {{"former", {2}}}},
                                 .switches = {{"s", {"h", 1}}}};
  const auto accepts = [&](bool has_served) {
    return CheckOwnSettings(file, file.switches[0], members, has_served).ok();
  };
  EXPECT_FALSE(accepts(false)) << "before it joins";
  members.topology.switches.push_back({"s", 0});
  members.switches.push_back({"h:1", {{10}}});
  EXPECT_TRUE(accepts(false)) << "in an upgrade";
  members.level = 3;
  EXPECT_FALSE(accepts(false)) << "added before it started";
  EXPECT_TRUE(accepts(true)) << "the other's entry was deleted later";
  members.switches[1].terms = members.switches[0].terms;
  EXPECT_TRUE(accepts(false)) << "both founded the cluster";
}

}  // namespace
}  // namespace needlepoint::node
