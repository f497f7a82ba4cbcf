#include "fetch/tally.h"

#include <algorithm>

#include "fetch/view_map.h"

namespace needlepoint::fetch {

using query::Fold;

Tally::Tally(const std::vector<program::Measure>& measures, uint8_t cutoff_measure,
             bounds::Ceilings ceilings)
    : cutoff_measure_(cutoff_measure) {
  for (const program::Measure& measure : measures) {
    folds_.push_back(measure.fold);
    if (measure.fold == Fold::kCount) {
      ceilings_.push_back(ceilings.packets);
    } else {
      ceilings_.push_back(measure.fold == Fold::kSum ? std::min(ceilings.sum, bounds::kMaxSum)
                                                     : AnyValueOf(measure.operand).high());
    }
    most_in_a_packet_.push_back(
        measure.fold == Fold::kCount
            ? 1
            : std::max<int64_t>(measure.floor, AnyValueOf(measure.operand).high()));
    none_.push_back(measure.fold == Fold::kMin ? ceilings_.back() : 0);
    unknown_.push_back(measure.fold == Fold::kMin ? 0 : ceilings_.back());
  }
}

Counts Tally::Under(uint64_t cutoff, int shift) const {
  Counts bound = none_;
  for (size_t i = 0; i < bound.size(); ++i) bound[i] = Under(cutoff, shift, i);
  return bound;
}

Counts Tally::AnyOf(uint64_t packets) const {
  if (packets == 0) return none_;
  Counts most = unknown_;
  for (size_t i = 0; i < most.size(); ++i) {
    if (Adds(i) && most_in_a_packet_[i] < most[i] / packets)
      most[i] = most_in_a_packet_[i] * packets;
  }
  return most;
}

Counts Tally::Read(const Counts& counts) const {
  if (counts.size() != none_.size()) return none_;
  Counts read = counts;
  for (size_t i = 0; i < read.size(); ++i) {
    if (Adds(i) && read[i] == program::kUnbounded) return unknown_;
    read[i] = std::min(read[i], ceilings_[i]);
  }
  return read[0] == 0 ? none_ : read;
}

bool Tally::IsNone(const Counts& counts) const {
  return counts.size() == none_.size() && counts[0] == 0 &&
         std::ranges::find(counts, program::kUnbounded) == counts.end();
}

bool Tally::IsPlain(const Counts& counts) const {
  return std::ranges::equal(counts, ceilings_, std::less_equal()) && counts[0] > 0;
}

void Tally::Add(std::span<uint64_t> total, std::span<const uint64_t> more) const {
  for (size_t i = 0; i < total.size(); ++i) {
    if (Adds(i)) {
      total[i] = std::min(total[i] + more[i], ceilings_[i]);
    } else {
      total[i] =
          folds_[i] == Fold::kMin ? std::min(total[i], more[i]) : std::max(total[i], more[i]);
    }
  }
}

void Tally::Remove(Counts& total, const Counts& part) const {
  for (size_t i = 0; i < total.size(); ++i) {
    if (Adds(i) && total[i] < ceilings_[i]) total[i] -= std::min(total[i], part[i]);
  }
  if (total[0] == 0) total = none_;
}

void Tally::Loosen(Counts& bound, const Counts& other) const {
  for (size_t i = 0; i < bound.size(); ++i) {
    bound[i] =
        folds_[i] == Fold::kMin ? std::min(bound[i], other[i]) : std::max(bound[i], other[i]);
  }
}

void Tally::Tighten(Counts& bound, const Counts& other) const {
  for (size_t i = 0; i < bound.size(); ++i) {
    bound[i] =
        folds_[i] == Fold::kMin ? std::max(bound[i], other[i]) : std::min(bound[i], other[i]);
  }
}

void Tally::Add(RunningTotal& total, const Counts& part) const {
  for (size_t i = 0; i < part.size(); ++i) total.sums[i] += part[i];
  Add(total.extremes, part);
}

void Tally::Remove(RunningTotal& total, const Counts& part) const {
  for (size_t i = 0; i < part.size(); ++i) total.sums[i] -= part[i];
}

void Tally::MoveCutoff(RunningTotal& total, uint64_t from, uint64_t to, int shift) const {
  for (size_t i = 0; i < total.sums.size(); ++i) {
    total.sums[i] += bounds::Wide{Under(to, shift, i)} - Under(from, shift, i);
    if (!Adds(i) && to > from) Add(total.extremes, Under(to, shift));
  }
}

Counts Tally::Total(const RunningTotal& total) const {
  if (total.sums[0] == 0) return none_;
  Counts counts = total.extremes;
  for (size_t i = 0; i < counts.size(); ++i) {
    if (Adds(i))
      counts[i] = static_cast<uint64_t>(std::min<bounds::Wide>(total.sums[i], ceilings_[i]));
  }
  return counts;
}

bounds::Bound Tally::BoundOf(const Estimate& estimate, size_t measure) const {
  Counts most = estimate.seen;
  Add(most, estimate.unseen);
  const auto seen = static_cast<int64_t>(estimate.seen[measure]);
  const auto all = static_cast<int64_t>(most[measure]);
  if (folds_[measure] == Fold::kMin) return bounds::Bound::Between(all, seen);
  return bounds::Bound::Between(measure == 0 ? std::min(std::max<int64_t>(seen, 1), all) : seen,
                                all);
}

}  // namespace needlepoint::fetch
