#include "query/table.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/compress.h"
#include "base/wire.h"

namespace needlepoint::query {
namespace {

constexpr uint32_t kBlockRows = 512;

struct TableContent {
  uint32_t format = 1;
  uint32_t key_count = 0;
  std::vector<TableColumn> columns;
};

struct PackedTable {
  size_t encoded_bytes = 0;
  std::string compressed;
};

std::string IdOf(const std::string& encoded) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const uint8_t*>(encoded.data()), encoded.size(), hash.data());
  return fmt::format("{}{:02x}", kTableIdPrefix, fmt::join(hash, ""));
}

void Include(const Table::Extent& more, Table::Extent& extent) {
  extent = {std::min(extent.lowest, more.lowest), std::max(extent.highest, more.highest),
            extent.absent || more.absent};
}

void Include(uint32_t code, Table::Extent& extent) {
  Include(code == 0 ? Table::Extent{.absent = true} : Table::Extent{code, code}, extent);
}

}  // namespace

std::vector<uint32_t> SortOrder(const std::vector<TableColumn>& columns, uint32_t key_count) {
  std::vector<uint32_t> order(key_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order,
                                [&](uint32_t key) { return columns[key].type != Type::kPrefix; });
  return order;
}

TableRef Table::Make(std::vector<TableColumn> columns, uint32_t key_count) {
  TableContent content{.key_count = key_count, .columns = std::move(columns)};
  const std::string encoded = wire::Encode(content);
  return TableRef::Share(std::unique_ptr<Table>(
      new Table(std::move(content.columns), key_count, IdOf(encoded),
                wire::Encode(PackedTable{encoded.size(), Compress(encoded)}))));
}

absl::StatusOr<TableRef> Table::Unpack(std::string packed, std::string_view id) {
  absl::Status damaged = absl::DataLossError(fmt::format("the table {} is damaged", id));
  const absl::StatusOr<PackedTable> outer = wire::Decode<PackedTable>(packed);
  if (!outer.ok()) return damaged;
  const absl::StatusOr<std::string> encoded = Decompress(outer->compressed, outer->encoded_bytes);
  if (!encoded.ok() || IdOf(*encoded) != id) return damaged;
  if (TableRef held = TableRef::Find(id); !held.empty()) return held;
  absl::StatusOr<TableContent> content = wire::Decode<TableContent>(*encoded);
  if (!content.ok()) return damaged;
  return TableRef::Share(std::unique_ptr<Table>(new Table(
      std::move(content->columns), content->key_count, std::string(id), std::move(packed))));
}

Table::Table(std::vector<TableColumn> columns, uint32_t key_count, std::string id,
             std::string packed)
    : columns_(std::move(columns)),
      order_(SortOrder(columns_, key_count)),
      id_(std::move(id)),
      packed_(std::move(packed)) {
  if (columns_[order_.back()].type == Type::kPrefix) IndexPrefixes();
  for (const TableColumn& column : columns_) {
    bytes_in_memory_ +=
        std::span(column.codes).size_bytes() + std::span(column.values).size_bytes();
    for (const Value& value : column.values) {
      if (const auto* text = std::get_if<std::string>(&value)) bytes_in_memory_ += text->size();
    }
    std::vector<Extent>& blocks = blocks_.emplace_back(size() / kBlockRows);
    for (size_t row = 0; row < blocks.size() * kBlockRows; ++row) {
      Include(column.codes[row], blocks[row / kBlockRows]);
    }
  }
  room_.Take(bytes_in_memory_);  // Only one that is read from a file can be refused.
}

void Table::IndexPrefixes() {
  std::vector<uint32_t> around;
  parents_.reserve(size());
  for (uint32_t row = 0; row < size(); ++row) {
    while (!around.empty() && !PrefixAt(around.back()).Contains(PrefixAt(row))) around.pop_back();
    parents_.push_back(around.empty() ? row : around.back());
    around.push_back(row);
    uint8_t& longest = longest_[PrefixAt(row).v6 ? 1 : 0];
    longest = std::max(longest, PrefixAt(row).length);
  }
}

uint32_t Table::IndexOf(std::string_view column) const {
  const auto found = std::ranges::find(columns_, column, &TableColumn::name);
  NP_CHECK(found != columns_.end());
  return found - columns_.begin();
}

std::optional<uint32_t> Table::Find(std::span<const Value> key) const {
  Rows rows{0, size()};
  for (const uint32_t column : order_) {
    if (IsAbsent(key[column])) return std::nullopt;
    if (columns_[column].type == Type::kPrefix) {
      return LongestHolding(rows, std::get<Prefix>(key[column]));
    }
    rows = Between(rows, column, key[column], key[column]);
  }
  return rows.empty() ? std::nullopt : std::optional(rows.first);
}

Table::Rows Table::Between(Rows rows, uint32_t key, const Value& low, const Value& high) const {
  const TableColumn& column = columns_[key];
  const auto value = [&](uint32_t code) -> const Value& { return column.values[code]; };
  const auto codes = column.codes.begin();
  const auto first = std::ranges::lower_bound(codes + rows.first, codes + rows.end, low, {}, value);
  const auto end = std::ranges::upper_bound(first, codes + rows.end, high, {}, value);
  return {static_cast<uint32_t>(first - codes), static_cast<uint32_t>(end - codes)};
}

// Any prefix that holds it also holds the last one that sorts before it.
std::optional<uint32_t> Table::LongestHolding(Rows rows, const Prefix& prefix) const {
  const TableColumn& column = columns_[order_.back()];
  const auto value = [&](uint32_t code) { return std::get<Prefix>(column.values[code]); };
  const auto codes = column.codes.begin();
  const uint32_t after =
      std::ranges::upper_bound(codes + rows.first, codes + rows.end, prefix, {}, value) - codes;
  if (after == rows.first) return std::nullopt;
  uint32_t row = after - 1;
  for (; !PrefixAt(row).Contains(prefix); row = parents_[row]) {
    if (parents_[row] == row || parents_[row] < rows.first) return std::nullopt;
  }
  return row;
}

Table::Extent Table::ExtentOf(uint32_t column, Rows rows) const {
  Extent extent;
  for (uint32_t row = rows.first; row < rows.end;) {
    if (row % kBlockRows == 0 && rows.end - row >= kBlockRows) {
      Include(blocks_[column][row / kBlockRows], extent);
      row += kBlockRows;
    } else {
      Include(columns_[column].codes[row++], extent);
    }
  }
  return extent;
}

}  // namespace needlepoint::query
