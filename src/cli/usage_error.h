// What to say when the command line cannot be parsed.
#pragma once

#include <string>

#include "cli/command.h"

namespace needlepoint::cli {

// Names the word that is not understood, and the command or option that was probably meant.
std::string DescribeUsageError(const CLI::App* program, const CLI::Error& error);

}  // namespace needlepoint::cli
