// One command at a time starts or stops processes in a folder.
#pragma once

#include "base/file.h"
#include "deploy/state_folder.h"

namespace needlepoint::cli {

// Holds a lock on a file that no other user can open, and deletes the file when it goes.
class Turn {
 public:
  Turn(Descriptor lock, std::filesystem::path file)
      : lock_(std::move(lock)), file_(std::move(file)) {}
  Turn(Turn&&) = default;
  Turn& operator=(Turn&&) = delete;
  ~Turn();

 private:
  Descriptor lock_;
  std::filesystem::path file_;
};

// Waits until no other command has its turn in the folder, which must exist.
absl::StatusOr<Turn> TakeTurn(const deploy::StateFolder& folder);

}  // namespace needlepoint::cli
