// The table of a `distinct` or `reduce`. It can be filled in several passes, if memory is short.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "reference/group_codec.h"
#include "reference/tables.h"

namespace needlepoint::reference {

// Groups with the same leading keys are in the same part. A scan empties the part that it reads.
class Groups : public ScannableTable {
 public:
  explicit Groups(GroupCodec& codec);

  std::unique_ptr<Consumer> NewWriter(const Scope& input) override;
  size_t parts() const override { return parts_.size(); }
  size_t size() const override;
  void Scan(size_t part, const std::vector<Cells*>& columns,
            const std::function<void(size_t)>& emit) override;

  size_t bytes() const { return bytes_; }

  // Frees one part, and leaves it for a later pass. Writers may be at work, but only one thread
  // may call these at a time. The last part of a pass always stays.
  bool CanPostpone() const { return end_ - begin_ > 1; }
  void Postpone();

  // Turns to the postponed parts, for which all the input must be written again. False if there
  // are none.
  bool StartNextPass();

 private:
  class Writer;
  struct Part {
    std::mutex mutex;
    GroupTable table;
  };

  size_t PartOf(const uint32_t* group) const;
  bool IsOpen(size_t part) const { return begin_ <= part && part < end_; }
  void FoldInto(size_t part, GroupTable::Groups groups);
  void Release(Part& part);

  GroupCodec& codec_;
  std::vector<std::unique_ptr<Part>> parts_;
  size_t begin_ = 0;  // This pass fills the parts from here to `end_`.
  std::atomic<size_t> end_;
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace needlepoint::reference
