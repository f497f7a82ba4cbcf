// A setting of the heap. It does nothing under a sanitizer, which brings its own.
#pragma once

namespace needlepoint {

// For a process that frees and takes much memory in every window. From now on, the first gigabyte
// of its heap lies in huge pages that it never gives back. That spares it nearly all page faults,
// for a few megabytes a thread; see journal/fixed-work.md. Call it before starting threads.
void KeepHeapInHugePages();

}  // namespace needlepoint
