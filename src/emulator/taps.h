// The agent's record of what each tap wants pinned, zoomed into or skipped.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "emulator/refinement.h"
#include "emulator/wish_list.h"
#include "program/readout.h"

namespace needlepoint::emulator {

// What the agent has written into one table for a window. Pins and zooms are in the order in which
// they get room.
struct TableEntries {
  struct Pin {
    uint32_t region = 0;
    program::Key key;
  };
  struct Skips {
    uint32_t view = 0;  // Its index in the program.
    std::vector<program::Key> elements;
  };
  std::vector<Pin> pins;
  std::vector<Prefix> zooms;
  std::vector<Skips> skips;  // One for each of its views, if it has skip entries.
  std::vector<Loan> loans;
};

std::shared_ptr<const Refinement> RefinementOf(const ProgramLayout& layout, uint32_t table,
                                               const TableEntries& entries);

class Taps {
 public:
  // Keeps the wishes of the taps that the new program still has, and starts its new ones.
  void Adopt(std::shared_ptr<const ProgramLayout> layout);

  // Takes them in order. Needs a program. Ignores unknown taps, and keys of the wrong width.
  void Apply(std::deque<program::Focus> foci);
  std::vector<program::Focus> Wanted() const;  // All that is left of those.

  // Writes up to `writes` new table entries, each tap's most wanted first. The rest wait.
  // Returns how many it wrote.
  int64_t Refine(int64_t writes);

  // Call it once a window. Gives back the pooled pins and the zooms that are no longer asked for.
  void Age();

  // As the last Refine left it.
  const std::shared_ptr<const Refinement>& refinement(size_t table) const {
    return refinements_[table];
  }
  std::vector<TableEntries> Entries() const;  // Those of all tables' refinements.

 private:
  struct Tap {
    std::vector<const program::View*> views;
    uint64_t layout_id = 0;  // Changes when its entries must be written anew.
    size_t quota = 0;
    size_t reserved = 0;  // Of the quota.
    WishList pins;
    WishList zooms;  // See ZoomWords.
    std::vector<program::Key> skips;
    std::optional<std::vector<program::Key>> unwritten_skips;  // To take their place.
  };

  // A pin that a tap wants in one of its tables.
  struct WantedPin {
    // Not if it waits for a write, or the tap has lost it.
    bool IsWritten() const { return rank < tap->pins.size() && tap->pins.marks()[rank].written; }
    Words key() const { return tap->pins.KeyAt(rank); }

    const Tap* tap = nullptr;
    uint32_t rank = 0;  // Its index in the tap's pins.
    uint32_t region = 0;
  };
  // What is known of a table between two programs.
  struct TableTaps {
    std::vector<std::pair<const program::View*, Tap*>> views;
    std::optional<std::vector<WantedPin>> pins;  // See WantedPins. Only during Refine.
  };

  void Wish(Tap& tap, std::span<const program::Focus* const> foci);  // The first goes in front.
  bool Counts(const Tap& tap, Words key) const;
  void MarkStale(const Tap& tap);
  void WantSkips(Tap& tap, std::vector<program::Key> elements) const;
  int64_t WriteSkips(int64_t writes);
  int64_t Write(int64_t writes);
  void AgeZooms(Tap& tap);
  int64_t LendHosts(int64_t writes);
  void DividePool(uint32_t table);
  // Every tap's first comes before any second. They hold until a tap gets more pins; those that it
  // has lost are past the end of its list.
  std::vector<WantedPin> WantedPins(uint32_t table) const;
  std::span<const WantedPin> KnownPins(uint32_t table);
  std::vector<Prefix> WantedZooms(uint32_t table, bool only_written) const;
  TableEntries EntriesOf(uint32_t table, std::span<const WantedPin> pins) const;
  std::shared_ptr<const Refinement> Build(uint32_t table);

  std::shared_ptr<const ProgramLayout> layout_;
  std::map<uint64_t, Tap> taps_;
  std::vector<std::shared_ptr<const Refinement>> refinements_;  // Null where out of date.
  std::vector<TableTaps> tables_;
  HostLender lender_;
  std::vector<LoanRequest> requests_;  // By table, like the next.
  HostLender::ByTable loans_;
  KeyNumbers numbers_;  // Scratch.
  bool lender_lacked_writes_ = false;
  bool has_unwritten_ = false;
  uint32_t age_ = 0;  // Windows.
};

}  // namespace needlepoint::emulator
