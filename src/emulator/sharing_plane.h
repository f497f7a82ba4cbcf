// The emulator, for a caller that runs many switches with one agent's pins and keeps what they
// count. bench/rig does that.
#pragma once

#include "emulator/sealed_window.h"
#include "emulator/taps.h"

namespace needlepoint::emulator {

class SharingPlane : public DataPlane {
 public:
  static std::unique_ptr<SharingPlane> Create(const SwitchLimits& limits, Nanos window_length,
                                              const Topology& topology, uint32_t switch_index);

  // What a Begin would now open each table with. It prepares them.
  virtual std::vector<TableEntries> NextEntries() = 0;

  // In place of Begin, with another plane's NextEntries for the program that was just installed.
  virtual void BeginWith(Window window, std::span<const TableEntries> entries) = 0;

  virtual std::unique_ptr<SealedWindow> SealWindow() = 0;
  std::unique_ptr<Snapshot> Seal() final { return SealWindow(); }
};

}  // namespace needlepoint::emulator
