#include "node/own_packets.h"

#include "base/known_bug.h"
#include "capture/test_records.h"

namespace needlepoint::node {
namespace {

class OwnPacketsTest : public TestWithFolder {};

TEST_F(OwnPacketsTest, KnownBugACopyOfAnotherHostsCaptureIsRefused) {
  std::string blocks = kBigSection + Interface(1);
  for (int i = 0; i < 10; ++i)
    blocks += Record(1, kMacs + "0800" + Ipv4("06", kTcp, fmt::format("{:016x}", i)));
  const auto accepts = [&](const std::string& host) {
    const deploy::ClusterFile file{
        .switches = {{.name = "a",
                      .address = {"h", 1},
                      .source = deploy::FromCapture{Save("a.pcapng", blocks)}},
                     {.name = "b",
                      .address = {host, 2},
                      .source = deploy::FromCapture{Save("b.pcapng", blocks)}}}};
    const plan::Members members{.topology = {.switches = {{"a", 0}}}, .switches = {{"h:1"}}};
    return CheckAddsOwnPackets(file, file.switches[1], members).ok();
  };
  ASSERT_FALSE(accepts("h"));
  KNOWN_BUG(EXPECT_FALSE(accepts("other")));
}

}  // namespace
}  // namespace needlepoint::node
