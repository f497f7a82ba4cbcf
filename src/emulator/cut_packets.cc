#include "emulator/cut_packets.h"

#include <algorithm>
#include <bit>

#include "packet/cut_fields.h"
#include "program/match.h"
#include "program/packet_sample.h"

namespace needlepoint::emulator {
namespace {

enum class Outcome : uint8_t { kFails, kInDoubt, kPasses };  // "And" is the least, "or" the most.

Outcome Try(const program::Match& match, const Packet& packet, const Origin& origin) {
  Outcome any = Outcome::kFails;
  for (const program::Rule& rule : match) {
    Outcome all = Outcome::kPasses;
    for (auto test = rule.begin(); test != rule.end() && all != Outcome::kFails; ++test) {
      if (IsCut(test->field, packet, {})) {
        all = Outcome::kInDoubt;
      } else if (!program::Passes(*test, packet, origin.switch_index, origin.site_index)) {
        all = Outcome::kFails;
      }
    }
    any = std::max(any, all);
  }
  return any;
}

bool MayBeRouted(const program::Table& table, const Packet& packet) {
  if (!table.route_field || IsCut(*table.route_field, packet, {})) return true;
  const Prefix address = packet.Address(*table.route_field);
  return std::ranges::any_of(table.routes, [&](const program::Route& route) {
    return route.region != program::kNoRegion && route.prefix.Contains(address);
  });
}

}  // namespace

CutPackets::CutPackets(const program::Program& program, const Origin& origin)
    : program_(program), origin_(origin), partial_(program.tables.size()) {
  for (const program::Table& table : program.tables) {
    Reads& reads = reads_.emplace_back(Reads{.needed = program::NeededFields(table)});
    for (const Field field : reads.needed) reads.cut_bits |= CutBitsOf(field);
    // A sample shows packets as they were captured.
    if (!program::IsPacketSample(table)) {
      for (const Field field : table.carried) reads.cut_bits |= CutBitsOf(field);
    }
    for (const program::Rule& rule : table.match) {
      for (const program::Test& test : rule) reads.cut_bits |= CutBitsOf(test.field);
    }
  }
}

// A switch tests no payload. So the classifier is right about a packet that has lost nothing else,
// as most have in a capture of headers, and only the tables that it reaches can be in doubt.
void CutPackets::Withhold(const PacketBatch& batch, Classified& classified) {
  for (uint32_t t = 0; t < reads_.size(); ++t) {
    if ((batch.cut & reads_[t].cut_bits) == 0) continue;
    const bool lacks_headers = (batch.cut & reads_[t].cut_bits) != kCutPayload;
    PacketMask& counted = classified.tables[t];
    const PacketMask doubtful =
        lacks_headers && !partial_[t] ? PacketMask::First(batch.size) : counted;
    for (uint32_t w = 0; w < PacketMask::kWords; ++w) {
      for (uint64_t left = doubtful.words[w]; left != 0; left &= left - 1) {
        const uint32_t i = w * 64 + std::countr_zero(left);
        if ((batch.packets[i].words[kPresentWord] & reads_[t].cut_bits) == 0) continue;
        if (!IsInDoubt(t, batch, i)) continue;
        counted.words[w] &= ~(uint64_t{1} << i % 64);
        partial_[t] = true;
      }
    }
  }
}

bool CutPackets::IsInDoubt(uint32_t t, const PacketBatch& batch, uint32_t i) const {
  const program::Table& table = program_.tables[t];
  const Packet& packet = batch.packets[i];
  if (std::ranges::count(origin_.core_ports, packet.words[kPortWord]) > 0) return false;
  const auto is_cut = [&](Field field) { return IsCut(field, packet, batch.Payload(i)); };
  const auto is_absent = [&](Field field) { return !packet.Has(field) && !is_cut(field); };
  const std::vector<Field>& needed = reads_[t].needed;
  const Outcome outcome = Try(table.match, packet, origin_);
  if (outcome == Outcome::kFails || std::ranges::any_of(needed, is_absent)) return false;
  const bool doubted =
      outcome == Outcome::kInDoubt || std::ranges::any_of(needed, is_cut) ||
      (!program::IsPacketSample(table) && std::ranges::any_of(table.carried, is_cut));
  return doubted && MayBeRouted(table, packet);
}

void CutPackets::TakePartial(std::vector<bool>& by_table) {
  for (size_t t = 0; t < partial_.size(); ++t) {
    if (partial_[t]) by_table[t] = true;
    partial_[t] = false;
  }
}

}  // namespace needlepoint::emulator
