#include "api/protocol.h"

#include <gtest/gtest.h>

namespace needlepoint::api {
namespace {

TEST(ParseAnswer, RefusesAWindowThatIsNotAWholeNumber) {
  Json json = AnswerJson({.from = 7, .verdicts = {{.name = "q"}}});
  EXPECT_EQ(ParseAnswer(json).value().from, 7);
  json["verdicts"][0]["first_window"] = 6.55e65;
  EXPECT_FALSE(ParseAnswer(json).ok());
}

TEST(ParseError, TakesAProxysErrorForNoAnswer) {
  for (const int status : {408, 500, 502, 503, 504, 521})
    EXPECT_TRUE(absl::IsUnavailable(ParseError(status, "<html>"))) << status;
  EXPECT_TRUE(absl::IsUnavailable(ParseError(502, R"({"error": "no upstream"})")));
  const absl::Status damage = absl::DataLossError("a record is damaged");
  EXPECT_EQ(ParseError(HttpStatusOf(damage), FormatError(damage)), damage);
  EXPECT_TRUE(absl::IsNotFound(ParseError(404, "<html>")));
}

}  // namespace
}  // namespace needlepoint::api
