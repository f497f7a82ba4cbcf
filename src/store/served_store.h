// A store that one process keeps in memory and serves to the others. It is for a replay, which
// throws its store away and waits for it several times in each window. See journal/replay-speed.md.
#pragma once

#include <thread>

#include "net/connection.h"
#include "runtime/event_loop.h"
#include "store/memory_store.h"

namespace needlepoint::store {

// Answers on a thread of its own, until it is destroyed. Without TLS it serves only this user.
class StoreServer {
 public:
  static absl::StatusOr<std::unique_ptr<StoreServer>> Open(const net::Address& address,
                                                           const net::Tls& tls);
  ~StoreServer();

 private:
  StoreServer() = default;
  void Accept(std::shared_ptr<net::Socket> socket);
  void Serve(net::Connection& caller, std::string_view request);

  runtime::EventLoop loop_;
  MemoryDatabase database_;
  MemoryStore store_{loop_, database_};
  std::shared_ptr<net::Listener> listener_;
  std::jthread thread_;
};

// A connection carries one call at a time, so no queue can overflow.
//
// It must outlive the running of its loop.
class ServedStore : public Store {
 public:
  ServedStore(runtime::EventLoop& loop, protocol::NodeId self, net::Address server, net::Tls tls)
      : loop_(loop), self_(self), server_(std::move(server)), tls_(std::move(tls)) {}

  void Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) override;
  void Wait(KeyRange range, Revision after,
            std::function<void(absl::StatusOr<Changes>)> done) override;
  void Compact(Revision revision) override;

 private:
  using Done = std::function<void(absl::StatusOr<std::string_view> answer)>;

  void Call(const std::string& request, Done done);
  void Finish(net::Connection& connection, const absl::StatusOr<std::string_view>& answer);

  runtime::EventLoop& loop_;
  const protocol::NodeId self_;
  const net::Address server_;
  const net::Tls tls_;
  std::map<std::shared_ptr<net::Connection>, Done> calls_;  // Null for an idle connection.
};

}  // namespace needlepoint::store
