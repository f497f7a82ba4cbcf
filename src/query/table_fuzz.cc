#include "query/csv_rows.h"
#include "query/parse_table.h"

// Any bytes give a table or an error, and a table finds each of its rows by that row's key.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace query = needlepoint::query;
  const absl::StatusOr<std::string> text = query::AsUtf8("fuzz.csv", {data, size});
  if (!text.ok()) return 0;
  for (const auto& keys :
       std::vector<std::vector<std::string>>{{"prefix"}, {"prefix", "vlan"}, {"vlan"}}) {
    const auto parsed = query::ParseTable("fuzz.csv", *text, keys);
    if (!parsed.ok()) continue;
    const query::Table& table = *parsed->table;
    NP_CHECK(query::Table::Unpack(table.packed(), table.id()).ok());
    for (uint32_t row = 0; row < table.size(); ++row) {
      std::vector<needlepoint::Value> key(keys.size());
      for (uint32_t column = 0; column < keys.size(); ++column) key[column] = table.At(column, row);
      NP_CHECK(table.Find(key) == row);
    }
  }
  return 0;
}
