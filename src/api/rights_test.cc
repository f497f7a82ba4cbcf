// Every route, with every kind of token.
#include <absl/strings/match.h>

#include "api/limits.h"
#include "api/postgres_rows.h"
#include "api/routes.h"
#include "api/token_routes.h"
#include "control/token_nets.h"
#include "planner/test_planners.h"
#include "protocol/level.h"

namespace needlepoint::api {
namespace {

// The kinds of token, by letter: R and W are read.token and write.token, r and w are named ones,
// l reads and m writes with a limit to a label, x is revoked, ? is damaged, and - is none.
constexpr std::string_view kTokenKinds = "RWrwlmx?-";
constexpr const char* kValidKinds = "RWrwlm";

struct RouteTrial {
  std::string admitted;  // The other valid kinds get 403, and the rest 401.
  std::string path;      // If the route's has a parameter.
  std::multimap<std::string, std::string> parameters;
  std::string body;
};

const std::map<std::string, RouteTrial> kRouteTrials = {
    {"/v1/status", {kValidKinds}},
    {"/v1/switches", {"RWrw"}},
    {"/v1/timeline", {kValidKinds}},
    {"/v1/windows", {"RWrw"}},
    {"/v1/windows/{window}", {"RWrw", "/v1/windows/latest"}},
    {"/v1/queries", {kValidKinds}},
    {"/v1/queries/{name}", {kValidKinds, "/v1/queries/{}"}},
    {"/v1/queries/{name}/result", {kValidKinds, "/v1/queries/{}/result"}},
    {"/v1/queries/{name}/why", {kValidKinds, "/v1/queries/{}/why", {{"key", "0.0.0.0/0"}}}},
    {"/v1/changes", {.admitted = "Wwm", .body = R"({"remove": ["nothing"]})"}},
    {"/v1/plans", {.admitted = "RWrwm", .body = R"({"remove": ["nothing"]})"}},
    {"/v1/results", {kValidKinds, "", {{"from", "oldest"}}}},
    {"/v1/events", {kValidKinds, "", {{"from", "oldest"}}}},
    {"/v1/history/results", {kValidKinds, "", {{"from", "1h"}, {"query", "{}"}}}},
    {"/v1/history/events", {kValidKinds, "", {{"from", "1h"}}}},
    {"/v1/past",
     {"Wwm", "", {{"from", "1m"}}, R"({"sources": [{"text": "query q { packets }"}]})"}},
    {"/v1/past/{id}", {"Wwm"}},
    {"/v1/alerts", {kValidKinds}},
    {"/v1/tokens", {"W"}},
    {"/v1/tokens/{name}",
     {"W", "/v1/tokens/new", {}, R"({"sha256": ")" + Sha256Of("new") + R"("})"}},
    {"/v1/tokens/{name}/revoke", {"W", "/v1/tokens/x/revoke"}},
    {"/v1/change-log", {"RWrw"}},
    {"/metrics", {kValidKinds}},
    {"/{file}", {std::string(kTokenKinds), "/"}}};

// The parameter says whether the server has TLS. Without it, the caller is the cluster's owner.
class RightsTest : public planner::PlannersTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    Start();
    routes_.emplace(Node(), AccessControl(GetParam(), Tokens{"reads", "writes"}), nullptr,
                    outputs_);
    AddToken('r', {{"write", false}});
    AddToken('w', {{"write", true}});
    AddToken('l', {{"label", "customer=acme"}});
    AddToken('m', {{"label", "customer=acme"}, {"write", true}, {"nets", {"all"}}});
    AddToken('x', {{"write", true}});
    Ask('W', {.method = "POST", .path = "/v1/tokens/x/revoke"});
    secrets_['?'] = secrets_['w'].substr(0, 30);
    std::vector<query::Result> results;
    for (const auto& [name, victim] :
         std::map<std::string, std::string>{{"acme", "192.0.2.7"}, {"globex", "203.0.113.9"}}) {
      const allocate::Verdict verdict = Change(
          control::TestChange(control::TestSource(fmt::format(R"({0} [customer = "{0}"])", name))));
      results.push_back(control::TestResult(name, verdict.first_window, {{victim, 500}}));
      results.back().labels["customer"] = name;
    }
    time_.RunUntil((results.back().window + 1) * kLength);
    control::PutResults(database_, results, results.front().window + 1);
    const Window window = results.back().window;
    const protocol::TimelineReport times{.commits = {{window, "globex"}}};
    Node().Receive({protocol::Role::kStream, 0},
                   protocol::UsageReport{.window = window, .timeline = times}, 0);
    time_.RunFor(2 * kLength + timeline::kReportingTime + control::kBeat);
  }

  void AddToken(char kind, const Json& rights) {
    const Reply reply = Ask(
        'W', {.method = "POST", .path = fmt::format("/v1/tokens/{}", kind), .body = rights.dump()});
    secrets_[kind] = Json::parse(reply.body).at("secret");
  }

  // A stream's first pieces become the body.
  Reply Ask(char kind, Call call) {
    call.headers = {{"host", "localhost"}, {"content-type", "application/json"}};
    if (kind != '-') call.headers["authorization"] = "Bearer " + secrets_.at(kind);
    if (const std::optional<Reply> refusal = routes_->Screen(call)) return *refusal;
    Reply reply = Await<Reply>([&](auto done) { routes_->Answer(call, done); }).value();
    for (int i = 0; reply.stream && i < 8; ++i)
      reply.body += Await<Stream::Piece>([&](auto done) { reply.stream->Next(done); }).value().text;
    return reply;
  }

  Reply Try(const Routes::Route& route, char kind, const std::string& query = "acme") {
    const RouteTrial& trial = kRouteTrials.at(route.path);
    Call call{.method = route.method, .path = route.path, .body = trial.body};
    if (!trial.path.empty()) call.path = fmt::format(fmt::runtime(trial.path), query);
    for (const auto& [name, value] : trial.parameters)
      call.parameters.emplace(name, fmt::format(fmt::runtime(value), query));
    if (route.path == "/v1/past") {
      Submit({.level = protocol::kRecordingLevel}).status().IgnoreError();
      time_.RunFor(kQuestionLife + control::kBeat);  // Makes room.
    }
    if (route.path == "/v1/past/{id}") call.path = "/v1/past/" + AskAboutPast(kind);
    return Ask(kind, call);
  }

  std::string AskAboutPast(char kind) {
    const auto route = std::ranges::find(Routes::All(), "/v1/past", &Routes::Route::path);
    return Json::parse(Try(*route, kind).body).value("id", "none");
  }

  Outputs outputs_;
  std::optional<Routes> routes_;
  std::map<char, std::string> secrets_ = {{'R', "reads"}, {'W', "writes"}};
};

INSTANTIATE_TEST_SUITE_P(Tls, RightsTest, testing::Bool());

TEST_P(RightsTest, EachRouteAdmitsExactlyItsKindsOfToken) {
  EXPECT_EQ(Routes::All().size(), kRouteTrials.size());
  for (const Routes::Route& route : Routes::All()) {
    ASSERT_TRUE(kRouteTrials.contains(route.path)) << route.path << " needs a trial";
    for (const char kind : kTokenKinds) {
      const char rights = kind == '-' && !GetParam() ? 'W' : kind;
      const auto is_in = [&](std::string_view kinds) { return kinds.find(rights) != kinds.npos; };
      const int refusal = is_in(kValidKinds) ? 403 : 401;
      const Reply reply = Try(route, kind);
      EXPECT_EQ(reply.status, is_in(kRouteTrials.at(route.path).admitted) ? 200 : refusal)
          << route.path << " with " << kind << ": " << reply.body.substr(0, 100);
    }
  }
}

TEST_P(RightsTest, AQuestionAboutThePastIsItsOwnTokens) {
  const Call read{.method = "GET", .path = "/v1/past/" + AskAboutPast('w')};
  EXPECT_EQ(Ask('m', read).status, 404);
  EXPECT_EQ(Ask('w', read).status, 200);
  time_.RunFor(kQuestionLife + control::kBeat);
  EXPECT_EQ(Ask('w', read).status, 404);
}

TEST_P(RightsTest, AQuestionAboutComingWindowsEndsWhenASwitchJoinsThem) {
  ASSERT_TRUE(Submit({.level = protocol::kRecordingLevel}).ok());
  const Reply asked = Ask('w', {.method = "POST",
                                .path = "/v1/past",
                                .parameters = {{"from", "0s"}, {"windows", "100"}},
                                .body = kRouteTrials.at("/v1/past").body});
  const Call read{.method = "GET", .path = "/v1/past/" + Json::parse(asked.body).value("id", "")};
  EXPECT_EQ(Ask('w', read).status, 200);
  ASSERT_TRUE(Submit({.nodes = {{protocol::Role::kSwitch, "lon-1", "192.0.2.1:7400"}}}, 1).ok());
  EXPECT_THAT(Ask('w', read).body, testing::HasSubstr("switches have changed"));
  time_.RunFor(kQuestionLife + control::kBeat);
}

TEST_P(RightsTest, NoRouteShowsALimitedTokenAnotherCustomer) {
  std::vector<std::string> showing;  // To a token without a limit.
  for (const Routes::Route& route : Routes::All()) {
    if (absl::StrContains(Try(route, 'r', "globex").body, "203.0.113.9"))
      showing.push_back(route.path);
    for (const char kind : {'l', 'm'}) {
      EXPECT_THAT(Try(route, kind).body, Not(testing::ContainsRegex("globex|203.0.113")));
      EXPECT_THAT(Try(route, kind, "globex").body, Not(testing::HasSubstr("203.0.113")));
    }
  }
  EXPECT_THAT(showing, testing::SizeIs(8));
}

TEST_P(RightsTest, NoRouteShowsALimitedTokenTheStoresError) {
  planners_[0]->store.cut_off = true;
  const std::string error =
      Json::parse(Ask('r', {.method = "GET", .path = "/v1/queries"}).body).at("error");
  for (const Routes::Route& route : Routes::All()) {
    for (const char kind : {'l', 'm'})
      EXPECT_THAT(Try(route, kind).body, Not(testing::HasSubstr(error))) << route.path;
  }
}

TEST_P(RightsTest, APlanShowsACustomerNoRowOfATable) {
  const auto shown = [this](char kind) {
    return Ask(kind, {.method = "GET", .path = "/v1/queries/acme"}).body;
  };
  EXPECT_THAT(shown('l'), testing::HasSubstr("In the switches"));
  for (const char* steps :
       {"filter not ip.src in t | reduce n = count()",
        "reduce n = count() by ip.dst | lookup t on ip.dst | filter n > most"}) {
    Json change = Json::parse(R"({"sources": [{}],
        "tables": [{"paths": ["t.csv"], "text": "prefix,most\n198.51.100.0/24,777\n"}]})");
    change["sources"][0]["text"] = fmt::format(
        R"(table t from "t.csv" by prefix; query acme [customer = "acme"] {{ packets | {} }})",
        steps);
    ASSERT_EQ(Ask('W', {.method = "POST", .path = "/v1/changes", .body = change.dump()}).status,
              200);
    EXPECT_THAT(shown('r'), testing::HasSubstr("198.51.100"));
    EXPECT_THAT(shown('l'), Not(testing::HasSubstr("198.51.100")));
  }
}

TEST_P(RightsTest, ACustomersDryRunIsRefusedBeforeItsBodyIsLookedAt) {
  EXPECT_EQ(Ask('l', {.method = "POST", .path = "/v1/plans", .body = "no JSON"}).status, 403);
}

TEST_P(RightsTest, ReadersDryRunsLeaveRoomForEachOtherAndForOperators) {
  std::map<char, std::vector<int>> statuses;
  for (const char kind : std::string_view("rrrrrmmmW")) {
    Call call{.method = "POST", .path = "/v1/plans", .body = R"({"remove": ["acme"]})"};
    call.headers = {{"host", "localhost"},
                    {"content-type", "application/json"},
                    {"authorization", "Bearer " + secrets_.at(kind)}};
    ASSERT_FALSE(routes_->Screen(call));
    routes_->Answer(call,
                    [&, kind](const Reply& reply) { statuses[kind].push_back(reply.status); });
  }
  time_.RunFor(10 * kSecond);
  EXPECT_EQ(statuses['r'], std::vector({429, 200, 200, 200, 200}));
  EXPECT_EQ(statuses['m'], std::vector({429, 200, 200}));
  EXPECT_EQ(statuses['W'], std::vector{200});
}

TEST_P(RightsTest, NoTokenGetsNetsWhileAnOldPlannerCouldIgnoreThem) {
  const Call add{.method = "POST",
                 .path = "/v1/tokens/early",
                 .body = R"({"label": "a=b", "write": true, "nets": ["192.0.2.0/24"]})"};
  const Reply refusal = Ask('W', add);
  EXPECT_EQ(refusal.status, 400);
  EXPECT_THAT(refusal.body, testing::HasSubstr("upgrade"));
  EXPECT_THAT(Stored({"tokens/early"}), testing::IsEmpty());
  ASSERT_TRUE(Submit({.level = 2}, /*planner=*/1).ok());
  EXPECT_EQ(Ask('W', add).status, 200);
}

TEST_P(RightsTest, ALimitedWriterAsksOnlyAboutItsNets) {
  ASSERT_TRUE(Submit({.level = 2}).ok());
  AddToken('n', Json::parse(R"({"label": "customer=acme", "write": true,
                                "nets": ["192.0.2.0/24", "2001:db8::/32"]})"));
  const auto status = [&](const std::string& rest, const char* path = "/v1/changes") {
    Json change = Json::parse(R"({"sources": [{}]})");
    change["sources"][0]["text"] = R"(query spy [customer = "acme")" + rest;
    return Ask('n', {.method = "POST", .path = path, .body = change.dump()}).status;
  };
  EXPECT_EQ(status("] = syn_flood(192.0.2.0/25);"), 200);
  EXPECT_EQ(status("] = syn_flood(203.0.113.0/24);"), 403);
  EXPECT_EQ(status("] = syn_flood();", "/v1/plans"), 403);
  EXPECT_EQ(status(R"(, inspect_one_in = "8"] = syn_flood(192.0.2.0/25);)"), 403);
  for (const auto& [steps, expected] : std::map<std::string, int>{
           {"filter tcp.dstport == 80 | filter ip.src == 192.0.2.7 and ip.ttl > 3", 200},
           {"filter ip.dst in 192.0.2.0/24 or ipv6.dst in 2001:db8:1::/48", 200},
           {"filter ip.dst in 192.0.2.0/23", 403},
           {"filter udp.srcport == 53 and dns.a in 192.0.2.0/24", 403},
           {"filter not ip.dst in 192.0.2.0/24", 403},
           {"filter ip.dst in 192.0.2.0/24 or tcp.dstport == 80", 403},
           {"map ip.src, own = 192.0.2.7 | filter own in 192.0.2.0/24", 403}})
    EXPECT_EQ(status("] { packets | " + steps + " | reduce n = count() }"), expected) << steps;
  EXPECT_EQ(status(R"(] {
      let others = packets | reduce m = count() by in_port;
      packets | filter ip.dst in 192.0.2.0/24 | reduce n = count() by in_port
        | join others on in_port })"),
            403);
}

TEST_P(RightsTest, ALimitedWriterCanNeitherBlockNorPageAnybodyElse) {
  ASSERT_TRUE(Submit({.level = 2}).ok());
  AddToken('n', Json::parse(R"({"label": "customer=acme", "write": true,
                                "nets": ["192.0.2.0/24", "198.51.100.16/28"]})"));
  AddToken('t', {{"label", "on_call=red"}});
  const auto status = [&](const std::string& labels, const std::string& rest) {
    Json change = Json::parse(R"({"sources": [{}]})");
    change["sources"][0]["text"] = fmt::format(R"(query q [customer = "acme"{}] {})", labels, rest);
    return Ask('n', {.method = "POST", .path = "/v1/plans", .body = change.dump()}).status;
  };
  const std::string block = R"(, block = "TCP")";
  const std::string grouped = block + R"(, group_alerts_by = "")";
  for (const auto& [labels, steps, expected] :
       std::vector<std::tuple<std::string, std::string, int>>{
           {block, "filter ip.dst in 192.0.2.0/24 | reduce n = count() by net.dst", 200},
           {block, "filter ip.dst in 192.0.2.0/24 | distinct net = prefix(ip.dst, 24)", 200},
           {block, "filter ip.dst in 192.0.2.0/24 | distinct net = prefix(ip.dst, 23)", 403},
           {block, "filter ip.dst in 192.0.2.0/24 | distinct net = ip.src", 403},
           {block, "filter ip.dst in 192.0.2.0/24 | distinct net = 203.0.113.9", 403},
           {block, "filter ip.src in 192.0.2.0/24 | reduce n = count() by ip.dst", 403},
           {"", "filter ip.src in 192.0.2.0/24 | reduce n = count() by ip.dst", 200},
           {block, "filter ip.src in 192.0.2.0/24 or ip.dst in 192.0.2.0/24 | distinct ip.dst",
            403},
           {block, "filter ip.dst in 198.51.100.16/28 | distinct ip.dst", 200},
           {grouped, "filter ip.dst in 198.51.100.16/28 | distinct ip.dst", 403},
           {"", "filter ip.dst in 192.0.2.0/24 | distinct customer = ip.ttl", 403},
           {"", "filter ip.dst in 192.0.2.0/24 | distinct on_call = ip.ttl", 403},
           {"", "filter ip.dst in 192.0.2.0/24 | reduce customer = count()", 200},
           {R"(, on_call = "red")", "filter ip.dst in 192.0.2.0/24 | distinct ip.dst", 403}})
    EXPECT_EQ(status(labels, "{ packets | " + steps + " }"), expected) << labels << steps;
  for (const char* stock : {"syn_flood", "udp_amplification", "held_connections"})
    EXPECT_EQ(status(grouped, fmt::format("= {}(192.0.2.0/24);", stock)), 200) << stock;
}

TEST_P(RightsTest, AQuestionsTablesMustFitASwitchsMemory) {
  ASSERT_TRUE(Submit({.level = protocol::BuildLevel()}).ok());
  std::string table = "prefix";
  std::string cells;
  for (int column = 0; column < 60; ++column) {
    table += fmt::format(",c{}", column);
    cells += ",1";
  }
  for (int line = 1; line <= 6'200; ++line)
    table +=
        fmt::format("\n2001:db8:{0:x}::1-2001:db8:{0:x}:ffff:ffff:ffff:ffff:fffe{1}", line, cells);
  Json body = Json::parse(R"({"sources": [{"path": "q.npq"}], "tables": [{"paths": ["t.csv"]}]})");
  body["sources"][0]["text"] =
      R"(table t from "t.csv" by prefix; query q { packets | filter net.src in t | distinct net.dst })";
  body["tables"][0]["text"] = table + '\n';
  const Reply reply = Ask(
      'W',
      {.method = "POST", .path = "/v1/past", .parameters = {{"from", "1m"}}, .body = body.dump()});
  EXPECT_EQ(reply.status, 400);
  EXPECT_NE(reply.body.find("each switch's memory"), std::string::npos) << reply.body;
}

TEST_P(RightsTest, ALabelsWritersShareOneListOfNets) {
  ASSERT_TRUE(Submit({.level = 2}).ok());
  AddToken('n', {{"label", "team=a"}, {"write", true}, {"nets", {"192.0.2.0/24"}}});
  AddToken('o', {{"label", "team=a"}, {"write", true}, {"nets", {"198.51.100.0/24"}}});
  Ask('W', {.method = "POST", .path = "/v1/tokens/n/revoke"});
  const control::TokenBook book(Node().context());
  time_.RunFor(control::kBeat);
  const auto nets = book.NetsOfWriters("team", "a");
  ASSERT_NE(nets, nullptr);
  EXPECT_EQ(nets, book.NetsOfWriters("team", "a"));
  EXPECT_TRUE(nets->Has(*ParsePrefix("192.0.2.7")) && nets->Has(*ParsePrefix("198.51.100.7")));
  EXPECT_FALSE(nets->Has(*ParsePrefix("203.0.113.7")));
  EXPECT_EQ(book.NetsOfWriters("team", "b"), nullptr);
}

TEST_P(RightsTest, ALimitedWriterMayAskAboutAPrefixThatItsNetsFill) {
  ASSERT_TRUE(Submit({.level = 2}).ok());
  AddToken('n', Json::parse(R"({"label": "customer=acme", "write": true, "nets": [
      "10.0.3.0/24", "10.0.1.0/24", "10.0.2.0/25", "10.0.2.128/25", "10.0.2.7", "10.0.4.0/24"]})"));
  const auto status = [&](const std::string& net) {
    Json change = Json::parse(R"({"sources": [{}]})");
    change["sources"][0]["text"] = R"(query own [customer = "acme"] = syn_flood()" + net + ");";
    return Ask('n', {.method = "POST", .path = "/v1/plans", .body = change.dump()}).status;
  };
  for (const char* net : {"10.0.2.0/23", "10.0.1.0/24", "10.0.3.9", "10.0.4.255"})
    EXPECT_EQ(status(net), 200) << net;
  for (const char* net : {"10.0.0.0/22", "10.0.0.255", "10.0.4.0/23", "10.0.5.0", "a00:300::/24"})
    EXPECT_EQ(status(net), 403) << net;
}

TEST_P(RightsTest, ALimitedWriterHasNoTrafficByDefault) {
  for (const char* body :
       {R"({"label": "a=b", "write": true})", R"({"write": true, "nets": ["192.0.2.0/24"]})",
        R"({"label": "a=b", "write": true, "nets": [""]})"})
    EXPECT_EQ(Ask('W', {.method = "POST", .path = "/v1/tokens/new", .body = body}).status, 400);
  const control::Caller of_last_release{.label = "customer", .label_value = "acme"};
  EXPECT_TRUE(absl::IsPermissionDenied(control::TokenNets(of_last_release).Check({})));
}

query::Result SampledPassword(Window window) {
  query::Result sample{.query = "run_0123abcd",
                       .window = window,
                       .columns = {{"payload", Type::kText}},
                       .rows = {{"hunter2"}}};
  sample.labels = {{"alerts", "off"}, {"customer", "acme"}, {"inspect_one_in", "8"}};
  return sample;
}

TEST_P(RightsTest, OnlyThoseWhoMayInspectGetItsPayloads) {
  const query::Result sample = SampledPassword(time_.Now() / kLength);
  control::PutResults(database_, {sample});
  time_.RunFor(2 * control::kBeat);
  std::map<char, int> showing;
  for (const Routes::Route& route : Routes::All()) {
    for (const char kind : std::string_view(kValidKinds)) {
      if (absl::StrContains(Try(route, kind, sample.query).body, "hunter2")) ++showing[kind];
    }
  }
  EXPECT_THAT(showing, testing::UnorderedElementsAre(testing::Key('W'), testing::Key('w'),
                                                     testing::Key('m')));
}

TEST(PostgresRights, AnInspectionsPayloadsStayOut) {
  const delivery::SharedRecord record = std::make_shared<delivery::Record>(
      delivery::Record{.lines = {query::FormatResult(SampledPassword(1))}});
  const auto insert = [](const auto& parameters, bool /*is_last*/) {
    EXPECT_THAT(parameters, Each(Not(testing::HasSubstr("hunter2"))));
    return absl::OkStatus();
  };
  EXPECT_TRUE(InsertResults({&record, 1}, kSecond, insert).ok());
}

TEST(TokenRequestTest, ATokenHasAsManyNetsAsASet) {
  const auto parse = [](size_t nets) {
    const std::vector<std::string> list(nets, "2001:1db8:1111:2222:3333:4444:5555:6666/128");
    return ParseTokenRequest(Json{{"write", true}, {"label", "a=b"}, {"nets", list}}.dump());
  };
  EXPECT_EQ(parse(4'096).value_or(control::Caller()).nets.size(), 4'096);
  for (const size_t nets : {4'097, 10'000})
    EXPECT_THAT(parse(nets).status().ToString(), testing::HasSubstr("4096 nets"));
}

TEST(TokenRequestTest, DeepNestingIsRefused) {
  const std::string nets = std::string(130'000, '[') + std::string(130'000, ']');
  EXPECT_FALSE(ParseTokenRequest(R"({"nets":)" + nets + R"(,"write":true,"label":"a=b"})").ok());
}

}  // namespace
}  // namespace needlepoint::api
