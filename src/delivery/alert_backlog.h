// The results that the alerter's cursor has passed, and that the stored alerts do not yet reflect.
//
//   alerts/backlog   their first and last windows, by query (JSON)
//
// So that it delays no other query, one enters with a result that is large, or has many alerts to
// judge. It leaves once that and all after it are judged.
//
// While many alerts are open, a result that moves only their courses is judged but not saved. The
// next leader recalls those courses from the results. See journal/any-number-of-alerts.md.
#pragma once

#include <deque>

#include "delivery/subscription.h"

namespace needlepoint::delivery {

inline constexpr const char* kAlertBacklogKey = "alerts/backlog";
inline constexpr uint32_t kAlertBacklogLevel = 2;    // An earlier planner would skip those results.
inline constexpr uint32_t kUnsavedCoursesLevel = 3;  // Likewise.

class AlertBacklog {
 public:
  // Leaves out the windows before `floor`.
  static absl::StatusOr<AlertBacklog> Decode(const std::vector<store::Entry>& found, Window floor);
  store::Operation Write() const;

  bool Has(const std::string& query) const {
    return queries_.contains(query) || parked_.contains(query);
  }
  bool empty() const { return queries_.empty() && unsaved_.empty(); }
  Window Oldest() const;  // Of the results that wait. kNever if none does, and 0 if any is parked.
  // A window before which the query has no result left to judge, if it has any.
  std::optional<Window> NextWindow(const std::string& query) const;

  void Add(const SharedRecord& record);
  void Advance(const std::string& query, Window judged);

  // A query has no turn while its alerts are being unpacked.
  void Park(const std::string& query) { parked_.insert(query); }
  void Unpark(const std::string& query) { parked_.erase(query); }

  std::optional<Window> UnsavedSince(const std::string& query) const;
  void NoteUnsaved(const std::string& query, Window first, Window last);
  void NoteSaved(const std::string& query) { unsaved_.erase(query); }

  struct Turn {
    std::string query;
    Window first = 0;
    Window last = 0;
    std::vector<SharedRecord> records;  // Its next results; none if they have to be read again.
    size_t bytes = 0;                   // Of those,
    int64_t windows_to_read = 1;        // or else.
    bool recalls = false;               // They are unsaved.
  };
  // The queries get equal shares of the bytes that are judged. One has no other turn until Advance
  // or Hold.
  std::optional<Turn> TakeTurn();
  void Hold(const std::string& query, const std::vector<SharedRecord>& records);

 private:
  using Windows = std::pair<Window, Window>;  // The first and the last.

  struct Entry {
    Window first = 0;
    Window last = 0;
    std::deque<SharedRecord> held;  // Its next results.
    size_t bytes = 0;               // Of its latest result.
    size_t served = 0;              // Its place in the queue, in bytes.
    bool has_turn = false;
    bool was_read = false;  // It has waited for its next turn already.
  };

  void Keep(Entry& entry, const SharedRecord& record);

  std::map<std::string, Entry> queries_;
  std::map<std::string, Windows> unsaved_;
  std::set<std::string> parked_;
  size_t held_bytes_ = 0;
  size_t served_ = 0;  // Where a newcomer enters the queue.
};

// The query's first result from the turn's first window on, if it has one, and perhaps the next.
void ReadNextResults(const control::Context& context, Feed& results, const AlertBacklog::Turn& turn,
                     control::Callback<std::vector<SharedRecord>> done);

}  // namespace needlepoint::delivery
