#include <absl/time/clock.h>

#include <boost/asio/read_until.hpp>

#include "api/alertmanager.h"
#include "api/postgres_rows.h"
#include "api/test_server.h"
#include "base/time_format.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

// Each value's key, name, bounds and exactness.
std::vector<std::string> ValueRowsOf(const query::Result& result) {
  const auto record = std::make_shared<const delivery::Record>(
      delivery::Record{.query = "q", .lines = {query::FormatResult(result)}});
  std::vector<std::string> rows;
  const auto insert = [&](const std::vector<std::string>& parameters, bool /*is_last*/) {
    for (Json& row : Json::parse(parameters.at(1))) {
      rows.push_back(Json{row["key"]["ip.dst"], row["low"], row["high"], row["exact"]}.dump());
    }
    return absl::OkStatus();
  };
  EXPECT_EQ(InsertResults({&record, 1}, kSecond, insert), absl::OkStatus());
  return rows;
}

TEST(PostgresRowsTest, AValueHasTheBoundsOfTheNarrowestEntryThatCoversIt) {
  query::Result result = control::TestResult(
      "q", 1, {{"10.0.0.1", 5}, {"10.0.0.2", 6}, {"10.1.0.1", 7}, {"192.0.2.1", INT64_MAX}},
      {"10.0.0.0/8", "10.0.0.1", "10.0.0.0/24"});
  const std::string& column = result.columns[1].name;
  result.affected[0].bounds = {};
  result.affected[1].bounds[column] = {5, 9};
  result.affected[2].bounds[column] = {0, 70};
  EXPECT_THAT(
      ValueRowsOf(result),
      testing::ElementsAre(R"(["10.0.0.1",5,9,false])", R"(["10.0.0.2",6,70,false])",
                           R"(["10.1.0.1",7,null,false])",
                           R"(["192.0.2.1",9223372036854775807,9223372036854775807,true])"));
}

TEST(PostgresRowsTest, ASampledResultSaysWhyItIsNotExact) {
  query::Result result = control::TestResult("q", 1, {{"10.0.0.1", 5}});
  result.sampled = {.switches = 3, .one_in = 1'000};
  const std::string line = query::FormatResult(result);
  const auto record =
      std::make_shared<const delivery::Record>(delivery::Record{.query = "q", .lines = {line}});
  Json row;
  const auto insert = [&](const std::vector<std::string>& parameters, bool /*is_last*/) {
    row = Json::parse(parameters.at(0)).at(0);
    return absl::OkStatus();
  };
  EXPECT_EQ(InsertResults({&record, 1}, kSecond, insert), absl::OkStatus());
  EXPECT_EQ(row["exact"], false);
  ASSERT_EQ(row["affected"].size(), 1);
  EXPECT_EQ(row["affected"][0]["keys"], Json::object());
  EXPECT_EQ(row["affected"][0]["reason"], "sampled");
  EXPECT_EQ(row["affected"][0]["sampled"], Json::parse(line)["sampled"]);
  EXPECT_THAT(ValueRowsOf(result), testing::ElementsAre(R"(["10.0.0.1",5,5,false])"));
}

TEST(PostgresRowsTest, ARowWithoutValuesIsKept) {
  query::Result result = control::TestResult("q", 1, {{"10.0.0.1", 5}});
  result.columns.pop_back();
  result.rows[0].pop_back();
  EXPECT_THAT(ValueRowsOf(result), testing::ElementsAre(R"(["10.0.0.1",null,null,true])"));
}

TEST_F(ServerTest, AnAlertThatBecomesCertainEndsAsSuspectedAtAlertmanager) {
  std::map<std::string, bool> firing;  // By certainty.
  std::promise<void> suspected;
  std::promise<void> certain;
  const auto receive = [&](const Call& call, const Respond& respond) {
    EXPECT_EQ(call.path, "/am/api/v2/alerts");
    for (const Json& alert : Json::parse(call.body)) {
      const std::string certainty = alert["labels"]["certainty"];
      if (firing.insert_or_assign(certainty, !alert.contains("endsAt")).second)
        (certainty == "certain" ? certain : suspected).set_value();
    }
    respond({});
  };
  const auto receiver = Receiver(receive);
  cluster_.config.alertmanagers = {fmt::format("http://127.0.0.1:{}/am", receiver->port())};
  Start();
  query::Result doubted = control::TestResult("q", first_, {{"192.0.2.7", 500}}, {"0.0.0.0/0"});
  doubted.suspects = std::exchange(doubted.rows, {});
  doubted.suspects_over_threshold = true;
  Commit({doubted});
  suspected.get_future().wait();
  Commit({control::TestResult("q", first_ + 1, {{"192.0.2.7", 500}})});
  certain.get_future().wait();
  TearDown();
  EXPECT_EQ(firing, (std::map<std::string, bool>{{"suspected", false}, {"certain", true}}));
}

TEST_F(ServerTest, ANewLeaderEndsAnAlertUnderItsOldLabelsAtAlertmanager) {
  std::map<std::string, bool> firing;  // By severity.
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    for (const Json& alert : Json::parse(call.body))
      firing[alert["labels"]["severity"]] = !alert.contains("endsAt");
    respond({});
  });
  const auto await = [&](const std::function<bool()>& condition) {
    for (bool holds = false; !holds; absl::SleepFor(absl::Milliseconds(20)))
      OnLoop([&] { holds = condition(); });
  };
  const auto commit = [&](Window window, const std::string& severity) {
    query::Result result = control::TestResult("q", window, {{"192.0.2.7", 500}});
    result.labels["severity"] = severity;
    Commit({result});
  };
  cluster_.config.alertmanagers = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  commit(first_, "minor");
  await([&] { return firing.contains("minor"); });
  await([&] {
    const auto notes = database_.Apply({.then = {store::Get(delivery::AllOutputNotes())}});
    return !notes->entries[0].empty();
  });
  OnLoop([&] {
    for (const auto& planner : planners_)
      planner->store.cut_off = planner->node.leadership().Leading();
  });
  commit(first_ + 1, "major");
  await([&] { return firing.contains("major"); });
  TearDown();
  EXPECT_FALSE(firing["minor"]);
}

TEST_F(ServerTest, AnEmptyCellIsNoLabelAtAlertmanager) {
  std::promise<Json> posted;
  bool first = true;
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    for (const Json& alert : Json::parse(call.body)) {
      if (std::exchange(first, false)) posted.set_value(alert["labels"]);
    }
    respond({});
  });
  cluster_.config.alertmanagers = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  query::Result result = control::TestResult("q", first_, {{"192.0.2.7", 500}});
  result.labels["severity"] = "high";
  result.columns.push_back({"severity", Type::kText});
  result.rows[0].emplace_back();
  Commit({result});
  EXPECT_EQ(posted.get_future().get()["severity"], "high");
  TearDown();
}

TEST_F(ServerTest, AnAlertThatHasEndedWhenItIsPostedFiresLongEnoughToPage) {
  std::promise<Nanos> ends;
  bool first = true;
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    for (const Json& alert : Json::parse(call.body)) {
      if (alert.contains("endsAt") && std::exchange(first, false))
        ends.set_value(ParseInstant(alert["endsAt"].get<std::string>()).value_or(0));
    }
    respond({});
  });
  cluster_.config.alertmanagers = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  cluster_.config.alert_end_hold = 0;
  const Nanos began = net::WallNow();
  Start();
  Commit({control::TestResult("q", first_, {{"192.0.2.7", 500}})});
  Commit({control::TestResult("q", first_ + 1, {})});
  EXPECT_GT(ends.get_future().get(), began + 5 * kSecond);
  TearDown();
}

TEST_F(ServerTest, SoDoesOneThatTheLastLeaderHasPosted) {
  std::promise<Nanos> ends;
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    ends.set_value(ParseInstant(Json::parse(call.body).at(0).value("endsAt", "")).value_or(0));
    respond({});
  });
  Start();
  const Json end = {{"event", "end"}, {"id", "a"}, {"labels", Json::object()}};
  const Sink::Lines lines = {
      {std::make_shared<delivery::Record>(delivery::Record{.lines = {end.dump()}})}};
  const Nanos began = net::WallNow();
  std::optional<Alertmanager> manager;
  OnLoop([&] {
    const auto url = ParseWebhookUrl(fmt::format("http://127.0.0.1:{}", receiver->port()));
    manager.emplace(loop_.io(), planners_[0]->node.context(), url.value_or(WebhookUrl{}))
        .Recall("true\t{}\ta\n");
    manager->Send(lines, [](const auto&) {});
  });
  EXPECT_GT(ends.get_future().get(), began + 5 * kSecond);
  TearDown();
}

TEST_F(ServerTest, AnAlertEndsByAlertmanagersClock) {
  const Nanos theirs = net::WallNow() - 3'600 * kSecond;
  const std::string date = absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT",
                                            absl::FromUnixNanos(theirs), absl::UTCTimeZone());
  net::asio::ip::tcp::acceptor receiver(client_io_, {net::asio::ip::address_v4::loopback(), 0});
  const auto take_post = [&] {
    net::asio::ip::tcp::socket socket = receiver.accept();
    std::string post;
    net::asio::read_until(socket, net::asio::dynamic_buffer(post), ']');
    const std::string answer = fmt::format(
        "HTTP/1.1 200 OK\r\nDate: {}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", date);
    net::asio::write(socket, net::asio::buffer(answer));
    return Json::parse(post.substr(post.find('[')));
  };
  Start();
  const Json end = {{"event", "end"}, {"window", first_}, {"id", "a"}};
  const Sink::Lines lines = {
      {std::make_shared<delivery::Record>(delivery::Record{.lines = {end.dump()}})}};
  std::optional<Alertmanager> manager;
  std::promise<void> sent;
  const auto send = [&](const absl::Status&) {
    manager->Send(lines, [&](const auto&) { sent.set_value(); });
  };
  const auto url =
      ParseWebhookUrl(fmt::format("http://127.0.0.1:{}", receiver.local_endpoint().port()));
  OnLoop([&] {
    manager.emplace(loop_.io(), planners_[0]->node.context(), url.value_or(WebhookUrl{}))
        .Refresh(true, [&](const absl::Status&) { manager->Repost(send); });
  });
  take_post();
  EXPECT_LT(ParseInstant(take_post().at(0).value("endsAt", "")).value_or(kNever),
            theirs + 600 * kSecond);
  sent.get_future().wait();
  TearDown();
}

TEST_F(ServerTest, FiringAlertsArePostedAgainInPartsThatTheReceiverTakes) {
  std::set<std::string> taken;
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    const Json alerts = Json::parse(call.body);
    if (alerts.size() > 2) return respond({.status = 413});
    for (const Json& alert : alerts) taken.insert(alert["labels"]["ip_dst"].get<std::string>());
    respond({});
  });
  Start();
  std::map<std::string, int64_t> victims;
  for (int i = 1; i <= 9; ++i) victims[fmt::format("192.0.2.{}", i)] = 500;
  Commit({control::TestResult("q", first_, victims)});
  while (Http("GET /v1/alerts").find("192.0.2.9") == std::string::npos)
    absl::SleepFor(absl::Milliseconds(20));
  std::promise<absl::Status> refreshed;
  std::optional<Alertmanager> manager;
  const std::function<void(absl::Status)> go_on = [&](const absl::Status& status) {
    status.ok() && manager->HasReposts() ? manager->Repost(go_on) : refreshed.set_value(status);
  };
  OnLoop([&] {
    const auto url = ParseWebhookUrl(fmt::format("http://127.0.0.1:{}", receiver->port()));
    manager.emplace(loop_.io(), planners_[0]->node.context(), url.value_or(WebhookUrl{}))
        .Refresh(true, go_on);
  });
  EXPECT_EQ(refreshed.get_future().get(), absl::OkStatus());
  TearDown();
  EXPECT_EQ(taken.size(), victims.size());
}

TEST_F(ServerTest, AnAlertThatEndsDuringARefreshIsNotPostedAgain) {
  std::vector<bool> firing;
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    for (const Json& alert : Json::parse(call.body)) firing.push_back(!alert.contains("endsAt"));
    respond({});
  });
  Start();
  Commit({control::TestResult("q", first_, {{"192.0.2.7", 500}})});
  std::string open;
  while ((open = Http("GET /v1/alerts")).find("192.0.2.7") == std::string::npos)
    absl::SleepFor(absl::Milliseconds(20));
  const Json end = {{"event", "end"}, {"id", delivery::AlertIdIn(open)}};
  const Sink::Lines lines = {
      {std::make_shared<delivery::Record>(delivery::Record{.lines = {end.dump()}})}};
  std::promise<absl::Status> reposted;
  std::optional<Alertmanager> manager;
  const auto repost = [&](const Sink::Outcome&) {
    manager->Repost([&](const absl::Status& status) { reposted.set_value(status); });
  };
  OnLoop([&] {
    const auto url = ParseWebhookUrl(fmt::format("http://127.0.0.1:{}", receiver->port()));
    manager.emplace(loop_.io(), planners_[0]->node.context(), url.value_or(WebhookUrl{}))
        .Refresh(true, [&](const absl::Status&) { manager->Send(lines, repost); });
  });
  EXPECT_EQ(reposted.get_future().get(), absl::OkStatus());
  TearDown();
  EXPECT_THAT(firing, testing::ElementsAre(false));
}

TEST_F(ServerTest, ANewLeaderKeepsAWebhooksFailureUntilItHasTakenAnEvent) {
  std::promise<void> retried;
  int posts = 0;
  const auto receiver = Receiver([&](const Call&, const Respond& respond) {
    if (++posts == 2) retried.set_value();
    respond({.status = 401});
  });
  const std::string url = fmt::format("http://127.0.0.1:{}", receiver->port());
  cluster_.config.webhooks = {url};
  const std::string key = "output-problems/" + delivery::Destination{.url = url}.Id();
  ASSERT_TRUE(
      database_.Apply({.then = {store::Put(key, "The webhook at " + url + " is failing: 401.")}})
          .ok());
  Start();
  Commit({control::TestResult("q", first_, {{"192.0.2.7", 500}})});
  retried.get_future().wait();
  TearDown();
  EXPECT_THAT(database_.Apply({.then = {store::Get({key})}})->entries[0].at(0).value,
              testing::HasSubstr("is failing"));
}

TEST_F(ServerTest, AnEventThatAWebhookRefusesForASecondStillReachesIt) {
  std::vector<std::string> taken;
  std::promise<void> ended;
  int posts = 0;
  const auto receiver = Receiver([&](const Call& call, const Respond& respond) {
    if (++posts < 4) return respond({.status = 400});
    taken.push_back(Json::parse(call.body)["key"]["ip.dst"]);
    respond({});
    if (taken.size() == 2) ended.set_value();
  });
  cluster_.config.webhooks = {fmt::format("http://127.0.0.1:{}", receiver->port())};
  Start();
  Commit({control::TestResult("q", first_, {{"192.0.2.7", 500}, {"192.0.2.8", 500}})});
  ended.get_future().wait_for(std::chrono::minutes(1));
  TearDown();
  EXPECT_THAT(taken, testing::UnorderedElementsAre("192.0.2.7", "192.0.2.8"));
}

}  // namespace
}  // namespace needlepoint::api
