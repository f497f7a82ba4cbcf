// The data planes of all switches. Each window is counted or restored for all of them at once, so
// that only as many need registers as there are threads.
#pragma once

#include <map>
#include <mutex>

#include "rig/cache.h"

namespace needlepoint::rig {

// How the entries that were asked for differ from those that a cached window was counted with.
struct Drift {
  static Drift Between(const Tables& asked, const Tables& cached);

  double Percent() const;  // Of those that either has.

  int64_t shared = 0;
  int64_t lacking = 0;  // In the cached window.
  int64_t unasked = 0;
};

struct WindowSource {
  Window window = 0;
  bool counted = false;        // Now, from its packets, with the entries that were asked for.
  std::optional<Drift> drift;  // If the cache had the window under the same program.
};

class Fleet {
 public:
  // A cached window is counted again if it has drifted further. The references outlive the fleet.
  Fleet(const Network& network, const Cache& cache, double most_drift_percent);

  // For a real switch, in place of its emulator. It must be given no packets, and may be used on
  // any thread. The fleet outlives it. While the switch is slow, the others never get its focus, as
  // it begins late enough to have more.
  std::unique_ptr<emulator::DataPlane> PlaneFor(uint32_t index,
                                                traffic::DelayByWindow delay = nullptr);

  // Call it for each window, after the switches have begun that and before they look at it. All get
  // the program and the focus of the one that was sent most focus.
  absl::StatusOr<WindowSource> Make(Window window, size_t threads);

 private:
  class Plane;

  // What an agent told its data plane before one Prepare or Begin.
  struct Change {
    std::shared_ptr<const program::Program> program;
    std::vector<program::Focus> focus;
  };
  struct Offer {
    int64_t items = -1;
    uint32_t index = 0;
    std::vector<Change> changes;
  };

  void NoteBegin(Window window, Offer offer);
  absl::StatusOr<Tables> Refine(Window window);
  Counted* Find(Window window, uint32_t index);

  const Network& network_;
  const Cache& cache_;
  const double most_drift_percent_;
  const std::unique_ptr<emulator::SharingPlane> leader_;  // It sees focus, but no packets.
  std::shared_ptr<const program::Program> program_ = std::make_shared<program::Program>();
  Restorer restorer_{network_};
  std::map<Window, std::vector<Counted>> made_;  // By switch, until it takes them.

  std::mutex offers_mutex_;
  std::map<Window, Offer> offers_;  // The best.
};

}  // namespace needlepoint::rig
