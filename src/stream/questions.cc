#include "stream/questions.h"

namespace needlepoint::stream {

void Questions::Open(uint32_t switch_index, std::shared_ptr<SwitchRequest> request) {
  questions_[switch_index].request = std::move(request);
  questions_[switch_index].given_up = false;
  ++awaited_;
  account_->changed = true;
}

std::shared_ptr<SwitchRequest> Questions::Close(uint32_t switch_index) {
  Question& question = questions_[switch_index];
  question.heard = true;
  if (!question.given_up) --awaited_;
  account_->changed = true;
  return std::move(question.request);
}

void Questions::DropAll() {
  for (Question& question : questions_) question.request.reset();
  account_->changed = true;
}

std::vector<uint32_t> Questions::DropStragglers(bool time_is_short) {
  std::vector<uint32_t> dropped;
  std::vector<uint32_t> stragglers;
  bool ends_round = true;
  for (uint32_t index = 0; index < questions_.size() && ends_round; ++index) {
    const Question& question = questions_[index];
    if (!question.request || question.given_up) continue;
    if (links_.StateOf(index) == Links::State::kSilent) {
      dropped.push_back(index);
    } else if (IsStraggler(question) || (question.request->Waits() && links_.IsStuck(index))) {
      stragglers.push_back(index);
    } else {
      ends_round = false;
    }
  }
  // Going on without most switches would waste tuples, so that waits until time is short.
  const auto straggles = [&](uint32_t index) {
    return std::ranges::binary_search(stragglers, index);
  };
  if (ends_round && (time_is_short || !context_.roster.HoldsForMost(straggles)))
    dropped.insert(dropped.end(), stragglers.begin(), stragglers.end());
  for (const uint32_t index : dropped) questions_[index].given_up = true;
  awaited_ -= dropped.size();
  account_->changed |= !dropped.empty();
  return dropped;
}

// The node asks for these several times in each step, and most steps change no request.
const Questions::Outstanding& Questions::Survey() const {
  if (!std::exchange(account_->changed, false)) return outstanding_;
  outstanding_ = {};
  for (const auto& [request, given_up, heard] : questions_) {
    if (!request) continue;
    outstanding_.first_answers |= !heard && (request->first_sent || given_up);
    outstanding_.sent += request->first_sent ? 1 : 0;
    outstanding_.given_up |= given_up;
    if (given_up) continue;
    outstanding_.since = std::min(outstanding_.since, request->first_sent.value_or(kNever));
    outstanding_.tuples += request->expected;
    if (request->ticket != 0) outstanding_.queued += request->expected;
    if (request->Waits()) outstanding_.unsent += request->expected;
  }
  return outstanding_;
}

bool Questions::Expects(uint32_t switch_index) const {
  return questions_[switch_index].request && links_.StateOf(switch_index) != Links::State::kSilent;
}

bool Questions::ExpectsAnswers() const {
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (Expects(index)) return true;
  }
  return false;
}

// However late the run asked or ends, a switch is to blame only if it has stopped answering.
bool Questions::IsExcused(uint32_t switch_index) const {
  return questions_[switch_index].request &&
         (excused_ || links_.StateOf(switch_index) < Links::State::kOverdue);
}

bool Questions::ExpectsFirstAnswers() const {
  if (!Survey().first_answers) return false;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (!question.heard && Expects(index) && (question.request->first_sent || question.given_up))
      return true;
  }
  return false;
}

// `previous` and old windows also ask switches that are now removed or drained, and may be off.
bool Questions::HoldsForMost(absl::FunctionRef<bool(const Question&)> test) const {
  return context_.roster.HoldsForMost(
      [&](uint32_t index) { return index < questions_.size() && test(questions_[index]); });
}

bool Questions::AwaitsMostSwitches() const {
  if (2 * Survey().sent <= context_.roster.witnesses.size()) return false;
  return HoldsForMost(
      [](const Question& question) { return question.request && question.request->first_sent; });
}

bool Questions::IsStraggler(const Question& question) const {
  const std::optional<Nanos>& sent = question.request->first_sent;
  return sent && context_.clock.Awake() - *sent >= links_.Patience();
}

bool Questions::LacksMostSwitches() const {
  const auto lacks = [&](const Question& question) {
    return question.request && (question.given_up || IsStraggler(question));
  };
  if (links_.ReachesSwitches()) {
    const Nanos long_ago = context_.clock.Awake() - context_.timing.straggler_wait;
    return (Survey().given_up || Survey().since <= long_ago) && HoldsForMost(lacks);
  }
  // However lately this run has asked, it would blame a switch that owes another run an answer.
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (lacks(question) || (question.request && links_.StateOf(index) >= Links::State::kOverdue))
      return true;
  }
  return false;
}

std::vector<uint32_t> Questions::Unheard() const {
  std::vector<uint32_t> unheard;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (question.request && !IsExcused(index) && (!question.heard || question.given_up))
      unheard.push_back(index);
  }
  return unheard;
}

}  // namespace needlepoint::stream
