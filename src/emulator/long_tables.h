// A switch's tables whose banks swap less often than once a window.
//
// The emulator builds all its registers anew for each program. So each long table runs in an
// emulator of its own, which lasts for as long as the programs have that table. The limits are
// checked on the whole program.
#pragma once

#include <map>

#include "emulator/data_plane.h"

namespace needlepoint::emulator {

struct PlaneSetup {
  SwitchLimits limits;
  Nanos window_length = 0;
  Topology topology;
  uint32_t switch_index = 0;
  int workers = 1;
};

// It runs only the tables of that period, and is begun with the period's last window.
std::unique_ptr<DataPlane> MakePlane(const PlaneSetup& setup, Period period);

// Its methods are called as DataPlane's are.
class LongTables {
 public:
  explicit LongTables(PlaneSetup setup) : setup_(std::move(setup)) {}

  void Install(const program::Program& checked);
  void SetMembership(const DataPlane::Serves& serves) { serves_ = serves; }
  void Apply(const program::Focus& focus);
  void AddWanted(std::vector<program::Focus>& wanted) const;
  void Prepare();
  void Begin(Window window);
  void Process(const PacketBatch& batch, int worker);
  // These add the tables whose periods end with this window to the reading of the others.
  std::unique_ptr<Preview> Peek(std::unique_ptr<Preview> others);
  std::unique_ptr<Snapshot> Seal(std::unique_ptr<Snapshot> others);

  bool AnyRuns() const { return !running_.empty(); }

 private:
  struct Table;
  using Tables = std::map<uint64_t, std::shared_ptr<Table>>;  // By a hash of the layout.

  uint64_t LayoutOf(program::Program own) const;
  absl::StatusOr<std::shared_ptr<Table>> Make(program::Program own,
                                              const program::Program& whole) const;

  const PlaneSetup setup_;
  Tables staged_;
  Tables running_;
  Window window_ = 0;
  DataPlane::Serves serves_ = [](Window) { return true; };
  bool counts_ = true;  // In the open window.
};

// `plane` runs the other tables.
std::unique_ptr<DataPlane> WithLongTables(std::unique_ptr<DataPlane> plane, PlaneSetup setup);

}  // namespace needlepoint::emulator
