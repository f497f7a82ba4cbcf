// The JSON library casts a float to whatever integer is asked for, which is undefined if it does
// not fit. A reader that expects only whole numbers checks this first.
#pragma once

#include <algorithm>

namespace needlepoint {

template <typename Json>
bool HoldsFloat(const Json& json) {
  return json.is_structured() ? std::any_of(json.begin(), json.end(), HoldsFloat<Json>)
                              : json.is_number_float();
}

}  // namespace needlepoint
