// Marks the assertions that show an open bug. For tests only.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace needlepoint {

// Runs `statements`, in which at least one EXPECT must fail. A failed ASSERT is a real failure.
void ExpectKnownBug(const auto& statements, const char* file, int line) {
  testing::TestPartResultArray parts;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&parts);
    statements();
  }
  bool shown = false;
  for (int i = 0; i < parts.size(); ++i) {
    const testing::TestPartResult& part = parts.GetTestPartResult(i);
    if (part.fatally_failed()) ADD_FAILURE_AT(file, line) << part;
    shown |= part.nonfatally_failed();
  }
  if (!shown) ADD_FAILURE_AT(file, line) << "This known bug no longer shows.";
}

}  // namespace needlepoint

#define KNOWN_BUG(...) ::needlepoint::ExpectKnownBug([&] { __VA_ARGS__; }, __FILE__, __LINE__)
