// The settings by which one switch's capture is counted.
#pragma once

#include "config/config.h"

namespace needlepoint {

struct CaptureRules {
  static constexpr uint32_t kUsualMtu = 1'500;

  static CaptureRules Of(const Config& config, const std::string& switch_name) {
    CaptureSettings settings;
    for (const std::string& name : {std::string(kEveryCapture), switch_name}) {
      if (config.captures.contains(name)) settings.Override(config.captures.at(name));
    }
    return {.switch_name = switch_name,
            .ports = settings.ports,
            .core_ports = MakeTopology(config, {switch_name}).switches[0].core_ports,
            .mtu = static_cast<uint32_t>(settings.mtu.value_or(kUsualMtu)),
            .counts_repeats = settings.counts_repeats.value_or(false),
            .tunnel = settings.tunnel};
  }

  std::string switch_name;
  std::optional<std::vector<uint32_t>> ports;  // An empty list is "all".
  std::vector<uint32_t> core_ports;
  uint32_t mtu = kUsualMtu;
  bool counts_repeats = false;
  std::optional<MirrorTunnel> tunnel;
};

}  // namespace needlepoint
