#include "etcd/etcd_database.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>

#include "base/file.h"

namespace needlepoint::etcd {
namespace {

// The file is a bbolt database: trees of pages, in the byte order of the host. The first page
// names the root of a tree whose values are buckets, which are trees too.
struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t count;
  uint32_t overflow;
};
struct Bucket {
  uint64_t root;  // 0 if its only page follows.
  uint64_t sequence;
};
struct FileHeader {
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  Bucket buckets;
};
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_bytes;
  uint64_t child;
};
struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From this element. The value follows the key.
  uint32_t key_bytes;
  uint32_t value_bytes;
};

constexpr uint32_t kMagic = 0xed0c'daed;
constexpr uint32_t kVersion = 2;
constexpr uint16_t kBranchPage = 1;
constexpr int kMaxDepth = 4;  // These trees have a dozen keys.

class Database {
 public:
  explicit Database(int file) : file_(file), header_(Read<FileHeader>(sizeof(PageHeader))) {}

  // Where the key's value is.
  std::optional<uint64_t> Find(std::string_view bucket_name, std::string_view key) const {
    if (header_.magic != kMagic || header_.version != kVersion) return std::nullopt;
    const auto found = Search(header_.buckets.root * header_.page_bytes, bucket_name);
    if (!found) return std::nullopt;
    const uint64_t root = Read<Bucket>(*found).root;
    return Search(root == 0 ? *found + sizeof(Bucket) : root * header_.page_bytes, key);
  }

 private:
  // Zeros beyond the end.
  template <typename T>
  T Read(uint64_t offset) const {
    T value{};
    return pread(file_, &value, sizeof value, static_cast<off_t>(offset)) == sizeof value ? value
                                                                                          : T{};
  }

  bool Holds(uint64_t offset, std::string_view bytes) const {
    return std::ranges::all_of(bytes, [&](char byte) { return Read<char>(offset++) == byte; });
  }

  std::optional<uint64_t> Search(uint64_t page, std::string_view key, int depth = 0) const {
    const auto header = Read<PageHeader>(page);
    for (size_t i = 0; i < header.count && depth < kMaxDepth; ++i) {
      static_assert(sizeof(BranchElement) == sizeof(LeafElement));
      const uint64_t element = page + sizeof header + i * sizeof(LeafElement);
      if (header.flags == kBranchPage) {
        const uint64_t child = Read<BranchElement>(element).child * header_.page_bytes;
        if (const auto found = Search(child, key, depth + 1)) return found;
      } else if (const auto leaf = Read<LeafElement>(element);
                 leaf.key_bytes == key.size() && Holds(element + leaf.key_offset, key)) {
        return element + leaf.key_offset + leaf.key_bytes;
      }
    }
    return std::nullopt;
  }

  const int file_;
  const FileHeader header_;
};

}  // namespace

absl::Status ForgetLogPosition(const std::filesystem::path& database) {
  const Descriptor file(open(database.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_open()) return SystemError("cannot open " + database.string());
  const std::optional<uint64_t> position = Database(file.number()).Find("meta", "consistent_index");
  if (!position) return BadInput("the backup holds a database of a kind that is not known");
  constexpr uint64_t kStart = 0;
  const bool written = pwrite(file.number(), &kStart, sizeof kStart,
                              static_cast<off_t>(*position)) == sizeof kStart &&
                       fsync(file.number()) == 0;
  return written ? absl::OkStatus() : SystemError("cannot write " + database.string());
}

bool HoldsRecord(const std::filesystem::path& database, std::string_view stored) {
  constexpr size_t kStepBytes = 4 << 20;
  std::ifstream in(database, std::ios::binary);
  std::string block(kStepBytes + stored.size(), '\0');
  for (std::streamoff at = 0; in.seekg(at); at += kStepBytes) {
    in.read(block.data(), std::ssize(block));
    if (memmem(block.data(), in.gcount(), stored.data(), stored.size()) != nullptr) return true;
  }
  return false;
}

}  // namespace needlepoint::etcd
