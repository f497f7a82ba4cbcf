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
constexpr size_t kMaxBacklogJobs = 2;  // At once, like the next two.
constexpr size_t kMaxBacklogReads = 8;
constexpr size_t kMaxPagesAhead = 64;
constexpr size_t kMaxJobBytes = 400'000;  // Of results, unless it has only one turn.
constexpr size_t kRowBytes = 30;  // An open alert counts as a row, since the result may be empty.
constexpr size_t kMaxJobTurns = 64;
// If more are open, each query's courses are saved less often, so that the writes do not grow.
constexpr size_t kAlertsSavedInWindow = 5'000;
constexpr Nanos kLongestUnsaved = 60 * kSecond;  // A new leader must read those results again.
constexpr size_t kMaxAlertsOnLoop = 100;         // Of one query, like the next two.
constexpr size_t kMaxAlertsOnBusyLoop = 10;      // While over kAlertsSavedInWindow are open.
constexpr size_t kMaxLineBytesOnLoop = 10'000;
constexpr size_t kMaxBatchBytes = store::kMaxTxnBytes / 2;
constexpr size_t kMaxPackedBytesOnLoop = 4'000;  // Of states; more are unpacked on another thread.
constexpr size_t kMaxLoadedBytes = 100'000;  // Of states, before the alerter begins or in one job.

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

absl::StatusOr<OpenAlerts> DecodeStates(const std::vector<store::Entry>& entries) {
  OpenAlerts open;
  for (const store::Entry& entry : entries) {
    absl::StatusOr<QueryAlerts> alerts = control::UnpackRecord<QueryAlerts>(entry.value);
    if (absl::IsDataLoss(alerts.status())) continue;
    NP_ASSIGN_OR_RETURN(open[entry.key.substr(entry.key.rfind('/') + 1)], std::move(alerts));
  }
  return open;
}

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
        Load(*read);
      });
}

// The smallest states are unpacked first, so that the others delay only their own queries.
void Alerter::Load(const store::TxnResult& read) {
  loaded_at_ = read.revision;
  stored_settled_ = DecodeSettled(read.entries[2]);
  std::vector<store::Entry> states = read.entries[1];
  std::ranges::stable_sort(states, {}, [](const store::Entry& one) { return one.value.size(); });
  auto end = states.begin();
  for (size_t bytes = 0; end != states.end(); ++end) {
    bytes += end->value.size();
    if (bytes > kMaxLoadedBytes && MayDefer()) break;
  }
  std::vector<store::Entry> parked(std::make_move_iterator(states.rbegin()),
                                   std::make_move_iterator(std::make_reverse_iterator(end)));
  states.erase(end, states.end());
  absl::Status loaded = TakeStates(states, DecodeStates(states));
  if (loaded.ok()) loaded = Subscribe(read, std::move(parked));
  if (!loaded.ok()) Fail(loaded);
}

absl::Status Alerter::TakeStates(const std::vector<store::Entry>& states,
                                 absl::StatusOr<OpenAlerts> open) {
  NP_RETURN_IF_ERROR(open.status());
  for (const store::Entry& state : states) {
    const std::string query = state.key.substr(kStatePrefix.size());
    backlog_.Unpark(query);
    if (open->contains(query)) continue;
    results_.NoteUnreadable(
        absl::DataLossError(state.key + " is damaged, so those alerts begin anew"));
    context_.store.Run(
        {{store::UnchangedSince({state.key}, loaded_at_)}, {store::Delete({state.key})}},
        [](const auto&) {});
  }
  for (auto& [query, alerts] : *open) {
    Window had = std::max(stored_settled_ - 1, alerts.period_since);
    for (const auto& [key, alert] : alerts.by_key) had = std::max(had, alert.ValuesWindow());
    Count(query, alerts.by_key.size());
    open_[query] = std::move(alerts);
    awaited_[query] = WindowAfter(query, had);
  }
  return absl::OkStatus();
}

void Alerter::UnpackParked() {
  const auto states = std::make_shared<std::vector<store::Entry>>();
  for (size_t bytes = 0; !parked_.empty() && bytes < kMaxLoadedBytes; parked_.pop_back()) {
    bytes += parked_.back().value.size();
    states->push_back(std::move(parked_.back()));
  }
  if (states->empty()) return;
  context_.Compute([states] { return DecodeStates(*states); },
                   [this, states, run = std::weak_ptr(subscription_)](auto open) {
                     if (run.expired()) return;
                     unpacked_.Update(TakeStates(*states, std::move(open)));
                     UnpackParked();
                     Wake();
                   });
}

absl::Status Alerter::Subscribe(const store::TxnResult& read, std::vector<store::Entry> parked) {
  NP_ASSIGN_OR_RETURN(Window floor, store::WindowMark::Decode(read.entries[3]));
  floor = std::max(floor, DecodeSettled(read.entries[4]));
  const absl::StatusOr<AlertBacklog> backlog = AlertBacklog::Decode(read.entries[5], floor);
  if (!backlog.ok()) results_.NoteUnreadable(backlog.status());
  backlog_ = backlog.value_or(AlertBacklog());
  parked_ = std::move(parked);
  for (const store::Entry& state : parked_) backlog_.Park(state.key.substr(kStatePrefix.size()));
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
                       UnpackParked();
                       Pump();
                     });
  return absl::OkStatus();
}

void Alerter::Pump() {
  if (!active_) return Stop();
  if (!unpacked_.ok()) return Fail(absl::Status(unpacked_));
  for (const auto& page : std::exchange(pages_, {})) {
    if (!page.ok()) return Fail(page.status());
    pending_.insert(pending_.end(), page->begin(), page->end());
  }
  for (auto& [turn, records] : std::exchange(read_again_, {})) {
    if (!records.ok()) return Fail(records.status());
    !records->empty() && records->front()->window <= turn.last
        ? backlog_.Hold(turn.query, *records)
        : AdvanceBacklog(turn.query, turn.last);
  }
  // The backlog gets the room that the others leave.
  Batch batch;
  TakePending(batch);
  if (pending_.empty()) position_ = subscription_->position();
  TakeNotices(batch);
  if (!backlog_judged_.empty()) {
    TakeBacklog(batch);
    TakeNotices(batch);
  }
  if (pending_.empty()) ReadAhead();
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
  ReadAhead();
  idle_ = true;
}

// It goes on during a commit, so that one query's result does not wait for a commit after each page
// of the others'.
void Alerter::ReadAhead() {
  if (pages_.size() >= kMaxPagesAhead || std::exchange(reading_, true)) return;
  subscription_->Next([this](absl::StatusOr<Subscription::Page> page) {
    reading_ = false;
    const bool may_have_more = page.ok() && !page->empty();
    pages_.push_back(std::move(page));
    if (!idle_ && may_have_more) ReadAhead();
    Wake();
  });
}

void Alerter::Wake() {
  if (std::exchange(idle_, false)) Pump();
}

// A replay is over when the cursor has passed its last result.
bool Alerter::MayDefer() const {
  return !context_.cluster.unpaced && context_.cluster.timeline.stretches.back().last == kNever &&
         Level() >= kAlertBacklogLevel;
}

uint32_t Alerter::Level() const {
  return latest_.Cached() ? latest_.Cached()->plan->members.level : 1;
}

// Judging it takes about a millisecond or more, as each of its rows and alerts has its own work.
bool Alerter::IsHeavy(const Delivery& delivery) const {
  const auto open = open_.find(delivery.record->query);
  const size_t most = open_count_ > kAlertsSavedInWindow ? kMaxAlertsOnBusyLoop : kMaxAlertsOnLoop;
  return (open != open_.end() && open->second.by_key.size() > most) ||
         (delivery.line().size() > kMaxLineBytesOnLoop && LineRaisesAlerts(delivery.line()));
}

// Needs Passed() to be empty, as a gap in a query's results must end its alerts first.
// A turn that outlasts a Stop is dropped.
void Alerter::BeginTurns() {
  while (jobs_ < kMaxBacklogJobs && backlog_judged_.empty()) {
    std::vector<AlertBacklog::Turn> turns;
    const auto work = std::make_shared<std::vector<Judging>>();
    for (size_t bytes = 0;
         bytes < kMaxJobBytes && turns.size() < kMaxJobTurns && reads_ < kMaxBacklogReads;) {
      std::optional<AlertBacklog::Turn> turn = backlog_.TakeTurn();
      if (!turn) break;
      if (turn->records.empty()) {
        ReadAgain(*turn);
        continue;
      }
      work->push_back(LendAlerts(*turn));
      bytes += turn->bytes + kRowBytes * work->back().alerts.by_key.size();
      turns.push_back(*std::move(turn));
    }
    if (turns.empty()) return;
    ++jobs_;
    const auto judge = [work, config = context_.cluster.config] {
      std::vector<Effect> effects;
      for (Judging& judging : *work) effects.push_back(Judge(config, std::move(judging)));
      return effects;
    };
    context_.Compute(judge, [this, turns, run = std::weak_ptr(subscription_)](auto effects) {
      if (run.expired()) return;
      --jobs_;
      for (size_t i = 0; i < turns.size(); ++i)
        backlog_judged_.emplace_back(turns[i], std::move(effects[i]));
      Wake();
    });
  }
}

void Alerter::ReadAgain(const AlertBacklog::Turn& turn) {
  ++reads_;
  ReadNextResults(context_, results_, turn,
                  [this, turn, run = std::weak_ptr(subscription_)](auto records) {
                    if (run.expired()) return;
                    --reads_;
                    read_again_.emplace_back(turn, std::move(records));
                    Wake();
                  });
}

// The queries are saved in different windows.
Saving Alerter::SavingOf(const std::string& query, Window window, bool may_wait) const {
  const std::optional<Window> unsaved = backlog_.UnsavedSince(query);
  const auto interval = std::min(static_cast<Window>(open_count_ / kAlertsSavedInWindow) + 1,
                                 std::max<Window>(kLongestUnsaved / context_.WindowLength(), 1));
  const bool is_due = (wire::Fingerprint(query) % interval + window) % interval == 0 ||
                      window - unsaved.value_or(window) >= interval;
  if (may_wait && !is_due && Level() >= kUnsavedCoursesLevel) return Saving::kLater;
  return unsaved ? Saving::kAlways : Saving::kIfChanged;
}

// Nothing else reads or changes the query's alerts until its turn is over.
Judging Alerter::LendAlerts(const AlertBacklog::Turn& turn) {
  Judging judging{.recalls = turn.recalls, .level = Level(), .doubts = DoubtsOf(turn.query)};
  if (const auto open = open_.find(turn.query); open != open_.end()) {
    auto by_key = std::exchange(open->second.by_key, {});
    judging.alerts = open->second;
    judging.alerts.by_key = std::move(by_key);
  }
  judging.saving =
      SavingOf(turn.query, turn.records.back()->window, judging.alerts.own_window == 0);
  for (const SharedRecord& record : turn.records)
    judging.results.push_back({record, CircumstancesOf(*record)});
  return judging;
}

void Alerter::TakeBacklog(Batch& batch) {
  const size_t on_loop = batch.alerts;
  for (; !backlog_judged_.empty(); backlog_judged_.pop_front()) {
    auto& [turn, effect] = backlog_judged_.front();
    if (!Apply(batch, turn.query, effect)) break;
    if (!turn.recalls && !effect.saves &&
        (effect.moves_courses || backlog_.UnsavedSince(turn.query)))
      backlog_.NoteUnsaved(turn.query, turn.first, effect.last);
    AdvanceBacklog(turn.query, effect.last);
    unstored_ = true;
  }
  batch.alerts = on_loop;
}

void Alerter::AdvanceBacklog(const std::string& query, Window judged) {
  backlog_.Advance(query, judged);
  if (!backlog_.Has(query) && !open_.contains(query)) backlog_.NoteSaved(query);
}

bool Alerter::FollowsGap(const Record& record) const {
  return open_.contains(record.query) && awaited_.at(record.query) < record.FirstWindow();
}

QueryAlerts Alerter::AlertsOf(const std::string& query) const {
  const auto open = open_.find(query);
  return open == open_.end() ? QueryAlerts{} : open->second;
}

Circumstances Alerter::CircumstancesOf(const Record& record) const {
  if (!open_.contains(record.query) && !backlog_.Has(record.query)) return {};
  Circumstances circumstances{
      .skipped = SkippedBefore(context_.cluster.timeline, PeriodOf(record.query), record.window),
      .token_labels = token_labels_};
  const control::SharedSnapshot& latest = latest_.Cached();
  if (!latest) return circumstances;
  circumstances.last_removal = plan::LastRemoval(
      latest->plan->members, PeriodOf(record.query).FirstOf(record.window), record.window);
  const auto& first_versions = latest->catalog.first_versions;
  if (first_versions.contains(record.query))
    circumstances.first_version = first_versions.at(record.query);
  if (circumstances.skipped > 0 && HasRowsWithoutPackets(*latest, record.query))
    circumstances.skipped = 0;
  return circumstances;
}

Judging Alerter::JudgingOf(const SharedRecord& record) const {
  return {.alerts = AlertsOf(record->query),
          .results = {{record, CircumstancesOf(*record)}},
          .saving = SavingOf(record->query, record->window, false),
          .level = Level(),
          .doubts = DoubtsOf(record->query)};
}

void Alerter::JudgeOffLoop(const Delivery& delivery) {
  context_.Compute(std::bind_front(Judge, context_.cluster.config, JudgingOf(delivery.record)),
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
      judged_ = Effect{.saves = false, .last = record.window};
    const bool is_heavy = record.IsLarge() || IsHeavy(pending_.front());
    if (follows_backlog || (is_heavy && !judged_ && MayDefer())) {
      backlog_.Add(pending_.front().record);
    } else {
      if (FollowsGap(record) || (record.IsLarge() && !judged_)) return;
      Effect effect = judged_ ? *std::exchange(judged_, std::nullopt)
                              : Judge(context_.cluster.config, JudgingOf(pending_.front().record));
      if (!Apply(batch, record.query, effect)) return;
    }
    position_ = pending_.front().after;
    unstored_ = true;
  }
}

// Like Add.
bool Alerter::Apply(Batch& batch, const std::string& query, Effect& effect) {
  if (effect.damaged) {
    results_.NoteUnreadable(absl::DataLossError(kResultLog.keys.Key(*effect.damaged, query) +
                                                " is no result, and was skipped"));
  }
  if (!Add(batch, query, effect.last, effect, query)) return false;
  batch.relabels |= effect.relabels;
  last_judged_[query] = effect.last;
  if (effect.doubts) KeepDoubts(query, *std::move(effect.doubts));
  if (open_.contains(query)) awaited_[query] = WindowAfter(query, effect.last);
  return true;
}

// False if the batch has no room; then nothing has changed. `name` is the events' Record::Name.
bool Alerter::Add(Batch& batch, const std::string& query, Window window, Effect& effect,
                  const std::string& name) {
  QueryAlerts& next = effect.next;
  if (effect.saves) {
    effect.Pack(window, name, Level());
    if (batch.writes.size() + 1 + effect.logged.size() > 2 * kMaxBatchQueries) return false;
    const std::string key = kStatePrefix + query;
    const auto replaced = batch.writes.find(key);
    size_t bytes = batch.bytes + effect.packed.size() -
                   (replaced == batch.writes.end() ? 0 : replaced->second.value.size());
    for (const store::Operation& write : effect.logged) bytes += write.value.size();
    if (!batch.writes.empty() && bytes > kMaxBatchBytes) return false;
    batch.bytes = bytes;
    batch.alerts += next.by_key.size();
    batch.writes[key] = next.by_key.empty() ? store::Delete({key}) : store::Put(key, effect.packed);
    for (const store::Operation& write : effect.logged) batch.writes[write.range.first] = write;
    backlog_.NoteSaved(query);
  }
  Count(query, next.by_key.size());
  if (next.by_key.empty()) {
    open_.erase(query);
    awaited_.erase(query);
  } else {
    open_[query] = std::move(next);
  }
  return true;
}

void Alerter::Count(const std::string& query, size_t alerts) {
  open_count_ += alerts;
  open_count_ -= std::exchange(counts_[query], alerts);
  if (alerts == 0) counts_.erase(query);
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
  std::map<std::string, Window> coming;
  for (const Delivery& delivery : pending_) {
    coming.try_emplace(delivery.record->query, delivery.record->FirstWindow());
  }
  std::vector<std::string> passed;
  for (const auto& [query, window] : awaited_) {
    const auto next = coming.find(query);
    const Window unread = next == coming.end() ? position_.Oldest() : next->second;
    if (window < backlog_.NextWindow(query).value_or(unread)) passed.push_back(query);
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
  doubts_.clear();
  pending_.clear();
  judged_.reset();
  pages_.clear();
  reading_ = idle_ = false;
  jobs_ = reads_ = open_count_ = 0;
  // A million alerts take a while to free.
  if (!open_.empty())
    context_.Compute(
        [open = std::make_shared<OpenAlerts>(std::exchange(open_, {}))] {
          open->clear();
          return true;
        },
        [](bool) {});
  counts_.clear();
  awaited_.clear();
  parked_.clear();
  unpacked_ = absl::OkStatus();
  read_again_.clear();
  backlog_judged_.clear();
}

}  // namespace needlepoint::delivery
