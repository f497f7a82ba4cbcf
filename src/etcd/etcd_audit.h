// Reads one member's copy of the store, and checks it by its checksums and the other copies.
#pragma once

#include "etcd/etcd_audit_rules.h"
#include "etcd/etcd_server.h"
#include "runtime/event_loop.h"

namespace needlepoint::etcd {

// Each call runs the loop. A member that does not answer is no witness.
class Audit {
 public:
  static constexpr size_t kMostDamage = 8;  // It ends once it has found so much.

  Audit(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls, size_t member);

  void WaitForPages(Nanos patience) { patience_ = patience; }
  void Distrust(size_t witness) { std::erase(witnesses_, witness); }
  void TakeAsWitness(std::filesystem::path stopped_database) {
    disk_ = std::move(stopped_database);
  }

  // Checks a page, and then more until the time is over. After an error it can be continued.
  absl::Status Continue(Nanos time);

  size_t member() const { return member_; }
  bool done() const { return done_; }
  const std::vector<Damage>& damage() const { return damage_; }
  bool Found(Damage::Kind kind) const;
  bool CanBeRepaired() const { return Found(Damage::Kind::kRepairable); }

  // Since the last call.
  struct Bytes {
    size_t of_member = 0;
    size_t of_witnesses = 0;
  };
  Bytes TakeBytesRead() { return std::exchange(bytes_, {}); }

 private:
  absl::Status CheckPage();
  absl::StatusOr<std::vector<Page>> AskWitnesses(const store::Operation& read, size_t wanted);
  absl::Status CompareRevisions(size_t witness);
  absl::StatusOr<Page> Read(size_t member, const store::Operation& read);
  absl::StatusOr<Reply> Call(size_t member, net::HttpRequest request);

  runtime::EventLoop& loop_;
  const size_t member_;
  Nanos patience_;
  std::vector<net::HttpClient> clients_;
  std::vector<size_t> witnesses_;
  std::vector<Nanos> silent_until_;
  int diverged_witnesses_ = 0;
  std::optional<std::filesystem::path> disk_;
  Pager pager_;
  store::Revision as_of_ = 0;  // For the next page, if a witness lacks the member's latest.
  std::vector<Damage> damage_;
  Bytes bytes_;
  bool done_ = false;
};

// "the record KEY …", for a log.
std::string Describe(const Damage& damage);

}  // namespace needlepoint::etcd
