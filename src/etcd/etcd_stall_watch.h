// Takes the leadership from a guard's member if its heartbeats arrive but its entries do not, as on
// a link that loses large packets. Raft would keep such a leader, and commit nothing.
#pragma once

#include "etcd/etcd_health.h"
#include "etcd/etcd_json.h"

namespace needlepoint::etcd {

// When a leader whose trial writes fail has to give way.
class Stalls {
 public:
  // Whether the leader has committed nothing since this was last asked.
  bool IsStill(uint64_t committed);

  // After a write has failed, and the leader is still. A read that succeeds meanwhile shows that
  // the others are not merely slow. But a leader serves no read until it has committed in its own
  // term, so one that was elected behind a bad link shows only that it lasts.
  bool MustGiveWay(bool has_read);

 private:
  static constexpr uint64_t kFirstPatience = 2;

  uint64_t committed_ = 0;
  uint64_t failures_ = 0;
  uint64_t patience_ = kFirstPatience;  // It grows, as the commit may wait for a long copy.
};

// It must outlive the running of its loop.
class StallWatch {
 public:
  StallWatch(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls,
             const GuardState& state);

  // Stops the member until the others have elected one of themselves.
  void Pause(std::string_view reason);

 private:
  using Answer = absl::StatusOr<nlohmann::json>;

  void Send(net::HttpRequest request, std::function<void(const Answer&)> done);
  // Whether the member leads, and has committed nothing since this was last asked.
  void AskIfStill(std::function<void()> if_so);
  void TryWrite();
  void Rest();

  runtime::EventLoop& loop_;
  const EtcdOptions& options_;
  const GuardState& state_;
  net::HttpClient member_;
  Stalls stalls_;
};

}  // namespace needlepoint::etcd
