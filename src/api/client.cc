#include "api/client.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <chrono>
#include <thread>

#include "api/limits.h"
#include "api/sse_parser.h"
#include "net/credentials.h"
#include "net/local_peer.h"

namespace needlepoint::api {
namespace {

using Clock = std::chrono::steady_clock;
using Duration = std::chrono::nanoseconds;

// A planner that is paused looks like one that is busy, so each round of them waits twice as long.
constexpr Nanos kFirstPatience = 2 * kSecond;
constexpr Nanos kPatiencePerMegabyte = 100 * kSecond;
constexpr Nanos kFirstStreamPatience = 4 * kHeartbeatInterval;
constexpr Nanos kMaxStreamPatience = 4 * kFirstStreamPatience;
constexpr Nanos kOutageNotice = 5 * kSecond;
constexpr Nanos kPauseBetweenRounds = 100 * kMillisecond;
constexpr size_t kRequestIdBytes = 16;

std::string Target(const std::vector<std::string>& path, const QueryString& query) {
  namespace urls = boost::urls;
  const auto encode = [](const std::string& text) {
    return urls::encode(text, urls::unreserved_chars);
  };
  std::string target = "/v1";
  for (const std::string& segment : path) target += '/' + encode(segment);
  char separator = '?';
  for (const auto& [name, value] : query) {
    target += std::exchange(separator, '&') + name + '=' + encode(value);
  }
  return target;
}

bool WorthRetrying(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

Nanos Since(Clock::time_point start) { return Duration(Clock::now() - start).count(); }

absl::Status NoPlanner(const absl::Status& last) {
  return absl::UnavailableError("no planner could answer: " + std::string(last.message()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> Client::Open(Endpoint endpoint) {
  NP_ASSIGN_OR_RETURN(const net::Tls tls,
                      net::LoadTls(endpoint.credentials, net::TlsUse::kApiClient));
  if (tls && endpoint.token.empty()) {
    const std::filesystem::path write = endpoint.credentials / net::kWriteTokenFile;
    NP_ASSIGN_OR_RETURN(endpoint.token,
                        net::ReadToken(std::filesystem::exists(write)
                                           ? write
                                           : endpoint.credentials / net::kReadTokenFile));
  }
  if (endpoint.addresses.empty()) return BadInput("there is no planner to call");
  if (!endpoint.owner && net::CanTellUsersApart()) endpoint.owner = geteuid();
  auto client = std::make_unique<Client>();
  for (const net::Address& address : endpoint.addresses) {
    if (!tls && !address.IsLoopback()) {
      return BadInput("{} is not on loopback, so it needs a folder of credentials with {}",
                      address.ToString(), net::kAuthorityFile);
    }
    client->planners_.emplace_back(client->io_, address, tls, endpoint.owner);
  }
  client->endpoint_ = std::move(endpoint);
  return client;
}

absl::StatusOr<Json> Client::Get(const std::vector<std::string>& path, const QueryString& query) {
  return Call({.method = "GET", .target = Target(path, query)});
}

absl::StatusOr<planner::Answer> Client::Change(ChangeRequest request) {
  if (request.id.empty()) request.id = net::RandomHex(kRequestIdBytes);
  const auto json = Call({.target = "/v1/changes", .body = FormatChangeRequest(request)});
  if (absl::IsUnavailable(json.status()) && reached_) {
    return absl::UnavailableError(fmt::format(
        "{}\nThe change may or may not have been made. It is safe to repeat; its request id is {}.",
        std::string(json.status().message()), request.id));
  }
  return json.ok() ? ParseAnswer(*json) : json.status();
}

absl::StatusOr<planner::Answer> Client::DryRun(const ChangeRequest& request) {
  NP_ASSIGN_OR_RETURN(const Json json,
                      Call({.target = "/v1/plans", .body = FormatChangeRequest(request)}));
  return ParseAnswer(json);
}

absl::StatusOr<Json> Client::Call(net::HttpRequest request) {
  if (request.method == "POST") request.headers.emplace_back("Content-Type", "application/json");
  const Clock::time_point start = Clock::now();
  Nanos patience = kFirstPatience + kPatiencePerMegabyte / 1'000'000 * std::ssize(request.body);
  patience = std::min(patience, std::max(kFirstPatience, endpoint_.timeout / 2));
  for (size_t timeouts = 0;; MoveOn()) {
    const Nanos left = std::max(endpoint_.timeout - Since(start), kMillisecond);
    const absl::StatusOr<std::string> body = Attempt(request, std::min(patience, left), nullptr);
    if (body.ok()) {
      Json json = Json::parse(*body, nullptr, false);
      if (!json.is_object()) return absl::InternalError("the answer is not a planner's");
      return json;
    }
    if (!WorthRetrying(body.status())) return body.status();
    if (Since(start) >= endpoint_.timeout) return NoPlanner(body.status());
    if (absl::IsDeadlineExceeded(body.status()) && ++timeouts % planners_.size() == 0)
      patience *= 2;
  }
}

absl::Status Client::Watch(const std::string& log, const QueryString& query,
                           const std::function<bool(const std::string&)>& take,
                           const std::function<void(const std::string&)>& notify,
                           const std::function<absl::Status()>& check) {
  std::string last_id;
  std::optional<absl::Status> outcome;
  Clock::time_point heard = Clock::now();
  bool noticed = false;
  Nanos patience = kFirstStreamPatience;
  for (size_t timeouts = 0;; MoveOn()) {
    net::HttpRequest request{.method = "GET", .target = Target({log}, query)};
    if (!last_id.empty()) request.headers.emplace_back("Last-Event-ID", last_id);
    SseParser parser;
    const auto on_body = [&](std::string_view bytes) {
      for (const ServerEvent& event : parser.Feed(bytes)) {
        if (event.type == "failure") {
          const Json error = Json::parse(event.data, nullptr, false);
          outcome = ParseError(error.is_object() ? error.value("status", 0) : 0, event.data);
        } else if (!event.type.empty() && !take(event.data)) {
          outcome = absl::OkStatus();
        } else if (event.type.empty() && check) {
          if (absl::Status checked = check(); !checked.ok()) outcome = std::move(checked);
        }
        if (outcome) return false;
        last_id = event.id;
      }
      heard = Clock::now();
      timeouts = 0;
      if (std::exchange(noticed, false)) notify("connected again; nothing was lost");
      return true;
    };
    absl::Status ended = Attempt(std::move(request), patience, on_body).status();
    if (outcome) return *outcome;
    if (timeouts == 0) patience = kFirstStreamPatience;
    if (absl::IsDeadlineExceeded(ended) && ++timeouts % planners_.size() == 0) {
      patience = std::min(2 * patience, kMaxStreamPatience);
    }
    if (!ended.ok() && !WorthRetrying(ended)) return ended;
    if (last_id.empty() && Since(heard) >= endpoint_.timeout) {
      return NoPlanner(ended);
    }
    if (notify && Since(heard) >= kOutageNotice && !std::exchange(noticed, true)) {
      notify("no planner answers; still trying");
    }
  }
}

absl::StatusOr<std::string> Client::Attempt(net::HttpRequest request, Nanos patience,
                                            const std::function<bool(std::string_view)>& on_body) {
  if (!endpoint_.token.empty()) {
    request.headers.emplace_back("Authorization", "Bearer " + endpoint_.token);
  }
  std::optional<absl::StatusOr<net::HttpResponse>> response;
  std::string streamed;
  std::function<void(std::string_view)> collect;
  if (on_body) collect = [&streamed](std::string_view bytes) { streamed += bytes; };
  const net::HttpClient::Cancel cancel = planners_[current_].Send(
      std::move(request), patience, [&response](auto got) { response = std::move(got); }, collect);
  for (io_.restart(); !response && io_.run_one() > 0;) {
    if (streamed.empty() || on_body(std::exchange(streamed, {}))) continue;
    cancel();
    return "";
  }
  NP_CHECK(response);
  reached_ |= !absl::IsUnavailable(response->status());
  if (absl::IsDeadlineExceeded(response->status())) return response->status();
  if (!response->ok()) return absl::UnavailableError(response->status().message());
  if ((*response)->status != 200) return ParseError((*response)->status, (*response)->body);
  return std::move((*response)->body);
}

void Client::MoveOn() {
  current_ = (current_ + 1) % planners_.size();
  if (current_ == 0) std::this_thread::sleep_for(Duration(kPauseBetweenRounds));
}

}  // namespace needlepoint::api
