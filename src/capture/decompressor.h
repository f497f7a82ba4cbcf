// Turns a file into its uncompressed bytes. The compression, if any, is told from the content.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/status.h"

namespace needlepoint {

// Reads gzip, zstd, xz, lz4 and bzip2. Offsets count uncompressed bytes.
class Decompressor {
 public:
  static absl::StatusOr<std::unique_ptr<Decompressor>> Open(const std::filesystem::path& path);
  virtual ~Decompressor() = default;

  // Fills `into`, unless the file ends or fails first. Gives the number of bytes.
  virtual size_t Read(std::span<char> into) = 0;
  // A failure shows in the next Read.
  virtual void Seek(uint64_t offset) = 0;
  virtual bool IsCompressed() const = 0;

  // Why Read gave too few bytes; empty at the end of the file.
  const std::string& failure() const { return failure_; }
  // Whether that end is in the middle of the compressed data.
  bool ends_early() const { return ends_early_; }

 protected:
  std::string failure_;
  bool ends_early_ = false;
};

}  // namespace needlepoint
