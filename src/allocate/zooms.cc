#include "allocate/zooms.h"

#include <algorithm>

#include "allocate/tuple_prices.h"

namespace needlepoint::allocate {
namespace {

constexpr size_t kMaxZooms = 16'384;

// Appends the prefixes of `length` under `prefix` that training saw packets for.
void FindUsed(const Prefix& prefix, int length, const split::Source& source,
              const SampleIndex::Selection& selection, std::vector<Prefix>& used) {
  const bool scoped = source.shape.keys[source.shape.zoom_key].field == source.scope_field;
  const auto overlaps = [&](const Prefix& scope) { return scope.Overlaps(prefix); };
  if (selection.In(prefix).empty() || (scoped && std::ranges::none_of(source.scope, overlaps)))
    return;
  if (prefix.length == length) return used.push_back(prefix);
  // The index cannot tell the halves of a longer prefix apart.
  if (prefix.length >= 64) {
    const auto [batch, i] = selection.At(selection.In(prefix).front());
    const Field field = source.shape.keys[source.shape.zoom_key].field;
    return used.push_back(batch.packets[i].Address(field).Truncated(length));
  }
  for (const bool upper : {false, true})
    FindUsed(prefix.Half(upper), length, source, selection, used);
}

}  // namespace

void AddZoomLevels(split::Source& source, int step_bits) {
  program::Table& shape = source.shape;
  const auto one_version = [](const program::Operand& key) {
    return Info(key.field).type == Type::kAddress && Info(key.field).present != kHasIp;
  };
  auto key = std::ranges::find(shape.keys, source.scope_field, &program::Operand::field);
  if (key == shape.keys.end()) key = std::ranges::find_if(shape.keys, one_version);
  if (key == shape.keys.end() || !one_version(*key)) return;
  const int bits = Info(key->field).present == kHasIpv6 ? key->v6_bits : key->v4_bits;
  if (bits <= step_bits) return;
  shape.zoom_key = key - shape.keys.begin();
  for (int length = step_bits; length < bits; length += step_bits)
    shape.zoom_levels.push_back(length);
  shape.zoom_levels.push_back(bits);
}

Zooms FindZooms(const Tap& leader, const Training& training, const Network& network) {
  const split::Source& source = leader.source;
  const Field field = source.shape.keys[source.shape.zoom_key].field;
  const SampleIndex::Selection selection = training.index().Select(source.shape, field);
  if (leader.load.packets <= 0 || selection.All().empty()) return {};
  // A scope on another field is taken to hold the same share of every prefix.
  const double all = static_cast<double>(selection.All().size()) * training.scale();
  const double scale =
      training.scale() * (field == source.scope_field ? 1 : leader.load.packets / all);

  Zooms zooms;
  std::vector<Prefix> open = {Prefix::All(Info(field).present == kHasIpv6)};
  for (const uint8_t length : source.shape.zoom_levels) {
    std::vector<Prefix> used;
    for (const Prefix& prefix : open) FindUsed(prefix, length, source, selection, used);
    open.clear();
    for (const Prefix& prefix : used) {
      const double packets =
          std::min(static_cast<double>(selection.In(prefix).size()) * scale, leader.load.packets);
      zooms.cell_sightings += Sightings(packets, network);
      const double value = packets * leader.load.volume / leader.load.packets;
      if (value > static_cast<double>(leader.threshold) && zooms.prefixes.size() < kMaxZooms &&
          length < source.shape.zoom_levels.back()) {
        open.push_back(prefix);
        zooms.prefixes.push_back(prefix);
      }
    }
  }
  return zooms;
}

}  // namespace needlepoint::allocate
