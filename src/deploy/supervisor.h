// Starts a cluster's nodes on this machine, and keeps them running.
#pragma once

#include <list>

#include "base/process.h"
#include "deploy/state_folder.h"
#include "runtime/event_loop.h"

namespace needlepoint::deploy {

// Its processes end with it, and with this process however that ends, unless they are detached.
class Supervisor {
 public:
  struct Options {
    std::filesystem::path cluster_file;
    StateFolder folder;
    bool detached = false;  // Processes stay after Release.
    // Asked when a process ends. If it says no, the loop is stopped with the process's last words.
    std::function<bool(const NodeName&, int earlier_restarts)> may_restart;
  };

  Supervisor(runtime::EventLoop& loop, Options options);
  ~Supervisor();

  absl::Status Start(const NodeName& node);
  void Release();

 private:
  struct Child {
    NodeName node;
    std::optional<Process> process;  // None while it waits to be restarted.
    Nanos started = 0;
    int restarts = 0;
  };

  absl::Status Launch(Child& child);
  void Check(Child& child);

  runtime::EventLoop& loop_;
  const Options options_;
  std::list<Child> children_;
};

}  // namespace needlepoint::deploy
