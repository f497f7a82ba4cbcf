// The files that --out, --stats and --timeline name.
#pragma once

#include <fstream>
#include <string>

#include "deploy/inputs.h"

namespace needlepoint::cli {

// Bad input if writing to `path` would destroy a file that the run reads.
absl::Status CheckNotAnInput(const std::string& path, const deploy::InputOptions& inputs);

// Bad input if both name one file, which need not exist yet.
absl::Status CheckApart(const std::string& output, const std::string& other);

// Empties the file. It stays closed if `path` is empty.
absl::Status OpenOutput(const std::string& path, std::ofstream& file);

}  // namespace needlepoint::cli
