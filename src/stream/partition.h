// Into which parts each query is divided, from what its parts took in earlier windows.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "stream/run_setup.h"

namespace needlepoint::stream {

struct Piece {
  program::Slices slices = program::kAllSlices;
  int64_t tuples = 0;            // That an exact run of it takes.
  int64_t findings = 0;          // Their size, in tuples.
  bool divisible = true;         // Smaller pieces of it would each take less.
  std::optional<uint32_t> node;  // That ran it last, and has its hints.
  bool fixed = false;            // It stays whole and on `node`, where it shares its reads.
};

// How a query's last result went.
enum class Record : uint8_t {
  kNone,
  kSteady,  // It had all the tuples that it wanted.
  kThrottled,
};

// What a query's layout allows.
struct Shape {
  size_t slices = 1;
  std::optional<uint32_t> shared_table;  // If another query reads the cells that it leads from.
};

// Pieces stay as they are while they are of about the right size, so that their hints stay of use.
class Partitions {
 public:
  // Of the queries' own runs, or of their fallbacks.
  Partitions(const Context& context, bool of_fallbacks)
      : context_(context), of_fallbacks_(of_fallbacks) {}

  // The tuples that the query's result is expected to take.
  int64_t Price(const plan::PlannedQuery& query) const;

  Record RecordOf(const plan::PlannedQuery& query) const;

  // That its next result is expected to name, if there was a last.
  std::optional<int64_t> RowsOf(const plan::PlannedQuery& query) const;

  // The rank that the last row of the query's `top` is expected to have; 0 if that is unknown.
  int64_t LastPlace(const plan::PlannedQuery& query) const;

  // `shape` is asked only about a query that may need dividing.
  std::vector<Piece> Divide(const Pending& pending, const std::function<Shape()>& shape) const;

  // One piece, or more if it is too large and can be divided.
  std::vector<Piece> Subdivide(const Pending& pending, const Piece& piece,
                               const Shape& shape) const;

  // `pieces` say what they took, or would have taken to be exact.
  void Remember(const Pending& pending, std::vector<Piece> pieces, size_t slices, Record record,
                std::optional<int64_t> last_place, int64_t rows);

  // Takes over what another node learnt in `window`, unless this one has run the query since.
  void Inherit(const Pending& pending, Window window, const store::Experience& experience);

 private:
  using SliceTuples = std::array<double, program::kSlices>;
  struct Memory {
    int64_t version = 0;
    Window window = 0;
    size_t slices = 1;
    std::vector<Piece> pieces;
    SliceTuples by_slice{};
    Record record = Record::kNone;
    std::optional<int64_t> last_place;
    std::optional<int64_t> rows;
  };

  int64_t SizeFor(const plan::PlannedQuery& query) const;
  const Memory* Recall(const plan::PlannedQuery& query) const;
  size_t CountFor(int64_t tuples, int64_t size, size_t most) const;
  bool StillSuits(const Memory& memory, int64_t size, size_t count) const;

  const Context& context_;
  const bool of_fallbacks_;
  std::map<std::string, Memory> memories_;
};

}  // namespace needlepoint::stream
