// Calls to etcd's JSON gateway, with short deadlines and failover between members.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <vector>

#include "net/event_loop.h"
#include "net/http_client.h"

namespace needlepoint::store {

struct EtcdEndpoints {
  std::vector<net::Address> members;
  net::Tls tls;
  Nanos election_timeout = 250 * kMillisecond;
};

// The gateway writes bytes in base64 and 64-bit numbers as text, and leaves out zeros.
std::string BytesField(const nlohmann::json& object, const char* key);
uint64_t NumberField(const nlohmann::json& object, const char* key);
const nlohmann::json& Child(const nlohmann::json& object, const char* key);  // Null if absent.

// A member that has no leader refuses this at once, instead of holding it.
net::HttpRequest GatewayRequest(std::string path, const nlohmann::json& body);

// As from an HttpClient, kUnavailable means that nothing was applied.
absl::StatusOr<nlohmann::json> GatewayAnswer(const absl::StatusOr<net::HttpResponse>& response);

// It must outlive the running of its loop.
class EtcdClient {
 public:
  static constexpr size_t kMaxCallsInFlight = net::HttpClient::kMaxIdleConnections;
  static constexpr size_t kMaxQueuedCalls = 4'096;

  // A write is tried again only when it is certain not to have been applied.
  enum class Effect : uint8_t { kRead, kWrite };
  using Done = std::function<void(absl::StatusOr<nlohmann::json>)>;

  EtcdClient(net::EventLoop& loop, const EtcdEndpoints& endpoints);

  void Call(std::string path, const nlohmann::json& body, Effect effect, Done done);

  // The member in use. Calls stay with it until it fails.
  size_t current() const { return current_; }
  net::HttpClient& member(size_t index) { return members_[index]; }

  // A watch has lost the member. Reads that wait there, perhaps with the long patience of an
  // earlier slow spell, are also sent to the next one.
  void Suspect(size_t index);

 private:
  struct Pending {
    net::HttpRequest request;
    Effect effect = Effect::kRead;
    Done done;  // Null once it has been called.
    Nanos give_up = 0;
    std::vector<size_t> waiting_at;  // Members: one, or two for a read that was sent again.
  };

  void Avoid(size_t index);
  void StartQueued();
  void Attempt(const std::shared_ptr<Pending>& call);
  void Retry(const std::shared_ptr<Pending>& call, const absl::Status& failure);
  void Finish(const std::shared_ptr<Pending>& call, absl::StatusOr<nlohmann::json> outcome);

  net::EventLoop& loop_;
  std::vector<net::HttpClient> members_;
  size_t current_;
  const Nanos min_patience_;
  Nanos patience_;  // Grows while the store is slow, so that load does not turn into failure.
  std::vector<std::shared_ptr<Pending>> in_flight_;
  std::deque<std::shared_ptr<Pending>> queue_;
};

}  // namespace needlepoint::store
