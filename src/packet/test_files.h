// Files and bytes for tests of capture reading.
#pragma once

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "base/file.h"
#include "packet/bytes.h"

namespace needlepoint {

// Spaces are ignored.
inline std::string Hex(const std::string& digits) {
  return absl::HexStringToBytes(absl::StrReplaceAll(digits, {{" ", ""}}));
}

// A big-endian pcapng file starts with this, and goes on with blocks.
inline const std::string kBigSection =
    Hex("0a0d0d0a 0000001c 1a2b3c4d 0001 0000 ffffffffffffffff 0000001c");

inline std::string Block(uint32_t type, const std::string& hex) {
  const std::string body = Hex(hex);
  std::string length;
  AppendBig(length, body.size() + 12, 4);
  std::string block;
  AppendBig(block, type, 4);
  return block + length + body + length;
}

class TestWithFolder : public testing::Test {
 protected:
  std::filesystem::path Save(const std::string& name, const std::string& bytes) {
    std::ofstream(folder_ / name, std::ios::binary) << bytes;
    return folder_ / name;
  }

  const TemporaryFolder temporary_;
  const std::filesystem::path folder_ = temporary_.path();
};

}  // namespace needlepoint
