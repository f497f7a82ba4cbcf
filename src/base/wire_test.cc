#include "base/wire.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace needlepoint::wire
