#include "api/webhook.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/url/parse.hpp>

#include "base/hash.h"
#include "store/keys.h"

namespace needlepoint::api {
namespace {

using planner::Position;
using planner::Subscription;

constexpr Nanos kPatience = 10 * kSecond;
constexpr Nanos kFirstRetry = 250 * kMillisecond;
constexpr int kMaxRetryDoublings = 7;
constexpr int kMaxRejections = 3;

// Only these blame the event itself; sending it for ever would hold up all the later ones.
bool Rejects(int status) { return status == 400 || status == 413 || status == 422; }

net::Tls PublicTls() {
  namespace ssl = net::asio::ssl;
  auto tls = std::make_shared<ssl::context>(ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  tls->set_default_verify_paths();
  tls->set_verify_mode(ssl::verify_peer);
  return tls;
}

}  // namespace

// URLs often hold secrets, so messages and store keys leave them out.
absl::StatusOr<std::unique_ptr<Webhook>> Webhook::Create(net::asio::io_context& io,
                                                         planner::PlannerNode& node,
                                                         const std::string& url) {
  const auto parsed = boost::urls::parse_absolute_uri(url);
  const bool secure = parsed && parsed->scheme_id() == boost::urls::scheme::https;
  if (!parsed || parsed->host_address().empty() || (parsed->has_port() && !parsed->port_number()) ||
      (!secure && parsed->scheme_id() != boost::urls::scheme::http)) {
    return BadInput("each of alerts.webhooks must be an http:// or https:// URL");
  }
  const uint16_t port = parsed->has_port() ? parsed->port_number() : secure ? 443 : 80;
  net::HttpRequest request{.target = std::string(parsed->encoded_target()),
                           .headers = {{"Content-Type", "application/json"}}};
  // As the URL has it: some servers do not know their name with the default port added.
  request.headers.emplace_back("Host", std::string(parsed->encoded_host_and_port()));
  if (!request.target.starts_with('/')) request.target.insert(0, "/");
  if (parsed->has_userinfo()) {
    request.headers.emplace_back("Authorization",
                                 "Basic " + absl::Base64Escape(parsed->userinfo()));
  }
  return std::make_unique<Webhook>(
      node, fmt::format("webhooks/{:016x}", HashBytes(url)),
      net::HttpClient(io, {parsed->host_address(), port}, secure ? PublicTls() : nullptr),
      std::move(request));
}

void Webhook::Start() {
  if (!node_.leadership().Leading()) return Restart();
  node_.context().store.Run(
      {.then = {store::Get({cursor_key_})}}, [this](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return Restart();
        const std::vector<store::Entry>& found = read->entries[0];
        cursor_revision_ = found.empty() ? 0 : found[0].modified;
        const auto position = Position::Parse(found.empty() ? "" : found[0].value);
        Subscribe(position.ok() ? std::optional(*position) : std::nullopt);
      });
}

void Webhook::Subscribe(std::optional<Position> position) {
  Subscription::Open(node_.events(), {.position = position, .from = 0, .from_oldest = true},
                     [this](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
                       if (absl::IsOutOfRange(subscription.status())) {
                         spdlog::error("the webhook at {} has lost events: {}",
                                       client_.address().ToString(),
                                       std::string(subscription.status().message()));
                         return Subscribe(std::nullopt);
                       }
                       if (!subscription.ok()) return Restart();
                       subscription_ = *std::move(subscription);
                       Pump();
                     });
}

void Webhook::Pump() {
  if (!node_.leadership().Leading()) return Restart();
  if (!pending_.empty()) {
    request_.body = pending_.front().line();
    client_.Send(request_, kPatience, [this](const auto& response) { Posted(response); });
    return;
  }
  if (subscription_->position().Oldest() > saved_oldest_) return Save(subscription_->position());
  subscription_->Next([this](absl::StatusOr<Subscription::Page> page) {
    if (!page.ok()) return Restart();
    pending_.assign(page->begin(), page->end());
    Pump();
  });
}

void Webhook::Posted(const absl::StatusOr<net::HttpResponse>& response) {
  const int status = response.ok() ? response->status : 0;
  if (status / 100 != 2) {
    const bool give_up = ++failures_ >= kMaxRejections && Rejects(status);
    spdlog::warn("the webhook at {} failed ({}); {}", client_.address().ToString(),
                 response.ok() ? std::to_string(status) : std::string(response.status().message()),
                 give_up ? "skipping this event" : "will retry");
    if (!give_up) {
      return node_.context().environment.After(
          kFirstRetry << std::min(failures_ - 1, kMaxRetryDoublings), [this] { Pump(); });
    }
  }
  failures_ = 0;
  const Position after = pending_.front().after;
  pending_.pop_front();
  Save(after);
}

// The condition stops a planner that has lost the lead without knowing it.
void Webhook::Save(const Position& position) {
  saved_oldest_ = position.Oldest();
  node_.context().store.Run({.conditions = {{.range = {cursor_key_}, .revision = cursor_revision_}},
                             .then = {store::Put(cursor_key_, position.ToString())}},
                            [this](absl::StatusOr<store::TxnResult> result) {
                              if (!result.ok() || !result->succeeded) return Restart();
                              cursor_revision_ = result->revision;
                              Pump();
                            });
}

void Webhook::Restart() {
  subscription_.reset();
  pending_.clear();
  node_.context().environment.After(planner::kBeat, [this] { Start(); });
}

}  // namespace needlepoint::api
