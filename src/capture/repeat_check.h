// Notices a capture that shows packets twice. It samples each window by a hash that copies share,
// so it sees all of a packet's copies or none. See journal/capture-copies.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <set>
#include <span>
#include <string>

#include "capture/packet_sample.h"
#include "packet/fingerprint.h"

namespace needlepoint {

// How a capture's copies differ from their originals.
struct Likeness {
  Fingerprint::Kept kept;
  Nanos delay = 0;  // If it is steady and long.
};

class RepeatCheck {
 public:
  RepeatCheck() = default;
  RepeatCheck(const RepeatCheck&) = delete;
  RepeatCheck& operator=(const RepeatCheck&) = delete;

  // Takes the packets in the capture's order.
  void Add(const IpView& ip, uint32_t port, Nanos time, Window window) {
    if (window != window_) [[unlikely]] {
      Enter(window);
    }
    ++open_here_->frames;
    sample_.contents.Add(ip, time, window);
    const Fingerprint print(ip);
    if (print.IsNumbered() && IsSampled(print.Key(), open_here_->halvings))
      Take(ip, print, port, time);
  }

  // None if neither the whole capture nor any one window has enough twins to show a mirror.
  // Otherwise each window whose sample does not show that it is free of them.
  std::set<Window> Finish();

  // These are complete after Finish. The sample has a twin once.
  const Likeness& likeness() const { return likeness_; }
  const PacketSample& sample() const { return sample_; }

 private:
  struct Sighting {
    Nanos time = 0;
    uint64_t place = 0;  // Among its window's frames.
    uint64_t flow = 0;
    uint32_t port = 0;
    uint32_t hops_left = 0;
    bool has_identification = false;
    bool is_tcp = false;
    std::string further;
  };
  using Sightings = std::span<const Sighting>;  // Of one key, in the order of time.

  struct OpenWindow {
    uint64_t frames = 0;
    int halvings = 0;
    absl::flat_hash_map<uint64_t, absl::InlinedVector<Sighting, 1>> by_key;
  };

  // Packets that came again with fewer hops left, and with more. Chance makes as many of each.
  struct HopChanges {
    void Add(bool fell, bool rose);
    bool ShowRouter() const;

    uint64_t falls = 0;
    uint64_t rises = 0;
  };

  // Of a window's sample.
  struct Tally {
    uint64_t TwinsBeyondChance() const { return late.ShowRouter() ? twins : twins - late.falls; }

    uint64_t frames = 0;
    uint64_t singles = 0;
    uint64_t twins = 0;
    HopChanges late;  // Of the packets that are no quick twins.
    int halvings = 0;
    int parts = 0;  // Over 1 if the capture came back to the window after it was judged.
  };

  void Enter(Window window);
  void Take(const IpView& ip, const Fingerprint& print, uint32_t port, Nanos time);
  static bool IsQuickTwin(Sightings all);
  void AddToSample(uint64_t key, Sightings all, Nanos copies_within);
  void Judge(std::map<Window, OpenWindow>::iterator open);
  bool ShowsMirror() const;
  std::set<Window> WindowsWithTwins() const;

  Window window_ = kNever;
  std::map<Window, OpenWindow> open_;
  OpenWindow* open_here_ = nullptr;
  size_t open_keys_ = 0;
  std::map<Window, Tally> tallies_;
  // Up to as many as show a mirror.
  std::set<uint64_t> twin_keys_;
  std::set<uint64_t> routed_keys_;
  HopChanges quick_;     // Of quick twins.
  HopChanges numbered_;  // Of packets with an identification or a sequence number.
  PacketSample sample_;
  Likeness likeness_;
};

}  // namespace needlepoint
