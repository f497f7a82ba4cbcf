// Calls to etcd's gRPC service, with short deadlines and failover between members.
#pragma once

#include <deque>
#include <vector>

#include "etcd/etcd_grpc.h"
#include "net/backoff.h"
#include "net/http_client.h"
#include "runtime/event_loop.h"

namespace needlepoint::etcd {

struct EtcdEndpoints {
  std::vector<net::Address> members;
  net::Tls tls;
  Nanos election_timeout = 250 * kMillisecond;
};

// Calls stay with one member. When it is slow to answer, every member is probed with a small read.
// That tells a lost member or a new leader, after which the waiting calls are sent again, from a
// store that is only busy, which copies would make busier.
//
// It must outlive the running of its loop.
class EtcdClient {
 public:
  static constexpr size_t kMaxCallsInFlight = net::HttpClient::kMaxIdleConnections;
  static constexpr size_t kMaxQueuedCalls = 4'096;

  struct Answer {
    Reply reply;
    bool repeated = false;  // Another copy of the call may have been applied, or may still be.
    size_t member = 0;      // That gave it.
    net::HttpRequest request;
  };
  using Done = std::function<void(absl::StatusOr<Answer>)>;

  EtcdClient(runtime::EventLoop& loop, const EtcdEndpoints& endpoints);

  void Call(net::HttpRequest request, Done done);

  size_t size() const { return members_.size(); }
  size_t current() const { return current_; }
  Nanos patience() const { return patience_; }  // For an ordinary call.
  net::HttpClient& member(size_t index) { return members_[index].http; }

  // Moves on to the next member, if calls go to this one.
  void Avoid(size_t index);

 private:
  struct Member {
    net::HttpClient http;
    Nanos heard = 0;  // Its latest answer.
    bool probing = false;
  };

  // Where one copy of a call went.
  struct Route {
    size_t member = 0;
    uint64_t term = 0;  // The leader's; 0 if none was known.
    bool operator==(const Route&) const = default;
  };

  struct Pending {
    net::HttpRequest request;
    Done done;           // Null once it has been called.
    Nanos patience = 0;  // The client's, when the call was made.
    Nanos give_up = 0;
    bool overdue = false;
    int copies = 0;              // Sent, and not refused.
    std::vector<Route> waiting;  // Of those, the ones that may still be answered.
    std::vector<net::HttpClient::Cancel> cancels;
  };
  using SharedCall = std::shared_ptr<Pending>;

  void StartQueued();
  void Attempt(const SharedCall& call);
  void Retry(const SharedCall& call, const absl::Status& failure);
  void Finish(const SharedCall& call, absl::StatusOr<Answer> outcome);
  void NoteLatency(Nanos latency);

  // Until the call is done: probes while it is slow, and gives it up when its time is over.
  void Attend(const std::weak_ptr<Pending>& weak, Nanos began);
  void Probe(size_t index);
  void Heard(size_t index, const Header& header);
  void ResendStranded();

  runtime::EventLoop& loop_;
  std::vector<Member> members_;
  size_t current_;
  uint64_t term_ = 0;  // The latest of Raft's that an answer has shown.
  const Nanos min_patience_;
  Nanos patience_;  // Grows while the store is slow, so that load does not turn into failure.
  Nanos usual_latency_;
  net::Backoff backoff_;  // Of retries and probes, since the latest answer to a call.
  Nanos next_probes_ = 0;
  std::vector<SharedCall> in_flight_;
  std::deque<SharedCall> queue_;
};

}  // namespace needlepoint::etcd
