#include "reference/evaluator.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include "packet/timeline.h"
#include "query/compile.h"
#include "query/rates.h"
#include "query/windows.h"
#include "reference/graph.h"
#include "reference/packet_scan.h"

namespace needlepoint::reference {
namespace {

// Up to this many switches keep their sources open between windows; each may hold a file.
constexpr size_t kMaxOpenSwitches = 256;
constexpr size_t kMinRowsPerThread = 16'384;
constexpr size_t kBatchesPerMemoryCheck = 64;
constexpr size_t kLeastPairBytes = 1'000'000'000;  // Groups can make do with none; pairs cannot.

bool IsBehindShutGate(const Node& table) {
  const Node& input = *table.inputs[0];
  return input.IsGate() && PassNothing(input.GateKeyFilters());
}

// Builds one thread's operators between a pass's source and its targets.
class Wiring {
 public:
  Wiring(const Graph::Pass& pass, Operator& source, PairLimit& pairs)
      : pairs_(pairs), built_{{pass.source.get(), &source}} {}

  void Connect(const Node& target) {
    Operator& input = Build(*target.inputs[0]);
    if (auto writer = target.table->NewWriter(input.scope())) input.AddConsumer(std::move(writer));
  }

 private:
  Operator& Build(const Node& node) {
    if (const auto found = built_.find(&node); found != built_.end()) return *found->second;
    const query::Step& step = *node.step;
    Operator& input = InputOf(node);
    auto* packets = dynamic_cast<MaskedPackets*>(&input);
    if (packets != nullptr && step.kind == query::StepKind::kFilter) {
      if (auto condition = AsHeaderCondition(step.condition)) {
        return *(built_[&node] = &packets->AddFilter(*std::move(condition)));
      }
    }
    std::unique_ptr<Operator> made;
    if (node.IsGate()) {
      made = MakeGate(node.gate_keys, node.GateKeyFilters(), input.scope());
    } else if (node.renames) {
      made = MakeRenaming(node.inputs[0]->step->columns, step.columns, input.scope());
    } else if (step.kind == query::StepKind::kFilter) {
      made = MakeFilter(step, input.scope());
    } else if (step.kind == query::StepKind::kMap) {
      made = MakeMap(step, input.scope());
    } else if (step.kind == query::StepKind::kLookup) {
      made = MakeLookup(step, input.scope());
    } else if (step.kind == query::StepKind::kReduce) {
      made = MakeReduceByPart(step, input.scope(), *node.codec);
    } else {
      made =
          MakeJoin(step, input.scope(), dynamic_cast<JoinIndex&>(*node.inputs[1]->table), pairs_);
    }
    Operator& result = *(built_[&node] = made.get());
    input.AddConsumer(std::move(made));
    return result;
  }

  Operator& InputOf(const Node& node) {
    Operator& input = Build(*node.inputs[0]);
    auto* packets = dynamic_cast<PacketScan*>(&input);
    const bool filters_packets = packets != nullptr && node.step->kind == query::StepKind::kFilter;
    return filters_packets ? packets->ScanFor(node.step->condition) : input;
  }

  PairLimit& pairs_;
  std::map<const Node*, Operator*> built_;
};

// A pass's operators, for each thread that gets any rows.
template <typename Scan, typename Shape>
class ThreadScans {
 public:
  ThreadScans(const Graph::Pass& pass, const Shape& shape, size_t threads, size_t pair_bytes)
      : pass_(pass),
        shape_(shape),
        pairs_(std::max(pair_bytes, kLeastPairBytes)),
        scans_(threads) {}

  absl::Status status() const { return pairs_.status(); }

  Scan& operator[](size_t thread) {
    if (scans_[thread] == nullptr) {
      scans_[thread] = std::make_unique<Scan>(shape_);
      Wiring wiring(pass_, *scans_[thread], pairs_);
      for (const NodePtr& target : pass_.targets) wiring.Connect(*target);
    }
    return *scans_[thread];
  }

  absl::Status Flush() {
    std::erase(scans_, nullptr);
    return ParallelFor(scans_.size(), scans_.size(), [&](size_t i, size_t /*thread*/) {
      scans_[i]->Flush();
      return status();
    });
  }

 private:
  const Graph::Pass& pass_;
  const Shape& shape_;
  PairLimit pairs_;
  std::vector<std::unique_ptr<Scan>> scans_;
};

// Keeps the groups that a pass fills within a limit, by postponing parts of the largest.
class MemoryGuard {
 public:
  MemoryGuard(const Graph::Pass& pass, size_t limit) : limit_(limit) {
    for (const NodePtr& target : pass.targets) {
      if (Groups* groups = target->groups()) tables_.push_back(groups);
    }
  }

  void Check() {
    const std::lock_guard lock(mutex_);
    while (true) {
      size_t bytes = 0;
      Groups* largest = nullptr;
      for (Groups* table : tables_) {
        bytes += table->bytes();
        if (table->CanPostpone() && table->bytes() > (largest ? largest->bytes() : 0))
          largest = table;
      }
      if (bytes <= limit_ || largest == nullptr) return;
      largest->Postpone();
    }
  }

 private:
  const size_t limit_;
  std::mutex mutex_;
  std::vector<Groups*> tables_;
};

std::vector<const query::Step*> EarlierSteps(const query::Query& query) {
  std::vector<const query::Step*> steps;
  for (const query::Step& step : query.steps) {
    if (step.kind == query::StepKind::kEarlier) steps.push_back(&step);
  }
  return steps;
}

// An edited table may have other columns than it had. Those that the result lacks are absent.
std::vector<query::Row> RowsWithColumns(const std::vector<query::Column>& columns,
                                        query::Result result) {
  std::vector<query::Row> rows(result.rows.size(), query::Row(columns.size()));
  for (size_t to = 0; to < columns.size(); ++to) {
    const auto from = std::ranges::find(result.columns, columns[to].name, &query::Column::name);
    if (from == result.columns.end() || from->type != columns[to].type) continue;
    for (size_t row = 0; row < rows.size(); ++row)
      rows[row][to] = std::move(result.rows[row][from - result.columns.begin()]);
  }
  return rows;
}

// For queries of one period. Its windows are theirs, and are numbered without gaps.
class Evaluator {
 public:
  Evaluator(const Traffic& traffic, const std::vector<Assignment>& assignments,
            const EvaluationOptions& options, Period period)
      : traffic_(traffic),
        period_(period),
        assignments_(assignments),
        options_(options),
        graph_(options.sieve,
               WindowOf(traffic.timeline.AtOrAfter(kAllWindows.first), period.windows),
               std::bind_front(&Evaluator::EarlierRows, this)),
        lanes_(traffic.topology.switches.size()) {}

  absl::Status Run(const std::function<absl::Status(query::Result)>& deliver) {
    int lookback = 0;
    for (const Assignment& each : assignments_) {
      lookback = std::max(lookback, query::Lookback(each.query));
      NP_RETURN_IF_ERROR(KeepRows(each));
    }
    Window unplanned = FirstToEndFrom(options_.windows.first);
    for (Window window = unplanned; window != kNever; window = NextWindow(window + 1)) {
      // Later windows are planned early, so that this one's pass also serves their `previous`.
      for (; unplanned <= window + lookback; unplanned = NextWindow(unplanned + 1)) Plan(unplanned);
      NP_RETURN_IF_ERROR(FillTables(window));
      for (const Output& output : outputs_[window]) {
        NP_RETURN_IF_ERROR(deliver(MakeResult(output, window)));
      }
      outputs_.erase(window);
    }
    return absl::OkStatus();
  }

 private:
  struct Output {
    const Assignment* assignment;
    NodePtr node;
  };

  // The cluster's windows that one of its own covers.
  Timeline::Stretch Covered(Window window) const {
    return {window * period_.windows, (window + 1) * period_.windows - 1};
  }

  // Takes one of the cluster's windows.
  Window FirstToEndFrom(Window from) const {
    const Window last = period_.NextIn(traffic_.timeline, from);
    return last != kNever && last <= options_.windows.last ? WindowOf(last, period_.windows)
                                                           : kNever;
  }

  Window NextWindow(Window from) const { return FirstToEndFrom(Covered(from).first); }

  // Evaluates the input of each `earlier` as a query of its own, by the version that ran then.
  absl::Status KeepRows(const Assignment& assignment) {
    const Timeline::Stretch asked = assignment.Within(options_.windows).windows;
    const std::vector<const query::Step*> steps = EarlierSteps(assignment.query);
    if (steps.empty()) return absl::OkStatus();
    const std::vector<Assignment> versions = VersionsOfPast(assignment);
    const Window first = traffic_.timeline.AtOrAfter(asked.first);
    for (size_t i = 0; i < steps.size(); ++i) {
      const query::Step& step = *steps[i];
      const int64_t reach = step.reach.furthest + query::Lookback(assignment.query);
      for (const Assignment& version : versions) {
        Assignment input = version.Within({first - reach * period_.windows, asked.last});
        if (input.windows.first > input.windows.last) continue;
        input.query.steps =
            query::StepsLeadingTo(EarlierSteps(version.query)[i]->inputs[0], version.query.steps);
        EvaluationOptions options = options_;
        options.windows = input.windows;
        const auto keep = [&](query::Result result) {
          const Window window = result.window;
          kept_[&step][window] = RowsWithColumns(step.columns, std::move(result));
          return absl::OkStatus();
        };
        NP_RETURN_IF_ERROR(Evaluator(traffic_, {input}, options, period_).Run(keep));
      }
    }
    return absl::OkStatus();
  }

  // The version from its first window on, and those before it whose past it keeps.
  std::vector<Assignment> VersionsOfPast(const Assignment& assignment) const {
    std::vector<Assignment> versions = {
        {assignment.query, assignment.version, {assignment.Since(), assignment.windows.last}}};
    for (const Assignment* old = assignment.before.get(); old != nullptr; old = old->before.get()) {
      const Window last = period_.FirstOf(versions.back().windows.first) - 1;
      if (old->windows.first > last) continue;  // It gave no result.
      if (!old->Answers(last)) break;
      versions.push_back({query::ForWindow(old->query, traffic_.window_length),
                          old->version,
                          {old->windows.first, last}});
    }
    return versions;
  }

  std::vector<query::Row> EarlierRows(const query::Step& step, Window window) {
    const auto& by_window = kept_[&step];
    const auto end = by_window.upper_bound(Covered(window - step.reach.nearest).last);
    std::vector<query::Row> rows;
    for (auto kept = by_window.lower_bound(Covered(window - step.reach.furthest).last); kept != end;
         ++kept)
      rows.insert(rows.end(), kept->second.begin(), kept->second.end());
    return rows;
  }

  void Plan(Window window) {
    for (const Assignment& each : assignments_) {
      if (each.Answers(Covered(window).last))
        outputs_[window].push_back({&each, graph_.AddOutput(each.query, window)});
    }
  }

  absl::Status FillTables(Window window) {
    for (auto passes = graph_.NextPasses(window); !passes.empty();
         passes = graph_.NextPasses(window)) {
      for (Graph::Pass& pass : passes) {
        NP_RETURN_IF_ERROR(pass.source->table ? ScanTable(pass) : ScanPackets(pass));
        std::vector<NodePtr> sieves = TakeSieves(pass.targets);
        NP_RETURN_IF_ERROR(Conclude(std::move(pass.targets)));
        EndRounds(sieves);
        pass = {};
      }
    }
    return absl::OkStatus();
  }

  static std::vector<NodePtr> TakeSieves(std::vector<NodePtr>& tables) {
    std::vector<NodePtr> sieves;
    std::ranges::copy_if(tables, std::back_inserter(sieves), &Node::sieve);
    std::erase_if(tables, std::mem_fn(&Node::sieve));
    return sieves;
  }

  // If what is left would not fit in one reading, sieves stay unfilled for another round. Each gets
  // memory in proportion to its own part.
  void EndRounds(const std::vector<NodePtr>& sieves) const {
    size_t total = 0;
    for (const NodePtr& node : sieves) {
      node->sieve()->EndRound();
      total += node->sieve()->DistinctBytes();
    }
    for (const NodePtr& node : sieves) {
      const double part =
          static_cast<double>(node->sieve()->DistinctBytes()) / static_cast<double>(total + 1);
      const auto bytes = static_cast<size_t>(part * static_cast<double>(options_.group_bytes));
      if (total < options_.group_bytes || !node->sieve()->StartRound(bytes)) node->inputs.clear();
    }
  }

  // For tables that have been given all their input. Groups are emptied at once into the tables
  // that read them, the largest first, and stay unfilled if they have postponed any part.
  absl::Status Conclude(std::vector<NodePtr> tables) {
    std::ranges::stable_sort(tables, std::greater(), [](const NodePtr& node) {
      return node->groups() != nullptr ? node->groups()->bytes() : 0;
    });
    for (const NodePtr& node : tables) {
      if (Groups* groups = node->groups()) {
        Graph::Pass pass = Graph::PassOver(node);
        NP_RETURN_IF_ERROR(ScanTable(pass));
        if (groups->StartNextPass()) continue;
        NP_RETURN_IF_ERROR(Conclude(std::move(pass.targets)));
      } else if (node->inputs.size() == 2) {
        const Sieve& sieve = *node->inputs[1]->sieve();
        dynamic_cast<RowList&>(*node->table).Append(sieve.SettledOver(node->threshold));
      }
      node->inputs.clear();
    }
    return absl::OkStatus();
  }

  absl::Status ScanTable(const Graph::Pass& pass) const {
    auto& table = dynamic_cast<ScannableTable&>(*pass.source->table);
    const size_t rows = table.size();
    if (rows == 0) return absl::OkStatus();
    const size_t threads = std::min(options_.threads, 1 + rows / kMinRowsPerThread);
    ThreadScans<TableScan, std::vector<query::Column>> scans(pass, pass.source->step->columns,
                                                             threads, options_.group_bytes);
    return ParallelFor(table.parts(), threads, [&](size_t part, size_t thread) {
      scans[thread].Feed(table, part);
      return scans.status();
    });
  }

  absl::Status ScanPackets(Graph::Pass pass) {
    const Window window = pass.source->window;
    std::erase_if(pass.targets, [](const NodePtr& target) { return IsBehindShutGate(*target); });
    if (pass.targets.empty() || !traffic_.timeline.Contains(Covered(window).last))
      return absl::OkStatus();
    if (window <= last_read_) {
      for (Lanes& lanes : lanes_) lanes.clear();
    }
    last_read_ = window;

    ThreadScans<PacketScan, Topology> scans(pass, traffic_.topology, options_.threads,
                                            options_.group_bytes);
    MemoryGuard guard(pass, options_.group_bytes);
    NP_RETURN_IF_ERROR(
        ParallelFor(lanes_.size(), options_.threads, [&](size_t index, size_t thread) {
          size_t batches = 0;
          return ReadSwitch(index, window, [&](const PacketBatch& batch) {
            scans[thread].Feed(batch);
            if (++batches % kBatchesPerMemoryCheck == 0) guard.Check();
          });
        }));
    return scans.Flush();
  }

  absl::Status ReadSwitch(size_t index, Window window,
                          const std::function<void(const PacketBatch&)>& visit) {
    Lanes& lanes = lanes_[index];
    if (lanes.empty()) {
      NP_ASSIGN_OR_RETURN(lanes, traffic_.open(index));
    }
    const Timeline& timeline = traffic_.timeline;
    const auto [first, last] = Covered(window);
    for (Window at = timeline.AtOrAfter(first); at <= last; at = timeline.AtOrAfter(at + 1)) {
      for (const auto& lane : lanes)
        NP_RETURN_IF_ERROR(ReadWindows(*lane, {at, at}, traffic_.window_length, visit));
    }
    if (index >= kMaxOpenSwitches) lanes.clear();
    return absl::OkStatus();
  }

  query::Result MakeResult(const Output& output, Window window) const {
    const query::Query& query = output.assignment->query;
    query::Result result = {.query = query.name,
                            .version = output.assignment->version,
                            .window = Covered(window).last,
                            .start = Covered(window).first * traffic_.window_length,
                            .labels = query.labels,
                            .columns = query.steps.back().columns,
                            .rows = dynamic_cast<const RowList&>(*output.node->table).rows(),
                            .length = query.every};
    std::sort(result.rows.begin(), result.rows.end());
    return result;
  }

  const Traffic& traffic_;
  const Period period_;
  const std::vector<Assignment>& assignments_;
  const EvaluationOptions options_;
  Graph graph_;
  std::map<const query::Step*, std::map<Window, std::vector<query::Row>>> kept_;
  std::map<Window, std::vector<Output>> outputs_;
  std::vector<Lanes> lanes_;  // By switch; empty until opened.
  Window last_read_ = kAllWindows.first;
};

}  // namespace

size_t DefaultGroupBytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 2; }

absl::Status Evaluate(const Traffic& traffic, const std::vector<Assignment>& assignments,
                      const EvaluationOptions& options,
                      const std::function<absl::Status(query::Result)>& deliver) {
  std::map<int64_t, std::vector<Assignment>> by_period;
  for (Assignment one : assignments) {
    NP_RETURN_IF_ERROR(query::CheckWindows(one.query, traffic.window_length));
    one.query = query::ForWindow(std::move(one.query), traffic.window_length);
    by_period[query::PeriodOf(one.query, traffic.window_length).windows].push_back(one);
  }
  std::multimap<Window, query::Result> waiting;  // The long queries'.
  const auto hold = [&](query::Result result) {
    const Window window = result.window;
    waiting.emplace(window, std::move(result));
    return absl::OkStatus();
  };
  for (const auto& [windows, timed] : by_period) {
    if (windows > 1) NP_RETURN_IF_ERROR(Evaluator(traffic, timed, options, {windows}).Run(hold));
  }
  const auto catch_up = [&](Window through) -> absl::Status {
    while (!waiting.empty() && waiting.begin()->first <= through)
      NP_RETURN_IF_ERROR(deliver(std::move(waiting.extract(waiting.begin()).mapped())));
    return absl::OkStatus();
  };
  NP_RETURN_IF_ERROR(
      Evaluator(traffic, by_period[1], options, {}).Run([&](query::Result result) -> absl::Status {
        NP_RETURN_IF_ERROR(catch_up(result.window));
        return deliver(std::move(result));
      }));
  return catch_up(kNever);
}

absl::StatusOr<std::vector<query::Result>> EvaluateAll(const Traffic& traffic,
                                                       const std::vector<query::Query>& queries,
                                                       size_t group_bytes) {
  std::vector<Assignment> assignments;
  assignments.reserve(queries.size());
  for (const query::Query& query : queries) assignments.push_back({query});
  std::vector<query::Result> results;
  NP_RETURN_IF_ERROR(Evaluate(traffic, assignments, {.threads = 1, .group_bytes = group_bytes},
                              [&](query::Result result) {
                                results.push_back(std::move(result));
                                return absl::OkStatus();
                              }));
  return results;
}

}  // namespace needlepoint::reference
