// How much of the store each window's results and events take.
//
//   weights/<window>/all   its bytes. Before the last such key, a window without one is empty.
#pragma once

#include <map>

#include "control/context.h"
#include "delivery/log.h"

namespace needlepoint::delivery {

inline constexpr store::WindowKeys kWeights{"weights/"};

// Records are weighed as they pass. Of those that this planner missed, while it was down or cut
// off, it takes the weights that a leader stored. The rest it reads back a little at a time.
class Scales {
 public:
  explicit Scales(const control::Context& context) : context_(context) {}

  void WeighResult(const Record& record);
  void WeighEvents(const Record& record) { Add(record.window, record.stored_bytes); }

  // Given the windows that have results. It forgets earlier ones, and weighs some that were missed.
  void CatchUp(Window oldest, Window latest, std::function<void()> done);

  // Stores the next weights of windows before `end`, which have all their records. Call it after
  // CatchUp.
  store::Txn StoreWeights(Window end) const;

  const std::map<Window, size_t>& bytes() const { return bytes_; }

 private:
  struct Reading {
    Window first = 0;
    Window end = 0;
    std::string next_key;  // Of the results. Empty before the first page.
    std::map<Window, size_t> bytes;
  };

  void NoteWindows(Window first, Window last);
  void Add(Window window, size_t bytes);
  void Coarsen();
  void TakeWeights(const store::TxnResult& read);
  void ReadMissed(int64_t bytes_left, std::function<void()> done);
  int64_t TakePage(const store::TxnResult& read);  // Gives its bytes.

  const control::Context& context_;
  std::map<Window, size_t> bytes_;
  Window newest_ = -1;      // With a result.
  Window missed_from_ = 0;  // The windows in [missed_from_, missed_end_) may weigh more.
  Window missed_end_ = 0;
  Window unstored_from_ = 0;  // No weight is stored for it, or for a later window.
  Window stride_ = 1;         // Windows in the next reading.
  std::optional<Reading> reading_;
};

}  // namespace needlepoint::delivery
