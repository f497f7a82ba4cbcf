#include "store/memory_store.h"

#include <algorithm>
#include <set>

namespace needlepoint::store {
namespace {

bool Contains(const KeyRange& range, const std::string& key) {
  return range.end.empty() ? key == range.first : range.first <= key && key < range.end;
}

absl::Status Compacted() { return absl::OutOfRangeError("the revision is compacted away"); }

absl::Status Validate(const Txn& txn) {
  if (std::max({txn.conditions.size(), txn.then.size(), txn.otherwise.size()}) >
      kMaxTxnOperations) {
    return BadInput("too many operations in a transaction");
  }
  size_t bytes = 0;
  for (const auto* branch : {&txn.then, &txn.otherwise}) {
    std::set<std::string_view> written;
    for (const Operation& operation : *branch) {
      bytes += operation.range.first.size() + operation.value.size();
      if (operation.kind != Operation::Kind::kPut) continue;
      const auto deletes_it = [&](const Operation& other) {
        return other.kind == Operation::Kind::kDelete &&
               Contains(other.range, operation.range.first);
      };
      if (!written.insert(operation.range.first).second ||
          std::ranges::any_of(*branch, deletes_it)) {
        return BadInput("a transaction writes {} twice", operation.range.first);
      }
    }
  }
  return bytes > kMaxTxnBytes ? BadInput("a transaction is too large") : absl::OkStatus();
}

}  // namespace

absl::StatusOr<TxnResult> MemoryDatabase::Apply(const Txn& txn) {
  NP_RETURN_IF_ERROR(Validate(txn));
  TxnResult result;
  result.succeeded = std::ranges::all_of(txn.conditions, [&](const auto& c) { return Holds(c); });
  const Revision next = revision_ + 1;
  for (const Operation& operation : result.succeeded ? txn.then : txn.otherwise) {
    std::vector<Entry>& found = result.entries.emplace_back();
    switch (operation.kind) {
      case Operation::Kind::kGet:
        if (operation.as_of > 0 && operation.as_of < compacted_) return Compacted();
        found = Get(operation);
        break;
      case Operation::Kind::kPut:
        revision_ = next;
        Put({operation.range.first, operation.value, next});
        break;
      case Operation::Kind::kDelete:
        if (const auto doomed = Select(entries_, operation.range); !doomed.empty()) {
          revision_ = next;
          for (const auto& [key, entry] : doomed) gone_.emplace_back(next, entry);
          entries_.erase(doomed.begin(), doomed.end());
        }
        break;
    }
  }
  result.revision = revision_;
  return result;
}

absl::StatusOr<Changes> MemoryDatabase::ChangesAfter(const KeyRange& range, Revision after) const {
  if (after + 1 < compacted_) return Compacted();
  Changes changes{.through = std::max(after, revision_)};
  std::copy_if(std::ranges::upper_bound(puts_, after, {}, &Entry::modified), puts_.end(),
               std::back_inserter(changes.puts),
               [&](const Entry& put) { return Contains(range, put.key); });
  return changes;
}

absl::Status MemoryDatabase::Compact(Revision revision) {
  if (revision > revision_) return absl::OutOfRangeError("the revision is in the future");
  compacted_ = std::max(compacted_, revision);
  while (!puts_.empty() && puts_.front().modified < compacted_) puts_.pop_front();
  while (!gone_.empty() && gone_.front().first <= compacted_) gone_.pop_front();
  return absl::OkStatus();
}

boost::iterator_range<MemoryDatabase::Entries::const_iterator> MemoryDatabase::Select(
    const Entries& entries, const KeyRange& range) {
  const auto first = entries.lower_bound(range.first);
  if (range.end.empty()) return {first, entries.upper_bound(range.first)};
  return {first, range.end <= range.first ? first : entries.lower_bound(range.end)};
}

MemoryDatabase::Entries MemoryDatabase::AsOf(Revision revision, const KeyRange& range) const {
  Entries then;
  for (const auto& [key, entry] : Select(entries_, range)) {
    if (entry.modified <= revision) then[key] = entry;
  }
  for (const auto& [until, entry] : gone_) {
    if (entry.modified <= revision && revision < until) then[entry.key] = entry;
  }
  return then;
}

bool MemoryDatabase::Holds(const Condition& condition) const {
  const auto passes = [&](const Entry& entry) {
    switch (condition.kind) {
      case Condition::Kind::kModifiedEquals:
        return entry.modified == condition.revision;
      case Condition::Kind::kModifiedBefore:
        return entry.modified < condition.revision;
      case Condition::Kind::kValueEquals:
        return entry.modified != 0 && entry.value == condition.value;
    }
    return false;
  };
  const auto selected = Select(entries_, condition.range);
  if (selected.empty()) return passes(Entry{});
  return std::ranges::all_of(selected, passes, &Entries::value_type::second);
}

std::vector<Entry> MemoryDatabase::Get(const Operation& operation) const {
  std::vector<Entry> found;
  const Entries then = operation.as_of > 0 ? AsOf(operation.as_of, operation.range) : Entries();
  const auto selected = Select(operation.as_of > 0 ? then : entries_, operation.range);
  for (auto low = selected.begin(), high = selected.end(); low != high;) {
    const Entry& entry = (operation.descending ? --high : low++)->second;
    if (entry.modified <= operation.modified_after) continue;
    found.push_back({entry.key, operation.keys_only ? "" : entry.value, entry.modified});
    if (std::ssize(found) == operation.limit) break;
  }
  return found;
}

void MemoryDatabase::Put(Entry entry) {
  std::erase_if(listeners_, [](const auto& listener) { return listener.expired(); });
  for (const auto& listener : listeners_) (*listener.lock())(entry);
  Entry old = std::exchange(entries_[entry.key], entry);
  if (old.modified > 0) gone_.emplace_back(entry.modified, std::move(old));
  puts_.push_back(std::move(entry));
}

MemoryStore::MemoryStore(runtime::Environment& environment, MemoryDatabase& database)
    : environment_(environment), database_(database) {
  listener_ = std::make_shared<MemoryDatabase::Listener>([this](const Entry& put) {
    for (const auto& [id, waiter] : waiters_) {
      if (Contains(waiter.range, put.key)) WakeAfter(0, id);
    }
  });
  database_.Listen(listener_);
}

void MemoryStore::Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) {
  environment_.After(0, [done = std::move(done), result = database_.Apply(txn)]() mutable {
    done(std::move(result));
  });
}

void MemoryStore::Wait(KeyRange range, Revision after,
                       std::function<void(absl::StatusOr<Changes>)> done) {
  const absl::StatusOr<Changes> changes = database_.ChangesAfter(range, after);
  const bool idle = changes.ok() && changes->puts.empty();
  waiters_[++waiters_made_] = {std::move(range), idle ? changes->through : after, std::move(done)};
  WakeAfter(idle ? kWaitTimeout : 0, waiters_made_);
}

void MemoryStore::Compact(Revision revision) { database_.Compact(revision).IgnoreError(); }

void MemoryStore::WakeAfter(Nanos delay, uint64_t waiter) {
  environment_.After(delay, [this, waiter] {
    if (const auto woken = waiters_.extract(waiter)) {
      woken.mapped().done(database_.ChangesAfter(woken.mapped().range, woken.mapped().after));
    }
  });
}

}  // namespace needlepoint::store
