#include "dataflow/mirror_reader.h"

#include <algorithm>

namespace needlepoint::dataflow {
namespace {

// Shared by all switches in the first round, which also learns how many packets each holds.
constexpr int64_t kFirstRoundPackets = 2'000;

bool FitsType(const Value& value, Type type) {
  if (type == Type::kNumber) return IsAbsent(value) || std::holds_alternative<int64_t>(value);
  if (type == Type::kText) return IsAbsent(value) || std::holds_alternative<std::string>(value);
  return IsAbsent(value) || std::holds_alternative<Prefix>(value);
}

}  // namespace

MirrorReader::MirrorReader(const ReaderSetup& setup, bool follows)
    : Reader(setup), follows_(follows), fetched_(switches()) {}

void MirrorReader::Take(uint32_t switch_index, const pipeline::Ask& ask,
                        const pipeline::Section& section) {
  uint32_t& fetched = fetched_[switch_index];
  if (ask.fetches.empty() || ask.fetches[0].skip > fetched) return;
  for (size_t i = fetched - ask.fetches[0].skip; i < section.spills.size(); ++i) {
    const Point& fields = section.spills[i].fields;
    const auto fits = [](const Value& value, Field field) {
      return FitsType(value, Info(field).type);
    };
    if (std::ranges::equal(fields, map_.table().carried, fits)) {
      ++packets_[fields];
      ++fetched;
    }
  }
}

Relation MirrorReader::Fetched(int64_t weight) const {
  Relation relation;
  relation.rows.reserve(packets_.size() + 1);
  for (const auto& [fields, count] : packets_) {
    Row& row = relation.rows.emplace_back(Row{.fewest = count * weight, .most = count * weight});
    row.cells.reserve(fields.size());
    for (const Value& value : fields) row.cells.push_back(Bound::Of(value));
  }
  return relation;
}

Relation MirrorReader::Extrapolate() const {
  const std::vector<uint32_t>& regions = map_.view().regions;
  return Fetched(regions.empty() ? 1 : map_.table().regions[regions[0]].thinning);
}

Relation MirrorReader::Rows(const Leaf& /*leaf*/, Assume assume) {
  Relation relation = Fetched(1);
  uint64_t unseen = assume == Assume::kNothing && !Missing().empty() ? kMaxPacketsPerWindow : 0;
  for (uint32_t s = 0; s < switches(); ++s) {
    if (absent_[s]) continue;
    const std::optional<Summary>& summary = summaries_[s];
    const uint64_t all =
        std::min<uint64_t>(summary ? summary->packets : pipeline::kUnbounded, kMaxPacketsPerWindow);
    unseen += all - std::min<uint64_t>(all, fetched_[s]);
  }
  if (unseen == 0) return relation;

  const pipeline::Table& table = map_.table();
  Row any{.fewest = 0,
          .most = std::min(static_cast<int64_t>(unseen), kMaxPacketsPerWindow),
          .doubts = {About(Doubt::About::kRemainder).Pack()}};
  for (const Field field : table.carried) any.cells.push_back(AnyValueOf({field}).OrAbsent());
  const auto routed = std::ranges::find(table.carried, table.route_field);
  if (routed == table.carried.end()) {
    relation.rows.push_back(std::move(any));
    return relation;
  }
  for (const Prefix& prefix : map_.Scope()) {
    any.cells[routed - table.carried.begin()] = Bound::Within(prefix);
    relation.rows.push_back(any);
  }
  return relation;
}

bool MirrorReader::HasMore(uint32_t s) const {
  const std::optional<Summary>& summary = summaries_[s];
  return !summary || fetched_[s] < summary->spills_held;
}

bool MirrorReader::IsMidScan() {
  return std::ranges::any_of(askable_, [&](uint32_t s) { return HasMore(s); });
}

Proposal MirrorReader::Propose(const Doubt& doubt) {
  if (!IsMidScan()) return {};
  return {follows_ ? Remedy::kFetch : Remedy::kScan, doubt};
}

void MirrorReader::Pursue(const Proposal& /*proposal*/, RoundBuilder& round) {
  const int64_t first_share = std::min(round.room() / 2, kFirstRoundPackets) / switches();
  for (const uint32_t s : askable_) {
    if (!HasMore(s)) continue;
    const std::optional<Summary>& summary = summaries_[s];
    const int64_t wanted = summary ? summary->spills_held - fetched_[s] : first_share;
    const int64_t limit = std::min(wanted, std::max<int64_t>(round.room() - 1, 1));
    pipeline::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr) return;
    ask->summary = true;
    ask->fetches = {{.skip = fetched_[s], .limit = static_cast<uint32_t>(limit)}};
  }
}

}  // namespace needlepoint::dataflow
