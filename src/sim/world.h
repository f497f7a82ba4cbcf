// The real roles on virtual time, with a network and a store that can fail.
#pragma once

#include <map>
#include <memory>

#include "sim/remote_store.h"
#include "sim/roles.h"
#include "sim/workload.h"

namespace needlepoint::sim {

// Changes a message on its way, to plant a bug.
using Tamper = std::function<void(const History& so_far, Nanos now, protocol::Message& message)>;

class World {
 public:
  struct Surroundings {
    std::unique_ptr<runtime::VirtualEnvironment> environment;
    std::unique_ptr<RemoteStore> store;
  };
  struct Process : Surroundings, Roles {
    std::vector<std::shared_ptr<void>> connections;  // Of clients. They die before the node.
  };

  // Publishes the first plan and starts every node.
  World(const Workload& workload, Dice dice, Tamper tamper);

  runtime::VirtualTime& time() { return time_; }
  Conditions& conditions() { return conditions_; }
  History& history() { return history_; }
  store::MemoryDatabase& database() { return database_; }

  const Workload& workload() const { return workload_; }
  std::vector<NodeId> Nodes(Role role) const { return NodesOf(workload_.cluster, role); }

  Process* Find(NodeId node) { return hosts_.at(node).process.get(); }  // Null if it is down.
  void Kill(NodeId node) { hosts_.at(node).process.reset(); }
  void Boot(NodeId node);  // Unless it is up.
  void SetClockError(NodeId node, Nanos error);
  void ReplaceDiskAtNextBoot(NodeId planner) { hosts_.at(planner).disk.reset(); }

 private:
  struct Host {
    std::unique_ptr<Process> process;
    Nanos clock_error = 0;
    std::shared_ptr<archive::Disk> disk;
  };

  std::shared_ptr<allocate::Planner> MakePlanner() const;
  void StartRole(NodeId id, Process& process) const;
  void PublishFirstPlan();
  void RestoreStore();
  void NotePut(const store::Entry& put);
  void NoteReservations();
  void Send(NodeId from, NodeId to, protocol::Message message);
  void Carry(NodeId from, NodeId to, Nanos transit, protocol::Message message, bool original);
  void NoteIntake(NodeId to, const protocol::Message& message);
  void Count(NodeId from, const protocol::Message& message);

  const Workload& workload_;
  const Traffic traffic_;
  const Tamper tamper_;
  Dice dice_;
  runtime::VirtualTime time_{StartOf(kFirstWindow) - kSecond};
  Conditions conditions_;
  History history_;
  store::MemoryDatabase database_;
  NodeId writer_;
  std::map<std::string, uint32_t> last_committers_;
  std::shared_ptr<store::MemoryDatabase::Listener> listener_;
  std::map<std::pair<NodeId, NodeId>, Nanos> last_arrival_;
  std::set<std::pair<NodeId, uint64_t>> reports_seen_;
  std::map<NodeId, Window> plan_from_;                                     // By switch.
  std::map<std::pair<Window, program::Slices>, std::string> fixed_parts_;  // The first's query.
  std::map<NodeId, Host> hosts_;
};

}  // namespace needlepoint::sim
