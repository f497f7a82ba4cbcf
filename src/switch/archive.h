// The agent's sealed windows, and the pulls that wait for them.
//
// The role's thread also hands out packets to the data plane. Pulls are therefore answered one at
// a time, and whatever else that thread has to do comes between them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <set>

#include "emulator/data_plane.h"
#include "protocol/key_book.h"
#include "runtime/environment.h"
#include "switch/answer_queue.h"
#include "switch/register_reader.h"
#include "timekeeping/carried_time.h"

namespace needlepoint::switches {

class Archive {
 public:
  static constexpr size_t kMaxSnapshots = 1'024;
  static constexpr size_t kMaxWaitingPulls = 4'096;

  struct Sealed {
    std::unique_ptr<emulator::Snapshot> snapshot;
    Window plan_from = 0;
    Nanos counting_since = 0;
    std::vector<uint64_t> sample;  // See protocol::Report, for the next too.
    std::vector<protocol::LongSample> long_samples;
  };
  struct Holdings {
    std::map<Window, Sealed> windows;
    std::map<protocol::NodeId, protocol::KeyBookCopy> keys;
    std::vector<std::pair<Window, emulator::LongSnapshot>> long_tables;
  };

  Archive(runtime::Environment& environment, int64_t memory_bytes)
      : environment_(environment), memory_bytes_(memory_bytes) {}

  // The agent reads the window's totals from `swapped` on, which takes `read_time` in all. A pull
  // waits for those that it asks about.
  void Add(Window window, Sealed sealed, Nanos swapped, Nanos read_time);

  // Replaces the last. Looks at any other window find nothing.
  void SetPreview(Window window, std::unique_ptr<emulator::Preview> preview) {
    preview_ = {window, std::move(preview)};
  }

  // The latest window for which a short table, not of samples, has given a partial answer.
  std::optional<Window> last_partial() const { return last_partial_; }

  // See program::Section::steady.
  void SetSteadySince(Window window) { steady_since_ = window; }
  void SetLinkDownSince(std::optional<Window> window) { link_down_since_ = window; }

  // No window before this one will be added. Pulls for later ones wait.
  void ExpectFrom(Window window);

  void Answer(protocol::NodeId from, protocol::Pull pull);

  protocol::KeyBookCopy& KeysOf(protocol::NodeId node) { return keys_[node]; }

  // The cluster may have gone back, and discarded what it read of later windows.
  void SetTime(Nanos time);

  Holdings TakeAll();
  // Another process's take the place of all before that window.
  void ReplaceBefore(Window window, Holdings holdings);

  void ReleaseBefore(Window window);
  void DropFrom(Window window);
  void MarkPartialFrom(Window window);

  // The latest window whose snapshot a stream node has read.
  Window last_read() const { return last_read_; }

 private:
  struct Held {
    Sealed sealed;
    int64_t bytes = 0;
  };
  struct HeldLong {
    emulator::LongSnapshot table;
    int64_t bytes = 0;
    protocol::LongSample sample;
  };
  struct Waiting {
    protocol::NodeId from;
    protocol::Pull pull;
    Nanos arrived = 0;
    bool in_line = false;  // For the registers.
  };
  using Snapshots = std::map<Window, Held>;

  void FreeMemory();
  void AddLong(Window window, const emulator::LongSnapshot& table,
               const std::vector<protocol::LongSample>& samples = {});
  void EraseLong(Window needed_from, Window dropped_from);
  const HeldLong* LongTableFor(const program::Ask& ask) const;
  emulator::Snapshot* SnapshotFor(const program::Ask& ask) const;
  void AttachLongSamples(const protocol::Pull& pull, protocol::Report& report) const;
  bool IsReady(Window window) const;
  bool IsRepeat(protocol::NodeId from, const protocol::Pull& pull);
  void AnswerUntimely(protocol::NodeId to, protocol::Pull pull);
  void Expire(uint64_t arrival);
  void AnswerWaiting();
  const emulator::Snapshot* BeingRead(Window window) const;
  void LineUpWaiting();
  void LineUp(uint64_t arrival, const RegisterRuns& runs);
  void Enqueue(Waiting ready);
  void AnswerNext();
  std::optional<program::Section> SectionFor(const program::Ask& ask);
  void Reply(protocol::NodeId to, protocol::Pull& pull);
  void Erase(Snapshots::iterator first, Snapshots::iterator end);

  runtime::Environment& environment_;
  const int64_t memory_bytes_;
  timekeeping::CarriedTime carried_time_{environment_};
  Snapshots snapshots_;
  // By their windows. They outlive those windows' snapshots, for `previous`.
  std::multimap<Window, HeldLong> long_;
  std::pair<Window, std::unique_ptr<emulator::Preview>> preview_;
  int64_t bytes_ = 0;
  std::map<Window, RegisterReader> being_read_;
  std::deque<uint64_t> line_;  // Arrivals. A timer is due for each, in this order.
  Window expected_ = std::numeric_limits<Window>::min();
  Window last_read_ = std::numeric_limits<Window>::min();
  Window steady_since_ = kNever;
  std::optional<Window> last_partial_;
  std::optional<Window> recounted_;
  std::optional<Window> link_down_since_;  // See protocol::Report.
  std::map<uint64_t, Waiting> waiting_;    // In the order of their arrival.
  uint64_t arrivals_ = 0;
  std::deque<Waiting> ready_;              // A call of AnswerNext is due while there are any.
  std::set<protocol::NodeId> told_clock_;  // Just now.
  std::map<protocol::NodeId, protocol::KeyBookCopy> keys_;
  AnswerQueue queue_{environment_.Random()};
  // The senders and ids of the latest pulls with credit, and of those before them.
  std::array<absl::flat_hash_set<std::pair<uint32_t, uint64_t>>, 2> served_;
};

}  // namespace needlepoint::switches
