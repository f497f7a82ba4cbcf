// How the agent lends the host rows' counters to tables; see program::HostRows.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "emulator/key_numbers.h"
#include "emulator/layout.h"

namespace needlepoint::emulator {

struct Loan {
  program::Key key;     // Of a net, that of its first host.
  bool is_net = false;  // It has a block, and not one counter.
  uint8_t row = 0;

  bool operator==(const Loan&) const = default;
};

class LentKeys {
 public:
  LentKeys(const TableLayout& layout, std::span<const Loan> loans);
  bool Has(Words key) const;

 private:
  const TableLayout& layout_;
  KeyNumbers hosts_;
  KeyNumbers nets_;
};

// Its rows are not chosen yet.
struct LoanRequest {
  std::vector<Loan> needed;  // The table's own pins have no room for these keys.
  std::vector<Loan> useful;  // Nets in which other hosts may be next.
};

// `pins` are all that the table's taps want, most wanted first, and may repeat.
LoanRequest RequestFor(const TableLayout& layout, std::span<const Words> pins,
                       std::span<const Prefix> zooms);

class HostLender {
 public:
  using ByTable = std::vector<std::vector<Loan>>;

  // Takes from `writes` for each loan that the last call did not make in the same row.
  ByTable Lend(const ProgramLayout& layout, std::span<const LoanRequest> by_table, int64_t& writes);

 private:
  class Round;
  using Rows = absl::flat_hash_map<std::tuple<uint32_t, program::Key, bool>, uint8_t>;

  Rows rows_;  // Of the last loans, by table, key and whether it is a net.
};

}  // namespace needlepoint::emulator
