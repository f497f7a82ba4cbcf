#include "packet/input_file.h"

#include <zlib.h>

#include <algorithm>
#include <system_error>

namespace needlepoint {
namespace {

constexpr size_t kReadBytes = 128 << 10;  // Small enough to stay in a core's cache.

}  // namespace

InputFile::InputFile(std::filesystem::path path, gzFile_s* file)
    : path_(std::move(path)), file_(file, gzclose) {}

absl::StatusOr<InputFile> InputFile::Open(const std::filesystem::path& path) {
  gzFile file = gzopen(path.c_str(), "rbe");
  if (file == nullptr) {
    return BadInput("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  }
  return InputFile(path, file);
}

void InputFile::Refill(size_t count) {
  const size_t kept = unread_.size();
  std::copy(unread_.begin(), unread_.end(), buffer_.begin());
  buffer_.resize(std::max(buffer_.size(), count + kReadBytes));
  const size_t added =
      std::max(0, gzread(file_.get(), buffer_.data() + kept, buffer_.size() - kept));
  unread_ = {buffer_.data(), kept + added};
  end_offset_ += added;

  int code = Z_OK;
  const std::string_view message = gzerror(file_.get(), &code);
  ends_early_ = code == Z_BUF_ERROR;
  if (code != Z_OK && !ends_early_) {
    failure_ = message.substr(message.rfind(':') + 2);  // zlib starts with the path.
  }
}

void InputFile::Seek(uint64_t offset) {
  if (offset >= this->offset() && offset <= end_offset_) return Consume(offset - this->offset());
  // A failure shows in the next read.
  gzseek(file_.get(), static_cast<z_off_t>(offset), SEEK_SET);
  unread_ = {};
  end_offset_ = offset;
}

absl::Status InputFile::Damaged(std::string_view problem) const {
  return BadInput("{}: at byte {}{}: {}", path_.string(), offset(),
                  gzdirect(file_.get()) != 0 ? "" : " after decompression",
                  failure_.empty() ? problem : failure_);
}

}  // namespace needlepoint
