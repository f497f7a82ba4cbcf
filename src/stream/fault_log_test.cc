#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class FaultLogTest : public Rig {
 protected:
  FaultLogTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink_));
    for (const char* name : {"ams", "fra", "lon"}) cluster_.topology.switches.push_back({name});
  }
  ~FaultLogTest() override { spdlog::set_default_logger(usual_); }

  void StartWith(uint32_t nodes) {
    Publish(kFirst, {Query("a", 0), Query("b", 0)});
    Launch(nodes, 3);
    time_.RunUntil(Close(kFirst + 1) - kSecond);
  }
  std::vector<std::string> Lines() const { return sink_->last_formatted(); }

  const std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
  const std::shared_ptr<spdlog::sinks::ringbuffer_sink_st> sink_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1'000);
};

TEST_F(FaultLogTest, ALateSealIsNoFault) {
  StartWith(2);
  switches_[0].seal_delay = 2 * kSecond;
  time_.RunFor(10 * kWindow);
  EXPECT_THAT(Lines(), ElementsAre());
}

TEST_F(FaultLogTest, ASwitchGetsALineWhenItIsNamedAndOneWhenItIsBack) {
  StartWith(2);
  switches_[1].deaf_until = Close(kFirst + 6) - kSecond;
  time_.RunFor(10 * kWindow);
  EXPECT_THAT(Lines(),
              ElementsAre(HasSubstr("naming switch fra as missing in window 1001: no answer"),
                          HasSubstr("no longer missing: switch fra")));
}

TEST_F(FaultLogTest, ATakeoverGetsOneLineHoweverLongItLasts) {
  StartWith(2);
  hosts_[0].process.reset();
  time_.RunFor(10 * kWindow);
  EXPECT_THAT(
      Lines(),
      ElementsAre(HasSubstr("from stream node 0, first a in window 1001: it does not answer")));
}

TEST_F(FaultLogTest, BothNodesTellOfABrokenLink) {
  StartWith(2);
  hosts_[0].lost_switches = {2};
  time_.RunFor(10 * kWindow);
  EXPECT_THAT(Lines(), ElementsAre(HasSubstr("leaving results to other stream nodes"),
                                   HasSubstr("it lacks switches")));
}

// It cannot tell whether its commits failed, and finds the cursors moved on when it is back.
TEST_F(FaultLogTest, ANodeThatWasCutOffTellsOfNoResultThatLost) {
  StartWith(2);
  Host& host = hosts_[0];
  host.cut_from_switches = host.cut_from_peers = host.store_down = true;
  time_.RunFor(6 * kWindow);
  host.cut_from_switches = host.cut_from_peers = host.store_down = false;
  time_.RunFor(4 * kWindow);
  EXPECT_THAT(Lines(), Contains(HasSubstr("taking over")));
  EXPECT_THAT(Lines(), Not(Contains(HasSubstr("naming"))));
}

TEST_F(FaultLogTest, AStoreThatComesAndGoesDoesNotFillTheLog) {
  StartWith(1);
  for (int i = 0; i < 40; ++i) {
    hosts_[0].store_down = i % 2 == 0;
    time_.RunFor(kWindow);
  }
  EXPECT_THAT(Lines().at(0), HasSubstr("lost the store, so results wait: no leader"));
  EXPECT_THAT(Lines().at(1), HasSubstr("the store answers again"));
  EXPECT_THAT(Lines(), Contains(HasSubstr("lines were left out")));
  EXPECT_LE(Lines().size(), 24);
}

}  // namespace
}  // namespace needlepoint::stream
