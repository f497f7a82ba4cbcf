// The owner's side of one pending result: places its parts, watches them, and gathers what they
// find.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <vector>

#include "stream/finished.h"
#include "stream/links.h"
#include "stream/part_runner.h"
#include "stream/placer.h"
#include "stream/scheduler.h"

namespace needlepoint::stream {

inline constexpr int64_t kLeastFindings = 3;  // See fetch::Abridge.
inline constexpr int64_t kLeastPartGrant = kLeastFindings + kPartMessagesPerSecond;

// A light query is one part, on the owner's own node. A part that is declined, handed back or lost
// is placed again: on the owner's node, if a peer could no longer end it by the deadline.
class Coordinator {
 public:
  // By the id under which a part is placed.
  using Directory = absl::flat_hash_map<uint64_t, Coordinator*>;

  struct Tools {
    const RunFactory& make_run;
    Partitions& partitions;
    Placer& placer;
    Links& links;
    WorkQueue& queue;
    Directory& directory;
  };

  // One that `stays` offers no part to a peer.
  Coordinator(const Context& context, Tools tools, Pending pending, fetch::RunSetup setup,
              protocol::Priority priority, bool stays);
  Coordinator(const Coordinator&) = delete;
  ~Coordinator();

  const Pending& pending() const { return pending_; }

  // Whether the report is about one of its parts. If so it is taken.
  bool Receive(uint32_t node, protocol::PartReport& report);

  void Advance();

  // For the findings that peers hold ready, or will. Serve takes a ration for each.
  std::vector<Claim> MakeClaims() const;
  void Serve(std::span<const Ration> rations);

  bool InvolvesPeers() const;

  // Leaves the parts as they are now for the next window's result.
  void Remember();

  // Makes the result when every part has its findings or is given up. `done` may run at once. Call
  // it until one has run.
  void FinishIfComplete(std::function<void(Finished)> done);

 private:
  struct Holder {
    uint32_t node = 0;
    uint64_t id = 0;
    int64_t grant = 0;  // For its findings.
    Nanos placed = 0;   // After the close.
    Nanos asked = 0;    // In awake time, like the next two.
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> ready_since;
    bool stopped = false;
    bool abridged = false;
  };
  struct Part {
    Piece piece;
    int restarts = 0;
    std::vector<uint32_t> tried;
    std::optional<Holder> holder;
    std::vector<protocol::PartReport> reports;
    std::optional<fetch::Findings> findings;
    int64_t unmet = 0;  // As it last said.
    bool looked_in = false;
    bool done = false;
  };

  const Shape& shape();
  bool IsRemote(const Part& part) const {
    return part.holder && part.holder->node != context_.index;
  }
  static bool IsUnplaced(const Part& part) { return !part.holder && !part.done; }
  bool HasTimeForPeers() const;
  bool AwaitsGrant(const Part& part) const;
  int64_t GrantLacking(const Part& part) const;
  void Take(Part& part, protocol::PartReport report);
  void TakeFindings(Part& part, protocol::PartReport report);
  void TakeBack(Part& part, const protocol::PartReport& report);
  void Place(Part& part);
  int64_t Price() const;
  protocol::Assign Terms(const Part& part, int64_t max_load) const;
  void Watch(Part& part);
  void StopIfInVain(Part& part);
  void Ask(Holder& holder);
  void Dismiss(Part& part, bool may_still_answer);
  bool LookLowerForTop();
  bool HasGrown() const;
  int64_t ExpectedRows() const;
  // With the rows that the next result is expected to name.
  std::pair<Record, int64_t> Judge() const;

  const Context& context_;
  const Tools tools_;
  const Pending pending_;
  fetch::RunSetup setup_;
  const protocol::Priority priority_;
  const bool stays_;
  const Record record_;  // When it began, like the next.
  const int64_t expected_;
  std::optional<Shape> shape_;
  std::list<Part> parts_;
  int64_t other_tuples_ = 0;           // Of findings, and of parts that were begun again.
  std::optional<int64_t> last_place_;  // As the parts of a `top` found it.
  bool finishing_ = false;
  bool failed_ = false;                         // The computation of a part has, on this node.
  std::shared_ptr<WorkQueue::Step> last_step_;  // While the result is made on another thread.
};

}  // namespace needlepoint::stream
