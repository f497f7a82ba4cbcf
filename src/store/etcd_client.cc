#include "store/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>

namespace needlepoint::store {
namespace {

using nlohmann::json;

// A write that went to a leader that then died is never answered, so waiting long does not help.
constexpr int kElectionsOfPatience = 3;
constexpr Nanos kLeastPatience = 750 * kMillisecond;
constexpr int kMaxPatienceFactor = 8;
constexpr Nanos kRetryDelay = 20 * kMillisecond;

// etcd gives these before it proposes anything.
constexpr std::array<std::string_view, 4> kRefusals = {
    "etcdserver: no leader", "etcdserver: not capable", "etcdserver: too many requests",
    "etcdserver: rpc not supported for learner"};

std::string TextField(const json& object, const char* key) {
  const json& field = Child(object, key);
  return field.is_string() ? field.get<std::string>() : "";
}

bool IsMemberFault(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsAborted(status) ||
         absl::IsDeadlineExceeded(status) || absl::IsCancelled(status);
}

}  // namespace

const json& Child(const json& object, const char* key) {
  static const json absent;
  const auto found = object.find(key);
  return found == object.end() ? absent : *found;
}

std::string BytesField(const json& object, const char* key) {
  std::string bytes;
  absl::Base64Unescape(TextField(object, key), &bytes);
  return bytes;
}

uint64_t NumberField(const json& object, const char* key) {
  if (const json& field = Child(object, key); field.is_number()) return field.get<uint64_t>();
  uint64_t number = 0;
  return absl::SimpleAtoi(TextField(object, key), &number) ? number : 0;
}

net::HttpRequest GatewayRequest(std::string path, const json& body) {
  return {.target = std::move(path),
          .headers = {{"Grpc-Metadata-Hasleader", "true"}},
          .body = body.dump()};
}

absl::StatusOr<json> GatewayAnswer(const absl::StatusOr<net::HttpResponse>& response) {
  NP_RETURN_IF_ERROR(response.status());
  json body = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status == 200 && body.is_object()) return body;
  const std::string message = TextField(body, "message");
  if (std::ranges::count(kRefusals, message) > 0) return absl::UnavailableError(message);
  const auto code = static_cast<absl::StatusCode>(NumberField(body, "code"));  // gRPC's are absl's.
  if (code == absl::StatusCode::kOk) {
    return absl::AbortedError(fmt::format("etcd answered with HTTP status {}", response->status));
  }
  return absl::Status(code == absl::StatusCode::kUnavailable ? absl::StatusCode::kAborted : code,
                      message);
}

EtcdClient::EtcdClient(net::EventLoop& loop, const EtcdEndpoints& endpoints)
    : loop_(loop),
      current_(loop.Random() % endpoints.members.size()),
      min_patience_(std::max(kLeastPatience, kElectionsOfPatience * endpoints.election_timeout)),
      patience_(min_patience_) {
  for (const net::Address& address : endpoints.members) {
    members_.emplace_back(loop.io(), address, endpoints.tls);
  }
}

void EtcdClient::Avoid(size_t index) {
  if (current_ == index) current_ = (index + 1) % members_.size();
}

void EtcdClient::Suspect(size_t index) {
  Avoid(index);
  if (current_ == index) return;  // It is the only one.
  for (const std::shared_ptr<Pending>& call : in_flight_) {
    if (call->effect == Effect::kRead && call->waiting_at == std::vector{index}) Attempt(call);
  }
}

void EtcdClient::Call(std::string path, const json& body, Effect effect, Done done) {
  if (queue_.size() == kMaxQueuedCalls) {
    return loop_.AfterWall(0, [done = std::move(done)] {
      done(absl::UnavailableError("too many calls are waiting for the store"));
    });
  }
  queue_.push_back(
      std::make_shared<Pending>(Pending{GatewayRequest(std::move(path), body), effect,
                                        std::move(done), net::SteadyNow() + 2 * patience_}));
  StartQueued();
}

void EtcdClient::StartQueued() {
  while (in_flight_.size() < kMaxCallsInFlight && !queue_.empty()) {
    const std::shared_ptr<Pending> call = std::move(queue_.front());
    queue_.pop_front();
    in_flight_.push_back(call);
    if (net::SteadyNow() < call->give_up) {
      Attempt(call);
    } else {
      loop_.AfterWall(0, [this, call] { Finish(call, absl::UnavailableError("etcd is busy")); });
    }
  }
}

void EtcdClient::Attempt(const std::shared_ptr<Pending>& call) {
  const auto answered = [this, call, index = current_, patience = patience_,
                         sent = net::SteadyNow()](absl::StatusOr<net::HttpResponse> response) {
    std::erase(call->waiting_at, index);
    if (!call->done) return;
    absl::StatusOr<json> outcome = GatewayAnswer(response);
    if (!IsMemberFault(outcome.status())) {
      patience_ = std::clamp(std::max(patience_ * 3 / 4, 3 * (net::SteadyNow() - sent)),
                             min_patience_, kMaxPatienceFactor * min_patience_);
      return Finish(call, std::move(outcome));
    }
    Avoid(index);
    if (absl::IsDeadlineExceeded(outcome.status())) {
      patience_ = std::min(2 * patience, kMaxPatienceFactor * min_patience_);
    }
    if (call->waiting_at.empty()) Retry(call, outcome.status());
  };
  call->waiting_at.push_back(current_);
  members_[current_].Send(call->request, patience_, answered);
}

void EtcdClient::Retry(const std::shared_ptr<Pending>& call, const absl::Status& failure) {
  const bool safe = call->effect == Effect::kRead || absl::IsUnavailable(failure);
  if (!safe || net::SteadyNow() >= call->give_up) {
    return Finish(call, absl::UnavailableError(failure.message()));
  }
  loop_.AfterWall(kRetryDelay, [this, call] { Attempt(call); });
}

void EtcdClient::Finish(const std::shared_ptr<Pending>& call, absl::StatusOr<json> outcome) {
  std::erase(in_flight_, call);
  StartQueued();
  std::exchange(call->done, nullptr)(std::move(outcome));
}

}  // namespace needlepoint::store
