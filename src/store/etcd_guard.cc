#include "store/etcd_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/file.h"
#include "base/wire.h"
#include "net/connection.h"
#include "store/etcd_admin.h"

namespace needlepoint::store {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPollPeriod = 100 * kMillisecond;
constexpr Nanos kTendPeriod = kSecond;
constexpr Nanos kRestartDelay = kSecond;
constexpr Nanos kNoticeGap = 10 * kSecond;
constexpr int kElectionsBeforeStopping = 16;
constexpr int kPatiencesIfSlow = 16;
constexpr int kMaxStopDoublings = 5;
constexpr uint64_t kMaxFailedStarts = 4;  // More than the other members, which may each be tried.
constexpr Nanos kScratchStartTimeout = 60 * kSecond;
constexpr size_t kMaxMarkBytes = 4'096;

bool IsStopped(const std::optional<GuardState>& state) { return state && state->stop_id != 0; }

class Guard {
 public:
  Guard(net::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls)
      : loop_(loop), options_(options), tls_(tls), admin_(loop, options, tls) {
    state_.cluster_id = options.cluster_id;
    everyone_.resize(options.members.size());
    std::iota(everyone_.begin(), everyone_.end(), 0);
  }

  absl::Status Run(Override override) {
    NP_ASSIGN_OR_RETURN(const auto listener,
                        net::Listener::Open(loop_.io(), options_.members[options_.self].guard, tls_,
                                            [this](auto socket) { Answer(std::move(socket)); }));
    while (true) {
      NP_ASSIGN_OR_RETURN(Process etcd, Start(std::exchange(override, Override::kNone)));
      state_.stop_id = 0;
      NP_RETURN_IF_ERROR(Tend(etcd));
      state_.serving = false;
    }
  }

 private:
  absl::StatusOr<Process> Start(Override override) {
    if (override == Override::kNone && everyone_.size() > 1) return StartSafely();
    while (!HasRoom()) NP_RETURN_IF_ERROR(loop_.Sleep(kRestartDelay));
    if (override != Override::kNone && !ReadLogEnd(options_.DataFolder()).HasData()) {
      return BadInput("{} holds no data to start from", options_.DataFolder().string());
    }
    needs_epoch_ |= override != Override::kNone;
    const bool alone = override == Override::kStartAlone;
    return StartEtcd(options_, alone ? EtcdStart::kAlone : EtcdStart::kAsIs, everyone_);
  }

  absl::StatusOr<Process> StartSafely() {
    // An etcd whose guard was killed may take a moment to follow it.
    while (LockHolder(EtcdLock(options_.folder))) NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    NoteStopped();
    last_notice_ = net::SteadyNow();
    for (GuardStates earlier;;) {
      const GuardStates states = admin_.AskGuards();
      if (std::ranges::all_of(states, IsStopped) && SameStops(states, earlier)) Decide(states);
      if (IsInvited(states) && HasRoom()) {
        spdlog::info("starting on this disk, whose log ends at term {}, index {}", state_.log.term,
                     state_.log.index);
        if (!state_.log.HasData()) fs::remove_all(options_.DataFolder());
        return StartEtcd(options_, EtcdStart::kAsIs, everyone_);
      }
      if (OthersHaveQuorum()) {
        const absl::StatusOr<std::vector<size_t>> members = Enlist();
        if (members.ok()) return StartEtcd(options_, EtcdStart::kJoin, *members);
        Notice(fmt::format("cannot rejoin yet: {}", std::string(members.status().message())));
      } else {
        Notice("there is no quorum: waiting for all three members, to compare their disks");
      }
      earlier = states;
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    }
  }

  void NoteStopped() {
    state_.log = ReadLogEnd(options_.DataFolder());
    state_.stop_id = loop_.Random() | 1;
    state_.invited.clear();
  }

  // Two rounds that agree show that there was an instant when all were stopped.
  static bool SameStops(const GuardStates& now, const GuardStates& earlier) {
    return std::ranges::equal(now, earlier, [](const auto& a, const auto& b) {
      return a && b && a->stop_id == b->stop_id;
    });
  }

  // Only the first of those with the furthest log decides, and only once for these stops.
  void Decide(const GuardStates& states) {
    std::vector<LogEnd> logs;
    for (const auto& state : states) logs.push_back(state->log);
    const std::vector<size_t> starters = ChooseStarters(logs, failed_attempts_);
    if (starters.front() != options_.self || !state_.invited.empty()) return;
    if (starters.size() == 1) {
      return Notice(
          "only this member has data, so it may lack acknowledged writes: "
          "--start-alone accepts that");
    }
    for (const size_t starter : starters) state_.invited.push_back(states[starter]->stop_id);
  }

  bool IsInvited(const GuardStates& states) const {
    const auto invites = [&](const std::optional<GuardState>& state) {
      return state && std::ranges::count(state->invited, state_.stop_id) > 0;
    };
    return invites(state_) || std::ranges::any_of(states, invites);
  }

  bool OthersHaveQuorum() {
    return std::ranges::any_of(
        everyone_, [&](size_t other) { return other != options_.self && admin_.HasQuorum(other); });
  }

  // The disk is wiped only after the others have committed the removal, and so all before it.
  absl::StatusOr<std::vector<size_t>> Enlist() {
    NP_RETURN_IF_ERROR(admin_.RemoveSelf());
    fs::remove_all(options_.DataFolder());
    NoteStopped();
    if (!HasRoom()) return absl::ResourceExhaustedError("the disk is full");
    spdlog::info("the others have a quorum: rejoining as a learner");
    return admin_.AddSelfAsLearner();
  }

  // Returns OK when etcd has to be started over.
  absl::Status Tend(Process& etcd) {
    Nanos last_quorum = net::SteadyNow();
    Nanos last_led = last_quorum;
    while (true) {
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
      if (const std::optional<Exit> exit = etcd.Poll()) {
        if (exit->signal != 0) return absl::AbortedError("etcd " + exit->ToString());
        if (!state_.serving && ++failed_starts_ == kMaxFailedStarts) {
          return absl::AbortedError(
              fmt::format("etcd cannot start: it {}, as above", exit->ToString()));
        }
        spdlog::error("etcd {}; starting over", exit->ToString());
        ++failed_attempts_;
        return loop_.Sleep(kRestartDelay);
      }
      if (state_.serving && net::SteadyNow() - last_quorum < kTendPeriod) continue;
      if (admin_.HasQuorum(options_.self)) {
        last_quorum = last_led = net::SteadyNow();
        failed_attempts_ = failed_starts_ = 0;
        if (needs_epoch_) needs_epoch_ = !admin_.BeginEpoch().ok();
        state_.serving = true;
        admin_.ClearSpaceAlarm();
      } else if (!state_.serving && everyone_.size() > 1 && OthersHaveQuorum()) {
        last_quorum = net::SteadyNow();
        if (admin_.PromoteSelf()) spdlog::info("caught up, and promoted to a voter");
      } else if (!state_.serving && options_.scratch &&
                 net::SteadyNow() - last_quorum > kScratchStartTimeout) {
        return absl::DeadlineExceededError("etcd has started, but does not answer");
      } else {
        // A member that has not voted since it started answers nothing, so it cannot be asked.
        if (state_.serving && !admin_.IsLeaderless()) last_led = net::SteadyNow();
        if (!LostQuorum(last_quorum, last_led) || !OthersAwaitComparison()) continue;
        spdlog::warn("there is no quorum: stopping, to compare disks with the others");
        // Losing a quorum is no failed start. Counting it would pass over the best partner.
        if (!state_.serving) ++failed_attempts_;
        return absl::OkStatus();
      }
    }
  }

  // It grows, as a large store is slow to start.
  Nanos QuorumPatience() const {
    return kElectionsBeforeStopping * options_.election_timeout
           << std::min<uint64_t>(failed_attempts_, kMaxStopDoublings);
  }

  // Stopping a store that is only slow would turn a delay into an outage. So would taking the
  // election that may follow a slow spell for a lost quorum.
  bool LostQuorum(Nanos last_quorum, Nanos last_led) const {
    const Nanos now = net::SteadyNow();
    return now - std::max(last_quorum, last_led) > QuorumPatience() ||
           now - last_quorum > kPatiencesIfSlow * QuorumPatience();
  }

  bool OthersAwaitComparison() {
    const GuardStates states = admin_.AskGuards();
    return std::ranges::any_of(states, IsStopped) &&
           std::ranges::all_of(states, &std::optional<GuardState>::has_value);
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
  std::vector<size_t> everyone_;
  GuardState state_;
  uint64_t failed_attempts_ = 0;
  uint64_t failed_starts_ = 0;  // Of those, where etcd ended by itself without having served.
  bool needs_epoch_ = false;
  Nanos last_notice_ = 0;
};

// Another cluster's log would count as this one's, and could even be the furthest.
absl::Status ClaimFolder(const EtcdOptions& options) {
  NP_RETURN_IF_ERROR(MakeFolder(options.folder));
  const fs::path mark = options.folder / "cluster-id";
  const absl::StatusOr<std::string> owner = ReadFile(mark, kMaxMarkBytes);
  if (owner.ok() && *owner == options.cluster_id) return absl::OkStatus();
  if (owner.ok() && fs::exists(options.DataFolder())) {
    return BadInput("{} holds another cluster's store: choose another --dir, or delete it",
                    options.folder.string());
  }
  return ReplaceFile(mark, options.cluster_id);
}

}  // namespace

std::vector<size_t> ChooseStarters(const std::vector<LogEnd>& logs, uint64_t attempt) {
  const LogEnd furthest = std::ranges::max(logs);
  std::vector<size_t> starters;
  std::vector<size_t> behind;
  for (size_t member = 0; member < logs.size(); ++member) {
    if (logs[member] == furthest || !furthest.HasData()) {
      starters.push_back(member);
    } else if (logs[member].HasData()) {
      behind.push_back(member);
    }
  }
  std::ranges::stable_sort(behind, std::greater(), [&](size_t member) { return logs[member]; });
  // One that is behind starts only where it may be needed for a quorum.
  if (!behind.empty() && (starters.size() == 1 || attempt > 0)) {
    starters.push_back(behind[attempt % behind.size()]);
  }
  return starters;
}

absl::Status GuardEtcd(net::EventLoop& loop, const EtcdOptions& options, Override override) {
  NP_RETURN_IF_ERROR(ClaimFolder(options));
  NP_ASSIGN_OR_RETURN(const net::Tls tls, net::LoadTls(options.credentials, net::TlsUse::kMutual));
  return Guard(loop, options, tls).Run(override);
}

}  // namespace needlepoint::store
