// How long one query's alerts take while many others are open. Two planners with their archives run
// on real etcd, and another thread commits results as the stream nodes would.
//
//   alerts_bench [QUERIES [WINDOWS [KEYS_REPLACED_IN_EACH_WINDOW]]]
//
// Each query has 1,000 rows with random values. They begin to be flooded over the first ten
// windows. Two thirds of the way through, the leader stops.

#include <thread>

#include "base/dice.h"
#include "base/must.h"
#include "base/time_format.h"
#include "control/test_support.h"
#include "etcd/etcd_store.h"
#include "etcd/test_etcd.h"
#include "planner/planner_node.h"

namespace needlepoint::planner {
namespace {

constexpr Nanos kWindowLength = 3 * kSecond;
constexpr Window kRampWindows = 10;
constexpr int kQueriesInCommit = 25;

struct Client {
  store::TxnResult Run(store::Txn txn) {
    return Must(loop.Await<absl::StatusOr<store::TxnResult>>(
        [&](auto done) { store.Run(std::move(txn), done); }));
  }

  const etcd::EtcdEndpoints& endpoints;
  runtime::EventLoop loop{12};
  etcd::EtcdStore store{loop, endpoints};
};

void Lead(const std::stop_token& stop, const etcd::TestEtcd& etcd, const runtime::Cluster& cluster,
          uint32_t index) {
  Client self{etcd.endpoints};
  const auto history = etcd.folder.path() / fmt::format("history-{}", index);
  NP_CHECK(MakeFolder(history).ok());
  NP_CHECK(self.loop.Sleep(index * kSecond).ok());
  PlannerNode node(cluster, index, self.loop, self.store, control::TestPlanner(cluster),
                   delivery::kMaxRetainedBytes, archive::OpenFolder(history, 8ULL << 30));
  node.Start();
  node.Submit({.id = "level", .level = delivery::kUnsavedCoursesLevel}, [](const auto&) {});
  self.loop.RunUntil([&] { return stop.stop_requested(); }).IgnoreError();
  self.loop.Drain();
}

store::PackedLine ResultOf(const std::string& query, Window window, int64_t first_key, int64_t keys,
                           Dice& dice) {
  std::string line = query::FormatResult(control::TestResult(query, window));
  std::string rows;
  for (int64_t key = first_key; key < first_key + keys; ++key) {
    fmt::format_to(std::back_inserter(rows), R"({}{{"ip.dst":"10.{}.{}.{}","n":{}}})",
                   rows.empty() ? "" : ",", key >> 16, key >> 8 & 255, key & 255,
                   1'000 + dice.Below(500));
  }
  return Must(store::PackLine(line.insert(line.find(R"("rows":[)") + 8, rows)));
}

// From the commit of a result with a new key to its event, as a watcher sees it.
void WatchProbe(Client& self, store::Revision after, std::map<Window, Nanos>& seen) {
  self.store.Wait(delivery::kEventLog.keys.From(0), after,
                  [&, after](const absl::StatusOr<store::Changes>& changes) {
                    for (const store::Entry& put : changes.value_or(store::Changes{}).puts) {
                      const auto id = delivery::kEventLog.keys.Parse(put.key);
                      if (id->query == "probe") seen[id->window] = net::WallNow();
                    }
                    WatchProbe(self, changes.ok() ? changes->through : after, seen);
                  });
}

void Measure(int64_t queries, Window windows, int64_t replaced) {
  etcd::TestEtcd etcd;
  NP_CHECK(etcd.Start(1).ok());
  Client self{etcd.endpoints};
  NP_CHECK(self.loop.Sleep(2 * kSecond).ok());
  const Window first = net::WallNow() / kWindowLength + 1;
  const runtime::Cluster cluster = control::TestCluster(first);
  const store::Publication plan = control::PrepareAllocation(
      control::TestPlanner(cluster)->Start({}, first, 1).plan, {}, nullptr, 1);
  for (const store::Txn& txn : plan.body) self.Run(txn);
  std::map<Window, Nanos> committed;
  std::map<Window, Nanos> seen;
  WatchProbe(self, self.Run(plan.commit).revision, seen);
  std::jthread leader(Lead, std::cref(etcd), cluster, 0);
  const std::jthread follower(Lead, std::cref(etcd), cluster, 1);
  std::vector<std::string> states;
  Dice dice(1);
  for (Window age = 0; age < windows; ++age) {
    const Window window = first + age;
    const int64_t flooded = std::min(queries, queries * age / kRampWindows);
    std::vector<store::PackedLine> lines;
    for (int64_t i = 0; i < flooded; ++i)
      lines.push_back(
          ResultOf(fmt::format("q{}", i), window, age * replaced, 1'000 - 2 * replaced, dice));
    lines.push_back(ResultOf("probe", window, age, 1, dice));
    self.loop.Sleep((window + 1) * kWindowLength - net::WallNow()).IgnoreError();
    const store::Cursors known =
        Must(store::DecodeCursors(self.Run({.then = store::CursorReads()})));
    // The probe comes last, and so has all the others' results before it.
    store::Txn txn;
    for (int64_t i = 0; i <= flooded; ++i) {
      store::AddCommit(txn, known, i == flooded ? "probe" : fmt::format("q{}", i),
                       {{{window, &lines[i]}}}, 0);
      if (i == flooded) txn.then.push_back(store::kSettled.Put(window + 1));
      if (i == flooded || (i + 1) % kQueriesInCommit == 0)
        NP_CHECK(self.Run(std::exchange(txn, {})).succeeded);
    }
    committed[window] = net::WallNow();
    self.loop.RunUntil([&] { return seen.contains(window); }, 1'800 * kMillisecond).IgnoreError();
    const Window settled = delivery::DecodeSettled(
        self.Run({.then = {delivery::kEventLog.settled.Read()}}).entries[0]);
    states.push_back(fmt::format("{:6} {:12} {:22}", age, flooded * (1'000 - 2 * replaced),
                                 window - std::clamp(settled, first, window)));
    if (age == windows * 2 / 3) leader.request_stop();
  }
  fmt::print("window  open alerts  windows that they lag  seconds to the other query's alert\n");
  for (const auto& [window, time] : committed) {
    fmt::print("{} {:>10}\n", states[window - first],
               seen.contains(window) ? fmt::format("{:.2f}", ToSeconds(seen[window] - time)) : "-");
  }
}

}  // namespace
}  // namespace needlepoint::planner

int main(int count, char** words) {
  const auto number = [&](int place, int64_t usual) {
    return place < count ? std::stoll(words[place]) : usual;
  };
  needlepoint::planner::Measure(number(1, 1'000), number(2, 45), number(3, 0));
}
