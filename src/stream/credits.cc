#include "stream/credits.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace needlepoint::stream {
namespace {

// Most answers do not need the credit that is spare, so each may count on a part this large.
constexpr int64_t kMostSharersOfSpare = 4;

}  // namespace

class Credits::Division {
 public:
  explicit Division(const Terms& terms) : terms_(terms), places_(terms.switches) {}

  // Sets room aside for the requests in the round's line, as far as it goes.
  void Fund(Round& round) {
    Account& account = *round.account;
    if (round.sweep > terms_.sweep) {
      for (const SwitchRequest* request : round.line) {
        if (Room(account) <= 0) return;
        if (request->state == kWaiting && terms_.most(request->switch_index) > 0)
          taken_ += std::min(RoundUp(request->expected) + 1, Room(account));
      }
      return;
    }
    for (; !round.line.empty(); round.line.pop_front()) {
      SwitchRequest& request = *round.line.front();
      const int64_t most = request.state == kWaiting ? terms_.most(request.switch_index) : 0;
      if (most > 0 && !Fund(request, static_cast<double>(most))) {
        account.waited = true;
        taken_ += std::max<int64_t>(Room(account), 0);  // Or smaller ones could pass it.
        return;
      }
      request.in_line = false;
    }
  }

  std::vector<Draft> Finish() && {
    std::vector<Draft> drafts;
    drafts.reserve(pulls_.size());
    double expected = 1;
    for (const Funded& pull : pulls_) expected += pull.expected;
    for (Funded& pull : pulls_) {
      if (&pull == LastPull(pull.draft.switch_index, pull.waits_for_close)) AddOthers(pull);
      Stretch(pull, expected);
      drafts.push_back(std::move(pull.draft));
    }
    return drafts;
  }

 private:
  static constexpr auto kWaiting = SwitchRequest::State::kWaiting;

  struct Funded {
    Draft draft;
    bool waits_for_close = false;
    double expected = 0;
  };

  static int64_t RoundUp(double tuples) { return static_cast<int64_t>(std::ceil(tuples)); }

  int64_t Room(const Account& account) const {
    return terms_.available - std::max<int64_t>(account.leave_free, 0) - taken_;
  }

  bool WaitsForClose(const SwitchRequest& request) const {
    return request.round->window >= terms_.open;
  }

  Funded* LastPull(uint32_t switch_index, bool waits_for_close) {
    const uint32_t place = places_[switch_index][waits_for_close ? 1 : 0];
    return place > 0 ? &pulls_[place - 1] : nullptr;
  }

  bool Fund(SwitchRequest& request, double most) {
    const uint32_t index = request.switch_index;
    const bool waits = WaitsForClose(request);
    Funded* pull = LastPull(index, waits);
    const bool is_new = pull == nullptr || pull->expected + request.expected > most;
    const double before = is_new ? 0 : pull->expected;
    const int64_t room = Room(*request.round->account) - (is_new ? 1 : 0);
    double after = std::min(before + request.expected, most);
    if (RoundUp(after) - RoundUp(before) > room) {
      if (room < terms_.least_piece) return false;
      after = static_cast<double>(RoundUp(before) + room);
    }
    taken_ += RoundUp(after) - RoundUp(before) + (is_new ? 1 : 0);
    if (is_new) {
      pull = &pulls_.emplace_back(Funded{{index}, waits});
      pull->draft.turns.reserve(terms_.requests_of(index).size());
      places_[index][waits ? 1 : 0] = pulls_.size();
    }
    pull->expected = after;
    pull->draft.turns.push_back({&request, RoundUp(after)});
    return true;
  }

  // Without credit of their own, they still end if they get silence, and else their size is told.
  void AddOthers(Funded& pull) const {
    std::vector<Draft::Turn>& turns = pull.draft.turns;
    const size_t funded = turns.size();
    for (const auto& request : terms_.requests_of(pull.draft.switch_index)) {
      if (request->in_line && request->state == kWaiting &&
          WaitsForClose(*request) == pull.waits_for_close) {
        turns.push_back({request.get()});
      }
    }
    if (turns.size() == funded) return;
    std::ranges::stable_sort(turns, {},
                             [](auto& turn) { return turn.request->round->account->rank; });
  }

  // A turn may use what earlier ones leave of their credit, and a part of the room that nobody was
  // given: an even one, or one in proportion to its pull, as large answers vary most. One whose
  // account is short of room gets that much less.
  void Stretch(Funded& pull, double all_expected) const {
    int64_t most = 0;
    int64_t funded = 0;
    const int64_t cut = std::ranges::count_if(
        pull.draft.turns, [](const auto& turn) { return turn.request->round->may_cut; });
    for (auto& [request, credit] : pull.draft.turns) {
      const int64_t room = Room(*request->round->account);
      const int64_t pulls = std::ssize(pulls_);
      const int64_t spare = std::clamp<int64_t>(
          terms_.available - request->round->account->leave_from_surprises - taken_, 0,
          std::max<int64_t>(room, 0));
      const auto by_size =
          static_cast<int64_t>(static_cast<double>(spare) * pull.expected / all_expected);
      const int64_t more =
          room > 0 ? std::max(spare / pulls, by_size) / 2 : (room - pulls + 1) / pulls;
      // Or it could take all that is meant for the requests after it.
      if (request->round->may_cut && request->ticket == 0)
        request->CutDown(RoundUp(request->AtLeastALook(2 * request->expected)) +
                         std::max<int64_t>(more, 0) / std::min(cut, kMostSharersOfSpare));
      most = std::min(most + request->Cost(), terms_.most(pull.draft.switch_index));
      funded = std::max(funded, credit);
      credit = std::max(credit, std::min(funded + more, most));
    }
    std::erase_if(pull.draft.turns,
                  [](const auto& turn) { return turn.credit == 0 && turn.request->ticket != 0; });
  }

  const Terms& terms_;
  int64_t taken_ = 0;
  std::vector<Funded> pulls_;
  // By switch, and by whether it waits for the close: one past the place of the last pull, or 0.
  std::vector<std::array<uint32_t, 2>> places_;
};

void Credits::LineUp(SwitchRequest& request) {
  if (std::exchange(request.in_line, true)) return;
  Round& round = *request.round;
  if (round.line.empty()) rounds_.push_back(round.shared_from_this());
  round.line.push_back(&request);
}

std::vector<Draft> Credits::Divide(const Terms& terms) {
  if (rounds_.empty()) return {};
  std::ranges::stable_sort(rounds_, {}, [](const auto& round) { return round->account->rank; });
  Division division(terms);
  for (const std::shared_ptr<Round>& round : rounds_) division.Fund(*round);
  std::erase_if(rounds_, [](const auto& round) { return round->line.empty(); });
  return std::move(division).Finish();
}

}  // namespace needlepoint::stream
