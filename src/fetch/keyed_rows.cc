// A ledger's knowledge as a relation: a row for each key that matters, and rows for all the others.
#include <algorithm>
#include <map>
#include <set>

#include "fetch/keyed_reader.h"
#include "fetch/sampling.h"

namespace needlepoint::fetch {
namespace {

// In a crowded cell, a key with less than this part of the quiet bound is not worth a row.
constexpr int64_t kBystanderDivisor = 4;

constexpr size_t kSpareRows = 16;  // For the keys with no name, as a rule.

// A leaf has a row for the unnamed keys of each prefix at each origin, which no tuple pays for.
constexpr size_t kMaxPatternsOfAllOrigins = 16'384;
constexpr size_t kMaxScatteredPatterns = 16;

}  // namespace

bool KeyedReader::IsCrowded(const CellRecord& cell) const {
  return style_.scans && !cell.cleared && cell.unnamed[0] > 0 && Size(cell.unnamed) > QuietIn(cell);
}

class KeyedReader::RowMaker {
 public:
  RowMaker(const KeyedReader& reader, const bounds::Leaf& leaf, Assume assume, uint64_t missed,
           bool adds_up = false)
      : reader_(reader),
        ledger_(reader.ledger_),
        tally_(ledger_.tally()),
        map_(reader.map_),
        bag_(leaf.bag),
        blind_(missed == program::kUnbounded),
        missed_(tally_.AnyOf(missed)),
        keyless_(map_.table().keys.empty()),
        steers_(assume == Assume::kEstimates),
        adds_up_(adds_up),
        takes_least_(assume == Assume::kLeast),
        widens_(reader.sampled_.HasEstimates() && (!steers_ || reader.sampled_quiet_)) {
    if (!bag_) relation_.key = bounds::FirstColumns(map_.table().keys.size());
  }

  bounds::Relation Run(std::map<uint32_t, std::vector<uint32_t>>& members) && {
    for (const CellRecord& cell : ledger_.cells()) {
      // A cell that is no worse than those never mentioned needs no row of its own.
      if (!reader_.IsCrowded(cell) || !reader_.Sees(&cell)) continue;
      if (!reader_.draws_.ClearedView() && cell.unnamed == ledger_.Unrecorded(cell.shift)) continue;
      AddToCrowd(cell, cell.unnamed);
    }
    if (!reader_.quiet_) relation_.rows.reserve(ledger_.table().size() + kSpareRows);
    for (const KeyRecord& key : ledger_.keys()) {
      if (reader_.Sees(key.cell)) AddKey(key);
    }
    if (!reader_.quiet_) AddExactKeys();
    if (keyless_) return std::move(relation_);
    for (const auto& [index, crowd] : crowds_) {
      members[index].assign(crowd.cells.begin(), crowd.cells.end());
      if (blind_) continue;
      AddRows(InDoubt(map_.Patterns(crowd.cell->id, MostPatterns())),
              Values({tally_.none(), crowd.most}, crowd.cell->shift),
              {reader_.About(Doubt::About::kCrowd, index).Pack()});
    }
    AddRemainder(reader_.draws_.ClearedView());
    return std::move(relation_);
  }

 private:
  // The crowded cells of a region share a row, as users cannot tell them apart.
  struct Crowd {
    const CellRecord* cell = nullptr;
    Counts most;
    std::set<uint32_t> cells;
  };

  size_t MostPatterns() const {
    if (reader_.setup_.run->scattered) return kMaxScatteredPatterns;
    const size_t switches = std::max<size_t>(reader_.setup_.run->topology->switches.size(), 1);
    return std::max<size_t>(kMaxPatternsOfAllOrigins * reader_.switch_ids().size() / switches, 1);
  }

  void AddToCrowd(const CellRecord& cell, const Counts& most) {
    Crowd& crowd = crowds_[reader_.CrowdOf(cell)];
    if (crowd.cell == nullptr) crowd = {&cell, most};
    tally_.Loosen(crowd.most, most);
    crowd.cells.insert(cell.index);
  }

  int64_t MissedElements() const { return blind_ ? 0 : static_cast<int64_t>(missed_[0]); }

  // To steer by, only an open estimate is widened: it is then narrowed until it proves the bound.
  Estimate WithSamplingError(const Estimate& estimate, const KeyRecord* key) const {
    if (steers_ && estimate.unseen[0] == 0) return estimate;
    const Counts estimated = key != nullptr ? reader_.EstimatedOf(*key) : tally_.none();
    Estimate wide = reader_.sampled_.Widen(estimate, estimated, tally_);
    if (takes_least_) wide.unseen = estimate.unseen;
    if (!steers_) return wide;
    const size_t measure = ledger_.measure();
    Estimate steering = estimate;
    steering.unseen[measure] =
        std::max(wide.seen[measure] + wide.unseen[measure], estimate.seen[measure]) -
        estimate.seen[measure];
    return steering;
  }

  bounds::Cells Values(const Estimate& estimate, int shift, const KeyRecord* key = nullptr) const {
    bounds::Cells values = Bounds(estimate, shift, key);
    if (!adds_up_) return values;
    const Counts sampled = key != nullptr ? reader_.EstimatedOf(*key) : tally_.none();
    for (size_t i = 0; i < sampled.size(); ++i) {
      const bool adds = Adds(map_.table().measures[i]);
      if (adds) values[i] = tally_.BoundOf(estimate, i);
      const auto part = static_cast<int64_t>(adds ? sampled[i] : 0);
      values.push_back(bounds::Bound::Between(part, part));
    }
    return values;
  }

  bounds::Cells Bounds(Estimate estimate, int shift, const KeyRecord* key) const {
    if (widens_) estimate = WithSamplingError(estimate, key);
    // A distinct count is in samples, and missed packets are not.
    if (blind_ || (missed_[0] > 0 && !ledger_.IsDistinct())) tally_.Add(estimate.unseen, missed_);
    bounds::Cells values;
    for (size_t i = 0; i < estimate.seen.size(); ++i) values.push_back(tally_.BoundOf(estimate, i));
    if (ledger_.IsDistinct()) {
      const int64_t most =
          MostElements(values[0].high(), shift) + reader_.skipper_.Uncounted() + MissedElements();
      const int64_t fewest = FewestElements(static_cast<int64_t>(estimate.seen[0]), shift);
      values[0] = bounds::Bound::Between(std::min(std::max<int64_t>(fewest, 1), most), most);
    }
    return values;
  }

  // Whether a row for other keys can stand for this one. If so, it now does.
  bool Fold(const KeyRecord& key) {
    if (!reader_.quiet_ || keyless_ || key.cell == nullptr) return false;
    Counts most = key.estimate.seen;
    tally_.Add(most, key.estimate.unseen);
    const int64_t quiet = reader_.QuietIn(key);
    if (key.cleared || reader_.Size(most) <= quiet || reader_.prefixes_.Clears(key.key))
      return true;
    if (std::cmp_greater(key.weight, quiet / kBystanderDivisor) || key.sample_shift > 0)
      return false;
    if (reader_.naming_ == Naming::kSampling && reader_.SampleToName(key)) return false;
    const CellRecord* crowded = reader_.IsCrowded(*key.cell) ? key.cell : nullptr;
    for (const CellRecord* parent : key.cell->parents) {
      if (crowded == nullptr && reader_.IsCrowded(*parent)) crowded = parent;
    }
    if (crowded != nullptr) AddToCrowd(*crowded, most);
    return crowded != nullptr;
  }

  void AddKey(const KeyRecord& key) {
    if (Fold(key)) return;
    bounds::Cells values = Values(key.estimate, key.shift, &key);
    const int64_t fewest = std::max(key.fewest, reader_.ProvedBefore(key.key));
    if (fewest > 0) {
      values[0] = bounds::Bound::Between(std::clamp(fewest, values[0].low(), values[0].high()),
                                         values[0].high());
    }
    bounds::Row& row = AddKey(key.key, values, key.occurs || fewest > 0);
    if (key.cell == nullptr) row.fewest = row.most = 0;
    row.doubts = {reader_.About(Doubt::About::kKey, key.index).Pack()};
  }

  // Those that needed no record.
  void AddExactKeys() {
    const KeyTable& table = ledger_.table();
    Estimate estimate{tally_.none(), tally_.none()};
    for (uint32_t row = 0; row < table.size(); ++row) {
      if (table.RecordAt(row) != nullptr) continue;
      std::ranges::copy(table.SumsAt(row), estimate.seen.begin());
      AddKey(table.KeyAt(row), Values(estimate, 0), true);
    }
  }

  bounds::Row& AddKey(KeyTable::Words key, const bounds::Cells& values, bool occurs) {
    bounds::Row& row = relation_.rows.emplace_back();
    for (const Value& value : map_.Unpack(key)) row.cells.push_back(bounds::Bound::Of(value));
    if (bag_) {
      row.fewest = occurs ? values[0].low() : 0;
      row.most = values[0].high();
      return row;
    }
    for (const bounds::Bound& value : values) row.cells.push_back(value);
    row.most = values[0].high() > 0 || adds_up_ ? 1 : 0;
    row.fewest = occurs ? row.most : 0;
    return row;
  }

  PrefixBounds::Patterns InDoubt(PrefixBounds::Patterns patterns) const {
    return reader_.prefixes_.Narrow(std::move(patterns), MostPatterns());
  }

  // `cleared`: of the keys that are known to be within the quiet bound.
  void AddRemainder(bool cleared) {
    const bool narrows = !cleared && reader_.prefixes_.Narrows() && !reader_.RemainderIsQuiet();
    if (narrows) AddRemainder(true);
    bounds::Cells values;
    for (const int shift : map_.shifts()) {
      Counts most = cleared ? tally_.none() : ledger_.Unrecorded(shift);
      if (const int64_t quiet = reader_.quiet_by_shift_.at(shift); quiet >= 0) {
        const int64_t size = std::max(reader_.Size(most), quiet);
        most = tally_.unknown();
        most[ledger_.measure()] = size;
      }
      const bounds::Cells these = Values({tally_.none(), most}, shift);
      if (values.empty()) values = these;
      for (size_t i = 0; i < values.size(); ++i) values[i].Widen(these[i]);
    }
    // It also stands for the keys that were cleared, which can have the whole of the quiet bound.
    if (!values.empty() && ledger_.IsDistinct() && reader_.allowance_ > 0)
      values[0].Widen(bounds::Bound::Between(1, reader_.quiet_.value_or(1) + MissedElements()));
    if (values.empty() || (values[0].high() == 0 && !adds_up_)) return;
    const PrefixBounds::Patterns all = map_.Patterns(reader_.slices(), MostPatterns());
    AddRows(narrows ? InDoubt(all) : all, values, {reader_.About(Doubt::About::kRemainder).Pack()});
  }

  void AddRows(const std::vector<std::vector<bounds::Bound>>& patterns, const bounds::Cells& values,
               const bounds::Doubts& doubts) {
    for (const std::vector<bounds::Bound>& pattern : patterns) {
      bounds::Cells cells(pattern.begin(), pattern.end());
      if (!bag_) cells.insert(cells.end(), values.begin(), values.end());
      relation_.rows.push_back(
          {std::move(cells), 0, static_cast<int64_t>(tally_.unknown()[0]), doubts});
    }
  }

  const KeyedReader& reader_;
  const Ledger& ledger_;
  const Tally& tally_;
  const ViewMap& map_;
  const bool bag_;
  const bool blind_;     // A switch is missing, so there are no upper bounds.
  const Counts missed_;  // The most that any key can have in packets that no switch counted.
  const bool keyless_;
  const bool steers_;
  const bool adds_up_;
  const bool takes_least_;
  const bool widens_;
  std::map<uint32_t, Crowd> crowds_;
  bounds::Relation relation_;
};

bounds::Relation KeyedReader::Rows(const bounds::Leaf& leaf, Assume assume) {
  Refresh();
  crowds_.clear();
  crowd_remedies_.clear();
  return RowMaker(*this, leaf, assume, MostMissed(assume)).Run(crowds_);
}

bounds::Relation KeyedReader::RowsToAddUp(const bounds::Leaf& leaf, Assume assume) {
  return RowMaker(*this, leaf, assume, MostMissed(assume), /*adds_up=*/true).Run(crowds_);
}

}  // namespace needlepoint::fetch
