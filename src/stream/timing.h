// Every delay and deadline of the stream role. The figures are for windows of 3 s.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace needlepoint::stream {

struct Timing {
  explicit Timing(Nanos window_length) : window(window_length) {}

  Nanos Close(Window w) const { return (w + 1) * window; }

  Nanos window;

  // After a window's close, in proportion to the window.
  Nanos finish = OfWindow(2'500);           // Runs end.
  Nanos overtime = OfWindow(2'850);         // Those that can still be exact do.
  Nanos safe_finish = OfWindow(3'300);      // Leaves a watcher time to leave a silent planner.
  Nanos regardless = OfWindow(3'400);       // The first successor stops trusting a live owner.
  Nanos early_finish = OfWindow(3'700);     // So does this, unless that planner fails just then.
  Nanos takeover_finish = OfWindow(4'000);  // A part that is run again ends.
  Nanos next_in_line = OfWindow(900);       // And each further one, this much later.
  Nanos late_finish = OfWindow(4'600);      // Runs that began late end, ahead of the last resort.
  Nanos last_resort = OfWindow(5'000);      // A result that lacks most switches is committed.
  Nanos latest_finish = OfWindow(5'200);    // Still later runs end, to commit within two windows.
  Nanos very_last_resort =
      OfWindow(5'500);                 // In place of the last resort, if a peer can do better.
  Nanos fair_run = OfWindow(1'000);    // Has time for a resend.
  Nanos short_run = OfWindow(600);     // Has time for all the rounds of most queries.
  Nanos shortest_run = OfWindow(400);  // Has time for a few rounds.

  // These depend on the network: they shrink with shorter windows, but do not grow.
  Nanos tick = std::max(Short(20), kMillisecond);
  Nanos round_trip = Short(200);
  Nanos probe_interval = Short(300);
  Nanos straggler_wait = Short(600);
  Nanos silent_after = Short(2'000);
  Nanos overdue = Short(700);  // After the close.
  Nanos poll_interval = Short(400);
  Nanos ping_interval = std::max(Short(200), 20 * kMillisecond);
  Nanos pong_wait = Short(450);
  Nanos store_patience = Short(700);
  Nanos store_retry = Short(100);
  Nanos announce_delay = Short(600);
  Nanos clock_tolerance = std::max(Short(250), 25 * kMillisecond);

  Nanos pull_life = 800 * kMillisecond;
  Nanos unpaced_pull_life = 10 * kSecond;   // A loaded machine may take this long to answer.
  Nanos brisk_replay = 100 * kMillisecond;  // Unpaced windows that take less share a commit.
  Nanos transit = 250 * kMillisecond;       // The longest that the budget assumes for one way.
  Nanos grant_life = pull_life + clock_tolerance + transit;

 private:
  Nanos OfWindow(int64_t milliseconds) const { return window / 3'000 * milliseconds; }
  Nanos Short(int64_t milliseconds) const {
    return std::min(OfWindow(milliseconds), milliseconds * kMillisecond);
  }
};

}  // namespace needlepoint::stream
