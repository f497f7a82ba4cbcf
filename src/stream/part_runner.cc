#include "stream/part_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "fetch/assemble.h"
#include "stream/contained.h"

namespace needlepoint::stream {
namespace {

using State = protocol::PartReport::State;

constexpr Window kPartMemoryWindows = 10;

// In a node's load, a part counts for at most so many seconds of the share.
constexpr int64_t kMostLoadSeconds = 2;

// A part is begun again in pieces if it needs this many times what it has spent or was expected to,
// and this many usual parts' worth.
constexpr int64_t kPartOutgrowth = 2;
constexpr int64_t kOutgrownParts = 3;

}  // namespace

PartRunner::PartRunner(const Context& context, RunFactory make_run, PendingResults& results,
                       Puller& puller, Standby& standby, Committer& committer, WorkQueue& queue,
                       Keeper& keeper)
    : context_(context),
      make_run_(std::move(make_run)),
      results_(results),
      puller_(puller),
      standby_(standby),
      committer_(committer),
      queue_(queue),
      keeper_(keeper) {}

void PartRunner::Receive(uint32_t owner, protocol::Assign assign) {
  const auto [entry, is_new] = by_id_.try_emplace(assign.id);
  if (!is_new) return;
  entry->second = &parts_.emplace_back(Part{owner, std::move(assign), context_.clock.Awake()});
  if (!IsOwn(parts_.back())) context_.budget.Grant(kPartMessagesPerSecond);
  context_.wake();
}

void PartRunner::Receive(uint32_t owner, const protocol::Collect& collect) {
  const auto found = by_id_.find(collect.id);
  Part* part = found != by_id_.end() ? found->second : nullptr;
  if (part == nullptr || part->owner != owner) {
    return context_.tell(owner, protocol::PartReport{.id = collect.id});
  }
  part->heard = context_.clock.Awake();
  part->terms.max_tuples = collect.max_tuples;
  part->terms.expires = collect.expires;
  part->stop = collect.stop;
  part->abridge = collect.abridge;
  part->asked = true;
  context_.wake();
}

void PartRunner::Advance(Window closed, bool able) {
  for (Part& part : parts_) Recount(part);
  // The node's own parts count in its load before it decides on its peers'.
  for (const bool own : {true, false}) {
    for (Part& part : parts_) {
      if (!part.job && IsOwn(part) == own) Consider(part, closed, able);
    }
  }
  for (Part& part : parts_) {
    if (part.job) Tend(part);
  }
  notifier_.Flush();
  parts_.remove_if(
      [this](const Part& part) { return part.gone && by_id_.erase(part.terms.id) > 0; });
  std::erase_if(shared_, [&](const auto& reads) { return reads->ViewOf(0).window < closed - 1; });
  long_tuples_.erase(long_tuples_.begin(), long_tuples_.lower_bound(closed - kPartMemoryWindows));
  // Hints hold facts about their window, which is counted anew if the time is set back.
  if (closed < std::exchange(last_closed_, closed)) memories_.clear();
  if (spent_.empty() || spent_.begin()->first + kPartMemoryWindows >= closed) return;
  spent_.erase(spent_.begin());
  std::erase_if(memories_, [&](const auto& entry) {
    return entry.second.window + kPartMemoryWindows < closed;
  });
}

PartRunner::MemoryKey PartRunner::MemoryKeyOf(const Pending& pending,
                                              const protocol::Assign& terms) {
  return {terms.query, pending.query->version, terms.slices, terms.priority.fallback};
}

const Pending* PartRunner::Find(const protocol::Assign& terms) const {
  const auto state = results_.queries().find(terms.query);
  if (state == results_.queries().end()) return nullptr;
  const auto found = std::ranges::find(state->second.open, terms.window, &Pending::window);
  return found != state->second.open.end() && found->guard == terms.plans ? &*found : nullptr;
}

void PartRunner::Consider(Part& part, Window closed, bool able) {
  const protocol::Assign& terms = part.terms;
  if (!able && !IsOwn(part)) return Return(part, false);
  const Pending* pending = terms.window <= closed ? Find(terms) : nullptr;
  std::optional<fetch::RunSetup> setup;
  if (pending != nullptr)
    setup = SetUpRun(context_, results_.plans(), *pending, terms.priority.fallback);
  if (!setup) {
    // The owner's clock may be a little ahead, or it may have loaded a plan sooner.
    if (context_.clock.Awake() - part.heard > context_.timing.round_trip) Return(part, false);
    return;
  }
  if (LoadBefore(terms) + std::min(terms.expected, 2 * PartSize(context_)) > terms.max_load)
    return Return(part, true);
  if (pending->query->split.period.IsLong()) long_tuples_[terms.window] += terms.expected;
  if (query::UsesEarlier(pending->query->split.steps)) setup->earlier = keeper_.Recall(*pending);
  part.switches = setup->topology->switches.size();
  setup->slices = terms.slices;
  setup->last_place = terms.last_place;
  Effort effort = Effort::kUnknown;
  if (const auto memory = memories_.find(MemoryKeyOf(*pending, terms)); memory != memories_.end()) {
    setup->hints = memory->second.hints;
    effort = memory->second.costly ? Effort::kCostly : Effort::kOrdinary;
  }
  const std::optional<LeadingView> view = LeadingView::Of(*setup);
  std::unique_ptr<fetch::QueryRun> run = make_run_(*std::move(setup));
  part.slices = std::popcount(terms.slices << (program::kSlices - run->SliceCount()));
  part.job = std::make_unique<Job>(context_, puller_, *pending, terms,
                                   Worker::Setup{queue_, std::move(run), effort});
  if (view && terms.slices != program::kAllSlices && !pending->query->fallback) {
    part.job->Share(ReadsFor(*view), *view);
    for (Part& other : parts_) Recount(other);
  }
  Recount(part);
  part.asked = true;
}

std::shared_ptr<SharedReads> PartRunner::ReadsFor(const LeadingView& view) {
  for (const std::shared_ptr<SharedReads>& reads : shared_) {
    if (reads->ViewOf(0).ReadsLike(view)) return reads;
  }
  return shared_.emplace_back(std::make_shared<SharedReads>(context_));
}

void PartRunner::Tend(Part& part) {
  const Timing& timing = context_.timing;
  // Its owner asks after it from a round trip after the close.
  const Nanos unasked = std::min(context_.clock.Awake() - part.heard,
                                 context_.SinceClose(part.terms.window) - timing.round_trip);
  if (!results_.Stands(part.job->pending())) return Drop(part);
  if (!IsOwn(part) && unasked > timing.pong_wait + 2 * timing.ping_interval) return Drop(part);
  if (part.job->worker().Overdue()) {
    EndWithNothing(part);
  } else if (!part.ending) {
    part.job->Advance();
    Recount(part);
    part.job->CheckCutOff() ? LeaveToOthers(part) : EndIfOver(part);
    if (!part.ending && !part.gone) {
      notifier_.Watch(*part.job, part.terms.priority.fallback, part.looks);
      part.job->PinEarly(std::bind_front(&Committer::AddFocus, &committer_, part.terms.window));
    }
  }
  Recount(part);
  if (!part.gone) Answer(part);
}

// A node that is cut off would blame the switches, so it ends a part only as the last resort.
void PartRunner::LeaveToOthers(Part& part) {
  if (!IsOwn(part)) return Return(part, false);
  const Job& job = *part.job;
  if (job.worker().busy()) return;
  const Timing& timing = context_.timing;
  const Nanos since_close = job.SinceClose();
  const bool due = since_close >= job.PlannedEnd();
  const Standby::Help help = standby_.HelpFor(job.pending());
  // Waiting for a peer that does not answer would hold up every window of a backlog.
  const bool waits_in_vain = help == Standby::Help::kUnlikely && timing.IsLate(since_close) &&
                             job.questions().HasHeardAny();
  if ((help == Standby::Help::kNone || waits_in_vain) && !puller_.links().PeersHearMore()) {
    // Nodes further down the line may yet make the result exact.
    if (due || (job.WantsNothing() && !job.questions().Expected() &&
                since_close >= timing.naming_end + timing.round_trip))
      End(part, job.questions().Unheard());
  } else if (due && since_close >= timing.last_resort) {
    // If no node reaches them all, alerts need the suspects of the switches that this one does.
    const bool is_best = help != Standby::Help::kAtHand && job.questions().HasHeardAny();
    End(part,
        job.questions().HasHeardAny() ? job.questions().Unheard(is_best) : std::vector<uint32_t>());
  }
}

void PartRunner::EndIfOver(Part& part) {
  const Job& job = *part.job;
  if (job.worker().busy()) return;
  if (ShouldReturn(part)) return Return(part, true);
  // A peer that hears more may be about to take the result over.
  const bool may_yield = puller_.links().PeersHearMore() && !job.questions().open().empty() &&
                         job.SinceClose() < job.Deadline() + context_.timing.round_trip;
  if (part.abridge || (IsOver(part) && !may_yield)) End(part, job.questions().Unheard());
}

bool PartRunner::ShouldReturn(const Part& part) const {
  const Job& job = *part.job;
  const Timing& timing = context_.timing;
  if (job.WantsNothing() ||
      context_.SinceClose(part.terms.window) > timing.window - timing.least_run) {
    return false;
  }
  // In a flood, new parts might not get the tuples to name its keys again.
  if (job.demand().named &&
      LoadIn(part.terms.window).all - part.load.all > kMostLoadSeconds * context_.budget.share()) {
    return false;
  }
  const int64_t need = job.Need();
  // Beginning again loses what it has spent, and a guess is often several times too high.
  const bool is_guessed = job.demand().withheld == 0 && job.demand().held == 0;
  const bool may_be_light = is_guessed && IsLight(context_, part.terms.priority, need);
  if (part.terms.may_divide && part.slices > 1 && !may_be_light && job.demand().divisible &&
      need > kOutgrownParts * PartSize(context_) &&
      need > kPartOutgrowth * std::max(job.spent(), part.terms.expected)) {
    return true;
  }
  // Elsewhere it has no hints, and begins with a summary from every switch.
  return part.terms.may_move && !job.finishes() && job.spent() + PartSize(context_) / 2 < need &&
         job.Price() <= context_.budget.share();
}

bool PartRunner::IsOver(const Part& part) const {
  const Job& job = *part.job;
  const Timing& timing = context_.timing;
  const Nanos since_close = job.SinceClose();
  if (job.WantsNothing() && !job.questions().Expected()) {
    return context_.clock.Witnessed(timing.Close(job.pending().window)) ||
           since_close >= timing.patience;
  }
  const Nanos way_to_owner = IsOwn(part) ? 0 : 2 * timing.one_way;
  if (job.TooSlowToGoOn() || since_close + way_to_owner >= job.Deadline()) return true;
  const bool gives_up = since_close >= job.PlannedEnd() ||
                        (job.demand().futile && !job.finishes() && !job.questions().Expected()) ||
                        // Only the runs that can finish may yet leave it more.
                        (job.Parked() && std::ranges::none_of(Jobs(), &Job::finishes));
  return (part.stop || gives_up) && !job.questions().ExpectsFirstAnswers();
}

void PartRunner::End(Part& part, const std::vector<uint32_t>& unheard) {
  part.ending = true;
  if (part.stop) part.job->NoteThrottledPart();
  protocol::PartReport report = Describe(part, State::kDone);
  report.unheard = part.job->questions().Stalled();
  part.job->Finish(unheard, [this, &part, report](fetch::Conclusion conclusion) {
    const Pending& pending = part.job->pending();
    Memory& memory = memories_[MemoryKeyOf(pending, part.terms)];
    // After a first round that ran out of time, the next run's questions would only be longer.
    const int vain_rounds = conclusion.findings.stopped == query::Reason::kDeadline ? 1 : 0;
    if (pending.window >= memory.window && conclusion.findings.usage.rounds > vain_rounds) {
      memory = {pending.window, std::move(conclusion.hints), part.job->worker().proved_costly()};
    }
    committer_.AddFocus(pending.window, std::exchange(conclusion.findings.focus, {}));
    KeepFindings(part, report, std::move(conclusion.findings));
  });
}

void PartRunner::EndWithNothing(Part& part) {
  auto setup =
      SetUpRun(context_, results_.plans(), part.job->pending(), part.terms.priority.fallback);
  if (!setup) return;
  setup->slices = part.terms.slices;
  setup->last_place = part.terms.last_place;
  part.ending = true;
  KeepFindings(part, Describe(part, State::kDone), ContainedNothingFound(*setup));
  part.job->Abandon();
}

void PartRunner::KeepFindings(Part& part, protocol::PartReport report, fetch::Findings findings) {
  committer_.timeline().NoteRun(part.job->pending(), part.owner, part.job->EndTimes());
  if (findings.usage.exact) report.unmet = 0;
  findings.usage.tuples = report.spent;
  report.size = findings.Tuples();
  report.findings = std::move(findings);
  part.ended = std::move(report);
  part.asked = true;
}

void PartRunner::Answer(Part& part) {
  if (!std::exchange(part.asked, false)) return;
  protocol::PartReport& ended = part.ended;
  const bool granted = context_.environment.Now() <= part.terms.expires &&
                       (part.abridge || ended.size <= part.terms.max_tuples);
  if (!ended.findings || !(granted || IsOwn(part))) {
    protocol::PartReport report = Describe(part, ended.findings ? State::kReady : State::kRunning);
    report.size = ended.size;
    return context_.tell(part.owner, std::move(report));
  }
  if (!IsOwn(part)) fetch::Abridge(*ended.findings, part.terms.max_tuples, part.switches);
  Drop(part);
  context_.tell(part.owner, std::move(ended));
}

protocol::PartReport PartRunner::Describe(const Part& part, State state) const {
  protocol::PartReport report{part.terms.id, state, LoadIn(part.terms.window)};
  if (part.job) {
    const Job& job = *part.job;
    report.spent = job.spent();
    // Once it has asked, the switches know better than its history.
    report.unmet = job.spent() > 0 ? job.Shown() : part.terms.expected;
    report.divisible = job.demand().divisible || job.WantsNothing();
  }
  return report;
}

void PartRunner::Return(Part& part, bool able) {
  protocol::PartReport report = Describe(part, State::kReturned);
  if (part.job) {
    report.unmet = part.job->Unmet();
    committer_.timeline().NoteRun(part.job->pending(), part.owner, part.job->EndTimes());
  }
  if (!able) report.load.reset();
  Drop(part);
  context_.tell(part.owner, std::move(report));
}

void PartRunner::Drop(Part& part) {
  if (std::exchange(part.gone, true)) return;
  Recount(part);
  if (!IsOwn(part)) context_.budget.Release(kPartMessagesPerSecond);
  if (!part.job) return;
  // A costly run that never ends must still be known as such in the next window.
  const MemoryKey key = MemoryKeyOf(part.job->pending(), part.terms);
  if (part.job->worker().proved_costly()) memories_[key].costly = true;
  if (const auto memory = memories_.find(key); memory != memories_.end() && memory->second.costly)
    memory->second.window = std::max(memory->second.window, part.terms.window);
  spent_[part.terms.window].Add(part.job->spent() / part.job->Sharers(),
                                GoesFirst(part.terms, part.job->Price()));
  if (!IsOwn(part)) helped_ = std::max(helped_.value_or(part.terms.window), part.terms.window);
}

std::vector<Job*> PartRunner::Jobs() const {
  std::vector<Job*> jobs;
  for (const Part& part : parts_) {
    if (part.job && !part.ending && !part.gone) jobs.push_back(part.job.get());
  }
  return jobs;
}

int64_t PartRunner::LoadOf(const Part& part) const {
  // What a late query still needs is in nobody's way.
  const bool ends = part.ending || part.job->pending().query->late ||
                    (part.terms.priority.all_or_nothing && !part.job->finishes());
  return std::min((part.job->spent() + (ends ? 0 : part.job->Need())) / part.job->Sharers(),
                  kMostLoadSeconds * context_.budget.share());
}

// Every report tells the load, so it is kept as a sum.
void PartRunner::Recount(Part& part) {
  const protocol::Load before = std::exchange(part.load, {});
  if (part.job && !part.gone) part.load.Add(LoadOf(part), GoesFirst(part.terms, part.job->Price()));
  protocol::Load& load = loads_[part.terms.window];
  load.light += part.load.light - before.light;
  load.all += part.load.all - before.all;
  if (load.all == 0 && load.light == 0) loads_.erase(part.terms.window);
}

protocol::Load PartRunner::LoadIn(Window window) const {
  const auto gone = spent_.find(window);
  protocol::Load load = gone == spent_.end() ? protocol::Load{} : gone->second;
  if (const auto running = loads_.find(window); running != loads_.end()) {
    load.light += running->second.light;
    load.all += running->second.all;
  }
  return load;
}

int64_t PartRunner::LongTuplesAround(Window window) const {
  int64_t tuples = 0;
  for (const auto& [due, expected] : long_tuples_)
    tuples += due == window || due == window - 1 ? expected : 0;
  return tuples;
}

// Its result is light, or takes about what it did when it was last exact.
bool PartRunner::GoesFirst(const protocol::Assign& terms, int64_t price) const {
  return IsLight(context_, terms.priority, price) ||
         (terms.steady && !terms.priority.all_or_nothing && price <= kPartOutgrowth * terms.price);
}

// That of the parts which this one would have to wait for.
int64_t PartRunner::LoadBefore(const protocol::Assign& terms) const {
  if (!terms.priority.all_or_nothing)
    return LoadIn(terms.window).For(GoesFirst(terms, terms.price));
  const auto rank = [](const protocol::Assign& one) {
    return one.priority.all_or_nothing ? one.price / std::max<int64_t>(one.priority.worth, 1) : 0;
  };
  int64_t load = LoadIn(terms.window).all;
  for (const Part& part : parts_) {
    if (part.job && !part.gone && part.terms.window == terms.window && part.job->spent() == 0 &&
        rank(part.terms) > rank(terms))
      load -= LoadOf(part);
  }
  return load;
}

bool PartRunner::HoldsPeersParts() const {
  return !std::ranges::all_of(parts_, std::bind_front(&PartRunner::IsOwn, this));
}

void PartRunner::MakeUpForPause() { std::ranges::for_each(Jobs(), &Job::MakeUpForPause); }

void PartRunner::DropOwn(const Pending& pending) {
  parts_.remove_if([&](Part& part) {
    if (!IsOwn(part) || part.terms.window != pending.window ||
        part.terms.query != pending.query->name)
      return false;
    Drop(part);
    return by_id_.erase(part.terms.id) > 0;
  });
}

void PartRunner::AbandonAll() {
  for (Part& part : parts_) Drop(part);
  parts_.clear();
  by_id_.clear();
}

}  // namespace needlepoint::stream
