#include "archive/alert_ledger.h"

#include "archive/archive.h"
#include "archive/archiver.h"
#include "control/packed_record.h"
#include "delivery/output_cursor.h"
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

constexpr Nanos kLongestHoldOfAlerts = 10 * kSecond;
// For so long an ended alert keeps its key, if a later one is to take that over.
constexpr Window kWindowsToHandOver = 5;

enum LedgerRead : uint8_t {
  kStoreEpoch,
  kOpenStates,
  kAlerterCursor,
  kAlertedTo,
  kDrainState,
  kStoreDiscards
};

struct LedgerFile {
  std::string epoch;
  std::vector<store::Entry> states;
  store::Revision revision = 0;
  std::vector<RecentEnds::Batch> ends;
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
    const bool is_open = open != alerts.by_key.end() && !open->second.IsHolding();
    if (!alert.IsFiring() || (is_open && open->second.since == alert.since)) continue;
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
    alerts.own_window = lost.own_window;
    alerts.labels = lost.labels;
    // If the query is gone, this dates the `end` after the `start`.
    alerts.period_since = std::max(alerts.period_since, std::min(alert.announced, present));
  }
  return owing;
}

// Writing the alerter's cursor makes it read the states again.
store::Txn BehindAlerter(store::Txn txn, const store::TxnResult& read) {
  const store::Entry& cursor = read.entries[kAlerterCursor].at(0);
  txn.conditions = {store::UnchangedSince({cursor.key}, read.revision),
                    store::UnchangedSince({delivery::kDrainAlertsKey}, read.revision)};
  txn.then.push_back(store::Put(cursor.key, cursor.value));
  return txn;
}

bool IsHalfFull(const store::Txn& txn) {
  size_t bytes = 0;
  for (const store::Operation& write : txn.then) bytes += write.value.size();
  return bytes > store::kMaxTxnBytes / 2 || txn.then.size() > store::kMaxTxnOperations / 2;
}

bool HasLaterAlert(const OpenAlerts& copy, const std::string& query, const std::string& key,
                   const delivery::Alert& alert) {
  if (!copy.contains(query) || !copy.at(query).by_key.contains(key)) return false;
  const delivery::Alert& other = copy.at(query).by_key.at(key);
  return other.IsFiring() && other.since > alert.since;
}

struct Marking {
  store::Txn txn;              // As many as fit.
  std::set<std::string> open;  // The ids of alerts that may have ended too.
};

Marking MarkingOf(const std::map<std::string, std::string>& ends, const OpenAlerts& copy,
                  const store::TxnResult& read, Window present) {
  Marking marking;
  for (auto& [query, alerts] : UnpackStates(read.entries[kOpenStates])) {
    bool marks = false;
    for (auto& [key, alert] : alerts.by_key) {
      if (!alert.IsFiring()) continue;
      const std::string id = IdOf(query, key, alert);
      const std::string end = ends.contains(id) ? ends.at(id) : "";
      if (const Window window = delivery::WindowOfEnd(end).value_or(kNever); window <= present) {
        const bool hands_over = HasLaterAlert(copy, query, key, alert);
        alert = {.phase = delivery::Phase::kEnded,
                 .since = alert.since,
                 .announced = alert.announced,
                 .values = "{}",
                 .of_phase = {end, hands_over ? present + kWindowsToHandOver : window}};
        marks = true;
      } else {
        marking.open.insert(id);
      }
    }
    if (marks && !IsHalfFull(marking.txn))
      marking.txn.then.push_back(store::Put(StateKeyOf(query), control::PackRecord(alerts)));
  }
  for (const auto& [query, alerts] : copy) {
    for (const auto& [key, alert] : alerts.by_key) marking.open.erase(IdOf(query, key, alert));
  }
  return marking;
}

// As many as fit and need not wait, or nothing once none is left.
std::optional<store::Txn> OwingTxn(const OpenAlerts& orphans, const store::TxnResult& read,
                                   Window present) {
  OpenAlerts open = UnpackStates(StatesIn(read));
  store::Txn txn;
  bool waits = false;
  for (const auto& [query, lost] : orphans) {
    if (IsHalfFull(txn)) break;
    const Owing owing = OweEnds(lost, present, open[query]);
    waits |= owing.waits;
    if (!owing.added) continue;
    txn.then.push_back(store::Put(StateKeyOf(query), control::PackRecord(open[query])));
  }
  if (txn.then.empty()) return waits ? std::optional(txn) : std::nullopt;
  return BehindAlerter(std::move(txn), read);
}

}  // namespace

void AlertLedger::Start() {
  if (!disk_) return;
  const auto load = [disk = disk_] {
    const std::string bytes = disk->Read(std::string(kLedgerFile), 0, UINT64_MAX).value_or("");
    const LedgerFile file = wire::Decode<LedgerFile>(bytes).value_or(LedgerFile{});
    OpenAlerts copy = UnpackStates(file.states);
    NewAlerts::Starts starts = NewAlerts::Load(*disk, copy);
    return std::tuple(file.epoch, std::move(copy), file.revision, file.ends, std::move(starts));
  };
  context_.environment.After(kLongestHoldOfAlerts, [this] { overdue_ = true; });
  context_.ComputeApart(kWritingLane, load, [this](auto loaded) {
    NewAlerts::Starts starts;
    std::tie(epoch_, orphans_, revision_, loaded_ends_, starts) = std::move(loaded);
    new_alerts_.Begin(starts);
    ends_.AddEarlier(loaded_ends_);
    busy_ = false;
    Beat();
  });
}

void AlertLedger::NoteEvents(const delivery::Record& events) {
  new_alerts_.Note(events);
  if (orphans_.contains(events.query)) {
    for (const std::string& event : events.lines) DropIfEnded(event);
  }
  const bool archives = disk_ && archive_.inventory().AgreedKeep() > 0;
  ends_.Note(events.window, events.lines, events.long_labels,
             archives ? upper(archive_.Held() + Span(0, 1)) : kNever);
  stale_ = true;
  Look();
}

void AlertLedger::LookAgain() {
  busy_ = false;
  stale_ = rested_ = true;
  Look();
}

void AlertLedger::SearchLoadedEnds(const store::TxnResult& read) {
  const auto find = [ends = std::exchange(loaded_ends_, {}), states = read.entries[kOpenStates]] {
    std::set<std::string> ids;
    for (const auto& [query, alerts] : UnpackStates(states)) {
      for (const auto& [key, alert] : alerts.by_key) ids.insert(IdOf(query, key, alert));
    }
    return RecentEnds::Find(ends, ids);
  };
  context_.Compute(find, [this](std::map<std::string, std::string> found) {
    undone_ends_ = std::move(found);
    LookAgain();
  });
}

void AlertLedger::MarkEnded(const store::TxnResult& read) {
  if (!loaded_ends_.empty()) return SearchLoadedEnds(read);
  const auto act = [this, read](Marking marking) {
    if (!marking.txn.then.empty()) {
      return context_.store.Run(BehindAlerter(std::move(marking.txn), read),
                                [this](const auto& /*seen_at_the_next_look*/) { busy_ = false; });
    }
    marked_ = read_ends_ || marking.open.empty();
    if (marked_) return LookAgain();
    const Window backed_up = delivery::DecodeSettled(read.entries[kAlertedTo]);
    SearchEnds(next_ends_.value_or(HistoryCursor::Of(backed_up, kNever)), std::move(marking.open));
  };
  const Window present = context_.WindowAt(context_.environment.Now());
  context_.Compute(std::bind_front(MarkingOf, undone_ends_, orphans_, read, present), act);
}

void AlertLedger::SearchEnds(const HistoryCursor& from, std::set<std::string> ids) {
  const auto take = [this, ids = std::move(ids)](const absl::StatusOr<HistoryPage>& page) {
    if (!page.ok()) {
      busy_ = false;
      return;
    }
    for (const std::string& event : page->lines) {
      const std::string id(delivery::AlertIdIn(event));
      if (delivery::WindowOfEnd(event) && ids.contains(id)) undone_ends_.emplace(id, event);
    }
    next_ends_ = page->next;
    read_ends_ = !next_ends_;
    LookAgain();
  };
  ReadHistory(context_, archive_, {events_, {}, from}, take);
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
               store::Get({delivery::kDrainAlertsKey}), store::Get(delivery::kDiscards.From(0))}};
  context_.store.Run(reads, [this](const absl::StatusOr<store::TxnResult>& read) {
    if (read.ok() && !marked_) {
      // `set-time --discard` begins an epoch too, and opens alerts again on purpose.
      const auto is_new = [&](const store::Entry& discard) { return discard.modified > revision_; };
      marked_ = EpochIn(*read) == epoch_ || read->entries[kAlerterCursor].empty() ||
                beats_ > kMostBeatsToCatchUp ||
                std::ranges::any_of(read->entries[kStoreDiscards], is_new);
      stale_ |= !marked_;
      if (!marked_) return MarkEnded(*read);
    }
    if (marked_) {
      undone_ends_.clear();
      loaded_ends_.clear();
    }
    if (read.ok() && EpochIn(*read) == epoch_) orphans_.clear();
    if (read.ok() && orphans_.empty()) return Save(*read);
    stale_ = true;
    busy_ = false;
    if (read.ok()) EndOrphans(*read);
  });
}

// The archiver reports a disk that fails.
void AlertLedger::Save(const store::TxnResult& read) {
  const LedgerFile file{EpochIn(read), StatesIn(read), read.revision, ends_.Batches()};
  context_.ComputeApart(
      kWritingLane,
      std::bind_front(&Disk::Write, disk_, std::string(kLedgerFile), wire::Encode(file)),
      [this, copied = read.revision](const absl::Status& written) {
        busy_ = false;
        if (written.ok()) new_alerts_.ForgetThrough(copied);
      });
}

void AlertLedger::EndOrphans(const store::TxnResult& read) {
  Window earliest = kNever;
  Window latest = 0;
  for (const auto& [query, lost] : orphans_) {
    for (const auto& [key, alert] : lost.by_key) {
      if (alert.IsFiring()) earliest = std::min(earliest, alert.ValuesWindow());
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
