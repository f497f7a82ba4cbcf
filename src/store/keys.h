// Shorthands for keys, operations and conditions.
#pragma once

#include <string>
#include <utility>

#include "store/store.h"

namespace needlepoint::store {

// A restore puts new random text here. Revisions and cursors may have gone back then, so nothing
// that a node knew from before can be trusted.
inline constexpr char kEpochKey[] = "epoch";

// The leading planner. If the key is deleted, the first planner to notice takes the lead.
inline constexpr char kLeaderKey[] = "planners/leader";

inline constexpr char kCursorPrefix[] = "cursors/";

// No condition may compare the value of another key, whose stored bytes the node cannot tell.
inline bool IsComparedByValue(std::string_view key) {
  return key == kLeaderKey || key.starts_with(kCursorPrefix);
}

// Sorts as the number does. Negative numbers count as 0.
inline std::string Padded(int64_t number) { return fmt::format("{:020}", number < 0 ? 0 : number); }

// Every key that starts with `prefix`, which ends in '/'.
inline KeyRange PrefixRange(const std::string& prefix) {
  return {prefix, prefix.substr(0, prefix.size() - 1) + '0'};
}

inline Operation Get(KeyRange range) { return {.range = std::move(range)}; }
inline Operation GetKeys(KeyRange range, int64_t limit = 0) {
  return {.range = std::move(range), .limit = limit, .keys_only = true};
}
inline Operation GetLast(KeyRange range) {
  return {.range = std::move(range), .limit = 1, .descending = true};
}
inline Operation Put(std::string key, std::string value) {
  return {Operation::Kind::kPut, {std::move(key)}, std::move(value)};
}
inline Operation Delete(KeyRange range) { return {Operation::Kind::kDelete, std::move(range)}; }

inline Condition NoKeyIn(KeyRange range) { return {.range = std::move(range)}; }
inline Condition UnchangedSince(KeyRange range, Revision revision) {
  return {Condition::Kind::kModifiedBefore, std::move(range), revision + 1};
}

}  // namespace needlepoint::store
