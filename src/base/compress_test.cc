#include "base/compress.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace needlepoint {
namespace {

TEST(Compress, ALargeTextIsOneStreamThoughItIsMadeInPieces) {
  std::string text((10 << 20) + 3, 'a');
  for (size_t i = 0; i < text.size(); i += 4'099) text[i] = static_cast<char>(Mix(i));
  const std::string packed = Compress(text);
  EXPECT_LT(packed.size(), text.size() / 10);
  EXPECT_TRUE(Decompress(packed, text.size()).value() == text);
}

}  // namespace
}  // namespace needlepoint
