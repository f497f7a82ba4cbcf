#include "base/wire.h"

#include <gtest/gtest.h>

#include <set>

#include "base/wire_layout.h"

namespace needlepoint::wire {
namespace {

enum class Colour : uint8_t { kRed, kBlue };
struct Nothing {
  bool operator==(const Nothing&) const = default;
};
struct Tree {
  int64_t number = 0;
  double ratio = 0;
  Colour colour = Colour::kRed;
  std::optional<std::string> label;
  std::variant<std::monostate, Nothing, int64_t, std::string> choice;
  std::map<std::string, uint32_t> counts;
  absl::InlinedVector<uint32_t, 4> words;
  std::vector<Tree> children;
  bool operator==(const Tree&) const = default;
};

Tree Sample() {
  return {-7,     0.25,       Colour::kBlue, "leaf",
          "text", {{"a", 1}}, {1, 2, 3},     {Tree{}, Tree{.number = 9}}};
}

TEST(Wire, RoundTripsNestedStructs) { EXPECT_EQ(*Decode<Tree>(Encode(Sample())), Sample()); }

TEST(Wire, RefusesEveryTruncation) {
  const std::string bytes = Encode(Sample());
  for (size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(Decode<Tree>(bytes.substr(0, length)).ok()) << length;
  }
}

TEST(Wire, RefusesForgedLengths) {
  EXPECT_FALSE(Decode<std::vector<Tree>>(Encode(uint64_t{1} << 60)).ok());
}

template <typename Leaf>
struct Deep {
  std::map<std::string, std::optional<std::variant<int, std::vector<Leaf>>>> leaves;
  std::vector<Deep> children;
};
template <typename First, typename Second>
struct Two {
  First first;
  Second second;
};

TEST(Wire, TheLayoutChangesWithAnyNestedField) {
  const std::set<uint32_t> layouts = {LayoutOf<Deep<Two<int64_t, double>>>(1),
                                      LayoutOf<Deep<Two<int64_t, double>>>(2),
                                      LayoutOf<Deep<Two<double, int64_t>>>(1),
                                      LayoutOf<Deep<Two<uint64_t, double>>>(1),
                                      LayoutOf<Deep<Two<int32_t, double>>>(1),
                                      LayoutOf<Deep<Two<int64_t, Two<double, bool>>>>(1),
                                      LayoutOf<Deep<Two<int64_t, std::optional<double>>>>(1),
                                      LayoutOf<Deep<Tree>>(1)};
  EXPECT_EQ(layouts.size(), 8);
}

struct Ascending {
  int64_t low, high;
};
struct Descending {
  int64_t high, low;
};

TEST(Wire, TheLayoutShowsTwoLikeFieldsSwapped) {
  EXPECT_NE(LayoutOf<Ascending>(1), LayoutOf<Descending>(1));
}

enum class Renumbered : uint8_t { kBlue, kRed };

TEST(Wire, TheLayoutShowsARenumberedEnum) {
  EXPECT_NE(LayoutOf<Colour>(1), LayoutOf<Renumbered>(1));
}

// Or else two builds of one release would not understand each other.
TEST(Wire, TheLayoutDependsOnNoCompiler) {
  LayoutText layout;
  layout.Add<Deep<Two<Colour, double>>>();
  EXPECT_EQ(
      layout.text(),
      "struct( map( text( ) optional( variant( int31 list( struct( enum( int8 ) 0=kRed 1=kBlue "
      "real53 ) first second ) ) ) ) list( ^0 ) ) leaves children ");
}

}  // namespace
}  // namespace needlepoint::wire
