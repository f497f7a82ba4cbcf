// Limits the memory of all tables in a process, also of those that are still being read.
#pragma once

#include <cstddef>

namespace needlepoint::query {

// What one table takes of that room, until this goes.
class TableRoom {
 public:
  TableRoom() = default;
  ~TableRoom() { Take(0); }
  TableRoom(const TableRoom&) = delete;
  TableRoom& operator=(const TableRoom&) = delete;

  // In place of what it had. False if all tables then take over kMaxTableBytesInProcess.
  bool Take(size_t bytes);

 private:
  size_t bytes_ = 0;
};

}  // namespace needlepoint::query
