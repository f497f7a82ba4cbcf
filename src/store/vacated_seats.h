// Where switches have moved away from. A restore can give a switch its old address again, and a
// process there that never saw the move would answer for it with none of its packets.
//
//   vacated/<hash>  a VacatedSeat (JSON) that a restore has brought back
//
// Each planner and stream node keeps the moves in a file, and tells the others through the store.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "plan/members.h"
#include "runtime/environment.h"
#include "store/store.h"

namespace needlepoint::store {

// One term of a switch at an address. No plan lengthens it, unless the store has gone back.
struct VacatedSeat {
  uint32_t id = 0;
  std::string name;
  std::string address;
  Window first = 0;
  Window last = 0;
  auto operator<=>(const VacatedSeat&) const = default;
};

// It must outlive the running of the environment. The nodes of a host may share the file.
class VacatedSeats {
 public:
  VacatedSeats(Store& store, runtime::Environment& environment, std::filesystem::path file);

  void Note(const plan::Members& latest);

  bool has_read_store() const { return has_read_store_; }

  // Whether the plans count that id in a window by which its switch had moved away. Until a plan is
  // noted, whether they may.
  bool HadLeft(uint32_t id, Window window) const;
  std::set<uint32_t> StillRefilled() const;  // The ids for which that has no end.

 private:
  struct Refill {
    Window left_after = 0;
    Window until = 0;
  };
  struct PlannedTerm {
    VacatedSeat seat;
    bool requested = false;
  };

  // That term in the latest plan. If a restore has undone it, the switch's next takes its place,
  // if the process at that address may have got it by itself.
  std::optional<VacatedSeat> AsPlanned(VacatedSeat seat) const;
  void Read();
  void Follow(Revision after);
  void Take(const std::vector<Entry>& entries);
  void FindRefilled();
  void Share();
  void Save();

  Store& store_;
  runtime::Environment& environment_;
  const std::filesystem::path file_;
  std::set<VacatedSeat> own_;
  std::set<VacatedSeat> stored_;
  // Every term in the latest plan, by its switch's name and its first window.
  std::optional<std::map<std::pair<std::string, Window>, PlannedTerm>> planned_;
  std::map<uint32_t, Refill> refilled_;
  bool has_read_store_ = false;
};

}  // namespace needlepoint::store
