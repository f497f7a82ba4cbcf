// Cuts a page of history at a time. A long window that covers that time is stored under a later
// one.
#pragma once

#include "archive/history.h"

namespace needlepoint::archive {

// Whether the window of a result or an event had.
bool HadBegunBy(const std::string& line, Window window, Nanos window_length);

// Keeps the lines whose windows had begun by this one, and the losses that may have held such
// lines.
void KeepBegunBy(Window window, bool events, Nanos window_length, HistoryPage& page);

}  // namespace needlepoint::archive
