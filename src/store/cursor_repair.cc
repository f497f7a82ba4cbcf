#include "store/cursor_repair.h"

#include <algorithm>

#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::store {

// No result of the query can be committed meanwhile, as each commit compares the cursor's bytes.
void MendCursor(Store& store, const TxnResult& read) {
  const auto decode = [&](std::vector<Entry> cursors) {
    return DecodeCursors({.entries = {read.entries[0], read.entries[1], std::move(cursors)}});
  };
  const absl::StatusOr<Cursors> marks = decode({});
  const auto damaged =
      std::ranges::find_if(read.entries[2], [&](const Entry& one) { return !decode({one}).ok(); });
  if (!marks.ok() || damaged == read.entries[2].end()) return;
  const Window owed = std::max(marks->floor, marks->settled);
  const auto mend = [&store, entry = *damaged, cursor = Cursor{marks->floor, owed - 1}](
                        const absl::StatusOr<TxnResult>& later) mutable {
    if (!later.ok()) return;
    const std::string query = entry.key.substr(entry.key.find('/') + 1);
    for (const Entry& result : later->entries[0]) {
      if (const auto id = kResults.Parse(result.key); id && id->query == query)
        cursor.last = id->window;
    }
    for (const Entry& oldest : later->entries[1]) {
      if (const auto id = kResults.Parse(oldest.key))
        cursor.first = std::min(id->window, cursor.last + 1);
    }
    store.Run({{UnchangedSince({entry.key}, entry.modified)}, {PutCursor(query, cursor)}},
              [](const auto&) {});
  };
  store.Run({.then = {GetKeys(kResults.From(owed)), GetKeys(kResults.From(0), 1)}}, mend);
}

}  // namespace needlepoint::store
