// commit_bench [NODES [RESULTS [SPREAD_MS [IN_FLIGHT]]]]: times the commits of a window's results
// on three etcd members that sync their disks, while three planners watch.
// Each node's results become ready at random within the spread, and share a transaction if they
// have to wait for one of those in flight.
#include <absl/strings/numbers.h>

#include <algorithm>
#include <ctime>

#include "base/must.h"
#include "etcd/etcd_store.h"
#include "etcd/test_etcd.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

constexpr int kWarmWindows = 3;  // They open the connections.
constexpr int kTimedWindows = 12;
constexpr int kWatchers = 3;
constexpr size_t kLineBytes = 400;
constexpr Nanos kGap = 500 * kMillisecond;

struct Load {
  int nodes = 64;
  int results = 500;
  int spread_ms = 50;
  int in_flight = 4;
};

struct Times {
  std::map<std::string, Nanos> ready;  // By key.
  std::vector<Nanos> committed;
  std::vector<Nanos> seen;
  int transactions = 0;
};

class Node {
 public:
  Node(runtime::EventLoop& loop, const EtcdEndpoints& endpoints, int most, Times& times)
      : store_(loop, endpoints), most_(most), times_(times) {}

  void Add(const std::string& query, Window window) {
    times_.ready[store::kResults.Key(window, query)] = net::SteadyNow();
    waiting_.push_back({window, query});
    Flush();
  }

 private:
  void Flush() {
    if (waiting_.empty() || in_flight_ == most_) return;
    store::Txn txn{.conditions = {store::UnchangedSince(store::PrefixRange("plans/"), 1)}};
    const size_t count = std::min(waiting_.size(), store::kMaxTxnOperations / 3);
    const std::vector<store::ResultId> batch(waiting_.begin(),
                                             waiting_.begin() + static_cast<ptrdiff_t>(count));
    waiting_.erase(waiting_.begin(), waiting_.begin() + std::ssize(batch));
    std::vector<std::string> names;
    for (const auto& [window, query] : batch) {
      const store::NewResult result{window, &line_};
      cursors_.by_query[query] = store::AddCommit(txn, cursors_, query, {&result, 1}, 0);
      names.push_back(query);
    }
    txn.otherwise = store::CursorReadsOf(names);
    ++in_flight_;
    ++times_.transactions;
    store_.Run(std::move(txn), [this, batch](const absl::StatusOr<store::TxnResult>& result) {
      NP_CHECK(result.ok() && (result->succeeded || result->repeated));
      for (const auto& [window, query] : batch) {
        times_.committed.push_back(net::SteadyNow() -
                                   times_.ready.at(store::kResults.Key(window, query)));
      }
      --in_flight_;
      Flush();
    });
  }

  EtcdStore store_;
  const int most_;
  Times& times_;
  const store::PackedLine line_{kLineBytes, std::string(kLineBytes, 'x')};
  store::Cursors cursors_;
  std::vector<store::ResultId> waiting_;
  int in_flight_ = 0;
};

void Follow(EtcdStore& store, store::Revision after, Times& times) {
  store.Wait(store::kResults.From(0), after, [&](absl::StatusOr<store::Changes> waited) {
    const store::Changes changes = Must(std::move(waited));
    for (const store::Entry& put : changes.puts) {
      times.seen.push_back(net::SteadyNow() - times.ready.at(put.key));
    }
    Follow(store, changes.through, times);
  });
}

Nanos CpuOf(const std::vector<Process>& processes) {
  Nanos sum = 0;
  for (const Process& process : processes) {
    clockid_t clock = 0;
    timespec used{};
    NP_CHECK(clock_getcpuclockid(process.pid(), &clock) == 0 && clock_gettime(clock, &used) == 0);
    sum += used.tv_sec * kSecond + used.tv_nsec;
  }
  return sum;
}

std::string Spread(std::vector<Nanos> times) {
  std::ranges::sort(times);
  const auto at = [&](size_t percent) {
    return static_cast<double>(times[(times.size() - 1) * percent / 100]) / kMillisecond;
  };
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms", at(50), at(99));
}

void Measure(const Load& load) {
  TestEtcd etcd;
  etcd.options.scratch = false;
  etcd.options.election_timeout = etcd.endpoints.election_timeout = kSecond;
  NP_CHECK(etcd.Start(3).ok());
  runtime::EventLoop loop;
  Times times;
  std::list<EtcdStore> watchers;
  for (int i = 0; i < kWatchers; ++i) {
    EtcdStore& store = watchers.emplace_back(loop, etcd.endpoints);
    const auto read = [&](auto done) { store.Run({}, done); };
    while (!loop.Await<absl::StatusOr<store::TxnResult>>(read).ok()) continue;
    Follow(store, 1, times);
  }
  std::deque<Node> nodes;
  for (int i = 0; i < load.nodes; ++i)
    nodes.emplace_back(loop, etcd.endpoints, load.in_flight, times);
  Nanos cpu = 0;
  for (Window window = 0; window < kWarmWindows + kTimedWindows; ++window) {
    if (window == kWarmWindows) {
      times = {};
      cpu = CpuOf(etcd.members);
    }
    const size_t seen = times.seen.size() + static_cast<size_t>(kWatchers * load.results);
    const size_t committed = times.committed.size() + load.results;
    for (int query = 0; query < load.results; ++query) {
      loop.AfterWall(static_cast<Nanos>(loop.Random() % (load.spread_ms * kMillisecond + 1)),
                     [&, query] { nodes[query % load.nodes].Add(store::Padded(query), window); });
    }
    const auto done = [&] {
      return times.seen.size() == seen && times.committed.size() == committed;
    };
    NP_CHECK(loop.RunUntil(done).ok());
    loop.Sleep(kGap).IgnoreError();
  }
  fmt::print("committed: {}\nat a planner: {}\na window: {} transactions, {} ms of etcd's CPU\n",
             Spread(times.committed), Spread(times.seen), times.transactions / kTimedWindows,
             (CpuOf(etcd.members) - cpu) / kTimedWindows / kMillisecond);
}

}  // namespace
}  // namespace needlepoint::etcd

int main(int count, char** arguments) {
  needlepoint::etcd::Load load;
  const std::array fields = {&load.nodes, &load.results, &load.spread_ms, &load.in_flight};
  for (int i = 1; i < count; ++i) NP_CHECK(absl::SimpleAtoi(arguments[i], fields.at(i - 1)));
  needlepoint::etcd::Measure(load);
}
