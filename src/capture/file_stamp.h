// Tells whether a path still leads to the same file, unchanged.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/wire.h"

namespace needlepoint {

// 0 if there is no such file. No program can set back the time of a change, unlike that of a write.
inline uint64_t StampOfFile(const std::filesystem::path& path) {
  struct stat file = {};
  if (stat(path.c_str(), &file) != 0) return 0;
  return wire::Fingerprint(file.st_dev, file.st_ino, file.st_size, file.st_ctim.tv_sec,
                           file.st_ctim.tv_nsec);
}

}  // namespace needlepoint
