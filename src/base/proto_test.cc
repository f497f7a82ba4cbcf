#include "base/proto.h"

#include <gmock/gmock.h>

namespace needlepoint::proto {
namespace {

struct Limits {
  int32_t low = -1;
  double share = 0;
  bool operator==(const Limits&) const = default;
};
struct Nothing {
  bool operator==(const Nothing&) const = default;
};
struct Everything {
  Limits limits = {5};
  std::vector<uint32_t> numbers = {1};
  std::vector<std::optional<std::string>> texts;
  std::optional<std::vector<Limits>> lists;
  std::map<std::string, std::array<uint8_t, 2>> named;
  std::variant<int64_t, Nothing> either;
  bool on = true;
  bool operator==(const Everything&) const = default;
};

template <typename T>
struct Bulk {
  T record;
};

}  // namespace

template <typename T>
inline constexpr bool kIsBulk<Bulk<T>> = true;

namespace {

template <typename To, typename From>
absl::StatusOr<To> ThroughPacking(const From& value) {
  const std::string bytes = Encode(std::vector<Bulk<From>>{{value}});
  NP_ASSIGN_OR_RETURN(const auto list, Decode<std::vector<Bulk<To>>>(bytes));
  return list.at(0).record;
}

TEST(Proto, KeepsValuesThatAreEmptyOrAnothersDefault) {
  for (const Everything& value :
       {Everything{},
        Everything{{}, {}, {std::nullopt, ""}, std::vector<Limits>(), {{"", {}}}, Nothing{}},
        Everything{{0, 0.5}, {0, ~0U}, {"a"}, {{{}, {7}}}, {{"b", {1, 2}}}, -3, false}}) {
    EXPECT_EQ(Decode<Everything>(Encode(value)).value(), value);
    EXPECT_EQ(ThroughPacking<Everything>(value).value(), value);
  }
}

struct Earlier {
  uint32_t id = 0;
  std::string name;
};
struct Later {
  uint32_t renamed = 0;
  std::string name;
  uint32_t added = 9;
};

TEST(Proto, WritesTheStandardsBytes) {
  EXPECT_EQ(Encode(Earlier{150, "a"}), "\x08\x96\x01\x12\x01\x61");
}

TEST(Proto, AnEarlierReleaseReadsALaterOneUntilThatUsesSomethingNew) {
  EXPECT_EQ(Decode<Later>(Encode(Earlier{4}))->added, 9);
  EXPECT_EQ(Decode<Earlier>(Encode(Later{4}))->id, 4);
  EXPECT_THAT(Decode<Earlier>(Encode(Later{4, "", 0})).status().ToString(),
              testing::HasSubstr("later release"));
  EXPECT_FALSE(Decode<std::variant<Earlier>>(Encode(std::variant<Earlier, Later>(Later{}))).ok());

  EXPECT_EQ(ThroughPacking<Later>(Earlier{4})->added, 9);
  EXPECT_EQ(ThroughPacking<Earlier>(Later{4})->id, 4);
  EXPECT_THAT(ThroughPacking<Earlier>(Later{4, "", 0}).status().ToString(),
              testing::HasSubstr("later release"));
}

TEST(Proto, AFieldChangesAFingerprintOnlyOnceItIsUsed) {
  const uint64_t earlier = Fingerprint(std::vector<Earlier>{{4, "a"}, {}}, 7);
  EXPECT_EQ(Fingerprint(std::vector<Later>{{4, "a"}, {}}, 7), earlier);
  EXPECT_NE(Fingerprint(std::vector<Later>{{4, "a", 0}, {}}, 7), earlier);
  EXPECT_NE(Fingerprint(std::vector<Later>{{}, {4, "a"}}, 7), earlier);
}

struct Roomy {
  std::optional<std::array<uint8_t, 1 << 20>> content;
};
struct Nest {
  std::vector<Nest> inner;
};

TEST(Proto, RefusesWhatWouldFillTheMemoryOrTheStack) {
  const std::vector<Nothing> many(1'000);
  EXPECT_THAT(ThroughPacking<std::vector<Roomy>>(std::vector<Earlier>(1'000)).status().ToString(),
              testing::HasSubstr("too much memory"));
  EXPECT_THAT(Decode<std::vector<Roomy>>(Encode(many)).status().ToString(),
              testing::HasSubstr("too much memory"));
  Nest outermost;
  Nest* innermost = &outermost;
  for (int i = 0; i <= wire::kMaxDepth; ++i) innermost = &innermost->inner.emplace_back();
  EXPECT_THAT(Decode<Nest>(Encode(outermost)).status().ToString(), testing::HasSubstr("deeply"));
  EXPECT_THAT(ThroughPacking<Nest>(outermost).status().ToString(), testing::HasSubstr("deeply"));
}

}  // namespace
}  // namespace needlepoint::proto
