// What a client asks of the planners, and the receipt that makes asking twice harmless.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "allocate/planner.h"
#include "control/caller.h"
#include "protocol/messages.h"
#include "store/store.h"

namespace needlepoint::allocate {

NLOHMANN_JSON_SERIALIZE_ENUM(Verdict::Kind, {{Verdict::Kind::kAdmitted, "admitted"},
                                             {Verdict::Kind::kCoarse, "coarse"},
                                             {Verdict::Kind::kUnchanged, "unchanged"},
                                             {Verdict::Kind::kRemoved, "removed"},
                                             {Verdict::Kind::kRefused, "refused"},
                                             {Verdict::Kind::kNotFound, "not_found"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, name, kind, version, first_window, why)

}  // namespace needlepoint::allocate

namespace needlepoint::control {

inline constexpr size_t kMaxChangesPerRequest = 4'000;
inline constexpr size_t kMaxRequestIdBytes = 64;
// Begins the random names that `query run` makes up.
inline constexpr std::string_view kRunNamePrefix = "run_";
inline constexpr size_t kRunNameBytes = 4;  // Random, in hexadecimal.

struct NodeChange {
  protocol::Role role = protocol::Role::kStream;
  std::string id;  // A switch's name, or a stream node's number, which an addition may leave out.
  std::string address;  // For an addition, like the next.
  std::string site;     // Empty: as it was, or else the switch is its own.
  bool remove = false;
  bool only_if_new = false;  // A node that was removed or replaced stays out.
  std::string replaces;      // As in protocol::Enroll.
  // For a switch that asks by itself: where its name was found to answer no more. It can take the
  // name from no other address.
  std::optional<std::set<std::string>> vacated;
  std::optional<std::string> zone;  // Only a stream node itself gives it.
  bool renews = false;              // A switch gets a new id even if it has that place already.
};

struct Request {
  // Chosen by the client. A retry under the same id, at any planner, gets the first answer.
  std::string id;
  std::vector<allocate::Change> changes;  // `last_version` is ignored.
  bool prune = false;                     // Also removes every standing query that is not named.
  std::vector<std::string> drain;         // Switch names.
  std::vector<std::string> undrain;
  bool dry_run = false;
  // The first window with a result of the changes, or without one for a removal.
  std::optional<Window> window;
  std::vector<NodeChange> nodes;  // In place of all other changes.
  uint64_t drafted_for = 0;       // A hash of the members that the changes' drafts were priced for.
  std::optional<store::Revision> arrived;  // One that the store had reached when the request came.
  // The version that each of these queries must have, or 0 if it must not exist.
  std::map<std::string, int64_t> replaces;
  bool may_start_late =
      false;  // Past `window`, in place of being refused. For a scenario's changes.
  std::stop_token client_left;  // Ends a dry run or a rehearsal, but not a change that is queued.
  // Only from the policy for silent switches: the most of them all that may then be drained.
  std::optional<int64_t> policy_percent;
  Caller by;
  uint32_t level = 0;      // To raise the protocol level to. Like `nodes`, it goes alone.
  bool overwrite = false;  // Without it, what would be Overwritten is a conflict, but in a dry run.
};

// Somebody else's version, which a request replaced or pruned without naming it in `replaces`.
struct Overwritten {
  std::string name;
  int64_t version = 0;
  std::string by;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Overwritten, name, version, by)

struct Answer {
  Window from = 0;                          // When the switches change.
  std::vector<allocate::Verdict> verdicts;  // For each change, then for each pruned query.
  std::vector<std::string> explanations;    // For each verdict of a dry run; empty if it has none.
  // If not empty, why no part of the request was made. It is stored like any other answer, so that
  // a slower copy of the request cannot be made after all.
  std::string conflict;
  std::vector<Overwritten> overwritten;
  std::map<std::string, std::string> sampling_advice;  // By query. The API adds it.
};

absl::Status Validate(const Request& request);
absl::Status ValidateDrains(const Request& request, const plan::Members& members, Window from);

store::KeyRange Receipts();

// Whoever deletes receipts also puts a key that names a revision. A request that arrived by then
// may have lost its receipt, so it must not commit. This is the range of such keys for a request,
// and its first key is the one for that revision.
store::KeyRange CutoffsFrom(store::Revision arrived);
store::KeyRange ReceiptKey(const Request& request);
std::string FormatReceipt(const Request& request, const Answer& answer);

// Fails if the receipt is for another request with the same id, or for another token's.
absl::StatusOr<Answer> ParseReceipt(const Request& request, std::string_view receipt);

}  // namespace needlepoint::control
