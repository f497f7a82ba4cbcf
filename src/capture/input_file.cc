#include "capture/input_file.h"

#include <algorithm>

namespace needlepoint {
namespace {

constexpr size_t kReadBytes = 128 << 10;  // Small enough to stay in a core's cache.

}  // namespace

absl::StatusOr<InputFile> InputFile::Open(const std::filesystem::path& path, const Opener& open) {
  NP_ASSIGN_OR_RETURN(std::unique_ptr<Decompressor> file, open(path));
  return InputFile(path, std::move(file));
}

void InputFile::Refill(size_t count) {
  const size_t kept = unread_.size();
  std::copy(unread_.begin(), unread_.end(), buffer_.begin());
  buffer_.resize(std::max(buffer_.size(), count + kReadBytes));
  const size_t added = file_->Read(std::span(buffer_).subspan(kept));
  unread_ = {buffer_.data(), kept + added};
  end_offset_ += added;
}

void InputFile::Seek(uint64_t offset) {
  if (offset >= this->offset() && offset <= end_offset_) return Consume(offset - this->offset());
  file_->Seek(offset);
  unread_ = {};
  end_offset_ = offset;
}

absl::Status InputFile::Damaged(std::string_view problem) const {
  return BadInput("{}: at byte {}{}: {}", path_.string(), offset(),
                  file_->IsCompressed() ? " after decompression" : "",
                  failure().empty() ? problem : failure());
}

}  // namespace needlepoint
