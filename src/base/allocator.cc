#include "base/allocator.h"

#ifdef NEEDLEPOINT_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <utility>

namespace needlepoint {
namespace {

constexpr size_t kKeptHeapBytes = size_t{1} << 30;
constexpr size_t kSegmentBytes = 32 << 20;  // A thread takes its heap in such aligned pieces.
constexpr size_t kFillerBytes = 256 << 10;

}  // namespace

void KeepHeapInHugePages() {
  static bool is_kept = false;
  if (std::exchange(is_kept, true)) return;
  void* const mapping = mmap(nullptr, kKeptHeapBytes + kSegmentBytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  std::byte* const kept =
      static_cast<std::byte*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kSegmentBytes;
  madvise(kept, kKeptHeapBytes, MADV_HUGEPAGE);
  mi_manage_os_memory(kept, kKeptHeapBytes, /*is_committed=*/true, /*is_large=*/false,
                      /*is_zero=*/true, /*numa_node=*/-1);
  // This thread has a segment already. It is filled with blocks that nothing will touch.
  for (size_t filled = 0; filled < kSegmentBytes; filled += kFillerBytes) {
    void* const filler = mi_malloc(kFillerBytes);
    if (reinterpret_cast<uintptr_t>(filler) - reinterpret_cast<uintptr_t>(kept) < kKeptHeapBytes)
      return mi_free(filler);
  }
}

}  // namespace needlepoint
#else
void needlepoint::KeepHeapInHugePages() {}
#endif
