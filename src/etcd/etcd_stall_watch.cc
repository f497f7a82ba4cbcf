#include "etcd/etcd_stall_watch.h"

#include <spdlog/spdlog.h>

#include <csignal>

namespace needlepoint::etcd {
namespace {

constexpr Nanos kStallCheckGap = 500 * kMillisecond;
constexpr int kElectionsToCommit = 4;
constexpr int kElectionsOfPause = 4;  // The others stand within two.

}  // namespace

bool Stalls::IsStill(uint64_t committed) {
  if (committed == committed_) return true;
  *this = {};
  committed_ = committed;
  return false;
}

bool Stalls::MustGiveWay(bool has_read) {
  if (has_read) return true;
  if (++failures_ < patience_) return false;
  failures_ = 0;
  patience_ *= 2;
  return true;
}

StallWatch::StallWatch(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls,
                       const GuardState& state)
    : loop_(loop),
      options_(options),
      state_(state),
      member_(loop.io(), options.members[options.self].address, tls) {
  if (options.members.size() > 1) Rest();
}

void StallWatch::Rest() {
  loop_.AfterWall(kStallCheckGap,
                  [this] { state_.voting ? AskIfStill([this] { TryWrite(); }) : Rest(); });
}

void StallWatch::Send(net::HttpRequest request, std::function<void(const Answer&)> done) {
  member_.Send(std::move(request),
               std::max(kSecond, kElectionsToCommit * options_.election_timeout),
               [done = std::move(done)](const auto& response) { done(GatewayAnswer(response)); });
}

void StallWatch::AskIfStill(std::function<void()> if_so) {
  Send(GatewayRequest("/v3/maintenance/status", nlohmann::json::object()),
       [this, if_so = std::move(if_so)](const Answer& status) {
         if (!status.ok() || !IsOfLeader(*status)) return Rest();
         stalls_.IsStill(NumberField(*status, "raftIndex")) ? if_so() : Rest();
       });
}

// Members that are only slow do not answer the heartbeats that a read needs either.
void StallWatch::TryWrite() {
  struct Trial {
    bool is_over = false;
    bool has_read = false;
  };
  const auto trial = std::make_shared<Trial>();
  // By then the write waits for their disks, if those are what holds it up.
  loop_.AfterWall(kElectionsToCommit / 2 * options_.election_timeout, [this, trial] {
    if (trial->is_over) return;
    Send(QuorumProbe(), [trial](const Answer& read) { trial->has_read = read.ok(); });
  });
  Send(GatewayRequest(kEmptyWritePath, EmptyWrite()), [this, trial](const Answer& written) {
    trial->is_over = true;
    if (written.ok()) return Rest();
    AskIfStill([this, has_read = trial->has_read] {
      if (!stalls_.MustGiveWay(has_read)) return Rest();
      Pause("commits nothing");
      loop_.AfterWall(kElectionsOfPause * options_.election_timeout, [this] { Rest(); });
    });
  });
}

// etcd hands over only to a member that has its whole log, and a restart would cost it its vote.
void StallWatch::Pause(std::string_view reason) {
  const auto send = [this](int signal) {
    if (const std::optional<pid_t> etcd = LockHolder(EtcdLock(options_.folder)))
      kill(*etcd, signal);
  };
  spdlog::warn("this member leads, but {}: pausing it, so that another is elected", reason);
  send(SIGSTOP);
  loop_.AfterWall(kElectionsOfPause * options_.election_timeout, [send] { send(SIGCONT); });
}

}  // namespace needlepoint::etcd
