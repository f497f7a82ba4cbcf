#include "program/key.h"

#include <algorithm>
#include <bit>

namespace needlepoint::program {
namespace {

int BitsKept(const Operand& operand, bool v6) { return v6 ? operand.v6_bits : operand.v4_bits; }

Prefix UnpackAddress(const Operand& operand, const uint32_t* words) {
  const uint32_t count = WordsOf(operand);
  const bool v6 = count == 5 ? *words++ != 0 : count == 4;
  const Prefix address =
      v6 ? Prefix::V6(uint64_t{words[0]} << 32 | words[1], uint64_t{words[2]} << 32 | words[3])
         : Prefix::V4(words[0]);
  return address.Truncated(BitsKept(operand, v6));
}

void PackAddress(const Operand& operand, const Prefix& whole, Key& key) {
  const Prefix address = whole.Truncated(BitsKept(operand, whole.v6));
  const uint32_t count = WordsOf(operand);
  if (count == 5) key.push_back(address.v6 ? 1 : 0);
  key.push_back(address.high >> 32);
  if (count == 1) return;
  key.push_back(static_cast<uint32_t>(address.high));
  key.push_back(address.low >> 32);
  key.push_back(static_cast<uint32_t>(address.low));
}

}  // namespace

uint32_t WordsOf(std::span<const Operand> operands) {
  uint32_t words = 0;
  for (const Operand& operand : operands) words += WordsOf(operand);
  return words;
}

Prefix AddressIn(std::span<const Operand> operands, std::span<const uint32_t> key, size_t operand) {
  return UnpackAddress(operands[operand], key.data() + WordsOf(operands.first(operand)));
}

KeyValues UnpackKey(std::span<const Operand> operands, std::span<const uint32_t> key,
                    const Topology& topology) {
  KeyValues values;
  const uint32_t* words = key.data();
  for (const Operand& operand : operands) {
    if (Info(operand.field).type == Type::kAddress) {
      values.emplace_back(UnpackAddress(operand, words));
    } else if (operand.field == Field::kSwitch && *words < topology.switches.size()) {
      values.emplace_back(topology.switches[*words].name);
    } else if (operand.field == Field::kSite && *words < topology.sites.size()) {
      values.emplace_back(topology.sites[*words]);
    } else {
      values.emplace_back(int64_t{*words} >> operand.shift);
    }
    words += WordsOf(operand);
  }
  return values;
}

Key PackKey(std::span<const Operand> operands, const PacketBatch& batch, uint32_t i) {
  Key key;
  for (const Operand& operand : operands) {
    if (Info(operand.field).storage == Storage::kAddress) {
      PackAddress(operand, batch.packets[i].Address(operand.field), key);
    } else if (Info(operand.field).storage == Storage::kOrigin) {
      key.push_back(operand.field == Field::kSwitch ? batch.switch_index : batch.site_index);
    } else {
      key.push_back(batch.packets[i].Bits(operand.field) & operand.mask);
    }
  }
  return key;
}

std::optional<Key> ConvertKey(std::span<const Operand> from, const Key& key,
                              std::span<const Operand> to, std::span<const uint32_t> sources) {
  if (key.size() != WordsOf(from)) return std::nullopt;
  Key converted;
  for (size_t i = 0; i < to.size(); ++i) {
    if (Info(to[i].field).type == Type::kAddress) {
      const Prefix address = AddressIn(from, key, sources[i]);
      if ((Info(to[i].field).present & (address.v6 ? kHasIpv6 : kHasIpv4)) == 0)
        return std::nullopt;
      PackAddress(to[i], address, converted);
      continue;
    }
    const uint64_t bits = uint64_t{key[WordsOf(from.first(sources[i]))]} >> from[sources[i]].shift
                                                                                << to[i].shift;
    if ((bits & to[i].mask) != bits) return std::nullopt;
    converted.push_back(bits);
  }
  return converted;
}

Key MakeCellName(const Table& table, CellName name) {
  Key key = {name.position, name.cell};
  key.resize(WordsOf(table.keys) + 2);
  return key;
}

std::optional<CellName> ParseCellName(const Table& table, const Key& key) {
  if (!table.anonymous || key.size() != WordsOf(table.keys) + 2) return std::nullopt;
  return CellName{key[0], key[1]};
}

uint32_t BitmapMask(const Table& table) {
  if (table.elements.size() != 1 || WordsOf(table.elements) != 1) return 0;
  const Operand& element = table.elements[0];
  const FieldInfo& info = Info(element.field);
  if (info.storage == Storage::kOrigin) return 0;
  const auto bits_of = [&](const Operand& operand) -> uint32_t {
    if (info.type != Type::kAddress) return operand.mask & (~0U >> (32 - info.width));
    return ~uint64_t{0} << (32 - std::min<int>(operand.v4_bits, 32));
  };
  uint32_t mask = bits_of(element);
  for (const Operand& key : table.keys) {
    if (key.field == element.field) mask &= ~bits_of(key);
  }
  return mask != 0 && mask >> std::countr_zero(mask) < kMostBitmapBits ? mask : 0;
}

std::optional<uint32_t> RoutedKey(const Table& table) {
  for (uint32_t i = 0; i < table.keys.size(); ++i) {
    const auto tells = [&](const Route& route) {
      return route.prefix.length <= BitsKept(table.keys[i], route.prefix.v6);
    };
    if (table.keys[i].field == table.route_field && std::ranges::all_of(table.routes, tells)) {
      return i;
    }
  }
  return std::nullopt;
}

std::vector<Prefix> Outermost(std::vector<Prefix> prefixes) {
  std::ranges::sort(prefixes);
  std::vector<Prefix> outer;
  for (const Prefix& prefix : prefixes) {
    if (outer.empty() || !outer.back().Contains(prefix)) outer.push_back(prefix);
  }
  return outer;
}

std::vector<Prefix> Overlap(const Prefix& prefix, std::span<const Prefix> outermost) {
  const auto after = std::ranges::upper_bound(outermost, prefix);
  if (after != outermost.begin() && std::prev(after)->Contains(prefix)) return {prefix};
  return {after, std::find_if_not(after, outermost.end(),
                                  [&](const Prefix& other) { return prefix.Contains(other); })};
}

Router::Router(std::vector<Route> routes) : routes_(std::move(routes)) {
  std::ranges::sort(routes_);
  for (uint32_t i = 0; i < routes_.size(); ++i) {
    uint32_t parent = i - 1;
    while (parent != kNoRegion && !routes_[parent].prefix.Contains(routes_[i].prefix)) {
      parent = parents_[parent];
    }
    parents_.push_back(parent);
  }
}

uint32_t Router::RegionOf(const Prefix& address) const {
  const auto after = std::ranges::upper_bound(routes_, address, {}, &Route::prefix);
  uint32_t route = static_cast<uint32_t>(after - routes_.begin()) - 1;
  while (route != kNoRegion && !routes_[route].prefix.Contains(address)) route = parents_[route];
  return route == kNoRegion ? kNoRegion : routes_[route].region;
}

}  // namespace needlepoint::program
