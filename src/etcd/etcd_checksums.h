// etcd has no checksum on what it stores, so each value ends in one over its key and itself.
#pragma once

#include <map>

#include "store/store.h"

namespace needlepoint::etcd {

inline constexpr uint32_t kChecksumLevel = 4;  // Earlier releases would take one for damage.

enum class Checksum : uint8_t { kAbsent, kHolds, kFails };

void AppendChecksum(std::string_view key, std::string& value);
Checksum ChecksumOf(const store::Entry& stored);

// Turns a node's values into the stored ones, and back. Those without a checksum pass unchanged.
class Checksums {
 public:
  void Enable(bool enabled) { enabled_ = enabled; }

  void AddTo(store::Txn& txn) const;
  // A value whose checksum fails becomes empty, which every reader takes for damage.
  void RemoveFrom(store::Entry& stored);

  // Call what this gives once the transaction, as AddTo left it, has succeeded.
  std::function<void(store::Revision)> WhenWritten(const store::Txn& txn);

 private:
  struct Form {
    store::Revision modified = 0;
    bool has_checksum = false;
  };

  void NoteForm(const std::string& key, Form form);

  bool enabled_ = false;
  // A condition on a value compares the stored bytes. So this has the form in which each such key
  // was last seen, but for those with a checksum while they are enabled.
  std::map<std::string, Form> forms_;
};

}  // namespace needlepoint::etcd
