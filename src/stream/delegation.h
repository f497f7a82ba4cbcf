// Has peers run the parts of a run that is too much for this node's share of the budget.
#pragma once

#include <functional>
#include <vector>

#include "stream/crew.h"
#include "stream/debt_book.h"
#include "stream/peers.h"
#include "stream/share_out.h"

namespace needlepoint::stream {

inline constexpr uint32_t kMaxParts = 40;

// Finds the peers with most room, watches them, replaces one that fails, and collects the answers.
// Peers commit nothing, so whatever becomes of a part only changes how wide the bounds are.
class Delegation {
 public:
  // Whether the answer was of use.
  using Adopt = std::function<bool(pipeline::Slices, messages::Part)>;

  // `debt` outlives this. `allowance` is what the run could spend without help.
  Delegation(const Context& context, Peers& peers, Crew& crew, const Debt& debt,
             std::vector<pipeline::Slices> parts, int64_t allowance, Nanos deadline);

  void Advance(const Adopt& adopt);

  // Every part is adopted or given up.
  bool Over() const { return unplaced_.empty() && engagements_.empty(); }

  // For the answers, of a run that has spent so much.
  Claim ClaimAfter(int64_t spent) const;

  void Collect(int64_t grant);

  Nanos deadline() const { return deadline_; }

  // As Job's. The clock stands still until the peers have taken their parts.
  std::optional<Nanos> NextEvent() const;

 private:
  struct Candidate {
    uint32_t node = 0;
    int64_t room = 0;
  };

  std::optional<std::vector<Candidate>> Scout();
  void Place(std::vector<Candidate> candidates);
  int64_t Wanted() const;
  bool HasFailed(const Engagement& engagement);
  void Retry(const Engagement& engagement);
  Nanos DueAt(const Engagement& engagement) const;
  bool IsDue(const Engagement& engagement) const;

  const Context& context_;
  Peers& peers_;
  Crew& crew_;
  const Debt& debt_;
  const int64_t allowance_;
  Nanos deadline_;  // For the parts' rounds.
  std::vector<pipeline::Slices> unplaced_;
  Nanos scouting_since_;       // By this node's clock.
  int64_t answer_tuples_ = 0;  // For each part; 0 until some are placed.
  bool peer_failed_ = false;
  std::vector<std::shared_ptr<Engagement>> engagements_;
};

}  // namespace needlepoint::stream
