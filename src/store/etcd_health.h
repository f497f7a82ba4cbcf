// Asks etcd's members and their guards how they are, all at once.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "net/event_loop.h"
#include "net/http_client.h"
#include "store/etcd_log.h"
#include "store/etcd_server.h"

namespace needlepoint::store {

// What a guard tells the others.
struct GuardState {
  std::string cluster_id;
  // Not 0 while etcd is stopped. It differs each time, and the log stays as it is meanwhile.
  uint64_t stop_id = 0;
  LogEnd log;
  std::vector<uint64_t> invited;  // The stops that this guard has decided may end.
  ResourceUse use;                // Of the etcd process.
  bool serving = false;           // That process has been part of a quorum.
};

using GuardStates = std::vector<std::optional<GuardState>>;  // None for a guard that is silent.

enum class MemberHealth : uint8_t {
  kUp,            // It serves a linearizable read.
  kNoQuorum,      // It is alive, and waits for other members or is catching up.
  kUnresponsive,  // Its guard runs etcd, which says nothing: it is paused or overloaded.
  kDown,          // Neither etcd nor its guard answers.
};

std::string_view HealthName(MemberHealth health);

// Answers are in the order of the members, and come within a few seconds. It must outlive the
// running of its loop.
class EtcdHealth {
 public:
  EtcdHealth(net::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls);

  void Check(std::function<void(std::vector<MemberHealth>)> done);
  void AskGuards(std::function<void(GuardStates)> done);

 private:
  void CheckMember(size_t member, std::function<void(MemberHealth)> done);
  void AskGuard(size_t member, std::function<void(std::optional<GuardState>)> done);

  net::EventLoop& loop_;
  const EtcdOptions options_;
  const net::Tls tls_;
  std::vector<net::HttpClient> members_;
};

}  // namespace needlepoint::store
