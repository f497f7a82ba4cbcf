// Builds the switch program for a plan's queries, each tap at its own cut.
#pragma once

#include "allocate/slot_room.h"

namespace needlepoint::allocate {

inline constexpr double kRoundingError = 1e-6;

// Register bits that programs can really use, as arrays never fill every stage.
int64_t UsableRegisterBits(const SwitchLimits& limits);

int64_t RegisterBitsOf(const program::Program& program, const SwitchLimits& limits);

// Of what a tap wants beyond its needs.
double SpareShare(uint8_t cut);

// Only the tables and their regions, which tell the registers that it takes.
program::Program BuildTables(const std::vector<SharedTable>& shared, const Network& network);

// A placed program whose views have no first pins yet. On failure names the limit.
absl::StatusOr<program::Program> BuildProgram(const std::vector<SharedTable>& shared,
                                              const Network& network);

// Whether `program`, which is of `shared`, leaves room for those slots of `before`, and for its
// host rows.
absl::Status CheckSlotsAndHostRows(const Allocation& before, SlotsToLeave leave,
                                   const std::vector<SharedTable>& shared, const Network& network,
                                   const program::Program& program);

// Whether the fixed quotas of late queries leave the others nearly all spills.
absl::Status CheckLateSpills(const std::vector<SharedTable>& shared, const Network& network);

// Whether the taps that need every spill leave the other counts theirs for an attack.
absl::Status CheckWholeSpills(const std::vector<SharedTable>& shared, const Network& network);

// Notes what the tap has with that share of spare room, so that later plans leave it that.
void KeepRegisters(double spare, Tap& tap);

// Gives the plan a program that was built for it, with slots in its free registers, and notes the
// spills that its taps keep.
void Adopt(const std::vector<SharedTable>& shared, program::Program program, const Network& network,
           Allocation& plan);

}  // namespace needlepoint::allocate
