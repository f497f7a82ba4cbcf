#include "program/mirrored.h"

#include <gtest/gtest.h>

namespace needlepoint::program {
namespace {

const std::vector<Field> kCarried = {Field::kIpDst, Field::kIpv6Dst, Field::kIpLen,
                                     Field::kUdpLength, Field::kPayload};
const CarriedValues kPacket = {Prefix::V4(0xc0000201), Prefix::V6(1, 2), int64_t{0xffffffff},
                               Absent(), std::string("a\0b", 3)};

TEST(MirroredTest, LikePacketsHaveTheSameRow) {
  Mirrored mirrored;
  mirrored.Add(kPacket);
  mirrored.Add(CarriedValues(kCarried.size()));
  mirrored.Add(kPacket);
  const std::vector<std::string_view> rows = mirrored.Rows();
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0], rows[2]);
  EXPECT_EQ(UnpackMirrored(rows[0], kCarried), kPacket);
  EXPECT_EQ(UnpackMirrored(rows[1], kCarried), CarriedValues(kCarried.size()));
}

TEST(MirroredTest, RefusesWhatIsCutShortOrOfAnotherType) {
  Mirrored mirrored;
  mirrored.Add(kPacket);
  const std::string row(mirrored.Rows()[0]);
  for (size_t length = 0; length < row.size(); ++length) {
    EXPECT_FALSE(UnpackMirrored(row.substr(0, length), kCarried)) << length;
  }
  EXPECT_FALSE(UnpackMirrored(row + '\0', kCarried));
  EXPECT_FALSE(UnpackMirrored(row, {kCarried.rbegin(), kCarried.rend()}));
  mirrored.rows.pop_back();
  EXPECT_TRUE(mirrored.Rows().empty());
}

}  // namespace
}  // namespace needlepoint::program
