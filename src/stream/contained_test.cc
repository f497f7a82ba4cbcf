#include "stream/contained.h"

#include <stdexcept>

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class ContainedTest : public Rig {
 protected:
  // Every round that is built for one window throws.
  void ExpectOneWindowInDoubt(const plan::PlannedQuery& query) {
    cluster_.config.budget = 8'000;
    on_round_ = [this] {
      if ((time_.Now() + kSecond / 2) / kWindow == kFirst + 4) throw std::out_of_range("planted");
    };
    Publish(kFirst, {query});
    Launch(8, 4);
    time_.RunUntil(Close(kFirst + 9));
    const std::vector<Delivery> results = Results(query.name);
    ASSERT_EQ(results.size(), 9);
    EXPECT_TRUE(results[2].exact);
    EXPECT_FALSE(results[3].exact);
    EXPECT_LT(results[3].delay, kWindow);
    EXPECT_TRUE(results[8].exact);
  }
};

TEST_F(ContainedTest, ARunThatThrowsDegradesItsResult) { ExpectOneWindowInDoubt(Query("a", 0)); }

TEST_F(ContainedTest, SoDoPartsThatThrow) { ExpectOneWindowInDoubt(Divisible("wide", 0)); }

}  // namespace
}  // namespace needlepoint::stream
