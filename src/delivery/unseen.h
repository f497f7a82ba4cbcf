// The keys that a degraded result can neither name nor rule out, so that no alert is about them.
#pragma once

#include <functional>

#include "delivery/result_view.h"

namespace needlepoint::delivery {

inline constexpr size_t kMaxUnseenPatterns = 32;
inline constexpr size_t kMaxUnseenBytes = 2'000;

struct Unseen {
  size_t entries = 0;  // Of `affected`.
  // Like those entries' `keys`, and covering them all. Past the limits, they are made wider.
  Json patterns = Json::array();
  bool is_repeated = false;  // Some of them were in doubt before.
};

// Of the query's previous result.
struct LastDoubts {
  Json refining = Json::array();  // Patterns that cover the keys which were about to be pinned.
  bool lacked_room = false;       // Some doubt came from neither that, nor a fault, nor samples.
};
LastDoubts DoubtsOf(const ResultView& result);

// `has_alert` takes a key as JSON text. Left out are doubts that only come from a missing switch or
// from samples, as suspects stand in for those. So are keys that are about to be pinned, unless
// they meet the patterns of those that were in doubt `before`.
Unseen FindUnseen(const ResultView& result, const Json& before,
                  const std::function<bool(const std::string&)>& has_alert);

// Whether its run could not afford to look at every key, so that it says nothing of the others.
bool NamesOnlySome(const ResultView& result);

// Patterns within the limits that cover all of these, which may be keys.
Json ShortCover(const std::vector<const Json*>& patterns);

// Whether each pattern in `inner` lies within one in `outer`.
bool CoversAll(const Json& outer, const Json& inner);

}  // namespace needlepoint::delivery
