#include "api/output.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "api/alertmanager.h"
#include "api/limits.h"
#include "api/postgres_event_sink.h"
#include "api/postgres_sink.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

using delivery::Position;
using delivery::Subscription;

constexpr Nanos kFirstRetry = 250 * kMillisecond;
constexpr int kMaxRetryDoublings = 7;
constexpr Nanos kRefreshGap = 30 * kSecond;
constexpr Nanos kFailedRefreshGap = 2 * kSecond;
constexpr Nanos kHarmlessFailure = 5 * kSecond;  // As when a receiver restarts.
constexpr Nanos kLossShown = 300 * kSecond;      // Nothing mends one, so it is shown for a time.

std::string Failing(const Sink& sink) { return sink.Name().append(delivery::kIsFailing); }

constexpr const char* kHasGap = " has a gap: ";
constexpr const char* kRefusedEvent = " refused an event, which was skipped";

// A stored problem tells of a failure, of a loss, or of both in that order.
std::string LossIn(const std::string& problem, const Sink& sink) {
  const size_t at =
      std::min(problem.find(sink.Name() + kHasGap), problem.find(sink.Name() + kRefusedEvent));
  return at == std::string::npos ? "" : problem.substr(at);
}

}  // namespace

// URLs often hold secrets, so messages leave them out.
absl::StatusOr<std::unique_ptr<Output>> Output::Create(net::asio::io_context& io,
                                                       planner::PlannerNode& node,
                                                       const delivery::Destination& to) {
  using enum delivery::Destination::Kind;
  std::unique_ptr<Sink> sink;
  if (to.kind == kPostgres) {
    sink = std::make_unique<PostgresSink>(io, node.context(), to.url);
  } else if (to.kind == kPostgresEvents) {
    sink = std::make_unique<PostgresEventSink>(io, to.url);
  } else if (const std::optional<WebhookUrl> url = ParseWebhookUrl(to.url); !url) {
    return BadInput("each webhook or Alertmanager must be an http:// or https:// URL");
  } else if (to.kind == kAlertmanager) {
    sink = std::make_unique<Alertmanager>(io, node.context(), *url);
  } else {
    sink = std::make_unique<Webhook>(io, *url, to.kind == kBatchWebhook);
  }
  return std::make_unique<Output>(io, node, to, std::move(sink));
}

Output::Output(net::asio::io_context& io, planner::PlannerNode& node,
               const delivery::Destination& to, std::unique_ptr<Sink> sink)
    : node_(node),
      feed_(to.log().HoldsEvents() ? node.events() : node.results()),
      sink_(std::move(sink)),
      cursor_(node.context(), to,
              [this] {
                if (std::exchange(awaits_cursor_, false)) Pump();
              }),
      timer_(io) {}

void Output::Start() {
  if (!node_.LeadsAlerts() && net::SteadyNow() < next_load_) return Restart();
  next_load_ = net::SteadyNow() + control::kBeat;
  if (!node_.LeadsAlerts()) {
    failing_since_ = loss_shown_until_ = kNever;
    return cursor_.LoadProblem([this] { Restart(); });
  }
  cursor_.Load(Failing(*sink_), [this](absl::StatusOr<std::optional<Position>> position) {
    if (!position.ok() || !node_.leadership().Leading()) return Restart();
    refused_ = delivery::RefusedEvents(cursor_.notes().refused);
    sink_->Recall(cursor_.notes().memory);
    if (cursor_.overtaken())
      NoteLoss(std::string(kRefusedEvent) + ": a planner of an earlier release has led since");
    // A new output starts with what the store holds, and not with months of history.
    Subscribe({.position = *position, .older = *position ? &node_.borrower() : nullptr});
  });
}

void Output::Subscribe(Subscription::Options options) {
  options.from = 0;
  options.from_oldest = true;
  options.skips_damaged = true;
  options.on_gap = [this](const absl::Status& gap) {
    NoteLoss(kHasGap + std::string(gap.message()));
  };
  options.expand = Subscription::Expand::kBundles;
  const auto opened = [this, options](absl::StatusOr<std::shared_ptr<Subscription>> subscription) {
    if (!subscription.ok()) {
      NoteTry(subscription.status(), net::SteadyNow());
      return Restart(control::kBeat);
    }
    saved_ = (*subscription)->position();
    if (!options.position) cursor_.Advance(saved_, 0);
    if (options.older == nullptr)
      return Subscribe({.position = saved_, .older = &node_.borrower()});
    subscription_ = *std::move(subscription);
    Refresh(/*is_first=*/true);
  };
  Subscription::Open(feed_, options, opened);
}

void Output::Pump() {
  if (!node_.leadership().Leading() || cursor_.lost()) return Restart();
  if (const std::optional<Position> lost = sink_->TakeRewind()) return Rewind(*lost);
  const Nanos now = net::SteadyNow();
  ChooseLines();
  if (sink_->IsMisledByRepeats() && !node_.leadership().SurelyLeading()) {
    if (sink_->HasReposts()) next_refresh_ = 0;
    sink_->DropReposts();
    return After(control::kRetryDelay, &Output::Pump);
  }
  if (pending_.empty() && !is_retry_) {
    if (sink_->HasReposts()) return Repost();
    return now < next_refresh_ ? ReadPage() : Refresh(/*is_first=*/false);
  }
  awaits_cursor_ = cursor_.unsaved() + kMaxBatchEvents > kMaxUnsavedEvents;
  if (awaits_cursor_) return;
  sending_since_ = now;
  if (sink_->MayHang()) After(kHarmlessFailure, &Output::NoteHang);
  sink_->Send(chosen_.empty() ? pending_ : chosen_,
              [this, now](const Sink::Outcome& outcome) { Sent(outcome, now); });
}

// A discard may have lowered the cursor's windows since.
void Output::Rewind(const Position& to) {
  saved_ = delivery::BeforeBoth(to, saved_);
  spdlog::warn("{} has lost rows that it took, so it gets those from window {} on again",
               sink_->Name(), saved_.Oldest());
  cursor_.SetMemory(sink_->Memory());
  cursor_.Advance(saved_, 0);
  subscription_.reset();
  pending_.clear();
  Subscribe({.position = saved_, .older = &node_.borrower()});
}

void Output::ChooseLines() {
  chosen_.clear();
  const std::string* again =
      refused_.Next(pending_.empty() ? std::string_view() : pending_[0].line());
  is_retry_ = again != nullptr;
  if (is_retry_) {
    chosen_.push_back({std::make_shared<delivery::Record>(delivery::Record{.lines = {*again}})});
  } else if (!refused_.kept().empty()) {
    for (const delivery::Delivery& next : pending_) {
      if (chosen_.size() == sink_->MostLines() ||
          (!chosen_.empty() && refused_.HasAlertOf(next.line())))
        break;
      chosen_.push_back(next);
    }
  }
}

void Output::ReadPage() {
  refused_.BeginTurn();
  const Position& at = subscription_->position();
  if (at.Oldest() > saved_.Oldest() || at.EndsPassOf(saved_)) cursor_.Advance(saved_ = at, 0);
  subscription_->Next([this](absl::StatusOr<Subscription::Page> page) {
    if (!page.ok()) {
      cannot_read_ = true;
      NoteTry(page.status(), net::SteadyNow());
      return Restart(control::kBeat);
    }
    // An empty page can come before the one that fails.
    if (cannot_read_ && (!page->empty() || subscription_->position().Oldest() > saved_.Oldest())) {
      cannot_read_ = false;
      NoteTry(absl::OkStatus(), net::SteadyNow());
    }
    pending_.assign(std::make_move_iterator(page->begin()), std::make_move_iterator(page->end()));
    Pump();
  });
}

// Its failure holds up no line.
void Output::Refresh(bool is_first) {
  refused_.BeginRound();
  refresh_began_ = net::SteadyNow();
  is_first_refresh_ = is_first;
  sink_->Refresh(is_first, [this](const absl::Status& failure) {
    sink_->HasReposts() ? Pump() : EndRefresh(failure);
  });
}

// Reposts and pages of the log take turns, so that neither holds up the other.
void Output::Repost() {
  if (std::exchange(reposted_last_, false) && subscription_->IsBehind()) return ReadPage();
  reposted_last_ = true;
  sink_->Repost(
      [this](const absl::Status& failure) { sink_->HasReposts() ? Pump() : EndRefresh(failure); });
}

void Output::EndRefresh(const absl::Status& failure) {
  next_refresh_ = net::SteadyNow() + (failure.ok() ? kRefreshGap : kFailedRefreshGap);
  reposted_last_ = false;
  cursor_.SetMemory(sink_->Memory());
  // The log has yet to be tried again, and so has what failed under the last leader.
  const bool failed_before =
      cannot_read_ || (is_first_refresh_ && problem().starts_with(Failing(*sink_)));
  if (!failure.ok() || !failed_before) NoteTry(failure, refresh_began_);
  ReadPage();
}

void Output::Finish(const Sink::Outcome& outcome, Nanos began) {
  const std::string why(outcome.failure.message());
  size_t given_up = 0;
  for (size_t i = 0; i < outcome.finished; ++i) {
    const delivery::Delivery& sent = (is_retry_ ? chosen_ : pending_)[i];
    given_up += outcome.failure.ok()
                    ? refused_.NoteTaken(sent.line())
                    : refused_.NoteRefused(sent.line(), net::WallNow(), sent.record->revision,
                                           sent.record->window);
  }
  cursor_.SetRefused(refused_.kept());
  cursor_.SetMemory(sink_->Memory());
  if (!outcome.failure.ok()) refusal_ = ": " + why;
  if (!is_retry_ || outcome.failure.ok()) failures_ = 0;
  if (!is_retry_) {
    saved_ = std::move(pending_[outcome.finished - 1].after);
    pending_.erase(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(outcome.finished));
    cursor_.Advance(saved_, outcome.finished);
    if (!outcome.failure.ok()) next_refresh_ = std::min(next_refresh_, began + kFailedRefreshGap);
  }
  NoteTry(absl::OkStatus(), began);
  if (given_up > 0) NoteLoss(kRefusedEvent + refusal_);
}

void Output::Sent(const Sink::Outcome& outcome, Nanos began) {
  sending_since_ = kNever;
  Nanos pause = outcome.pause;
  const bool must_wait = outcome.finished > 0 && !outcome.failure.ok() && !is_retry_ &&
                         !refused_.CanKeep(pending_[0].line());
  // A pause for each of many bad events would hold up the good ones.
  const bool hurries = outcome.blames_line && !refused_.kept().empty() && !must_wait;
  if (outcome.finished > 0 && !must_wait) {
    Finish(outcome, began);
  } else if (!outcome.failure.ok() && !hurries) {
    if (must_wait) {
      refused_.BeginRound();
      refused_.BeginTurn();
    }
    refused_.NoteFailure();
    NoteTry(outcome.failure, began - pause);  // It will last as long as the sink asks.
    pause = std::max(pause, kFirstRetry << std::min(failures_++, kMaxRetryDoublings));
  }
  pause > 0 ? After(pause, &Output::Pump) : Pump();
}

void Output::NoteTry(const absl::Status& failure, Nanos began) {
  const Nanos now = net::SteadyNow();
  failing_since_ = failure.ok() ? kNever : std::min(failing_since_, began);
  const std::string loss = LossIn(problem(), *sink_);
  if (failure.ok()) {
    loss_shown_until_ = std::min(loss_shown_until_, now + kLossShown);
    std::vector<std::string> sentences;
    if (const size_t kept = refused_.kept().size(); kept > 0) {
      sentences.push_back(
          fmt::format("{}: it has refused {}, which will be posted again{}.", Failing(*sink_),
                      kept == 1 ? "an event" : fmt::format("{} events", kept), refusal_));
    }
    if (now < loss_shown_until_ && !loss.empty()) sentences.push_back(loss);
    return cursor_.SetProblem(absl::StrJoin(sentences, " "));
  }
  const std::string why(failure.message());
  spdlog::warn("{} failed ({}); will retry", sink_->Name(), why);
  if (now - failing_since_ < kHarmlessFailure) return;
  cursor_.SetProblem(
      fmt::format("{}: {}.{}{}", Failing(*sink_), why, loss.empty() ? "" : " ", loss));
  loss_shown_until_ = kNever;
}

void Output::NoteHang() {
  if (net::SteadyNow() - kHarmlessFailure < sending_since_) return;
  NoteTry(absl::DeadlineExceededError(
              fmt::format("a write has taken over {} s", kHarmlessFailure / kSecond)),
          sending_since_);
}

void Output::NoteLoss(const std::string& what) {
  std::string failure = problem().substr(0, problem().size() - LossIn(problem(), *sink_).size());
  if (!failure.empty() && !failure.ends_with(' ')) failure += ' ';
  cursor_.SetProblem(fmt::format("{}{}{}.", failure, sink_->Name(), what));
  spdlog::error("{}{}.", sink_->Name(), what);
  loss_shown_until_ = kNever;
}

void Output::After(Nanos wait, void (Output::*then)()) {
  timer_.expires_after(std::chrono::nanoseconds(wait));
  timer_.async_wait([this, then](net::ErrorCode cancelled) {
    if (!cancelled) (this->*then)();
  });
}

void Output::Restart(Nanos wait) {
  subscription_.reset();
  sink_->DropReposts();
  pending_.clear();
  After(wait, &Output::Start);
}

std::vector<std::string> ProblemsOf(const Outputs& outputs) {
  std::vector<std::string> problems;
  for (const auto& output : outputs) {
    if (!output->problem().empty()) problems.push_back(output->problem());
  }
  return problems;
}

}  // namespace needlepoint::api
