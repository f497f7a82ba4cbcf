#include "base/file.h"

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

}  // namespace needlepoint
