// Notices a mirror's tunnel that was steadily busy and has fallen silent. Each session of each
// sender is a tunnel here. One that is quiet, or that sends only once, is never missed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "packet/tunnel.h"

namespace needlepoint {

// What came in one window.
struct HeardTunnels {
  static constexpr int kParts = 32;  // Of a window.

  struct Heard {
    Prefix sender;
    uint64_t frames = 0;
    uint32_t parts = 0;  // A bit for each that had any.
  };

  // With a `window_length` of kNever, the frame stands for all parts.
  void Add(const Tunnel& tunnel, Nanos time, Nanos window_length);
  void Add(uint64_t session, const Heard& heard);

  absl::flat_hash_map<uint64_t, Heard> sessions;
};

class SilentTunnels {
 public:
  struct Silent {
    std::string sender;
    std::filesystem::path file;  // Empty if it has none.
  };

  // Each steady tunnel has an empty file in the folder, unless that is empty. So it is still missed
  // after a restart, and the operator dismisses it by deleting the file.
  explicit SilentTunnels(std::filesystem::path folder = {});

  // Takes the windows in order. Gives the tunnels that were silent for too long.
  std::vector<Silent> Find(const HeardTunnels& window);

 private:
  struct Session {
    // Gives whether it was silent for too long.
    bool Take(const HeardTunnels::Heard& heard);

    Prefix sender;
    int busy_windows = 0;   // In a row, until it is steady.
    int quiet_windows = 0;  // With a few frames, since the last busy one.
    int64_t silence = 0;    // These two are in parts of a window.
    double usual_pause = 0;
    int broken_windows = 0;    // In a row, that had both frames and too long a silence.
    int windows_to_learn = 0;  // After a restart, until its usual pause is known again.
    std::filesystem::path file;
  };

  void UpdateFile(uint64_t id, Session& session) const;

  const std::filesystem::path folder_;
  std::map<uint64_t, Session> sessions_;
};

}  // namespace needlepoint
