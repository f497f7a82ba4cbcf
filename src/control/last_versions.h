// The versions that names have had, so that none is given out twice.
#pragma once

#include "store/catalog.h"

namespace needlepoint::control {

// Every plan holds them, so only so many names of removed queries are remembered one by one.
inline constexpr size_t kMaxRemovedNames = 10'000;

// No query of that name has had a higher one.
int64_t LastVersionOf(const store::Catalog& catalog, const std::string& name);

// Past that limit, one entry stands for the removed names with the lowest versions, and for all new
// ones.
void ForgetOldNames(store::Catalog& catalog);

}  // namespace needlepoint::control
