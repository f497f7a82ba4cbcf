#include "emulator/register_memory.h"

#include <sys/mman.h>

#include <cstdint>

#include "base/status.h"

namespace needlepoint::emulator {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;

// With room to start and to end on a huge page.
size_t Mapped(size_t bytes) { return bytes + 2 * kHugePageBytes; }

}  // namespace

RegisterMemory::RegisterMemory(size_t bytes)
    : bytes_(bytes),
      mapping_(mmap(nullptr, Mapped(bytes), PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  NP_CHECK(mapping_ != MAP_FAILED);
  if (bytes >= kHugePageBytes / 4) madvise(mapping_, Mapped(bytes), MADV_HUGEPAGE);
}

RegisterMemory::~RegisterMemory() { munmap(mapping_, Mapped(bytes_)); }

std::byte* RegisterMemory::Take(size_t bytes) {
  const size_t offset = taken_.fetch_add(bytes, std::memory_order_relaxed);
  NP_CHECK(offset + bytes <= bytes_);
  return static_cast<std::byte*>(mapping_) +
         -reinterpret_cast<uintptr_t>(mapping_) % kHugePageBytes + offset;
}

}  // namespace needlepoint::emulator
