// Keeps what compressed files unpack to, so that later passes need not unpack them again.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "capture/decompressor.h"

namespace needlepoint {

// For the pieces of one capture. A copy is a temporary file without a name, so it goes with the
// process that made it, however that ends. Where there is none, the compressed file is read.
class UnpackedCopies {
 public:
  // How any process of this user finds a copy.
  struct Link {
    std::string path;
    uint64_t stamp = 0;
  };
  using Links = std::map<std::string, Link>;  // By the piece's file name.

  UnpackedCopies() = default;
  explicit UnpackedCopies(Links links) : links_(std::move(links)) {}

  absl::StatusOr<std::unique_ptr<Decompressor>> Open(const std::filesystem::path& piece) const;
  // The same, but a compressed piece that is read straight to its end gets a copy, if that takes
  // under half of the free space. This must outlive the reading.
  absl::StatusOr<std::unique_ptr<Decompressor>> OpenAndKeep(const std::filesystem::path& piece);

  const Links& links() const { return links_; }

 private:
  class Copier;

  Links links_;
  std::vector<std::shared_ptr<const Descriptor>> held_;
};

}  // namespace needlepoint
