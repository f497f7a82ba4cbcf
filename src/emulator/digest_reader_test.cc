#include <gmock/gmock.h>

#include <map>

#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class OpenWindowDigests : public testing::TestWithParam<int> {
 protected:
  void Load(program::Region region) {
    const program::Table table = CountBy({{Field::kIpDst}}, region);
    ASSERT_EQ(plane_->Install(Placed(ProgramOf({table, table}))), absl::OkStatus());
  }

  void Send(uint32_t host, uint32_t packets) {
    for (uint32_t i = 0; i < packets; ++i) {
      batch_->Add(0, TcpTo(host), "");
      if (!batch_->Full() && i + 1 < packets) continue;
      plane_->Process(*batch_, turn_++ % GetParam());
      batch_->Clear();
    }
  }

  std::map<uint32_t, uint64_t> Read() {
    std::map<uint32_t, uint64_t> counts;
    const auto by_ask = plane_->ReadDigests({&ask_, 1});
    for (const program::Digest& digest : by_ask.at(0)) {
      EXPECT_THAT(digest.joined, ElementsAre(digest.counted, IsEmpty()));
      counts[digest.key[0]] = digest.counted[0];
    }
    return counts;
  }

  const std::unique_ptr<DataPlane> plane_ =
      DataPlane::Create({}, kTestWindow, kTestTopology, 0, GetParam());
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  program::DigestAsk ask_{.step = 100, .joined = {1, 77}};
  int turn_ = 0;
};

TEST_P(OpenWindowDigests, NameKeysPastTheStepAndThoseThatAreFollowed) {
  Load({.cells = 4'096});
  plane_->Begin(0);
  EXPECT_THAT(Read(), IsEmpty());
  Send(1, 150);
  Send(2, 99);
  Send(3, 1);
  EXPECT_THAT(Read(), ElementsAre(Pair(1, 150)));
  ask_.followed = {{3}, {4}, {1}, {1, 2}};
  Send(1, 5);
  EXPECT_THAT(Read(), ElementsAre(Pair(1, 155), Pair(3, 1)));
  plane_->Seal();
  plane_->Begin(1);
  Send(2, 2'000);
  EXPECT_THAT(Read(), ElementsAre(Pair(2, 2'000)));
}

TEST_P(OpenWindowDigests, NeverGiveAKeyThePacketsOfTheOneThatItOusted) {
  Load({.cells = 1});
  plane_->Begin(0);
  ask_.followed = {{1}};
  Read();
  Send(1, 200);
  EXPECT_THAT(Read(), ElementsAre(Pair(1, 200)));
  Send(2, 3'000);
  EXPECT_THAT(Read(), ElementsAre(Pair(2, testing::Le(3'000))));
}

TEST_P(OpenWindowDigests, NamePinnedKeysThatAreTallied) {
  Load({.cells = 1, .pins = 2});
  plane_->Apply({0, {{1}}});
  plane_->Apply({1, {{1}}});
  plane_->Begin(0);
  Read();
  Send(1, 4 * PacketBatch::kCapacity);
  EXPECT_THAT(Read(), ElementsAre(Pair(1, 4 * PacketBatch::kCapacity)));
}

TEST_P(OpenWindowDigests, KeepTheHeaviestOfTooManyKeys) {
  Load({.cells = 20'000});
  plane_->Begin(0);
  ask_.step = 1;
  Read();
  for (uint32_t host = 1; host <= 400; ++host) Send(host, host == 333 ? 500 : 40);
  const std::map<uint32_t, uint64_t> counts = Read();
  EXPECT_LE(counts.size(), 128);
  EXPECT_THAT(counts, testing::Contains(Pair(333, 500)));
}

INSTANTIATE_TEST_SUITE_P(Workers, OpenWindowDigests, testing::Values(1, 3));

}  // namespace
}  // namespace needlepoint::emulator
