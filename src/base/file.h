// Whole files.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace needlepoint {

// Bad input, naming the path, if the file cannot be read or is longer than `max_bytes`.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path, size_t max_bytes);

enum class Readers : uint8_t { kAnyone, kOwner };

// Durable, and atomic: a crash leaves the old content or the new.
absl::Status ReplaceFile(const std::filesystem::path& path, std::string_view content,
                         Readers readers = Readers::kAnyone);

// With its parents.
absl::Status MakeFolder(const std::filesystem::path& path);

// "`what`: " and the meaning of errno.
absl::Status SystemError(std::string_view what);

// Closes a file descriptor when it goes.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int number() const { return number_; }
  bool is_open() const { return number_ >= 0; }

 private:
  int number_;
};

// Private to this user, and deleted with all that is in it. Throws std::system_error.
class TemporaryFolder {
 public:
  TemporaryFolder();
  ~TemporaryFolder();
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace needlepoint
