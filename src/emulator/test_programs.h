// Short ways to write programs and packets, for this folder's tests.
#pragma once

#include <memory>
#include <numeric>
#include <vector>

#include "emulator/data_plane.h"
#include "packet/make_packet.h"
#include "program/limits.h"

namespace needlepoint::emulator {

inline const Topology kTestTopology = {{{"a", 0, {}}, {"b", 1, {7}}}, {"ams", "fra"}};
inline constexpr Nanos kTestWindow = 3 * kSecond;

inline program::Test Equals(Field field, uint32_t value, uint32_t mask = ~0U) {
  return {.field = field, .mask = mask, .ranges = {{value, value}}};
}

// Counts every packet that has the keys.
inline program::Table CountBy(std::vector<program::Operand> keys, program::Region region = {}) {
  return {.match = {{}}, .keys = std::move(keys), .measures = {{}}, .regions = {region}};
}

inline program::Table DistinctBy(std::vector<program::Operand> keys,
                                 std::vector<program::Operand> elements, program::Region region) {
  program::Table table = CountBy(std::move(keys), region);
  table.kind = program::TableKind::kDistinct;
  table.elements = std::move(elements);
  return table;
}

inline program::Table MirrorOf(std::vector<Field> carried, program::Region region) {
  program::Table table = CountBy({}, region);
  table.kind = program::TableKind::kMirror;
  table.carried = std::move(carried);
  return table;
}

// Each table gets a view of all its regions, whose id and tap are the table's index.
inline program::Program ProgramOf(std::vector<program::Table> tables) {
  program::Program program{.secret = 0x9a3f'11c7'52e8'04bd, .tables = std::move(tables)};
  for (uint32_t t = 0; t < program.tables.size(); ++t) {
    program::View view{t, t, t, std::vector<uint32_t>(program.tables[t].regions.size())};
    std::iota(view.regions.begin(), view.regions.end(), 0);
    view.pin_quota = program.tables[t].regions[0].pins;
    program.views.push_back(view);
  }
  return program;
}

inline std::shared_ptr<const program::Program> Placed(program::Program program,
                                                      const SwitchLimits& limits = {}) {
  const absl::Status placed = program::Place(program, limits);
  if (!placed.ok()) fmt::print(stderr, "{}\n", placed.ToString());
  NP_CHECK(placed.ok());
  return std::make_shared<program::Program>(std::move(program));
}

inline Packet TcpTo(uint32_t destination, uint32_t source = 1, uint32_t payload_bytes = 0) {
  return MakeTcp({Prefix::V4(source), Prefix::V4(destination), 1234, 80}, 0x10, payload_bytes);
}

inline std::unique_ptr<Snapshot> RunWindow(DataPlane& plane, Window window,
                                           const std::vector<Packet>& packets) {
  plane.Begin(window);
  const auto batch = std::make_unique<PacketBatch>();
  for (const Packet& packet : packets) {
    batch->Add(0, packet, "payload");
    if (!batch->Full()) continue;
    plane.Process(*batch);
    batch->Clear();
  }
  plane.Process(*batch);
  return plane.Seal();
}

}  // namespace needlepoint::emulator
