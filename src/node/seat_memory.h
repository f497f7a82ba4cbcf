// What a switch knows of its own past, which a restore makes the store forget.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "plan/members.h"

namespace needlepoint::node {

// Whether no switch of that name joins, moves or leaves from that window on.
bool KnowsNothingSince(const plan::Members& members, std::string_view name, Window since);

// That it was a member is known only to the process: one that was stopped may have been replaced
// meanwhile. That its name has moved to another host is also kept in a file.
class SeatMemory {
 public:
  struct Self {
    std::string cluster_id;
    std::string name;
    std::string address;
  };

  explicit SeatMemory(std::filesystem::path dir = {}) : dir_(std::move(dir)) {}

  // Takes the latest plan's members, and the store's epoch. Fails if they give the switch a place
  // that it has moved from, as it would count none of its name's packets there.
  absl::Status Note(const Self& self, const plan::Members& members, Window from, Window now,
                    const std::string& epoch);

  // Whether any process has been a member under this name and address, with this folder.
  bool HasServed(const Self& self) const;

  // Whether it was a member until a restore undid that.
  bool Returns() const { return returns_; }

 private:
  struct Seen {
    std::string epoch;
    Window from = 0;
  };

  std::filesystem::path ServedSign(const Self& self) const;
  void Load(const Self& self);
  void SetMoved(std::optional<Window> window);

  std::filesystem::path dir_;
  std::filesystem::path file_;
  std::optional<Seen> seen_;     // The latest plan in which it was a member.
  std::optional<Window> moved_;  // The first window in which another host had its name.
  // The epoch in which this process learned of that. Until it changes, a plan that takes the move
  // back has only replaced one that had not begun.
  std::optional<std::string> moved_in_;
  bool returns_ = false;
};

}  // namespace needlepoint::node
