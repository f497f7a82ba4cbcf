// The results that the alerter's cursor has passed unjudged, so that they delay no other query.
//
//   alerts/backlog   their first and last windows, by query (JSON)
//
// A query enters with a result that is large, or has many alerts to judge, and leaves once that and
// all after it are judged.
#pragma once

#include "delivery/subscription.h"

namespace needlepoint::delivery {

inline constexpr const char* kAlertBacklogKey = "alerts/backlog";
inline constexpr uint32_t kAlertBacklogLevel = 2;  // An earlier planner would skip those results.

class AlertBacklog {
 public:
  // Leaves out the windows before `floor`.
  static absl::StatusOr<AlertBacklog> Decode(const std::vector<store::Entry>& found, Window floor);
  store::Operation Write() const;

  bool Has(const std::string& query) const { return queries_.contains(query); }
  bool empty() const { return queries_.empty(); }
  Window Oldest() const;  // kNever if it is empty.
  // For each query, a window before which it has no result left to judge.
  std::map<std::string, Window> NextWindows() const;

  void Add(const SharedRecord& record);
  void Advance(const std::string& query, Window judged);

  struct Turn {
    std::string query;
    Window first = 0;
    Window last = 0;
    SharedRecord record;  // Its next result; null if that has to be read again.
  };
  // The queries get equal shares of the bytes that are judged. One has no other turn until Advance
  // or Hold.
  std::optional<Turn> TakeTurn();
  void Hold(const SharedRecord& record);

 private:
  struct Entry {
    Window first = 0;
    Window last = 0;
    SharedRecord next;
    size_t bytes = 0;   // Of its latest result.
    size_t served = 0;  // Its place in the queue, in bytes.
    bool has_turn = false;
  };

  std::map<std::string, Entry> queries_;
  size_t served_ = 0;  // Where a newcomer enters the queue.
};

// The query's first result from that window on, or null if it has none.
void ReadNextResult(const control::Context& context, Feed& results, const std::string& query,
                    Window first, control::Callback<SharedRecord> done);

}  // namespace needlepoint::delivery
