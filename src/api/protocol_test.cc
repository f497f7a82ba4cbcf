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

}  // namespace
}  // namespace needlepoint::api
