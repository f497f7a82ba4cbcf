#include "etcd/etcd_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file.h"
#include "etcd/etcd_admin.h"
#include "etcd/etcd_alone.h"
#include "etcd/etcd_damage_watch.h"
#include "etcd/etcd_folder.h"
#include "etcd/etcd_guard_rules.h"
#include "etcd/etcd_lookout.h"
#include "etcd/etcd_source_check.h"
#include "etcd/etcd_stall_watch.h"
#include "etcd/etcd_swelling.h"
#include "net/connection.h"
#include "store/change_key.h"

namespace needlepoint::etcd {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPollPeriod = 100 * kMillisecond;
constexpr Nanos kTendPeriod = kSecond;
constexpr Nanos kRestartDelay = kSecond;
constexpr Nanos kNoticeGap = 10 * kSecond;
// For voters that run and still form no quorum. Being slow is no reason to stop.
constexpr int kElectionsBeforeStopping = 256;
constexpr int kMaxStopDoublings = 5;
constexpr uint64_t kAttemptsBeforeRebuilding = 2;
constexpr uint64_t kMaxFailedStarts = 4;
static_assert(kMaxFailedStarts > kAttemptsBeforeRebuilding);
constexpr Nanos kScratchStartTimeout = 60 * kSecond;

absl::Status Overtaken(const EtcdOptions& options) {
  return BadInput(
      "the other members have acknowledged a change since this one was restored, or cannot tell as "
      "a clock was set back or this host has rebooted, so it stays out. To keep their data and "
      "call the restore off, delete "
      "{}. To drop it, stop every member and restore again",
      options.DataFolder().string());
}

class Guard {
 public:
  Guard(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls)
      : loop_(loop),
        options_(options),
        tls_(tls),
        admin_(loop, options, tls),
        alone_(loop, options, tls),
        lookout_(loop, options_, admin_, state_),
        stall_watch_(loop, options_, tls, state_),
        source_check_(loop, options_, tls, admin_),
        last_change_(options) {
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
      damage_watch_.reset();
      state_.serving = state_.voting = runs_on_own_data_ = false;
    }
  }

 private:
  void NoteStarted(bool voting) {
    state_.stop_id = 0;
    state_.voting = voting;
  }

  absl::StatusOr<Process> Start(Override override) {
    // An etcd whose guard was killed may take a moment to follow it.
    while (LockHolder(EtcdLock(options_.folder))) NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    if (override != Override::kNone && !ReadLog(options_.DataFolder()).end.HasData()) {
      return BadInput("{} holds no data to start from", options_.DataFolder().string());
    }
    trusted_ |= override == Override::kTrustDisk;
    if (override != Override::kStartAlone && everyone_.size() > 1) return StartSafely();
    while (!HasRoom()) NP_RETURN_IF_ERROR(loop_.Sleep(kRestartDelay));
    NoteStarted(/*voting=*/true);
    if (override != Override::kNone) NP_RETURN_IF_ERROR(Supersede());
    MarkRestoreDone(options_);
    return StartEtcd(options_, EtcdStart::kAsIs, everyone_);
  }

  absl::Status Supersede() {
    for (const size_t other : everyone_) {
      if (other == options_.self || !admin_.HasQuorum(other)) continue;
      return BadInput(
          "etcd {} serves the store: stop the other members, or leave out --start-alone", other);
    }
    uint64_t old_term = ReadLog(options_.DataFolder()).end.term;
    for (const std::optional<GuardState>& state : admin_.AskGuards()) {
      if (state) old_term = std::max(old_term, state->term);
    }
    state_.term = SupersedingTerm(net::WallNow(), old_term, options_.self);
    return alone_.Supersede(state_.term);
  }

  absl::StatusOr<Process> StartSafely() {
    NoteStopped();
    source_check_.Reset();
    last_notice_ = net::SteadyNow();
    while (true) {
      if (state_.disk.full == HasRoom()) NoteStopped();
      GuardStates states = admin_.AskGuards();
      heard_ = {states, std::move(heard_.now)};
      NP_RETURN_IF_ERROR(CheckRestore(states));
      const std::optional<Rounds> relayed = RelayedTo(states);
      GiveUpDataIfDamaged(FilledIn(states, relayed));
      // The third guard's rounds show as well as these that all were stopped at one instant.
      const bool is_current = relayed && relayed->now[options_.self]->stop_id == state_.stop_id;
      const Rounds rounds = is_current ? *relayed : heard_;
      const Recovery recovery =
          PlanRecovery(rounds.now, rounds.earlier, peer_urls_,
                       failed_attempts_ >= kAttemptsBeforeRebuilding, SilentIn(states));
      if (!recovery.members.empty() && recovery.members.front() == options_.self &&
          !state_.disk.full && HasRoom()) {
        if (recovery.rebuild) return Rebuild(recovery, *rounds.now[recovery.members[1]]);
        if (!state_.disk.log.end.HasData()) state_.term = SupersedingTerm(net::WallNow(), 0, 0);
        for (const size_t member : recovery.members)
          state_.invited.push_back(rounds.now[member]->stop_id);
      }
      states[options_.self] = state_;
      const GuardStates all = FilledIn(states, relayed);
      // The others take a stop with a full disk to last, even if it is called.
      const auto caller = state_.disk.full ? std::nullopt : CallerOf(state_.stop_id, all);
      if (caller && HasRoom()) return StartAsCalled(*caller, *all[*caller]);
      if (const std::optional<uint64_t> term = QuorumOfOthers(states)) {
        const absl::StatusOr<std::vector<size_t>> members = Enlist(states, *term);
        if (members.ok()) return StartEtcd(options_, EtcdStart::kJoin, *members);
        Notice(fmt::format("cannot rejoin yet: {}", std::string(members.status().message())));
      } else if (!recovery.obstacle.empty()) {
        Notice(fmt::format("there is no quorum: {}. This disk's log ends at term {}, index {}",
                           recovery.obstacle, state_.disk.log.end.term, state_.disk.log.end.index));
      }
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
    }
  }

  // The others stop before they give up their data, so this sees the last change that they took.
  absl::Status CheckRestore(const GuardStates& states) {
    const std::optional<RestoreTime> restored = RestoredAt(options_);
    for (const size_t other : everyone_) {
      if (!restored || !states[other] || !Supersedes(state_.term, states[other]->term)) continue;
      const GuardNotes& notes = admin_.health().NotesOf(other);
      // Members that still count on this one cannot have started without it.
      const bool waits =
          IsStopped(states[other]) && MayVoteAt(states[other]->disk.log, peer_urls_[options_.self]);
      if (notes.changed <= restored->time || ((notes.is_guess || restored->is_guess) && waits))
        continue;
      NP_RETURN_IF_ERROR(MarkOvertaken(options_));
      return Overtaken(options_);
    }
    return absl::OkStatus();
  }

  std::optional<size_t> SilentIn(const GuardStates& states) const {
    for (const size_t other : everyone_) {
      if (other != options_.self && !states[other]) return other;
    }
    return std::nullopt;
  }

  std::optional<Rounds> RelayedTo(const GuardStates& states) {
    return Relayed(states, options_.self, [this](size_t guard) -> const Rounds& {
      return admin_.health().NotesOf(guard).heard;
    });
  }

  // It then counts as the one disk that may be empty, however far its log goes.
  void GiveUpDataIfDamaged(const GuardStates& states) {
    if (failures_of_data_ < kAttemptsBeforeRebuilding || state_.disk.log.damaged) return;
    const LogEnd committed{state_.term, CommittedIndex(options_.DataFolder())};
    if (IsCommittedElsewhere(states, options_.self, committed)) NoteStopped(/*damaged=*/true);
  }

  void NoteStopped(bool damaged = false) {
    Disk disk = ReadDisk(options_);
    last_change_.ReadFromDisk();
    heard_ = {GuardStates(everyone_.size())};
    if (damaged) disk.log = {.damaged = true};
    const bool is_new = !disk.log.end.HasData() && !disk.rejoining;
    if (const auto stray = is_new ? FindStrayData(options_) : std::nullopt) {
      spdlog::warn(
          "{} holds another member's data, so this one founds no store: check that each host has "
          "its own disk",
          stray->string());
      disk.log.damaged = true;
    }
    disk.trusted = trusted_;
    disk.full = !HasRoom();
    disk.failed = failed_starts_ > 0;
    state_ = {.cluster_id = options_.cluster_id,
              .stop_id = loop_.Random() | 1,
              .disk = disk,
              .term = disk.log.end.term};
  }

  // To take a copy of the store that has this term. Another store's writes are in no such copy, so
  // they are kept.
  void Wipe(uint64_t term) {
    if (HoldsAnotherStore(state_.disk, term)) {
      spdlog::warn("this disk holds another store: moving its data to `replaced`");
      SetDataAside(options_);
    } else if (failures_of_data_ > 0 && state_.disk.log.damaged) {
      spdlog::warn("this disk's data is damaged: moving it to `replaced`");
      SetDataAside(options_);
    }
    fs::remove_all(options_.DataFolder());
    failures_of_data_ = 0;
    last_change_.ReadFromDisk();
  }

  absl::StatusOr<Process> StartAsCalled(size_t caller, const GuardState& caller_state) {
    const bool joins = caller_state.admitted == state_.stop_id;
    const LogEnd end = state_.disk.log.end;
    NoteStarted(/*voting=*/true);
    state_.term = caller_state.term;
    if (joins) {
      spdlog::info("joining member {}, whose disk has every acknowledged write", caller);
      if (end.HasData() || state_.disk.rejoining) {
        NP_RETURN_IF_ERROR(MarkRejoining(options_, caller_state.disk.log.end));
      }
      Wipe(state_.term);
      return StartEtcd(options_, EtcdStart::kJoin, {caller, options_.self});
    }
    spdlog::info("starting on this disk, whose log ends at term {}, index {}", end.term, end.index);
    if (!end.HasData()) {
      Wipe(state_.term);
      NP_RETURN_IF_ERROR(alone_.BeginLog(state_.term));
    }
    runs_on_own_data_ = end.HasData();
    return StartEtcd(options_, EtcdStart::kAsIs, everyone_);
  }

  absl::StatusOr<Process> Rebuild(const Recovery& recovery, const GuardState& partner_state) {
    const size_t partner = recovery.members[1];
    spdlog::warn("no other disk can vote beside this one: copying it to member {}", partner);
    NoteStarted(/*voting=*/true);
    if (recovery.on_trust) NP_RETURN_IF_ERROR(Supersede());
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

  // Its term, unless there is none or a later store supersedes it. A guard of another release
  // cannot be understood, so a silent one's member may serve.
  std::optional<uint64_t> QuorumOfOthers(const GuardStates& states) {
    const auto stopped =
        std::ranges::count_if(states, IsStopped) - IsStopped(states[options_.self]);
    for (const size_t other : everyone_) {
      const bool may_serve = states[other] ? states[other]->serving : stopped == 0;
      if (other == options_.self || !may_serve) continue;
      const std::optional<uint64_t> term = admin_.QuorumTerm(other);
      if (term && !IsSuperseded(*term, states)) return term;
    }
    return std::nullopt;
  }

  // The disk is wiped only after the others have committed the removal, and so all before it.
  absl::StatusOr<std::vector<size_t>> Enlist(const GuardStates& states, uint64_t term) {
    NP_ASSIGN_OR_RETURN(const bool is_sound, source_check_.Advance());
    NP_ASSIGN_OR_RETURN(const bool votes, admin_.IsVoter(options_.self));
    if (votes && !MayRemoveVoter(states, options_.self, options_.self)) {
      return absl::UnavailableError("another guard is silent, or may be removing a member");
    }
    NP_RETURN_IF_ERROR(admin_.Remove(options_.self));
    NP_RETURN_IF_ERROR(MarkRejoining(options_, std::nullopt));
    if (!is_sound && state_.disk.log.end.HasData()) {
      spdlog::error("no other member's copy is sound: moving this one's data to `replaced`");
      SetDataAside(options_);
    }
    Wipe(term);
    trusted_ = false;
    NoteStopped();
    if (!HasRoom()) return absl::ResourceExhaustedError("the disk is full");
    spdlog::info("the others have a quorum: rejoining as a learner");
    NP_ASSIGN_OR_RETURN(auto members, admin_.Add(options_.self, /*as_learner=*/true));
    NoteStarted(/*voting=*/false);
    state_.term = term;
    return members;
  }

  // Returns OK when etcd has to be started over.
  absl::Status Tend(Process& etcd) {
    for (Nanos last_quorum = net::SteadyNow();;) {
      NP_RETURN_IF_ERROR(loop_.Sleep(kPollPeriod));
      if (const std::optional<Exit> exit = etcd.Poll()) return NoteExit(*exit);
      if (state_.serving && net::SteadyNow() - last_quorum < kTendPeriod) continue;
      const std::optional<uint64_t> term = admin_.QuorumTerm(options_.self);
      state_.term = std::max(state_.term, term.value_or(0));
      const GuardStates states = everyone_.size() > 1 ? admin_.AskGuards() : GuardStates(1);
      heard_ = {states};
      if (IsSuperseded(state_.term, states)) {
        spdlog::warn("another member was restored or started alone: stopping, to copy its store");
        return absl::OkStatus();
      }
      // Behind such links, the member may not even show its quorum in time.
      if (lookout_.FindsLeaderFar(states)) stall_watch_.Pause("its links are slow");
      if (term) {
        if (const absl::Status fit = TendInQuorum(states); !fit.ok()) {
          spdlog::warn("{}: starting over", std::string(fit.message()));
          return absl::OkStatus();
        }
        last_quorum = net::SteadyNow();
        continue;
      }
      const Nanos without = net::SteadyNow() - last_quorum;
      if (options_.scratch && !state_.serving && without > kScratchStartTimeout) {
        return absl::DeadlineExceededError("etcd has started, but does not answer");
      }
      if (everyone_.size() == 1) continue;
      const auto read_log = [this] { return ReadLog(options_.DataFolder()); };
      if (!state_.serving && QuorumOfOthers(states)) {
        last_quorum = net::SteadyNow();
        Promote();
      } else if (const bool stuck = without > QuorumPatience();
                 MustStop(FilledIn(states, RelayedTo(states)), options_.self, read_log, peer_urls_,
                          stuck)) {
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
    if (!state_.serving && runs_on_own_data_) {
      NP_RETURN_IF_ERROR(CheckDataIsUsable(options_));
      if (alone_.StartsWithoutData()) ++failures_of_data_;
    }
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

  // Fails if etcd has to be started over.
  absl::Status TendInQuorum(const GuardStates& states) {
    if (!state_.serving) {
      MarkRejoined(options_);
      MarkRestoreDone(options_);
      damage_watch_.emplace(options_, tls_);
    }
    trusted_ = state_.removing = false;
    state_.serving = state_.voting = true;
    failed_attempts_ = failed_starts_ = failures_of_data_ = 0;
    if (const auto change = admin_.ValueOf(store::kChangeKey); change.ok()) {
      last_change_.Note({*change, net::WallNow()});
    }
    if (OwesEpoch(options_) && admin_.BeginEpoch().ok()) MarkEpochBegun(options_);
    if (absl::Status cleared = admin_.ClearSpaceAlarm(); absl::IsDataLoss(cleared)) return cleared;
    if (const std::optional<int64_t> slack = admin_.WidenSlack()) {
      options_.slack_bytes = *slack;
      return absl::ResourceExhaustedError(
          "this member needs a higher limit, so that results can be deleted");
    }
    if (admin_.IsLeader()) admin_.RationSpace();
    if (everyone_.size() > 1) lookout_.Tend(states);
    if (damage_watch_ && damage_watch_->CanBeRepaired() && StepAsideForRepair(states)) {
      return absl::DataLossError("this member's copy is damaged, and another's is sound");
    }
    if (!swelling_.IsHeldByAReader()) return absl::OkStatus();
    return absl::AbortedError("this member cannot free space, as if a backup had stalled");
  }

  // Whether the member may stop now. It stays while the others need its vote.
  bool StepAsideForRepair(const GuardStates& states) {
    const auto sound = std::ranges::find_if(everyone_, [&](size_t other) {
      return other != options_.self && states[other] && states[other]->serving &&
             admin_.health().DamagedAt(other).empty();
    });
    if (sound == everyone_.end()) return false;
    if (admin_.IsLeader() && !admin_.HandLeadership(options_.self, *sound).ok()) return false;
    state_.removing = true;
    state_.removing = MayRemoveVoter(admin_.AskGuards(), options_.self, options_.self) &&
                      std::ranges::count(admin_.Health(), MemberHealth::kUp) == std::ssize(states);
    return state_.removing;
  }

  // It grows, as a large store is slow to start.
  Nanos QuorumPatience() const {
    return kElectionsBeforeStopping * options_.election_timeout
           << std::min<uint64_t>(failed_attempts_, kMaxStopDoublings);
  }

  bool HasRoom() {
    if (const std::optional<std::string> fault = WriteFaultOf(options_.folder)) {
      Notice(fmt::format("waiting, as {} {}", options_.folder.string(), *fault));
      return false;
    }
    if (fs::space(options_.folder).available >= kMinFreeBytes) return true;
    Notice(fmt::format("waiting for {} MB of free space in {}", kMinFreeBytes >> 20,
                       options_.folder.string()));
    return false;
  }

  void Answer(const std::shared_ptr<net::Socket>& socket) {
    const std::optional<pid_t> etcd = LockHolder(EtcdLock(options_.folder));
    state_.use = etcd ? ResourceUseOf(*etcd) : ResourceUse{};
    const auto connection = std::make_shared<net::Connection>(
        socket, net::Connection::Handlers{[](auto&, auto) {}, [](auto&) {}}, 0);
    connection->Start();
    connection->Write(GuardAnswer(
        state_, {lookout_.Verdicts(), last_change_.time(), last_change_.is_guess(), heard_},
        damage_watch_ ? damage_watch_->Keys() : std::vector<std::string>()));
  }

  void Notice(const std::string& text) {
    if (net::SteadyNow() - last_notice_ < kNoticeGap) return;
    last_notice_ = net::SteadyNow();
    spdlog::warn("{}", text);
  }

  runtime::EventLoop& loop_;
  EtcdOptions options_;
  const net::Tls tls_;
  EtcdAdmin admin_;
  LoneEtcd alone_;
  std::vector<size_t> everyone_;
  std::vector<std::string> peer_urls_;
  GuardState state_;
  Rounds heard_;
  Lookout lookout_;
  StallWatch stall_watch_;
  SourceCheck source_check_;
  std::optional<DamageWatch> damage_watch_;  // While the member serves.
  LastChange last_change_;
  uint64_t failed_attempts_ = 0;
  uint64_t failed_starts_ = 0;     // Of those, where etcd ended by itself without having served.
  uint64_t failures_of_data_ = 0;  // Of those, where it could start without the disk's data.
  bool runs_on_own_data_ = false;
  Swelling swelling_{options_, admin_};
  bool trusted_ = false;  // By --trust-disk, until the member serves.
  Nanos last_notice_ = 0;
};

}  // namespace

absl::Status GuardEtcd(runtime::EventLoop& loop, const EtcdOptions& options, Override override) {
  NP_RETURN_IF_ERROR(CheckEtcdFolder(options.folder, options.cluster_id));
  NP_RETURN_IF_ERROR(CheckEtcdPlace(options));
  NP_RETURN_IF_ERROR(ClaimEtcdFolder(options));
  // Before the others hear of this disk, and stop for it.
  if (IsOvertaken(options) && override != Override::kStartAlone) return Overtaken(options);
  NP_ASSIGN_OR_RETURN(const net::Tls tls, net::LoadTls(options.credentials, net::TlsUse::kMutual));
  return Guard(loop, options, tls).Run(override);
}

}  // namespace needlepoint::etcd
