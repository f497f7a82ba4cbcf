#include "api/client.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <chrono>

#include "api/attempts.h"
#include "api/watcher.h"
#include "net/credentials.h"
#include "net/local_peer.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

// A planner that is paused looks like one that is busy, so each round of them waits twice as long.
constexpr Nanos kFirstPatience = 2 * kSecond;
// A large request may take so much longer, at a planner that shows that it is alive.
constexpr Nanos kPatiencePerMegabyte = 100 * kSecond;
constexpr std::chrono::milliseconds kProbeInterval{250};
constexpr size_t kRequestIdBytes = 16;
constexpr int kBadGateway = 502;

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

absl::StatusOr<std::string> Client::GetText(const std::vector<std::string>& path,
                                            const QueryString& query) {
  return CallForText({.method = "GET", .target = Target(path, query)});
}

absl::StatusOr<Json> Client::Post(const std::vector<std::string>& path, const Json& body,
                                  const QueryString& query) {
  return Call({.target = Target(path, query), .body = Dump(body)});
}

absl::StatusOr<control::Answer> Client::Change(ChangeRequest request) {
  if (request.id.empty()) request.id = net::RandomHex(kRequestIdBytes);
  const auto json = Call({.target = "/v1/changes", .body = FormatChangeRequest(request)});
  if (absl::IsUnavailable(json.status()) && reached_) {
    return absl::UnavailableError(fmt::format(
        "{}\nThe change may or may not have been made. It is safe to repeat; its request id is {}.",
        std::string(json.status().message()), request.id));
  }
  return json.ok() ? ParseAnswer(*json) : json.status();
}

absl::StatusOr<control::Answer> Client::DryRun(const ChangeRequest& request) {
  NP_ASSIGN_OR_RETURN(const Json json,
                      Call({.target = "/v1/plans", .body = FormatChangeRequest(request)}));
  return ParseAnswer(json);
}

absl::StatusOr<Json> Client::Call(net::HttpRequest request) {
  NP_ASSIGN_OR_RETURN(const std::string body, CallForText(std::move(request)));
  Json json = Json::parse(body, nullptr, false);
  if (!json.is_object()) return absl::InternalError("the answer is not a planner's");
  return json;
}

absl::StatusOr<std::string> Client::CallForText(net::HttpRequest request) {
  if (request.method == "POST") request.headers.emplace_back("Content-Type", "application/json");
  const Nanos end = net::SteadyNow() + endpoint_.timeout;
  const Nanos for_work =
      std::min(kFirstPatience + kPatiencePerMegabyte / 1'000'000 * std::ssize(request.body),
               std::max(kFirstPatience, endpoint_.timeout / 2));
  refusal_ = absl::OkStatus();
  for (size_t timeouts = 0;; current_ = NextPlanner(current_, planners_.size())) {
    const Nanos left = std::max(end - net::SteadyNow(), kMillisecond);
    const size_t rounds = timeouts / planners_.size();
    absl::StatusOr<std::string> body =
        Attempt(request, std::min(for_work << rounds, left), kFirstPatience << rounds);
    if (!WorthRetrying(body.status())) return body;
    // The last attempt has little time, and so tells less than what a planner said before.
    if (net::SteadyNow() >= end) return NoPlanner(refusal_.ok() ? body.status() : refusal_);
    if (absl::IsDeadlineExceeded(body.status())) ++timeouts;
  }
}

absl::Status Client::Watch(const std::string& log, const QueryString& query,
                           const std::function<bool(const std::string&)>& take,
                           const std::function<void(const std::string&)>& notify,
                           const std::function<absl::Status()>& check, bool gives_up) {
  const auto check_at = [&](size_t planner) {
    current_ = planner;  // The check may make calls, and this one has just been heard.
    return check ? check() : absl::OkStatus();
  };
  return Watcher(io_, planners_, WithToken({.method = "GET", .target = Target({log}, query)}),
                 endpoint_.timeout, {take, notify, check_at, gives_up})
      .Run(current_);
}

net::HttpRequest Client::WithToken(net::HttpRequest request) const {
  if (!endpoint_.token.empty()) {
    request.headers.emplace_back("Authorization", "Bearer " + endpoint_.token);
  }
  return request;
}

absl::StatusOr<std::string> Client::Attempt(const net::HttpRequest& request, Nanos patience,
                                            Nanos probe_patience) {
  net::HttpClient& planner = planners_[current_];
  std::optional<absl::StatusOr<net::HttpResponse>> response;
  const net::HttpClient::Cancel cancel = planner.Send(
      WithToken(request), patience, [&response](auto got) { response = std::move(got); });
  net::HttpClient::Cancel cancel_probe;  // Of the one that is under way.
  Nanos probed = 0;
  const auto on_probe = [&](const absl::StatusOr<net::HttpResponse>& got) {
    cancel_probe = nullptr;
    // Any answer will do, and a connection that fails at once may only be one too many.
    if (got.ok() || net::SteadyNow() - probed < probe_patience) return;
    response = absl::DeadlineExceededError(got.status().message());
  };
  for (io_.restart(); !response;) {
    if (io_.run_one_for(kProbeInterval) > 0 || cancel_probe || patience <= probe_patience) continue;
    probed = net::SteadyNow();
    cancel_probe = planner.Send(WithToken({.method = "GET", .target = Target({}, {})}),
                                probe_patience, on_probe);
  }
  cancel();
  if (cancel_probe) cancel_probe();
  reached_ |= !absl::IsUnavailable(response->status());
  // A proxy's word that one planner is down must not hide what another has said.
  const bool answered = response->ok() && (*response)->status != kBadGateway;
  absl::StatusOr<std::string> body = BodyOf(*std::move(response));
  if (answered) refusal_ = body.status();
  return body;
}

}  // namespace needlepoint::api
