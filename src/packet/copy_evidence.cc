#include "packet/copy_evidence.h"

#include <algorithm>
#include <utility>

namespace needlepoint {
namespace {

// Chance gives a vote for copies no more often than one against, so it gets this far about once in
// a million tries.
constexpr double kScoreToFind = 20;
constexpr double kMostScore = 2 * kScoreToFind;
constexpr double kFade = 0.99;
constexpr double kShareFade = 0.9;
// A smaller share of a port's packets adds up to nothing, so that a few forged ones degrade no
// result. To forge copies at one node is easier, as it takes no second way into the network.
constexpr double kToleratedBetweenNodes = 1.0 / 128;
constexpr double kToleratedAtOneNode = 1.0 / 32;
// The copies have ended once the samples lack so many. One window in 400 lacks them by chance.
constexpr double kCopiesMissedToEnd = 6;

// Chance can make equal packets of a small share of a port's, but never of most: see the journal.
double Gain(const CopyVotes& votes, bool is_found, double tolerated_share) {
  const double share = static_cast<double>(votes.copies) / std::max(votes.compared, 1);
  const int against = votes.unlike + (is_found ? 0 : votes.twins);
  const double beyond_chance = votes.copies * (1 + (kWeightOfChance - 1) * share) -
                               kWeightOfChance * against - tolerated_share * votes.compared;
  const int of_most = votes.seen_twice - kWeightOfChance * votes.seen_once;
  return votes.seen_twice > 0 ? std::max<double>(beyond_chance, of_most) : beyond_chance;
}

}  // namespace

bool CopyEvidence::Account::Add(const CopyVotes& votes, double tolerated_share) {
  score = std::min(score + Gain(votes, is_found, tolerated_share), kMostScore);
  is_found = score >= kScoreToFind || (is_found && score > 0);
  compared_in_vain += votes.compared;
  if (votes.seen_twice > 0) {
    copies = kShareFade * copies + votes.seen_twice;
    compared = kShareFade * compared + std::exchange(compared_in_vain, 0);
  }
  return is_found && compared_in_vain * copies < kCopiesMissedToEnd * compared;
}

std::vector<CopyWay> CopyEvidence::Add(const CopyPoll& poll) {
  for (const CopyWay& way : poll.Ways()) accounts_.try_emplace(way);
  std::vector<CopyWay> found;
  for (auto& [way, account] : accounts_) {
    const std::optional<CopyVotes> votes = poll.VotesOn(way);
    const bool is_within = way.entry == way.node;
    if (votes && account.Add(*votes, is_within ? kToleratedAtOneNode : kToleratedBetweenNodes)) {
      found.push_back(way);
    } else {
      account.score = account.score * kFade - (account.is_found ? 1 : 1 - kFade);
    }
  }
  std::erase_if(accounts_, [](const auto& one) { return one.second.score <= 0; });
  return found;
}

}  // namespace needlepoint
