#include "stream/partition.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "fetch/parts.h"

namespace needlepoint::stream {
namespace {

constexpr Window kPartitionMemoryWindows = 10;

// How far a piece's size, or their number, may be off before the query is divided anew.
constexpr int64_t kTolerance = 2;

// A query that needs this part of the nodes, and leads from cells that another reads, gets them
// all.
constexpr size_t kSharingDivisor = 4;

int64_t Sum(const std::vector<Piece>& pieces, int64_t Piece::*field) {
  int64_t sum = 0;
  for (const Piece& piece : pieces) sum += piece.*field;
  return sum;
}

// Those of its slices that hold any keys.
int Used(program::Slices slices, size_t count) {
  return std::popcount(slices << (program::kSlices - count));
}

// What dividing can do something about.
int64_t DivisibleTuples(const Piece& piece, int64_t part_size) {
  return piece.divisible ? piece.tuples : std::min(piece.tuples, part_size);
}

std::vector<Piece> Cut(const Piece& whole, std::span<const double> weights, size_t count) {
  const auto weigh = [&](program::Slices slices) {
    double sum = 0;
    for (size_t i = 0; i < weights.size(); ++i) {
      if ((slices & program::SliceOf(i)) != 0) sum += weights[i];
    }
    return sum;
  };
  std::vector<Piece> pieces;
  for (const program::Slices slices : fetch::DivideSlices(whole.slices, weights, count)) {
    const double share = weigh(slices) / weigh(whole.slices);
    const auto part_of = [share](int64_t all) {
      return static_cast<int64_t>(share * static_cast<double>(all));
    };
    pieces.push_back({slices, part_of(whole.tuples), part_of(whole.findings)});
  }
  return pieces;
}

// The same pieces at the same nodes for every query that leads from these cells, so that they share
// their reads. None if this one is the only such query, or needs too few parts.
std::vector<Piece> FixedPieces(const Pending& pending, const Piece& whole, size_t count,
                               const Shape& shape) {
  if (!shape.shared_table || count < 2) return {};
  const std::vector<uint32_t>& nodes = pending.succession.nodes();
  std::vector<program::Slices> sets(std::min(nodes.size(), shape.slices));
  for (size_t i = 0; i < program::kSlices; ++i) sets[i % sets.size()] |= program::SliceOf(i);
  std::vector<Piece> pieces;
  program::Slices left = whole.slices;
  for (size_t i = 0; i < sets.size(); ++i) {
    const int used = Used(sets[i] & left, shape.slices);
    if (used == 0) continue;
    const auto part_of = [&](int64_t all) { return all * used / Used(whole.slices, shape.slices); };
    pieces.push_back({.slices = sets[i] & left,
                      .tuples = part_of(whole.tuples),
                      .findings = part_of(whole.findings),
                      .node = nodes[(*shape.shared_table + i) % nodes.size()],
                      .fixed = true});
    left &= ~sets[i];
  }
  if (pieces.size() < 2 || count < pieces.size() / kSharingDivisor) return {};
  pieces.back().slices |= left;  // They hold no keys.
  return pieces;
}

}  // namespace

const Partitions::Memory* Partitions::Recall(const plan::PlannedQuery& query) const {
  const auto found = memories_.find(query.name);
  return found != memories_.end() && found->second.version == query.version ? &found->second
                                                                            : nullptr;
}

int64_t Partitions::Price(const plan::PlannedQuery& query) const {
  const Memory* memory = Recall(query);
  if (memory != nullptr) return Sum(memory->pieces, &Piece::tuples);
  if (of_fallbacks_) return query.reservation;
  if (!query.fallback) return query.expected_tuples > 0 ? query.expected_tuples : query.reservation;
  // A run is measured only if it is tried, so one that must win its tuples gets the benefit of the
  // doubt.
  return query.expected_tuples - (query.measured ? 0 : query.expected_tuples / 4);
}

Record Partitions::RecordOf(const plan::PlannedQuery& query) const {
  const Memory* memory = Recall(query);
  return memory != nullptr ? memory->record : Record::kNone;
}

std::optional<int64_t> Partitions::RowsOf(const plan::PlannedQuery& query) const {
  const Memory* memory = Recall(query);
  return memory != nullptr ? memory->rows : std::nullopt;
}

// The planner follows the bound that whole runs end with.
int64_t Partitions::LastPlace(const plan::PlannedQuery& query) const {
  const Memory* memory = Recall(query);
  if (memory != nullptr && memory->last_place) return *memory->last_place;
  if (!query.leader || bounds::LeafWithThreshold(query.split) != nullptr) return 0;
  return query.leader->threshold.value;
}

// One part without room would waste the others' tuples, so a query that has no reservation for them
// is divided less.
int64_t Partitions::SizeFor(const plan::PlannedQuery& query) const {
  return query.fallback && !of_fallbacks_ ? std::max(context_.budget.share(), PartSize(context_))
                                          : PartSize(context_);
}

// A run a little over the size stays whole.
size_t Partitions::CountFor(int64_t tuples, int64_t size, size_t most) const {
  return std::clamp<size_t>((tuples + size / 2) / size, 1, std::max<size_t>(most, 1));
}

bool Partitions::StillSuits(const Memory& memory, int64_t size, size_t count) const {
  const int64_t mean = Sum(memory.pieces, &Piece::tuples) / static_cast<int64_t>(count);
  const auto too_large = [&](const Piece& piece) {
    return Used(piece.slices, memory.slices) > 1 &&
           DivisibleTuples(piece, size) > kTolerance * std::max(size, mean);
  };
  const size_t now = memory.pieces.size();
  return now <= kTolerance * count && count < kTolerance * now &&
         std::ranges::none_of(memory.pieces, too_large);
}

std::vector<Piece> Partitions::Divide(const Pending& pending,
                                      const std::function<Shape()>& find_shape) const {
  const Memory* memory = Recall(*pending.query);
  std::vector<Piece> before =
      memory != nullptr ? memory->pieces : std::vector<Piece>{{.tuples = Price(*pending.query)}};
  const int64_t size = SizeFor(*pending.query);
  int64_t tuples = 0;
  for (const Piece& piece : before) tuples += DivisibleTuples(piece, size);
  // Pieces that dividing does not help would only keep each other apart.
  if (std::ranges::none_of(before, &Piece::divisible)) tuples = 0;
  size_t count = CountFor(tuples, size, pending.succession.size());
  if (before.size() == 1 && count == 1) return before;

  const Shape shape = find_shape();
  count = std::min(count, shape.slices);
  const bool known = memory != nullptr && memory->slices == shape.slices;
  const Piece whole{.tuples = Sum(before, &Piece::tuples),
                    .findings = Sum(before, &Piece::findings),
                    .divisible = tuples > 0,
                    .node = before[0].node};
  if (std::vector<Piece> fixed = FixedPieces(pending, whole, count, shape); !fixed.empty())
    return fixed;
  if (known && tuples > size && !before[0].fixed && StillSuits(*memory, size, count)) return before;
  if (count == 1) return {whole};
  std::vector<double> weights(shape.slices, 1);
  if (known) std::copy_n(memory->by_slice.begin(), shape.slices, weights.begin());
  return Cut(whole, weights, count);
}

std::vector<Piece> Partitions::Subdivide(const Pending& pending, const Piece& piece,
                                         const Shape& shape) const {
  const size_t most = std::min<size_t>(pending.succession.size(), Used(piece.slices, shape.slices));
  const size_t count = piece.divisible ? CountFor(piece.tuples, SizeFor(*pending.query), most) : 1;
  if (count == 1) return {piece};
  if (std::vector<Piece> fixed = FixedPieces(pending, piece, count, shape); !fixed.empty())
    return fixed;
  return Cut(piece, std::vector<double>(shape.slices, 1), count);
}

void Partitions::Remember(const Pending& pending, std::vector<Piece> pieces, size_t slices,
                          Record record, std::optional<int64_t> last_place, int64_t rows) {
  std::erase_if(memories_, [&](const auto& entry) {
    return entry.second.window + kPartitionMemoryWindows < pending.window;
  });
  Memory& memory = memories_[pending.query->name];
  if (pending.window < memory.window) return;
  // Within a piece, slices keep the proportions that they were last seen to have.
  SliceTuples by_slice = memory.by_slice;
  if (memory.slices != slices || memory.version != pending.query->version) by_slice.fill(0);
  for (const Piece& piece : pieces) {
    const auto in_piece = [&](size_t i) { return (piece.slices & program::SliceOf(i)) != 0; };
    double before = 0;
    for (size_t i = 0; i < slices; ++i) before += in_piece(i) ? by_slice[i] + 1 : 0;
    for (size_t i = 0; i < slices; ++i) {
      if (!in_piece(i)) continue;
      by_slice[i] = 1 + (by_slice[i] + 1) / before * static_cast<double>(piece.tuples);
    }
  }
  memory = {pending.query->version,
            pending.window,
            slices,
            std::move(pieces),
            by_slice,
            record,
            last_place,
            rows};
}

void Partitions::Inherit(const Pending& pending, Window window,
                         const store::Experience& experience) {
  const Memory* own = Recall(*pending.query);
  if (window + kPartitionMemoryWindows < pending.window || (own != nullptr && own->window > window))
    return;
  memories_[pending.query->name] = {.version = experience.version,
                                    .window = window,
                                    .pieces = {{.tuples = experience.price}},
                                    .record = static_cast<Record>(experience.record)};
}

}  // namespace needlepoint::stream
