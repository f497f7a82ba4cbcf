#include "fetch/mirror_reader.h"

#include <algorithm>

#include "base/saturating.h"
#include "program/packet_sample.h"

namespace needlepoint::fetch {
namespace {

// Shared by all switches in the first round, which also learns how many packets each holds.
constexpr int64_t kFirstRoundPackets = 2'000;

}  // namespace

MirrorReader::MirrorReader(const ReaderSetup& setup, bool follows)
    : Reader(setup),
      follows_(follows),
      fetched_(switches()),
      allowed_(program::IsPacketSample(map_.table()) ? program::kMostSampledPackets : INT64_MAX) {}

void MirrorReader::Take(uint32_t switch_index, const program::Ask& ask,
                        const program::Section& section) {
  uint32_t& fetched = fetched_[switch_index];
  if (ask.summary && !section.summary) {  // The fetch reached the last packet.
    const uint32_t packets = ask.fetches.empty() ? 0 : ask.fetches[0].skip + section.mirrored.count;
    summaries_[switch_index] = {packets, packets, packets > 0 ? 1U : 0U, packets, packets};
  }
  if (ask.fetches.empty() || ask.fetches[0].skip > fetched) return;
  const std::vector<std::string_view> all = section.mirrored.Rows();
  const auto rows =
      std::span(all).subspan(std::min<size_t>(fetched - ask.fetches[0].skip, all.size()));
  allowed_ -= std::ssize(rows);
  bounds::ForEachHashed(
      index_, rows.size(), [&](size_t i) { return HashBytes(rows[i], map_.secret()); },
      [&](uint32_t known) { Prefetch(alike_[known]); },
      [&](size_t i, uint64_t hash) { fetched += Count(rows[i], hash) ? 1 : 0; });
}

// False if the row is damaged.
bool MirrorReader::Count(std::string_view row, uint64_t hash) {
  const auto matches = [&](uint32_t i) { return alike_[i].row == row; };
  if (const uint32_t known = index_.Find(hash, matches); known != bounds::HashIndex::kNone) {
    ++alike_[known].packets;
    return true;
  }
  const auto values = program::UnpackMirrored(row, map_.table().carried);
  if (!values) return false;
  index_.FindOrAdd(hash, matches);
  alike_.push_back({std::string(row), 1});
  for (const Value& value : *values) cells_.push_back(bounds::Bound::Of(value));
  return true;
}

bounds::Relation MirrorReader::Fetched(int64_t weight) const {
  const size_t fields = map_.table().carried.size();
  bounds::Relation relation;
  relation.rows.reserve(alike_.size() + 1);
  for (size_t i = 0; i < alike_.size(); ++i) {
    bounds::Row& row = relation.rows.emplace_back();
    row.fewest = row.most = alike_[i].packets * weight;
    for (const bounds::Bound& cell : std::span(cells_).subspan(i * fields, fields))
      row.cells.push_back(cell);
  }
  return relation;
}

bounds::Relation MirrorReader::Extrapolate() const {
  const std::vector<uint32_t>& regions = map_.view().regions;
  return Fetched(regions.empty() ? 1 : map_.table().regions[regions[0]].thinning);
}

bounds::Relation MirrorReader::Rows(const bounds::Leaf& /*leaf*/, Assume assume) {
  bounds::Relation relation = Fetched(1);
  uint64_t unseen = MostMissed(assume);
  for (uint32_t s = 0; s < switches(); ++s) {
    if (absent_[s]) continue;
    const std::optional<Summary>& summary = summaries_[s];
    const uint64_t all = summary ? summary->packets : program::kUnbounded;
    AddSaturating(unseen, all - std::min<uint64_t>(all, fetched_[s]));
  }
  if (unseen == 0) return relation;

  const program::Table& table = map_.table();
  bounds::Row any{
      .fewest = 0,
      .most = static_cast<int64_t>(std::min<uint64_t>(unseen, bounds::kMaxPacketsPerWindow)),
      .doubts = {About(Doubt::About::kRemainder).Pack()}};
  for (const Field field : table.carried) any.cells.push_back(AnyValueOf({field}).OrAbsent());
  const auto routed = std::ranges::find(table.carried, table.route_field);
  if (routed == table.carried.end()) {
    relation.rows.push_back(std::move(any));
    return relation;
  }
  for (const Prefix& prefix : map_.Scope()) {
    any.cells[routed - table.carried.begin()] = bounds::Bound::Within(prefix);
    relation.rows.push_back(any);
  }
  return relation;
}

bool MirrorReader::HasMore(uint32_t s) const {
  const std::optional<Summary>& summary = summaries_[s];
  return !summary || (fetched_[s] < summary->spills_held && allowed_ > 0);
}

int64_t MirrorReader::Expected(uint32_t s) const {
  if (setup_.hints == nullptr) return 0;
  return WithMargin(setup_.hints->At(s).summary.value_or(Summary{}).spills_held);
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
  int64_t allowed = allowed_;
  for (const uint32_t s : askable_) {
    if (!HasMore(s)) continue;
    const std::optional<Summary>& summary = summaries_[s];
    const int64_t wanted = summary ? summary->spills_held - fetched_[s] : first_share + Expected(s);
    if (summary && allowed <= 0) continue;
    const int64_t limit =
        std::min({wanted, std::max<int64_t>(round.room() - 1, 1), std::max<int64_t>(allowed, 0)});
    allowed -= limit;
    program::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr) return;
    if (summary) round.NoteHeld(limit);
    ask->summary = true;
    ask->usual.emplace();
    ask->fetches = {{.skip = fetched_[s], .limit = static_cast<uint32_t>(limit)}};
  }
}

}  // namespace needlepoint::fetch
