#include "reference/groups.h"

#include <algorithm>

#include "base/hash.h"

namespace needlepoint::reference {
namespace {

// Enough that threads seldom wait for the same one, and that one is small beside the memory.
constexpr size_t kParts = 512;

// A thread folds this many groups by itself before it merges them into the shared parts.
constexpr size_t kLocalGroups = 65'536;

}  // namespace

class Groups::Writer : public Consumer {
 public:
  Writer(Groups& groups, const Scope& input)
      : groups_(groups),
        words_(groups.codec_.shape().words()),
        packer_(groups.codec_, input),
        local_(groups.codec_.shape()) {}

  void Push(const Selection& rows) override {
    const std::span<uint32_t> packed = packer_.Pack(rows);
    local_.Reserve(2 * local_.size());  // Keys are found sooner in a sparse table.
    local_.Fold(groups_.end_ - groups_.begin_ == kParts ? packed : KeepOpen(packed));
    if (local_.size() >= kLocalGroups) Flush();
  }

  void Flush() override {
    if (local_.size() == 0) return;
    thread_local std::array<std::vector<uint32_t>, kParts> by_part;
    size_t last = 0;
    local_.Drain([&](GroupTable::Groups chunk) {
      for (size_t next = 0; next < chunk.size(); next += words_) {
        last = groups_.PartOf(&chunk[next]);
        for (const uint32_t word : chunk.subspan(next, words_)) by_part[last].push_back(word);
      }
    });
    for (size_t i = 0; i < kParts; ++i) {
      // Starting anywhere keeps the threads from queueing behind each other.
      const size_t part = (last + i) % kParts;
      if (!by_part[part].empty()) groups_.FoldInto(part, by_part[part]);
      by_part[part].clear();
    }
  }

 private:
  std::span<uint32_t> KeepOpen(std::span<uint32_t> packed) const {
    Selection open;
    open.SelectFirst(packed.size() / words_);
    open.SelectIf(open,
                  [&](size_t i) { return groups_.IsOpen(groups_.PartOf(&packed[i * words_])); });
    size_t size = 0;
    for (const size_t i : open) {
      for (const uint32_t word : packed.subspan(i * words_, words_)) packed[size++] = word;
    }
    return packed.first(size);
  }

  Groups& groups_;
  const size_t words_;
  GroupCodec::Packer packer_;
  GroupTable local_;
};

Groups::Groups(GroupCodec& codec) : codec_(codec), end_(kParts) {
  // Parts start at different sizes, so that they do not all grow at the same moment.
  for (size_t i = 0; i < kParts; ++i) {
    parts_.emplace_back(new Part{.table = GroupTable(codec.shape(), 16 + i % 8)});
  }
}

std::unique_ptr<Consumer> Groups::NewWriter(const Scope& input) {
  return std::make_unique<Writer>(*this, input);
}

inline size_t Groups::PartOf(const uint32_t* group) const {
  return HashWords({group, codec_.leading_words()}, ~codec_.shape().seed) % kParts;
}

void Groups::FoldInto(size_t part, GroupTable::Groups groups) {
  GroupTable& table = parts_[part]->table;
  const std::lock_guard lock(parts_[part]->mutex);
  if (!IsOpen(part)) return;
  const size_t before = table.bytes();
  table.Fold(groups);
  if (table.bytes() > before) bytes_ += table.bytes() - before;
}

size_t Groups::size() const {
  size_t size = 0;
  for (const auto& part : parts_) size += part->table.size();
  return size;
}

void Groups::Scan(size_t part, const std::vector<Cells*>& columns,
                  const std::function<void(size_t)>& emit) {
  parts_[part]->table.Drain([&](GroupTable::Groups chunk) { emit(codec_.Unpack(chunk, columns)); });
  Release(*parts_[part]);
}

void Groups::Release(Part& part) {
  const std::lock_guard lock(part.mutex);
  bytes_ -= part.table.bytes();
  part.table.Release();
}

void Groups::Postpone() { Release(*parts_[--end_]); }

bool Groups::StartNextPass() {
  // Many more than fitted last time would only be postponed again.
  const size_t count = 2 * (end_ - begin_);
  begin_ = end_;
  end_ = std::min(kParts, begin_ + count);
  return begin_ < kParts;
}

}  // namespace needlepoint::reference
