#include "query/compile.h"

#include <gtest/gtest.h>

namespace needlepoint::query {
namespace {

TEST(Compile, AcceptsTheStockLibrary) {
  const auto queries = Compile(StockSources());
  ASSERT_TRUE(queries.ok()) << queries.status();
  EXPECT_EQ(queries->size(), 32);
}

}  // namespace
}  // namespace needlepoint::query
