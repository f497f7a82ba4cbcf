// Zeroed memory in huge pages, as registers are touched at random.
#pragma once

#include <atomic>
#include <cstddef>

namespace needlepoint::emulator {

// Only what has been taken and touched is resident.
class RegisterMemory {
 public:
  explicit RegisterMemory(size_t bytes);
  RegisterMemory(const RegisterMemory&) = delete;
  RegisterMemory& operator=(const RegisterMemory&) = delete;
  ~RegisterMemory();

  size_t size() const { return bytes_; }

  // Thread-safe. Needs that many to be left.
  std::byte* Take(size_t bytes);

  // All that was taken must be zero again.
  void TakeBack() { taken_ = 0; }

 private:
  size_t bytes_;
  void* mapping_;
  std::atomic<size_t> taken_ = 0;
};

}  // namespace needlepoint::emulator
