#include "packet/prefix.h"

#include <arpa/inet.h>
#include <endian.h>
#include <fmt/core.h>

#include <array>
#include <charconv>

namespace needlepoint {

std::optional<Prefix> ParsePrefix(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;  // inet_pton stops there.
  const size_t slash = text.find('/');
  const std::string address(text.substr(0, slash));
  const bool v6 = address.find(':') != std::string::npos;
  std::array<uint64_t, 2> bytes{};
  if (inet_pton(v6 ? AF_INET6 : AF_INET, address.c_str(), bytes.data()) != 1) return std::nullopt;
  const Prefix full{v6, be64toh(bytes[0]), be64toh(bytes[1]), static_cast<uint8_t>(v6 ? 128 : 32)};
  if (slash == std::string_view::npos) return full;

  uint8_t length = 0;
  const auto [end, error] = std::from_chars(text.begin() + slash + 1, text.end(), length);
  if (error != std::errc() || end != text.end() || length > full.length) return std::nullopt;
  const Prefix prefix = full.Truncated(length);
  if (prefix.high != full.high || prefix.low != full.low) return std::nullopt;
  return prefix;
}

std::string FormatAddress(const Prefix& prefix) {
  const std::array<uint64_t, 2> bytes{htobe64(prefix.high), htobe64(prefix.low)};
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(prefix.v6 ? AF_INET6 : AF_INET, bytes.data(), text.data(), text.size());
}

std::string FormatPrefix(const Prefix& prefix) {
  return fmt::format("{}/{}", FormatAddress(prefix), prefix.length);
}

}  // namespace needlepoint
