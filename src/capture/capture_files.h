// Which files hold captures, and of which switches.
#pragma once

#include <absl/time/civil_time.h>

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace needlepoint {

struct CapturePiece {
  std::filesystem::path path;
  std::optional<int64_t> number;      // If its name has one that counts the pieces.
  int64_t first_number = 0;           // The highest at which such a count may start.
  int64_t name_order = 0;             // Among the capture's pieces, by the dates in their names.
  std::optional<absl::CivilDay> day;  // If logrotate has put one after its extension.
  bool counts_up = false;             // Its number is written as only `tcpdump -C` does.
  std::optional<absl::CivilSecond> named_time;  // If it follows its number, as with `editcap`.
  // With `tcpdump -G -C`, a name has a time, and then a number that starts anew with each time.
  std::string period;  // The name up to that number.
  std::optional<int64_t> number_in_period;
};

// What a capture held when it was read.
struct CaptureExtent {
  Nanos first = 0;  // The times of its packets.
  Nanos last = 0;
  uint64_t packets = 0;
  uint64_t unread_files = 0;  // Named like its pieces, beside a capture that is one file.

  bool operator==(const CaptureExtent&) const = default;
};

// What the process that starts a cluster tells a switch of its capture.
struct IndexedCapture {
  CaptureExtent extent;
  std::string saved_index;
  std::shared_ptr<const void> copies;  // The unpacked ones that it names last as long as this.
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

// The size of each file that is, by its name, a piece of the same capture as this one.
std::map<std::filesystem::path, uintmax_t> SizesOfPieces(const std::filesystem::path& piece);

// Refuses an archive, a capture of another format and a subfolder with captures, whose packets the
// user expects to be counted. Warns of any other file.
absl::Status CheckOtherFiles(const std::filesystem::path& folder,
                             const std::vector<Capture>& captures);

}  // namespace needlepoint
