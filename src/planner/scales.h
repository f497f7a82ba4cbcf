// How much of the store each window's results and events take.
#pragma once

#include <map>

#include "planner/context.h"
#include "planner/log.h"

namespace needlepoint::planner {

// Records are weighed as they pass. Those that this planner missed, while it was down or cut off,
// are read back from the store a little at a time.
class Scales {
 public:
  explicit Scales(const Context& context) : context_(context) {}

  void WeighResult(const Record& record);
  void WeighEvents(const Record& record) { Add(record.window, record.stored_bytes); }

  // Forgets the windows before `oldest`, and reads some of the later ones that were missed.
  void CatchUp(Window oldest, std::function<void()> done);

  const std::map<Window, size_t>& bytes() const { return bytes_; }

 private:
  struct Reading {
    Window window = 0;
    store::KeyRange results;  // Those not yet read.
    size_t bytes = 0;
  };

  void Add(Window window, size_t bytes);
  void ReadMissed(int64_t bytes_left, std::function<void()> done);

  const Context& context_;
  std::map<Window, size_t> bytes_;
  Window newest_ = -1;      // With a result that passed.
  Window missed_from_ = 0;  // The windows in [missed_from_, missed_end_) may weigh more.
  Window missed_end_ = 0;
  std::optional<Reading> reading_;
};

}  // namespace needlepoint::planner
