// Pauses each of three etcd members in turn, and times a write by each of several clients until it
// is answered, and until the client's watch shows it.
#include <algorithm>
#include <csignal>

#include "base/must.h"
#include "etcd/etcd_store.h"
#include "etcd/test_etcd.h"
#include "store/keys.h"

namespace needlepoint::etcd {
namespace {

constexpr int kPauses = 30;
constexpr int kClients = 6;
constexpr Nanos kRest = 2 * kSecond;
constexpr Nanos kRetryDelay = 100 * kMillisecond;

class Client {
 public:
  Client(runtime::EventLoop& loop, const EtcdEndpoints& endpoints, std::string key)
      : loop_(loop), store_(loop, endpoints), key_(std::move(key)) {
    Follow(0);
  }

  void Write(std::string value) {
    value_ = std::move(value);
    answered = seen = 0;
    Send();
  }

  Nanos answered = 0;
  Nanos seen = 0;

 private:
  void Send() {
    store_.Run({.then = {store::Put(key_, value_)}},
               [this](const absl::StatusOr<store::TxnResult>& result) {
                 if (!result.ok()) return loop_.AfterWall(kRetryDelay, [this] { Send(); });
                 answered = net::SteadyNow();
               });
  }

  void Follow(store::Revision after) {
    store_.Wait({key_}, after, [this](absl::StatusOr<store::Changes> waited) {
      const store::Changes changes = Must(std::move(waited));
      if (seen == 0 && std::ranges::count(changes.puts, value_, &store::Entry::value) > 0) {
        seen = net::SteadyNow();
      }
      Follow(changes.through);
    });
  }

  runtime::EventLoop& loop_;
  EtcdStore store_;
  const std::string key_;
  std::string value_;
};

void Print(std::string_view what, std::vector<Nanos> times) {
  std::ranges::sort(times);
  const auto at = [&](size_t percent) {
    return times[(times.size() - 1) * percent / 100] / kMillisecond;
  };
  fmt::print("{}: p50 {} ms, p90 {} ms, worst {} ms\n", what, at(50), at(90), at(100));
}

void Measure() {
  TestEtcd etcd;
  NP_CHECK(etcd.Start(3).ok());
  runtime::EventLoop loop;
  std::list<Client> clients;
  for (int i = 0; i < kClients; ++i) clients.emplace_back(loop, etcd.endpoints, store::Padded(i));
  int writes = 0;
  const auto write_all = [&] {
    for (Client& client : clients) client.Write(store::Padded(++writes));
    const auto done = [](const Client& client) { return client.answered > 0 && client.seen > 0; };
    NP_CHECK(loop.RunUntil([&] { return std::ranges::all_of(clients, done); }).ok());
  };
  std::vector<Nanos> answered;
  std::vector<Nanos> seen;
  for (int pause = 0; pause < kPauses; ++pause) {
    loop.Sleep(kRest).IgnoreError();
    write_all();
    Process& member = etcd.members[pause % etcd.members.size()];
    member.Signal(SIGSTOP);
    const Nanos began = net::SteadyNow();
    write_all();
    member.Signal(SIGCONT);
    for (const Client& client : clients) {
      answered.push_back(client.answered - began);
      seen.push_back(client.seen - began);
    }
  }
  Print("answered", std::move(answered));
  Print("seen", std::move(seen));
}

}  // namespace
}  // namespace needlepoint::etcd

int main() { needlepoint::etcd::Measure(); }
