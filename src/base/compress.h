// Makes the records that are kept in the store smaller.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint {

// Favours speed.
std::string Compress(std::string_view bytes);

// `size` is that of the original. Fails with kDataLoss on any other bytes.
absl::StatusOr<std::string> Decompress(std::string_view packed, size_t size);

// The same for bytes that differ little from `base`, which the reader must have.
std::string MakePatch(std::string_view base, std::string_view bytes);
absl::StatusOr<std::string> ApplyPatch(std::string_view base, std::string_view patch, size_t size);

}  // namespace needlepoint
