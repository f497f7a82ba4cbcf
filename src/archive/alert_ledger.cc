#include "archive/alert_ledger.h"

#include "archive/archive.h"
#include "control/packed_record.h"
#include "store/keys.h"

namespace needlepoint::archive {
namespace {

using delivery::OpenAlerts;
using delivery::QueryAlerts;

// So that one planner's `end` is seen before the next would owe it again.
constexpr int64_t kBeatsBetweenPlanners = 5;
// For alerts to pass the windows since the backup, in which they may begin again under their ids.
constexpr int64_t kMostBeatsToCatchUp = 30;
constexpr int64_t kBeatsBetweenCopies = 60;  // Events are missed while the store is away.

enum LedgerRead : uint8_t { kStoreEpoch, kOpenStates, kAlerterCursor, kAlertedTo, kDrainState };

struct LedgerFile {
  std::string epoch;
  std::vector<store::Entry> states;
};

std::string EpochIn(const store::TxnResult& read) {
  return read.entries[kStoreEpoch].empty() ? "" : read.entries[kStoreEpoch][0].value;
}

std::vector<store::Entry> StatesIn(const store::TxnResult& read) {
  std::vector<store::Entry> states = read.entries[kOpenStates];
  std::ranges::copy(read.entries[kDrainState], std::back_inserter(states));
  return states;
}

std::string StateKeyOf(const std::string& query) {
  const std::string drains = delivery::kDrainAlertsKey;
  return drains.ends_with('/' + query) ? drains : std::string(delivery::kAlertStatePrefix) + query;
}

OpenAlerts UnpackStates(const std::vector<store::Entry>& states) {
  OpenAlerts open;
  for (const store::Entry& state : states) {
    auto alerts = control::UnpackRecord<QueryAlerts>(state.value);
    if (alerts.ok()) open[state.key.substr(state.key.rfind('/') + 1)] = *std::move(alerts);
  }
  return open;
}

// A query owes one end a key at a time, all under the same labels. Others wait until those are
// sent.
struct Owing {
  bool Add(const std::string& key, const delivery::Alert& alert, const std::string& labels,
           QueryAlerts& alerts) {
    const auto owed = alerts.owed_ends.find(key);
    if (owed != alerts.owed_ends.end() && owed->second.first.since == alert.since) return false;
    const std::string& theirs = alerts.owed_labels.empty() ? alerts.labels : alerts.owed_labels;
    if (owed != alerts.owed_ends.end() || (!alerts.owed_ends.empty() && theirs != labels)) {
      waits = true;
      return false;
    }
    alerts.owed_ends.try_emplace(key, alert, "restored");
    alerts.owed_labels = labels;
    added = true;
    return true;
  }

  bool added = false;
  bool waits = false;
};

Owing OweEnds(const QueryAlerts& lost, Window present, QueryAlerts& alerts) {
  Owing owing;
  for (const auto& [key, alert] : lost.by_key) {
    const auto open = alerts.by_key.find(key);
    const bool is_open = open != alerts.by_key.end() && open->second.started;
    if (!alert.started || (is_open && open->second.since == alert.since)) continue;
    // Receivers have seen the backup's alert end, so it must not be the one that goes on.
    if (is_open && open->second.since < alert.since) {
      if (!owing.Add(key, open->second, alerts.labels, alerts)) continue;
      if (alerts.labels == lost.labels) {
        open->second = alert;
        continue;
      }
      alerts.by_key.erase(open);
    }
    if (!owing.Add(key, alert, lost.labels, alerts)) continue;
    if (!alerts.by_key.empty()) continue;
    alerts.version = lost.version;
    alerts.labels = lost.labels;
    // If the query is gone, this dates the `end` after the `start`.
    alerts.period_since = std::max(alerts.period_since, std::min(alert.announced, present));
  }
  return owing;
}

// As many as fit and need not wait, or nothing once none is left. Writing the alerter's cursor
// makes it read the states again.
std::optional<store::Txn> OwingTxn(const OpenAlerts& orphans, const store::TxnResult& read,
                                   Window present) {
  OpenAlerts open = UnpackStates(StatesIn(read));
  store::Txn txn;
  size_t bytes = 0;
  bool waits = false;
  for (const auto& [query, lost] : orphans) {
    if (bytes > store::kMaxTxnBytes / 2 || txn.then.size() > store::kMaxTxnOperations / 2) break;
    const Owing owing = OweEnds(lost, present, open[query]);
    waits |= owing.waits;
    if (!owing.added) continue;
    txn.then.push_back(store::Put(StateKeyOf(query), control::PackRecord(open[query])));
    bytes += txn.then.back().value.size();
  }
  if (txn.then.empty()) return waits ? std::optional(txn) : std::nullopt;
  const store::Entry& cursor = read.entries[kAlerterCursor].at(0);
  txn.conditions = {store::UnchangedSince({cursor.key}, read.revision),
                    store::UnchangedSince({delivery::kDrainAlertsKey}, read.revision)};
  txn.then.push_back(store::Put(cursor.key, cursor.value));
  return txn;
}

}  // namespace

void AlertLedger::Start() {
  if (!disk_) return;
  const auto load = [disk = disk_] {
    const std::string bytes = disk->Read(std::string(kLedgerFile), 0, UINT64_MAX).value_or("");
    const LedgerFile file = wire::Decode<LedgerFile>(bytes).value_or(LedgerFile{});
    return std::pair(file.epoch, UnpackStates(file.states));
  };
  context_.ComputeApart(kWritingLane, load, [this](auto loaded) {
    std::tie(epoch_, orphans_) = std::move(loaded);
    busy_ = false;
    Beat();
  });
}

void AlertLedger::NoteEvents(const delivery::Record& events) {
  if (orphans_.contains(events.query)) {
    for (const std::string& event : events.lines) DropIfEnded(event);
  }
  stale_ = true;
  Look();
}

void AlertLedger::DropIfEnded(const std::string& event) {
  QueryAlerts ended;
  delivery::ReopenAlert(event, kNever, ended);
  for (const auto& [key, end] : ended.by_key) {
    const auto lost = orphans_.find(nlohmann::json::parse(event).value("query", ""));
    if (lost == orphans_.end()) continue;
    auto& alerts = lost->second.by_key;
    if (alerts.contains(key) && alerts.at(key).since == end.since) alerts.erase(key);
    if (alerts.empty()) orphans_.erase(lost);
  }
}

// If the history stays unreadable, a second `end` is better than none.
void AlertLedger::SearchHistory(const HistoryCursor& from) {
  ReadHistory(context_, archive_, {events_, {}, from},
              [this](const absl::StatusOr<HistoryPage>& page) {
                if (page.ok()) {
                  for (const std::string& event : page->lines) DropIfEnded(event);
                  if (page->next && !orphans_.empty()) return SearchHistory(*page->next);
                }
                searched_ = page.ok() || beats_ > kMostBeatsToCatchUp;
                busy_ = false;
              });
}

void AlertLedger::Beat() {
  stale_ |= ++beats_ % kBeatsBetweenCopies == 0;
  rested_ = true;
  Look();
  context_.environment.After(control::kBeat, [this] { Beat(); });
}

void AlertLedger::Look() {
  if (busy_ || !stale_ || !rested_) return;
  busy_ = true;
  stale_ = rested_ = false;
  const store::Txn reads{
      .then = {store::Get({store::kEpochKey}),
               store::Get(store::PrefixRange(std::string(delivery::kAlertStatePrefix))),
               store::Get({delivery::kAlertCursorKey}), delivery::kEventLog.settled.Read(),
               store::Get({delivery::kDrainAlertsKey})}};
  context_.store.Run(reads, [this](const absl::StatusOr<store::TxnResult>& read) {
    if (read.ok() && EpochIn(*read) == epoch_) orphans_.clear();
    if (read.ok() && orphans_.empty()) return Save(*read);
    stale_ = true;
    busy_ = false;
    if (read.ok()) EndOrphans(*read);
  });
}

// The archiver reports a disk that fails.
void AlertLedger::Save(const store::TxnResult& read) {
  const LedgerFile file{EpochIn(read), StatesIn(read)};
  context_.ComputeApart(
      kWritingLane,
      std::bind_front(&Disk::Write, disk_, std::string(kLedgerFile), wire::Encode(file)),
      [this](const absl::Status& /*written*/) { busy_ = false; });
}

void AlertLedger::EndOrphans(const store::TxnResult& read) {
  Window earliest = kNever;
  Window latest = 0;
  for (const auto& [query, lost] : orphans_) {
    for (const auto& [key, alert] : lost.by_key) {
      if (alert.started) earliest = std::min(earliest, alert.ValuesWindow());
      latest = std::max(latest, alert.announced);
    }
  }
  const bool caught_up =
      delivery::DecodeSettled(read.entries[kAlertedTo]) > latest || beats_ > kMostBeatsToCatchUp;
  if (!caught_up || read.entries[kAlerterCursor].empty() ||
      beats_caught_up_++ < kBeatsBetweenPlanners * context_.index)
    return;
  busy_ = true;
  if (!searched_ && earliest != kNever) return SearchHistory(HistoryCursor::Of(earliest, kNever));
  const Window present = context_.WindowAt(context_.environment.Now());
  const auto write = [this](std::optional<store::Txn> txn) {
    if (!txn) orphans_.clear();
    if (!txn || txn->then.empty()) {
      busy_ = false;
    } else {
      context_.store.Run(*std::move(txn),
                         [this](const auto& /*seen_at_the_next_look*/) { busy_ = false; });
    }
  };
  context_.Compute(std::bind_front(OwingTxn, orphans_, read, present), write);
}

}  // namespace needlepoint::archive
