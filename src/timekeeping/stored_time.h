// The cluster's time in the store. Every planner that is sure of it puts it there once a second.
#pragma once

#include "store/keys.h"
#include "store/record.h"
#include "store/result_log.h"

namespace needlepoint::timekeeping {

struct StoredTime {
  static constexpr char kKey[] = "time";

  static store::Operation Read() { return store::Get({kKey}); }
  store::Operation Put() const;
  // From what Read found. Zeros if it is absent or damaged, as those claim nothing.
  static StoredTime Decode(const std::vector<store::Entry>& found);

  Nanos time = 0;
  Nanos leapt = 0;  // When it last leapt ahead, as after a long stop.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredTime, time, leapt)

inline store::Operation StoredTime::Put() const {
  return store::Put(kKey, store::FormatRecord(*this));
}

inline StoredTime StoredTime::Decode(const std::vector<store::Entry>& found) {
  if (found.empty()) return {};
  return store::ParseRecord<StoredTime>(found[0].value).value_or(StoredTime{});
}

struct TimePassed {
  Nanos time = 0;  // The latest that has passed for certain, or 0.
  Nanos by_planners = 0;
};

// The settled mark may tell a later time than any planner has.
inline void ReadTimePassed(store::Store& store, Nanos window_length,
                           std::function<void(absl::StatusOr<TimePassed>)> done) {
  store.Run({.then = {StoredTime::Read(), store::kSettled.Read()}},
            [=](const absl::StatusOr<store::TxnResult>& read) {
              if (!read.ok()) return done(read.status());
              const Nanos stored = StoredTime::Decode(read->entries[0]).time;
              const Window settled = store::WindowMark::Decode(read->entries[1]).value_or(0);
              done(TimePassed{std::max(stored, settled * window_length), stored});
            });
}

}  // namespace needlepoint::timekeeping
