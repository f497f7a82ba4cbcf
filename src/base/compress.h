// zlib, for records that are kept in the store.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint {

// Favours speed.
std::string Compress(std::string_view bytes);

// `size` is that of the original. Fails with kDataLoss on any other bytes.
absl::StatusOr<std::string> Decompress(std::string_view packed, size_t size);

}  // namespace needlepoint
