#include "packet/decompressor.h"

#include <absl/strings/match.h>
#include <archive.h>
#include <zlib.h>

#include <algorithm>
#include <system_error>
#include <vector>

namespace needlepoint {
namespace {

// Plain files too, in which zlib can seek without reading.
class GzipDecompressor final : public Decompressor {
 public:
  explicit GzipDecompressor(gzFile file) : file_(file, gzclose) {}

  size_t Read(std::span<char> into) override {
    const int count = gzread(file_.get(), into.data(), into.size());
    int code = Z_OK;
    const std::string_view message = gzerror(file_.get(), &code);
    ends_early_ = code == Z_BUF_ERROR;
    if (code != Z_OK && !ends_early_) {
      failure_ = message.substr(message.rfind(':') + 2);  // zlib starts with the path.
    }
    return std::max(0, count);
  }

  void Seek(uint64_t offset) override {
    gzseek(file_.get(), static_cast<z_off_t>(offset), SEEK_SET);
  }

  bool IsCompressed() const override { return gzdirect(file_.get()) == 0; }

 private:
  std::unique_ptr<gzFile_s, int (*)(gzFile)> file_;
};

class ArchiveDecompressor final : public Decompressor {
 public:
  explicit ArchiveDecompressor(std::filesystem::path path) : path_(std::move(path)) { Rewind(); }

  size_t Read(std::span<char> into) override {
    size_t count = 0;
    while (count < into.size() && failure_.empty() && !ends_early_) {
      const la_ssize_t added =
          archive_read_data(archive_.get(), into.data() + count, into.size() - count);
      if (added < 0) NoteError();
      if (added <= 0) break;
      count += added;
    }
    offset_ += count;
    return count;
  }

  void Seek(uint64_t offset) override {
    if (offset < offset_) Rewind();
    std::vector<char> skipped(kBlockBytes);
    while (offset_ < offset) {
      if (Read({skipped.data(), std::min<size_t>(skipped.size(), offset - offset_)}) == 0) break;
    }
  }

  bool IsCompressed() const override { return archive_filter_count(archive_.get()) > 1; }

 private:
  static constexpr size_t kBlockBytes = 64 << 10;

  void Rewind() {
    archive_.reset(archive_read_new());
    offset_ = 0;
    failure_.clear();
    ends_early_ = false;
    for (const int filter :
         {ARCHIVE_FILTER_ZSTD, ARCHIVE_FILTER_XZ, ARCHIVE_FILTER_LZ4, ARCHIVE_FILTER_BZIP2}) {
      archive_read_support_filter_by_code(archive_.get(), filter);
    }
    archive_read_support_format_raw(archive_.get());
    archive_read_support_format_empty(archive_.get());
    archive_entry* entry = nullptr;
    if (archive_read_open_filename(archive_.get(), path_.c_str(), kBlockBytes) != ARCHIVE_OK ||
        archive_read_next_header(archive_.get(), &entry) < ARCHIVE_OK) {
      NoteError();
    }
  }

  // libarchive tells a file that ends early from a damaged one only by its message.
  void NoteError() {
    const char* text = archive_error_string(archive_.get());
    const std::string message = text != nullptr ? text : "the compressed data is damaged";
    ends_early_ = offset_ > 0 && (absl::StrContains(message, "runcated") ||
                                  absl::StrContains(message, "No progress"));
    if (!ends_early_) failure_ = message;
  }

  const std::filesystem::path path_;
  std::unique_ptr<archive, int (*)(archive*)> archive_ = {nullptr, archive_read_free};
  uint64_t offset_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Decompressor>> Decompressor::Open(
    const std::filesystem::path& path) {
  gzFile file = gzopen(path.c_str(), "rbe");
  if (file == nullptr) {
    return BadInput("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  }
  auto plain = std::make_unique<GzipDecompressor>(file);
  auto packed = std::make_unique<ArchiveDecompressor>(path);
  if (packed->IsCompressed() || !packed->failure().empty()) return packed;
  return plain;
}

}  // namespace needlepoint
