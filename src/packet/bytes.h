// Big-endian numbers in byte strings. The caller checks the length.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

namespace needlepoint {

inline uint32_t Load8(std::string_view bytes, size_t at) { return static_cast<uint8_t>(bytes[at]); }
inline uint32_t Load16(std::string_view bytes, size_t at) {
  return boost::endian::load_big_u16(reinterpret_cast<const unsigned char*>(bytes.data() + at));
}
inline uint32_t Load32(std::string_view bytes, size_t at) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data() + at));
}

inline void AppendBig(std::string& out, uint64_t value, int bytes) {
  while (bytes-- > 0) out.push_back(static_cast<char>(value >> (8 * bytes)));
}

// What follows the first `count` bytes; empty if there are fewer.
inline std::string_view After(std::string_view bytes, size_t count) {
  bytes.remove_prefix(count < bytes.size() ? count : bytes.size());
  return bytes;
}

}  // namespace needlepoint
