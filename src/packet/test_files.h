// Files and bytes for tests of capture reading.
#pragma once

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace needlepoint {

// Spaces are ignored.
inline std::string Hex(const std::string& digits) {
  return absl::HexStringToBytes(absl::StrReplaceAll(digits, {{" ", ""}}));
}

class TestWithFolder : public testing::Test {
 protected:
  TestWithFolder() { std::filesystem::create_directories(folder_); }
  ~TestWithFolder() override { std::filesystem::remove_all(folder_); }

  std::filesystem::path Save(const std::string& name, const std::string& bytes) {
    std::ofstream(folder_ / name, std::ios::binary) << bytes;
    return folder_ / name;
  }

  const std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("needlepoint-test-" + std::to_string(getpid()));
};

}  // namespace needlepoint
