#include "emulator/taps.h"

#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "emulator/test_programs.h"
#include "program/sighted_focus.h"

namespace needlepoint::emulator {
namespace {

using program::Key;
using testing::ElementsAre;

// One tap with four pins, for the hosts 0 to 255.
class TapsTest : public testing::Test {
 protected:
  TapsTest() {
    program::Table table = CountBy({{Field::kIpDst}}, {.cells = 8, .pins = 4});
    table.route_field = Field::kIpDst;
    table.routes = {{*ParsePrefix("0.0.0.0/24"), 0}};
    taps_.Adopt(std::make_shared<ProgramLayout>(Placed(ProgramOf({table})), kTestTopology, 0,
                                                SwitchLimits{}));
  }

  static program::Focus Sighted(std::vector<Key> keys) {
    program::Focus focus = program::SightedFocus(0);
    focus.pins = std::move(keys);
    return focus;
  }
  std::vector<Key> Pins() const { return taps_.Wanted().at(0).pins; }

  const program::Focus of_run_{.pins = {{1}, {2}, {3}, {4}}};
  Taps taps_;
};

TEST_F(TapsTest, APreviewsKeysOutsideTheTapsScopeTakeNoPins) {
  taps_.Apply({of_run_, Sighted({{1'001}, {1'002}, {1'003}, {1'004}})});
  EXPECT_EQ(Pins(), of_run_.pins);
}

TEST_F(TapsTest, APreviewLeavesTheLargestKeysTheirPins) {
  for (int window = 0; window < 3; ++window, taps_.Age()) {
    taps_.Apply({of_run_});
    taps_.Apply({Sighted({{11}, {12}, {13}, {14}}), Sighted({{11}, {12}})});
    EXPECT_THAT(Pins(), ElementsAre(Key{1}, Key{11}, Key{2}, Key{12}));
  }
}

TEST_F(TapsTest, KnownBugSmallerKeysFromAPreviewDisplaceNoneOfTheRuns) {
  taps_.Apply({of_run_, Sighted({{5}, {6}})});
  KNOWN_BUG(EXPECT_EQ(Pins(), of_run_.pins));
}

TEST_F(TapsTest, APreviewTakesAllThePinsThatNoRunAsksFor) {
  taps_.Apply({of_run_});
  taps_.Age();
  taps_.Apply({{.pins = {{3}}}, Sighted({{11}, {12}, {13}, {14}})});
  EXPECT_THAT(Pins(), ElementsAre(Key{3}, Key{11}, Key{12}, Key{13}));
}

}  // namespace
}  // namespace needlepoint::emulator
