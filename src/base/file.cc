#include "base/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <fstream>

namespace needlepoint {

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path, size_t max_bytes) {
  std::ifstream in(path, std::ios::binary);
  std::string text;
  std::array<char, 1 << 16> block{};
  while (in && text.size() <= max_bytes) {
    in.read(block.data(), block.size());
    text.append(block.data(), in.gcount());
  }
  if (text.size() > max_bytes) {
    return BadInput("{}: the file is over the limit of {} bytes", path.string(), max_bytes);
  }
  if (!in.eof()) return BadInput("{}: {}", path.string(), std::generic_category().message(errno));
  return text;
}

Descriptor::~Descriptor() {
  if (is_open()) close(number_);
}

absl::Status SystemError(std::string_view what) {
  return absl::UnavailableError(
      fmt::format("{}: {}", what, std::generic_category().message(errno)));
}

absl::Status ReplaceFile(const std::filesystem::path& path, std::string_view content,
                         Readers readers) {
  const std::string draft = fmt::format("{}.{}.part", path.string(), getpid());
  const auto fail = [&] {
    absl::Status error = SystemError("cannot write " + path.string());
    unlink(draft.c_str());
    return error;
  };
  const Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC,
                             readers == Readers::kOwner ? 0600 : 0666));
  if (!file.is_open()) return fail();
  while (!content.empty()) {
    const ssize_t size = write(file.number(), content.data(), content.size());
    if (size < 0) return fail();
    content.remove_prefix(size);
  }
  if (fsync(file.number()) != 0 || rename(draft.c_str(), path.c_str()) != 0) return fail();
  const Descriptor folder(
      open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  return fsync(folder.number()) == 0 ? absl::OkStatus() : fail();
}

absl::Status MakeFolder(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? BadInput("cannot create {}: {}", path.string(), error.message())
               : absl::OkStatus();
}

TemporaryFolder::TemporaryFolder() {
  std::string name = std::filesystem::temp_directory_path() / "needlepoint-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + name);
  }
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace needlepoint
