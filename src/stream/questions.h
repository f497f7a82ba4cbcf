// What one run has asked of each switch, and which of the answers it waits for.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "stream/credits.h"
#include "stream/links.h"

namespace needlepoint::stream {

// A switch has one open question at most. One that is given up stays open, and is still answered.
class Questions {
 public:
  // Of the open questions.
  struct Outstanding {
    size_t sent = 0;
    bool first_answers = false;  // A switch that was asked has told the run nothing yet.
    Nanos since = kNever;        // When the first was sent.
    bool given_up = false;       // Some are, and the rest leaves those out.
    int64_t stragglers = 0;      // Those of them that may yet be answered,
    double held_up = 0;          // and the tuples that are expected of those.
    double tuples = 0;           // That are expected.
    double queued = 0;           // Of those, like the next.
    double unsent = 0;
  };

  Questions(const Context& context, const Links& links, size_t switches)
      : context_(context), links_(links), questions_(switches) {}

  size_t size() const { return questions_.size(); }
  size_t awaited() const { return awaited_; }  // Open, and not given up.
  bool went_on() const { return went_on_; }    // Without a switch that was only late.
  const std::shared_ptr<Account>& account() const { return account_; }
  // Null unless the question is open.
  const SwitchRequest* RequestOf(uint32_t switch_index) const {
    return questions_[switch_index].request.get();
  }

  void Open(uint32_t switch_index, std::shared_ptr<SwitchRequest> request);
  std::shared_ptr<SwitchRequest> Close(uint32_t switch_index);  // It is answered.
  void DropAll();

  // Gives up on silent switches, and on late ones if that ends the round. Returns them.
  std::vector<uint32_t> DropStragglers(bool time_is_short);

  const Outstanding& Survey() const;
  // A switch has yet to answer that is not known to be silent.
  bool ExpectsAnswers() const;
  // One of those has been asked, and has told this run nothing yet, so the result would name it.
  bool ExpectsFirstAnswers() const;
  bool AwaitsMostSwitches() const;
  bool LacksMostSwitches() const;
  bool HasHeardAny() const { return std::ranges::any_of(questions_, &Question::heard); }

  // This node has lost the switches, so their silence says nothing about them.
  void Excuse() { excused_ = true; }
  bool IsExcused(uint32_t switch_index) const;
  // Switches that were asked in vain.
  std::vector<uint32_t> Unheard() const;

 private:
  struct Question {
    std::shared_ptr<SwitchRequest> request;  // The latest, until it is answered.
    bool given_up = false;
    bool heard = false;  // The switch has answered an earlier one.
  };

  bool Expects(uint32_t switch_index) const;
  bool HoldsForMost(absl::FunctionRef<bool(const Question&)> test) const;

  const Context& context_;
  const Links& links_;
  std::vector<Question> questions_;  // By switch.
  size_t awaited_ = 0;
  const std::shared_ptr<Account> account_ = std::make_shared<Account>();
  mutable Outstanding outstanding_;  // Out of date if the account has changed.
  Nanos due_ = 0;  // In awake time. Until then, the round waits even for late switches.
  bool went_on_ = false;
  bool excused_ = false;
};

}  // namespace needlepoint::stream
