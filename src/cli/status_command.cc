#include <absl/strings/str_join.h>

#include "allocate/budget.h"
#include "api/health.h"
#include "api/result_board.h"
#include "cli/inputs.h"
#include "cli/result_text.h"
#include "cli/terminal.h"
#include "cli/text_table.h"
#include "deploy/supervisor.h"
#include "deploy/zones.h"
#include "etcd/etcd_store.h"
#include "node/fixed_settings.h"
#include "node/participant.h"
#include "packet/timeline.h"
#include "store/keys.h"
#include "store/plan_log.h"
#include "store/result_log.h"

namespace needlepoint::cli {
namespace {

using nlohmann::ordered_json;
using Stage = node::Participant::Stage;

constexpr Nanos kProbeTimeout = 600 * kMillisecond;
constexpr Nanos kRemoteProbeTimeout = 2 * kSecond;
constexpr Nanos kStoreProbeTimeout = 4 * kSecond;
constexpr int64_t kSampledResults = 4;

struct StatusOptions {
  ClusterChoice cluster;
  bool json = false;
};

ordered_json DescribeProcess(node::Participant& self, const deploy::StateFolder& folder,
                             const deploy::NodeName& node,
                             const std::vector<etcd::MemberHealth>& members) {
  std::optional<int64_t> pid = folder.Worker(node);
  std::string state = pid ? "unresponsive" : "down";
  if (node.role == deploy::kEtcdRole && members[node.index] != etcd::MemberHealth::kDown) {
    state = etcd::HealthName(members[node.index]);
  }
  for (const auto& [incarnation, answer] : self.answers()) {
    if (RoleName(answer.node.role) != node.role || answer.node.index != node.index) continue;
    pid = answer.vitals.pid;
    state = answer.vitals.stage == Stage::kRunning ? "up" : "starting";
  }
  ordered_json process = {{"role", node.role},
                          {"id", node.id},
                          {"pid", pid ? ordered_json(*pid) : ordered_json()},
                          {"address", node.address.ToString()},
                          {"state", state}};
  if (node.role == RoleName(protocol::Role::kPlanner)) {
    process["api"] = self.cluster().planners[node.index].api.ToString();
  }
  return process;
}

// A local process that is known to run may only lack CPU time, so it gets as long as a remote one.
absl::Status ProbeNodes(node::Participant& self, const deploy::StateFolder& folder, Nanos timeout) {
  const auto is_awaited = [&](const deploy::NodeName& node) {
    return node.role != deploy::kEtcdRole &&
           DescribeProcess(self, folder, node, {})["state"] == "unresponsive";
  };
  const Nanos give_up = net::SteadyNow() + kRemoteProbeTimeout;
  do {
    NP_RETURN_IF_ERROR(self.AwaitStage(Stage::kLoading, timeout).status());
    timeout = std::min(timeout, give_up - net::SteadyNow());
  } while (timeout > 0 && std::ranges::any_of(deploy::ListNodes(self.cluster()), is_awaited));
  return absl::OkStatus();
}

absl::StatusOr<store::TxnResult> Run(node::Participant& self, const store::Txn& txn) {
  return self.loop().Await<absl::StatusOr<store::TxnResult>>(
      [&](auto done) { self.store().Run(txn, done); });
}

// What the store says of the results. With no clock, or before the start, it has no window.
struct Progress {
  std::optional<Window> window;
  std::optional<Window> due;
  store::Catalog catalog;
  std::map<std::string, Window> latest_results;
  Window floor = 0;  // Results before it are deleted, and so are their cursors.
  std::vector<std::string> missing_switches;
  Nanos alert_lag = 0;
  int64_t reserved = 0;  // Tuples a window. Read only if there are zones.
};

// A switch that misses a window is named by nearly all of its results, so a few tell.
absl::Status ReadLatestResults(node::Participant& self, const runtime::Cluster& cluster,
                               const store::Cursors& cursors, Progress& progress) {
  Window latest = 0;
  for (const auto& [name, cursor] : cursors.by_query) latest = std::max(latest, cursor.last);
  const store::Txn txn{.then = {{.range = store::kResults.From(latest), .limit = kSampledResults},
                                delivery::kEventLog.settled.Read()}};
  NP_ASSIGN_OR_RETURN(const store::TxnResult read, Run(self, txn));
  api::ResultBoard board;
  for (const store::Entry& entry : read.entries[0]) {
    NP_ASSIGN_OR_RETURN(delivery::Record record, delivery::kResultLog.Decode(entry));
    auto digest =
        api::ResultBoard::Read(std::make_shared<const delivery::Record>(std::move(record)));
    if (digest) board.NoteEarlier(*std::move(digest), cluster.config.window_length);
  }
  if (latest >= progress.due) progress.missing_switches = board.MissingSwitches();
  progress.alert_lag = api::AlertLag(cluster, progress.catalog, cursors.settled,
                                     delivery::DecodeSettled(read.entries[1]));
  return absl::OkStatus();
}

absl::StatusOr<store::Catalog> ReadCatalog(node::Participant& self, const store::Entry& entry) {
  NP_ASSIGN_OR_RETURN(const store::PlanHead head, store::ParsePlanHead(entry));
  return self.loop().Await<absl::StatusOr<store::Catalog>>(
      [&](auto done) { store::LoadCatalog(self.store(), head, done); });
}

absl::Status ReadReservations(node::Participant& self, const store::Entry& entry,
                              Progress& progress) {
  NP_ASSIGN_OR_RETURN(const store::PlanHead head, store::ParsePlanHead(entry));
  if (self.cluster().zones.empty() || head.layout != store::PlanLayout()) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(const store::StoredPlan stored,
                      self.loop().Await<absl::StatusOr<store::StoredPlan>>([&](auto done) {
                        store::LoadPlan(self.store(), self.loop(), head, store::PlanParts::kWhole,
                                        done);
                      }));
  allocate::Ledger ledger(0, 0);
  for (const plan::PlannedQuery& query : stored.plan->queries)
    ledger.Hold(query.name, query.reservation);
  progress.reserved = -ledger.left();
  return absl::OkStatus();
}

absl::Status ReadProgress(node::Participant& self, Progress& progress) {
  const deploy::ClusterFile& cluster = self.cluster();
  runtime::EventLoop& loop = self.loop();
  loop.AfterWall(kStoreProbeTimeout,
                 [&loop] { loop.Stop(absl::DeadlineExceededError("no answer")); });
  NP_ASSIGN_OR_RETURN(const auto start, node::ReadStart(loop, self.store()));
  if (start) NP_RETURN_IF_ERROR(node::CheckFixedSettings(loop, self.store(), cluster, *start));
  if (!start || cluster.speed == 0) return absl::OkStatus();
  progress.window = start->CurrentWindow(cluster);
  store::Txn txn{.then = store::CursorReads()};
  txn.then.push_back(store::GetLast(store::PlanHeads()));
  store::Cursors cursors;
  // A change can replace the plan as it is read.
  for (absl::Status read = absl::NotFoundError(""); absl::IsNotFound(read);) {
    NP_ASSIGN_OR_RETURN(const store::TxnResult result, Run(self, txn));
    if (result.entries.back().empty()) return absl::OkStatus();
    NP_ASSIGN_OR_RETURN(cursors, store::DecodeCursors(result));
    for (const auto& [name, cursor] : cursors.by_query) progress.latest_results[name] = cursor.last;
    absl::StatusOr<store::Catalog> catalog = ReadCatalog(self, result.entries.back()[0]);
    read = catalog.ok() ? ReadReservations(self, result.entries.back()[0], progress)
                        : catalog.status();
    if (!absl::IsNotFound(read)) NP_RETURN_IF_ERROR(read);
    if (read.ok()) progress.catalog = *std::move(catalog);
  }
  const runtime::Cluster running{.config = cluster.config, .timeline = start->TimelineOf(cluster)};
  progress.floor = cursors.floor;
  progress.due = api::DueWindow(running, *progress.window);
  return ReadLatestResults(self, running, cursors, progress);
}

api::Health Judge(const ordered_json& processes, const Progress& progress) {
  std::vector<api::NodeHealth> nodes;
  for (const ordered_json& process : processes) {
    nodes.push_back({process["role"], process["id"], process["address"], process["state"]});
    api::NodeHealth& node = nodes.back();
    const bool counts = std::ranges::count(progress.missing_switches, node.id) == 0;
    if (node.role == "switch" && node.state == "up" && !counts) node.state = "missing";
  }
  return api::JudgeHealth(nodes, progress.catalog, progress.latest_results, progress.due,
                          progress.alert_lag, progress.floor);
}

std::vector<deploy::ZoneLoss> JudgeZonesNow(const deploy::ClusterFile& cluster,
                                            const ordered_json& processes,
                                            const Progress& progress) {
  std::set<std::pair<std::string, std::string>> up;
  for (const ordered_json& process : processes) {
    if (process["state"] == "up")
      up.emplace(process["role"].get<std::string>(), process["id"].get<std::string>());
  }
  return JudgeZones(cluster, progress.catalog.members.value_or(cluster.MakeMembers()),
                    progress.reserved, [&](const deploy::NodeName& node) {
                      return up.contains({node.role, node.id});
                    });
}

std::set<std::string> DrainedNow(const Progress& progress) {
  std::set<std::string> names;
  for (const plan::Drain& drain : progress.catalog.drains) {
    if (drain.first <= progress.window && progress.window <= drain.last) names.insert(drain.name);
  }
  return names;
}

std::string Describe(const ordered_json& status, const std::vector<deploy::ZoneLoss>& losses) {
  std::vector<std::vector<std::string>> rows = {{"ROLE", "ID", "PID", "ADDRESS", "STATE", "API"}};
  for (const ordered_json& process : status["processes"]) {
    std::ranges::transform(process, std::back_inserter(rows.emplace_back()), Plain);
  }
  std::string notes = fmt::format("\nProtocol level {}\n", Plain(status["protocol_level"]));
  if (const std::vector<std::string> drained = status["drained"]; !drained.empty())
    notes +=
        Printable("Drained, and so left out of results: " + absl::StrJoin(drained, ", ")) + '\n';
  for (const deploy::ZoneLoss& loss : losses) notes += loss.ToString() + '\n';
  return fmt::format("Window {}\n\n{}{}", Plain(status["window"]), FormatTable(rows), notes);
}

absl::Status Status(const StatusOptions& options) {
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, options.cluster.Read());
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(cluster));
  const Nanos timeout = cluster.credentials.empty() ? kProbeTimeout : kRemoteProbeTimeout;
  // Without the store, the file's nodes are shown.
  self->FollowPlans(timeout, deploy::ClusterFile::Moves::kPast).IgnoreError();
  NP_RETURN_IF_ERROR(ProbeNodes(*self, {options.cluster.dir}, timeout));
  const std::vector<etcd::MemberHealth> members = cluster.memory_store
                                                      ? std::vector<etcd::MemberHealth>()
                                                      : self->store_admin().PatientHealth();
  ordered_json processes = ordered_json::array();
  bool store_serves = cluster.memory_store;
  for (const deploy::NodeName& node : deploy::ListNodes(self->cluster())) {
    processes.push_back(DescribeProcess(*self, {options.cluster.dir}, node, members));
    store_serves |= node.role == deploy::kEtcdRole && processes.back()["state"] == "up";
  }
  Progress progress;
  const absl::Status read = store_serves ? ReadProgress(*self, progress) : absl::OkStatus();
  api::Health health = Judge(processes, progress);
  for (const auto& [incarnation, answer] : self->answers()) {
    if (answer.node.role == protocol::Role::kSwitch || answer.vitals.time_problem.empty()) continue;
    health.problems.insert(health.problems.begin(), answer.vitals.time_problem);
    break;
  }
  for (const auto& [incarnation, answer] : self->answers()) {
    for (const std::string& problem : answer.vitals.problems) {
      if (problem.starts_with(node::kWarningMark)) {
        fmt::print(stderr, "{}\n", Printable(problem));
      } else if (std::ranges::count(health.problems, problem) == 0) {
        health.problems.push_back(problem);
      }
    }
  }
  for (size_t member = 0; member < members.size(); ++member) {
    if (members[member] != etcd::MemberHealth::kUp) continue;
    const std::vector<std::string> keys = self->store_admin().DamagedAt(member);
    if (keys.empty()) continue;
    health.problems.push_back(fmt::format(
        "The copy of the store on etcd {} is damaged at {}. Its guard's log says what it does.",
        member, Printable(absl::StrJoin(keys, ", "))));
  }
  if (!read.ok()) {
    health.problems.push_back("Cannot read the store: " + std::string(read.message()) + '.');
  }
  if (const absl::Status known =
          node::CheckLevel(progress.catalog.members.value_or(plan::Members{}));
      !known.ok()) {
    health.problems.insert(health.problems.begin(), fmt::format("This program is too old, as {}.",
                                                                std::string(known.message())));
  }
  const auto losses = JudgeZonesNow(self->cluster(), processes, progress);
  for (const deploy::ZoneLoss& loss : losses) {
    if (cluster.config.spare_zone && !loss.harms.empty())
      health.problems.push_back(loss.ToString());
  }
  ordered_json status = {
      {"window", progress.window ? ordered_json(*progress.window) : ordered_json()},
      {"protocol_level",
       progress.catalog.members ? ordered_json(progress.catalog.members->level) : ordered_json()},
      {"processes", processes},
      {"drained", DrainedNow(progress)},
      {"results_stopped", health.results_stopped},
      {"problems", health.problems}};
  for (const auto& [zone, harms] : losses)
    status["zones"].push_back(
        {{"name", zone}, {"survives_loss", harms.empty()}, {"why_not", harms}});
  NP_RETURN_IF_ERROR(Print(options.json ? status.dump() + "\n" : Describe(status, losses)));
  if (health.problems.empty()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrJoin(health.problems, "\n"));
}

// The store may be replaced while it is read.
absl::Status StatusOfOneStore(const StatusOptions& options) {
  while (true) {
    absl::Status shown = Status(options);
    if (!etcd::IsRestoredStore(shown)) return shown;
  }
}

}  // namespace

void AddStatusCommand(CLI::App& program) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      AddCommand(program, "status", "Show a cluster's processes; exits with 1 if any need repair",
                 "needlepoint status\nneedlepoint status --cluster cluster.toml --json",
                 [options] { return StatusOfOneStore(*options); });
  AddClusterOptions(command, options->cluster);
  command.add_flag("--json", options->json, "Print one JSON object");
}

}  // namespace needlepoint::cli
