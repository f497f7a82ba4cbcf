#include "bounds/hash_index.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace needlepoint::bounds {
namespace {

TEST(HashIndexTest, NumbersItemsInOrderEvenIfTheirHashesCollide) {
  constexpr size_t kDistinct = 500;
  HashIndex index;
  std::vector<size_t> items;
  const auto hash_of = [](size_t i) { return Mix(i % kDistinct / 3); };
  const auto is = [&](size_t i) { return [&, i](uint32_t item) { return items[item] == i; }; };
  const auto prefetch = [&](uint32_t item) { EXPECT_LT(item, items.size()); };
  EXPECT_EQ(index.Find(hash_of(0), is(0)), HashIndex::kNone);
  ForEachHashed(index, 3 * kDistinct, hash_of, prefetch, [&](size_t i, uint64_t hash) {
    const uint32_t item = index.FindOrAdd(hash, is(i % kDistinct));
    if (item == items.size()) items.push_back(i);
    EXPECT_EQ(item, i % kDistinct);
  });
  EXPECT_EQ(index.size(), kDistinct);
  EXPECT_EQ(index.Find(hash_of(7), is(7)), 7);
  EXPECT_EQ(index.Find(hash_of(7), is(kDistinct)), HashIndex::kNone);
}

}  // namespace
}  // namespace needlepoint::bounds
