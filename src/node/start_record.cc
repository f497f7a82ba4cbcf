#include "node/start_record.h"

#include <spdlog/spdlog.h>

#include "packet/timeline.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::node {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StartRecord, first_window, wall, refusals, coarse)

namespace {

constexpr char kStartKey[] = "start";
constexpr Nanos kLeastLead = kSecond;
constexpr Nanos kLeadPerNode = 4 * kMillisecond;        // Each is sent a whole plan.
constexpr Nanos kLeadPerNeighbour = 10 * kMillisecond;  // Nodes on one host share its cores.
constexpr Nanos kRetryDelay = 20 * kMillisecond;
constexpr Nanos kNoticeGap = 15 * kSecond;

// Tries until the store answers.
absl::StatusOr<store::TxnResult> ReadKey(runtime::EventLoop& loop, store::Store& store,
                                         const store::Operation& get = store::Get({kStartKey})) {
  for (Nanos last_notice = net::SteadyNow();;) {
    auto read = loop.Await<absl::StatusOr<store::TxnResult>>(
        [&](auto done) { store.Run({.then = {get}}, done); });
    if (read.ok()) return read;
    NP_RETURN_IF_ERROR(loop.Sleep(kRetryDelay));
    if (net::SteadyNow() - last_notice < kNoticeGap) continue;
    last_notice = net::SteadyNow();
    spdlog::warn("waiting for the store: {}", std::string(read.status().message()));
  }
}

}  // namespace

Timeline StartRecord::TimelineOf(const deploy::ClusterFile& cluster) const {
  if (!cluster.timeline.stretches.empty()) return cluster.timeline;
  const int64_t windows = cluster.inputs.windows.value_or(kNever);
  return {{{first_window, windows > kNever - first_window ? kNever : first_window + windows - 1}}};
}

net::TraceClock StartRecord::ClockOf(const deploy::ClusterFile& cluster) const {
  if (cluster.speed == 0) return {};
  const Nanos length = cluster.config.window_length;
  return {wall, first_window * length, cluster.speed, TimelineOf(cluster), length};
}

Window StartRecord::CurrentWindow(const deploy::ClusterFile& cluster) const {
  if (cluster.speed == 0) return first_window;
  const Nanos now = ClockOf(cluster).At(net::WallNow());
  return std::max(first_window, WindowOf(now, cluster.config.window_length));
}

StartRecord ChooseStart(const deploy::ClusterFile& cluster, Nanos wall_now) {
  std::map<std::string, int64_t> by_host;
  int64_t most = 0;
  for (const deploy::SwitchEntry& node : cluster.switches)
    most = std::max(most, ++by_host[node.address.host]);
  for (const net::Address& address : cluster.streams)
    most = std::max(most, ++by_host[address.host]);
  const int64_t nodes = std::ssize(cluster.switches) + std::ssize(cluster.streams);
  const Nanos lead = kLeastLead + kLeadPerNode * nodes + kLeadPerNeighbour * most;
  return StartAt(cluster, std::max(wall_now + lead, cluster.start.value_or(0)));
}

StartRecord StartAt(const deploy::ClusterFile& cluster, Nanos earliest) {
  if (!cluster.timeline.stretches.empty()) return {cluster.timeline.AtOrAfter(0), earliest};
  const Window first = WindowOf(earliest - 1, cluster.config.window_length) + 1;
  return {first, cluster.speed == 1 ? first * cluster.config.window_length : earliest};
}

store::Operation PutStart(const StartRecord& start) {
  return store::Put(kStartKey, store::FormatRecord(start));
}

void RewriteStart(store::Store& store, std::function<void(absl::Status)> done) {
  store.Run({.then = {store::Get({kStartKey})}}, [&store, done](const auto& read) {
    if (!read.ok() || read->entries[0].empty()) return done(read.status());
    const store::Entry& start = read->entries[0][0];
    if (!store::ParseRecord<StartRecord>(start.value).ok()) return done(absl::OkStatus());
    store.Run({{store::UnchangedSince({kStartKey}, start.modified)},
               {store::Put(kStartKey, start.value)}},
              [done](const auto& written) { done(written.status()); });
  });
}

store::Txn PresentWindowReads() {
  return {.then = {store::Get({kStartKey}), store::GetLast(store::PlanHeads())}};
}

absl::StatusOr<Window> PresentWindow(const deploy::ClusterFile& cluster,
                                     const store::TxnResult& read) {
  if (read.entries[0].empty() || read.entries[1].empty()) return 0;
  NP_ASSIGN_OR_RETURN(const auto start, store::ParseRecord<StartRecord>(read.entries[0][0].value));
  NP_ASSIGN_OR_RETURN(const store::PlanHead head, store::ParsePlanHead(read.entries[1][0]));
  return std::max(head.from, start.CurrentWindow(cluster));
}

absl::StatusOr<std::optional<store::Entry>> AwaitEntry(runtime::EventLoop& loop,
                                                       store::Store& store,
                                                       const store::Operation& get) {
  NP_ASSIGN_OR_RETURN(const store::TxnResult read, ReadKey(loop, store, get));
  if (read.entries.at(0).empty()) return std::nullopt;
  return read.entries[0][0];
}

absl::StatusOr<std::optional<StartRecord>> ReadStart(runtime::EventLoop& loop,
                                                     store::Store& store) {
  NP_ASSIGN_OR_RETURN(const auto entry, AwaitEntry(loop, store, store::Get({kStartKey})));
  if (!entry) return std::nullopt;
  return store::ParseRecord<StartRecord>(entry->value);
}

absl::StatusOr<store::PlanHead> AwaitLatestHead(runtime::EventLoop& loop, store::Store& store) {
  NP_ASSIGN_OR_RETURN(const auto entry,
                      AwaitEntry(loop, store, store::GetLast(store::PlanHeads())));
  if (!entry) return absl::NotFoundError("there is no plan yet");
  return store::ParsePlanHead(*entry);
}

absl::StatusOr<StartRecord> AwaitStart(runtime::EventLoop& loop, store::Store& store) {
  while (true) {
    NP_ASSIGN_OR_RETURN(const store::TxnResult read, ReadKey(loop, store));
    if (!read.entries.at(0).empty()) {
      return store::ParseRecord<StartRecord>(read.entries[0][0].value);
    }
    loop.Await<absl::StatusOr<store::Changes>>(
            [&](auto done) { store.Wait({kStartKey}, read.revision, done); })
        .IgnoreError();
  }
}

}  // namespace needlepoint::node
