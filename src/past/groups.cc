#include "past/groups.h"

#include <algorithm>

#include <utility>

namespace needlepoint::past {
namespace {

using bounds::Bound;
using bounds::Wide;
using query::Fold;

constexpr size_t kBytesPerGroup = 160;  // Besides its key and values, with the table's spare room.

constexpr size_t kUsualKeyBytes = 512;  // Fewer groups are listed if their keys are longer.

void AppendRaw(std::string& key, auto value) {
  key.append(reinterpret_cast<const char*>(&value), sizeof value);
}

bool TakeRaw(std::string_view& key, auto& value) {
  if (key.size() < sizeof value) return false;
  key.copy(reinterpret_cast<char*>(&value), sizeof value);
  key.remove_prefix(sizeof value);
  return true;
}

constexpr char kAbsentTag = 0;
constexpr char kNumberTag = 1;
constexpr char kTextTag = 2;
constexpr char kIpv4Tag = 3;
constexpr char kIpv6Tag = 4;

void AppendCell(std::string& key, const Bound& cell) {
  if (!cell.MayBePresent()) {
    key += kAbsentTag;
  } else if (cell.IsNumber()) {
    AppendRaw(key += kNumberTag, cell.low());
  } else if (const std::optional<Prefix> prefix = cell.enclosing()) {
    AppendRaw(key += prefix->v6 ? kIpv6Tag : kIpv4Tag, prefix->length);
    AppendRaw(key, prefix->high);
    if (prefix->v6) AppendRaw(key, prefix->low);
  } else {
    AppendRaw(key += kTextTag, static_cast<uint32_t>(cell.text().size()));
    key += cell.text();
  }
}

std::optional<Bound> TakeCell(std::string_view& key, Type type) {
  char tag = 0;
  if (!TakeRaw(key, tag)) return std::nullopt;
  if (tag == kAbsentTag) return Bound();
  if (type == Type::kNumber) {
    int64_t number = 0;
    if (tag != kNumberTag || !TakeRaw(key, number)) return std::nullopt;
    return Bound::Of(number);
  }
  if (type == Type::kText) {
    uint32_t length = 0;
    if (tag != kTextTag || !TakeRaw(key, length) || length > key.size()) return std::nullopt;
    return Bound::Of(std::string(std::exchange(key, key.substr(length)).substr(0, length)));
  }
  Prefix prefix{.v6 = tag == kIpv6Tag};
  if (tag < kIpv4Tag || !TakeRaw(key, prefix.length) || !TakeRaw(key, prefix.high) ||
      (prefix.v6 && !TakeRaw(key, prefix.low)) || prefix.length > prefix.MaxLength())
    return std::nullopt;
  return Bound::Of(prefix);
}

// A sum that has reached this limit is unknown.
int64_t WithinSums(Wide value) {
  return static_cast<int64_t>(std::clamp<Wide>(value, -bounds::kMaxSum, bounds::kMaxSum));
}

}  // namespace

std::optional<bounds::Cells> DecodeKey(std::string_view key, std::span<const query::Item> items) {
  bounds::Cells cells;
  for (const query::Item& item : items) {
    std::optional<Bound> cell = TakeCell(key, item.expr.type);
    if (!cell) return std::nullopt;
    cells.push_back(*std::move(cell));
  }
  return key.empty() ? std::optional(std::move(cells)) : std::nullopt;
}

Fold FoldAt(const Scan& scan, size_t place) {
  return place == 0 ? Fold::kCount : scan.grouping.aggregates[place - 1].fold;
}

Groups::Groups(const Scan& scan, std::string switch_name, size_t most_bytes)
    : scan_(scan),
      switch_name_(std::move(switch_name)),
      most_bytes_(most_bytes),
      places_(1 + scan.grouping.aggregates.size()),
      steps_(scan) {
  Clear();
}

void Groups::Clear() {
  groups_.erase(groups_.begin(), groups_.end());  // This keeps its room.
  bytes_ = 0;
  totals_ = {};
  totals_.largest = totals_.slack = std::vector<int64_t>(places_);
}

void Groups::Add(const Record& record, int64_t one_in, Dice& dice) {
  const RecordHead& head = record.head;
  const int64_t weight = std::max(head.weight, one_in);
  const int64_t copies = (head.one_in + head.weight - 1) / head.weight;
  ++totals_.windows;
  totals_.lacks_packets |= head.lacks_packets;
  totals_.one_in = std::max(
      totals_.one_in, weight == head.weight ? head.one_in : WithinSums(Wide{copies} * weight));
  totals_.lost = WithinSums(Wide{totals_.lost} + head.lost);
  steps_.SetOrigin(switch_name_, head.site);
  for (const Packet& packet : record.samples) {
    if (weight > head.weight && dice.Below(weight) >= head.weight) continue;
    const bounds::Truth passes = steps_.Run(packet);
    totals_.lacks_packets |= passes == bounds::Truth::kMaybe;
    if (passes == bounds::Truth::kTrue) AddSample(weight);
    if (bytes_ <= most_bytes_) continue;
    const std::vector<int64_t> forgotten = KeepLargest(groups_.size() / 2);
    for (size_t place = 0; place < places_; ++place)
      totals_.slack[place] = WithinSums(Wide{totals_.slack[place]} + forgotten[place]);
    bytes_ /= 2;
  }
}

void Groups::AddSample(int64_t weight) {
  const std::span<const Bound> output = steps_.output();
  const size_t items = scan_.grouping.items.size();
  key_.clear();
  for (const Bound& cell : output.first(items)) AppendCell(key_, cell);
  Group& group = groups_[key_];
  if (group.values.empty()) {
    group.values.resize(places_);
    bytes_ += kBytesPerGroup + key_.size() + places_ * sizeof(Wide);
  }
  totals_.packets = WithinSums(Wide{totals_.packets} + weight);
  group.values[0] += weight;
  for (size_t place = 1; place < places_; ++place) {
    const Bound& argument = output[items + place - 1];
    if (!argument.MayBePresent()) continue;
    const uint64_t bit = uint64_t{1} << (place - 1);
    const bool is_first = (std::exchange(group.absent, group.absent & ~bit) & bit) != 0;
    const Wide value = argument.low();
    Wide& folded = group.values[place];
    if (const Fold fold = FoldAt(scan_, place); Adds(fold)) {
      folded += value * weight;
      totals_.largest[place] = std::max(totals_.largest[place], argument.low());
    } else if (is_first || (fold == Fold::kMin ? value < folded : value > folded)) {
      folded = value;
    }
  }
}

// A group's size is its largest share of any count or sum.
std::vector<int64_t> Groups::KeepLargest(size_t count) {
  std::vector<int64_t> most(places_);
  if (groups_.size() <= count) return most;
  std::vector<double> totals(places_, 1);
  for (const auto& [key, group] : groups_) {
    for (size_t place = 0; place < places_; ++place)
      totals[place] += std::abs(static_cast<double>(WithinSums(group.values[place])));
  }
  std::vector<std::pair<double, decltype(groups_)::iterator>> sizes;
  for (auto group = groups_.begin(); group != groups_.end(); ++group) {
    double& size = sizes.emplace_back(0, group).first;
    for (size_t place = 0; place < places_; ++place) {
      const auto value = static_cast<double>(WithinSums(group->second.values[place]));
      if (Adds(FoldAt(scan_, place))) size = std::max(size, value / totals[place]);
    }
  }
  std::ranges::nth_element(sizes, sizes.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                           [](const auto& one) { return one.first; });
  for (const auto& [size, group] : std::span(sizes).subspan(count)) {
    for (size_t place = 0; place < places_; ++place) {
      if (Adds(FoldAt(scan_, place)))
        most[place] = std::max(most[place], WithinSums(group->second.values[place]));
    }
    groups_.erase(group);
  }
  return most;
}

protocol::RecordedScan Groups::Finish(size_t rows) {
  size_t longest = kUsualKeyBytes;
  for (const auto& [key, group] : groups_) longest = std::max(longest, key.size());
  totals_.withheld =
      KeepLargest(std::min(rows, groups_.size() * longest) * kUsualKeyBytes / longest);
  protocol::RecordedScan scan = std::move(totals_);
  const uint64_t aggregates = places_ > 64 ? ~uint64_t{0} : (uint64_t{1} << (places_ - 1)) - 1;
  for (const auto& [key, group] : groups_) {
    protocol::RecordedGroup& listed = scan.groups.emplace_back();
    listed.key = key;
    listed.absent = group.absent & aggregates;
    for (size_t place = 0; place < places_; ++place) {
      const Wide value = group.values[place];
      listed.values.push_back(Adds(FoldAt(scan_, place)) ? WithinSums(value)
                                                         : static_cast<int64_t>(value));
    }
  }
  Clear();
  return scan;
}

}  // namespace needlepoint::past
