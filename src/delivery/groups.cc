#include "delivery/groups.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "packet/prefix.h"

namespace needlepoint::delivery {
namespace {

using GroupMembers = std::map<std::string, std::vector<const Json*>>;

// The cells are a row's, or the patterns of an `affected` entry.
Json GroupKeyOf(const query::Grouping& grouping, const Json& cells) {
  Json key = Json::object();
  for (const auto& [name, lengths] : grouping) {
    if (!cells.contains(name)) continue;
    Json& cell = key[name] = cells[name];
    if (!lengths || !cell.is_string()) continue;
    if (const auto prefix = ParsePrefix(cell.get_ref<const std::string&>())) {
      cell = FormatPrefix(prefix->Truncated((*lengths)[prefix->v6 ? 1 : 0]));
    }
  }
  return key;
}

const Json& CellOf(const Json* row, const std::string& column) {
  static const Json kAbsent;
  const auto cell = row->find(column);
  return cell == row->end() ? kAbsent : *cell;
}

// Null if a value is, as that may stand for one with no lower bound.
Json SumOf(const std::vector<const Json*>& rows, const std::string& column) {
  absl::int128 sum = 0;
  for (const Json* row : rows) {
    const Json& cell = CellOf(row, column);
    if (!cell.is_number_integer()) return nullptr;
    sum += cell.get<int64_t>();
  }
  return static_cast<int64_t>(std::clamp<absl::int128>(sum, INT64_MIN, INT64_MAX));
}

// Gives each group's row, and leaves only its largest members.
Json SumGroups(const ResultView& result, const query::Grouping& grouping, GroupMembers& groups) {
  Json sums = Json::array();
  if (groups.empty()) return sums;
  const Json columns = result.ValuesOf(*groups.begin()->second.front());
  const std::string first = columns.empty() ? "" : columns.begin().key();
  for (auto& [key, rows] : groups) {
    Json& sum = sums.emplace_back(GroupKeyOf(grouping, *rows.front()));
    for (const auto& column : columns.items()) sum[column.key()] = SumOf(rows, column.key());
    sum["rows_in_group"] = rows.size();
    const auto end = rows.begin() + std::min<ptrdiff_t>(std::ssize(rows), kLargestRowsOfGroup);
    std::ranges::partial_sort(rows, end, [&](const Json* a, const Json* b) {
      return CellOf(a, first) != CellOf(b, first) ? CellOf(a, first) > CellOf(b, first) : *a < *b;
    });
    rows.erase(end, rows.end());
  }
  return sums;
}

std::optional<Prefix> PrefixIn(const Json* row, const std::string& column) {
  const Json& cell = CellOf(row, column);
  return cell.is_string() ? ParsePrefix(cell.get_ref<const std::string&>()) : std::nullopt;
}

// The first key column with an address, and a packet's source only if there is no other.
std::string VictimColumn(const ResultView& result, const Json* row) {
  std::string source;
  for (const std::string column : result.json()["keys"]) {
    if (!PrefixIn(row, column)) continue;
    if (!column.ends_with("src")) return column;
    if (source.empty()) source = column;
  }
  return source;
}

std::map<std::string, Victims> VictimsOf(const ResultView& result, const query::Grouping& grouping,
                                         const GroupMembers& groups) {
  std::map<std::string, Victims> victims;
  for (const auto& [key, rows] : groups) {
    const std::string column = VictimColumn(result, rows.front());
    const auto grouped = std::ranges::find(grouping, column, &query::GroupColumn::name);
    const auto is_in_key = [&](bool v6) {
      return grouped != grouping.end() &&
             (!grouped->lengths || (*grouped->lengths)[v6 ? 1 : 0] >= NetLength(v6));
    };
    std::vector<Prefix> prefixes;
    for (const Json* row : rows) {
      // A wider row does not say which of its nets have a victim.
      const std::optional<Prefix> prefix = PrefixIn(row, column);
      if (prefix && prefix->length >= NetLength(prefix->v6) && !is_in_key(prefix->v6))
        prefixes.push_back(*prefix);
    }
    if (!prefixes.empty()) victims[key] = {column, FewestPrefixes(std::move(prefixes))};
  }
  return victims;
}

void MarkSilentGroups(const ResultView& result, const query::Grouping& grouping,
                      ResultView& groups) {
  std::set<std::string> keys;
  for (const Json& row : result.AlarmingSuspects()) keys.insert(GroupKeyOf(grouping, row).dump());
  Json silent = Json::array();
  for (const Json& group : groups.Suspects()) {
    if (keys.contains(groups.KeyOf(group).dump())) silent.push_back(group);
  }
  groups.SetSilentSuspects(std::move(silent));
}

}  // namespace

std::optional<query::Grouping> GroupingOf(const Json& labels) {
  const auto label = labels.find(query::kGroupingLabel);
  if (label == labels.end() || !label->is_string()) return std::nullopt;
  const auto grouping = query::ParseGrouping(label->get_ref<const std::string&>());
  return grouping.ok() ? std::optional(*grouping) : std::nullopt;
}

std::optional<Groups> GroupRows(const ResultView& result) {
  const auto grouping = GroupingOf(result.json().value("labels", Json()));
  const auto is_key = [&keys = result.json()["keys"]](const query::GroupColumn& column) {
    return std::ranges::count(keys, Json(column.name)) > 0;
  };
  // A query that was stored before the label had a meaning can have any text in it.
  if (!grouping || !std::ranges::all_of(*grouping, is_key)) return std::nullopt;
  GroupMembers rows;
  for (const Json& row : result.rows()) {
    if (!result.IsOfDrainedSwitch(row) && !result.IsCutShort(row))
      rows[GroupKeyOf(*grouping, row).dump()].push_back(&row);
  }
  // A suspect that is ruled out must not count through another key's doubt.
  GroupMembers suspects;
  std::optional<CoveredKeys> covered;
  for (const Json& row : result.Suspects()) {
    if (!covered) covered.emplace(result);
    if (!covered->Contains(result.KeyOf(row))) continue;
    suspects[GroupKeyOf(*grouping, row).dump()].push_back(&row);
  }
  std::map<std::string, Victims> victims = VictimsOf(result, *grouping, rows);
  Json json = {{"keys", Json::array()},
               {"affected", Json::array()},
               {"rows", SumGroups(result, *grouping, rows)},
               {"suspects", SumGroups(result, *grouping, suspects)}};
  for (const query::GroupColumn& column : *grouping) json["keys"].push_back(column.name);
  for (const Json& entry : result.json()["affected"]) {
    json["affected"].push_back({{"keys", GroupKeyOf(*grouping, entry["keys"])},
                                {"reason", entry.value("reason", Json())}});
  }
  if (const Json* estimate = result.SoleEstimate()) {
    Json& groups = json["sampled"]["estimate"] = Json::array();
    for (const Json& row : *estimate) groups.push_back(GroupKeyOf(*grouping, row));
  }
  if (const Window awaited = result.AwaitedWindows(); awaited > 0)
    json["sampled"]["awaited_windows"] = static_cast<uint32_t>(awaited);
  if (result.HasKeysInDoubt()) json["affected"][0]["switches"] = result.MissingSwitches();
  for (const auto& [name, value] : result.json().items()) {
    if (!json.contains(name)) json[name] = value;
  }
  rows.merge(suspects);
  Groups groups{ResultView::Of(std::move(json)).value(), std::move(rows), std::move(victims)};
  if (groups.result.AlarmingSuspects().empty()) MarkSilentGroups(result, *grouping, groups.result);
  return groups;
}

}  // namespace needlepoint::delivery
