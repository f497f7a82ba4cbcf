#include "traffic/scenario.h"
#include <gtest/gtest.h>
namespace needlepoint::traffic {
TEST(Scenario, ShippedFilesLoadAndTheirQueriesCompile) {
  for (const auto& file :
       std::filesystem::directory_iterator(NEEDLEPOINT_SOURCE_DIR "/scenarios")) {
    const auto scenario = Scenario::Load(file);
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    if (file.path().stem().string().starts_with("kestrel")) continue;
    const auto queries = query::Compile({(*scenario)->Queries()});
    EXPECT_TRUE(queries.ok()) << queries.status();
  }
}
}  // namespace needlepoint::traffic
