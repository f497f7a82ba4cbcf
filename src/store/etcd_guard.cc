#include "store/etcd_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file.h"
#include "base/wire.h"
#include "net/connection.h"
#include "store/etcd_admin.h"
#include "store/etcd_alone.h"
#include "store/etcd_folder.h"

namespace needlepoint::store {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPollPeriod = 100 * kMillisecond;
constexpr Nanos kTendPeriod = kSecond;
constexpr Nanos kRestartDelay = kSecond;
constexpr Nanos kNoticeGap = 10 * kSecond;
// A member that is removed must copy the whole store again, so a pause or a cut gets this long.
constexpr int kElectionsBeforeRemoval = 60;
// For voters that run and still form no quorum. Being slow is no reason to stop.
constexpr int kElectionsBeforeStopping = 256;
constexpr int kMaxStopDoublings = 5;
constexpr uint64_t kAttemptsBeforeRebuilding = 2;
constexpr uint64_t kMaxFailedStarts = 4;
static_assert(kMaxFailedStarts > kAttemptsBeforeRebuilding);
constexpr Nanos kScratchStartTimeout = 60 * kSecond;
constexpr size_t kQuorum = 2;

bool IsStopped(const std::optional<GuardState>& state) { return state && state->stop_id != 0; }

// Whether some guard has decided that this stop may end.
bool IsCalled(uint64_t stop_id, const GuardStates& states) {
  return std::ranges::any_of(states, [&](const std::optional<GuardState>& state) {
    return state && (state->admitted == stop_id || std::ranges::count(state->invited, stop_id) > 0);
  });
}

// Two rounds that agree show that there was an instant when all of those were stopped.
Disks StoppedDisks(const GuardStates& now, const GuardStates& earlier) {
  Disks disks(now.size());
  for (size_t i = 0; i < earlier.size(); ++i) {
    if (!IsStopped(now[i]) || !earlier[i] || earlier[i]->stop_id != now[i]->stop_id) continue;
    if (!IsCalled(now[i]->stop_id, now)) disks[i] = now[i]->disk;
  }
  return disks;
}

class Guard {
 public:
  Guard(net::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls)
      : loop_(loop),
        options_(options),
        tls_(tls),
        admin_(loop, options, tls),
        alone_(loop, options, tls) {
    state_.cluster_id = options.cluster_id;
    for (size_t member = 0; member < options.members.size(); ++member) {
      everyone_.push_back(member);
      peer_urls_.push_back(options.PeerUrl(member));
    }
  }

  absl::Status Run(Override override) {
    NP_ASSIGN_OR_RETURN(const auto listener,
                        net::Listener::Open(loop_.io(), options_.members[options_.self].guard, tls_,
                                            [this](auto socket) { Answer(std::move(socket)); }));
    while (true) {
      NP_ASSIGN_OR_RETURN(Process etcd, Start(std::exchange(override, Override::kNone)));
      NP_RETURN_IF_ERROR(Tend(etcd));
      state_.serving = state_.voting = false;
    }
  }

 private:
  // Exists from when the guard wipes the disk until the member votes again.
  fs::path RejoiningMark() const { return options_.folder / "rejoining"; }

  void NoteStarted(bool voting) {
    state_.stop_id = 0;
    state_.voting = voting;
  }

  absl::StatusOr<Process> Start(Override override) {
    // An etcd whose guard was killed may take a moment to follow it.
    while (LockHolder(EtcdLock(options_.folder))) NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    if (override == Override::kNone && everyone_.size() > 1) return StartSafely();
    while (!HasRoom()) NP_RETURN_IF_ERROR(loop_.Sleep(kRestartDelay));
    if (override != Override::kNone && !ReadLog(options_.DataFolder()).end.HasData()) {
      return BadInput("{} holds no data to start from", options_.DataFolder().string());
    }
    NoteStarted(/*voting=*/true);
    needs_epoch_ |= override == Override::kTrustDisk;
    if (override == Override::kStartAlone) NP_RETURN_IF_ERROR(alone_.Supersede());
    return StartEtcd(options_, EtcdStart::kAsIs, everyone_);
  }

  absl::StatusOr<Process> StartSafely() {
    NoteStopped();
    last_notice_ = net::SteadyNow();
    for (GuardStates earlier;;) {
      GuardStates states = admin_.AskGuards();
      const Recovery recovery = PlanRecovery(StoppedDisks(states, earlier), peer_urls_,
                                             failed_attempts_ >= kAttemptsBeforeRebuilding);
      if (!recovery.members.empty() && recovery.members.front() == options_.self && HasRoom()) {
        if (recovery.rebuild) return Rebuild(recovery.members[1], *states[recovery.members[1]]);
        for (const size_t member : recovery.members)
          state_.invited.push_back(states[member]->stop_id);
      }
      states[options_.self] = state_;
      if (IsCalled(state_.stop_id, states) && HasRoom()) return StartAsCalled(states);
      if (OthersHaveQuorum(states)) {
        const absl::StatusOr<std::vector<size_t>> members = Enlist();
        if (members.ok()) return StartEtcd(options_, EtcdStart::kJoin, *members);
        Notice(fmt::format("cannot rejoin yet: {}", std::string(members.status().message())));
      } else if (!recovery.obstacle.empty()) {
        Notice("there is no quorum: " + recovery.obstacle);
      }
      earlier = std::move(states);
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    }
  }

  void NoteStopped() {
    state_.disk = {ReadLog(options_.DataFolder()), fs::exists(RejoiningMark())};
    state_.stop_id = loop_.Random() | 1;
    state_.invited.clear();
    state_.admitted = 0;
  }

  absl::StatusOr<Process> StartAsCalled(const GuardStates& states) {
    const uint64_t stop_id = state_.stop_id;
    NoteStarted(/*voting=*/true);
    for (const size_t other : everyone_) {
      if (!states[other] || states[other]->admitted != stop_id) continue;
      spdlog::info("joining member {}, whose disk has every acknowledged write", other);
      if (state_.disk.log.end.HasData()) NP_RETURN_IF_ERROR(ReplaceFile(RejoiningMark(), ""));
      fs::remove_all(options_.DataFolder());
      return StartEtcd(options_, EtcdStart::kJoin, {other, options_.self});
    }
    const LogEnd end = state_.disk.log.end;
    spdlog::info("starting on this disk, whose log ends at term {}, index {}", end.term, end.index);
    if (!end.HasData()) fs::remove_all(options_.DataFolder());
    return StartEtcd(options_, EtcdStart::kAsIs, everyone_);
  }

  absl::StatusOr<Process> Rebuild(size_t partner, const GuardState& partner_state) {
    spdlog::warn("no other disk can vote beside this one: copying it to member {}", partner);
    NoteStarted(/*voting=*/true);
    NP_RETURN_IF_ERROR(alone_.PairWith(partner));
    NP_ASSIGN_OR_RETURN(Process etcd, StartEtcd(options_, EtcdStart::kAsIs, everyone_));
    const LogState log = ReadLog(options_.DataFolder());
    // The partner would fail if it asked before etcd has replayed its log.
    while (!etcd.Poll() && !log.members.empty() && !admin_.TellsPeersOf(log.members.back().id)) {
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    }
    if (!etcd.Poll()) state_.admitted = partner_state.stop_id;
    return etcd;
  }

  // A guard of another release cannot be understood, so a silent one's member may serve.
  bool OthersHaveQuorum(const GuardStates& states) {
    const auto stopped =
        std::ranges::count_if(states, IsStopped) - IsStopped(states[options_.self]);
    return std::ranges::any_of(everyone_, [&](size_t other) {
      const bool may_serve = states[other] ? states[other]->serving : stopped == 0;
      return other != options_.self && may_serve && admin_.HasQuorum(other);
    });
  }

  // The disk is wiped only after the others have committed the removal, and so all before it.
  absl::StatusOr<std::vector<size_t>> Enlist() {
    NP_RETURN_IF_ERROR(admin_.Remove(options_.self));
    NP_RETURN_IF_ERROR(ReplaceFile(RejoiningMark(), ""));
    fs::remove_all(options_.DataFolder());
    NoteStopped();
    if (!HasRoom()) return absl::ResourceExhaustedError("the disk is full");
    spdlog::info("the others have a quorum: rejoining as a learner");
    NP_ASSIGN_OR_RETURN(auto members, admin_.Add(options_.self, /*as_learner=*/true));
    NoteStarted(/*voting=*/false);
    return members;
  }

  // Returns OK when etcd has to be started over.
  absl::Status Tend(Process& etcd) {
    for (Nanos last_quorum = net::SteadyNow();;) {
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
      if (const std::optional<Exit> exit = etcd.Poll()) return NoteExit(*exit);
      if (state_.serving && net::SteadyNow() - last_quorum < kTendPeriod) continue;
      if (admin_.HasQuorum(options_.self)) {
        if (!state_.serving) last_whole_ = net::SteadyNow();
        TendInQuorum();
        last_quorum = net::SteadyNow();
        continue;
      }
      const Nanos without = net::SteadyNow() - last_quorum;
      if (options_.scratch && !state_.serving && without > kScratchStartTimeout) {
        return absl::DeadlineExceededError("etcd has started, but does not answer");
      }
      if (everyone_.size() == 1) continue;
      const GuardStates states = admin_.AskGuards();
      if (!state_.serving && OthersHaveQuorum(states)) {
        last_quorum = net::SteadyNow();
        Promote();
      } else if (const bool stuck = without > QuorumPatience(); MustStop(states, stuck)) {
        spdlog::warn("there is no quorum: stopping, to compare disks with the others");
        if (stuck && !state_.serving) ++failed_attempts_;
        return absl::OkStatus();
      }
    }
  }

  absl::Status NoteExit(const Exit& exit) {
    if (exit.signal != 0) return absl::AbortedError("etcd " + exit.ToString());
    if (!state_.serving && ++failed_starts_ == kMaxFailedStarts) {
      return absl::AbortedError(fmt::format("etcd cannot start: it {}, as above", exit.ToString()));
    }
    spdlog::error("etcd {}; starting over", exit.ToString());
    if (!state_.serving) ++failed_attempts_;
    state_.serving = state_.voting = false;
    return loop_.Sleep(kRestartDelay);
  }

  void Promote() {
    // Said first: the others must never take a voter for less.
    const bool voted = std::exchange(state_.voting, true);
    const absl::Status promoted = admin_.PromoteSelf();
    if (promoted.ok()) spdlog::info("caught up, and promoted to a voter");
    if (absl::IsFailedPrecondition(promoted)) state_.voting = voted;
  }

  void TendInQuorum() {
    if (!state_.serving) fs::remove(RejoiningMark());
    state_.serving = state_.voting = true;
    failed_attempts_ = failed_starts_ = 0;
    if (needs_epoch_) needs_epoch_ = !admin_.BeginEpoch().ok();
    admin_.ClearSpaceAlarm();
    if (everyone_.size() > kQuorum) RemoveLostMember();
  }

  // Only at the leader, or two members that cannot see each other would remove each other.
  void RemoveLostMember() {
    const auto may_remove = [this] {
      return admin_.IsLeader() && admin_.CountVoters().value_or(0) > kQuorum;
    };
    std::vector<MemberHealth> health;
    if (may_remove()) health = admin_.Health();
    const auto lost = std::ranges::find(health, MemberHealth::kDown);
    if (lost == health.end() || std::ranges::count(health, MemberHealth::kUp) != kQuorum) {
      last_whole_ = net::SteadyNow();
      return;
    }
    const size_t member = lost - health.begin();
    // One whose guard has ended has to rejoin anyway.
    const bool due =
        admin_.WasRefusedBy(member) ||
        net::SteadyNow() - last_whole_ > kElectionsBeforeRemoval * options_.election_timeout;
    if (due && may_remove() && admin_.Remove(member).ok()) {
      spdlog::warn("member {} is lost: removed it until it returns", member);
    }
  }

  // It grows, as a large store is slow to start.
  Nanos QuorumPatience() const {
    return kElectionsBeforeStopping * options_.election_timeout
           << std::min<uint64_t>(failed_attempts_, kMaxStopDoublings);
  }

  // Only if another guard waits, too few members run to form a quorum, and a comparison of disks
  // can follow. A learner lets the voters go first.
  bool MustStop(const GuardStates& states, bool stuck) const {
    size_t voters = 0;
    bool awaited = false;
    std::vector<bool> present;
    for (const std::optional<GuardState>& state : states) {
      present.push_back(state.has_value());
      const bool called = IsStopped(state) && IsCalled(state->stop_id, states);
      awaited |= IsStopped(state) && !called;
      voters += called || (state && state->voting) ? 1 : 0;
    }
    if (!awaited || (!stuck && voters >= (state_.voting ? kQuorum : 1))) return false;
    const LogState log = ReadLog(options_.DataFolder());
    return (stuck || !IsSoleVoter(log)) && HoldEveryWrite(present, log, peer_urls_);
  }

  bool HasRoom() {
    if (fs::space(options_.folder).available >= kMinFreeBytes) return true;
    Notice(fmt::format("waiting for {} MB of free space in {}", kMinFreeBytes >> 20,
                       options_.folder.string()));
    return false;
  }

  void Answer(const std::shared_ptr<net::Socket>& socket) {
    const std::optional<pid_t> etcd = LockHolder(EtcdLock(options_.folder));
    state_.use = etcd ? ResourceUseOf(*etcd) : ResourceUse{};
    std::string frame;
    net::AppendFrame(frame, wire::Encode(state_));
    const auto connection = std::make_shared<net::Connection>(
        socket, net::Connection::Handlers{[](auto&, auto) {}, [](auto&) {}}, 0);
    connection->Start();
    connection->Write(std::move(frame));
  }

  void Notice(const std::string& text) {
    if (net::SteadyNow() - last_notice_ < kNoticeGap) return;
    last_notice_ = net::SteadyNow();
    spdlog::warn("{}", text);
  }

  net::EventLoop& loop_;
  const EtcdOptions options_;
  const net::Tls tls_;
  EtcdAdmin admin_;
  LoneEtcd alone_;
  std::vector<size_t> everyone_;
  std::vector<std::string> peer_urls_;
  GuardState state_;
  uint64_t failed_attempts_ = 0;
  uint64_t failed_starts_ = 0;  // Of those, where etcd ended by itself without having served.
  bool needs_epoch_ = false;
  Nanos last_whole_ = net::SteadyNow();  // When no member was last found to be lost.
  Nanos last_notice_ = 0;
};

}  // namespace

absl::Status GuardEtcd(net::EventLoop& loop, const EtcdOptions& options, Override override) {
  NP_RETURN_IF_ERROR(ClaimEtcdFolder(options));
  NP_ASSIGN_OR_RETURN(const net::Tls tls, net::LoadTls(options.credentials, net::TlsUse::kMutual));
  return Guard(loop, options, tls).Run(override);
}

}  // namespace needlepoint::store
