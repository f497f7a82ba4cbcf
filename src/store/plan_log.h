// Plans in the store.
//
//   plans/head/<from>                      which body is in force from that window (JSON)
//   plans/body/<sequence>-<id>/<part>/<n>  the compressed chunks of the body's parts
//
// A body is written first, and a compare-and-swap on the heads then publishes it. A new plan starts
// no earlier than the latest one, and replaces it if both start at the same window.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/environment.h"
#include "planning/plan.h"
#include "store/catalog.h"
#include "store/store.h"

namespace needlepoint::store {

// Of the binary parts. Raise it in any release that changes a struct inside planning::Plan.
inline constexpr int kPlanLayoutVersion = 1;
inline constexpr size_t kPlanChunkBytes = 512 * 1024;
static_assert(2 * kPlanChunkBytes < kMaxTxnBytes);

struct PlanHead {
  Window from = 0;
  int64_t sequence = 0;  // Counts the plans ever published.
  std::string body;      // Its key prefix.
  int layout = kPlanLayoutVersion;
  size_t program_bytes = 0;  // Before compression.
  size_t queries_bytes = 0;
  size_t catalog_bytes = 0;
  Revision published = 0;
};

// Each includes those before it.
enum class PlanParts : uint8_t {
  kProgram,  // With `from`: all that a switch needs.
  kWhole,
  kWithCatalog,
};

struct StoredPlan {
  std::shared_ptr<const planning::Plan> plan;
  Catalog catalog;
};

KeyRange PlanHeads();
KeyRange PlanBodies();
std::string PlanHeadKey(Window from);
absl::StatusOr<PlanHead> ParsePlanHead(const Entry& entry);

// The bodies with a sequence below the given one.
KeyRange PlanBodiesBefore(int64_t sequence);

// Decodes off the role's thread. kNotFound: the body is gone, as its head was replaced or deleted.
void LoadPlan(Store& store, net::Environment& environment, const PlanHead& head, PlanParts parts,
              std::function<void(absl::StatusOr<StoredPlan>)> done);

// The writes that publish one plan.
struct Publication {
  PlanHead head;
  std::vector<Txn> body;  // Run these first, in any order.
  // Succeeds only while the base is the latest plan and no result from `from` on is committed.
  Txn commit;
};

// `base` is the plan that this one builds on, or null for the first. `id` must differ between
// attempts. Slow for a large plan.
Publication PreparePlan(const planning::Plan& plan, const Catalog& catalog, const PlanHead* base,
                        uint64_t id);

// Holds while `base` is the latest plan; for null, while there is none.
Condition StillLatest(const PlanHead* base);

// Runs the body's transactions, then the commit. If `in_time` then says no, the commit is not sent,
// and counts as failed.
void Publish(Store& store, Publication publication,
             std::function<void(absl::StatusOr<TxnResult>)> done,
             std::function<bool()> in_time = nullptr);

}  // namespace needlepoint::store
