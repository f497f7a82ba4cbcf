// Which files hold captures, and of which switches.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace needlepoint {

struct CapturePiece {
  std::filesystem::path path;
  std::optional<int64_t> number;  // If its name has one that counts the pieces.
};

struct Capture {
  std::string switch_name;  // The file's, less its extensions and what rotation adds.
  // What names it in a cluster file: its one file, or for several "FOLDER/SWITCH*".
  std::filesystem::path path;
  std::vector<CapturePiece> pieces;
};

// One file, or those in a folder that are named or start like a capture, in the order of their
// switches' names. Hidden files are left out.
absl::StatusOr<std::vector<Capture>> ListCaptures(const std::filesystem::path& path);

// Takes a Capture's `path`.
absl::StatusOr<std::vector<CapturePiece>> ListPieces(const std::filesystem::path& capture);

// An archive, a subfolder or another format may hold packets that the user expects to be counted.
void WarnOfOtherFiles(const std::filesystem::path& folder, const std::vector<Capture>& captures);

}  // namespace needlepoint
