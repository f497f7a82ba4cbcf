#include "stream/kept_share.h"

#include <algorithm>

#include "fetch/kept_rows.h"

namespace needlepoint::stream {
namespace {

constexpr int64_t kQuotaPerKeptByte = 4;
constexpr int64_t kKeptKeyBytes = 100;  // With what etcd adds, but without the query's name.

int64_t KeptRecordsOf(const plan::PlannedQuery& query) {
  return fetch::WindowsKept(query.split) / query.split.period.windows;
}

int64_t KeyBytesOf(const plan::PlannedQuery& query) {
  return kKeptKeyBytes + std::ssize(query.name);
}

}  // namespace

size_t KeptAllowance(const plan::Plan& plan, const plan::PlannedQuery& query, int64_t quota_bytes) {
  constexpr auto kMost = static_cast<int64_t>(kMaxKeptBytes);
  std::vector<int64_t> needs;
  for (const plan::PlannedQuery& other : plan.queries) {
    if (const int64_t records = KeptRecordsOf(other); records > 0)
      needs.push_back(records * (kMost + KeyBytesOf(other)));
  }
  std::ranges::sort(needs, std::greater());
  int64_t room = quota_bytes / kQuotaPerKeptByte;
  for (; !needs.empty() && needs.back() <= room / std::ssize(needs); needs.pop_back()) {
    room -= needs.back();
  }
  if (needs.empty()) return kMaxKeptBytes;
  const int64_t each = room / std::ssize(needs) / std::max<int64_t>(KeptRecordsOf(query), 1);
  return std::clamp<int64_t>(each - KeyBytesOf(query), 0, kMost);
}

}  // namespace needlepoint::stream
