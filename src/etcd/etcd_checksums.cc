#include "etcd/etcd_checksums.h"

#include <zlib.h>

#include "store/keys.h"

namespace needlepoint::etcd {
namespace {

// A value is followed by this mark and by a CRC-32 in hexadecimal. One flipped bit cannot spoil
// both, so it cannot make the record pass for one that never had a checksum.
constexpr std::string_view kChecksumMark = "-crc32-";
constexpr size_t kCrcDigits = 8;
constexpr size_t kTrailerBytes = kChecksumMark.size() + kCrcDigits;

std::string CrcOf(std::string_view key, std::string_view value) {
  uLong crc = key.size();
  for (const std::string_view bytes : {key, value})
    crc = crc32_z(crc, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
  return fmt::format("{:08x}", crc);
}

}  // namespace

void AppendChecksum(std::string_view key, std::string& value) {
  value += std::string(kChecksumMark) + CrcOf(key, value);
}

Checksum ChecksumOf(const store::Entry& stored) {
  const std::string_view bytes = stored.value;
  if (bytes.size() < kTrailerBytes) return Checksum::kAbsent;
  const size_t length = bytes.size() - kTrailerBytes;
  const bool is_marked = bytes.substr(length).starts_with(kChecksumMark);
  if (is_marked != bytes.ends_with(CrcOf(stored.key, bytes.substr(0, length))))
    return Checksum::kFails;
  return is_marked ? Checksum::kHolds : Checksum::kAbsent;
}

void Checksums::AddTo(store::Txn& txn) const {
  for (store::Condition& condition : txn.conditions) {
    if (condition.kind != store::Condition::Kind::kValueEquals) continue;
    const auto seen = forms_.find(condition.range.first);
    if (seen == forms_.end() ? enabled_ : seen->second.has_checksum)
      AppendChecksum(condition.range.first, condition.value);
  }
  for (auto* branch : {&txn.then, &txn.otherwise}) {
    for (store::Operation& step : *branch) {
      if (enabled_ && step.kind == store::Operation::Kind::kPut)
        AppendChecksum(step.range.first, step.value);
    }
  }
}

void Checksums::RemoveFrom(store::Entry& stored) {
  // Only the key may have been asked for. An epoch is only compared, by nodes of any release.
  if (stored.value.empty() || stored.key == store::kEpochKey) return;
  const Checksum checksum = ChecksumOf(stored);
  NoteForm(stored.key, {stored.modified, checksum != Checksum::kAbsent});
  if (checksum == Checksum::kAbsent) return;
  stored.value.resize(checksum == Checksum::kHolds ? stored.value.size() - kTrailerBytes : 0);
}

std::function<void(store::Revision)> Checksums::WhenWritten(const store::Txn& txn) {
  std::vector<std::string> keys;
  for (const store::Operation& step : txn.then) {
    if (step.kind == store::Operation::Kind::kPut && store::IsComparedByValue(step.range.first))
      keys.push_back(step.range.first);
  }
  return [this, keys = std::move(keys), enabled = enabled_](store::Revision revision) {
    for (const std::string& key : keys) NoteForm(key, {revision, enabled});
  };
}

void Checksums::NoteForm(const std::string& key, Form form) {
  if (!store::IsComparedByValue(key)) return;
  const auto seen = forms_.find(key);
  if (seen != forms_.end() && seen->second.modified > form.modified) return;
  if (!form.has_checksum || !enabled_) {
    forms_[key] = form;
  } else if (seen != forms_.end()) {
    forms_.erase(seen);
  }
}

}  // namespace needlepoint::etcd
