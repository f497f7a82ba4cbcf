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
  EXPECT_GT(book.Pack(0, PinsOf(0, 100)).size(), 600);
  EXPECT_LT(book.Pack(0, PinsOf(10, 100)).size(), 200);
  EXPECT_GT(book.Pack(1, PinsOf(10, 100)).size(), 600);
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
    const std::string packed = book.Pack(0, pins);
    if (random() % 3 == 0) continue;
    std::vector<program::Focus> read = copy.UnpackFocus(packed);
    if (read.empty()) {
      ++unread;
      ASSERT_TRUE(copy.TakeLack());
      book.Forget(0);
      read = copy.UnpackFocus(book.Pack(0, pins));
    }
    ASSERT_EQ(wire::Encode(read), wire::Encode(pins)) << i;
  }
  EXPECT_GT(unread, 100);
}

TEST(KeyBook, AnEarlierProcesssKeysAreNotTakenForItsSuccessors) {
  KeyBookCopy copy;
  ASSERT_FALSE(copy.UnpackFocus(KeyBook().Pack(0, PinsOf(0, 5))).empty());
  KeyBook successor;
  successor.Pack(0, PinsOf(5, 5));  // It is lost.
  EXPECT_TRUE(copy.UnpackFocus(successor.Pack(0, PinsOf(5, 5))).empty());
}

}  // namespace
}  // namespace needlepoint::protocol
