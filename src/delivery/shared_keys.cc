#include "delivery/shared_keys.h"

#include <array>
#include <deque>

#include "base/hash.h"
#include "delivery/unseen.h"

namespace needlepoint::delivery {
namespace {

constexpr uint32_t kKeyBuckets = 2'048;

struct KeyBucket {
  uint32_t digest = 0;
  std::array<std::string, 2> keys;  // The certain and the suspected, each after a comma.
  size_t count = 0;
};

}  // namespace

std::string SharedKeys::NameNew(Window window, NamedBuckets& named) const {
  std::map<uint32_t, KeyBucket> buckets;
  for (const auto& [key, suspected] : keys_) {
    const uint64_t hash = HashBytes(key);
    KeyBucket& bucket = buckets[hash % kKeyBuckets];
    bucket.digest += static_cast<uint32_t>(hash >> (suspected ? 16 : 32));
    bucket.keys[suspected ? 1 : 0] += ',' + key;
    ++bucket.count;
  }
  std::erase_if(named, [&](const auto& one) { return !buckets.contains(one.first); });
  KeyBucket news;
  size_t waiting = 0;
  // Each window begins elsewhere, so that buckets which keep changing shut out no others.
  const uint64_t first = HashBytes(std::to_string(window));
  for (uint32_t i = 0; i < kKeyBuckets && !buckets.empty(); ++i) {
    const auto found = buckets.find((first + i) % kKeyBuckets);
    if (found == buckets.end()) continue;
    const auto& [number, bucket] = *found;
    if (named.contains(number) && named.at(number) == bucket.digest) continue;
    if (news.keys[0].size() + news.keys[1].size() + bucket.keys[0].size() + bucket.keys[1].size() >
        kMaxSharedKeyBytes) {
      waiting += bucket.count;
      continue;
    }
    for (const int kind : {0, 1}) news.keys[kind] += bucket.keys[kind];
    named[number] = bucket.digest;
  }
  std::string members;
  for (const int kind : {0, 1}) {
    if (news.keys[kind].empty()) continue;
    members += fmt::format(R"(,"{}":[{}])", kind == 0 ? "keys" : "suspected_keys",
                           news.keys[kind].substr(1));
  }
  return members.empty() || waiting == 0 ? members
                                         : members + fmt::format(R"(,"more_keys":{})", waiting);
}

std::string SharedKeys::Cover() const {
  std::deque<Json> parsed;
  std::vector<const Json*> patterns;
  patterns.reserve(keys_.size());
  for (const auto& [key, suspected] : keys_)
    patterns.push_back(&parsed.emplace_back(Json::parse(key)));
  return keys_.empty() ? "" : ShortCover(patterns).dump();
}

}  // namespace needlepoint::delivery
