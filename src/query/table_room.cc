#include "query/table_room.h"

#include <atomic>
#include <utility>

#include "query/limits.h"

namespace needlepoint::query {

bool TableRoom::Take(size_t bytes) {
  static std::atomic<size_t> all_bytes = 0;
  return (all_bytes += bytes - std::exchange(bytes_, bytes)) <= kMaxTableBytesInProcess;
}

}  // namespace needlepoint::query
