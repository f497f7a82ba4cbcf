#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "api/limits.h"
#include "api/test_server.h"
#include "api/webhook.h"

namespace needlepoint::api {
namespace {

using control::TestResult;
using testing::ElementsAre;

TEST_F(ServerTest, AWebhookGetsEachEventInOrderDespiteFailures) {
  std::vector<std::string> taken;
  std::promise<void> ended;
  int calls = 0;
  const auto receive = [&](const Call& call, const Respond& respond) {
    EXPECT_EQ(call.Parameter("to"), "noc");
    EXPECT_EQ(call.Header("authorization"), "Basic YTpi");
    if (++calls % 3 != 0) return respond({.status = 503});
    taken.push_back(Json::parse(call.body)["event"]);
    respond({});
    if (taken.size() == 2) ended.set_value();
  };
  const auto receiver = Receiver(receive);
  cluster_.config.webhooks = {fmt::format("http://a:b@127.0.0.1:{}?to=noc", receiver->port())};
  Start();
  Commit({TestResult("q", first_, {{"192.0.2.7", 500}})});
  Commit({TestResult("q", first_ + 1)});
  Commit({TestResult("q", first_ + 2)});
  ended.get_future().wait();
  TearDown();
  EXPECT_THAT(taken, ElementsAre("start", "end"));
  EXPECT_FALSE(Output::Create(loop_.io(), planners_[0]->node, {.url = "file:///tmp/events"}).ok());
}

TEST_F(ServerTest, ABatchThatIsRejectedLosesOnlyTheEventAtFault) {
  std::vector<std::string> taken;
  std::promise<void> ended;
  const auto receive = [&](const Call& call, const Respond& respond) {
    if (call.body.find("192.0.2.3") != std::string::npos) return respond({.status = 422});
    for (const Json& event : Json::parse(call.body)) taken.push_back(event["key"]["ip.dst"]);
    respond({});
    if (taken.back() == "192.0.2.5") ended.set_value();
  };
  const auto receiver = Receiver(receive);
  cluster_.config.batch_webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  std::map<std::string, int64_t> rows;
  for (int i = 1; i <= 5; ++i) rows[fmt::format("192.0.2.{}", i)] = 500;
  Commit({TestResult("q", first_, rows)});
  ended.get_future().wait();
  TearDown();
  EXPECT_THAT(taken, ElementsAre("192.0.2.1", "192.0.2.2", "192.0.2.4", "192.0.2.5"));
}

TEST_F(ServerTest, ASuccessorRepeatsAtMostTheUnsavedEventsAndLosesNone) {
  std::vector<std::string> taken;
  std::set<std::string> different;
  std::promise<void> ended;
  const auto receive = [&](const Call& call, const Respond& respond) {
    taken.push_back(call.body);
    if (taken.size() == 100) planners_[0]->store.cut_off = true;
    respond({});
    if (different.insert(call.body).second && different.size() == 1'800) ended.set_value();
  };
  const auto receiver = Receiver(receive);
  cluster_.config.webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  std::map<std::string, int64_t> rows;
  for (int i = 0; i < 900; ++i) rows[fmt::format("10.0.{}.{}", i / 256, i % 256)] = 500;
  Commit({TestResult("q", first_, rows), TestResult("r", first_, rows)});
  ended.get_future().wait();
  TearDown();
  EXPECT_GT(taken.size(), 1'800);
  EXPECT_LE(taken.size(), 1'800 + kMaxUnsavedEvents);
}

TEST_F(ServerTest, OnlyRejectionsCountTowardsSkippingAnEvent) {
  std::vector<int> answers = {200, 400, 503, 503};
  std::vector<std::string> posted;
  std::promise<void> ended;
  const auto receive = [&](const Call& call, const Respond& respond) {
    if (answers.empty()) return respond({});
    posted.push_back(Json::parse(call.body)["key"]["ip.dst"]);
    respond({.status = answers.back()});
    answers.pop_back();
    if (answers.empty()) ended.set_value();
  };
  const auto receiver = Receiver(receive);
  cluster_.config.webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  Commit({TestResult("q", first_, {{"192.0.2.1", 500}, {"192.0.2.2", 500}})});
  ended.get_future().wait();
  TearDown();
  EXPECT_THAT(posted, testing::Each("192.0.2.1"));
}

TEST_F(ServerTest, BatchesGrowAgainForAReceiverThatIsAlwaysSlow) {
  std::vector<size_t> sizes;
  std::promise<void> ended;
  const auto receive = [&](const Call& call, const Respond& respond) {
    sizes.push_back(Json::parse(call.body).size());
    if (sizes.size() == 1) return respond({.status = 413});
    if (sizes.size() == 2) return loop_.AfterWall(5'200 * kMillisecond, [respond] { respond({}); });
    respond({});
    if (sizes.size() == 3) ended.set_value();
  };
  const auto receiver = Receiver(receive);
  cluster_.config.batch_webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  Commit({TestResult("q", first_, {{"192.0.2.1", 5}, {"192.0.2.2", 5}, {"192.0.2.3", 5}})});
  ended.get_future().wait();
  TearDown();
  EXPECT_THAT(sizes, ElementsAre(3, 1, 2));
}

TEST_F(ServerTest, ABatchThatGetsNoAnswerInTimeIsSentAgainInSmallerOnes) {
  std::vector<size_t> sizes;
  std::vector<Respond> unanswered;
  std::promise<void> ended;
  const auto receive = [&](const Call& call, const Respond& respond) {
    sizes.push_back(Json::parse(call.body).size());
    sizes.size() == 1 ? unanswered.push_back(respond) : respond({});
    if (sizes.size() == 2) ended.set_value();
  };
  const auto receiver = Receiver(receive);
  cluster_.config.batch_webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  Commit({TestResult("q", first_, {{"192.0.2.1", 500}, {"192.0.2.2", 500}})});
  ended.get_future().wait();
  TearDown();
  EXPECT_EQ(sizes[0], 2);
  EXPECT_EQ(sizes[1], 1);
}

TEST(RetryAfterTest, IsSecondsOrADateAndHasALimit) {
  const auto seconds = [](std::map<std::string, std::string> headers) {
    return RetryAfter({.headers = std::move(headers)}, 20 * kSecond) / kSecond;
  };
  EXPECT_EQ(seconds({{"retry-after", "120"}}), 120);
  EXPECT_EQ(seconds({{"retry-after", "Thu, 01 Jan 1970 00:01:00 GMT"}}), 40);
  EXPECT_EQ(seconds({{"retry-after", "Sun, 06 Nov 1994 08:49:37 GMT"},
                     {"date", "Sun, 06 Nov 1994 08:49:30 GMT"}}),
            7);
  EXPECT_EQ(seconds({{"retry-after", "9223372036854775807"}}), 600);
  for (const char* text : {"", "-5", "soon"}) EXPECT_EQ(seconds({{"retry-after", text}}), 0);
}

// Its answers have a whole header, and a body that does not end cleanly.
class SloppyReceiverTest : public ServerTest {
 protected:
  std::vector<std::string> FirstTwoPosts(const std::string& answer, bool hangs_up) {
    namespace http = boost::beast::http;
    std::vector<std::string> posted;
    std::promise<void> ended;
    const auto serve = [&](const std::shared_ptr<net::Socket>& caller) {
      Caller& in = callers_.emplace_back(caller);
      http::async_read(*caller, in.buffer, in.request, [&](net::ErrorCode error, size_t) {
        if (error || posted.size() == 2) return;
        posted.push_back(Json::parse(in.request.body())["key"]["ip.dst"]);
        if (posted.size() == 2) return ended.set_value();
        net::asio::async_write(*in.socket, net::asio::buffer(answer), [&](auto...) {
          if (hangs_up) in.socket->Close();
        });
      });
    };
    const auto receiver = net::Listener::Open(loop_.io(), {"127.0.0.1", 0}, nullptr, serve).value();
    cluster_.config.webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
    Start();
    Commit({TestResult("q", first_, {{"192.0.2.1", 500}, {"192.0.2.2", 500}})});
    ended.get_future().wait();
    TearDown();
    return posted;
  }

 private:
  struct Caller {
    std::shared_ptr<net::Socket> socket;
    boost::beast::flat_buffer buffer;
    boost::beast::http::request<boost::beast::http::string_body> request;
  };
  std::deque<Caller> callers_;
};

TEST_F(SloppyReceiverTest, ASuccessWhoseBodyNeverEndsIsTaken) {
  EXPECT_THAT(FirstTwoPosts("HTTP/1.1 200 OK\r\n\r\n", /*hangs_up=*/false),
              ElementsAre("192.0.2.1", "192.0.2.2"));
}

TEST_F(SloppyReceiverTest, ASuccessWhoseBodyIsCutShortIsTaken) {
  EXPECT_THAT(FirstTwoPosts("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nok", /*hangs_up=*/true),
              ElementsAre("192.0.2.1", "192.0.2.2"));
}

class UngrammaticalReceiverTest : public SloppyReceiverTest,
                                  public testing::WithParamInterface<std::string> {};

TEST_P(UngrammaticalReceiverTest, ItsSuccessIsTaken) {
  EXPECT_THAT(FirstTwoPosts(GetParam(), /*hangs_up=*/!GetParam().ends_with("\n\n")),
              ElementsAre("192.0.2.1", "192.0.2.2"));
}

INSTANTIATE_TEST_SUITE_P(
    Each, UngrammaticalReceiverTest,
    testing::Values("HTTP/1.1 200\r\nConnection: close\r\n\r\n", "HTTP/1.1 200 OK\n",
                    "HTTP/1.1 100 Continue\n\nHTTP/1.1 200 OK\nContent-Length: 0\n\n",
                    "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nTransfer-Encoding: chunked\r\n\r\n"),
    [](const auto& each) { return std::to_string(each.index); });

TEST_F(SloppyReceiverTest, AHeaderThatIsCutShortIsNoSuccess) {
  EXPECT_THAT(FirstTwoPosts("HTTP/1.1 200 OK\r\nContent-", /*hangs_up=*/true),
              ElementsAre("192.0.2.1", "192.0.2.1"));
}

}  // namespace
}  // namespace needlepoint::api
