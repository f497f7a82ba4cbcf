#include "api/early_routes.h"

#include <gtest/gtest.h>

namespace needlepoint::api {
namespace {

Call GetOf(const std::string& path) {
  return {.method = "GET", .path = path, .headers = {{"host", "localhost"}}};
}

TEST(AnswerEarly, MarksStreamsSoThatABrowserIsToldToRetry) {
  AccessControl access(false, std::nullopt);
  for (const std::string path : {"/v1/results", "/v1/events", "/v1/alerts"}) {
    Call call = GetOf(path);
    EXPECT_EQ(AnswerEarly(call, access, 0, {}).status, 503);
    EXPECT_EQ(call.opens_stream, path != "/v1/alerts") << path;
  }
}

TEST(AnswerEarly, ListsNoWindows) {
  AccessControl access(false, std::nullopt);
  Call call = GetOf("/v1/windows");
  const Reply reply = AnswerEarly(call, access, 0, {});
  ASSERT_EQ(reply.status, 200);
  EXPECT_EQ(Json::parse(reply.body), Json({{"windows", Json::array()}}));
}

}  // namespace
}  // namespace needlepoint::api
