// Buffered reading of a file that may be compressed.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "capture/decompressor.h"

namespace needlepoint {

// Offsets count uncompressed bytes.
class InputFile {
 public:
  using Opener = std::function<decltype(Decompressor::Open)>;

  static absl::StatusOr<InputFile> Open(const std::filesystem::path& path,
                                        const Opener& open = Decompressor::Open);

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

  // Why Peek gave too few bytes; see Decompressor.
  const std::string& failure() const { return file_->failure(); }
  bool ends_early() const { return file_->ends_early(); }

  // An error that names the file and offset().
  absl::Status Damaged(std::string_view problem) const;

 private:
  InputFile(std::filesystem::path path, std::unique_ptr<Decompressor> file)
      : path_(std::move(path)), file_(std::move(file)) {}
  void Refill(size_t count);

  std::filesystem::path path_;
  std::unique_ptr<Decompressor> file_;
  std::vector<char> buffer_;
  std::string_view unread_;
  uint64_t end_offset_ = 0;  // Of the byte after `unread_`.
};

}  // namespace needlepoint
