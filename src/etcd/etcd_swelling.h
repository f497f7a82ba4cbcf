// Notices that a guard's member cannot free space.
#pragma once

#include "etcd/etcd_admin.h"
#include "etcd/etcd_guard_rules.h"

namespace needlepoint::etcd {

class Swelling {
 public:
  Swelling(const EtcdOptions& options, EtcdAdmin& admin) : options_(options), admin_(admin) {}

  // etcd reuses no page while it sends a copy of its file, and waits for the reader for ever.
  bool IsHeldByAReader() {
    const auto bytes_of = [this](size_t member) { return admin_.BytesInUse(member); };
    const auto may_vote = [this](size_t member) { return admin_.IsVoter(member).value_or(true); };
    const bool swollen =
        options_.members.size() > 1 ? IsSwollen(options_, bytes_of, may_vote) : IsLargeAndStalled();
    swollen_rounds_ = swollen ? swollen_rounds_ + 1 : 0;
    return swollen_rounds_ >= kSwollenRoundsBeforeStopping;
  }

 private:
  static constexpr int kSwollenRoundsBeforeStopping = 10;  // Members compact at different moments.

  // A lone member has no other file to compare its own with.
  bool IsLargeAndStalled() {
    if (admin_.BytesInUse(options_.self).value_or(0) < options_.quota_bytes / 2) return false;
    const std::optional<uint64_t> sent = admin_.CopyProgress();
    return std::exchange(copy_progress_, sent) == sent && sent.has_value();
  }

  const EtcdOptions& options_;
  EtcdAdmin& admin_;
  int swollen_rounds_ = 0;
  std::optional<uint64_t> copy_progress_;
};

}  // namespace needlepoint::etcd
