#include "planner/alerter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "planner/packed_record.h"
#include "store/keys.h"

namespace needlepoint::planner {
namespace {

const std::string kStatePrefix = "alerts/state/";
constexpr Window kOverdueWindows = 3;
constexpr size_t kMaxBatchQueries = store::kMaxTxnOperations / 2 - 1;
constexpr size_t kMaxBatchBytes = store::kMaxTxnBytes / 2;

absl::StatusOr<OpenAlerts> DecodeStates(const std::vector<store::Entry>& entries) {
  OpenAlerts open;
  for (const store::Entry& entry : entries) {
    NP_ASSIGN_OR_RETURN(open[entry.key.substr(kStatePrefix.size())],
                        UnpackRecord<QueryAlerts>(entry.value));
  }
  return open;
}

}  // namespace

void ReadOpenAlerts(store::Store& store, Callback<OpenAlerts> done) {
  store.Run({.then = {store::Get(store::PrefixRange(kStatePrefix))}},
            [done](absl::StatusOr<store::TxnResult> read) {
              done(read.ok() ? DecodeStates(read->entries[0]) : read.status());
            });
}

void Alerter::SetActive(bool active) {
  active_ = active;
  beat_due_ = true;
  if (!active || std::exchange(running_, true)) return;
  context_.store.Run(
      {.then = {store::Get({kAlertCursorKey}), store::Get(store::PrefixRange(kStatePrefix))}},
      [this](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return Stop();
        if (const absl::Status loaded = Load(*read); !loaded.ok()) {
          spdlog::error("alerts are stopped: {}", std::string(loaded.message()));
          Stop();
        }
      });
}

absl::Status Alerter::Load(const store::TxnResult& read) {
  NP_ASSIGN_OR_RETURN(open_, DecodeStates(read.entries[1]));
  std::optional<Position> position;
  cursor_revision_ = 0;
  if (!read.entries[0].empty()) {
    NP_ASSIGN_OR_RETURN(position, Position::Parse(read.entries[0][0].value));
    cursor_revision_ = read.entries[0][0].modified;
  }
  Subscription::Open(results_, {.position = position, .from = 0, .from_oldest = true},
                     [this](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
                       if (!subscription.ok()) return Stop();
                       subscription_ = *std::move(subscription);
                       position_ = subscription_->position();
                       stored_low_ = position_.Oldest();
                       unstored_ = true;
                       Pump();
                     });
  return absl::OkStatus();
}

void Alerter::Pump() {
  if (!active_) return Stop();
  Batch batch;
  for (; !pending_.empty(); pending_.pop_front()) {
    const Record& record = *pending_.front().record;
    if (const auto result = ResultView::Parse(pending_.front().line()); result.ok()) {
      const auto open = open_.find(record.query);
      QueryAlerts next = open == open_.end() ? QueryAlerts{} : open->second;
      auto events =
          AdvanceAlerts(context_.cluster.config, record.query, record.window, *result, next);
      if (!Add(batch, record.query, record.window, std::move(next), std::move(events))) break;
    }
    position_ = pending_.front().after;
    unstored_ = true;
  }
  bool due = false;
  if (pending_.empty()) {
    position_ = subscription_->position();
    if (std::exchange(beat_due_, false)) {
      EndRemoved(batch);
      due = unstored_;
    }
  }
  if (due || !batch.writes.empty() || position_.Oldest() > stored_low_) {
    return Commit(std::move(batch));
  }
  subscription_->Next([this](absl::StatusOr<Subscription::Page> page) {
    if (!page.ok()) {
      spdlog::error("alerts are stopped: {}", std::string(page.status().message()));
      return Stop();
    }
    pending_.assign(page->begin(), page->end());
    Pump();
  });
}

// False if the batch has no room; then nothing has changed.
bool Alerter::Add(Batch& batch, const std::string& query, Window window, QueryAlerts next,
                  std::vector<std::string> events) {
  const auto open = open_.find(query);
  if (events.empty() && next == (open == open_.end() ? QueryAlerts{} : open->second)) return true;
  if (batch.writes.contains(query) || batch.writes.size() == kMaxBatchQueries) return false;
  std::vector<store::Operation> writes = {next.by_key.empty()
                                              ? store::Delete({kStatePrefix + query})
                                              : store::Put(kStatePrefix + query, PackRecord(next))};
  if (!events.empty()) {
    writes.push_back(
        store::Put(kEventLog.keys.Key(window, query), EncodeEvents(std::move(events))));
  }
  size_t bytes = batch.bytes;
  for (const store::Operation& write : writes) bytes += write.value.size();
  if (!batch.writes.empty() && bytes > kMaxBatchBytes) return false;
  batch.bytes = bytes;
  batch.writes[query] = std::move(writes);
  if (next.by_key.empty()) {
    open_.erase(query);
  } else {
    open_[query] = std::move(next);
  }
  return true;
}

// A removed query's alerts end once all its results have been seen. When no query is left, nothing
// moves the settled window, and only the clock can tell.
void Alerter::EndRemoved(Batch& batch) {
  const SharedSnapshot& latest = latest_.Cached();
  if (!latest) return;
  const Window overdue = calendar_.Current() - kOverdueWindows;
  const bool quiet = std::ranges::none_of(
      latest->plan->queries, [overdue](const auto& query) { return query.last_window >= overdue; });
  std::map<std::string, Window> removed;
  for (const auto& [query, alerts] : open_) {
    const planning::PlannedQuery* planned = FindQuery(*latest->plan, query);
    if (planned == nullptr) {
      removed[query] = removed_.contains(query) ? removed_[query] : latest->head.from;
    } else if (planned->last_window != kNever) {
      removed[query] = planned->last_window + 1;
    }
  }
  removed_ = std::move(removed);
  for (const auto& [query, end] : removed_) {
    if (position_.Oldest() < end && !(quiet && end <= overdue)) continue;
    const Window window = std::max(end, position_.Oldest());
    QueryAlerts next = open_[query];
    const bool failed = latest->catalog.failed.contains(query);
    auto events = EndAlerts(context_.cluster.config, query, window,
                            failed ? "query_failed" : "query_removed", next);
    Add(batch, query, window, std::move(next), std::move(events));
  }
}

void Alerter::Commit(Batch batch) {
  store::Txn txn{.conditions = {{.range = {kAlertCursorKey}, .revision = cursor_revision_}},
                 .then = {store::Put(kAlertCursorKey, position_.ToString()),
                          kEventLog.settled.Put(position_.Oldest())}};
  for (auto& [query, writes] : batch.writes) {
    std::ranges::move(writes, std::back_inserter(txn.then));
  }
  context_.store.Run(std::move(txn), [this](absl::StatusOr<store::TxnResult> result) {
    if (!result.ok() || !result->succeeded) return Stop();
    cursor_revision_ = result->revision;
    stored_low_ = position_.Oldest();
    unstored_ = position_.done < position_.through;
    Pump();
  });
}

void Alerter::Stop() {
  running_ = false;
  subscription_.reset();
  pending_.clear();
}

}  // namespace needlepoint::planner
