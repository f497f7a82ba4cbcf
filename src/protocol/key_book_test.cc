#include "protocol/key_book.h"

#include <gtest/gtest.h>

#include "base/wire.h"

namespace needlepoint::protocol {
namespace {

std::vector<program::Focus> PinsOf(uint32_t first, uint32_t count) {
  program::Focus focus{.tap = Mix(1)};
  for (uint32_t i = first; i < first + count; ++i)
    focus.pins.push_back({static_cast<uint32_t>(Mix(i)) | 1U << 31});
  return {focus, focus};
}

std::string Pack(KeyBook& book, uint32_t switch_index, const std::vector<program::Focus>& focus) {
  std::string only;
  book.Pack({&switch_index, 1}, focus, [&](uint32_t, std::string one) { only = std::move(one); });
  return only;
}

TEST(KeyBook, AsksComeBackWhole) {
  const program::Ask bare;
  const program::Ask full{
      .view = Mix(3),
      .window = -1,
      .summary = true,
      .usual = {{.packets = 1ULL << 40, .spills_whole = false}},
      .cutoff = 0,
      .slices = 0,
      .cell_cutoffs = {{{}, program::kUnbounded}},
      .except = {{1}, program::Key(100, 7)},
      .fetches = {{.of = program::Fetch::Of::kKey, .known = {{1}, {2}}}, {.known = {{1}, {2}}}},
      .known_skips = program::Skipped{}};
  const std::array asks = {&full, &bare};
  KeyBook book;
  KeyBookCopy copy;
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(wire::Encode(copy.UnpackAsks(book.Pack(0, asks))),
              wire::Encode(std::vector{full, bare}));
  }
  EXPECT_FALSE(copy.TakeLack());
}

TEST(KeyBook, OnlyNewPinsAreSpelledOut) {
  KeyBook book;
  EXPECT_GT(Pack(book, 0, PinsOf(0, 100)).size(), 600);
  EXPECT_LT(Pack(book, 0, PinsOf(10, 100)).size(), 200);
  EXPECT_GT(Pack(book, 1, PinsOf(10, 100)).size(), 600);
}

TEST(KeyBook, SwitchesThatKnowDifferentKeysAllReadWhatIsPackedOnce) {
  KeyBook book;
  std::array<KeyBookCopy, 3> copies;
  copies[0].UnpackFocus(Pack(book, 0, PinsOf(0, 100)));
  copies[1].UnpackFocus(Pack(book, 1, PinsOf(50, 100)));
  const std::vector<program::Focus> pins = PinsOf(40, 100);
  for (const bool again : {false, true}) {
    book.Pack(std::array{0U, 1U, 2U}, pins, [&](uint32_t index, const std::string& packed) {
      EXPECT_EQ(wire::Encode(copies[index].UnpackFocus(packed)), wire::Encode(pins));
      EXPECT_FALSE(copies[index].TakeLack());
      EXPECT_EQ(packed.size() < 200, again);
    });
  }
}

TEST(KeyBook, LossesRestartsAndNewEditionsNeverChangeWhatIsRead) {
  uint64_t draws = 0;
  const auto random = [&] { return Mix(++draws); };
  KeyBook book;
  KeyBookCopy copy;
  int unread = 0;
  for (uint32_t i = 0; i < 3'000; ++i) {
    if (random() % 500 == 0) book = {};
    if (random() % 500 == 0) copy = {};
    const std::vector<program::Focus> pins = PinsOf(30 * i, 60);
    const std::string packed = Pack(book, 0, pins);
    if (random() % 3 == 0) continue;
    std::vector<program::Focus> read = copy.UnpackFocus(packed);
    if (read.empty()) {
      ++unread;
      ASSERT_TRUE(copy.TakeLack());
      book.Forget(0);
      read = copy.UnpackFocus(Pack(book, 0, pins));
    }
    ASSERT_EQ(wire::Encode(read), wire::Encode(pins)) << i;
  }
  EXPECT_GT(unread, 100);
}

TEST(KeyBook, AnEarlierProcesssKeysAreNotTakenForItsSuccessors) {
  KeyBook earlier;
  KeyBookCopy copy;
  ASSERT_FALSE(copy.UnpackFocus(Pack(earlier, 0, PinsOf(0, 5))).empty());
  KeyBook successor;
  Pack(successor, 0, PinsOf(5, 5));  // It is lost.
  EXPECT_TRUE(copy.UnpackFocus(Pack(successor, 0, PinsOf(5, 5))).empty());
}

}  // namespace
}  // namespace needlepoint::protocol
