#include "node/participant.h"

#include <gtest/gtest.h>

#include "net/port_reservations.h"

namespace needlepoint::node {
namespace {

TEST(ParticipantTest, AStreamNodeWithManySwitchesSendsWhileItsOwnThreadIsBusy) {
  using enum protocol::Role;
  net::PortReservations ports;
  const auto place = [&] { return net::Address{"127.0.0.1", ports.Reserve().value()}; };
  deploy::ClusterFile cluster{.id = "id", .streams = {place()}, .etcd = {{.address = place()}}};
  for (int i = 0; i < 1'000; ++i) cluster.switches.push_back({.name = fmt::format("s{}", i)});
  cluster.switches[0].address = place();
  const auto stream = Participant::Join(cluster, {kStream, 0}).value();
  const auto tap = Participant::Join(cluster, {kSwitch, 0}).value();
  bool heard = false;
  tap->OnMessage([&](protocol::NodeId from, auto&&...) { heard = from.role == kStream; });
  stream->loop().Send({kSwitch, 0}, protocol::Proceed{});
  EXPECT_EQ(tap->loop().RunUntil([&] { return heard; }, 60 * kSecond), absl::OkStatus());
}

}  // namespace
}  // namespace needlepoint::node
