// Sees a cluster through its windows from the outside: collects results and statistics, and in an
// unpaced replay takes the place of the clock.
#pragma once

#include <set>

#include "delivery/subscription.h"
#include "replay/statistics.h"
#include "replay/timeline_file.h"
#include "store/plan_follower.h"
#include "stream/replay_clock.h"

namespace needlepoint::replay {

class Conductor {
 public:
  struct Hooks {
    // Each query's come in window order. An error ends the run.
    std::function<absl::Status(const std::vector<store::StoredResult>&)> deliver;
    // Before each window, and once after the last. `total` is kNever if there is no end.
    std::function<void(Window window, int64_t finished, int64_t total)> progress;
    std::ostream* timeline = nullptr;  // See TimelineFile.
  };

  // `self` has joined as conductor 0, and its clock is set. `cluster.timeline` may be cut short.
  Conductor(node::Participant& self, runtime::Cluster cluster, Statistics& statistics, Hooks hooks);

  // Returns once every result of the timeline is delivered. The loop may run again only while this
  // lives.
  absl::Status Run();

 private:
  // The nodes of one role, and the window that they were last told to do.
  struct Section {
    protocol::Role role;
    size_t size = 0;
    Window window = 0;
    std::set<uint32_t> busy;
  };

  absl::Status Replay();
  absl::Status FollowClock();
  void Progress(Window window, int64_t finished);

  void Cue(Section& section, Window window);
  void Remind(const Section& section);
  absl::Status AdvanceStreams(Nanos until);
  absl::Status Await(const std::function<bool()>& done);
  bool MadeProgress();
  std::string DescribeWaits() const;

  void Receive(protocol::NodeId from, protocol::Message message);
  void Subscribe();
  void ReadResults();
  Nanos DelayOf(const store::StoredResult& result);

  // Gives up after `timeout` without a result. Delivering one can take any time.
  absl::Status AwaitWhileReading(const std::function<bool()>& done, Nanos timeout);
  absl::Status AwaitCommittedResults();
  absl::Status AwaitLastResults();
  void AdvanceTimeline();

  node::Participant& self_;
  runtime::EventLoop& loop_;
  const runtime::Cluster cluster_;
  Statistics& statistics_;
  const Hooks hooks_;
  const Window first_;
  const Window last_;
  const Nanos began_;

  Section switches_;
  stream::ReplayClock streams_;
  int64_t streams_progress_ = 0;
  Section planners_;
  std::vector<store::Revision> plans_;  // The latest that each planner knows of.
  std::map<uint64_t, node::Participant::Answer> earlier_answers_;

  delivery::Feed feed_;
  std::shared_ptr<delivery::Subscription> results_;
  store::PlanFollower last_plans_;  // Started at the end, to learn which results are still owed.
  std::map<std::string, Window> delivered_;
  std::optional<TimelineFile> timeline_;
};

}  // namespace needlepoint::replay
