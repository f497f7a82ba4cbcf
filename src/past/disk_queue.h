// Does a recording's writes in turn on a thread of their own, and syncs them on another.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "past/rings.h"
#include "runtime/environment.h"

namespace needlepoint::past {

// The environment's callbacks must not run once it is gone.
class DiskQueue {
 public:
  DiskQueue(const Place& place, runtime::Environment& environment);

  bool IsFull() const;
  void Write(std::function<absl::Status(RingWriter&)> work,
             std::function<void(const absl::Status&)> done);

  // The files get it after all earlier writes. If they refuse, it is tried again with each later.
  void Amend(const Verdict& verdict);
  // A reader must apply these itself.
  const std::vector<Verdict>& unwritten() const { return unwritten_; }

  void HoldSyncs(bool holds) { holds_syncs_ = holds; }
  bool IsIdle() const { return writes_ == 0 && !syncing_; }

 private:
  void Run(std::function<absl::Status(RingWriter&)> work,
           std::function<void(const absl::Status&)> done);
  void WriteVerdicts();
  void Sync();

  runtime::Environment& environment_;
  const std::shared_ptr<RingWriter> writer_;
  const Nanos sync_gap_;
  int writes_ = 0;  // That are under way.

  std::vector<Verdict> unwritten_;
  size_t being_written_ = 0;  // The first of those.
  bool amending_fails_ = false;

  std::set<std::filesystem::path> unsynced_;
  Nanos synced_ = 0;  // On the steady clock.
  bool syncing_ = false;
  bool holds_syncs_ = false;
};

}  // namespace needlepoint::past
