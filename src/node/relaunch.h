// Starts this process's program anew, from the file that is now at its path. The process keeps its
// id, its lock and its log, so whatever supervises it notices nothing.
#pragma once

#include <optional>
#include <vector>

#include "base/file.h"

namespace needlepoint::node {

class Relaunch {
 public:
  struct Sockets {
    Descriptor link;
    Descriptor listener;
  };

  // Make it before any file is opened: those that are open now stay so.
  Relaunch();

  // Those that the last Run left for this program, if that started it.
  std::optional<Sockets> TakeSockets() { return std::exchange(sockets_, std::nullopt); }

  // As it was started, so that a link to another release is followed anew.
  static std::string Program();

  // Returns only if it fails.
  absl::Status Run(int link, int listener) const;

 private:
  std::vector<int> first_files_;
  std::optional<Sockets> sockets_;
};

}  // namespace needlepoint::node
