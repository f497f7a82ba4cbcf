#include "stream/questions.h"

#include <algorithm>
#include <set>

namespace needlepoint::stream {
namespace {

// `previous` and old windows also ask switches that are now removed or drained, and may be off.
bool AreMostWitnesses(const Roster& roster, auto&& requests) {
  const auto is_witness = [&](const SwitchRequest* one) {
    return roster.IsWitness(one->switch_index);
  };
  return 2 * std::ranges::count_if(requests, is_witness) > std::ssize(roster.witnesses);
}

Nanos StallOf(const Links& links, const SwitchRequest& request) {
  return links.StallSince(request.switch_index, request.round->window, request.round->opened);
}

}  // namespace

std::span<SwitchRequest* const> Questions::open() const {
  if (std::exchange(closed_, 0) > 0) {
    std::erase_if(open_, [](auto* one) { return one->state == SwitchRequest::State::kClosed; });
  }
  return open_;
}

void Questions::Open(const std::shared_ptr<Round>& round,
                     std::function<void(SwitchRequest&)> on_answer) {
  for (SwitchRequest* old : open()) {
    if (std::ranges::binary_search(round->requests, old->switch_index, {},
                                   &SwitchRequest::switch_index))
      Close(*old);
  }
  const std::span still_open = open();
  std::erase_if(rounds_, [&](const std::shared_ptr<Round>& old) {
    return std::ranges::find(still_open, old.get(), &SwitchRequest::round) == still_open.end();
  });
  if (awaited_ == 0) due_ = context_.AnswerableAt(round->window) + context_.timing.round_trip;
  rounds_.push_back(round);
  round->account = account_;
  round->opened = context_.clock.Awake();
  for (SwitchRequest& request : round->requests) open_.push_back(&request);
  awaited_ += round->requests.size();
  round->on_answer = [this, on_answer = std::move(on_answer)](SwitchRequest& request) {
    heard_[request.switch_index] = true;
    if (const Nanos stall = StallOf(links_, request))
      stalls_.emplace_back(request.switch_index, stall);
    due_ = std::max(due_, context_.clock.Awake() + context_.timing.answer_gap);
    Close(request);
    on_answer(request);
  };
}

void Questions::Close(SwitchRequest& request) {
  request.state = SwitchRequest::State::kClosed;
  ++closed_;
  request.given_up ? void(std::erase(given_up_, &request)) : void(--awaited_);
  request.Recount();
}

// The run still counts as having waited for them.
void Questions::DropAll() {
  for (SwitchRequest* request : open()) {
    request->state = SwitchRequest::State::kClosed;
    request->Recount();
  }
  open_.clear();
  given_up_.clear();
  rounds_.clear();
}

std::vector<uint32_t> Questions::DropStragglers(bool time_is_short) {
  std::vector<SwitchRequest*> dropped;
  std::vector<SwitchRequest*> stragglers;
  const bool is_due = context_.clock.Awake() >= due_;
  bool ends_round = true;
  for (SwitchRequest* request : open()) {
    if (request->given_up) continue;
    const Links::State state = links_.StateOf(request->switch_index);
    // Alerts need the next rounds, so a run does not wait to see one be late again.
    const bool is_late_again = !time_is_short && !heard_[request->switch_index] &&
                               links_.HasBeenLate(request->switch_index) && HasHeardAny();
    ends_round = state == Links::State::kSilent || is_late_again ||
                 (is_due && state != Links::State::kPrompt);
    if (!ends_round) break;
    (state == Links::State::kSilent ? dropped : stragglers).push_back(request);
  }
  // Going on without most switches would waste tuples, so that waits until time is short.
  if (ends_round && (time_is_short || !AreMostWitnesses(context_.roster, stragglers))) {
    dropped.insert(dropped.end(), stragglers.begin(), stragglers.end());
    went_on_ |= !stragglers.empty();
  }
  std::vector<uint32_t> switches;
  for (SwitchRequest* request : dropped) {
    request->given_up = true;
    request->Recount();
    given_up_.push_back(request);
    switches.push_back(request->switch_index);
  }
  awaited_ -= dropped.size();
  return switches;
}

// The node asks for these several times in each step, and most steps change no request.
const Questions::Outstanding& Questions::Survey() const {
  if (!std::exchange(account_->changed, false)) return outstanding_;
  const OpenSums& sums = account_->open;
  const auto tuples = [](int64_t sum) { return static_cast<double>(sum) * OpenSums::kUnit; };
  outstanding_ = {.sent = static_cast<size_t>(sums.sent),
                  .given_up = !given_up_.empty(),
                  .tuples = tuples(sums.tuples),
                  .queued = tuples(sums.queued),
                  .unsent = tuples(sums.unsent)};
  for (const SwitchRequest* request : given_up_) {
    if (links_.StateOf(request->switch_index) == Links::State::kSilent) continue;
    ++outstanding_.stragglers;
    outstanding_.held_up += request->expected;
  }
  return outstanding_;
}

std::optional<uint32_t> Questions::Expected() const {
  for (const SwitchRequest* request : open()) {
    if (links_.StateOf(request->switch_index) != Links::State::kSilent)
      return request->switch_index;
  }
  return std::nullopt;
}

bool Questions::ExpectsFirstAnswers() const {
  return std::ranges::any_of(open(), [&](const SwitchRequest* request) {
    const Links::State state = links_.StateOf(request->switch_index);
    return !heard_[request->switch_index] && state != Links::State::kSilent &&
           (request->first_sent != kNever || state != Links::State::kPrompt);
  });
}

std::vector<uint32_t> Questions::Unheard(bool on_own_word) const {
  std::vector<uint32_t> unheard;
  for (const SwitchRequest* request : open()) {
    const uint32_t index = request->switch_index;
    if ((!heard_[index] || request->given_up) &&
        (links_.IsAtFault(index, request->round->window) ||
         (on_own_word && links_.StateOf(index) >= Links::State::kOverdue)))
      unheard.push_back(index);
  }
  std::ranges::sort(unheard);
  return unheard;
}

std::vector<uint32_t> Questions::Stalled() const {
  std::set<uint32_t> stalled;
  for (const auto& [index, stall] : stalls_) {
    if (stall > links_.Patience()) stalled.insert(index);
  }
  for (const SwitchRequest* request : open()) {
    if (StallOf(links_, *request) > links_.Patience() ||
        links_.IsAtFault(request->switch_index, request->round->window))
      stalled.insert(request->switch_index);
  }
  return {stalled.begin(), stalled.end()};
}

}  // namespace needlepoint::stream
