#include "etcd/etcd_audit_rules.h"

#include <algorithm>
#include <map>
#include <set>

#include "etcd/etcd_checksums.h"

namespace needlepoint::etcd {
namespace {

constexpr size_t kPageBytes = 1 << 20;
constexpr int64_t kMostPageRecords = 4'096;

bool FailsChecksum(const Page::Record& record) {
  return ChecksumOf(record.entry) == Checksum::kFails;
}

// A copy's stored bytes by key. A record that it lacks is empty.
using Copy = std::map<std::string_view, std::string_view>;

Copy CopyOf(const Page& page) {
  Copy copy;
  for (const Page::Record& record : page.records) copy[record.entry.key] = record.stored;
  return copy;
}

size_t FolderLength(const std::string& key) { return key.find('/') + 1; }  // 0 if it has none.

// The first key after all that begin with the prefix. To etcd, a zero means no end.
std::string KeyAfterAll(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

}  // namespace

bool VouchesForItsValues(const Page& page) {
  return std::ranges::all_of(page.records, [](const Page::Record& record) {
    return ChecksumOf(record.entry) == Checksum::kHolds;
  });
}

bool IsConfirmedBy(const Page& page, const Page& witness) {
  const bool keys_suffice = VouchesForItsValues(page);
  return std::ranges::equal(page.records, witness.records, [&](const auto& own, const auto& other) {
    if (!keys_suffice) return own.stored == other.stored && !FailsChecksum(own);
    return own.entry.key == other.entry.key && own.entry.modified == other.entry.modified;
  });
}

std::vector<Damage> FindDamage(const Page& page, std::span<const Page> witnesses,
                               const std::function<bool(std::string_view)>& on_disk) {
  using enum Damage::Kind;
  Copy own = CopyOf(page);
  std::set<std::string_view> failing;
  for (const Page::Record& record : page.records) {
    if (FailsChecksum(record)) failing.insert(record.entry.key);
  }
  // A damaged key moves the end of a full page.
  std::optional<std::string_view> last;
  const auto end_with = [&](const Page& one) {
    if (!one.more || one.records.empty()) return;
    const std::string_view key = one.records.back().entry.key;
    last = std::min(last.value_or(key), key);
  };
  end_with(page);
  std::vector<Copy> others;
  for (const Page& witness : witnesses) {
    if (std::ranges::any_of(witness.records, FailsChecksum)) continue;
    end_with(witness);
    for (const auto& [key, stored] : others.emplace_back(CopyOf(witness))) own.try_emplace(key);
  }
  const auto is_on_disk = [&](std::string_view stored) {
    return !stored.empty() && on_disk && on_disk(stored);
  };
  std::vector<Damage> found;
  for (const auto& [key, stored] : own) {
    std::vector<std::string_view> theirs;
    theirs.reserve(others.size());
    for (Copy& other : others) theirs.push_back(other[key]);
    if (failing.contains(key)) {
      found.push_back({std::string(key), others.empty() ? kLost : kRepairable});
      continue;
    }
    if (theirs.empty() || (last && key > *last) || std::ranges::count(theirs, stored) > 0) continue;
    if (is_on_disk(stored)) continue;
    const bool is_outvoted =
        std::ranges::count(theirs, theirs.front()) > 1 || std::ranges::any_of(theirs, is_on_disk);
    found.push_back({std::string(key), is_outvoted ? kRepairable : kDisputed});
  }
  return found;
}

store::Operation Pager::Read() const {
  return {.range = {next_, KeyAfterAll(next_.substr(0, shared_))}, .limit = limit_};
}

bool Pager::Advance(const Page& page) {
  const size_t shared_before = shared_;
  if (!page.more || page.records.empty()) {
    shared_ = shared_ > FolderLength(next_) ? shared_ - 1 : 0;
    if (shared_ == 0) Shrink();  // The next folder's records may be large.
    next_ = KeyAfterAll(next_.substr(0, shared_before));
    return next_ != std::string(1, '\0');
  }
  const std::string& first = page.records.front().entry.key;
  const std::string& last = page.records.back().entry.key;
  next_ = std::max(next_, last) + '\0';  // A damaged key must not lead back.
  const size_t common = std::ranges::mismatch(first, last).in1 - first.begin();
  const size_t folder = FolderLength(last);
  if (folder == 0 || common < folder) return true;
  shared_ = page.count > 2 * kMostPageRecords ? common : std::max(shared_, folder);
  limit_ = std::clamp(page.Bytes() < kPageBytes / 2 ? limit_ * 2 : limit_ / 2, kLeastLimit,
                      kMostPageRecords);
  return true;
}

}  // namespace needlepoint::etcd
