#include "capture/decompressor.h"

#include <absl/strings/match.h>
#include <archive.h>
#include <zlib.h>

#include <algorithm>
#include <fstream>
#include <system_error>
#include <vector>

namespace needlepoint {
namespace {

constexpr size_t kBlockBytes = 64 << 10;
constexpr const char* kDamaged = "the compressed data is damaged";

class PlainFile final : public Decompressor {
 public:
  explicit PlainFile(std::ifstream file) : file_(std::move(file)) {}

  size_t Read(std::span<char> into) override {
    file_.read(into.data(), std::ssize(into));
    if (file_.bad()) failure_ = std::generic_category().message(errno);
    return file_.gcount();
  }

  void Seek(uint64_t offset) override {
    file_.clear();
    file_.seekg(static_cast<std::streamoff>(offset));
  }

  bool IsCompressed() const override { return false; }

 private:
  std::ifstream file_;
};

// Can only go back by starting again.
class Unpacker : public Decompressor {
 public:
  void Seek(uint64_t offset) final {
    if (offset < offset_) {
      offset_ = 0;
      failure_.clear();
      ends_early_ = false;
      Rewind();
    }
    std::vector<char> skipped(kBlockBytes);
    while (offset_ < offset) {
      if (Read({skipped.data(), std::min<size_t>(skipped.size(), offset - offset_)}) == 0) break;
    }
  }

 protected:
  virtual void Rewind() = 0;

  uint64_t offset_ = 0;
};

// zlib's own reader of files takes a damaged stream after a whole one for the end.
class GzipDecompressor final : public Unpacker {
 public:
  explicit GzipDecompressor(std::unique_ptr<Decompressor> file) : file_(std::move(file)) {
    constexpr int kWithGzipHeader = 16;
    NP_CHECK(inflateInit2(&stream_, MAX_WBITS + kWithGzipHeader) == Z_OK);
  }
  ~GzipDecompressor() override { inflateEnd(&stream_); }

  size_t Read(std::span<char> into) override {
    stream_.next_out = reinterpret_cast<Bytef*>(into.data());
    stream_.avail_out = into.size();
    while (stream_.avail_out > 0 && failure_.empty() && !ends_early_) {
      if (stream_.avail_in == 0) {
        stream_.next_in = reinterpret_cast<Bytef*>(packed_.data());
        stream_.avail_in = file_->Read(packed_);
        failure_ = file_->failure();
      }
      const int code = inflate(&stream_, Z_NO_FLUSH);
      if (code == Z_STREAM_END) {
        inflateReset(&stream_);
      } else if (code == Z_BUF_ERROR) {
        ends_early_ = stream_.total_in > 0;
        break;
      } else if (code != Z_OK) {
        failure_ = stream_.msg != nullptr ? stream_.msg : kDamaged;
      }
    }
    offset_ += into.size() - stream_.avail_out;
    return into.size() - stream_.avail_out;
  }

  bool IsCompressed() const override { return true; }

 private:
  void Rewind() override {
    file_->Seek(0);
    inflateReset(&stream_);
    stream_.avail_in = 0;
  }

  const std::unique_ptr<Decompressor> file_;
  std::vector<char> packed_ = std::vector<char>(kBlockBytes);
  z_stream stream_ = {};
};

class ArchiveDecompressor final : public Unpacker {
 public:
  explicit ArchiveDecompressor(std::filesystem::path path) : path_(std::move(path)) { Start(); }

  size_t Read(std::span<char> into) override {
    size_t count = 0;
    while (count < into.size() && failure_.empty() && !ends_early_) {
      const la_ssize_t added =
          archive_read_data(archive_.get(), into.data() + count, into.size() - count);
      if (added < 0) NoteError();
      // libarchive takes a damaged stream after a whole one for the end.
      if (added == 0)
        ends_early_ = static_cast<uintmax_t>(archive_filter_bytes(archive_.get(), -1)) < size_;
      if (added <= 0) break;
      count += added;
    }
    offset_ += count;
    return count;
  }

  bool IsCompressed() const override { return archive_filter_count(archive_.get()) > 1; }

 private:
  void Rewind() override { Start(); }

  void Start() {
    archive_.reset(archive_read_new());
    std::error_code unreadable;  // Then so is the archive.
    size_ = std::filesystem::file_size(path_, unreadable);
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
    const std::string message = text != nullptr ? text : kDamaged;
    ends_early_ = offset_ > 0 && (absl::StrContains(message, "runcated") ||
                                  absl::StrContains(message, "No progress"));
    if (!ends_early_) failure_ = message;
  }

  const std::filesystem::path path_;
  std::unique_ptr<archive, int (*)(archive*)> archive_ = {nullptr, archive_read_free};
  uintmax_t size_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Decompressor>> Decompressor::Open(
    const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return BadInput("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  }
  std::unique_ptr<Decompressor> plain = std::make_unique<PlainFile>(std::move(file));
  std::string magic(2, 0);
  plain->Read(magic);
  plain->Seek(0);
  if (magic == "\x1f\x8b") return std::make_unique<GzipDecompressor>(std::move(plain));
  auto packed = std::make_unique<ArchiveDecompressor>(path);
  if (packed->IsCompressed() || !packed->failure().empty()) return packed;
  return plain;
}

}  // namespace needlepoint
