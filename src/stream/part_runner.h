// Runs the parts that owners have placed on this node, its own among them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <vector>

#include "stream/committer.h"
#include "stream/job.h"
#include "stream/keeper.h"
#include "stream/notifier.h"
#include "stream/run_setup.h"
#include "stream/standby.h"

namespace needlepoint::stream {

// The most messages about one part that either side gets in a second, apart from its findings.
inline constexpr int64_t kPartMessagesPerSecond = 7;

// It commits nothing, so whatever becomes of a part only changes how wide a result's bounds are.
class PartRunner {
 public:
  PartRunner(const Context& context, RunFactory make_run, PendingResults& results, Puller& puller,
             Standby& standby, Committer& committer, WorkQueue& queue, Keeper& keeper);

  void Receive(uint32_t owner, protocol::Assign assign);
  void Receive(uint32_t owner, const protocol::Collect& collect);

  // Takes on or declines new parts, ends those that are over, and answers for them. Unless the node
  // is `able`, it takes only its own.
  void Advance(Window closed, bool able);

  // Those that may want more rounds.
  std::vector<Job*> Jobs() const;

  protocol::Load LoadIn(Window window) const;
  // What was expected here of the long results that were due in this window or the one before.
  int64_t LongTuplesAround(Window window) const;

  bool Empty() const { return parts_.empty(); }
  bool HoldsPeersParts() const;
  // The latest window of which a peer's part has ended since the last call.
  std::optional<Window> TakeHelped() { return std::exchange(helped_, std::nullopt); }

  Notifier& notifier() { return notifier_; }

  void MakeUpForPause();
  void DropOwn(const Pending& pending);
  void AbandonAll();

 private:
  struct Part {
    uint32_t owner = 0;
    protocol::Assign terms;
    Nanos heard = 0;  // From the owner, in awake time.
    std::unique_ptr<Job> job;
    size_t slices = 1;  // That hold any keys.
    uint32_t switches = 0;
    bool asked = false;
    bool stop = false;
    bool abridge = false;
    bool ending = false;
    protocol::PartReport ended;  // Once it has findings.
    bool gone = false;
    protocol::Load load;  // As it is counted in `loads_`.
    Notifier::Looks looks;
  };
  struct Memory {
    Window window = 0;
    std::shared_ptr<const fetch::Hints> hints;
    bool costly = false;
  };
  // With the version, and whether it is of the fallback.
  using MemoryKey = std::tuple<std::string, int64_t, program::Slices, bool>;

  bool IsOwn(const Part& part) const { return part.owner == context_.index; }
  static MemoryKey MemoryKeyOf(const Pending& pending, const protocol::Assign& terms);
  const Pending* Find(const protocol::Assign& terms) const;
  int64_t LoadOf(const Part& part) const;
  void Recount(Part& part);
  bool GoesFirst(const protocol::Assign& terms, int64_t price) const;
  int64_t LoadBefore(const protocol::Assign& terms) const;
  void Consider(Part& part, Window closed, bool able);
  std::shared_ptr<SharedReads> ReadsFor(const LeadingView& view);
  void Tend(Part& part);
  void LeaveToOthers(Part& part);
  void EndIfOver(Part& part);
  bool ShouldReturn(const Part& part) const;
  bool IsOver(const Part& part) const;
  void End(Part& part, const std::vector<uint32_t>& unheard);
  void EndWithNothing(Part& part);
  void KeepFindings(Part& part, protocol::PartReport report, fetch::Findings findings);
  void Answer(Part& part);
  protocol::PartReport Describe(const Part& part, protocol::PartReport::State state) const;
  void Return(Part& part, bool able);
  void Drop(Part& part);

  const Context& context_;
  const RunFactory make_run_;
  PendingResults& results_;
  Puller& puller_;
  Standby& standby_;
  Committer& committer_;
  WorkQueue& queue_;
  Keeper& keeper_;
  Notifier notifier_{context_, results_, puller_, keeper_};
  std::list<Part> parts_;
  absl::flat_hash_map<uint64_t, Part*> by_id_;
  std::map<Window, protocol::Load> loads_;  // Of the parts that have a job and are not gone.
  std::map<MemoryKey, Memory> memories_;
  Window last_closed_ = 0;
  std::vector<std::shared_ptr<SharedReads>> shared_;
  std::map<Window, protocol::Load> spent_;  // By parts that are gone.
  std::map<Window, int64_t> long_tuples_;
  std::optional<Window> helped_;
};

}  // namespace needlepoint::stream
