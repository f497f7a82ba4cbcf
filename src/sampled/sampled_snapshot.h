// A sealed window of samples, which answers in estimates and says so: see program::Sampled.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "emulator/data_plane.h"
#include "sampled/window_samples.h"

namespace needlepoint::sampled {

// What a plane has counted in a window, or in a long table's period.
struct Counted {
  WindowSamples samples;
  uint64_t packets = 0;  // The estimate of all that it was given.
  uint32_t longest = 0;  // Of their lengths.
};

// A program, and the switch that runs it.
struct Running {
  std::shared_ptr<const program::Program> program;
  absl::flat_hash_map<uint64_t, const program::View*> views;  // By id.
  uint32_t switch_index = 0;
  Topology::Switch self;
};

class SampledSnapshot final : public emulator::Snapshot {
 public:
  // A long table's views are asked for under ids that are XORed with its `absences`. `long_tables`
  // are sampled snapshots too.
  SampledSnapshot(std::shared_ptr<Snapshot> samples, std::shared_ptr<const Running> running,
                  Counted counted, uint64_t absences = 0,
                  std::vector<emulator::LongSnapshot> long_tables = {});

  std::optional<program::Section> Answer(const program::Ask& ask) override;
  std::vector<emulator::RegisterRun> TotalsOf(const program::Ask& ask) const override {
    return samples_->TotalsOf(ask);
  }
  void MarkPartial() override { counted_.samples.partial = true; }
  void MarkDropped(uint64_t samples) override {
    counted_.samples.lost += samples * counted_.samples.unit;
  }
  int64_t LargestTableBytes() const override { return samples_->LargestTableBytes(); }
  void DropLargestTable() override { samples_->DropLargestTable(); }
  int64_t Bytes() const override;
  std::span<const emulator::LongSnapshot> LongSnapshots() const override { return long_tables_; }

 private:
  const program::Counts& UndatedIn(const program::View& view);
  void Describe(const program::View& view, program::Section& section);

  const std::shared_ptr<Snapshot> samples_;
  const std::shared_ptr<const Running> running_;
  Counted counted_;
  const uint64_t absences_;
  const std::vector<emulator::LongSnapshot> long_tables_;
  absl::flat_hash_map<uint64_t, program::Counts> undated_;  // By view.
};

uint32_t LongestLengthIn(const Packet& packet);

}  // namespace needlepoint::sampled
