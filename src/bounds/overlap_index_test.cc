#include "bounds/overlap_index.h"

#include <gtest/gtest.h>

#include <random>

namespace needlepoint::bounds {
namespace {

Bound RandomCell(Type type, std::mt19937_64& random) {
  if (random() % 20 == 0) return random() % 2 == 0 ? Bound() : Bound::Any(type).OrAbsent();
  const auto small = static_cast<int64_t>(random() % 8);
  const bool single = random() % 2 == 0;
  if (type == Type::kText) return Bound::Of(std::to_string(small));
  if (type == Type::kNumber) return Bound::Between(small - 4, single ? small - 4 : 2 * small);
  const Prefix host = random() % 2 == 0 ? Prefix::V4(small << 29) : Prefix::V6(small, random() % 2);
  return single ? Bound::Of(host) : Bound::Within(host.Truncated(static_cast<int>(random() % 129)));
}

TEST(OverlapIndex, FindsWhatComparingEveryRowFinds) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  constexpr std::array kTypes = {Type::kNumber, Type::kAddress, Type::kText};
  for (int trial = 0; trial < 50; ++trial) {
    std::vector<Type> types(1 + trial % 5);
    for (Type& type : types) type = kTypes[random() % kTypes.size()];
    std::vector<Row> rows(random() % 200);
    std::vector<const Row*> all;
    for (Row& row : rows) {
      for (const Type type : types) row.cells.push_back(RandomCell(type, random));
      all.push_back(&row);
    }
    const ColumnSet columns = FirstColumns(types.size());
    OverlapIndex index(all, columns);
    for (const Row& row : rows) {
      std::vector<const Row*> expected = all;
      std::erase_if(expected,
                    [&](const Row* other) { return !MayAgree(row, columns, *other, columns); });
      std::vector<const Row*> found;
      index.Find(row, columns, found);
      ASSERT_EQ(found, expected);
    }
  }
}

}  // namespace
}  // namespace needlepoint::bounds
