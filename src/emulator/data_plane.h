// The emulated pipeline: runs one program over one window's packets.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/period.h"
#include "config/config.h"
#include "emulator/preview.h"
#include "packet/packet.h"
#include "program/digest.h"

namespace needlepoint::emulator {

// The totals of one region's cells and pins.
struct RegisterRun {
  uint64_t id = 0;  // Unique in its snapshot.
  Nanos read_time = 0;
};

// Whether a key's count is worth a digest, for the ask with that index.
using DigestFilter = std::function<bool(size_t ask, std::span<const uint32_t> key, uint64_t count)>;

class Helpers;
class Snapshot;

// What a long table has counted in a period.
struct LongSnapshot {
  bool Has(uint64_t view) const { return std::ranges::count(views, view) > 0; }

  std::shared_ptr<Snapshot> snapshot;
  std::vector<uint64_t> views;
  Window first = 0;         // Of the period's windows in which the switch was a member.
  Window counted_from = 0;  // The first window that had the table. It may be an earlier period's.
  Window kept_for = 0;      // The last window whose result reads it.
  Period period;
};

// A sealed window: its registers and its spills. Not thread-safe.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  // Safe on any ask; one that makes no sense gets kUnknown. `ask.window` is not looked at.
  virtual std::optional<program::Section> Answer(const program::Ask& ask) = 0;

  // What the agent must have read before it answers the ask. Safe on any.
  virtual std::vector<RegisterRun> TotalsOf(const program::Ask& /*ask*/) const { return {}; }

  // Makes every later answer kPartial.
  virtual void MarkPartial() = 0;
  // The same, with a bound on the packets that it lacks for this reason. Call it once at most.
  virtual void MarkDropped(uint64_t /*packets*/) { MarkPartial(); }

  virtual int64_t LargestTableBytes() const { return 0; }
  virtual void DropLargestTable() {}  // Asks about it then get kUnknown.

  virtual int64_t Bytes() const = 0;

  // Those whose periods end with the window. It answers for them, but the caller marks them, and
  // counts their bytes.
  virtual std::span<const LongSnapshot> LongSnapshots() const { return {}; }
};

// Call Begin, Process and Seal in turn for each window. Only Process may run on several threads at
// once, each with a `worker` number of its own. One more thread may call Install, Apply and Prepare
// at any time between two calls of Begin.
class DataPlane {
 public:
  static std::unique_ptr<DataPlane> Create(const SwitchLimits& limits, Nanos window_length,
                                           const Topology& topology, uint32_t switch_index,
                                           int workers = 1);
  virtual ~DataPlane() = default;

  // Peek and Seal then share their work with them.
  virtual void UseHelpers(std::shared_ptr<Helpers> /*helpers*/) {}

  // Stages a program for the next Begin. Refuses one that breaks a limit, and keeps the old one.
  virtual absl::Status Install(std::shared_ptr<const program::Program> program) = 0;

  // Called after Install: the windows in which the switch is in service, by that program's plan.
  // Long tables count only in those.
  using Serves = std::function<bool(Window)>;
  virtual void SetMembership(const Serves& /*serves*/) {}

  // Takes effect at the next Begin, as far as the rate of table writes allows.
  virtual void Apply(const program::Focus& focus) = 0;
  // A focus that gives another plane this one's entries. No other call may run meanwhile.
  virtual std::vector<program::Focus> Wanted() const { return {}; }

  // Does ahead what the next Begin would do for the program and the focus so far. The open window
  // is not affected.
  virtual void Prepare() = 0;

  virtual void Begin(Window window) = 0;
  virtual void Process(const PacketBatch& batch, int worker = 0) = 0;
  // Of the open window so far. Null if the agent has no time to read its registers twice a window.
  virtual std::unique_ptr<Preview> Peek() = 0;
  // By ask, and safe on any: the open window's keys that have reached its step since it was first
  // asked, as far as the agent can follow them. Long tables have none. It may leave out those that
  // a filter refuses.
  virtual std::vector<std::vector<program::Digest>> ReadDigests(
      std::span<const program::DigestAsk> asks, const DigestFilter& /*filter*/ = nullptr) {
    return std::vector<std::vector<program::Digest>>(asks.size());
  }
  // Before Seal: the recorder has mirrored so many of the window's packets, which spills then lack.
  virtual void ChargeMirrors(int64_t /*packets*/) {}
  virtual std::unique_ptr<Snapshot> Seal() = 0;
};

}  // namespace needlepoint::emulator
