// How queries and plans hold a table: in memory by a shared pointer, and elsewhere by its id.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace needlepoint::query {

class Table;

// An id is this and a hash of the table's content. A stored query has it in place of the path.
inline constexpr std::string_view kTableIdPrefix = "sha256:";

class TableRef {
 public:
  TableRef() = default;

  // A process has each table once, however often it is read.
  static TableRef Share(std::unique_ptr<const Table> table);

  // Empty unless something in this process holds the table.
  static TableRef Find(std::string_view id);

  bool empty() const { return table_ == nullptr; }
  const Table& operator*() const { return *table_; }
  const Table* operator->() const { return table_.get(); }
  bool operator==(const TableRef&) const = default;

  std::string id() const;  // "" if it is empty.

  // Whoever decodes a table's id must hold the table meanwhile.
  template <typename Archive>
  void serialize(Archive& archive) {  // NOLINT(readability-identifier-naming): cereal's name.
    std::string name = id();
    archive(name);
    if (Archive::is_loading::value) *this = name.empty() ? TableRef() : FindOrThrow(name);
  }

 private:
  static TableRef FindOrThrow(std::string_view id);

  std::shared_ptr<const Table> table_;
};

}  // namespace needlepoint::query
