#include "allocate/zoom_room.h"

#include <algorithm>

#include "program/resources.h"
#include "program/zoom_rows.h"

namespace needlepoint::allocate {
namespace {

// A flood reaches about so many of the tables that count by destination.
constexpr size_t kHostRows = 4;

// Of one stage's register bits. The default switch has 32 blocks in a host row, which takes two
// thirds of a stage for all four, and 8 in a prefix row.
constexpr int64_t kStageBitsPerHostBlock = 250'000;
constexpr int64_t kStageBitsPerPrefixBlock = 1'000'000;
constexpr int64_t kFewestPrefixBlocks = 4;  // From /8 to /24, and one more.
constexpr int64_t kMostRowBlocks = 64;
constexpr uint32_t kZoomsPerPrefixRow = 256;
constexpr int64_t kSingleHostsDivisor = 4;  // Of a stage's exact entries.

struct ZoomWish {
  uint32_t table = 0;
  bool late = false;
  bool leads = false;
  bool hot = false;
  bool has_pins = false;
  double trouble = 0;  // How many of its readers have rows or have been inexact.

  // Narrow filters leave tables fewest pins of their own.
  auto Rank() const { return std::tuple(late, !leads, hot, -trouble); }
};

std::vector<ZoomWish> ZoomWishesOf(const std::vector<SharedTable>& shared,
                                   const program::Program& program) {
  std::vector<ZoomWish> wishes;
  for (uint32_t t = 0; t < shared.size(); ++t) {
    if (!program::PrefixKeyOf(program.tables[t])) continue;
    ZoomWish& wish = wishes.emplace_back(ZoomWish{t, shared[t].IsLate()});
    for (const Tap* tap : shared[t].taps) {
      wish.leads |= tap->role == Role::kLeader;
      wish.hot |= tap->load.hot;
      wish.has_pins |= tap->role != Role::kWhole && tap->want.pins > 0;
      wish.trouble += (tap->load.rows > 0 ? 1 : 0) + (tap->load.struggled ? 1 : 0);
    }
  }
  std::ranges::stable_sort(wishes, {}, &ZoomWish::Rank);
  return wishes;
}

program::ZoomRows WantedRows(const std::vector<SharedTable>& shared,
                             const program::Program& program, const Config& config) {
  const auto blocks = [&](int64_t stage_bits_each, int64_t fewest) {
    return static_cast<uint32_t>(std::clamp(config.limits.register_bits_per_stage / stage_bits_each,
                                            fewest, kMostRowBlocks));
  };
  program::ZoomRows rows;
  program::HostRows& hosts = rows.hosts;
  for (const ZoomWish& wish : ZoomWishesOf(shared, program)) {
    const program::Table& table = program.tables[wish.table];
    // The usual traffic of a hot table's /8 is far over any threshold for one key.
    if (config.levers.prefix_rows && wish.leads && !wish.hot) {
      rows.prefixes.push_back(
          {wish.table,
           blocks(kStageBitsPerPrefixBlock, kFewestPrefixBlocks) * program::kBlockCounters,
           kZoomsPerPrefixRow});
    }
    if (!config.levers.host_rows || !wish.has_pins || !program::SuitsHostRows(table)) continue;
    hosts.tables.push_back(wish.table);
    // A hot table's ordinary nets would take the blocks, and a count of opens has slots for a
    // flood.
    if (wish.leads && !wish.hot && !program::HasIpv6Keys(table) && !split::OnlyOpens(table))
      hosts.claimers.push_back(wish.table);
  }
  if (hosts.tables.empty()) return rows;
  hosts.seats.resize(kHostRows);
  hosts.claim_seats.resize(hosts.claimers.empty() ? 0 : kHostRows);
  hosts.blocks = blocks(kStageBitsPerHostBlock, 1);
  hosts.single_hosts =
      std::min<int64_t>(config.limits.exact_entries_per_stage / kSingleHostsDivisor,
                        int64_t{kHostRows} * hosts.blocks * program::kBlockCounters);
  return rows;
}

// The agent must also keep the time for a preview, if it had that.
bool FitsLike(const program::Program& with, const program::Program& without, const Config& config) {
  const auto has_preview = [&](const program::Program& program) {
    return 2 * program::UsageOf(program, config.limits).bank_bytes <=
           program::PerWindow(config.limits.register_read_bytes_per_second, config.window_length);
  };
  return program::Check(with, config.limits, config.window_length).ok() &&
         (has_preview(with) || !has_preview(without));
}

}  // namespace

program::ZoomRows MakeRoomToZoom(const std::vector<SharedTable>& shared, const Network& network,
                                 program::Program& program) {
  if (network.IsBaseline()) return {};
  program::ZoomRows rows = WantedRows(shared, program, network.config);
  program::HostRows& hosts = rows.hosts;
  while (!hosts.seats.empty() &&
         !program::PlaceAround(hosts, program, network.config.limits).ok()) {
    if (hosts.claim_seats.empty()) hosts = {};
    hosts.claim_seats.resize(hosts.claim_seats.size() / 2);
  }
  return rows;
}

size_t HostRowsBeside(const std::vector<SharedTable>& shared, const Network& network,
                      const program::Program& program) {
  program::Program with = program;
  with.zoom = {.hosts = WantedRows(shared, program, network.config).hosts};
  program::SeatZoomRows(with, network.config.limits);
  return FitsLike(with, program, network.config) ? with.zoom.hosts.seats.size() : 0;
}

absl::Status CheckHostRows(size_t rows, const std::vector<SharedTable>& shared,
                           const Network& network, const program::Program& program) {
  if (rows == 0 || HostRowsBeside(shared, network, program) >= rows ||
      WantedRows(shared, program, network.config).hosts.seats.empty())
    return absl::OkStatus();
  return OverLimit("the switches would have no room left to count flooded hosts");
}

program::Program LendZoomRows(const std::vector<SharedTable>& shared, const Network& network,
                              program::ZoomRows wanted, program::Program program) {
  if (wanted.IsEmpty()) return program;
  program::Program with = program;
  with.zoom = std::move(wanted);
  program::SeatZoomRows(with, network.config.limits);
  if (!FitsLike(with, program, network.config)) {
    with.zoom.prefixes.clear();
    if (!FitsLike(with, program, network.config)) return program;
  }
  for (program::View& view : with.views) {
    const auto borrows = [&](const Tap* tap) {
      return tap->id == view.tap && tap->role != Role::kWhole &&
             tap->late == shared[view.table].IsLate();
    };
    if (view.pin_quota == 0 || std::ranges::none_of(shared[view.table].taps, borrows)) continue;
    view.pin_quota += program::LendableTo(with, view.table);
    view.pooled_pins += program::LendableTo(with, view.table);
  }
  return with;
}

}  // namespace needlepoint::allocate
