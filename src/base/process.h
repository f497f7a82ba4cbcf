// Child processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace needlepoint {

struct Command {
  std::vector<std::string> arguments;  // The first is the program's path.
  std::filesystem::path log;           // Its output is appended; empty shares this process's.
  // Held for as long as it lives, so that LockHolder can find it and no twin can start.
  std::filesystem::path lock;
  bool outlives_parent = false;  // Otherwise the kernel kills it when the starting thread ends.
  bool inherits_environment = true;
};

struct Exit {
  int status = 0;
  int signal = 0;  // Not 0 if that is what ended it.

  std::string ToString() const;
};

// Runs in a session of its own, so that only its parent hears the terminal's Ctrl-C.
class Process {
 public:
  static absl::StatusOr<Process> Start(const Command& command);

  Process(Process&& other) noexcept { *this = std::move(other); }
  Process& operator=(Process&& other) noexcept;
  ~Process();  // Kills it and waits, unless it was released.

  pid_t pid() const { return pid_; }

  // Never blocks.
  std::optional<Exit> Poll();
  void Signal(int signal);
  // Leaves it running.
  void Release() { pid_ = 0; }

 private:
  explicit Process(pid_t pid) : pid_(pid) {}

  pid_t pid_ = 0;
  std::optional<Exit> exit_;
};

// The live process that holds a Command's lock. Unlike a file of process ids, it is never stale.
std::optional<pid_t> LockHolder(const std::filesystem::path& lock);

std::filesystem::path ThisProgram();

// Beside this program, or else on PATH.
absl::StatusOr<std::filesystem::path> FindProgram(const std::string& name);

// To the hard limit, which it returns.
uint64_t RaiseOpenFileLimit();

// Asks that this thread, while it waits in line for a core, get turns of this length and
// correspondingly fewer. Linux before 6.12 ignores that.
void AskForTurnsOf(Nanos length);

// Gives this thread the lowest priority, for good.
void YieldToOtherThreads();

struct ResourceUse {
  Nanos cpu = 0;
  int64_t peak_memory_bytes = 0;
};

// Of this process, or of another that is alive.
ResourceUse ResourceUseOf(pid_t pid);

}  // namespace needlepoint
