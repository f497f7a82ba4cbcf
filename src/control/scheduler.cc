#include "control/scheduler.h"

#include <spdlog/spdlog.h>

#include <set>

#include "allocate/admission.h"
#include "control/token_book.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::control {
namespace {

constexpr size_t kMaxBatchRequests = 100;
constexpr size_t kMaxBatchCallers = 16;
static_assert(kMaxBatchRequests + kMaxBatchCallers + 3 <= store::kMaxTxnOperations);
constexpr int kMaxAttempts = 16;
constexpr Nanos kMaxBackoff = 40 * kMillisecond;
// A planner that has just started learns it by then, if most switches are up.
constexpr Nanos kLongestWaitForTime = 1'700 * kMillisecond;
constexpr Window kMaxScheduleWindows = 100;
constexpr Window kMaxPlanAheadWindows = 2;

// How far off a plan's first window must be, in percent of a window. After the commit is sent there
// must be time for the store to elect a leader, and then for a far switch to leave a lost member.
constexpr int kLeadToCommitPercent = 40;
constexpr int kLeadToWritePercent = 50;
constexpr int kLeadToPlanPercent = 67;
// A new layout may rewrite every table, and switches write entries at a limited rate. A new node
// must load a whole plan and make its connections.
constexpr int kLeadToLayOutPercent = 100;

store::KeyRange CutoffsOf(const Request& request) {
  return CutoffsFrom(request.arrived.value_or(0));
}

// A plan that the switches refuse would blind every query. But if they refuse the present one too,
// as after their limits were lowered, a removal may be a step to the cure.
absl::Status CheckSuccessor(const allocate::Allocation& plan, const allocate::Allocation& base,
                            const Config& config) {
  const absl::Status runs = CheckRunnable(plan, config);
  if (runs.ok() || !CheckRunnable(base, config).ok()) return absl::OkStatus();
  absl::Status refusal =
      OverLimit("the plan stays as it is, as the switches would refuse the next: {}",
                std::string(runs.message()));
  spdlog::error("{}", std::string(refusal.message()));
  return refusal;
}

}  // namespace

void Scheduler::Submit(Request request, Callback<Answer> done) {
  if (absl::Status valid = Validate(request); !valid.ok()) {
    return context_.environment.After(0, [valid, done] { done(valid); });
  }
  if (!request.arrived) request.arrived = latest_.revision();
  // Any other request is checked only once it is known not to be a repeat.
  if (!request.dry_run || (request.drain.empty() && request.undrain.empty()))
    return Route(std::move(request), done);
  latest_.Read([this, request = std::move(request), done](absl::StatusOr<SharedSnapshot> base) {
    if (!base.ok()) return done(base.status());
    const allocate::Allocation& plan = *(*base)->plan;
    const absl::Status valid = ValidateDrains(request, plan.members, plan.from);
    valid.ok() ? Route(request, done) : done(valid);
  });
}

void Scheduler::Route(Request request, Callback<Answer> done) {
  if (Waiting() >= kMaxQueuedRequests) {
    return context_.environment.After(0, [done] {
      done(absl::UnavailableError(fmt::format("{} changes are waiting", kMaxQueuedRequests)));
    });
  }
  for (allocate::Change& change : request.changes) {
    change.cpu = cpu_.Use();
    if (change.windows > 0 || (change.query && change.query->every > 0))
      change.timeline = context_.cluster.timeline;
  }
  if (request.dry_run) return rehearsals_.DryRun(std::move(request), std::move(done));
  if (Additions(request) == 0) {
    return Enqueue({.request = std::move(request), .done = done});
  }
  if (Additions(request) <= Rehearsals::kSmallChanges) {
    return pricer_.Price(std::move(request), [this, done](Request priced) {
      Enqueue({.request = std::move(priced), .done = done});
    });
  }
  rehearsals_.Rehearse(std::move(request), [this, done](absl::StatusOr<Request> drafted) {
    if (!drafted.ok()) return done(drafted.status());
    Enqueue({.request = *std::move(drafted), .done = done});
  });
}

void Scheduler::Relayout(allocate::Allocation layout, std::function<void(bool published)> done,
                         std::optional<Window> from) {
  rehearsals_.CatchUp(std::move(layout),
                      [this, done, from](std::shared_ptr<const allocate::Allocation> plan) {
                        if (!plan) return done(false);
                        const auto rebase = [planner = context_.planner, plan = std::move(plan)](
                                                const Snapshot& base, Window first) {
                          return Rebase(*planner, base, *plan, first, Rehearsals::kSmallChanges);
                        };
                        Publish(rebase, done, from);
                      });
}

void Scheduler::Publish(Reviser revise, std::function<void(bool published)> done,
                        std::optional<Window> from) {
  Enqueue({.request = {.window = from},
           .layout = std::move(revise),
           .done = [done = std::move(done)](const absl::StatusOr<Answer>& answer) {
             done(answer.ok());
           }});
}

void Scheduler::Enqueue(Job job) {
  queue_.push_back(std::move(job));
  if (!busy_) Begin();
}

void Scheduler::Begin(Nanos waited) {
  busy_ = !queue_.empty();
  if (!busy_) return;
  if (!clock_.Sure()) {
    if (waited < clock_.Real(kLongestWaitForTime)) {
      return clock_.After(kRetryDelay, [this, waited] { Begin(waited + kRetryDelay); });
    }
    busy_ = false;
    for (const Job& job : std::exchange(queue_, {})) {
      job.done(absl::UnavailableError(fmt::format(
          "planner {} does not know the time: see `needlepoint status`", context_.index)));
    }
    return;
  }
  turn_.Take([this](const absl::Status& taken) { taken.ok() ? ReadBase() : FailAll(taken); });
}

void Scheduler::EndTurn() {
  least_lead_ = 0;
  turn_.Give([this] { Begin(); });
}

void Scheduler::ReadBase() {
  latest_.Read([this](absl::StatusOr<SharedSnapshot> base) {
    if (!base.ok()) return FailAll(base.status());
    TakeBatch();
    if (batch_[0].layout) return Prepare(*base);
    ReadReceipts(*base);
  });
}

void Scheduler::TakeBatch() {
  // Someone waits for each ordinary request. The others have time, so each lets them pass once.
  std::ranges::stable_partition(
      queue_, [](const Job& job) { return job.yielded || !(job.layout || job.request.window); });
  for (Job& job : queue_) job.yielded = true;
  std::set<std::string> ids;
  std::set<std::string> names;
  std::set<std::string> callers;
  while (!queue_.empty() && batch_.size() < kMaxBatchRequests) {
    const Request& request = queue_.front().request;
    const bool alone = queue_.front().layout || GoesAlone(request);
    callers.insert(request.by.name);
    bool fits = !alone && ids.insert(request.id).second && callers.size() <= kMaxBatchCallers;
    for (const allocate::Change& change : request.changes) fits &= names.insert(change.name).second;
    if (!batch_.empty() && (!fits || names.size() > kMaxChangesPerRequest)) return;
    batch_.push_back(std::move(queue_.front()));
    queue_.pop_front();
    if (alone) return;
  }
}

// A token that is revoked after this reading fails the commit, as that is logged too.
void Scheduler::ReadReceipts(const SharedSnapshot& base) {
  store::Txn read;
  for (const Job& job : batch_) read.then.push_back(store::Get(ReceiptKey(job.request)));
  read.then.push_back(store::Get({store::kCrowdedKey}));
  read.then.push_back(ChangeLog::Read());
  std::map<std::string, size_t> token_reads;  // By caller.
  for (const Job& job : batch_) {
    if (token_reads.emplace(job.request.by.name, read.then.size()).second)
      read.then.push_back(ReadTokenOf(job.request.by));
  }
  read.then.push_back(store::GetLast(CutoffsFrom(0)));
  context_.store.Run(
      std::move(read), [this, base, token_reads](absl::StatusOr<store::TxnResult> result) {
        if (!result.ok()) return FailAll(result.status());
        const absl::StatusOr<ChangeLog> log = ChangeLog::Decode(result->entries[batch_.size() + 1]);
        if (!log.ok()) return FailAll(log.status());
        std::vector<Job> jobs = std::exchange(batch_, {});
        const std::vector<store::Entry>& cutoff = result->entries.back();
        const bool crowded = !result->entries[jobs.size()].empty();
        const auto adds = [&](const allocate::Change& change) {
          return AddsQuery(change, *base->plan, context_.cluster.config.window_length);
        };
        for (size_t i = 0; i < jobs.size(); ++i) {
          const Caller& by = jobs[i].request.by;
          absl::Status admitted = CheckNotRevoked(by, result->entries[token_reads.at(by.name)]);
          admitted.Update(ValidateDrains(jobs[i].request, base->plan->members, base->plan->from));
          if (!result->entries[i].empty()) {
            jobs[i].done(ParseReceipt(jobs[i].request, result->entries[i][0].value));
          } else if (!admitted.ok()) {
            jobs[i].done(admitted);
          } else if (!cutoff.empty() && cutoff[0].key >= CutoffsOf(jobs[i].request).first) {
            jobs[i].done(absl::UnavailableError(fmt::format(
                "planner {} was held up for too long to know whether this change was already made",
                context_.index)));
          } else if (crowded && std::ranges::any_of(jobs[i].request.changes, adds)) {
            // Or plans would fill it to where it takes no write. Other changes may be the cure.
            jobs[i].done(absl::UnavailableError(
                "the store is near store_quota_bytes, and takes no new query until it has room"));
          } else {
            batch_.push_back(std::move(jobs[i]));
          }
        }
        batch_.empty() ? Finish({}) : Prepare(base, *log);
      });
}

absl::StatusOr<Window> Scheduler::ChooseFrom(const Snapshot& base) const {
  const Job& job = batch_[0];
  const Window earliest = std::max(base.head.from, earliest_);
  const bool slow = job.layout || !job.request.nodes.empty() || job.request.level > 0;
  const Nanos usual_lead = Lead(slow ? kLeadToLayOutPercent : kLeadToPlanPercent);
  const Window soon = std::max(earliest, calendar_.FirstOpen(std::max(usual_lead, least_lead_)));
  if (!job.request.window) return soon;
  const Window wanted = std::max<Window>(*job.request.window, 0) - Lookback(job.request);
  // A conductor holds the switches back until it has the answer.
  if (context_.cluster.unpaced) return std::max(earliest, wanted);
  const Nanos lead = IsOpening(wanted) ? 0 : std::max(Lead(kLeadToWritePercent), least_lead_);
  const Window open = std::max(earliest, calendar_.FirstOpen(lead));
  if (wanted - calendar_.FirstOpen(lead) > kMaxScheduleWindows) {
    return BadInput("a change can be scheduled at most {} windows ahead", kMaxScheduleWindows);
  }
  // Later changes could not start before a plan that lies far ahead, so this one starts now, and
  // only its results wait.
  return wanted > calendar_.Current() + kMaxPlanAheadWindows ? soon : std::max(open, wanted);
}

void Scheduler::Prepare(const SharedSnapshot& base, const ChangeLog& log) {
  const absl::StatusOr<Window> from = ChooseFrom(*base);
  if (!from.ok()) return FailBatch(from.status());
  std::vector<Request> requests;
  for (const Job& job : batch_) requests.push_back(job.request);
  const Nanos began = context_.environment.Now();
  const auto work =
      [planner = context_.planner, base, requests = std::move(requests), layout = batch_[0].layout,
       from = *from, opening = IsOpening(*from), id = context_.environment.Random(), began, log,
       max_log_bytes = context_.max_change_log_bytes, config = context_.cluster.config] {
        auto prepared = std::make_shared<Prepared>();
        Revision& revision = prepared->revision;
        revision = layout ? layout(*base, from) : Revise(*planner, *base, requests, from, opening);
        if (revision.plan) prepared->sound = CheckSuccessor(*revision.plan, *base->plan, config);
        prepared->publication =
            revision.plan ? PrepareAllocation(*revision.plan, revision.catalog, base.get(), id)
                          : store::Publication{.commit = {{store::StillLatest(&base->head)}}};
        log.Append(ChangesOf(*base, requests, revision, began), id, max_log_bytes,
                   prepared->publication);
        return prepared;
      };
  context_.Compute(work, [this, began](std::shared_ptr<Prepared> prepared) {
    if (!prepared->sound.ok()) return FailBatch(prepared->sound);
    const bool has_plan = prepared->revision.plan.has_value();
    if (batch_[0].layout && !has_plan) return FailBatch(absl::AbortedError("overtaken"));
    prepared->began = began;
    for (size_t i = 0; i < prepared->revision.drafts.size(); ++i) {
      KeepDrafts(prepared->revision, i, batch_[i].request);
    }
    InTime(*prepared, Lead(kLeadToWritePercent)) ? Commit(prepared) : Retry();
  });
}

// Whether switches will have `lead` to load the plan. If not, the next attempt aims further ahead.
bool Scheduler::InTime(const Prepared& prepared, Nanos lead) {
  const std::optional<allocate::Allocation>& plan = prepared.revision.plan;
  if (!plan || plan->from >= calendar_.FirstOpen(lead)) return true;
  if (batch_[0].request.window && (context_.cluster.unpaced || IsOpening(plan->from))) return true;
  const Nanos took = context_.environment.Now() - prepared.began;
  // A pause or a step of the clock passes for slow work, but only once. So the lead grows by steps.
  const Nanos most = std::min(2 * least_lead_ + context_.WindowLength(),
                              kMaxScheduleWindows * context_.WindowLength());
  least_lead_ = Lead(kLeadToWritePercent) + std::clamp<Nanos>(took + took / 2, 0, most);
  return false;
}

void Scheduler::Commit(const std::shared_ptr<Prepared>& prepared) {
  store::Txn& commit = prepared->publication.commit;
  for (size_t i = 0; i < prepared->revision.answers.size(); ++i) {
    const Request& request = batch_[i].request;
    commit.conditions.push_back(store::NoKeyIn(ReceiptKey(request)));
    commit.then.push_back(store::Put(ReceiptKey(request).first,
                                     FormatReceipt(request, prepared->revision.answers[i])));
  }
  if (!batch_[0].layout) {
    const auto oldest =
        std::ranges::min_element(batch_, {}, [](const Job& job) { return job.request.arrived; });
    commit.conditions.push_back(store::NoKeyIn(CutoffsOf(oldest->request)));
  }
  if (prepared->revision.plan) {
    commit.otherwise = {store::GetLast(store::kResults.From(prepared->revision.plan->from))};
    commit.otherwise[0].keys_only = true;
  }
  store::Publication publication{.body = std::move(prepared->publication.body),
                                 .commit = std::move(commit)};
  store::Publish(
      context_.store, std::move(publication),
      [this, prepared](absl::StatusOr<store::TxnResult> result) {
        Committed(*prepared, std::move(result));
      },
      [this, prepared] { return InTime(*prepared, Lead(kLeadToCommitPercent)); });
}

void Scheduler::Committed(Prepared& prepared, absl::StatusOr<store::TxnResult> result) {
  if (!result.ok()) return FailAll(result.status());
  if (!result->succeeded) {
    if (!result->entries.empty() && !result->entries[0].empty()) {
      // Switches are already counting the window after the latest result.
      earliest_ =
          store::kResults.Parse(result->entries[0][0].key).value_or(store::ResultId{}).window + 3;
    }
    return Retry();
  }
  Revision& revision = prepared.revision;
  if (revision.plan) {
    prepared.publication.head.published = result->revision;
    latest_.Offer(std::make_shared<const Snapshot>(
        Snapshot{prepared.publication.head,
                 std::make_shared<const allocate::Allocation>(std::move(*revision.plan)),
                 std::move(revision.catalog)}));
  }
  revision.answers.resize(batch_.size());
  Finish(revision.answers);
}

void Scheduler::Retry() {
  if (++batch_[0].attempts >= kMaxAttempts) {
    return FailBatch(absl::UnavailableError("other changes kept coming first"));
  }
  queue_.insert(queue_.begin(), std::make_move_iterator(batch_.begin()),
                std::make_move_iterator(batch_.end()));
  batch_.clear();
  const auto backoff = static_cast<Nanos>(context_.environment.Random() % kMaxBackoff);
  context_.environment.After(backoff, [this] { Begin(); });
}

void Scheduler::Finish(const std::vector<Answer>& answers) {
  const std::vector<Job> jobs = std::exchange(batch_, {});
  EndTurn();
  for (size_t i = 0; i < jobs.size(); ++i) jobs[i].done(answers[i]);
}

void Scheduler::FailBatch(const absl::Status& status) {
  const std::vector<Job> jobs = std::exchange(batch_, {});
  EndTurn();
  for (const Job& job : jobs) job.done(status);
}

// With the store away, each waiting job would only wait out a timeout of its own.
void Scheduler::FailAll(const absl::Status& status) {
  std::ranges::move(std::exchange(queue_, {}), std::back_inserter(batch_));
  const bool lasting = absl::IsFailedPrecondition(status) || absl::IsDataLoss(status);
  FailBatch(lasting ? status
                    : absl::UnavailableError(fmt::format("the store did not confirm the change: {}",
                                                         std::string(status.message()))));
}

}  // namespace needlepoint::control
