// A switch's process as it is replaced. It forks and goes on as the child, while the parent becomes
// the new program. Both count, until this one accepts an offer. It then only answers the other's
// questions about the windows before.
//
// Only that process gets the listening socket, so no other can take this one's place.
#pragma once

#include <thread>

#include "base/process.h"
#include "node/participant.h"
#include "node/relaunch.h"
#include "node/restart_link.h"
#include "past/agent.h"

namespace needlepoint::node {

// Makes the `switch` command end at once: with status 0 if it talks with that protocol level.
inline constexpr char kFollowsOption[] = "--follows";

class OldProcess {
 public:
  explicit OldProcess(const Relaunch& relaunch) : relaunch_(relaunch) {}

  // Takes requests to restart, for as long as the loop runs. Stops that when it has handed over.
  // The recorder may be null.
  void Serve(Participant& self, uint32_t index, uint32_t seat, switches::SwitchNode& node,
             const std::shared_ptr<past::Agent>& recorder);

  // Whether it has forked. It must then end when its role does.
  bool has_successor() const { return has_successor_; }

  // Until the new process has no more use for this one's windows.
  void AwaitRelease();

 private:
  absl::Status Begin();
  void Tick();
  absl::Status CheckTrial();
  bool RestRecorder(bool rests);  // Gives whether it is idle.
  absl::Status Fork();
  void Open();
  void Hear(const restart::Message& message);
  void HandOver(Window from);
  void GiveUp(std::string_view why);

  const Relaunch& relaunch_;
  Participant* self_ = nullptr;
  switches::SwitchNode* node_ = nullptr;
  std::weak_ptr<past::Agent> recorder_;
  uint32_t index_ = 0;
  restart::Opening opening_;

  bool restarting_ = false;
  bool hurried_ = false;
  std::optional<Process> trial_;  // Shows that the new program starts, and can follow this one.
  Nanos trial_began_ = 0;
  bool has_successor_ = false;
  RestartLink link_;
  std::optional<switches::Offer> offer_;
  std::jthread answering_;
};

}  // namespace needlepoint::node
