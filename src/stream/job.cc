#include "stream/job.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr size_t kRowCutFactor = 4;

}  // namespace

Job::Job(const Context& context, Puller& puller, Debt debt, std::unique_ptr<dataflow::QueryRun> run)
    : context_(context),
      puller_(puller),
      debt_(std::move(debt)),
      run_(std::move(run)),
      questions_(context.switches()),
      deadline_(DeadlineFromNow()) {}

// The first target that leaves time for a fair run: prompt delivery, then the two-window promise.
Nanos Job::DeadlineFromNow() const {
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const Nanos prompt = timing.Close(debt_.window) + timing.finish;
  const Nanos promised = timing.Close(debt_.window) + timing.latest_finish;
  if (prompt - now >= timing.fair_run) return prompt;
  const Nanos late = timing.Close(debt_.window) + timing.late_finish;
  if (late - now >= timing.fair_run) return std::min(late, now + timing.finish);
  if (promised - now >= timing.shortest_run) return std::min(promised, now + timing.finish);
  return now + timing.finish;
}

void Job::MakeUpForPause() {
  if (!std::exchange(made_up_, true)) Extend(DeadlineFromNow());
}

int64_t Job::InFlight() const {
  int64_t tuples = 0;
  for (const Question& question : questions_) {
    if (question.Open() && !question.given_up) tuples += question.errand->Cost();
  }
  return tuples;
}

bool Job::BetweenRounds() {
  if (awaited_ == 0) return true;

  std::vector<uint32_t> stragglers;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (!question.Open() || question.given_up) continue;
    if (puller_.Silent(index)) {
      GiveUp(index);
    } else if (IsStraggler(question)) {
      stragglers.push_back(index);
    } else {
      return false;
    }
  }
  // Going on without most switches would waste tuples, so that waits until time is short.
  const bool time_is_short = deadline_ - context_.clock.Trace() < context_.timing.fair_run;
  if (2 * stragglers.size() > questions_.size() && !time_is_short) return false;
  for (const uint32_t index : stragglers) GiveUp(index);
  return true;
}

void Job::GiveUp(uint32_t switch_index) {
  questions_[switch_index].given_up = true;
  --awaited_;
  run_->GiveUp(switch_index);
  wanted_.reset();
}

int64_t Job::Wanted(int64_t budget) {
  if (!wanted_) wanted_ = run_->Wanted(budget);
  return *wanted_;
}

void Job::BeginRound(int64_t grant) {
  const int64_t wanted = wanted_.value_or(0);
  throttled_ |= grant < wanted;
  if (grant == 0) return;
  wanted_.reset();
  context_.wake();
  dataflow::Round round = run_->Next(grant);

  for (uint32_t index = 0; index < std::min(round.asks.size(), questions_.size()); ++index) {
    if (round.asks[index].empty()) continue;
    ++awaited_;
    auto errand = std::make_shared<Errand>(
        Errand{.asks = std::move(round.asks[index]),
               .window = debt_.window,
               .on_answer = [this, index](const auto& sections) { Absorb(index, sections); }});
    puller_.Add(index, errand);
    questions_[index] = {std::move(errand)};
  }
  const bool asked = awaited_ > 0;

  least_useful_ = asked ? 0 : 2 * grant;
  if (!asked && grant >= wanted) wanted_ = 0;
}

void Job::Absorb(uint32_t switch_index, const std::vector<pipeline::Section>& sections) {
  for (const pipeline::Section& section : sections) spent_ += section.Tuples();
  run_->Absorb(switch_index, questions_[switch_index].errand->asks, sections);
  wanted_.reset();
  if (!questions_[switch_index].given_up) --awaited_;
  if (awaited_ == 0) context_.wake();
}

bool Job::ExpectsAnswers() const {
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (questions_[index].Open() && !puller_.Silent(index)) return true;
  }
  return false;
}

bool Job::AwaitsMostSwitches() const {
  const auto asked = std::ranges::count_if(questions_, [](const Question& question) {
    return question.Open() && question.errand->first_sent;
  });
  return 2 * asked > std::ssize(questions_);
}

bool Job::CheckCutOff() {
  const bool was_cut_off = std::exchange(cut_off_, LacksMostSwitches());
  const Timing& timing = context_.timing;
  if (was_cut_off && !cut_off_) {
    Extend(std::min(DeadlineFromNow(), timing.Close(debt_.window) + timing.latest_finish));
  }
  return cut_off_;
}

bool Job::IsStraggler(const Question& question) const {
  const std::optional<Nanos>& sent = question.errand->first_sent;
  return !context_.cluster.unpaced && sent &&
         context_.clock.Awake() - *sent >= context_.timing.straggler_wait;
}

bool Job::LacksMostSwitches() const {
  const auto lacking = std::ranges::count_if(questions_, [&](const Question& question) {
    return question.Open() && (question.given_up || IsStraggler(question));
  });
  if (lacking == 0) return false;
  return !puller_.ReachesMostSwitches() ||
         2 * static_cast<size_t>(lacking) + debt_.plan->drained.size() > questions_.size();
}

Finished Job::Finish(std::shared_ptr<const dataflow::Hints>& hints) {
  const bool unsent = std::ranges::any_of(questions_, [](const Question& question) {
    return question.Open() && !question.given_up && !question.errand->first_sent;
  });
  std::optional<query::Reason> stopped;
  if (awaited_ > 0 || wanted_ != 0) {
    const bool out_of_time = awaited_ > 0 && !unsent && !throttled_;
    stopped = out_of_time ? query::Reason::kDeadline : query::Reason::kThrottled;
  }
  for (size_t max_rows = kMaxRows;; max_rows = std::max<size_t>(max_rows / kRowCutFactor, 1)) {
    dataflow::Outcome outcome = run_->Finish(stopped, max_rows);
    query::Result& result = outcome.result;
    result.query = debt_.query->name;
    result.version = debt_.query->version;
    result.window = debt_.window;
    result.start = debt_.window * context_.timing.window;
    result.labels = debt_.query->labels;
    absl::StatusOr<store::PackedLine> line = store::PackLine(query::FormatResult(result));
    if (!line.ok() && max_rows == 1) {
      // Even one row is too large: say only that nothing is known.
      result = {result.query, result.version, result.window, result.start};
      result.affected = {{.reason = query::Reason::kOverflow}};
      line = store::PackLine(query::FormatResult(result));
      NP_CHECK(line.ok());
    }
    if (!line.ok()) continue;
    hints = std::move(outcome.hints);
    outcome.usage.tuples = spent_;
    if (spdlog::should_log(spdlog::level::debug)) {
      spdlog::debug("{} in window {}: {} rows, {}", result.query, result.window, result.rows.size(),
                    FormatUsage(outcome.usage));
    }
    return {debt_, *std::move(line), std::move(outcome.focus), std::move(outcome.usage)};
  }
}

}  // namespace needlepoint::stream
