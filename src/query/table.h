// A table that queries look rows up in. It never changes, and its id follows from its content.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "packet/value.h"
#include "query/table_ref.h"
#include "query/table_room.h"

namespace needlepoint::query {

// Stores hold these, and ids are hashes of them, so their encoding must stay as it is.
struct TableColumn {
  std::string name;
  Type type = Type::kNumber;
  std::vector<Value> values;    // Ascending, each once. The first is the absent value.
  std::vector<uint32_t> codes;  // By row: the index of its value.
};

// The positions of the first `key_count` columns, in the order that rows are sorted by: a column of
// prefixes comes last.
std::vector<uint32_t> SortOrder(const std::vector<TableColumn>& columns, uint32_t key_count);

class Table {
 public:
  struct Rows {
    uint32_t first = 0;
    uint32_t end = 0;
    bool empty() const { return first == end; }
  };

  // Of some rows of a column.
  struct Extent {
    uint32_t lowest = UINT32_MAX;  // Of the codes of values that are present, like the next.
    uint32_t highest = 0;
    bool absent = false;  // In some row.
  };

  // The keys come first, and at most one is of prefixes. Rows are in SortOrder, each key once.
  static TableRef Make(std::vector<TableColumn> columns, uint32_t key_count);

  // kDataLoss unless these are the packed() bytes of the table with that id.
  static absl::StatusOr<TableRef> Unpack(std::string packed, std::string_view id);

  const std::string& id() const { return id_; }
  const std::string& packed() const { return packed_; }
  const std::vector<TableColumn>& columns() const { return columns_; }
  std::span<const TableColumn> other_columns() const {
    return std::span(columns_).subspan(key_count());
  }
  const std::vector<uint32_t>& sort_order() const { return order_; }
  uint32_t key_count() const { return order_.size(); }
  uint32_t size() const { return columns_[0].codes.size(); }
  std::array<uint8_t, 2> longest_prefixes() const { return longest_; }  // In IPv4 and IPv6.
  size_t BytesInMemory() const { return bytes_in_memory_; }
  uint32_t IndexOf(std::string_view column) const;

  const Value& At(uint32_t column, uint32_t row) const {
    return columns_[column].values[columns_[column].codes[row]];
  }

  // The row whose plain keys equal these, and whose prefix is the longest that holds its own.
  std::optional<uint32_t> Find(std::span<const Value> key) const;

  // These two take rows that agree in the keys which come before this one in the sort order.
  Rows Between(Rows rows, uint32_t key, const Value& low, const Value& high) const;
  std::optional<uint32_t> LongestHolding(Rows rows, const Prefix& prefix) const;

  // Reads about the root of the table's size.
  Extent ExtentOf(uint32_t column, Rows rows) const;

 private:
  Table(std::vector<TableColumn> columns, uint32_t key_count, std::string id, std::string packed);

  const Prefix& PrefixAt(uint32_t row) const { return std::get<Prefix>(At(order_.back(), row)); }
  void IndexPrefixes();

  const std::vector<TableColumn> columns_;
  const std::vector<uint32_t> order_;
  const std::string id_;
  const std::string packed_;
  // By row: the nearest earlier one whose prefix holds its own, or else itself.
  std::vector<uint32_t> parents_;
  std::array<uint8_t, 2> longest_ = {};
  size_t bytes_in_memory_ = packed_.size();
  TableRoom room_;
  std::vector<std::vector<Extent>> blocks_;  // By column, for each whole block of rows.
};

}  // namespace needlepoint::query
