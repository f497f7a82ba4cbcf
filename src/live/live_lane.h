// One thread's share of the frames of a switch's interfaces.
#pragma once

#include <poll.h>

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "live/frame_queue.h"
#include "live/interface_watch.h"
#include "live/mirror_watch.h"
#include "packet/frame_survey.h"
#include "packet/source.h"

namespace needlepoint {

class LiveLane : public PacketSource {
 public:
  struct Input {
    std::string interface;
    uint32_t in_port = 0;
    bool is_loopback = false;  // It never splits its frames, so each is one packet.
    std::unique_ptr<FrameQueue> queue;
    std::shared_ptr<MirrorWatch> watch;  // Shared by the interface's queues.
    MirrorWatch::Part unreported;

    // Since they were last logged.
    FrameSurvey survey;
    uint64_t merged = 0;
    uint64_t dropped = 0;
  };

  // The queues must be taking frames already. One lane of a switch gets all the watches.
  LiveLane(std::vector<Input> inputs, std::vector<InterfaceWatch> watches, Nanos window_length,
           std::function<Nanos()> clock);

  void SkipTo(Nanos time) override;
  void ShedUntil(Nanos time) override { shed_until_ = time; }
  absl::Status Read(Nanos until, PacketBatch& batch) override;
  void SampleInto(TransitSample* sample) override { sample_ = sample; }
  uint64_t Lost() override { return lost_; }
  std::vector<std::string> DownLinks() const override;
  std::vector<std::string> TakeDoubts() override { return std::exchange(doubts_, {}); }
  uint64_t Dropped() const override { return dropped_; }
  uint64_t Shed() const override { return shed_; }
  uint64_t CarriedOver() const override { return carried_over_; }
  // To wake for each block costs up to as much as the counting, so it is done only to avoid drops.
  bool AwaitsPackets() const override { return read_until_ < busy_until_; }

 private:
  bool Take(Input& input, Nanos until, PacketBatch& batch);
  void Await(Nanos longest);
  absl::Status EndSlice();
  absl::Status ReportWindow();
  void NoteDoubts(const std::string& interface, const std::vector<std::string>& doubts);
  void LogDrops();
  void LogWarnings();

  std::vector<Input> inputs_;
  std::vector<InterfaceWatch> watches_;
  const Nanos window_length_;  // With kNever, each slice is judged as a window.
  const std::function<Nanos()> clock_;
  const Nanos opened_;
  std::vector<pollfd> awaited_;
  TransitSample* sample_ = nullptr;
  size_t first_input_ = 0;  // They take turns, so that a busy one does not starve the others.
  Nanos skip_until_ = 0;
  Nanos shed_until_ = 0;
  Nanos read_until_ = 0;
  Nanos reported_until_ = 0;
  Nanos busy_until_ = 0;
  uint64_t lost_ = 0;
  std::vector<std::string> doubts_;
  uint64_t dropped_ = 0;
  uint64_t shed_ = 0;
  Nanos boundary_ = 0;  // The last that was skipped to.
  uint64_t carried_over_ = 0;
  bool has_seen_merging_ = false;
  Nanos log_drops_at_ = 0;
  Nanos warn_at_ = kNever;
};

}  // namespace needlepoint
