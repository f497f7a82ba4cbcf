#include "bounds/member_set.h"

#include <gtest/gtest.h>

namespace needlepoint::bounds {
namespace {

Prefix Net(const char* text) { return ParsePrefix(text).value(); }

TEST(MemberSet, PrefixesMayNestAndMixVersions) {
  const MemberSet set(
      {Net("10.1.0.0/16"), Net("2001:db8::/32"), Net("10.0.0.0/8"), Net("12.0.0.1")});
  EXPECT_EQ(set.Has(Bound::Of(Net("10.2.0.1"))), Truth::kTrue);
  EXPECT_EQ(set.Has(Bound::Of(Net("2001:db8::1"))), Truth::kTrue);
  EXPECT_EQ(set.Has(Bound::Within(Net("10.0.0.0/8"))), Truth::kTrue);
  EXPECT_EQ(set.Has(Bound::Within(Net("12.0.0.0/8"))), Truth::kMaybe);
  EXPECT_EQ(set.Has(Bound::Of(Net("12.0.0.0/8"))), Truth::kFalse);
  EXPECT_EQ(set.Has(Bound::Within(Net("11.0.0.0/8"))), Truth::kFalse);
  EXPECT_EQ(set.Has(Bound::Of(Net("a00::1"))), Truth::kFalse);
  EXPECT_EQ(set.Has(Bound::Any(Type::kAddress)), Truth::kMaybe);
}

TEST(MemberSet, ARangeMayBeAMemberIfItHoldsOne) {
  const MemberSet set({int64_t{7}, int64_t{-3}});
  EXPECT_EQ(set.Has(Bound::Between(-3, -3)), Truth::kTrue);
  EXPECT_EQ(set.Has(Bound::Between(0, 7)), Truth::kMaybe);
  EXPECT_EQ(set.Has(Bound::Between(-2, 6)), Truth::kFalse);
  EXPECT_EQ(MemberSet({}).Has(Bound::Any(Type::kText)), Truth::kFalse);
}

}  // namespace
}  // namespace needlepoint::bounds
