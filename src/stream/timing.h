// Every delay and deadline of the stream role. The figures are for windows of 3 s.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "program/preview_lead.h"

namespace needlepoint::stream {

struct Timing {
  // See Config::switch_wait.
  explicit Timing(Nanos window_length, Nanos chosen_wait = 0) : window(window_length) {
    if (chosen_wait > 0) switch_wait = chosen_wait;
  }

  Nanos Close(Window w) const { return (w + 1) * window; }

  // When a replay's nodes start. They then have time to check their clocks.
  Nanos FirstMoment(Window first) const { return Close(first) - std::max(window, 3 * kSecond); }

  // First pulls leave so long before the close, and wait for it. Each takes time to build and send.
  Nanos PullLead(int64_t switches) const {
    return std::clamp(Short(120) + Short(150) * switches / 1'000, Short(150), longest_pull_lead);
  }

  // How long work gets that begins so long after the close: a third of the time until the result is
  // promised, or up to two thirds for two rounds. So however often it begins again, it ends in
  // time. Once the result is late, it may as well be exact, but not at the cost of the next.
  Nanos Grace(Nanos since_close) const {
    const Nanos third = (promised - since_close) / 3;
    return IsLate(since_close) ? naming_end : std::clamp(2 * round_trip, third, 2 * third);
  }
  bool IsLate(Nanos since_close) const { return since_close >= promised; }

  // After the close. A switch's first answer is due by then, which leaves time for one more round.
  Nanos LatestSeal() const { return std::min(switch_wait, deadline - 2 * round_trip); }

  Nanos window;

  // After a window's close, in proportion to the window.
  Nanos promised = 2 * window;
  Nanos election = OfWindow(500);           // In the store: twice its usual timeout.
  Nanos client_failover = OfWindow(2'000);  // From a planner that has failed, to another.
  Nanos deadline = promised - election - client_failover;
  // A run that cannot be exact ends then. What it took later would still be in the way of the next
  // window's first answers, and its pins are in time.
  Nanos naming_end = OfWindow(2'400);
  // A result with every key in doubt is put off until then, as another node may make a better one.
  Nanos last_resort = OfWindow(5'000);
  Nanos least_run = OfWindow(1'000);   // In less time, a run that begins again gains little.
  Nanos next_in_line = OfWindow(900);  // Between successors that stop trusting a live owner.
  // Focus that waits for other runs is sent before switches build the tables that it is for, and
  // again in the last moment, with that of the runs that have ended since.
  std::array<Nanos, 2> focus_times = {OfWindow(2'300), OfWindow(2'800)};

  // These depend on the network: they shrink with shorter windows, but do not grow.
  Nanos tick = std::max(Short(20), kMillisecond);
  Nanos one_way = Short(40);  // To a switch, as a replay charges it.
  Nanos round_trip = Short(200);
  Nanos longest_pull_lead = Short(270);
  Nanos place_lead = Short(400);  // Parts are placed so long before it.
  // The open window is looked at between these times before its close.
  Nanos look_lead = program::PreviewLead(window) - one_way;
  Nanos last_look_lead = OfWindow(300) + 3 * one_way;
  Nanos answer_gap = Short(60);  // Once a round's answers pause so long, others need not wait.
  Nanos probe_interval = Short(300);
  Nanos patience = Short(600);        // With a switch, until it may be at fault.
  Nanos switch_wait = Short(3'400);   // One that seals 3 s late has answered a probe by then.
  Nanos silent_after = Short(2'000);  // Of a stream node.
  Nanos poll_interval = Short(400);
  Nanos ping_interval = std::max(Short(200), 20 * kMillisecond);
  Nanos pong_wait = Short(450);
  Nanos store_patience = Short(700);  // For a call to return, or a result to show after its close.
  Nanos store_retry = Short(100);
  Nanos clock_tolerance = std::max(Short(250), 25 * kMillisecond);

  Nanos pull_life = 800 * kMillisecond;
  Nanos transit = 250 * kMillisecond;            // The longest that the budget assumes for one way.
  Nanos slow_link_grace = 1'500 * kMillisecond;  // By which a credit on a slow link lives longer.
  Nanos grant_life = pull_life + clock_tolerance + transit;

 private:
  Nanos OfWindow(int64_t milliseconds) const { return window / 3'000 * milliseconds; }
  Nanos Short(int64_t milliseconds) const {
    return std::min(OfWindow(milliseconds), milliseconds * kMillisecond);
  }
};

}  // namespace needlepoint::stream
