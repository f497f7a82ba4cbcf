// A run that cannot name all its keys names the largest, which a lasting surge would always supply.
// So each window it also gives some slices a turn: it lists them apart, and names their keys first.
// Nothing in that list is believed. It only picks the keys to read.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "fetch/reader.h"

namespace needlepoint::fetch {

class Sweep {
 public:
  // No slice has a turn unless the last run named some keys, and had no tuples for the rest.
  void Plan(const ReaderSetup& setup, const ViewMap& map, program::Slices slices);
  program::Slices turn() const { return turn_; }

  // `blank` is the reader's ask.
  void List(program::Ask blank, const std::vector<uint32_t>& askable, RoundBuilder& round);
  void Absorb(uint32_t switch_index, const program::Section& section);
  void Read(const program::Ask& blank,
            const std::function<bool(uint32_t switch_index, const program::Key&)>& is_known,
            RoundBuilder& round);

 private:
  program::Slices turn_ = 0;
  std::vector<uint32_t> switches_;  // That have yet to be asked for a list.
  int64_t wanted_ = 0;              // Entries from each,
  int64_t affordable_ = 0;          // and as many of them as the last rehearsal had room for.
  std::vector<std::pair<uint32_t, program::Key>> found_;
};

}  // namespace needlepoint::fetch
