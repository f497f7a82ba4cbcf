// Buffered reading of a file that may be compressed with gzip.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

struct gzFile_s;  // NOLINT(readability-identifier-naming): zlib's.

namespace needlepoint {

// Offsets count uncompressed bytes.
class InputFile {
 public:
  static absl::StatusOr<InputFile> Open(const std::filesystem::path& path);

  // The bytes from offset() on: `count` or more, unless the file ends or fails first.
  // They stay valid until the next Peek or Seek.
  std::string_view Peek(size_t count) {
    if (unread_.size() < count) [[unlikely]] {
      Refill(count);
    }
    return unread_;
  }

  // Needs a Peek that gave that many.
  void Consume(size_t count) { unread_.remove_prefix(count); }

  uint64_t offset() const { return end_offset_ - unread_.size(); }
  void Seek(uint64_t offset);

  // Why Peek gave too few bytes; empty at the end of the file.
  const std::string& failure() const { return failure_; }
  // Whether that end is in the middle of the compressed data.
  bool ends_early() const { return ends_early_; }

  // An error that names the file and offset().
  absl::Status Damaged(std::string_view problem) const;

 private:
  InputFile(std::filesystem::path path, gzFile_s* file);
  void Refill(size_t count);

  std::filesystem::path path_;
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
  std::vector<char> buffer_;
  std::string_view unread_;
  uint64_t end_offset_ = 0;  // Of the byte after `unread_`.
  std::string failure_;
  bool ends_early_ = false;
};

}  // namespace needlepoint
