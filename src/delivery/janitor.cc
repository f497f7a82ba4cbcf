#include "delivery/janitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "control/request.h"
#include "delivery/alerter.h"
#include "delivery/output_cursor.h"
#include "query/limits.h"
#include "store/cursor_repair.h"
#include "store/keys.h"
#include "store/notice_log.h"
#include "store/record.h"

namespace needlepoint::delivery {
namespace {

constexpr Window kSpareWindows = 4;            // Plans outlive their use by this much.
constexpr Window kMaxWindowsPerDeletion = 50;  // A long deletion would stall commits.
constexpr int kMaxDeletionsPerSweep = 40;
constexpr size_t kHistorySweeps = 3;  // A watch that is further behind must read the keys again.

// The first of so many windows before `end`, leaving out those that a replay skips.
Window CountBack(const Timeline& timeline, Window end, Window windows) {
  for (size_t i = timeline.stretches.size() - 1; i > 0; --i) {
    if (end - windows >= timeline.stretches[i].first) break;
    windows -= std::max<Window>(0, end - timeline.stretches[i].first);
    end = std::min(end, timeline.stretches[i - 1].last + 1);
  }
  return end - windows;
}

// A stretch that is stored as one result uses up no retention either. Readers that waited it out
// are still before its first window until they have read every query's.
Window CountPastStretches(const std::vector<store::RepeatedWindows>& stretches, Window horizon) {
  Window counted = kNever;  // Many queries have the same stretch.
  for (const store::RepeatedWindows& one : std::views::reverse(stretches)) {
    if (one.last < horizon || one.first >= counted) continue;
    horizon -= std::min(one.last, counted) - one.first;
    counted = one.first;
  }
  return horizon;
}

}  // namespace

void Janitor::Sweep(Window unarchived) {
  if (survey_) return;
  survey_ = Survey{.unarchived = unarchived};
  store::Txn read{.then = store::CursorReads()};
  read.then.insert(read.then.end(),
                   {store::Get(store::PlanHeads()), kEventLog.settled.Read(),
                    store::GetKeys(control::Receipts()), store::Get(OutputCursors()),
                    store::Get({store::kCrowdedKey}), timekeeping::StoredTime::Read(),
                    store::Get({kAlertBacklogKey})});
  context_.store.Run(std::move(read), [this](absl::StatusOr<store::TxnResult> result) {
    const absl::Status read = result.ok() ? Read(*std::move(result)) : result.status();
    read.ok() ? ReadStretches() : Compact(read);
  });
}

absl::Status Janitor::Read(store::TxnResult result) {
  sweeps_.push_back(result.revision);
  if (sweeps_.size() > InRealTime(kReceiptLifeSweeps)) sweeps_.pop_front();
  absl::StatusOr<store::Cursors> cursors = store::DecodeCursors(result);
  if (!cursors.ok()) store::MendCursor(context_.store, result);
  NP_ASSIGN_OR_RETURN(survey_->cursors, std::move(cursors));
  const auto found = std::span(result.entries).last(7);
  for (const store::Entry& entry : found[0]) {
    absl::StatusOr<store::PlanHead> head = store::ParsePlanHead(entry);
    if (head.ok()) {
      survey_->heads.push_back(*std::move(head));
    } else {
      survey_->failure.Update(absl::DataLossError(
          fmt::format("cannot read {}: {}", entry.key, std::string(head.status().message()))));
    }
  }
  if (found[0].empty()) return absl::UnavailableError("there is no plan yet");
  survey_->alerted = DecodeSettled(found[1]);
  survey_->unsaved = AlertBacklog::Decode(found[6], 0).value_or(AlertBacklog()).Oldest();
  survey_->receipts = std::move(found[2]);
  survey_->crowded = !found[4].empty();
  survey_->time = timekeeping::StoredTime::Decode(found[5]);
  for (const Destination& output : DestinationsOf(context_.cluster.config)) {
    const Position position = output.PositionIn(found[3]).value_or(Position{});
    survey_->posted = std::min(survey_->posted, position.Oldest());
  }
  CountIdleSweep();
  return absl::OkStatus();
}

// With no query, the settled mark stands still. Sweeps then tell the time, as they cannot leap.
void Janitor::CountIdleSweep() {
  const Window settled = survey_->cursors.settled;
  const control::SharedSnapshot& latest = latest_.Cached();
  const bool stands = std::exchange(idle_mark_, settled) == settled;
  const bool idle = stands && latest && !context_.cluster.unpaced &&
                    std::ranges::all_of(latest->plan->queries, [&](const auto& query) {
                      return query.last_window < settled;
                    });
  idle_sweeps_ = idle ? idle_sweeps_ + 1 : 0;
}

void Janitor::ReadStretches() {
  const auto take = [this](const absl::StatusOr<std::vector<store::Entry>>& found) {
    if (!found.ok()) return Compact(found.status());
    std::erase_if(stretches_, [&](const store::RepeatedWindows& one) {
      return one.last < survey_->cursors.floor || one.last >= stretches_whole_to_;
    });
    for (const store::Entry& entry : *found) {
      if (auto one = store::ParseRepeated(entry)) stretches_.push_back(*std::move(one));
    }
    stretches_whole_to_ = survey_->cursors.settled;
    DeleteKeptRows();
  };
  store::ReadRepeats(
      context_.store, stretches_whole_to_, [](const auto& one) { return !one.bundled; }, take);
}

// Those of a removed query expire like the others, and are looked for only if their room is needed.
void Janitor::DeleteKeptRows() {
  const Window settled = survey_->cursors.settled;
  Run({.then = {store::Delete(store::kKeptRows.Before(settled))}}, [this, settled] {
    if (!survey_->crowded || !latest_.Cached()) return DeletePlans();
    kept_.Sweep(*latest_.Cached()->plan, settled, [this] { DeletePlans(); });
  });
}

void Janitor::DeletePlans() {
  store::Txn txn;
  const std::vector<store::PlanHead>& heads = survey_->heads;
  const Window needed = survey_->cursors.settled - query::kMaxLookbackWindows - kSpareWindows;
  auto kept = std::ranges::upper_bound(heads, needed, {}, &store::PlanHead::from);
  // A head that cannot be read may be that of a plan which is still needed.
  if (kept == heads.begin() && !survey_->failure.ok()) return DeleteReceipts();
  if (kept != heads.begin()) --kept;
  txn.then.push_back(store::Delete({store::PlanHeads().first, store::PlanHeadKey(kept->from)}));
  // This takes the bodies of lost races too: none of them can be published any more.
  txn.then.push_back(store::Delete(store::PlanBodiesBefore(kept->sequence)));
  Run(std::move(txn), [this, kept] {
    DeleteTables(store::DeleteTablesBefore(kept->sequence, kept->tables,
                                           survey_->heads.back().former_tables,
                                           context_.max_change_log_bytes));
  });
}

void Janitor::DeleteTables(std::vector<store::Operation> left) {
  if (left.empty()) return DeleteReceipts();
  const auto first = left.end() - std::min<ptrdiff_t>(std::ssize(left), store::kMaxTxnOperations);
  store::Txn txn{.then = {first, left.end()}};
  left.erase(first, left.end());
  Run(std::move(txn), [this, left] { DeleteTables(left); });
}

// Sweeps follow trace time, and clients do not.
size_t Janitor::InRealTime(int sweeps) const {
  return static_cast<size_t>(std::ceil(sweeps * std::max(1.0, context_.cluster.speed)));
}

void Janitor::DeleteReceipts() {
  store::Txn txn;
  std::vector<store::Entry>& receipts = survey_->receipts;
  for (; !receipts.empty() && txn.then.size() + 2 < store::kMaxTxnOperations; receipts.pop_back()) {
    if (sweeps_.size() == InRealTime(kReceiptLifeSweeps) &&
        receipts.back().modified < sweeps_.front()) {
      txn.then.push_back(store::Delete({receipts.back().key}));
    }
  }
  if (txn.then.empty()) return DeleteResults();
  const std::string cutoff =
      control::CutoffsFrom(sweeps_[sweeps_.size() - 1 - InRealTime(kRequestLifeSweeps)]).first;
  txn.then.push_back(store::Delete({control::CutoffsFrom(0).first, cutoff}));
  txn.then.push_back(store::Put(cutoff, ""));
  Run(std::move(txn), [this] { DeleteReceipts(); });
}

// Age is judged by commits and sweeps, and by the stored time, whichever gives less.
Window Janitor::AgeHorizon() const {
  const Nanos length = context_.WindowLength();
  const auto [time, leapt] = survey_->time;
  const Window now = context_.cluster.unpaced ? kNever : context_.WindowAt(time);
  const Window end = survey_->cursors.settled + idle_sweeps_ * kSweepInterval / length;
  Window horizon = CountBack(context_.cluster.timeline, std::min(end, now),
                             (context_.cluster.config.retention + length - 1) / length);
  horizon = CountPastStretches(stretches_, horizon);
  // A leap may be an error of all clocks, so it must age nothing.
  if (leapt > 0 && time - leapt < context_.cluster.config.retention) horizon = 0;
  // A replay can run through the retention faster than any receiver takes its events.
  const bool replay = context_.cluster.timeline.stretches.back().last != kNever;
  if (replay) horizon = std::min(horizon, survey_->posted);
  horizon = std::min({horizon, survey_->alerted, survey_->unsaved});
  if (!survey_->crowded) horizon = std::min(horizon, survey_->unarchived);
  return horizon;
}

// The first of the latest windows that fit under the cap.
Window Janitor::CapHorizon() const {
  // A replay's alerts never skip a window.
  const bool replay = context_.cluster.timeline.stretches.back().last != kNever;
  size_t bytes = 0;
  for (const auto& [window, weight] : std::views::reverse(scales_.bytes())) {
    bytes += weight;
    if (bytes > max_retained_bytes_)
      return std::min(window + 1, replay ? survey_->alerted : kNever);
  }
  return 0;
}

// The cap takes nothing from alerts or an archive that are catching up. Those that stand still must
// skip ahead, as a full store would stop all results for good.
bool Janitor::AwaitsReaders(Window cap) {
  if (Unread() > std::max(read_to_, survey_->cursors.floor)) sweeps_waited_ = 0;
  read_to_ = std::max(read_to_, Unread());
  return cap > Unread() &&
         (++sweeps_waited_ <= InRealTime(kReaderPatienceSweeps) || SkipAlerts(cap));
}

// The archive takes only windows that have all their events. So alerts that stand still first give
// up the windows that are to go, and the archive gets its turn. False if it did not use the last.
bool Janitor::SkipAlerts(Window to) {
  to = std::min(to, survey_->cursors.settled);
  if (survey_->unarchived == kNever || survey_->alerted >= to ||
      std::exchange(unarchived_at_skip_, survey_->unarchived) == survey_->unarchived)
    return false;
  sweeps_waited_ = 0;
  context_.store.Run({{store::UnchangedSince({kEventLog.settled.key}, sweeps_.back())},
                      {kEventLog.settled.Put(to), kAlertsSkipped.Put(to)}},
                     [](const auto& /*result*/) {});
  return true;
}

void Janitor::DeleteResults() {
  Window oldest = kNever;
  Window latest = 0;
  for (const auto& [name, cursor] : survey_->cursors.by_query) {
    oldest = std::min(oldest, std::max(cursor.first, survey_->cursors.floor));
    latest = std::max(latest, cursor.last);
  }
  if (oldest == kNever) return Compact();
  scales_.CatchUp(oldest, latest, [this, oldest] {
    Run(scales_.StoreWeights(survey_->alerted), [this, oldest] {
      const Window aged = AgeHorizon();
      const Window cap = CapHorizon();
      // In a crowded store, new results then wait for those readers too.
      const Window swept =
          std::min(survey_->cursors.settled, AwaitsReaders(cap) ? Unread() : kNever);
      const Window horizon = std::min(std::max(aged, cap), swept);
      if (horizon > std::max(aged, oldest)) {
        spdlog::warn("results fill {} bytes: keeping fewer than the retention asks for",
                     max_retained_bytes_);
      }
      const auto remove = [=, this] {
        horizon > oldest ? DeleteFromFirstKey(oldest, horizon) : Compact();
      };
      survey_->crowded ? Run({.then = {store::kSwept.Put(swept)}}, remove) : remove();
    });
  });
}

// After a long stop, most windows have no key. Looking for the first visits them all, so it is done
// only if the sweep would otherwise fall short.
void Janitor::DeleteFromFirstKey(Window oldest, Window horizon) {
  if (horizon - oldest <= kMaxWindowsPerDeletion * kMaxDeletionsPerSweep) {
    return DeleteUpTo(oldest, horizon, kMaxDeletionsPerSweep);
  }
  const store::Operation first{
      .range = store::kResults.Before(horizon), .limit = 1, .keys_only = true};
  context_.store.Run({.then = {first}}, [=, this](const absl::StatusOr<store::TxnResult>& read) {
    if (!read.ok()) return Compact(read.status());
    const std::vector<store::Entry>& found = read->entries[0];
    const Window keyed =
        found.empty() ? horizon
                      : store::kResults.Parse(found[0].key).value_or(store::ResultId{}).window;
    DeleteUpTo(std::max(oldest, keyed), horizon, kMaxDeletionsPerSweep);
  });
}

void Janitor::DeleteUpTo(Window oldest, Window horizon, int deletions_left) {
  oldest = std::min(horizon, context_.cluster.timeline.AtOrAfter(oldest));
  const Window floor = std::min(horizon, oldest + kMaxWindowsPerDeletion);
  store::DeleteResultsBefore(
      context_.store, floor, [=, this](const absl::StatusOr<store::Revision>& deleted) {
        if (!deleted.ok()) return Compact(deleted.status());
        const store::Txn rest{.then = {store::Delete(kEventLog.keys.Before(floor)),
                                       store::Delete(store::kNotices.Before(floor)),
                                       store::Delete(kWeights.Before(floor))}};
        Run(rest, [=, this] {
          if (floor == horizon || deletions_left == 1) return Compact();
          DeleteUpTo(floor, horizon, deletions_left - 1);
        });
      });
}

void Janitor::Compact(const absl::Status& failure) {
  if (sweeps_.size() > kHistorySweeps) {
    context_.store.Compact(sweeps_[sweeps_.size() - 1 - kHistorySweeps]);
  }
  if (!store::MayPass(failure)) survey_->failure = failure;
  const std::string problem =
      survey_->failure.ok() ? ""
                            : fmt::format("Some old data cannot be deleted from the store: {}.",
                                          std::string(survey_->failure.message()));
  if (std::exchange(problem_, problem) != problem && !problem.empty()) spdlog::error("{}", problem);
  survey_.reset();
}

// A store that is full refuses writes, and compacting is what frees it.
void Janitor::Run(store::Txn txn, std::function<void()> then) {
  context_.store.Run(std::move(txn), [this, then](const absl::StatusOr<store::TxnResult>& result) {
    result.ok() ? then() : Compact(result.status());
  });
}

}  // namespace needlepoint::delivery
