#include "past/merged_scan.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "past/groups.h"
#include "program/sampled_measures.h"

namespace needlepoint::past {
namespace {

using bounds::Bound;
using bounds::kMaxSum;
using bounds::Wide;
using query::Fold;

enum Part : uint8_t { kWholePart, kSampledPart };

// A sum is bounded by the rung at or over its largest sample. Which that is depends on the samples,
// so each rung gets a share of the chance, and another for the packets that are larger still.
constexpr double kRungShares = 2 * 2 * 62;
constexpr int64_t kWidthPerWithheld = 4;

// A power of two, or half as much again.
int64_t RungOver(int64_t value) {
  const auto power = static_cast<int64_t>(
      std::bit_ceil(static_cast<uint64_t>(std::clamp<int64_t>(value, 1, kMaxSum))));
  return value <= power / 4 * 3 ? power / 4 * 3 : power;
}

int64_t Capped(Wide value) {
  return static_cast<int64_t>(std::clamp<Wide>(value, -kMaxSum, kMaxSum));
}

// A sum that has reached a limit is unknown, so it stays there.
void AddCapped(int64_t& total, int64_t more) {
  const bool is_unknown = std::abs(total) == kMaxSum || std::abs(more) == kMaxSum;
  total = is_unknown ? kMaxSum : Capped(Wide{total} + more);
}

}  // namespace

ScanShape::ScanShape(const Scan& scan)
    : scan(scan), arguments{Bound::Between(1, 1)}, usually_most{1} {
  PacketSteps steps(scan);
  passes_any = steps.RunAny(~0U);
  const size_t items = scan.grouping.items.size();
  keys.assign(steps.output().begin(), steps.output().begin() + static_cast<ptrdiff_t>(items));
  for (const Bound& argument : steps.output().subspan(items))
    arguments.push_back(argument.IsNumber() ? argument : Bound::Any(Type::kNumber).OrAbsent());
  const bool passes_usual = steps.RunAny(program::kLongestUsualFrame);
  for (size_t place = 1; place < arguments.size(); ++place) {
    const Bound& usual = steps.output()[items + place - 1];
    usually_most.push_back(passes_usual && usual.IsNumber() ? usual.high()
                                                            : arguments[place].high());
  }
}

bool Fits(const Scan& scan, const protocol::RecordedScan& reported, int64_t rows) {
  const size_t places = 1 + scan.grouping.aggregates.size();
  const auto is_amount = [](int64_t number) { return number >= 0 && number <= kMaxSum; };
  const auto has_amounts = [&](const std::vector<int64_t>& list) {
    return list.size() == places && std::ranges::all_of(list, is_amount);
  };
  const auto fits = [&](const protocol::RecordedGroup& group) {
    return group.values.size() == places && group.values[0] > 0 &&
           DecodeKey(group.key, scan.grouping.items).has_value();
  };
  return reported.one_in > 0 && is_amount(reported.one_in) && is_amount(reported.packets) &&
         is_amount(reported.lost) && reported.largest.size() == places &&
         has_amounts(reported.withheld) && has_amounts(reported.slack) &&
         std::ssize(reported.groups) <= rows && std::ranges::all_of(reported.groups, fits);
}

MergedScan::MergedScan(const ScanShape& shape, double chance, Nanos length)
    : shape_(shape),
      chance_(chance / static_cast<double>(2 * shape.arguments.size())),
      most_packets_(Capped(Wide{bounds::kMaxPacketsPerSecond} * (length / kSecond + 1))),
      totals_(shape.arguments.size()) {}

void MergedScan::Add(const protocol::RecordedScan& reported) {
  const Part part = reported.one_in > 1 || reported.lost > 0 ? kSampledPart : kWholePart;
  one_in_ = std::max(one_in_, reported.one_in);
  AddCapped(lost_, reported.lost);
  if (part == kSampledPart) AddCapped(packets_, reported.packets);
  for (size_t place = 0; place < totals_.size(); ++place) {
    AddCapped(totals_[place].withheld[part], reported.withheld[place]);
    AddCapped(totals_[place].slack[part], reported.slack[place]);
    if (part == kSampledPart)
      totals_[place].largest = std::max(totals_[place].largest, reported.largest[place]);
  }
  for (const protocol::RecordedGroup& listed : reported.groups) {
    Group& group = groups_.try_emplace(listed.key, totals_.size()).first->second;
    for (size_t place = 0; place < totals_.size(); ++place) {
      Measure& measure = group[place];
      const int64_t value = listed.values[place];
      AddCapped(measure.listed_over[part], reported.withheld[place]);
      if (place > 0 && (listed.absent >> (place - 1) & 1) != 0) continue;
      const bool is_first = !std::exchange(measure.has_value, true);
      if (const Fold fold = FoldAt(shape_.scan, place); Adds(fold)) {
        AddCapped(measure.sum[part], Capped(value));
      } else if (is_first ||
                 (fold == Fold::kMin ? value < measure.extreme : value > measure.extreme)) {
        measure.extreme = value;
      }
    }
  }
}

bool MergedScan::IsComplete(View view) const {
  const Totals& packets = totals_[0];
  return view == View::kEstimate ||
         (one_in_ == 1 && lost_ == 0 && packets.withheld == Parts{} && packets.slack == Parts{} &&
          (view == View::kReported || !lacks_packets_));
}

// A packet that adds more than any sample is rare, or it would have been sampled.
MergedScan::Sampling MergedScan::SamplingOf(size_t place) const {
  const int64_t packets = Capped(Wide{packets_} + lost_);
  if (FoldAt(shape_.scan, place) == Fold::kCount) return {{chance_, one_in_, packets}};
  Sampling sampling{{chance_ / kRungShares, one_in_, packets}};
  const int64_t largest = totals_[place].largest;
  const int64_t usual = std::max<int64_t>(shape_.usually_most[place], 1);
  sampling.each = largest > usual ? RungOver(largest) : std::min(RungOver(largest), usual);
  sampling.longer =
      Capped(Wide{sampling.bounds.Most(lost_)} * std::max<int64_t>(usual - sampling.each, 0));
  return sampling;
}

int64_t MergedScan::Unlisted(size_t place, const Group& group, size_t part) const {
  const Totals& totals = totals_[place];
  if (totals.withheld[part] == kMaxSum) return kMaxSum;
  return Capped(Wide{totals.withheld[part]} - group[place].listed_over[part] + totals.slack[part]);
}

Wide MergedScan::Most(size_t place, const Sampling& sampling, Wide estimate) const {
  const auto with_each_up_to = [&](int64_t each) -> Wide {
    return sampling.bounds.Most(Capped(estimate + Wide{lost_} * each), each);
  };
  return std::min(with_each_up_to(sampling.each) + sampling.longer,
                  with_each_up_to(std::max(shape_.usually_most[place], sampling.each)));
}

// A sum with a small part is also bounded as that part and the rest.
MergedScan::Interval MergedScan::OfSamples(size_t place, const Group& group,
                                           const std::vector<Sampling>& samplings,
                                           bool with_unlisted) const {
  if (one_in_ == 1 && lost_ == 0) return {};
  const auto bound = [&](size_t at, int64_t estimate) -> Interval {
    const Sampling& sampling = samplings[at];
    const int64_t unlisted = with_unlisted ? Unlisted(at, group, kSampledPart) : 0;
    return {std::max(sampling.bounds.Fewest(estimate, sampling.each), estimate / one_in_),
            Most(at, sampling, Wide{estimate} + unlisted)};
  };
  const int64_t estimate = group[place].sum[kSampledPart];
  const Interval whole = bound(place, estimate);
  const size_t small_place = shape_.scan.small_parts[place - 1];
  const int64_t small_estimate = group[small_place].sum[kSampledPart];
  if (small_place == 0 || small_estimate < 0 || small_estimate > estimate ||
      samplings[small_place].each >= samplings[place].each)
    return whole;
  const Interval small = bound(small_place, small_estimate);
  const Interval rest = bound(place, estimate - small_estimate);
  return {std::max(whole.low, small.low + rest.low), std::min(whole.high, small.high + rest.high)};
}

Bound MergedScan::Sum(size_t place, const Group& group, const std::vector<Sampling>& samplings,
                      View view, bounds::Row& row) const {
  const auto [whole, sampled] = group[place].sum;
  if (std::abs(whole) == kMaxSum || std::abs(sampled) == kMaxSum) return Bound::Any(Type::kNumber);
  if (IsComplete(view)) return Bound::Between(whole + sampled, whole + sampled);
  if (shape_.arguments[place].low() < 0 || whole < 0 || sampled < 0)
    return Bound::Any(Type::kNumber);
  const Interval listed = OfSamples(place, group, samplings, /*with_unlisted=*/false);
  const Wide most = Unlisted(place, group, kSampledPart) == 0
                        ? listed.high
                        : OfSamples(place, group, samplings, /*with_unlisted=*/true).high;
  const Wide widened = most + Unlisted(place, group, kWholePart) - listed.high;
  if (widened * kWidthPerWithheld > listed.high - listed.low) row.doubts = {kWithheldDoubt};
  const int64_t low = whole + listed.low;
  const Wide high = whole + listed.high + widened;
  if (high >= kMaxSum) return Bound::Any(Type::kNumber);
  if (view == View::kReported || !lacks_packets_) return Bound::Between(low, Capped(high));
  const std::optional<int64_t> ceiling = Ceiling(place, samplings[place]);
  return ceiling ? Bound::Between(low, std::max(*ceiling, Capped(high)))
                 : Bound::Any(Type::kNumber);
}

// No field adds up to kMaxSum, but what is computed from one may wrap around.
std::optional<int64_t> MergedScan::Ceiling(size_t place, const Sampling& sampling) const {
  const int64_t each = std::max(shape_.usually_most[place], sampling.each);
  const Wide total = Wide{most_packets_} * each;
  if (shape_.arguments[place].low() < 0 || (total >= kMaxSum && each > UINT16_MAX))
    return std::nullopt;
  return Capped(total);
}

Bound MergedScan::Extreme(size_t place, const Measure& measure, View view) const {
  const Bound& any = shape_.arguments[place];
  if (IsComplete(view)) return measure.has_value ? Bound::Of(measure.extreme) : Bound();
  if (!measure.has_value) return any.OrAbsent();
  return FoldAt(shape_.scan, place) == Fold::kMin
             ? Bound::Between(std::min(any.low(), measure.extreme), measure.extreme)
             : Bound::Between(measure.extreme, std::max(any.high(), measure.extreme));
}

// Without a group, it is for all those that no switch has listed.
bounds::Row MergedScan::RowOf(bounds::Cells key, const Group* group,
                              const std::vector<Sampling>& samplings, View view) const {
  bounds::Row row{std::move(key)};
  const Group none(group == nullptr ? totals_.size() : 0);
  const Group& measures = group == nullptr ? none : *group;
  if (group == nullptr) {
    row.fewest = 0;
    row.most = most_packets_;
    if (totals_.size() == 1 && totals_[0].withheld != Parts{}) row.doubts = {kWithheldDoubt};
  }
  if (shape_.scan.lists && group != nullptr) {
    const auto [whole, sampled] = measures[0].sum;
    const int64_t each = view == View::kEstimate ? listed_one_in_ : one_in_;
    row.fewest = row.most = whole + (sampled + each - 1) / each;
  }
  for (size_t place = 1; place <= shape_.scan.small_parts.size(); ++place) {
    if (Adds(FoldAt(shape_.scan, place))) {
      row.cells.push_back(Sum(place, measures, samplings, view, row));
    } else {
      row.cells.push_back(Extreme(place, measures[place], view));
    }
  }
  if (one_in_ == 1 && totals_[0].withheld != Parts{} && !row.IsExact())
    row.doubts = {kWithheldDoubt};
  return row;
}

bounds::Relation MergedScan::Rows(View view) const {
  const Scan& scan = shape_.scan;
  bounds::Relation relation{.columns = scan.grouping.columns};
  if (!scan.lists) relation.key = bounds::FirstColumns(scan.grouping.items.size());
  std::vector<Sampling> samplings;
  for (size_t place = 0; place < totals_.size(); ++place) samplings.push_back(SamplingOf(place));
  relation.rows.reserve(groups_.size() + 1);
  for (const auto& [key, group] : groups_) {
    relation.rows.push_back(
        RowOf(DecodeKey(key, scan.grouping.items).value_or(shape_.keys), &group, samplings, view));
  }
  const bool has_one_key = !scan.lists && std::ranges::all_of(shape_.keys, &Bound::IsPoint);
  if (IsComplete(view) || !shape_.passes_any || (has_one_key && !groups_.empty())) return relation;
  bounds::Row& others = relation.rows.emplace_back(RowOf(shape_.keys, nullptr, samplings, view));
  if (has_one_key) others.most = 1;
  for (size_t place = 1; place <= scan.small_parts.size(); ++place) {
    const query::Aggregate& aggregate = scan.grouping.aggregates[place - 1];
    const std::optional<int64_t> total = Ceiling(place, samplings[place]);
    if (Adds(aggregate.fold) && total) relation.totals[aggregate.name] = *total;
  }
  return relation;
}

}  // namespace needlepoint::past
