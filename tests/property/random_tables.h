// Random tables over the hosts and switches of random traffic.
#pragma once

#include <string>

#include "base/dice.h"

namespace needlepoint::property {

// Its other columns are `owner`, a text, and the numbers `n_limit` and `b_limit`. Some are blank.
struct RandomTable {
  std::string name;
  std::string declaration;  // By the table's id, which stays valid.
};

enum class TableKey : uint8_t { kPrefix, kSwitchAndPort, kPrefixAndProtocol, kNumber };

const RandomTable& PickTable(TableKey key, Dice& dice);

}  // namespace needlepoint::property
