// The switch role: counts each window under its plan, seals it, and answers pulls.
#pragma once

#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "packet/doubled_mirror.h"
#include "switch/archive.h"
#include "switch/catch_up.h"
#include "switch/clock_watch.h"
#include "switch/digest_agent.h"
#include "switch/lasting_doubts.h"
#include "switch/plan_subscriber.h"
#include "switch/pump.h"

namespace needlepoint::switches {

// How a node has begun a window, from which it could take the place of another with its packets.
struct Offer {
  // Of the open window, or of a longer period that some table has.
  struct Span {
    Window windows = 1;
    uint64_t carried_over = 0;  // Into it: see PacketSource.
    bool whole = false;
    bool operator==(const Span&) const = default;
  };
  Window window = 0;
  Window plan_from = 0;
  std::vector<Span> spans;  // The shortest first.
  bool operator==(const Offer&) const = default;
};

// A window is answered as complete only if all its packets went through the data plane.
class SwitchNode : public runtime::Node {
 public:
  // It takes one of the environment's lanes for each worker, and two other threads. With `reopen`,
  // the switch recovers from a read error, and from a clock that was far ahead. The caller starts
  // `plans`. A `plane` takes the place of the emulator.
  SwitchNode(const runtime::Cluster& cluster, uint32_t index, runtime::Environment& environment,
             PlanSubscriber& plans, Lanes lanes, int workers = 1, OpenLanes reopen = nullptr,
             std::unique_ptr<emulator::DataPlane> plane = nullptr);

  // For an interface, whose packets get their times from this host's clock. Call it before Start.
  void WatchClock(ClockWatch::Clock raw) {
    clock_watch_.emplace([this] { return environment_.Now(); }, std::move(raw));
  }

  // It counts nothing before that window, as if it had started only then. Call it before Start.
  void StayDownUntil(Window first) { down_until_ = first; }

  // On a clock, it then does all of each window's work so much later, and loses no packet by that.
  // It answers as promptly as ever. Null is no delay. Call it before Start.
  void SlowDown(DelayByWindow delay) { delay_ = std::move(delay); }

  // Null records nothing. Call it before Start.
  void RecordWith(const std::shared_ptr<Recorder>& recorder) {
    pump_.RecordWith(recorder_ = recorder);
  }

  void Start() override;
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) override;

  // All that went through the data plane.
  int64_t packets() const { return pump_.packets(); }

  // The first error in reading packets, if there was one.
  const absl::Status& status() const { return status_; }

  // For a person: why its results have been degraded, as far as it knows.
  std::vector<std::string> Problems() const {
    return doubts_.Problems(cluster_.topology.switches[index_].name);
  }

  // For a node that is to be replaced. `share` gets the focus so far, and all that comes until it
  // is set to null. None of the node's offloaded work may be running when it is given.
  void ShareFocus(std::function<void(const protocol::Committed&)> share);
  // Just now. If it is `hurried`, long tables may lose their open period.
  bool Accepts(const Offer& offer, bool hurried = false) const;
  Archive::Holdings Yield() { return archive_.TakeAll(); }

  // For the one that replaces it.
  void AddFocus(protocol::Committed committed);
  std::optional<Offer> MakeOffer() const;
  void TakeOver(Window from, Archive::Holdings held) {
    archive_.ReplaceBefore(from, std::move(held));
  }

 private:
  static constexpr Window kBeforeAll = std::numeric_limits<Window>::min();

  struct OpenWindow {
    Nanos read_until = 0;
    int64_t packets_before = 0;
    Nanos packet_gap = 0;   // The mean in the last slice.
    bool can_wait = false;  // Its packets can.
    Nanos digested_until = 0;
    bool previewed = false;
    bool next_prepared = false;
  };

  struct Installed {
    Window plan_from = 0;
    Nanos read_time = 0;
    std::set<Window> periods = {1};
    plan::Member self;
    plan::Member in_service;
  };

  // Each of these ends by calling Step, at once or later.
  void Step();
  void StepOnClock();
  void Rewind(Nanos now);
  void SkipTo(Window next);
  void GiveUp();
  void StepInWindow(Nanos now, Nanos slice);
  void AwaitWindow(Nanos now, Nanos slice);
  void StepUnderConductor();
  void StepAfter(Nanos delay);
  void Begin(Nanos from, const std::shared_ptr<const plan::Plan>& plan);
  // Except this one, if it opens no window.
  void Prepare(Window window, const std::shared_ptr<const plan::Plan>& plan,
               std::optional<Pump::Opening> opening);
  void Run(Nanos until, int crew);
  void Peek();
  void SendDigests();
  bool HasMovedAway(const plan::Members& members);
  void Seal();

  void NoteSeal(Nanos swapped, bool whole);
  void RunWithin(Nanos until, Nanos within);
  void ReinforceAfter(Nanos delay);
  void ExtendSlice(Nanos slice, Nanos delay);
  void NoteClock(Nanos now);
  bool ShouldRewind(Nanos now) const;
  void MoveTo(Window window);
  void MarkGap(Window through);
  // Unlike other gaps, one that its links report may be the same in each window.
  void MarkLinksGap(Window through);
  void NoteFailure(const absl::Status& status);
  void NoteCutFrames(bool is_complete);
  void NoteCopies(const TransitSample& sample);
  std::vector<uint64_t> MarksOf(const TransitSample& sample) const;
  void NoteDrops(const Pump::Slice& slice);
  void NoteDownLinks(const std::vector<std::string>& names);
  uint64_t MostDropped(Window first) const;  // From that window up to the open one.
  void MarkLongTables(const emulator::Snapshot& sealed, bool whole) const;
  // Returns the samples of the long windows that end with the open one.
  std::vector<protocol::LongSample> AddToLongSamples(const TransitSample& sample);
  std::vector<program::Focus> TakeFocus(Window window);
  std::optional<Offer> DescribeOpenWindow() const;
  // The first window that tables count in their open period, or the open window if they have none.
  Window FirstCounted(Period period) const;

  Nanos StartOf(Window window) const { return window * cluster_.config.window_length; }
  Nanos DelayOf(Window window) const { return delay_ ? delay_(window) : 0; }
  Nanos PreviewTime() const;
  Window WindowAt(Nanos time) const;

  const runtime::Cluster cluster_;
  const uint32_t index_;
  runtime::Environment& environment_;
  PlanSubscriber& plans_;
  Pump pump_;
  std::shared_ptr<Recorder> recorder_;
  Archive archive_;
  DigestAgent digests_;
  CatchUp catch_up_{cluster_.config.window_length};
  uint64_t slices_run_ = 0;

  Window window_ = kNever;  // The open one, or the next to open.
  Window down_until_ = kBeforeAll;
  DelayByWindow delay_;
  std::optional<OpenWindow> open_;
  Nanos skip_to_ = std::numeric_limits<Nanos>::min();  // Packets before it are not to be read.
  Nanos shed_until_ = 0;
  Window moved_after_ = kNever;
  Window gap_through_ = kBeforeAll;             // Windows up to this one lack packets.
  Window spoiled_through_ = kBeforeAll;         // And up to this one they may hold others' packets.
  std::map<Window, uint64_t> dropped_through_;  // Packets, by the last window that they may be of.
  std::map<std::string, Window> down_since_;    // By link.
  std::map<protocol::WindowSpan, TransitSample> long_samples_;  // Of the open long windows.
  Window changed_through_ = kBeforeAll;  // Later windows have had the same links, without a break.
  Window last_complete_ = kBeforeAll;
  DoubledMirror doubled_mirror_{cluster_.config.window_length};
  LastingDoubts doubts_;
  std::optional<ClockWatch> clock_watch_;
  Nanos counting_since_ = 0;
  Nanos clock_ = 0;  // As last seen.
  bool awaits_packets_ = false;
  bool must_reopen_ = false;
  bool idle_ = false;  // No call of Step is due.
  absl::Status status_;
  absl::Status last_read_;

  std::shared_ptr<const plan::Plan> offered_;  // To the data plane, which may have refused it.
  Installed installed_;                        // The last that it took.
  Installed running_;
  bool preparing_ = false;
  Nanos preparing_took_ = 0;  // The last time that it was done ahead.
  std::deque<protocol::Committed> focus_;

  Nanos started_ = 0;
  Nanos last_asked_ = 0;
  std::map<Window, uint64_t> carried_over_;  // By the length of each open period.
  std::function<void(const protocol::Committed&)> share_focus_;

  // Under a conductor.
  protocol::NodeId conductor_;
  Window allowed_ = kBeforeAll;
  store::Revision plans_due_ = 0;  // With no clock, the word to run can overtake a plan.
};

}  // namespace needlepoint::switches
