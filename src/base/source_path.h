// For tests that read the checkout's files.
#pragma once

#include <string>
#include <string_view>

namespace needlepoint {

// The absolute path of a file that is named from the checkout's root.
std::string SourcePath(std::string_view relative);

}  // namespace needlepoint
