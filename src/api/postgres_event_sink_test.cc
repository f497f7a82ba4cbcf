#include "api/postgres_event_sink.h"

#include <gtest/gtest.h>

namespace needlepoint::api {
namespace {

// It has a memory only if its role has been allowed to write.
TEST(PostgresEventSink, AwaitsOnlyTheRightsOfTheRoleThatHadThem) {
  const auto memory_after_recall = [](const std::string& url) {
    net::asio::io_context io;
    PostgresEventSink sink(io, url);
    sink.Recall("[]\nnoc");
    return sink.Memory();
  };
  EXPECT_EQ(memory_after_recall("postgresql://noc@db.example.net/noc"), "[]\nnoc");
  EXPECT_EQ(memory_after_recall("postgresql://standby.example.net/noc?user=noc"), "[]\nnoc");
  EXPECT_EQ(memory_after_recall("postgresql://reports@db.example.net/noc"), "");
  EXPECT_EQ(memory_after_recall("postgresql://[malformed"), "");
}

}  // namespace
}  // namespace needlepoint::api
