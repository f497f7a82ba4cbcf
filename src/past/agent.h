// The recorder at a switch: samples each window, writes it, and answers planners' questions.
//
// The disk is written on one thread and read on another, so neither holds up counting or pulls. A
// window that the disk has no time or room for is a gap.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "past/answer.h"
#include "past/disk_queue.h"
#include "past/judge.h"
#include "past/sampler.h"
#include "query/limits.h"
#include "query/table_ref.h"
#include "runtime/environment.h"
#include "sampled/window_samples.h"
#include "switch/recorder.h"

namespace needlepoint::past {

// The most that the densest ring has of one window, on average. 0 if nothing can be recorded.
int64_t SamplesPerWindow(const Config& config, int64_t bytes);

// The environment's callbacks must not run once it is gone.
class Agent final : public switches::Recorder {
 public:
  struct Options {
    Topology::Switch self;
    std::string site;
    Place place;
    int64_t samples_per_window = 0;  // Above 0.
    int workers = 1;
    bool is_sampled = false;      // Its packets are samples already: see Describe.
    std::function<void()> yield;  // Lowers the priority of the thread that calls it.
    size_t most_table_bytes = query::kMaxTableBytesOfSwitch;  // Unless one question's take more.
    std::string address;                                      // As in the plan.
    bool may_recount = false;                                 // See Judge, for the next too.
    bool time_leaps = false;
    Nanos turn = 250 * kMillisecond;  // Of one question, in real time.
  };

  Agent(Options options, runtime::Environment& environment);

  // For a sampled switch, between End and Keep.
  void Describe(const sampled::WindowSamples& samples);

  // While it rests, it begins no turn of a question and syncs nothing, so that its threads can be
  // ended.
  void Rest(bool rests);
  bool IsIdle() const { return !working_ && disk_.IsIdle(); }

  void Begin() override;
  void Take(const PacketBatch& batch, int worker) override { sampler_.Take(batch, worker); }
  int64_t End(bool lacks_packets) override;
  void Keep(Window window, bool is_whole) override;
  bool Receive(protocol::NodeId from, protocol::Message& message) override;

 private:
  struct Job {
    protocol::NodeId from;
    uint64_t id = 0;
    Window end = 0;   // After its windows.
    Nanos asked = 0;  // The last time, on the steady clock.
    std::optional<Nanos> answered;
    std::unique_ptr<Answer> answer;  // Until then. The scanning thread has it during a turn.

    size_t packed_bytes = 0;  // Of the tables that came with it.

    // As of its last turn.
    int64_t turns = 0;
    int64_t windows_read = 0;
    size_t group_bytes = 0;
    size_t table_bytes = 0;
  };

  void PassOnVerdicts();
  void Confirm(const Judge::Confirmation& confirmation);
  void Ask(protocol::NodeId from, protocol::AskRecording ask);
  std::shared_ptr<Job> NextJob() const;
  void StartJob();
  void EndTurn(const std::shared_ptr<Job>& job, const absl::StatusOr<bool>& is_done);
  void Tidy();
  bool HasRoomFor(const protocol::AskRecording& ask) const;
  void HoldTables(const std::vector<query::TableRef>& used);

  const std::shared_ptr<const Options> options_;
  runtime::Environment& environment_;
  Sampler sampler_;
  Judge judge_;
  DiskQueue disk_;

  std::optional<RecordHead> head_;  // Of the open window, before it is thinned.
  bool lacks_packets_ = false;
  bool is_unchecked_ = false;
  std::vector<sampled::Hindsight> hindsights_;  // That the judge has yet to hear.
  std::optional<Window> last_written_;
  int confirming_ = 0;
  std::optional<Judge::Confirmation> to_repeat_;  // The files could not be read for it.
  bool failing_ = false;

  std::vector<Prefix> victims_;
  Nanos victims_heard_ = 0;

  std::list<std::shared_ptr<Job>> jobs_;
  bool working_ = false;
  bool rests_ = false;
  bool tidying_ = false;
  std::map<std::string, std::pair<query::TableRef, Nanos>> tables_;  // With their last use.
};

}  // namespace needlepoint::past
