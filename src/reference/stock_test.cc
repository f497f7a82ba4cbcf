// The stock templates and the manual's examples find attacks, on busy victims and at any moment.
#include <gmock/gmock.h>

#include "base/file.h"
#include "base/known_bug.h"
#include "base/source_path.h"
#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"

namespace needlepoint::reference {
namespace {

class StockTest : public testing::TestWithParam<std::string> {
 protected:
  static constexpr Nanos kWindow = 3 * kSecond;

  Prefix Address(uint32_t n) const {
    return GetParam() == "_v6" ? Prefix::V6(1, n) : Prefix::V4(n);
  }

  void Send(Nanos time, uint32_t client, uint32_t server, uint32_t bytes) {
    packets_.push_back({0, time, MakeTcp({Address(client), Address(server), 9, 443}, 0x10, bytes)});
  }

  // A server for each row, of all windows.
  std::multiset<uint32_t> Named(const std::string& text) {
    std::ranges::sort(packets_, {}, &MemoryPacket::time);
    std::multiset<uint32_t> servers;
    for (const query::Result& result : Must(EvaluateAll(
             MemoryTraffic({{{}}, {""}}, kWindow, packets_), query::CompileText(text)))) {
      for (const query::Row& row : result.rows) {
        const auto& server = std::get<Prefix>(row[0]);
        if (result.window >= from_) servers.insert(server.v6 ? server.low : server.high >> 32);
      }
    }
    return servers;
  }

  std::multiset<uint32_t> NamedBy(const std::string& stock) {
    return Named(fmt::format("query q = {}{}(n = 100);", stock, GetParam()));
  }

  std::vector<MemoryPacket> packets_;
  Window from_ = 0;
};

TEST_P(StockTest, SlowConnectionsAreFoundOnABusyServer) {
  enum Server : uint8_t { kIdle, kDownloads, kUploads, kRequests, kInnocent };
  for (uint32_t client = 0; client < 150; ++client) {
    for (uint32_t server = kIdle; server <= kInnocent; ++server) Send(0, client, server, 8);
    Send(0, client, kInnocent, 500);
  }
  for (uint32_t i = 0; i < 5'000; ++i) {
    Send(0, 1'000, kDownloads, 0);
    Send(0, 1'000, kUploads, 1'400);
    Send(0, 1'000 + i / 10, kRequests, 500);
  }
  for (const char* stock : {"slow_connections", "held_connections"}) {
    EXPECT_THAT(NamedBy(stock), testing::ElementsAre(kIdle, kDownloads, kUploads, kRequests));
  }
}

TEST_P(StockTest, HeldConnectionsAreFoundThoughTheyOpenWithALargerSegment) {
  for (uint32_t client = 0; client < 150; ++client) {
    for (const uint32_t bytes : {230, 8}) Send(0, client, 7, bytes);
  }
  EXPECT_THAT(NamedBy("held_connections"), testing::ElementsAre(7));
}

TEST_P(StockTest, KnownBugSoAreTheyOnABusyServer) {
  for (uint32_t client = 0; client < 150; ++client) {
    for (const uint32_t bytes : {230, 8}) Send(0, client, 7, bytes);
  }
  for (uint32_t i = 0; i < 500; ++i) Send(0, 1'000, 7, 1'400);
  KNOWN_BUG(EXPECT_THAT(NamedBy("held_connections"), testing::ElementsAre(7)));
}

TEST_P(StockTest, AnInstantCrowdIsNamedOnceWhereverInAWindowItBegins) {
  constexpr uint32_t kSteady = 10;
  for (uint32_t server = 0; server <= kSteady; ++server) {
    const Nanos begin = server == kSteady ? 0 : 3 * kWindow + server * kWindow / 10;
    uint32_t client = 0;
    for (Nanos at = begin; at < 7 * kWindow; at += kWindow / 600) Send(at, ++client, server, 0);
  }
  from_ = 2;
  EXPECT_THAT(NamedBy("suddenly_popular"), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
}

TEST_P(StockTest, TheManualsBaselineFindsAFloodOnAQuietHost) {
  const std::string manual = Must(ReadFile(SourcePath("docs/reference/language.md"), 1 << 20));
  const size_t begin = manual.find("query over_the_usual");
  std::string text = manual.substr(begin, manual.find("```", begin) - begin);
  text.replace(text.find("50 kpps"), 7, "10");
  for (Window window = 0; window < 30; ++window) {
    for (const auto& [server, usual, last] : {std::array{0, 1, 99}, {1, 20, 99}, {2, 20, 50}}) {
      for (int i = 0; i < (window == 29 ? last : usual); ++i) Send(window * kWindow, 1, server, 0);
    }
  }
  from_ = 21;
  EXPECT_THAT(Named(text), testing::ElementsAre(0, 1));
}

INSTANTIATE_TEST_SUITE_P(Forms, StockTest, testing::Values("", "_v6", "_dual"));

}  // namespace
}  // namespace needlepoint::reference
