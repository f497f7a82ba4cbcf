#include "property/random_tables.h"

#include <fmt/format.h>

#include <array>
#include <map>

#include "base/must.h"
#include "property/random_traffic.h"
#include "query/limits.h"
#include "query/parse_table.h"

namespace needlepoint::property {
namespace {

constexpr size_t kKindsOfKey = 4;
constexpr size_t kTablesOfEachKind = 24;

std::string RandomPrefixCell(bool hosts_only, Dice& dice) {
  const bool v6 = dice.Percent(30);
  const Prefix host = Host(dice.Magnitude(60), v6);
  if (hosts_only) return FormatPrefix(host);
  return FormatPrefix(host.Truncated(v6 ? dice.Pick({0, 32, 40, 48, 48, 127, 128})
                                        : dice.Pick({1, 8, 15, 16, 16, 23, 24, 24, 30, 32})));
}

std::string RandomKeyCells(TableKey key, bool hosts_only, Dice& dice) {
  if (key == TableKey::kNumber) return std::to_string(dice.Magnitude(100));
  std::string first = key == TableKey::kSwitchAndPort ? fmt::format("s{}", dice.Below(4))
                                                      : RandomPrefixCell(hosts_only, dice);
  if (key == TableKey::kPrefix) return first;
  return fmt::format("{},{}", first, dice.Pick({0, 1, 6, 17}));
}

query::TableRef MakeRandomTable(TableKey key, const std::vector<std::string>& names, Dice& dice) {
  const bool hosts_only = dice.Percent(10);
  const int64_t blanks = dice.Pick({0, 0, 20});
  const int64_t least = dice.Pick({-2, 1, 1, 3});
  std::map<std::string, std::string> rows;
  for (int64_t n = dice.Magnitude(80); n > 0; --n) {
    std::string& row = rows[RandomKeyCells(key, hosts_only, dice)] = "";
    for (const std::string& cell :
         {fmt::format("c{}", dice.Below(5)), std::to_string(least + dice.Magnitude(60)),
          std::to_string(least + 20 * dice.Magnitude(300))}) {
      row += ',' + (dice.Percent(blanks) ? "" : cell);
    }
  }
  // Too many for a switch to test as a set.
  const size_t more = key == TableKey::kPrefix && dice.Percent(20) ? query::kMaxSetMembers + 1 : 0;
  for (uint32_t i = 0; i < more; ++i) {
    rows[FormatPrefix(Prefix::V4(0xf0000000 + 4 * i).Truncated(30))] = ",far,9,900";
  }
  std::string text = fmt::format("{},owner,n_limit,b_limit\n", fmt::join(names, ","));
  for (const auto& [cells, row] : rows) text += cells + row + '\n';
  return Must(query::ParseTable("random.csv", text, names)).table;
}

}  // namespace

const RandomTable& PickTable(TableKey key, Dice& dice) {
  static const auto tables = [] {
    const std::array<std::vector<std::string>, kKindsOfKey> keys = {
        {{"prefix"}, {"switch", "port"}, {"prefix", "protocol"}, {"number"}}};
    std::vector<std::pair<RandomTable, query::TableRef>> all;
    for (size_t i = 0; i < kKindsOfKey * kTablesOfEachKind; ++i) {
      Dice own(i);
      const size_t kind = i / kTablesOfEachKind;
      const query::TableRef table = MakeRandomTable(static_cast<TableKey>(kind), keys[kind], own);
      const std::string name = fmt::format("table{}", i);
      all.emplace_back(RandomTable{name, fmt::format("table {} from \"{}\" by {};\n", name,
                                                     table.id(), fmt::join(keys[kind], ", "))},
                       table);
    }
    return all;
  }();
  return tables[static_cast<size_t>(key) * kTablesOfEachKind + dice.Below(kTablesOfEachKind)].first;
}

}  // namespace needlepoint::property
