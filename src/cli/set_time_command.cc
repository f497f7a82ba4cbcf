#include "base/time_format.h"
#include "cli/history_backup.h"
#include "cli/inputs.h"
#include "cli/terminal.h"
#include "node/logged_commands.h"
#include "packet/timeline.h"
#include "plan/witnesses.h"
#include "planner/archived_ends.h"
#include "planner/rewind.h"
#include "store/keys.h"
#include "timekeeping/carried_time.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::cli {
namespace {

// Nodes whose clocks have just been set are busy, and one that is taken for silent loses its say.
constexpr Nanos kNodePatience = 10 * kSecond;
constexpr Nanos kStorePatience = 15 * kSecond;
constexpr int kMostRewindFailures = 10;
// The order is repeated for as long as nodes take to start again and ask the switches.
constexpr int kOrderRepeats = 40;
constexpr Nanos kOrderGap = 100 * kMillisecond;

struct SetTimeOptions {
  ClusterChoice cluster;
  bool discard = false;
  std::vector<std::string> without;
};

// Of the clocks that agree with this host's.
struct Tally {
  absl::Status Check() const {
    if (2 * agreeing > asked) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("only {} of {} {} answer with this host's time, so nothing was changed: start "
                    "any that are down, and put the clocks right first{}",
                    agreeing, asked, nodes, advice));
  }

  std::string_view nodes;
  size_t asked = 0;
  size_t agreeing = 0;
  std::string_view advice;
};

class TimeSetter {
 public:
  TimeSetter(node::Participant& self, node::StartRecord start, std::vector<std::string> gone)
      : self_(self), loop_(self.loop()), start_(std::move(start)), gone_(std::move(gone)) {}

  absl::Status Run(bool discard) {
    self_.TakeStart(start_);
    NP_RETURN_IF_ERROR(self_.AwaitStage(Stage::kLoading, kNodePatience).status());
    if (self_.answers().empty()) {
      return absl::UnavailableError(fmt::format(
          "no node has answered in {} s: see `needlepoint status`", kNodePatience / kSecond));
    }
    NP_ASSIGN_OR_RETURN(const planner::Dated dated, ReadDated(Present()));
    NP_ASSIGN_OR_RETURN(const Window ahead, CountWindowsAhead(dated));
    NP_RETURN_IF_ERROR(CheckClocks(dated, /*deletes=*/ahead > 0));
    if (ahead > 0 && !discard) {
      return absl::FailedPreconditionError(fmt::format(
          "the store is {} windows ahead of the clocks, so nothing was changed: if it is now {}, "
          "add --discard to delete what is dated later",
          ahead, NowText()));
    }
    NP_RETURN_IF_ERROR(node::LogCommand(
        self_, {.subject = "time",
                .name = NowText(),
                .action = "set",
                .text = ahead > 0 ? fmt::format("to discard {} windows", ahead) : ""}));
    // First, so that nothing more is dated ahead.
    NP_RETURN_IF_ERROR(Order(kOrderRepeats / 4));
    const bool rewinds = ahead > 0;
    if (rewinds) NP_RETURN_IF_ERROR(RewindStore(Present()));
    if (rewinds) NP_RETURN_IF_ERROR(Order(kOrderRepeats));
    return Print(fmt::format(
        "The cluster's time is {}.{}\n", NowText(),
        rewinds ? " What was dated later is discarded, and `watch` must start again." : ""));
  }

 private:
  using Stage = node::Participant::Stage;

  Nanos Length() const { return self_.cluster().config.window_length; }
  Window Present() { return WindowOf(loop_.Now() + timekeeping::kTolerance, Length()); }
  std::string NowText() { return FormatInstant(loop_.Now() / kSecond * kSecond); }

  template <typename T>
  absl::StatusOr<T> Await(const auto& start) {
    return loop_.Await<absl::StatusOr<T>>(start);
  }

  planner::Dated::Run InStore() {
    return [this](const store::Txn& txn) {
      return Await<store::TxnResult>([&](auto done) { self_.store().Run(txn, done); });
    };
  }

  absl::StatusOr<planner::Dated> ReadDated(Window present) {
    return planner::Dated::Read(InStore(), present);
  }

  absl::StatusOr<control::Snapshot> LoadLatest(const planner::Dated& dated) {
    return Await<control::Snapshot>(
        [&](auto done) { control::LoadSnapshot(self_.store(), loop_, dated.heads.back(), done); });
  }

  // Clocks that are slow take true results for the future's. So before anything is deleted, silent
  // switches count as dissent, and the other hosts have a say too.
  absl::Status CheckClocks(const planner::Dated& dated, bool deletes) {
    NP_ASSIGN_OR_RETURN(const control::Snapshot latest, LoadLatest(dated));
    std::vector<uint32_t> witnesses = plan::WitnessesIn(latest.plan->members, latest.plan->drains,
                                                        std::max(latest.plan->from, Present()));
    NP_RETURN_IF_ERROR(LeaveOutGone(latest.plan->members.topology, witnesses));
    Tally switches{"undrained switches"};
    Tally others{"stream nodes and planners"};
    for (const auto& [incarnation, answer] : self_.answers()) {
      const bool is_switch = answer.node.role == protocol::Role::kSwitch;
      if (is_switch && !std::ranges::binary_search(witnesses, answer.node.index)) continue;
      Tally& tally = is_switch ? switches : others;
      ++tally.asked;
      tally.agreeing += std::abs(self_.LeadOf(answer)) <= timekeeping::kTolerance;
    }
    if (deletes && switches.asked < witnesses.size())
      switches.advice = ". Name any that are gone for good with --without";
    if (deletes) switches.asked = witnesses.size();
    if (switches.asked > 0) NP_RETURN_IF_ERROR(switches.Check());
    return deletes || switches.asked == 0 ? others.Check() : absl::OkStatus();
  }

  // They cannot be drained instead, as no change is taken while the time is not known.
  absl::Status LeaveOutGone(const Topology& topology, std::vector<uint32_t>& witnesses) {
    for (const std::string& name : gone_) {
      if (!plan::FindSwitch(topology, name)) return BadInput("there is no switch named '{}'", name);
      for (const auto& [incarnation, answer] : self_.answers()) {
        if (answer.node.role == protocol::Role::kSwitch && answer.vitals.name == name)
          return BadInput("switch {} answers, so it cannot be left out", name);
      }
      std::erase_if(witnesses, [&](uint32_t id) { return topology.switches[id].name == name; });
    }
    return absl::OkStatus();
  }

  absl::StatusOr<Window> CountWindowsAhead(const planner::Dated& dated) {
    NP_ASSIGN_OR_RETURN(const auto passed, Await<timekeeping::TimePassed>([&](auto done) {
                          timekeeping::ReadTimePassed(self_.store(), Length(), done);
                        }));
    // A cluster may be waiting for the start that its file gives.
    const bool waits = dated.latest_result < 0 && self_.cluster().start > net::WallNow();
    return std::max(waits ? 0 : dated.WindowsAhead(Present()),
                    WindowOf(passed.time, Length()) - Present());
  }

  absl::Status Order(int repeats) {
    for (; repeats > 0; --repeats) {
      self_.SendToAll(protocol::SetTime{loop_.Now()});
      NP_RETURN_IF_ERROR(loop_.Sleep(kOrderGap));
    }
    return absl::OkStatus();
  }

  // No result comes until the store is repaired, so a planner that is down must not prevent that.
  absl::Status ReopenArchivedAlerts(Window present) {
    absl::Status reopened;
    const absl::Status fetched = FetchSegmentsFrom(
        self_.cluster(), present,
        [&](const archive::Segment& segment, const archive::Windows& valid) {
          return reopened = planner::ReopenArchivedAlerts(InStore(), segment, hull(valid), present);
        });
    if (fetched.ok()) return absl::OkStatus();
    if (!reopened.ok() || !absl::IsUnavailable(fetched)) return Unfinished(fetched);
    return Print(
        fmt::format("Alerts that ended under the wrong time may not be opened again: {}.\n",
                    std::string(fetched.message())));
  }

  static absl::Status Unfinished(const absl::Status& why) {
    return absl::UnavailableError(
        fmt::format("the repair is unfinished, so run it again: {}", std::string(why.message())));
  }

  absl::Status RewindStore(Window present) {
    NP_RETURN_IF_ERROR(ReopenArchivedAlerts(present));
    for (int failures = 0;;) {
      const absl::StatusOr<bool> done = TakeStep(present);
      if (done.ok() && *done) return absl::OkStatus();
      if (done.ok() || ++failures < kMostRewindFailures) continue;
      return Unfinished(done.status());
    }
  }

  // Whether it was the last.
  absl::StatusOr<bool> TakeStep(Window present) {
    NP_ASSIGN_OR_RETURN(const planner::Dated dated, ReadDated(present));
    NP_ASSIGN_OR_RETURN(const control::Snapshot latest, LoadLatest(dated));
    NP_ASSIGN_OR_RETURN(auto step, planner::Rewind(dated, latest, present, loop_.Random()));
    if (step.is_last) {
      std::vector<store::Operation>& writes = step.writes.commit.then;
      writes.push_back(timekeeping::StoredTime{loop_.Now(), loop_.Now()}.Put());
      writes.push_back(store::Put(store::kEpochKey, etcd::NewEpoch()));
      const deploy::ClusterFile& file = self_.cluster();
      if (start_.first_window > present && file.speed == 1 && file.timeline.stretches.empty()) {
        writes.push_back(node::PutStart(node::StartAt(file, present * Length())));
      }
    }
    NP_ASSIGN_OR_RETURN(const auto written, Await<store::TxnResult>([&](auto done) {
                          store::Publish(self_.store(), std::move(step.writes), done);
                        }));
    if (!written.succeeded) return absl::AbortedError("a node still works by the old time");
    return step.is_last;
  }

  node::Participant& self_;
  runtime::EventLoop& loop_;
  const node::StartRecord start_;
  const std::vector<std::string> gone_;  // Switches, as the operator says.
};

absl::Status SetTime(const SetTimeOptions& options) {
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, options.cluster.Read());
  if (cluster.speed == 0) return BadInput("an unpaced replay has no clock to set");
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  if (!self->FollowPlans(kStorePatience, deploy::ClusterFile::Moves::kPast).ok()) {
    return absl::UnavailableError("the store does not answer: see `needlepoint status`");
  }
  NP_ASSIGN_OR_RETURN(const auto start, node::ReadStart(self->loop(), self->store()));
  if (!start) return absl::FailedPreconditionError("the cluster has not started");
  return TimeSetter(*self, *start, options.without).Run(options.discard);
}

}  // namespace

void AddSetTimeCommand(CLI::App& program) {
  const auto options = std::make_shared<SetTimeOptions>();
  CLI::App& command = AddCommand(
      program, "set-time", "Tell a cluster that its hosts' clocks are right, after they were set",
      "needlepoint set-time\nneedlepoint set-time --discard --cluster cluster.toml",
      [options] { return SetTime(*options); });
  AddClusterOptions(command, options->cluster);
  command.add_flag("--discard", options->discard,
                   "Delete the results and alert events that are dated in the future");
  command
      .add_option("--without", options->without, "Switches that are gone, and so need not agree")
      ->type_name("SWITCH")
      ->needs("--discard");
}

}  // namespace needlepoint::cli
