#include "query/bare_networks.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <bit>

namespace needlepoint::query {
namespace {

constexpr int kUsualIpv4Length = 24;
constexpr int kUsualIpv6Length = 64;
constexpr int kFewestBitsOfARange = 3;  // Two unrelated hosts often look like a smaller one.

bool BeginsNetworkOf(const Prefix& address, int64_t length) {
  if (length <= 0 || length > address.length) return false;
  const Prefix network = address.Truncated(static_cast<int>(length));
  return network.high == address.high && network.low == address.low;
}

// The length that the cell may give to a network at this address, or 0.
int64_t LengthIn(const Value& cell, const Prefix& address) {
  if (const auto* number = std::get_if<int64_t>(&cell)) return *number;
  const auto* text = std::get_if<std::string>(&cell);
  if (text == nullptr) return 0;
  if (int length = 0; absl::SimpleAtoi(absl::StripPrefix(*text, "/"), &length)) return length;
  const std::optional<Prefix> other = ParsePrefix(*text);
  if (!other || !other->IsAddress() || other->v6 != address.v6) return 0;
  const int ones = std::countl_one(other->high);
  if (ones >= 8 && BeginsNetworkOf(*other, ones)) return ones;
  // A wildcard mask and a range's last address both have ones where the network ends in zeros.
  const int host_bits =
      std::countr_one(address.v6 ? other->low & ~address.low : (other->high & ~address.high) >> 32);
  return host_bits < kFewestBitsOfARange ? 0 : address.length - host_bits;
}

// On a link of two hosts, one of them has the network's address.
bool IsMask(const Value& cell) {
  const auto* text = std::get_if<std::string>(&cell);
  return text != nullptr && text->starts_with("255.") && !text->ends_with(".254");
}

}  // namespace

bool IsRound(const Prefix& address) {
  return BeginsNetworkOf(address, address.v6 ? kUsualIpv6Length : kUsualIpv4Length);
}

bool BeginNetworks(const TableColumn& addresses, std::span<const TableColumn> columns) {
  const auto has_lengths = [&](const TableColumn& column) {
    bool some_network = false;
    for (size_t row = 0; row < column.codes.size(); ++row) {
      const auto& address = std::get<Prefix>(addresses.values[addresses.codes[row]]);
      if (column.codes[row] == 0 || (address.high | address.low) == 0) continue;
      const Value& cell = column.values[column.codes[row]];
      const int64_t length = LengthIn(cell, address);
      if (!BeginsNetworkOf(address, length)) {
        if (IsMask(cell)) continue;  // It may be an interface's address.
        return false;
      }
      some_network |= length < address.length;
    }
    return some_network;
  };
  return std::ranges::any_of(columns, has_lengths);
}

}  // namespace needlepoint::query
