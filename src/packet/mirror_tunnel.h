// The setting `tunnel`: what an operator says that a mirror arrives in.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace needlepoint {

// With kNone, the frames are the traffic even if they are all a tunnel's. kGre includes ERSPAN.
enum class MirrorTunnel : uint8_t { kNone, kErspan, kGre, kVxlan };

inline constexpr std::string_view kMirrorTunnelChoices = R"("erspan", "gre", "vxlan" or "none")";

std::string_view NameOf(MirrorTunnel tunnel);
std::optional<MirrorTunnel> FindMirrorTunnel(std::string_view name);

}  // namespace needlepoint
