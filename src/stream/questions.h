// What one run has asked of each switch, and which of the answers it waits for.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "stream/links.h"
#include "stream/round.h"

namespace needlepoint::stream {

// A switch has one open question at most. One that is given up stays open, and is still answered.
// Only the open ones are ever looked at, so a run that waits for one switch costs little.
class Questions {
 public:
  // Of the open questions.
  struct Outstanding {
    size_t sent = 0;
    bool given_up = false;   // Some are, and the rest leaves those out.
    int64_t stragglers = 0;  // Those of them that may yet be answered,
    double held_up = 0;      // and the tuples that are expected of those.
    double tuples = 0;       // That are expected.
    double queued = 0;       // Of those, like the next.
    double unsent = 0;
  };

  Questions(const Context& context, const Links& links, size_t switches)
      : context_(context), links_(links), heard_(switches) {}
  ~Questions() { DropAll(); }
  Questions(const Questions&) = delete;
  Questions& operator=(const Questions&) = delete;

  size_t size() const { return heard_.size(); }
  size_t awaited() const { return awaited_; }  // Open, and not given up.
  bool went_on() const { return went_on_; }    // Without a switch that was only late.
  const std::shared_ptr<Account>& account() const { return account_; }
  std::span<SwitchRequest* const> open() const;

  // Gives the round its account. `on_answer` gets each request that is answered, and must not drop
  // any other.
  void Open(const std::shared_ptr<Round>& round, std::function<void(SwitchRequest&)> on_answer);
  void DropAll();

  // Gives up on silent switches, and on late ones if that ends the round. Returns them.
  std::vector<uint32_t> DropStragglers(bool time_is_short);

  const Outstanding& Survey() const;
  // A switch that has yet to answer, and is not known to be silent.
  std::optional<uint32_t> Expected() const;
  // One of those has been asked, and has told this run nothing yet, so nothing has an upper bound.
  bool ExpectsFirstAnswers() const;
  bool HasHeardAny() const { return std::ranges::count(heard_, true) > 0; }

  // The switches that have left it without an answer by their own fault, in ascending order. With
  // `on_own_word`, all that are overdue here, whatever other nodes find.
  std::vector<uint32_t> Unheard(bool on_own_word = false) const;
  // Those that have cost it time by their own fault, though they may have answered since.
  std::vector<uint32_t> Stalled() const;

 private:
  void Close(SwitchRequest& request);

  const Context& context_;
  const Links& links_;
  std::vector<bool> heard_;                         // By switch: it has answered a question.
  std::vector<std::pair<uint32_t, Nanos>> stalls_;  // That have held up answered questions.
  std::vector<std::shared_ptr<Round>> rounds_;
  mutable std::vector<SwitchRequest*> open_;  // With so many closed ones:
  mutable size_t closed_ = 0;
  std::vector<SwitchRequest*> given_up_;  // Of the open ones.
  size_t awaited_ = 0;
  const std::shared_ptr<Account> account_ = std::make_shared<Account>();
  mutable Outstanding outstanding_;  // Out of date if the account has changed.
  Nanos due_ = 0;  // In awake time. Until then, the round waits even for late switches.
  bool went_on_ = false;
};

}  // namespace needlepoint::stream
