#include "store/table_log.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "query/limits.h"
#include "query/table.h"
#include "store/keys.h"

namespace needlepoint::store {
namespace {

constexpr const char* kTablePrefix = "tables/";
constexpr size_t kTableChunkBytes = 1 << 20;
static_assert(kTableChunkBytes < kMaxTxnBytes);

// Writing the same bytes under the same sequence again is harmless, so attempts leave no copies.
TablePlace WriteTable(const std::string& packed, int64_t sequence, std::vector<Txn>& body) {
  TablePlace place{fmt::format("{}{}-{:016x}/", kTablePrefix, Padded(sequence), HashBytes(packed))};
  for (size_t offset = 0; offset < packed.size(); offset += kTableChunkBytes) {
    body.push_back({.then = {Put(place.prefix + Padded(place.chunks++),
                                 packed.substr(offset, kTableChunkBytes))}});
  }
  place.bytes = std::ssize(packed);
  return place;
}

// Reads a chunk at a time, so that no read is long enough to time out or to hold up commits.
struct TableLoader : std::enable_shared_from_this<TableLoader> {
  TableLoader(Store& from, runtime::Environment& host) : store(from), environment(host) {}

  void ReadChunk(int64_t chunk) {
    if (missing.empty()) return done(std::move(loaded));
    const TablePlace& place = missing.begin()->second;
    if (chunk == place.chunks) return Unpack();
    store.Run({.then = {Get({place.prefix + Padded(chunk)})}},
              [self = shared_from_this(), chunk](absl::StatusOr<TxnResult> read) {
                if (!read.ok()) return self->done(read.status());
                if (read->entries[0].empty()) {
                  return self->done(absl::NotFoundError("a table went while it was being read"));
                }
                self->packed += read->entries[0][0].value;
                self->ReadChunk(chunk + 1);
              });
  }

  void Unpack() {
    auto table = std::make_shared<absl::StatusOr<query::TableRef>>();
    const std::string id = missing.extract(missing.begin()).key();
    environment.Offload(
        [table, id, bytes = std::exchange(packed, {})]() mutable {
          *table = query::Table::Unpack(std::move(bytes), id);
        },
        [table, id, self = shared_from_this()] {
          if (!table->ok()) return self->done(table->status());
          self->loaded[id] = **table;
          self->ReadChunk(0);
        });
  }

  Store& store;
  runtime::Environment& environment;
  std::function<void(absl::StatusOr<Tables>)> done;
  TablePlaces missing;
  Tables loaded;
  std::string packed;  // So far, of the first that is missing.
};

}  // namespace

TablePlaces PlaceTables(const Tables& tables, const Catalog& catalog, const TablePlaces& before,
                        int64_t sequence, std::vector<Txn>& body) {
  TablePlaces places = before;
  std::erase_if(places, [&](const auto& place) {
    const auto uses = [&](const auto& failed) {
      return failed.second.text.find(place.first) != std::string::npos;
    };
    return !tables.contains(place.first) && std::ranges::none_of(catalog.failed, uses);
  });
  for (const auto& [id, table] : tables) {
    if (!places.contains(id)) places[id] = WriteTable(table->packed(), sequence, body);
  }
  return places;
}

FormerTables RetireTables(const TablePlaces& before, const FormerTables& former,
                          const TablePlaces& now) {
  FormerTables retired(before.begin(), before.end());
  retired.insert(retired.end(), former.begin(), former.end());
  std::erase_if(retired, [&](const auto& table) { return now.contains(table.first); });
  retired.resize(std::min(retired.size(), query::kMaxTables));
  return retired;
}

void LoadTables(Store& store, runtime::Environment& environment, const TablePlaces& places,
                const Tables& held, std::function<void(absl::StatusOr<Tables>)> done) {
  const auto loader = std::make_shared<TableLoader>(store, environment);
  loader->done = std::move(done);
  for (const auto& place : places) {
    if (const auto table = held.find(place.first); table != held.end()) {
      loader->loaded.insert(*table);
    } else {
      loader->missing.insert(place);
    }
  }
  loader->ReadChunk(0);
}

std::vector<Operation> DeleteTablesBefore(int64_t sequence, const TablePlaces& inherited,
                                          const FormerTables& former, int64_t former_bytes) {
  const std::string end = kTablePrefix + Padded(sequence);
  std::set<std::string> kept;
  for (const auto& [id, place] : inherited) {
    if (place.prefix < end) kept.insert(place.prefix);
  }
  for (const auto& [id, place] : former) {
    const int64_t bytes = place.bytes > 0 ? place.bytes : place.chunks * int64_t{kTableChunkBytes};
    if (bytes > former_bytes) continue;
    former_bytes -= bytes;
    if (place.prefix < end) kept.insert(place.prefix);
  }
  std::vector<Operation> deletions;
  std::string first = kTablePrefix;
  for (const std::string& prefix : kept) {
    deletions.push_back(Delete({std::exchange(first, PrefixRange(prefix).end), prefix}));
  }
  deletions.push_back(Delete({first, end}));
  return deletions;
}

}  // namespace needlepoint::store
