#include "packet/mirror_tunnel.h"

#include <algorithm>
#include <array>

namespace needlepoint {
namespace {

constexpr auto kNames = std::to_array<std::string_view>({"none", "erspan", "gre", "vxlan"});

}  // namespace

std::string_view NameOf(MirrorTunnel tunnel) { return kNames[static_cast<size_t>(tunnel)]; }

std::optional<MirrorTunnel> FindMirrorTunnel(std::string_view name) {
  const auto found = std::ranges::find(kNames, name);
  if (found == kNames.end()) return std::nullopt;
  return static_cast<MirrorTunnel>(found - kNames.begin());
}

}  // namespace needlepoint
