#include "api/webhook_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>

namespace needlepoint::api {
namespace {

constexpr int kMaxRedirects = 5;
// Alerts matter more than a receiver's wish, which may be a mistake.
constexpr absl::Duration kMaxRetryAfter = absl::Minutes(10);

net::Tls PublicTls() {
  namespace ssl = net::asio::ssl;
  auto tls = std::make_shared<ssl::context>(ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  tls->set_default_verify_paths();
  tls->set_verify_mode(ssl::verify_peer);
  return tls;
}

std::string HeaderOf(const net::HttpResponse& response, const std::string& name) {
  const auto found = response.headers.find(name);
  return found == response.headers.end() ? "" : found->second;
}

std::optional<absl::Time> ParseHttpDate(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime("%a, %d %b %E4Y %H:%M:%S GMT", text, &time, nullptr)) return std::nullopt;
  return time;
}

absl::StatusOr<WebhookUrl> SafeRedirect(const WebhookUrl& from, const net::HttpResponse& response) {
  const std::string location = HeaderOf(response, "location");
  const std::optional<WebhookUrl> to = ResolveLocation(from, location);
  if (location.empty() || !to) {
    return absl::FailedPreconditionError(
        fmt::format("{}, with no valid Location", response.status));
  }
  const bool keeps_post = response.status == 307 || response.status == 308;
  const bool upgrades = to->host == from.host && to->secure && !from.secure;
  if (keeps_post && (upgrades || to->Origin() == from.Origin())) return *to;
  return absl::FailedPreconditionError(
      fmt::format("{}, a redirect to {} that is not safe to follow; configure the final URL",
                  response.status, to->Origin()));
}

}  // namespace

void WebhookClient::Post(std::string body, Nanos patience, net::HttpClient::Done done) {
  Send(url_, kMaxRedirects, std::move(body), patience, std::move(done));
}

void WebhookClient::Send(const WebhookUrl& to, int redirects_left, std::string body, Nanos patience,
                         net::HttpClient::Done done) {
  net::HttpRequest request{.target = to.target,
                           .headers = {{"Host", to.HostHeader()},
                                       {"User-Agent", "Needlepoint/" NEEDLEPOINT_VERSION},
                                       {"Accept", "*/*"},
                                       {"Content-Type", "application/json"}},
                           .body = body,
                           .needs_only_status = true};
  if (url_.login) {
    request.headers.emplace_back("Authorization", "Basic " + absl::Base64Escape(*url_.login));
  }
  auto answered = [this, to, redirects_left, body = std::move(body), patience,
                   done = std::move(done)](absl::StatusOr<net::HttpResponse> response) {
    if (!response.ok() || response->status / 100 != 3) return done(std::move(response));
    const absl::StatusOr<WebhookUrl> next = SafeRedirect(to, *response);
    if (!next.ok()) return done(next.status());
    if (redirects_left == 0) return done(absl::FailedPreconditionError("too many redirects"));
    Send(*next, redirects_left - 1, body, patience, done);
  };
  ClientFor(to).Send(std::move(request), patience, std::move(answered));
}

net::HttpClient& WebhookClient::ClientFor(const WebhookUrl& to) {
  if (const auto known = clients_.find(to.Origin()); known != clients_.end()) return known->second;
  std::erase_if(clients_, [this](const auto& client) { return client.first != Origin(); });
  return clients_
      .try_emplace(to.Origin(), io_, net::Address{to.host, to.port},
                   to.secure ? PublicTls() : nullptr)
      .first->second;
}

std::optional<Nanos> DateOf(const net::HttpResponse& response) {
  const std::optional<absl::Time> date = ParseHttpDate(HeaderOf(response, "date"));
  if (!date || *date < absl::UnixEpoch() || *date > absl::FromUnixNanos(kNever / 2))
    return std::nullopt;
  return absl::ToUnixNanos(*date);
}

Nanos RetryAfter(const net::HttpResponse& response, Nanos wall_now) {
  const std::string text = HeaderOf(response, "retry-after");
  absl::Duration wait;
  if (int64_t seconds = 0; absl::SimpleAtoi(text, &seconds)) {
    wait = absl::Seconds(seconds);
  } else if (const std::optional<absl::Time> until = ParseHttpDate(text)) {
    // By the receiver's clock, if it tells it.
    wait =
        *until - ParseHttpDate(HeaderOf(response, "date")).value_or(absl::FromUnixNanos(wall_now));
  }
  return absl::ToInt64Nanoseconds(std::clamp(wait, absl::ZeroDuration(), kMaxRetryAfter));
}

}  // namespace needlepoint::api
