// The `end` events that may be too new for the archive: see alert_ledger.h.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "delivery/long_labels.h"
#include "store/result_log.h"

namespace needlepoint::archive {

class RecentEnds {
 public:
  // The ends of one record. They differ so little that a wide attack's take few bytes each.
  struct Batch {
    Window window = 0;
    store::PackedLine lines;
  };

  // Those of these alerts, by id. It can take long.
  static std::map<std::string, std::string> Find(const std::vector<Batch>& batches,
                                                 const std::set<std::string>& ids);

  void AddEarlier(const std::vector<Batch>& batches);
  // The ends from `unarchived` on get far more room, as the archive is about to take them.
  void Note(Window window, const std::vector<std::string>& events,
            const delivery::LongLabels& long_labels = {}, Window unarchived = kNever);
  // Whether those of the windows in [first, end) are so many that the archive should take them now.
  bool AreManyIn(Window first, Window end) const;
  std::vector<Batch> Batches() const { return {batches_.begin(), batches_.end()}; }

 private:
  std::deque<Batch> batches_;
  size_t bytes_ = 0;
};

}  // namespace needlepoint::archive
