#include "query/table_ref.h"

#include <map>
#include <mutex>

#include "base/wire.h"
#include "query/table.h"

namespace needlepoint::query {
namespace {

struct HeldTables {
  static HeldTables& Get() {
    static auto& held = *new HeldTables;  // Threads may still decode while the process exits.
    return held;
  }

  std::mutex mutex;
  std::map<std::string, std::weak_ptr<const Table>, std::less<>> by_id;
};

}  // namespace

TableRef TableRef::Share(std::unique_ptr<const Table> table) {
  HeldTables& held = HeldTables::Get();
  const std::scoped_lock lock(held.mutex);
  std::erase_if(held.by_id, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Table>& known = held.by_id[table->id()];
  TableRef shared;
  shared.table_ = known.lock();
  if (shared.empty()) known = shared.table_ = std::move(table);
  return shared;
}

TableRef TableRef::Find(std::string_view id) {
  HeldTables& held = HeldTables::Get();
  const std::scoped_lock lock(held.mutex);
  TableRef found;
  if (const auto known = held.by_id.find(id); known != held.by_id.end()) {
    found.table_ = known->second.lock();
  }
  return found;
}

TableRef TableRef::FindOrThrow(std::string_view id) {
  TableRef found = Find(id);
  if (found.empty()) throw cereal::Exception("it names a table that was not loaded");
  return found;
}

std::string TableRef::id() const { return empty() ? "" : table_->id(); }

}  // namespace needlepoint::query
