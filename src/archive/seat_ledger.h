// Remembers where the switches ran before a restore, which may have undone their moves.
//
// Each planner keeps a copy of their addresses beside its archive.
#pragma once

#include "archive/archive.h"

namespace needlepoint::archive {

class SeatLedger {
 public:
  using Addresses = std::map<std::string, std::string>;  // By switch.

  SeatLedger(const control::Context& context, std::shared_ptr<Disk> disk, const Archive& archive)
      : context_(context), disk_(std::move(disk)), archive_(archive) {}

  void Start();  // Does nothing without a disk.
  void Note(const plan::Members& latest);

  // Whether the switch was there until the restore took it away, and has not moved since.
  bool WasAt(const std::string& name, const std::string& address) const;

 private:
  struct Seats {
    std::string epoch;
    Addresses addresses;
    bool operator==(const Seats&) const = default;
  };

  const control::Context& context_;
  const std::shared_ptr<Disk> disk_;
  const Archive& archive_;
  std::optional<Seats> noted_;  // None until the disk is read.
  Addresses before_restore_;
};

}  // namespace needlepoint::archive
