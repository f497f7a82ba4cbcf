#include "stream/questions.h"

namespace needlepoint::stream {

void Questions::Open(uint32_t switch_index, std::shared_ptr<SwitchRequest> request) {
  if (awaited_ == 0) due_ = context_.AnswerableAt(request->window) + context_.timing.round_trip;
  questions_[switch_index].request = std::move(request);
  questions_[switch_index].given_up = false;
  ++awaited_;
  account_->changed = true;
}

std::shared_ptr<SwitchRequest> Questions::Close(uint32_t switch_index) {
  Question& question = questions_[switch_index];
  question.heard = true;
  if (!question.given_up) --awaited_;
  due_ = std::max(due_, context_.clock.Awake() + context_.timing.answer_gap);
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
  const bool is_due = context_.clock.Awake() >= due_;
  bool ends_round = true;
  for (uint32_t index = 0; index < questions_.size() && ends_round; ++index) {
    const Question& question = questions_[index];
    if (!question.request || question.given_up) continue;
    const Links::State state = links_.StateOf(index);
    if (state == Links::State::kSilent) {
      dropped.push_back(index);
    } else if (is_due && state != Links::State::kPrompt) {
      stragglers.push_back(index);
    } else {
      ends_round = false;
    }
  }
  // Going on without most switches would waste tuples, so that waits until time is short.
  const auto straggles = [&](uint32_t index) {
    return std::ranges::binary_search(stragglers, index);
  };
  if (ends_round && (time_is_short || !context_.roster.HoldsForMost(straggles))) {
    dropped.insert(dropped.end(), stragglers.begin(), stragglers.end());
    went_on_ |= !stragglers.empty();
  }
  for (const uint32_t index : dropped) questions_[index].given_up = true;
  awaited_ -= dropped.size();
  account_->changed |= !dropped.empty();
  return dropped;
}

// The node asks for these several times in each step, and most steps change no request.
const Questions::Outstanding& Questions::Survey() const {
  if (!std::exchange(account_->changed, false)) return outstanding_;
  outstanding_ = {};
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const auto& [request, given_up, heard] = questions_[index];
    if (!request) continue;
    outstanding_.first_answers |= !heard && (request->first_sent || given_up);
    outstanding_.sent += request->first_sent ? 1 : 0;
    outstanding_.given_up |= given_up;
    outstanding_.since = std::min(outstanding_.since, request->first_sent.value_or(kNever));
    if (given_up && Expects(index)) {
      ++outstanding_.stragglers;
      outstanding_.held_up += request->expected;
    }
    if (given_up) continue;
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

bool Questions::LacksMostSwitches() const {
  const Nanos long_ago = context_.clock.Awake() - links_.Patience();
  const auto lacks = [&](const Question& question) {
    return question.request && question.request->first_sent.value_or(kNever) <= long_ago;
  };
  if (links_.ReachesSwitches()) return Survey().since <= long_ago && HoldsForMost(lacks);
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
