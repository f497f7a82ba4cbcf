#include "sim/remote_store.h"

namespace needlepoint::sim {
namespace {

constexpr Nanos kLongestFailure = 600 * kMillisecond;
constexpr Nanos kLongestLimbo = 4 * kSecond;  // Of a transaction that its sender has given up on.
constexpr int kErraticPercent = 30;

}  // namespace

bool RemoteStore::Reachable() const {
  return site_.conditions.store_down == 0 && !site_.conditions.cut_from_store.contains(node_);
}

// Each is a tuple.
void RemoteStore::NoteCursorsRead(const store::TxnResult& result) {
  if (node_.role != Role::kStream) return;
  int64_t cursors = 0;
  for (const std::vector<store::Entry>& found : result.entries) {
    cursors += std::ranges::count_if(
        found, [](const store::Entry& entry) { return entry.key.starts_with("cursors/"); });
  }
  if (cursors > 0) site_.history.intake[node_.index].push_back({site_.time.Now(), cursors});
}

template <typename Done>
void RemoteStore::Fail(Done done) {
  environment_.After(dice_.Between(kMillisecond, kLongestFailure),
                     [done = std::move(done)] { done(absl::UnavailableError("no answer")); });
}

void RemoteStore::Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  if (!Reachable()) return Fail(std::move(done));
  const bool in_limbo = site_.conditions.store_erratic > 0 && dice_.Percent(kErraticPercent);
  const Nanos there =
      in_limbo ? dice_.Between(0, dice_.Percent(50) ? kLongestLimbo : 0) : Latency();
  auto result = std::make_shared<absl::StatusOr<store::TxnResult>>();
  // A client that suspects its member sends a copy, which may arrive first or long afterwards.
  const bool repeated = site_.conditions.store_erratic > 0 && dice_.Percent(kErraticPercent);
  if (repeated) {
    site_.time.After(dice_.Percent(50) ? 0 : dice_.Between(0, kLongestLimbo),
                     [site = site_, node = node_, txn] {
                       site.writer = node;
                       site.database.Apply(txn).IgnoreError();
                       ++site.history.counters["repeated transactions"];
                     });
  }
  // It goes ahead even if its sender has died.
  site_.time.After(there, [site = site_, node = node_, txn = std::move(txn), result, in_limbo] {
    const store::Revision before = site.database.revision();
    site.writer = node;
    *result = site.database.Apply(txn);
    if (in_limbo && site.database.revision() > before)
      ++site.history.counters["unacknowledged writes"];
    if (result->ok() && !(*result)->succeeded) ++site.history.counters["failed compare-and-swaps"];
  });
  if (in_limbo) return Fail(std::move(done));
  environment_.After(there + Latency(), [this, result, repeated, done = std::move(done)]() mutable {
    if (result->ok()) (*result)->repeated = repeated;
    if (result->ok() && Reachable()) NoteCursorsRead(**result);
    Reachable() ? done(std::move(*result)) : Fail(std::move(done));
  });
}

void RemoteStore::Wait(store::KeyRange range, store::Revision after,
                       std::function<void(absl::StatusOr<store::Changes>)> done) {
  if (!Reachable()) return Fail(std::move(done));
  local_.Wait(std::move(range), after, [this, done](absl::StatusOr<store::Changes> changes) {
    if (!Reachable()) return Fail(done);
    environment_.After(Latency(), [done, changes = std::move(changes)] { done(changes); });
  });
}

void RemoteStore::Compact(store::Revision revision) {
  if (Reachable()) local_.Compact(revision);
}

}  // namespace needlepoint::sim
