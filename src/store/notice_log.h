// Notices: rows that are proved before their result is made, so that their alerts need not wait.
//
//   notices/<window, 20 digits>/<query>/<random>   a notice; written once
//
// A notice is a result in which every key is in doubt. It may be written at any time, by any node,
// and any number of times for one window. It promises only that the window's true answer has its
// rows, with those values as lower bounds. One without rows has suspects, which later packets may
// refute. So one that is lost or repeated changes nothing but the time of a certain alert.
//
// Like a result, it needs its window's plan guard, and no plan can start at or before its window.
#pragma once

#include "store/result_log.h"

namespace needlepoint::store {

inline constexpr uint32_t kNoticeLevel = 3;  // An earlier planner would publish plans despite one.
inline constexpr WindowKeys kNotices{"notices/"};

struct Notice {
  Window window = 0;
  std::string query;
  std::string line;  // JSON, as of a result.
};

// `id` differs between notices. kResourceExhausted if it is larger than a result may be.
absl::StatusOr<Operation> PutNotice(const Notice& notice, uint64_t id);

absl::StatusOr<Notice> DecodeNotice(const Entry& entry);

}  // namespace needlepoint::store
