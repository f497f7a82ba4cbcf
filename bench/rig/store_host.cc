#include "rig/store_host.h"

#include <algorithm>

#include "store/plan_log.h"

namespace needlepoint::rig {
namespace {

constexpr Nanos kStorePatience = 2 * kSecond;

Hardware Uncharged(Hardware hardware) {
  hardware.charges_cpu = false;
  return hardware;
}

size_t BytesOf(const std::vector<store::Entry>& entries) {
  size_t bytes = 0;
  for (const store::Entry& entry : entries) bytes += entry.key.size() + entry.value.size();
  return bytes;
}

bool PutsPlan(const store::Operation& operation) {
  const std::string& key = operation.range.first;
  return operation.kind == store::Operation::Kind::kPut &&
         (key.starts_with(store::PlanHeads().first) || key.starts_with(store::PlanBodies().first) ||
          key.starts_with("tables/"));
}

}  // namespace

StoreHost::StoreHost(Hardware hardware, uint32_t id, Nanos start)
    : Host(Uncharged(hardware), id, start) {}

absl::StatusOr<store::TxnResult> StoreHost::Apply(const store::Txn& txn) {
  absl::StatusOr<store::TxnResult> result = database_.Apply(txn);
  if (result.ok() && result->succeeded && std::ranges::any_of(txn.then, PutsPlan)) {
    plan_writes_.push_back({Now(), txn.then});
  }
  return result;
}

void StoreHost::Repeat(std::vector<PlanWrite> writes) {
  for (PlanWrite& write : writes) {
    At(write.time, [this, txn = store::Txn{.then = std::move(write.operations)}] {
      NP_CHECK(Apply(txn).ok());
    });
  }
}

// Only the timeout owns `done`, so it ends with the host's callbacks when the node is killed.
template <typename Answer, typename Serve>
void StoreClient::Call(size_t bytes, Nanos patience, Serve serve,
                       std::function<void(Answer)> done) {
  using Done = std::function<void(Answer)>;
  const auto finish = [](const std::shared_ptr<Done>& waiting, Answer answer) {
    if (waiting && *waiting) std::exchange(*waiting, nullptr)(std::move(answer));
  };
  const auto waiting = std::make_shared<Done>(std::move(done));
  host_.After(patience, [=] { finish(waiting, absl::UnavailableError("no answer")); });
  const Nanos delay = host_.hardware().step;
  const auto reply = [=, &host = host_, &server = server_, weak = std::weak_ptr(waiting)](
                         Answer answer, size_t size) {
    server.Post(host, delay, size, [=, answer = std::move(answer)]() mutable {
      finish(weak.lock(), std::move(answer));
    });
  };
  host_.Post(server_, delay, bytes, [serve = std::move(serve), reply] { serve(reply); });
}

void StoreClient::Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  size_t bytes = 0;
  for (const store::Operation& one : txn.then) bytes += one.range.first.size() + one.value.size();
  auto serve = [&server = server_, txn = std::move(txn)](const auto& reply) {
    absl::StatusOr<store::TxnResult> result = server.Apply(txn);
    size_t size = 0;
    for (size_t i = 0; result.ok() && i < result->entries.size(); ++i) {
      size += BytesOf(result->entries[i]);
    }
    reply(std::move(result), size);
  };
  Call(bytes, kStorePatience, std::move(serve), std::move(done));
}

void StoreClient::Wait(store::KeyRange range, store::Revision after,
                       std::function<void(absl::StatusOr<store::Changes>)> done) {
  auto serve = [&server = server_, range, after](const auto& reply) {
    server.store().Wait(range, after, [reply](absl::StatusOr<store::Changes> changes) {
      const size_t size = changes.ok() ? BytesOf(changes->puts) : 0;
      reply(std::move(changes), size);
    });
  };
  Call(range.first.size(), store::MemoryStore::kWaitTimeout + kStorePatience, std::move(serve),
       std::move(done));
}

void StoreClient::Compact(store::Revision revision) {
  host_.Post(server_, host_.hardware().step, 0,
             [&server = server_, revision] { server.store().Compact(revision); });
}

}  // namespace needlepoint::rig
