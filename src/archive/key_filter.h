// Narrows history to one key, typed as for ResultView::ParseKey.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace needlepoint::archive {

// Each result keeps the key's rows, and the `affected` entries that bound it. It is exact if there
// is no such entry. An edit may change a query's key, so a result of which the text is no key stays
// whole. Bad input if all do, unless it `fits_another` version.
absl::StatusOr<std::vector<std::string>> ResultsForKey(std::vector<std::string> results,
                                                       const std::string& key,
                                                       bool fits_another = false);

// The events may be of many queries, so one with other key columns is only left out. A group's
// event is kept if the group may hold the key, whichever other events come with it.
std::vector<std::string> EventsForKey(std::vector<std::string> events, const std::string& key);

}  // namespace needlepoint::archive
