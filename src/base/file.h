// Whole files.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace needlepoint {

// Bad input, naming the path, if the file cannot be read or is longer than `max_bytes`.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path, size_t max_bytes);

}  // namespace needlepoint
