#include <boost/asio/read_until.hpp>

#include "api/limits.h"
#include "api/sse_parser.h"
#include "api/test_server.h"
#include "api/web_files.h"
#include "base/file.h"
#include "base/process.h"
#include "net/credentials.h"
#include "net/test_users.h"
#include "store/keys.h"

namespace needlepoint::api {
namespace {

using control::TestResult;
using control::TestSource;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const std::string kJson = "Content-Type: application/json\r\n";

ChangeRequest Adding(const std::string& name) { return {.sources = {{"q.npq", TestSource(name)}}}; }

auto Status(int code) { return StartsWith(fmt::format("HTTP/1.1 {} ", code)); }

TEST_F(ServerTest, AChangeAtOnePlannerIsVisibleAtAnother) {
  Start();
  EXPECT_EQ(Connect()->Change(Adding("flood")).value().verdicts.at(0).version, 1);
  std::swap(addresses_[0], addresses_[1]);
  const auto client = Connect();
  EXPECT_EQ(client->Get({"queries"}).value()["queries"][0]["name"], "flood");
  const Json query = client->Get({"queries", "flood"}).value();
  EXPECT_THAT(query["text"], HasSubstr("ip.dst"));
  EXPECT_NE(query["explanation"], "");
  EXPECT_FALSE(query["leaves"][0]["regions"].empty());
  EXPECT_THAT(client->Get({"queries", "flod"}).status().ToString(), HasSubstr("did you mean"));
  EXPECT_EQ(client->Get({"status"}).value()["queries"]["running"], 1);
  EXPECT_EQ(client->Get({"switches"}).value()["stages"].size(), cluster_.config.limits.stages);
  ASSERT_TRUE(client->Change({.remove = {"flood"}}).ok());
  EXPECT_TRUE(client->Get({"queries"}).value()["queries"].empty());
}

TEST_F(ServerTest, TheClientMovesOnFromADeadPlannerAndASilentOne) {
  Start();
  using net::asio::ip::tcp;
  const tcp::endpoint any_port(net::asio::ip::address_v4::loopback(), 0);
  const tcp::acceptor silent(client_io_, any_port);
  const tcp::socket dead(client_io_, any_port);
  addresses_.insert(addresses_.begin(), {{"127.0.0.1", dead.local_endpoint().port()},
                                         {"127.0.0.1", silent.local_endpoint().port()}});
  EXPECT_TRUE(Connect()->Change(Adding("q")).ok());
}

TEST_F(ServerTest, ALargeChangeLeavesASilentPlannerAsSoonAsASmallOne) {
  Start();
  const net::asio::ip::tcp::acceptor silent(client_io_, {net::asio::ip::address_v4::loopback(), 0});
  addresses_.insert(addresses_.begin(), {"127.0.0.1", silent.local_endpoint().port()});
  ChangeRequest request = Adding("q");
  request.sources[0].text += std::string(20'000, ' ');
  const Nanos began = net::SteadyNow();
  EXPECT_TRUE(Connect()->Change(request).ok());
  EXPECT_LT(net::SteadyNow() - began, 3'500 * kMillisecond);
}

TEST_F(ServerTest, AClientThatGivesUpSaysWhyThePlannersRefused) {
  Start();
  OnLoop([&] { NP_CHECK(database_.Apply({.then = {store::Put(store::kCrowdedKey, "")}}).ok()); });
  // Its last attempt is at a port that never answers.
  const net::asio::ip::tcp::acceptor silent(client_io_, {net::asio::ip::address_v4::loopback(), 0});
  Endpoint endpoint{{addresses_[0], {"127.0.0.1", silent.local_endpoint().port()}}};
  endpoint.timeout = 2 * kSecond;
  const auto answer =
      Client::Open(endpoint).value()->Change({.sources = {{"q.npq", control::TestSource("q")}}});
  EXPECT_THAT(std::string(answer.status().message()), testing::HasSubstr("store_quota_bytes"));
}

TEST_F(ServerTest, TheClientWaitsItsWholeTimeoutForAPlannerToListen) {
  const net::asio::ip::tcp::socket dead(client_io_, {net::asio::ip::address_v4::loopback(), 0});
  const Endpoint endpoint{.addresses = {{"127.0.0.1", dead.local_endpoint().port()}},
                          .timeout = 4 * kSecond};
  const auto takes = [&](const std::function<absl::Status(Client&)>& call) {
    const Nanos began = net::SteadyNow();
    EXPECT_TRUE(absl::IsUnavailable(call(*Client::Open(endpoint).value())));
    return net::SteadyNow() - began;
  };
  auto watch =
      std::async(takes, [](Client& client) { return client.Watch("results", {}, nullptr); });
  EXPECT_GE(takes([](Client& client) { return client.Get({"status"}).status(); }),
            endpoint.timeout);
  EXPECT_GE(watch.get(), endpoint.timeout);
}

TEST_F(ServerTest, BadInputIsExplainedAndChangesNothing) {
  Start();
  const auto post = [&](const std::string& body) { return Http("POST /v1/changes", kJson, body); };
  EXPECT_THAT(post(R"({"sources": [{"path": "a.npq", "text": "query q { pakets }"}]})"),
              AllOf(Status(400), HasSubstr("a.npq:1")));
  EXPECT_THAT(post(R"({"remov": ["q"]})"), AllOf(Status(400), HasSubstr("did you mean")));
  EXPECT_THAT(post(R"({"prune": true})"), Status(400));
  EXPECT_THAT(post(R"({"windows": 1.5})"), Status(400));
  EXPECT_THAT(post(R"({"drain": "ams-1"})"), Status(400));
  EXPECT_THAT(post("[]"), Status(400));
  EXPECT_THAT(post(std::string(1'000'000, '[')), Status(400));
  EXPECT_THAT(Http("GET /v1/results?form=1"), Status(400));
  EXPECT_THAT(Http("GET /v1/results?from=soon"), Status(400));
  EXPECT_THAT(Http("GET /v1/queries/%ff"), Status(404));
  EXPECT_THAT(Http("GET /v1/changes"), Status(405));
  EXPECT_EQ(Connect()->Get({"status"}).value()["plan"]["sequence"], 1);
}

TEST_F(ServerTest, HasRoomForTheLargestTableThoughEveryCellIsQuoted) {
  Start();
  std::string rows;
  while (rows.size() < 1 << 20) rows += "\"1\",\"a\"\r\n";
  const std::string body = FormatChangeRequest({.sources = {query::WithTable({}, "t.csv", rows)}});
  ASSERT_GT(body.size(), rows.size() * 3 / 2);
  net::asio::ip::tcp::socket socket =
      Send(fmt::format("POST /v1/changes HTTP/1.1\r\nHost: localhost\r\n{}Expect: 100-continue\r\n"
                       "Content-Length: {}\r\n\r\n",
                       kJson, body.size() * query::kMaxTableBytes / rows.size()));
  std::string text;
  net::asio::read_until(socket, net::asio::dynamic_buffer(text), "\r\n");
  EXPECT_THAT(text, testing::StartsWith("HTTP/1.1 100"));
}

TEST_F(ServerTest, RefusesALargeRequestBeforeReadingIt) {
  Start();
  EXPECT_THAT(
      Http("POST /v1/changes", kJson + fmt::format("Content-Length: {}\r\n", kMaxBodyBytes + 1)),
      Status(413));
  EXPECT_THAT(Http("GET /v1/status", "Padding: " + std::string(kMaxHeaderBytes, 'x') + "\r\n"),
              Status(431));
}

TEST_F(ServerTest, TheLimitOfAHeaderHoldsForTrailersAndChunkExtensions) {
  Start();
  const auto post = [&](const std::string& chunks) {
    net::asio::ip::tcp::socket socket = Send("POST /v1/changes HTTP/1.1\r\nHost: localhost\r\n" +
                                             kJson + "Transfer-Encoding: chunked\r\n\r\n" + chunks);
    std::string text;
    net::asio::read_until(socket, net::asio::dynamic_buffer(text), "\r\n");
    return text;
  };
  const std::string body = "11\r\n{\"remove\": [\"q\"]}\r\n0\r\nNote: ";
  EXPECT_THAT(post(body + std::string(60'000, 'x') + "\r\n\r\n"), Status(200));
  EXPECT_THAT(post(body + std::string(70'000, 'x') + "\r\n\r\n"), Status(431));
  EXPECT_THAT(post("1;" + std::string(70'000, 'x')), Status(431));
}

TEST_F(ServerTest, TheLimitOfAHeaderHoldsIfItComesOneFieldAtATime) {
  Start();
  net::asio::ip::tcp::socket socket = Send("GET / HTTP/1.1\r\nHost: localhost\r\nN");
  socket.set_option(net::asio::ip::tcp::no_delay(true));
  for (int i = 0; i < 200; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    net::asio::write(socket, net::asio::buffer(fmt::format("ote-{}: {:x<400}\r\nN", i, "")));
  }
  net::asio::write(socket, net::asio::buffer(std::string(": 1\r\n\r\n")));
  std::string text;
  net::asio::read_until(socket, net::asio::dynamic_buffer(text), "\r\n");
  EXPECT_THAT(text, Status(431));
}

TEST_F(ServerTest, RepliesThatOneTokenDoesNotReadAreLimited) {
  Start();
  std::unique_ptr<HttpServer> server;
  OnLoop([&] {
    const auto screen = [](Call& call) {
      call.caller.name = call.path;
      return std::nullopt;
    };
    const auto answer = [](const Call&, const Respond& respond) {
      respond({.body = std::string(size_t{50} << 20, ' ')});
    };
    server = HttpServer::Open(loop_.io(), {"127.0.0.1", 0}, nullptr, {screen, answer}).value();
  });
  addresses_[0].port = server->port();
  std::vector<net::asio::ip::tcp::socket> stalled;
  const auto ask = [&](const std::string& name) {
    stalled.push_back(Send("GET /" + name + " HTTP/1.1\r\n\r\n"));
    std::string text;
    net::asio::read_until(stalled.back(), net::asio::dynamic_buffer(text), "\r\n");
    return text;
  };
  for (const int status : {200, 200, 429}) EXPECT_THAT(ask("greedy"), Status(status));
  EXPECT_THAT(ask("other"), Status(200));
  OnLoop([&] { server.reset(); });
}

TEST_F(ServerTest, AnswersHeadWithoutABodyAndAsksForAnExpectedOne) {
  Start();
  for (const std::string path : {"/", "/v1/status", "/v1/results"}) {
    EXPECT_THAT(Http("HEAD " + path), AllOf(Status(200), testing::EndsWith("\r\n\r\n"))) << path;
  }
  EXPECT_THAT(Http("POST /v1/changes", kJson + "Expect: 100-continue\r\n", "[]"),
              AllOf(Status(100), HasSubstr("HTTP/1.1 400")));
}

TEST_F(ServerTest, AnotherSitesPageCannotCallIt) {
  Start();
  const std::string drain = R"({"drain": ["ams-1"]})";
  EXPECT_THAT(Http("GET /v1/status", "Host: rebound.example\r\n"), Status(403));
  EXPECT_THAT(Http("GET /v1/status", "Host: 127.0.0.1.example\r\n"), Status(403));
  EXPECT_THAT(Http("GET /v1/results", "Sec-Fetch-Site: cross-site\r\n"), Status(403));
  EXPECT_THAT(Http("POST /v1/changes", kJson + "Origin: http://localhost:81\r\n", drain),
              Status(403));
  EXPECT_THAT(Http("POST /v1/changes", kJson + "Origin: null\r\n", drain), Status(403));
  EXPECT_THAT(Http("POST /v1/changes", "Content-Type: text/plain\r\n", drain), Status(415));
  EXPECT_TRUE(Connect()->Get({"status"}).value()["switches"]["drained"].empty());
  EXPECT_THAT(
      Http("POST /v1/changes", kJson + "Host: [::1]:80\r\nOrigin: http://[::1]:80\r\n", drain),
      Status(200));
}

TEST_F(ServerTest, TokensHaveRoles) {
  const TemporaryFolder folder;
  credentials_ = folder.path();
  ASSERT_TRUE(net::IssueCredentials(credentials_, {"127.0.0.1"}).ok());
  Start();
  const auto reader = Connect(net::ReadToken(credentials_ / net::kReadTokenFile).value());
  EXPECT_TRUE(reader->Get({"queries"}).ok());
  EXPECT_TRUE(reader->DryRun(Adding("q")).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(reader->Change(Adding("q")).status()));
  EXPECT_TRUE(absl::IsUnauthenticated(Connect("wrong")->Get({"queries"}).status()));
  EXPECT_TRUE(Connect()->Change(Adding("q")).ok());
  EXPECT_THAT(Http("GET /v1/status"), testing::Not(HasSubstr("HTTP")));
}

TEST_F(ServerTest, NeitherEndWorksOffLoopbackWithoutCredentials) {
  Start();
  OnLoop([&] {
    EXPECT_FALSE(
        Server::Create(loop_.io(), {"0.0.0.0", 0}, "", "").value()->Serve(planners_[0]->node).ok());
  });
  EXPECT_TRUE(absl::IsInvalidArgument(Client::Open({{{"planner.invalid", 1}}}).status()));
}

TEST(AccessControlTest, LimitsEachAddressOnItsOwn) {
  AccessControl access_control(/*has_tls=*/false, std::nullopt);
  const auto allowed = [&](const std::string& peer, Nanos now) {
    int64_t count = 0;
    Call call{.peer = peer, .headers = {{"host", "localhost"}}};
    while (!access_control.Check(call, Access::kRead, now)) ++count;
    return count;
  };
  EXPECT_EQ(allowed("a", kSecond), kRequestBurst);
  EXPECT_EQ(allowed("b", kSecond), kRequestBurst);
  EXPECT_EQ(allowed("a", 2 * kSecond), kRequestsPerSecond);
}

TEST_F(ServerTest, AClientThatNeverReadsHoldsUpNobody) {
  Start();
  const auto stalled = Send("GET /v1/results?from=oldest HTTP/1.1\r\nHost: localhost\r\n\r\n");
  constexpr int kWindows = 40;  // Of 1 MB: more than the sockets and the feed hold.
  const auto commit = [&](Window window) {
    query::Result result = TestResult("q", window);
    result.labels["padding"] = std::string(1'000'000, 'x');
    Commit({result});
  };
  commit(first_);
  Window next = first_;
  ASSERT_TRUE(Connect()
                  ->Watch("results", {{"from", "oldest"}},
                          [&](const std::string& line) {
                            EXPECT_EQ(Json::parse(line)["window"], next);
                            commit(++next);
                            return next < first_ + kWindows;
                          })
                  .ok());
}

TEST_F(ServerTest, APlannerThatLosesTheStoreSendsWatchersAwayAndTakesNoneBack) {
  Start();
  net::asio::ip::tcp::socket socket = Send("GET /v1/results HTTP/1.1\r\nHost: localhost\r\n\r\n");
  std::string text;
  net::asio::read_until(socket, net::asio::dynamic_buffer(text), "id: ");
  Commit({TestResult("q", first_)});
  OnLoop([&] { planners_[0]->store.cut_off = true; });
  net::ErrorCode closed;
  net::asio::read(socket, net::asio::dynamic_buffer(text), closed);
  const std::string id = SseParser().Feed(text.substr(text.rfind("id: "))).at(0).id;
  EXPECT_THAT(Http("GET /v1/results?after=" + id), HasSubstr("lost the store"));
}

TEST_F(ServerTest, AStreamHasNoChunksForAClientOfHttp10) {
  Start();
  net::asio::ip::tcp::socket socket = Send("GET /v1/results HTTP/1.0\r\nHost: localhost\r\n\r\n");
  std::string text;
  net::asio::read_until(socket, net::asio::dynamic_buffer(text), "id: ");
  EXPECT_THAT(text, AllOf(HasSubstr("\r\n\r\nid: "), Not(HasSubstr("chunked"))));
}

TEST_F(ServerTest, AStreamAsksNginxNotToBufferIt) {
  Start();
  net::asio::ip::tcp::socket socket = Send("GET /v1/events HTTP/1.0\r\nHost: localhost\r\n\r\n");
  std::string head;
  net::asio::read_until(socket, net::asio::dynamic_buffer(head), "\r\n\r\n");
  EXPECT_THAT(head, HasSubstr("\r\nX-Accel-Buffering: no\r\n"));
}

TEST_F(ServerTest, AWatchGetsResultsWithoutWaitingForItsPlannerToMissTheStore) {
  Start();
  int heartbeats = 0;
  const auto commit_once_settled = [&] {
    if (++heartbeats != 4) return absl::OkStatus();
    OnLoop([&] { planners_[0]->store.cut_off = true; });
    Commit({TestResult("q", first_)});
    return absl::OkStatus();
  };
  bool seemed_well = false;
  const auto take = [&](const std::string&) {
    OnLoop([&] { seemed_well = planners_[0]->node.leadership().StoreReachable(); });
    return false;
  };
  ASSERT_TRUE(Connect()->Watch("results", {}, take, nullptr, commit_once_settled).ok());
  EXPECT_TRUE(seemed_well);
}

TEST_F(ServerTest, SaysWhyAndWhatIsPastTheRetention) {
  Start();
  Commit({TestResult("q", first_)});
  Commit({TestResult("q", first_ + 1, {{"192.0.2.7", 500}})});
  OnLoop([&] { store::DeleteResultsBefore(planners_[0]->store, first_ + 1, [](auto) {}); });
  const auto client = Connect();
  const auto why = [&](Window window) {
    return client->Get({"queries", "q", "why"},
                       {{"key", "192.0.2.7"}, {"window", std::to_string(window)}});
  };
  EXPECT_EQ(why(first_ + 1).value()["answer"], "present");
  EXPECT_TRUE(absl::IsNotFound(why(first_ + 2).status()));
  EXPECT_TRUE(absl::IsOutOfRange(why(first_).status()));
  EXPECT_EQ(client->Get({"queries", "q", "result"}).value()["window"], first_ + 1);
  EXPECT_TRUE(absl::IsNotFound(client->Get({"queries", "q/result"}).status()));
  EXPECT_TRUE(absl::IsOutOfRange(
      client->Watch("results", {{"from", std::to_string(first_)}}, [](auto) { return false; })));
}

TEST_F(ServerTest, SaysWhatAThrottledQueryIsShortOf) {
  Start();
  ASSERT_TRUE(Connect()->Change(Adding("q")).ok());
  query::Result result = TestResult("q", first_ + 2, {}, {"192.0.2.0/24"});
  result.affected[0].reason = query::Reason::kThrottled;
  Commit({result});
  const auto why = [&](const std::string& key) {
    const std::string window = std::to_string(result.window);
    return Connect()->Get({"queries", "q", "why"}, {{"key", key}, {"window", window}}).value();
  };
  EXPECT_EQ(why("192.0.2.7")["shortage"]["resource"], "tuples");
  EXPECT_FALSE(why("198.51.100.7").contains("shortage"));
}

TEST_F(ServerTest, MetricsShowOnlyTheLargestRows) {
  Start();
  ASSERT_TRUE(Connect()->Change(Adding("q")).ok());
  query::Result result = TestResult("q", first_ + 2);
  for (uint32_t i = 1; i <= 100; ++i) result.rows.push_back({Prefix::V4(i), i});
  Commit({result});
  const std::string metrics = Http("GET /metrics");
  EXPECT_THAT(metrics, HasSubstr(R"(needlepoint_query_rows{query="q"} 100)"));
  EXPECT_THAT(metrics,
              HasSubstr(R"(needlepoint_query_value{query="q",key="0.0.0.91",column="n"} 91)"));
  EXPECT_THAT(metrics, testing::Not(HasSubstr("0.0.0.90")));
}

TEST_F(ServerTest, MetricsShowTheLargestOfEachValue) {
  Start();
  ASSERT_TRUE(Connect()->Change(Adding("q")).ok());
  query::Result result = TestResult("q", first_ + 2);
  result.columns.push_back({"bytes", Type::kNumber, true});
  for (uint32_t i = 1; i <= 100; ++i) result.rows.push_back({Prefix::V4(i), i, 1'000 - i});
  Commit({result});
  const std::string metrics = Http("GET /metrics");
  EXPECT_THAT(metrics, HasSubstr(R"(key="0.0.0.100",column="n"} 100)"));
  EXPECT_THAT(metrics, HasSubstr(R"(key="0.0.0.1",column="bytes"} 999)"));
  EXPECT_THAT(metrics, testing::Not(HasSubstr("0.0.0.11")));
}

TEST_F(ServerTest, AQueryKeepsItsMetricsUntilItsScheduledRemoval) {
  Start();
  ASSERT_TRUE(Connect()->Change(Adding("q")).ok());
  ASSERT_TRUE(Connect()->Change({.remove = {"q"}, .window = first_ + 50}).ok());
  EXPECT_THAT(Http("GET /metrics"), HasSubstr(R"(needlepoint_query_coarse{query="q"})"));
}

TEST_F(ServerTest, AnEventSourceIsToldToRetryWhileTheStoreIsAway) {
  Start();
  OnLoop([&] { planners_[0]->store.cut_off = true; });
  EXPECT_THAT(Http("GET /v1/results"), Status(503));
  EXPECT_THAT(Http("GET /v1/results", "Accept: text/event-stream\r\n"),
              testing::AllOf(Status(200), HasSubstr("text/event-stream"), HasSubstr("\nretry: ")));
}

TEST_F(ServerTest, AFailedChangeIsAnErrorWhateverTheClientAccepts) {
  Start();
  OnLoop([&] { planners_[0]->store.cut_off = true; });
  net::asio::ip::tcp::socket socket =
      Send("POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nAccept: text/event-stream\r\n" + kJson +
           "Content-Length: 17\r\n\r\n" + R"({"remove": ["q"]})");
  std::string text;
  net::asio::read_until(socket, net::asio::dynamic_buffer(text), "\r\n");
  EXPECT_THAT(text, Status(503));
  EXPECT_THAT(Http("GET /v1/queries", "Accept: text/event-stream\r\n"), Status(503));
}

TEST_F(ServerTest, BodiesThatNeedNoWriteTokenLeaveRoomForAChange) {
  Start();
  std::vector<net::asio::ip::tcp::socket> idle;
  for (const std::string line : {"GET /", "POST /v1/plans"}) {
    for (size_t i = 0; i < kMaxBytesInAllBodies / kMaxBodyBytes; ++i) {
      idle.push_back(Send(fmt::format(
          "{} HTTP/1.1\r\nHost: localhost\r\n{}Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
          line, kJson, kMaxBodyBytes)));
      std::string text;
      net::asio::read_until(idle.back(), net::asio::dynamic_buffer(text), "\r\n");
    }
    EXPECT_THAT(Http("POST /v1/changes", kJson, R"({"drain": ["ams-1"]})"), Status(200)) << line;
  }
}

TEST_F(ServerTest, ConnectionsThatShowedNoRightGiveWayToNewOnes) {
  RaiseOpenFileLimit();
  Start();
  const auto ask = [](net::asio::ip::tcp::socket& socket, const std::string& path) {
    net::ErrorCode closed;
    const std::string request = "HEAD " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    net::asio::write(socket, net::asio::buffer(request), closed);
    std::string text;
    net::asio::read_until(socket, net::asio::dynamic_buffer(text), "\r\n\r\n", closed);
    return text;
  };
  net::asio::ip::tcp::socket owner = Send("");
  ASSERT_THAT(ask(owner, "/v1/status"), Status(200));
  std::vector<net::asio::ip::tcp::socket> idle;
  for (size_t i = 0; i < kMaxConnections; ++i) {
    idle.push_back(Send(""));
    if (i % 8 == 0) ask(idle.back(), "/");
  }
  net::asio::ip::tcp::socket newcomer = Send("");
  EXPECT_THAT(ask(newcomer, "/v1/status"), Status(200));
  EXPECT_THAT(ask(owner, "/v1/status"), Status(200));
}

TEST_F(ServerTest, ACustomerLeavesConnectionsAndStreamsForOthers) {
  struct Silence : Stream {
    void Next(std::function<void(Piece)> /*done*/) override {}
    Piece Heartbeat() override { return {":\n\n"}; }
  };
  const auto screen = [](Call& call) {
    call.is_public = false;
    call.caller = {.name = call.Parameter("token"), .writes = false, .label = "customer"};
    return std::nullopt;
  };
  const auto answer = [](const Call& call, const Respond& respond) {
    respond({.stream = call.path == "/stream" ? std::make_shared<Silence>() : nullptr});
  };
  auto server = HttpServer::Open(loop_.io(), {"127.0.0.1", 0}, nullptr, {screen, answer}).value();
  Start();
  addresses_[0].port = server->port();
  std::vector<net::asio::ip::tcp::socket> held;
  const auto accepted = [&](const std::string& target, int tries) {
    int count = 0;
    while (tries-- > 0) {
      held.push_back(Send("GET " + target + " HTTP/1.1\r\nHost: localhost\r\n\r\n"));
      std::string head;
      net::asio::read_until(held.back(), net::asio::dynamic_buffer(head), "\r\n\r\n");
      count += head.starts_with("HTTP/1.1 200") ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(accepted("/stream?token=acme", 70), 64);
  EXPECT_EQ(accepted("/plain?token=acme", 70), 128 - 70);
  EXPECT_EQ(accepted("/stream?token=globex", 1), 1);
  OnLoop([&] { server.reset(); });
}

TEST_F(ServerTest, ANewTokenWorksAtAPlannerWhoseCopyLags) {
  Start();
  const auto ask = [&](const std::string& secret) {
    return Http("GET /v1/queries", "Authorization: Bearer " + secret + "\r\n");
  };
  ASSERT_THAT(Http("GET /v1/queries"), Status(200));
  const std::string secret = NewSecret();
  OnLoop([&] { planners_[0]->store.waits_lag = 600 * kSecond; });
  std::swap(addresses_[0], addresses_[1]);
  ASSERT_THAT(Http("POST /v1/tokens/new", "Content-Type: application/json\r\n",
                   Json({{"sha256", Sha256Of(secret)}}).dump()),
              Status(200));
  std::swap(addresses_[0], addresses_[1]);
  EXPECT_THAT(ask(secret), Status(200));
  EXPECT_THAT(ask(NewSecret()), Status(401));
}

TEST_F(ServerTest, AStreamDoesNotResumeAcrossARestore) {
  Start();
  net::asio::ip::tcp::socket socket = Send("GET /v1/results HTTP/1.1\r\nHost: localhost\r\n\r\n");
  std::string text;
  net::asio::read_until(socket, net::asio::dynamic_buffer(text), "\n\n");
  const std::string id = SseParser().Feed(text.substr(text.find("id: "))).at(0).id;
  EXPECT_THAT(Http("HEAD /v1/results?after=" + id), Status(200));
  OnLoop([&] {
    ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kEpochKey, "restored")}}).ok());
    planners_.push_back(std::make_unique<Process>(*this, 2));
    addresses_[0].port = planners_.back()->server->port();
  });
  EXPECT_THAT(Http("HEAD /v1/results?after=" + id), Status(400));
  EXPECT_THAT(Http("HEAD /v1/results?after=1-1-1-0-0-"), Status(200));  // As 0.5.0 gave them.
}

TEST_F(ServerTest, APlannerThatStartsLateShowsTheEarlierResults) {
  Start();
  ASSERT_TRUE(Connect()->Change(Adding("q")).ok());
  for (Window window = first_ - 5; window < first_; ++window) Commit({TestResult("q", window)});
  const auto restart = [&] {
    OnLoop([&] {
      planners_.push_back(std::make_unique<Process>(*this, 2));
      addresses_[0].port = planners_.back()->server->port();
    });
  };
  restart();
  EXPECT_EQ(Connect()->Get({"queries", "q"}).value()["history"].size(), 5);
  restart();
  EXPECT_THAT(Connect()->Get({"timeline"}).value()["queries"].dump(), HasSubstr("eeeee"));

  // A reading that takes long does not make the planner seem silent.
  restart();
  ASSERT_TRUE(Connect()->Get({"queries"}).ok());
  OnLoop([&] {
    planners_.back()->store.patience = 20 * kSecond;
    planners_.back()->store.cut_off = true;
  });
  const Nanos began = net::SteadyNow();
  EXPECT_THAT(Http("GET /v1/timeline"), Status(200));
  EXPECT_LT(net::SteadyNow() - began, 10 * kSecond);
}

TEST_F(ServerTest, APlannerThatWasCutOffShowsTheResultsThatItMissed) {
  Start();
  ASSERT_TRUE(Connect()->Change(Adding("q")).ok());
  const auto shows = [&](const std::string& marks) {
    for (const Nanos end = net::SteadyNow() + 20 * kSecond; net::SteadyNow() < end;) {
      if (Http("GET /v1/timeline").find(marks) != std::string::npos) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    return false;
  };
  Commit({TestResult("q", first_ - 6)});
  ASSERT_TRUE(shows("e\""));
  OnLoop([&] {  // The planners hear nothing until the store's history is gone.
    for (Window window = first_ - 5; window < first_; ++window)
      control::PutResults(database_, {TestResult("q", window)});
    ASSERT_TRUE(database_.Compact(database_.revision()).ok());
  });
  EXPECT_TRUE(shows("eeeeee"));
}

TEST(OpenApiTest, DescribesExactlyTheRoutes) {
  using Operations = std::map<std::string, std::pair<std::set<std::string>, std::string>>;
  Operations served;
  for (const Routes::Route& route : Routes::All()) {
    served[route.method + ' ' + route.path] = {
        {route.parameters.begin(), route.parameters.end()},
        std::array{"none", "read", "write", "manage"}[static_cast<size_t>(route.access)]};
  }
  const Json file = Json::parse(WebFiles().at("openapi.json"));
  Operations described;
  for (const auto& [path, item] : file["paths"].items()) {
    for (const auto& [method, operation] : item.items()) {
      auto& [parameters, token] = described[(method == "get" ? "GET " : "POST ") + path];
      token = operation["x-token"];
      for (const Json& reference : operation.value("parameters", Json::array())) {
        const Json& parameter =
            file.at(Json::json_pointer(reference["$ref"].get<std::string>().substr(1)));
        if (parameter["in"] == "query") parameters.insert(parameter["name"]);
      }
    }
  }
  EXPECT_EQ(described, served);
}

TEST_F(ServerTest, AnotherUserNeedsAToken) {
  if (!net::AsAnotherUser::Possible()) GTEST_SKIP() << "needs root";
  const TemporaryFolder folder;
  local_tokens_ = folder.path();
  ASSERT_TRUE(net::IssueCredentials(local_tokens_, {}).ok());
  const Tokens tokens = Tokens::Load(local_tokens_).value();
  Start();
  EXPECT_TRUE(Connect()->Change(Adding("q")).ok());
  const net::AsAnotherUser stranger;
  EXPECT_TRUE(absl::IsUnauthenticated(Connect()->Get({"queries"}).status()));
  EXPECT_THAT(Http("GET /metrics"), Status(401));
  EXPECT_THAT(Http("GET /v1/results"), Status(401));
  EXPECT_THAT(Http("GET /"), Status(200));
  EXPECT_TRUE(Connect(tokens.read)->Get({"queries"}).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(tokens.read)->Change({.remove = {"q"}}).status()));
  EXPECT_TRUE(Connect(tokens.write)->Change({.remove = {"q"}}).ok());
}

TEST_F(ServerTest, TheClientTellsAnotherUserAtAPlannersPortNothing) {
  if (!net::AsAnotherUser::Possible()) GTEST_SKIP() << "needs root";
  Start();
  using net::asio::ip::tcp;
  tcp::acceptor squatter = [&] {
    const net::AsAnotherUser stranger;
    return tcp::acceptor(client_io_, {net::asio::ip::address_v4::loopback(), 0});
  }();
  addresses_.insert(addresses_.begin(), {"127.0.0.1", squatter.local_endpoint().port()});
  const auto client = Client::Open({.addresses = addresses_, .owner = geteuid()}).value();
  EXPECT_TRUE(client->Change(Adding("q")).ok());
  tcp::socket lured = squatter.accept();
  std::string heard;
  net::ErrorCode end;
  net::asio::read(lured, net::asio::dynamic_buffer(heard), end);
  EXPECT_EQ(heard, "");
}

TEST_F(ServerTest, AClientThatIsGivenOnlyAnAddressTellsAnotherUserThereNothing) {
  if (!net::AsAnotherUser::Possible()) GTEST_SKIP() << "needs root";
  using net::asio::ip::tcp;
  tcp::acceptor squatter = [&] {
    const net::AsAnotherUser stranger;
    return tcp::acceptor(client_io_, {net::asio::ip::address_v4::loopback(), 0});
  }();
  const Endpoint endpoint{.addresses = {{"127.0.0.1", squatter.local_endpoint().port()}},
                          .token = "secret",
                          .timeout = 300 * kMillisecond};
  EXPECT_FALSE(Client::Open(endpoint).value()->Get({"status"}).ok());
  tcp::socket lured = squatter.accept();
  std::string heard;
  net::ErrorCode end;
  net::asio::read(lured, net::asio::dynamic_buffer(heard), net::asio::transfer_at_least(1), end);
  EXPECT_THAT(heard, testing::Not(HasSubstr("secret")));
}

TEST(AccessControlTest, WithoutTokensOnlyTheOwnerGetsInAndKeepsItsRate) {
  AccessControl access_control(/*has_tls=*/false, std::nullopt);
  Call call{.from_another_user = true, .headers = {{"host", "localhost"}}};
  for (int64_t i = 0; i < kRequestBurst; ++i) {
    ASSERT_EQ(access_control.Check(call, Access::kRead, kSecond).value_or(Reply()).status, 403);
  }
  call.from_another_user = false;
  EXPECT_FALSE(access_control.Check(call, Access::kWrite, kSecond));
}

}  // namespace
}  // namespace needlepoint::api
