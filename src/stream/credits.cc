#include "stream/credits.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

namespace needlepoint::stream {
namespace {

// Most answers do not need the credit that is spare, so each may count on a part this large.
constexpr int64_t kMostSharersOfSpare = 4;

}  // namespace

int64_t SwitchRequest::Cost() const {
  int64_t cost = 0;
  for (const program::Ask& ask : asks) cost += int64_t{ask.limit} + spare + 1;
  return cost;
}

void SwitchRequest::CutDown(int64_t cost) {
  if (Cost() > cost) spare = 0;
  if (Cost() <= cost) return;
  asks.resize(std::min<int64_t>(std::ssize(asks), cost));
  for (program::Ask& ask : asks)
    ask.limit = std::min<int64_t>(ask.limit, cost / std::ssize(asks) - 1);
  expected = std::min(expected, static_cast<double>(Cost()));
}

double SwitchRequest::AtLeastALook(double tuples) const {
  constexpr double kLeastForAnAsk = 8;
  return std::max(tuples, kLeastForAnAsk * static_cast<double>(asks.size()));
}

class Credits::Division {
 public:
  explicit Division(const Terms& terms) : terms_(terms) {}

  // Sets room aside for the line's requests, as far as it goes.
  void Fund(Line& line) {
    std::vector<std::weak_ptr<SwitchRequest>> early;
    for (; !line.requests.empty(); line.requests.pop_front()) {
      const auto request = line.requests.front().lock();
      if (!request) continue;
      if (!request->Waits() || terms_.most(request->switch_index) == 0) {
        request->in_line = false;
      } else if (request->sweep > terms_.sweep) {
        if (Room(*line.account) <= 0) break;
        taken_ += std::min(RoundUp(request->expected) + 1, Room(*line.account));
        early.push_back(request);
      } else if (!Fund(request)) {
        line.account->waited = true;
        taken_ += std::max<int64_t>(Room(*line.account), 0);  // Or smaller ones could pass it.
        break;
      }
    }
    line.requests.insert(line.requests.end(), early.begin(), early.end());
  }

  std::vector<Draft> Finish() && {
    std::vector<Draft> drafts;
    drafts.reserve(pulls_.size());
    for (const auto& [key, place] : places_) AddOthers(pulls_[place]);
    for (Funded& pull : pulls_) {
      Stretch(pull);
      drafts.push_back(std::move(pull.draft));
    }
    return drafts;
  }

 private:
  struct Funded {
    Draft draft;
    bool waits_for_close = false;
    double expected = 0;
  };

  static int64_t RoundUp(double tuples) { return static_cast<int64_t>(std::ceil(tuples)); }

  int64_t Room(const Account& account) const {
    return terms_.available - std::max<int64_t>(account.leave_free, 0) - taken_;
  }

  bool WaitsForClose(const SwitchRequest& request) const { return request.window >= terms_.open; }

  bool Fund(const std::shared_ptr<SwitchRequest>& request) {
    const std::pair key(request->switch_index, WaitsForClose(*request));
    const auto place = places_.find(key);
    const auto most = static_cast<double>(terms_.most(key.first));
    const bool is_new =
        place == places_.end() || pulls_[place->second].expected + request->expected > most;
    const double before = is_new ? 0 : pulls_[place->second].expected;
    const int64_t room = Room(*request->account) - (is_new ? 1 : 0);
    double after = std::min(before + request->expected, most);
    if (RoundUp(after) - RoundUp(before) > room) {
      if (room < terms_.least_piece) return false;
      after = static_cast<double>(RoundUp(before) + room);
    }
    taken_ += RoundUp(after) - RoundUp(before) + (is_new ? 1 : 0);
    Funded& pull =
        is_new ? pulls_.emplace_back(Funded{{key.first}, key.second}) : pulls_[place->second];
    if (is_new) places_[key] = pulls_.size() - 1;
    pull.expected = after;
    pull.draft.turns.push_back({request, RoundUp(after)});
    request->in_line = false;
    return true;
  }

  // Without credit of their own, they still end if they get silence, and else their size is told.
  void AddOthers(Funded& pull) const {
    std::vector<Draft::Turn>& turns = pull.draft.turns;
    const size_t funded = turns.size();
    for (const auto& weak : terms_.requests_of(pull.draft.switch_index)) {
      auto request = weak.lock();
      if (request && request->in_line && request->Waits() &&
          WaitsForClose(*request) == pull.waits_for_close) {
        turns.push_back({std::move(request)});
      }
    }
    if (turns.size() == funded) return;
    std::ranges::stable_sort(turns, {}, [](auto& turn) { return turn.request->account->rank; });
  }

  // A turn may use what earlier ones leave of their credit, and a part of the room that nobody
  // was given. One whose account is short of room gets that much less.
  void Stretch(Funded& pull) const {
    int64_t most = 0;
    int64_t funded = 0;
    const int64_t cut = std::ranges::count_if(
        pull.draft.turns, [](const auto& turn) { return turn.request->may_cut; });
    for (auto& [request, credit] : pull.draft.turns) {
      const int64_t room = Room(*request->account);
      const int64_t pulls = std::ssize(pulls_);
      const int64_t spare =
          std::clamp<int64_t>(terms_.available - request->account->leave_from_surprises - taken_, 0,
                              std::max<int64_t>(room, 0));
      const int64_t more = room > 0 ? spare / 2 / pulls : (room - pulls + 1) / pulls;
      // Or it could take all that is meant for the requests after it.
      if (request->may_cut && request->ticket == 0)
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
  absl::flat_hash_map<std::pair<uint32_t, bool>, size_t> places_;  // Of the last pulls.
};

void Credits::LineUp(const std::shared_ptr<SwitchRequest>& request) {
  if (std::exchange(request->in_line, true)) return;
  const auto line =
      std::ranges::find(lines_.rbegin(), lines_.rend(), request->account, &Line::account);
  (line != lines_.rend() ? *line : lines_.emplace_back(Line{request->account}))
      .requests.push_back(request);
}

std::vector<Draft> Credits::Divide(const Terms& terms) {
  std::ranges::stable_sort(lines_, {}, [](const Line& line) { return line.account->rank; });
  Division division(terms);
  for (Line& line : lines_) division.Fund(line);
  std::erase_if(lines_, [](const Line& line) { return line.requests.empty(); });
  return std::move(division).Finish();
}

}  // namespace needlepoint::stream
