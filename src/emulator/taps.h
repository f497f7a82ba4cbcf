// The agent's record of what each tap wants pinned, zoomed into or skipped.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "emulator/refinement.h"
#include "program/readout.h"

namespace needlepoint::emulator {

class Taps {
 public:
  // Keeps the wishes of the taps that the new program still has, and starts its new ones.
  void Adopt(std::shared_ptr<const ProgramLayout> layout);

  // Needs a program. Ignores unknown taps, and keys of the wrong width.
  void Apply(const program::Focus& focus);

  // Writes up to `writes` new table entries, each tap's most wanted first. The rest wait.
  // Returns how many it wrote.
  int64_t Refine(int64_t writes);

  // Call it once a window. Gives back the pooled pins that are no longer asked for.
  void Age();

  // As the last Refine left it.
  const std::shared_ptr<const Refinement>& refinement(size_t table) const {
    return refinements_[table];
  }

 private:
  template <typename T>
  struct Wish {
    T what;
    int64_t asked_at = 0;  // By `age_`.
    bool written = false;
  };
  struct Tap {
    std::vector<const program::View*> views;
    uint64_t layout_id = 0;  // Changes when its entries must be written anew.
    size_t quota = 0;
    size_t reserved = 0;                   // Of the quota.
    std::vector<Wish<program::Key>> pins;  // Most recently asked for first.
    std::vector<Wish<Prefix>> zooms;
    std::vector<program::Key> skips;
    std::optional<std::vector<program::Key>> unwritten_skips;  // To take their place.
  };

  void Wishes(Tap& tap, const std::vector<program::Key>& pins, const std::vector<Prefix>& zooms);
  void MarkStale(const Tap& tap);
  void WantSkips(Tap& tap, std::vector<program::Key> elements) const;
  int64_t WriteSkips(int64_t writes);
  SkipList BuildSkips(uint32_t table) const;
  int64_t Write(int64_t writes);
  void DividePool(uint32_t table);
  std::shared_ptr<const Refinement> Build(uint32_t table) const;

  std::shared_ptr<const ProgramLayout> layout_;
  std::map<uint64_t, Tap> taps_;
  std::vector<std::shared_ptr<const Refinement>> refinements_;  // Null where out of date.
  bool has_unwritten_ = false;
  int64_t age_ = 0;  // Windows.
};

}  // namespace needlepoint::emulator
