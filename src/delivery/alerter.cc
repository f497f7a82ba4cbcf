#include "delivery/alerter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/packed_record.h"
#include "control/token_book.h"
#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

const std::string kStatePrefix(kAlertStatePrefix);
constexpr Window kOverdueWindows = 3;
constexpr size_t kMaxBatchQueries = store::kMaxTxnOperations / 2 - 2;
constexpr size_t kMaxBacklogTurns = 2;    // At once.
constexpr size_t kMaxAlertsOnLoop = 100;  // Of one query, like the next.
constexpr size_t kMaxLineBytesOnLoop = 10'000;
constexpr size_t kMaxBatchBytes = store::kMaxTxnBytes / 2;
constexpr size_t kMaxPackedBytesOnLoop = 4'000;  // Of states; more are unpacked on another thread.

// Leaves out those that are damaged.
absl::StatusOr<OpenAlerts> DecodeStates(const std::vector<store::Entry>& entries) {
  OpenAlerts open;
  for (const store::Entry& entry : entries) {
    absl::StatusOr<QueryAlerts> alerts = control::UnpackRecord<QueryAlerts>(entry.value);
    if (absl::IsDataLoss(alerts.status())) continue;
    NP_ASSIGN_OR_RETURN(open[entry.key.substr(entry.key.rfind('/') + 1)], std::move(alerts));
  }
  return open;
}

// How many windows before this one a result would have come, if a replay had not skipped it as
// empty; or 0.
int64_t SkippedBefore(const Timeline& timeline, Period period, Window window) {
  const Window first = period.FirstOf(window);
  const auto& stretches = timeline.stretches;
  const auto begun = std::ranges::lower_bound(stretches, first, {}, &Timeline::Stretch::first);
  if (begun == stretches.end() || begun == stretches.begin() || begun->first > window) return 0;
  const Window skipped = std::prev(begun)->last + 1;
  return timeline.IsEmpty(skipped, begun->first - 1) ? window - period.LastOf(skipped) : 0;
}

bool HasRowsWithoutPackets(const control::Snapshot& latest, const std::string& name) {
  const auto* query = control::FindQuery(*latest.plan, name);
  return query != nullptr &&
         std::ranges::count(query->split.steps, query::StepKind::kRows, &query::Step::kind) > 0;
}

void SkipDeleted(Position& at, Window floor) {
  if (at.Oldest() >= floor) return;
  spdlog::error("alerts skip windows {} to {}, as the store needed their room", at.Oldest(),
                floor - 1);
  at.low = std::max(at.low, floor);
  if (at.done < at.through && at.window < floor) at.MoveTo(floor);
}

// The result of a version's longer window that is still open after that one.
std::optional<Window> LongResultAfter(const store::Catalog& catalog, const std::string& name,
                                      Window window) {
  for (const store::Catalog::Query& query : catalog.queries) {
    const Window last = query.period.LastOf(window);
    if (query.name == name && window < last && query.first_window <= last &&
        last <= query.last_window)
      return last;
  }
  return std::nullopt;
}

// Whether the catalog has only later versions, which followed that one with no removal in between.
bool WasOnlyReplaced(const store::Catalog& catalog, const std::string& name, int64_t version) {
  const auto first = catalog.first_versions.find(name);
  if (first != catalog.first_versions.end() && first->second > version) return false;
  bool runs = false;
  for (const store::Catalog::Query& query : catalog.queries) {
    if (query.name != name) continue;
    if (query.version <= version) return false;
    runs = true;
  }
  return runs;
}

std::set<std::string> RunningIn(const store::Catalog& catalog, Window window) {
  std::set<std::string> names;
  for (const store::Catalog::Query& query : catalog.queries) {
    if (query.first_window <= window && window <= query.last_window) names.insert(query.name);
  }
  return names;
}

void ReadCatalogOf(store::Store& store, Window window,
                   const control::Callback<store::Catalog>& done) {
  const store::KeyRange heads{store::PlanHeads().first, store::PlanHeadKey(window + 1)};
  store.Run(
      {.then = {store::GetLast(heads)}}, [&store, done](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return done(read.status());
        if (read->entries[0].empty()) return done(absl::NotFoundError("the window has no plan"));
        const absl::StatusOr<store::PlanHead> head = store::ParsePlanHead(read->entries[0][0]);
        head.ok() ? store::LoadCatalog(store, *head, done) : done(head.status());
      });
}

}  // namespace

void ReadOpenAlerts(const control::Context& context, control::Callback<OpenAlerts> done) {
  const auto decode = [&context, done = std::move(done)](absl::StatusOr<store::TxnResult> read) {
    if (!read.ok()) return done(read.status());
    std::ranges::move(read->entries[1], std::back_inserter(read->entries[0]));
    size_t bytes = 0;
    for (const store::Entry& state : read->entries[0]) bytes += state.value.size();
    if (bytes <= kMaxPackedBytesOnLoop) return done(DecodeStates(read->entries[0]));
    context.Compute([states = std::move(read->entries[0])] { return DecodeStates(states); }, done);
  };
  context.store.Run(
      {.then = {store::Get(store::PrefixRange(kStatePrefix)), store::Get({kDrainAlertsKey})},
       .for_client = true},
      decode);
}

void Alerter::SetActive(bool active) {
  active_ = active;
  beat_due_ = true;
  if (!active || std::exchange(running_, true)) return;
  context_.store.Run(
      {.then = {store::Get({kAlertCursorKey}), store::Get(store::PrefixRange(kStatePrefix)),
                kEventLog.settled.Read(), store::kFloor.Read(), kAlertsSkipped.Read(),
                store::Get({kAlertBacklogKey})}},
      [this](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return Stop();
        if (const absl::Status loaded = Load(*read); !loaded.ok()) Fail(loaded);
      });
}

absl::Status Alerter::Load(const store::TxnResult& read) {
  NP_ASSIGN_OR_RETURN(open_, DecodeStates(read.entries[1]));
  for (const store::Entry& state : read.entries[1]) {
    if (open_.contains(state.key.substr(kStatePrefix.size()))) continue;
    results_.NoteUnreadable(
        absl::DataLossError(state.key + " is damaged, so those alerts begin anew"));
    context_.store.Run(
        {{store::UnchangedSince({state.key}, read.revision)}, {store::Delete({state.key})}},
        [](const auto&) {});
  }
  loaded_at_ = read.revision;
  stored_settled_ = DecodeSettled(read.entries[2]);
  awaited_.clear();
  for (const auto& [query, alerts] : open_) {
    Window had = std::max(stored_settled_ - 1, alerts.period_since);
    for (const auto& [key, alert] : alerts.by_key) had = std::max(had, alert.ValuesWindow());
    awaited_[query] = WindowAfter(query, had);
  }
  NP_ASSIGN_OR_RETURN(Window floor, store::WindowMark::Decode(read.entries[3]));
  floor = std::max(floor, DecodeSettled(read.entries[4]));
  const absl::StatusOr<AlertBacklog> backlog = AlertBacklog::Decode(read.entries[5], floor);
  if (!backlog.ok()) results_.NoteUnreadable(backlog.status());
  backlog_ = backlog.value_or(AlertBacklog());
  backlog_stored_ = !read.entries[5].empty();
  std::optional<Position> position;
  cursor_revision_ = 0;
  if (!read.entries[0].empty()) {
    NP_ASSIGN_OR_RETURN(position, Position::Parse(read.entries[0][0].value));
    cursor_revision_ = read.entries[0][0].modified;
    SkipDeleted(*position, floor);
  }
  Subscription::Open(results_,
                     {.position = position,
                      .from = 0,
                      .from_oldest = true,
                      .expand = Subscription::Expand::kBundles,
                      .skips_damaged = true},
                     [this](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
                       if (!subscription.ok()) return Fail(subscription.status());
                       subscription_ = *std::move(subscription);
                       position_ = subscription_->position();
                       stored_low_ = position_.Oldest();
                       unstored_ = true;
                       notices_ =
                           std::make_shared<NoticeReader>(context_, loaded_at_, [this] { Wake(); });
                       notices_->Start();
                       Pump();
                     });
  return absl::OkStatus();
}

void Alerter::Pump() {
  if (!active_) return Stop();
  if (const auto page = std::exchange(page_, std::nullopt)) {
    if (!page->ok()) return Fail(page->status());
    pending_.assign((*page)->begin(), (*page)->end());
  }
  for (const auto& [turn, record] : std::exchange(read_again_, {})) {
    if (!record.ok()) return Fail(record.status());
    *record && (*record)->window <= turn.last ? backlog_.Hold(*record)
                                              : backlog_.Advance(turn.query, turn.last);
  }
  Batch batch;
  TakeBacklog(batch);
  TakePending(batch);
  if (pending_.empty()) position_ = subscription_->position();
  TakeNotices(batch);
  if (!batch.writes.empty()) {
    if (!backlog_.empty() && Passed().empty()) BeginTurns();
    return Commit(std::move(batch));
  }
  if (!pending_.empty() && !FollowsGap(*pending_.front().record))
    return JudgeOffLoop(pending_.front());
  if (const auto passed = Passed(); !passed.empty()) return AskResults(passed);
  BeginTurns();
  if (position_.Oldest() > stored_low_ || Settled() > stored_settled_) return Commit({});
  if (beat_due_ && std::exchange(unstored_, false)) return Commit({});
  if (std::exchange(beat_due_, false)) {
    if (const auto unplanned = Unplanned(); !unplanned.empty()) return AskPlan(unplanned);
  }
  AwaitWork();
}

void Alerter::AwaitWork() {
  idle_ = true;
  if (std::exchange(reading_, true)) return;
  subscription_->Next([this](absl::StatusOr<Subscription::Page> page) {
    reading_ = false;
    page_ = std::move(page);
    Wake();
  });
}

void Alerter::Wake() {
  if (std::exchange(idle_, false)) Pump();
}

// A replay is over when the cursor has passed its last result.
bool Alerter::MayDefer() const {
  return !context_.cluster.unpaced && context_.cluster.timeline.stretches.back().last == kNever &&
         latest_.Cached() && latest_.Cached()->plan->members.level >= kAlertBacklogLevel;
}

// Judging it takes about a millisecond or more, as each of its rows and alerts has its own work.
bool Alerter::IsHeavy(const Delivery& delivery) const {
  const auto open = open_.find(delivery.record->query);
  return (open != open_.end() && open->second.by_key.size() > kMaxAlertsOnLoop) ||
         (delivery.line().size() > kMaxLineBytesOnLoop && LineRaisesAlerts(delivery.line()));
}

// Needs Passed() to be empty, as a gap in a query's results must end its alerts first.
void Alerter::BeginTurns() {
  for (; turns_ < kMaxBacklogTurns; ++turns_) {
    const std::optional<AlertBacklog::Turn> turn = backlog_.TakeTurn();
    if (!turn) break;
    BeginTurn(*turn);
  }
}

// Nothing else changes the query's alerts meanwhile. A turn that outlasts a Stop is dropped.
void Alerter::BeginTurn(const AlertBacklog::Turn& turn) {
  const auto end_into = [this](auto& queue, auto key) {
    return [this, &queue, key, run = std::weak_ptr(subscription_)](auto outcome) {
      if (run.expired()) return;
      --turns_;
      queue.emplace_back(key, std::move(outcome));
      Wake();
    };
  };
  if (!turn.record)
    return ReadNextResult(context_, results_, turn.query, turn.first, end_into(read_again_, turn));
  context_.Compute(std::bind_front(JudgeAndPack, context_.cluster.config, Delivery{turn.record},
                                   AlertsOf(turn.query), CircumstancesOf(*turn.record)),
                   end_into(backlog_judged_, turn.record));
}

void Alerter::TakeBacklog(Batch& batch) {
  for (; !backlog_judged_.empty(); backlog_judged_.pop_front()) {
    auto& [record, effect] = backlog_judged_.front();
    if (!Apply(batch, *record, effect)) return;
    backlog_.Advance(record->query, record->window);
    unstored_ = true;
  }
}

bool Alerter::FollowsGap(const Record& record) const {
  return open_.contains(record.query) && awaited_.at(record.query) < record.FirstWindow();
}

QueryAlerts Alerter::AlertsOf(const std::string& query) const {
  const auto open = open_.find(query);
  return open == open_.end() ? QueryAlerts{} : open->second;
}

Circumstances Alerter::CircumstancesOf(const Record& record) const {
  if (!open_.contains(record.query)) return {};
  Circumstances circumstances{
      .skipped = SkippedBefore(context_.cluster.timeline, PeriodOf(record.query), record.window),
      .token_labels = token_labels_};
  const control::SharedSnapshot& latest = latest_.Cached();
  if (!latest) return circumstances;
  circumstances.last_removal = plan::LastRemoval(latest->plan->members, record.window);
  const auto& first_versions = latest->catalog.first_versions;
  if (first_versions.contains(record.query))
    circumstances.first_version = first_versions.at(record.query);
  if (circumstances.skipped > 0 && HasRowsWithoutPackets(*latest, record.query))
    circumstances.skipped = 0;
  return circumstances;
}

// A damaged result has no effect.
Alerter::Effect Alerter::Judge(const Config& config, const Delivery& delivery, QueryAlerts alerts,
                               const Circumstances& circumstances) {
  Effect effect{std::move(alerts)};
  if (const auto result = ResultView::Parse(delivery.line()); result.ok()) {
    effect.relabels = !effect.next.by_key.empty() && effect.next.labels != result->Labels().dump();
    effect.events = AdvanceAlerts(config, delivery.record->query, delivery.record->window, *result,
                                  effect.next, circumstances, &effect.long_labels);
  } else {
    effect.damaged = true;
  }
  return effect;
}

Alerter::Effect Alerter::JudgeAndPack(const Config& config, const Delivery& delivery,
                                      QueryAlerts alerts, const Circumstances& circumstances) {
  Effect effect = Judge(config, delivery, std::move(alerts), circumstances);
  if (!effect.next.by_key.empty()) effect.packed = control::PackRecord(effect.next);
  return effect;
}

void Alerter::JudgeOffLoop(const Delivery& delivery) {
  context_.Compute(
      std::bind_front(JudgeAndPack, context_.cluster.config, delivery,
                      AlertsOf(delivery.record->query), CircumstancesOf(*delivery.record)),
      [this](Effect effect) {
        judged_ = std::move(effect);
        Pump();
      });
}

// Stops when the batch is full, before a result that may follow a gap in its query's, and before a
// large one that has yet to be judged on another thread.
void Alerter::TakePending(Batch& batch) {
  for (; !pending_.empty() && batch.alerts < kMaxBatchAlerts; pending_.pop_front()) {
    const Record& record = *pending_.front().record;
    const bool follows_backlog = backlog_.Has(record.query);
    if (record.IsLarge() && !follows_backlog && !open_.contains(record.query) &&
        !LineRaisesAlerts(pending_.front().line()))
      judged_ = Effect{};
    const bool is_heavy = record.IsLarge() || IsHeavy(pending_.front());
    if (follows_backlog || (is_heavy && !judged_ && MayDefer())) {
      backlog_.Add(pending_.front().record);
    } else {
      if (FollowsGap(record) || (record.IsLarge() && !judged_)) return;
      Effect effect = judged_ ? *std::exchange(judged_, std::nullopt)
                              : Judge(context_.cluster.config, pending_.front(),
                                      AlertsOf(record.query), CircumstancesOf(record));
      if (!Apply(batch, record, effect)) return;
    }
    position_ = pending_.front().after;
    unstored_ = true;
  }
}

// Like Add.
bool Alerter::Apply(Batch& batch, const Record& record, Effect& effect) {
  if (effect.damaged) {
    results_.NoteUnreadable(absl::DataLossError(kResultLog.keys.Key(record.window, record.query) +
                                                " is no result, and was skipped"));
  }
  if (!Add(batch, record.query, record.window, effect, record.query)) return false;
  batch.relabels |= effect.relabels;
  last_judged_[record.query] = record.window;
  if (open_.contains(record.query))
    awaited_[record.query] = WindowAfter(record.query, record.window);
  return true;
}

// False if the batch has no room; then nothing has changed. `name` is the events' Record::Name.
bool Alerter::Add(Batch& batch, const std::string& query, Window window, Effect& effect,
                  const std::string& name) {
  QueryAlerts& next = effect.next;
  const auto open = open_.find(query);
  if (effect.events.empty() && (open == open_.end() ? next == QueryAlerts{} : next == open->second))
    return true;
  if (effect.packed.empty() && !next.by_key.empty()) effect.packed = control::PackRecord(next);
  if (batch.writes.size() + 2 > 2 * kMaxBatchQueries) return false;
  std::vector<store::Operation> writes = {next.by_key.empty()
                                              ? store::Delete({kStatePrefix + query})
                                              : store::Put(kStatePrefix + query, effect.packed)};
  if (!effect.events.empty()) {
    const uint32_t level = latest_.Cached() ? latest_.Cached()->plan->members.level : 1;
    writes.push_back(store::Put(kEventLog.keys.Key(window, name),
                                EncodeEvents(effect.events, level, effect.long_labels)));
  }
  const auto replaced = batch.writes.find(kStatePrefix + query);
  size_t bytes = batch.bytes - (replaced == batch.writes.end() ? 0 : replaced->second.value.size());
  for (const store::Operation& write : writes) bytes += write.value.size();
  if (!batch.writes.empty() && bytes > kMaxBatchBytes) return false;
  batch.bytes = bytes;
  batch.alerts += next.by_key.size();
  for (const store::Operation& write : writes) batch.writes[write.range.first] = write;
  if (next.by_key.empty()) {
    open_.erase(query);
    awaited_.erase(query);
  } else {
    open_[query] = std::move(next);
  }
  return true;
}

Period Alerter::PeriodOf(const std::string& query) const {
  const auto open = open_.find(query);
  return Period::Of(open == open_.end() ? 0 : open->second.own_window, context_.WindowLength());
}

Window Alerter::WindowAfter(const std::string& query, Window window) const {
  return PeriodOf(query).NextIn(context_.cluster.timeline, window + 1);
}

Window Alerter::OldestAwaited() const {
  Window oldest = kNever;
  for (const auto& [query, window] : awaited_) oldest = std::min(oldest, window);
  return oldest;
}

// Within a pass, a bundle that is still to come may reach back from a later window.
Window Alerter::Settled() const {
  const Window reach = position_.done < position_.through ? store::kMaxBundledResults - 1 : 0;
  return std::max(stored_settled_,
                  std::min({position_.Oldest() - reach, OldestAwaited(), backlog_.Oldest()}));
}

// The queries whose awaited window the log has passed. Either it has no result, or that was read
// before this planner took the lead.
std::vector<std::string> Alerter::Passed() const {
  std::map<std::string, Window> coming = backlog_.NextWindows();
  for (const Delivery& delivery : pending_) {
    coming.try_emplace(delivery.record->query, delivery.record->FirstWindow());
  }
  std::vector<std::string> passed;
  for (const auto& [query, window] : awaited_) {
    const auto next = coming.find(query);
    if (window < (next == coming.end() ? position_.Oldest() : next->second))
      passed.push_back(query);
    if (passed.size() == kMaxBatchQueries) break;
  }
  return passed;
}

void Alerter::AskResults(const std::vector<std::string>& queries) {
  store::Txn txn;
  for (const std::string& query : queries) {
    txn.then.push_back(store::GetKeys({kResultLog.keys.Key(awaited_.at(query), query)}));
  }
  txn.then.push_back(store::Get(store::kRepeats.From(OldestAwaited())));
  txn.then.push_back(store::kFloor.Read());
  context_.store.Run(std::move(txn), [this, queries](absl::StatusOr<store::TxnResult> read) {
    if (!read.ok()) return Stop();
    const Window floor = store::WindowMark::Decode(read->entries.back()).value_or(0);
    std::vector<std::string> ended;
    for (size_t i = 0; i < queries.size(); ++i) {
      Window& window = awaited_.at(queries[i]);
      if (window < floor) {
        window = WindowAfter(queries[i], floor - 1);
      } else if (const auto last =
                     store::FindRepeated(read->entries[queries.size()], queries[i], window)) {
        window = WindowAfter(queries[i], *last);
      } else if (read->entries[i].empty()) {
        ended.push_back(queries[i]);
      } else {
        window = WindowAfter(queries[i], window);
      }
    }
    End(ended);
  });
}

// When no query is left, nothing moves the log past the first window without results. Only that
// window's plan can then tell whether they are late, or will never come.
std::vector<std::string> Alerter::Unplanned() const {
  const Window window = OldestAwaited();
  if (!latest_.Cached() || window > calendar_.Current() - kOverdueWindows) return {};
  const std::set<std::string> running = RunningIn(latest_.Cached()->catalog, window);
  std::vector<std::string> unplanned;
  for (const auto& [query, awaited] : awaited_) {
    if (awaited == window && !running.contains(query) && !backlog_.Has(query))
      unplanned.push_back(query);
  }
  return unplanned;
}

void Alerter::AskPlan(const std::vector<std::string>& queries) {
  const Window window = awaited_.at(queries.front());
  ReadCatalogOf(context_.store, window, [=, this](const absl::StatusOr<store::Catalog>& catalog) {
    if (!catalog.ok()) return Pump();
    std::vector<std::string> ended;
    std::ranges::set_difference(queries, RunningIn(*catalog, window), std::back_inserter(ended));
    End(ended);
  });
}

// Those that do not fit in one transaction are found again.
void Alerter::End(const std::vector<std::string>& queries) {
  Batch batch;
  for (const std::string& query : queries) {
    const Window window = awaited_.at(query);
    const control::SharedSnapshot& latest = latest_.Cached();
    if (const auto first =
            latest ? LongResultAfter(latest->catalog, query, window) : std::nullopt) {
      awaited_.at(query) = *first;
      continue;
    }
    // If this planner is behind, such a version may have come and gone.
    if (latest && WasOnlyReplaced(latest->catalog, query, open_.at(query).version)) {
      awaited_.at(query) = WindowAfter(query, window);
      continue;
    }
    const bool failed = latest && latest->catalog.failed.contains(query);
    Effect effect{open_.at(query)};
    effect.events =
        EndAlerts(context_.cluster.config, query, window, failed ? "query_failed" : "query_removed",
                  effect.next, &effect.long_labels);
    if (!Add(batch, query, window, effect, query)) break;
  }
  batch.writes.empty() ? Pump() : Commit(std::move(batch));
}

void Alerter::Commit(Batch batch) {
  store::Txn txn{.conditions = {{.range = {kAlertCursorKey}, .revision = cursor_revision_}},
                 .then = {store::Put(kAlertCursorKey, position_.ToString()),
                          kEventLog.settled.Put(Settled())}};
  for (auto& [key, write] : batch.writes) txn.then.push_back(std::move(write));
  if (backlog_stored_ || !backlog_.empty()) txn.then.push_back(backlog_.Write());
  if (const Window settled = Settled(); settled > stored_settled_) {
    txn.then.push_back(store::Delete(store::kNotices.Before(settled)));
    std::erase_if(last_judged_, [&](const auto& one) { return one.second < settled; });
  }
  txn.conditions.push_back(store::UnchangedSince({kAlertsSkipped.key}, loaded_at_));
  if (batch.relabels) {
    txn.conditions.push_back(store::UnchangedSince(control::AllTokens(), tokens_revision_));
    txn.otherwise = {store::Get(control::AllTokens())};
  }
  context_.store.Run(std::move(txn), [this](absl::StatusOr<store::TxnResult> result) {
    if (!result.ok()) return Fail(result.status());
    if (!result->succeeded && !result->entries.empty()) {
      token_labels_ = control::LabelsOfTokens(result->entries[0]);
      tokens_revision_ = result->revision;
    }
    if (!result->succeeded) return Stop();
    stored_settled_ = Settled();
    backlog_stored_ = !backlog_.empty();
    cursor_revision_ = result->revision;
    stored_low_ = position_.Oldest();
    unstored_ = position_.done < position_.through;
    beat_due_ &= !unstored_;
    Pump();
  });
}

void Alerter::Fail(const absl::Status& status) {
  const std::string why = fmt::format("alerts are stopped: {}", std::string(status.message()));
  store::MayPass(status) || absl::IsResourceExhausted(status)
      ? spdlog::error("{}", why)
      : results_.NoteUnreadable(absl::DataLossError(why));
  Stop();
}

void Alerter::Stop() {
  running_ = false;
  subscription_.reset();
  notices_.reset();
  last_judged_.clear();
  pending_.clear();
  judged_.reset();
  page_.reset();
  reading_ = idle_ = false;
  turns_ = 0;
  read_again_.clear();
  backlog_judged_.clear();
}

}  // namespace needlepoint::delivery
