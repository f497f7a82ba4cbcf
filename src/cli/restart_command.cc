#include <deque>
#include <list>

#include "cli/inputs.h"
#include "cli/terminal.h"
#include "node/logged_commands.h"

namespace needlepoint::cli {
namespace {

constexpr Nanos kRestartAnswerTimeout = 15 * kSecond;
constexpr Nanos kRestartProbeGap = 100 * kMillisecond;

struct RestartOptions {
  ClusterChoice cluster;
  std::vector<std::string> names;
  bool all = false;
  bool now = false;
  size_t together = 1;
};

// One switch's restart, as its answers to probes show it. The switch gives up by itself.
class RestartWatch {
 public:
  RestartWatch(node::Participant& self, uint32_t index)
      : self_(self), node_{protocol::Role::kSwitch, index}, request_(self.loop().Random() | 1) {}

  const std::string& name() const { return self_.cluster().switches[node_.index].name; }

  // None while it goes on.
  std::optional<absl::Status> Step(bool hurried) {
    const protocol::Vitals* vitals = nullptr;
    for (const auto& [incarnation, answer] : self_.answers()) {
      if (answer.node != node_ || answer.vitals.name != name() || answer.received <= heard_)
        continue;
      heard_ = answer.received;
      vitals = &answer.vitals;
    }
    if (net::SteadyNow() - heard_ > kRestartAnswerTimeout)
      return absl::UnavailableError("it does not answer");
    if (vitals != nullptr) {
      if (!old_) old_ = vitals->incarnation;
      if (vitals->incarnation != old_) {
        return vitals->took_over ? absl::OkStatus()
                                 : absl::UnavailableError(
                                       "it ended and was started again, so it "
                                       "has missed packets; its log says why");
      }
      if (vitals->restart != request_) {
        self_.loop().Send(node_, protocol::Restart{request_, vitals->incarnation, hurried});
      } else if (!vitals->restart_problem.empty()) {
        return absl::UnavailableError("its old process goes on, as " + vitals->restart_problem);
      }
    }
    self_.loop().Send(node_, protocol::Probe{});
    return std::nullopt;
  }

 private:
  node::Participant& self_;
  const protocol::NodeId node_;
  const uint64_t request_;
  Nanos heard_ = net::SteadyNow();
  std::optional<uint64_t> old_;  // The incarnation that is to go.
};

absl::StatusOr<std::deque<uint32_t>> ChooseSwitches(const deploy::ClusterFile& cluster,
                                                    const RestartOptions& options) {
  std::deque<uint32_t> members;
  for (uint32_t index = 0; index < cluster.switches.size(); ++index) {
    if (!cluster.removed.contains({protocol::Role::kSwitch, index})) members.push_back(index);
  }
  if (options.all) return members;
  std::deque<uint32_t> chosen;
  for (const std::string& name : options.names) {
    const auto found = std::ranges::find(
        members, name, [&](uint32_t index) { return cluster.switches[index].name; });
    if (found == members.end()) return BadInput("the cluster has no switch {}", name);
    if (std::ranges::count(chosen, *found) == 0) chosen.push_back(*found);
  }
  return chosen;
}

// After a failure it begins no other, as that would probably fail in the same way.
absl::Status RestartInTurn(node::Participant& self, std::deque<uint32_t> waiting,
                           const RestartOptions& options) {
  ProgressLine progress;
  std::list<RestartWatch> going;
  absl::Status status;
  while (!going.empty() || (status.ok() && !waiting.empty())) {
    for (; status.ok() && !waiting.empty() && going.size() < options.together;
         waiting.pop_front()) {
      const std::string& name = self.cluster().switches[waiting.front()].name;
      status = node::LogCommand(self, {.subject = "switch", .name = name, .action = "restarted"});
      if (!status.ok()) break;
      going.emplace_back(self, waiting.front());
    }
    going.remove_if([&](RestartWatch& watch) {
      const std::optional<absl::Status> end = watch.Step(options.now);
      if (!end) return false;
      progress.Clear();
      status.Update(Print(fmt::format("switch {}: {}\n", watch.name(),
                                      end->ok() ? "restarted" : std::string(end->message()))));
      if (!end->ok()) status.Update(absl::UnavailableError("stopped at switch " + watch.name()));
      return true;
    });
    if (!going.empty()) progress.Show("Waiting until each query has begun a new window; see --now");
    NP_RETURN_IF_ERROR(self.loop().Sleep(kRestartProbeGap));
  }
  for (const uint32_t index : waiting)
    status.Update(
        Print(fmt::format("switch {}: not tried\n", self.cluster().switches[index].name)));
  return status;
}

absl::Status Restart(const RestartOptions& options) {
  if (options.all != options.names.empty()) return BadInput("give either switches' names or --all");
  NP_ASSIGN_OR_RETURN(deploy::ClusterFile file, options.cluster.Read());
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(std::move(file)));
  if (const absl::Status read = self->FollowPlans(kRestartAnswerTimeout); !read.ok()) {
    return absl::UnavailableError(fmt::format("cannot read the store, so nothing was restarted: {}",
                                              std::string(read.message())));
  }
  NP_ASSIGN_OR_RETURN(auto chosen, ChooseSwitches(self->cluster(), options));
  return RestartInTurn(*self, std::move(chosen), options);
}

}  // namespace

void AddRestartCommand(CLI::App& node) {
  const auto options = std::make_shared<RestartOptions>();
  CLI::App& command =
      AddCommand(node, "restart", "Replace switches' processes in turn, without missing a packet",
                 "needlepoint node restart ams-3\n"
                 "needlepoint node restart --all --together 10 --cluster site/cluster.toml",
                 [options] { return Restart(*options); });
  command.add_option("names", options->names, "The switches")->type_name("NAME");
  command.add_flag("--all", options->all, "Every switch of the cluster");
  command.add_flag("--now", options->now,
                   "Do not wait for queries with `every`, whose open windows then miss the switch");
  command.add_option("--together", options->together, "How many at a time; 1 by default")
      ->type_name("N")
      ->check(CLI::Range(1, 16'384).description(""));
  AddClusterOptions(command, options->cluster);
}

}  // namespace needlepoint::cli
