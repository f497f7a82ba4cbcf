// Adds up, over windows and by port, the evidence that packets count twice. A forgotten core port
// or a doubled mirror lasts, and chance does not. See journal/live-copies.md.
#pragma once

#include <map>
#include <vector>

#include "packet/copy_poll.h"

namespace needlepoint {

// A packet that speaks against copies outweighs so many that speak for them.
inline constexpr int kWeightOfChance = 4;

class CopyEvidence {
 public:
  // Takes the windows in order. Gives the ways on which this one has copies.
  std::vector<CopyWay> Add(const CopyPoll& poll);

 private:
  struct Account {
    bool Add(const CopyVotes& votes, double tolerated_share);

    double score = 0;
    bool is_found = false;
    // These two give the share of the port's packets that are copies. Old windows fade from them.
    double copies = 0;
    double compared = 0;
    double compared_in_vain = 0;  // Since the last copy.
  };

  std::map<CopyWay, Account> accounts_;
};

}  // namespace needlepoint
