// Counts the work of evaluating a query, so that no query can take a node's time or memory.
#pragma once

#include <cstddef>
#include <cstdint>

namespace needlepoint::bounds {

// The unit is one term or comparison for one row, about 5 ns. It is counted and not timed, so a
// query gives the same results on any machine.
inline constexpr int64_t kBytesPerWork = 4;  // What is made is counted by its size.
inline constexpr int64_t kWorkPerNewCell = 32 / kBytesPerWork;
inline constexpr int64_t kWorkPerDoubt = 8 / kBytesPerWork;

// Leaves are paid for in tuples, and bring their own allowance: plain queries stay far within it.
inline constexpr int64_t kWorkPerLeafCell = 48;
inline constexpr int64_t kMaxExtraWork = 24'000'000;  // On top of that, in one evaluation.

// A row's own fields take the room of two cells.
constexpr int64_t WorkOfNewRows(size_t rows, size_t columns) {
  return kWorkPerNewCell * static_cast<int64_t>(rows * (columns + 2));
}

// Of one evaluation.
class Work {
 public:
  void AllowFor(size_t leaf_rows, size_t columns) {
    extra_ -= kWorkPerLeafCell * static_cast<int64_t>(leaf_rows * (columns + 1));
  }

  // Call before doing it. False if it may not be done, nor any more.
  bool Spend(int64_t work) {
    extra_ += work;
    return !ran_out();
  }

  bool ran_out() const { return extra_ > kMaxExtraWork; }

  // What it has taken beyond its leaves' allowance.
  int64_t extra() const { return ran_out() ? kMaxExtraWork : extra_ < 0 ? 0 : extra_; }

 private:
  int64_t extra_ = 0;
};

}  // namespace needlepoint::bounds
