#include "base/suggest.h"

#include <gtest/gtest.h>

namespace needlepoint {
namespace {

std::string Suggest(std::string_view word) {
  return DidYouMean(word, {"ip.src", "ip.dst", "stages", "register_bits_per_stage"});
}

TEST(DidYouMean, FindsSlips) {
  EXPECT_EQ(Suggest("ip.dts"), "did you mean `ip.dst`?");
  EXPECT_EQ(Suggest("STAGE"), "did you mean `stages`?");
}

TEST(DidYouMean, FindsPartOfAName) {
  EXPECT_EQ(Suggest("register_bits"), "did you mean `register_bits_per_stage`?");
}

TEST(DidYouMean, IsSilentWhenNothingIsClose) { EXPECT_EQ(Suggest("colour"), ""); }

}  // namespace
}  // namespace needlepoint
