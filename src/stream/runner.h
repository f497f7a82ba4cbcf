// The results that this node is making, and the parts that it runs: begins them, and has the
// scheduler grant their rounds.
#pragma once

#include <map>
#include <set>
#include <string>

#include "stream/blank_results.h"
#include "stream/committer.h"
#include "stream/coordinator.h"
#include "stream/fault_log.h"
#include "stream/part_runner.h"
#include "stream/priorities.h"

namespace needlepoint::stream {

class Runner {
 public:
  Runner(const Context& context, RunFactory make_run, PendingResults& results, Puller& puller,
         Peers& peers, Committer& committer, FaultLog& log);

  // Begins the results that this node should make for windows up to `closed`.
  void Begin(Window closed, bool able);

  // Ends what is over, and grants rounds to the rest. Peers' parts are declined unless `can_help`.
  void Advance(Window closed, bool can_help);

  void Receive(uint32_t node, protocol::PartReport report);
  PartRunner& parts() { return parts_; }

  void AbandonAll();
  void ForgivePeers() { placer_.ForgetFailures(); }

  std::set<Window> Windows() const;
  bool InvolvesPeers() const;

 private:
  struct Slot {
    std::unique_ptr<Coordinator> coordinator;
    std::optional<Finished> finished;  // While it waits for the result's other run.
    bool ended = false;
  };
  // A result has one slot, or two if it runs beside its fallback.
  struct SlotKey {
    Window window = 0;
    std::string query;
    bool fallback = false;
    auto operator<=>(const SlotKey&) const = default;
  };

  bool IsDropped(const Pending& pending);
  void BeginFor(const QueryState& state, Window closed);
  Window FirstBegunAfter(const Pending& pending) const;
  void CommitBlank(const Pending& pending, Window closed);
  void Inherit(const QueryState& state, const Pending& pending);
  void Open(const Pending& pending);
  void Conclude(const SlotKey& key, Finished finished);
  void Commit(Finished finished);
  void Grant(Window closed);
  Claim ClaimOfNextWindow(Window closed) const;

  const Context& context_;
  const RunFactory make_run_;
  PendingResults& results_;
  Puller& puller_;
  Committer& committer_;
  FaultLog& log_;
  Standby standby_;
  BlankResults blank_results_;
  Partitions partitions_;
  Partitions fallback_partitions_;
  Priorities priorities_;
  Placer placer_;
  WorkQueue queue_;
  Keeper keeper_;
  PartRunner parts_;
  Coordinator::Directory directory_;
  std::map<SlotKey, Slot> slots_;
  std::vector<Claim> looming_;  // Of results that the node may be about to take over.
  Window last_to_run_ = 0;
  int late_runs_ = 0;               // Slots of windows whose results are late.
  int blanks_ = 0;                  // Made in this call of Begin.
  std::optional<Window> short_in_;  // When a run that is not late last lacked tuples here.
};

}  // namespace needlepoint::stream
