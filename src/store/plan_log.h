// Plans in the store.
//
//   plans/head/<from>                      which body is in force from that window (JSON)
//   plans/body/<sequence>-<id>/<part>/<n>  the compressed chunks of the body's parts
//
// Switches read the part `program`, and stream nodes `runs` too. Planners read `program`, `catalog`
// and `queries`, which holds their own state and means nothing to the store.
//
// Every node reads every plan, and most differ little from the one before. So a body may also hold
// `program` and `runs` as patches, each named by a hash of the bytes that it applies to.
//
// A body is written first, and a compare-and-swap on the heads then publishes it. A new plan starts
// no earlier than the latest one, and replaces it if both start at the same window.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "plan/plan.h"
#include "runtime/environment.h"
#include "store/catalog.h"
#include "store/store.h"
#include "store/table_log.h"

namespace needlepoint::store {

// Of all the parts that are Protocol Buffers. Earlier releases have a hash of their types.
constexpr uint32_t PlanLayout() { return 1; }

inline constexpr size_t kPlanChunkBytes = 512 * 1024;
static_assert(2 * kPlanChunkBytes < kMaxTxnBytes);

struct PlanHead {
  Window from = 0;
  int64_t sequence = 0;  // Counts the plans ever published.
  std::string body;      // Its key prefix.
  uint32_t layout = PlanLayout();
  uint32_t state_layout = 0;  // Of `queries`. Up to 0.6.0, `layout` stood for both.
  size_t program_bytes = 0;   // Before compression.
  size_t runs_bytes = 0;
  size_t queries_bytes = 0;
  size_t catalog_bytes = 0;
  Revision published = 0;
  TablePlaces tables;
  FormerTables former_tables;
};

// Each includes those before it.
enum class PlanParts : uint8_t {
  kProgram,  // With `from` and the members: all that a switch needs.
  kWhole,
};

// The binary parts, before compression.
struct PlanBytes {
  std::string program;
  std::string runs;  // Empty if only the program was loaded, like the next.
  Tables tables;     // That `runs` names.
  bool operator==(const PlanBytes&) const = default;
};

struct StoredPlan {
  std::shared_ptr<const plan::Plan> plan;
  std::shared_ptr<const PlanBytes> bytes;
};

// What only planners read of a plan.
struct PlannerParts {
  Catalog catalog;
  std::string state;  // The part `queries`.
  uint32_t state_layout = 0;
};

KeyRange PlanHeads();
KeyRange PlanBodies();
std::string PlanHeadKey(Window from);
absl::StatusOr<PlanHead> ParsePlanHead(const Entry& entry);

// The bodies with a sequence below the given one.
KeyRange PlanBodiesBefore(int64_t sequence);

// Why a plan of another layout cannot be read.
absl::Status OfAnotherRelease(const PlanHead& head);

// Sets the plan's program and members from PlanBytes::program.
absl::Status DecodeProgramPart(std::string_view bytes, plan::Plan& plan);

// Decodes off the role's thread. kNotFound: the body is gone, as its head was replaced or deleted.
void LoadPlan(Store& store, runtime::Environment& environment, const PlanHead& head,
              PlanParts parts, std::function<void(absl::StatusOr<StoredPlan>)> done);

// The same for a node that loaded `earlier` with the same parts. It reads only
// patches, if the plan has them for that.
void LoadPlanAfter(const std::shared_ptr<const PlanBytes>& earlier, Store& store,
                   runtime::Environment& environment, const PlanHead& head, PlanParts parts,
                   std::function<void(absl::StatusOr<StoredPlan>)> done);

// `done` gets a function that decodes the program and the planners' parts, which is slow.
using ReadPlannerParts = std::function<absl::Status(plan::Plan& program, PlannerParts& own)>;
void LoadPlannerParts(Store& store, const PlanHead& head,
                      std::function<void(absl::StatusOr<ReadPlannerParts>)> done);

// Works for a plan of any layout.
void LoadCatalog(Store& store, const PlanHead& head,
                 std::function<void(absl::StatusOr<Catalog>)> done);

// PlannerParts::state, of a plan of any layout.
void LoadQueriesPart(Store& store, const PlanHead& head,
                     std::function<void(absl::StatusOr<std::string>)> done);

// Empty if there is no plan yet.
void LoadLatestCatalog(Store& store, std::function<void(absl::StatusOr<Catalog>)> done);

// The writes that publish one plan.
struct Publication {
  PlanHead head;
  std::vector<Txn> body;  // Run these first, in any order.
  // Succeeds only while the base is the latest plan, and no result or notice from `from` on is
  // stored.
  Txn commit;
};

// `base` is the plan that this one builds on, or null for the first. `id` must differ between
// attempts. Patches are made against `base_plan`, if it is given. Slow for a large plan.
Publication PreparePlan(const plan::Plan& plan, const PlannerParts& own, const PlanHead* base,
                        uint64_t id, const plan::Plan* base_plan = nullptr);

// Puts another layout of the same queries in the place of `old`, whatever results are committed.
// The caller adds the commit's conditions.
Publication PrepareRewrite(const plan::Plan& plan, const PlannerParts& own, const PlanHead& old,
                           uint64_t id);

// Holds while `base` is the latest plan; for null, while there is none.
Condition StillLatest(const PlanHead* base);

// Runs the body's transactions, then the commit. If `in_time` then says no, the commit is not sent,
// and counts as failed.
void Publish(Store& store, Publication publication,
             std::function<void(absl::StatusOr<TxnResult>)> done,
             std::function<bool()> in_time = nullptr);

}  // namespace needlepoint::store
