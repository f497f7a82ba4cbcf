#include "delivery/kept_sweeper.h"

#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::delivery {
namespace {

constexpr int64_t kKeptKeysPerSweep = 10'000;

}  // namespace

void KeptSweeper::Sweep(const allocate::Allocation& plan, Window settled,
                        std::function<void()> done) {
  std::set<std::string> readers;
  for (const allocate::AllocatedQuery& query : plan.queries) {
    if (query.last_window >= settled && query::UsesEarlier(query.split.steps))
      readers.insert(query.name);
  }
  store::KeyRange range = store::kKeptRows.From(0);
  range.first = std::max(range.first, next_key_);
  store_.Run({.then = {store::GetKeys(range, kKeptKeysPerSweep)}},
             [this, readers, done](const absl::StatusOr<store::TxnResult>& read) {
               if (!read.ok()) return done();
               const std::vector<store::Entry>& found = read->entries[0];
               next_key_ = std::ssize(found) == kKeptKeysPerSweep ? found.back().key : "";
               std::vector<std::string> unread;
               for (const store::Entry& entry : found) {
                 const std::optional<store::ResultId> id = store::kKeptRows.Parse(entry.key);
                 if (!id || !readers.contains(id->query)) unread.push_back(entry.key);
               }
               DeleteAll(std::move(unread), done);
             });
}

void KeptSweeper::DeleteAll(std::vector<std::string> keys, std::function<void()> done) {
  if (keys.empty()) return done();
  store::Txn txn;
  for (; !keys.empty() && txn.then.size() < store::kMaxTxnOperations; keys.pop_back()) {
    txn.then.push_back(store::Delete({std::move(keys.back())}));
  }
  store_.Run(std::move(txn), [this, keys = std::move(keys), done](const auto& deleted) mutable {
    deleted.ok() ? DeleteAll(std::move(keys), done) : done();
  });
}

}  // namespace needlepoint::delivery
