// One alert: its phase, what moves it to the next, and what it remembers.
#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "delivery/shared_keys.h"

namespace needlepoint::delivery {

enum class Phase : uint8_t {
  kHoldingSuspect,  // It waits out the start hold, and its key was last a suspect.
  kHolding,         // The same, and its key was last a row.
  kSuspected,       // It has started, and its key has not been a row since.
  kEarly,           // A notice has made it certain, and the result of that window is still to come.
  kCertain,
  kSuspectedAgain,  // It is certain, but its latest event had the key as a suspect.
  kEnded,           // A restore has undone its `end`, which is all that it still sends.
};

// What a window says of an alert's key.
enum class Evidence : uint8_t {
  kSuspectInHold,  // The start hold has yet to pass, like the next.
  kRowInHold,
  kSuspect,
  kRow,
  kProof,  // A notice has it, and the start hold has passed.
  kOver,   // It has been absent for the end hold, or the alert cannot go on for another reason.
};

enum class Announcement : uint8_t {
  kNothing,
  kStart,
  kUpdate,
  kUpdateIfNews,
  kSuspicionIfNews,  // An update that alone is suspected. Without it the phase stays.
  kEnd,
  kEarlierEnd,  // The one that a restore has undone.
};

struct Transition {
  Phase next;
  Announcement announcement;
};
Transition TransitionOf(Phase phase, Evidence evidence);

// What the absence of a certain alert's key would mean. Each overrides those before it.
enum class Absence : uint8_t {
  kCleared,
  kSwitchDrained,  // Since it was last seen, a result has left out a switch that counted for it.
  kQueryChanged,   // The query's present version has not had it.
};

// What an alert's `end` reports. It follows every window, and not only those with an event.
struct Course {
  size_t Bytes() const { return values.size() + peak.size(); }

  Window window = 0;        // The last in which the key was a row or suspected.
  std::string values;       // Its last. Like the peak, empty if they are not known.
  bool exact = false;       // Or else those are lower bounds.
  std::string peak;         // Each column's largest value.
  bool peak_exact = false;  // No result has had the key in doubt.
  bool operator==(const Course&) const = default;
};

// JSON text that only two phases have. In kSuspectedAgain it is the values of the latest event,
// with their window. In kEnded it is the `end`, with the window in which to repeat it.
struct PhaseText {
  std::string text;
  Window window = 0;
  bool operator==(const PhaseText&) const = default;
};

// What a group's alert, or the one with no key, has said of the keys that it stands for.
struct ListedKeys {
  std::string unseen;     // Any Unseen::patterns of its latest event.
  std::string shared_by;  // Likewise, SharedKeys::Cover.
  NamedBuckets named;
  std::string prefixes;  // A PrefixList's text, of all its victims so far.
  bool untold = false;   // No event has had some of those.
  bool operator==(const ListedKeys&) const = default;
};

struct Alert {
  bool IsHolding() const { return phase <= Phase::kHolding; }
  bool IsFiring() const { return !IsHolding() && phase != Phase::kEnded; }
  bool IsSuspected() const { return phase == Phase::kHoldingSuspect || phase == Phase::kSuspected; }

  // Of its latest event, if it has one. After `set-time --discard`, that may be before `since`.
  Window ValuesWindow() const { return announced > 0 ? announced : since; }
  void TakeLastValues();  // From its course, if they are known.
  std::string_view ReasonForAbsence() const;

  Phase phase = Phase::kHolding;
  Window since = 0;              // The first window that had the key.
  Window announced = 0;          // Of its latest event.
  Window absent_since = kNever;  // The first of an unbroken run of windows that count as absence.
  Window unseen_since = kNever;  // The same for those in which it is neither a row nor suspected.
  Window quiet_since = kNever;   // The same for those in which the switches that reported lack it.
  Window back_since = 0;         // From it, the switches that may have hidden the key are back.
  std::string values;            // As of its latest event.
  bool exact = false;            // Or else those are lower bounds.
  Course course;
  Nanos began = kNever;  // The start of the query's own window that ends with `since`.
  Absence absence = Absence::kCleared;
  std::string id;  // Only if it does not follow from its present key and `since`.
  PhaseText of_phase;
  ListedKeys listed;
  bool has_new_labels = false;  // Since its latest event.
  bool operator==(const Alert&) const = default;
};

// Only the members that lack their defaults are stored, under the names that earlier releases read.
void to_json(nlohmann::json& json, const Alert& alert);
void from_json(const nlohmann::json& json, Alert& alert);

// Appends the same members as to_json gives, under that name and followed by a comma.
void AppendStored(std::string& text, std::string_view name, const Alert& alert);

}  // namespace needlepoint::delivery
