#include "base/source_path.h"

namespace needlepoint {

std::string SourcePath(std::string_view relative) {
  return std::string(NEEDLEPOINT_SOURCE_DIR "/").append(relative);
}

}  // namespace needlepoint
