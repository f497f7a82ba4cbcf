#include "net/response_head.h"

#include <gtest/gtest.h>

namespace needlepoint::net {
namespace {

// Fed a byte at a time. 0 if it is unfinished, and -1 if it is not HTTP.
int StatusOfAnswer(std::string_view answer, bool hangs_up = false) {
  ResponseHead head;
  for (size_t size = 0; size <= answer.size(); ++size) {
    const auto state = head.Read(answer.substr(0, size), hangs_up && size == answer.size());
    if (state == ResponseHead::State::kWhole) return head.status();
    if (state == ResponseHead::State::kNotHttp) return -1;
  }
  return 0;
}

TEST(ResponseHead, TakesAnyAnswerWhoseStatusIsPlain) {
  for (const char* answer :
       {"HTTP/1.1 204\r\n\r\n", "HTTP/1.0 204 No Content\n\n", "\r\nHTTP/2  204 \r\na b: c\n\r\n",
        "http/1.1\t204\tOK\nno colon\n\n"}) {
    EXPECT_EQ(StatusOfAnswer(answer), 204) << answer;
  }
  EXPECT_EQ(StatusOfAnswer("HTTP/1.1 200 OK\n", /*hangs_up=*/true), 200);
}

TEST(ResponseHead, TakesNothingElseForAStatus) {
  for (const char* answer :
       {"HTTP/1.1 2000\n\n", "HTTP/1.1 +20\n\n", "220 mail ready\r\n", "OK\n"}) {
    EXPECT_EQ(StatusOfAnswer(answer), -1) << answer;
  }
  EXPECT_EQ(StatusOfAnswer("HTTP/1.1 200 OK\r\n"), 0);
  EXPECT_EQ(StatusOfAnswer("HTTP/1.1 200", /*hangs_up=*/true), 0);
  EXPECT_EQ(StatusOfAnswer("\r\n", /*hangs_up=*/true), 0);
}

TEST(ResponseHead, KeepsItsFields) {
  ResponseHead head;
  ASSERT_EQ(head.Read("HTTP/1.1 307\nLocation : http://a:1/\n\nbody", false),
            ResponseHead::State::kWhole);
  EXPECT_EQ(head.fields().at("location"), "http://a:1/");
  EXPECT_EQ(head.size(), 37);
}

}  // namespace
}  // namespace needlepoint::net
