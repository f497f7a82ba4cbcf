#include "delivery/alerts.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "base/period.h"
#include "base/time_format.h"
#include "delivery/groups.h"
#include "delivery/query_change.h"
#include "delivery/unseen.h"
#include "store/store.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kOverflowKey = "null";
// Values get longer after their alert has begun. Past this, an alert keeps those that it has.
constexpr size_t kMaxGrownBytes = 2 * kMaxAlertBytesPerQuery;
constexpr size_t kMaxCourseBytes = 2 * kMaxAlertBytesPerQuery;  // With the prefixes.
// In the query's windows. Or else a false suspicion would last as long as its query is degraded.
constexpr int64_t kLongestTurn = 100;
constexpr size_t kMaxLargestBytes = 100'000;  // Of groups' rows, in one window's events.
// Keys can hold anything. Values are digits and repeated names, which are stored in under half.
static_assert(2 * kMaxAlertBytesPerQuery + kMaxGrownBytes + kMaxCourseBytes + kMaxLargestBytes +
                      kMaxSharedKeyBytes <
                  store::kMaxTxnBytes,
              "One transaction holds a query's alerts and their events");

bool Doubled(const std::string& before, const Json& now) {
  const Json old = Json::parse(before, nullptr, false);
  for (const auto& [column, value] : now.items()) {
    if (!value.is_number() || !old.contains(column)) continue;
    const double was = old[column].is_number() ? old[column].get<double>() : 0;
    if (was >= 0 && value > was && value >= 2 * was) return true;
  }
  return false;
}

// It has the columns of `now`, as a new version of the query may have others.
std::string PeakOf(const std::string& before, Json now) {
  const Json old = before.empty() ? Json() : Json::parse(before, nullptr, false);
  return LargerOfEach(std::move(now), old).dump();
}

bool InDoubt(const ResultView& result, const CoveredKeys& covered, const std::string& key) {
  if (key == kOverflowKey || !result.HasKeysInDoubt()) return result.HasKeysInDoubt();
  return covered.Contains(Json::parse(key));
}

// What one result says of a key that is in its rows, or suspected.
struct Sighting {
  void ListKeysIn(Alert& alert) const {
    alert.listed.unseen = unseen.empty() ? "" : unseen.dump();
    alert.listed.shared_by = shared.Cover();
  }
  bool HasMoreUnseen(const Alert& alert) const {
    const std::string& listed = alert.listed.unseen;
    return !unseen.empty() && (listed.empty() || !CoversAll(Json::parse(listed), unseen));
  }

  Json values;
  bool suspected = false;
  Json unseen;               // Only for the alert with no key, like the rest.
  bool only_unseen = false;  // And they were not in doubt before.
  SharedKeys shared;
  bool early = false;  // It is a notice's.
};

// What some alerts take of their query's limits.
struct Load {
  size_t count = 0;
  size_t bytes = 0;

  void Add(const std::string& key, const std::string& values) {
    ++count;
    bytes += key.size() + values.size();
  }
  bool Fits() const { return count <= kMaxAlertsPerQuery && bytes <= kMaxAlertBytesPerQuery; }
};

// One query's step over one window.
class Step {
 public:
  Step(const Config& config, const std::string& query, Window window, QueryAlerts& alerts,
       LongLabels* long_labels, std::span<const SteadyRow> steady = {})
      : config_(config),
        query_(query),
        window_(window),
        alerts_(alerts),
        long_labels_(long_labels),
        steady_rows_(steady) {}

  // What comes before a result, or the end of all alerts.
  void Begin() {
    for (auto& [key, alert] : alerts_.by_key) {
      if (alert.announced != window_) LeaveEarlyPhase(alert);
      if (alert.course.window > 0 || alert.began != kNever) continue;
      // 0.6.0 stored no course.
      const Window gone = std::min({alert.unseen_since, alert.absent_since, window_});
      alert.course.window = std::max(alert.since, gone - 1);
    }
    RepeatEnds(window_);
    if (alerts_.owed_ends.empty()) return;
    std::string labels = alerts_.labels;
    if (!alerts_.owed_labels.empty()) alerts_.labels = std::exchange(alerts_.owed_labels, {});
    for (auto& [key, owed] : std::exchange(alerts_.owed_ends, {}))
      End(key, owed.first, owed.second);
    alerts_.labels = std::move(labels);
  }

  // Calls one of the next two with the result, or with its groups if it has any.
  void TakeGrouped(void (Step::*take)(const ResultView&), const ResultView& result) {
    const std::optional<Groups> groups = GroupRows(result);
    groups_ = groups ? &*groups : nullptr;
    (this->*take)(groups ? groups->result : result);
    groups_ = nullptr;
  }

  // It displaces no alert, and leaves the keys that do not fit to the result.
  void TakeNotice(const ResultView& notice) {
    const bool passes = awaited < window_;
    if (!passes) FollowNames(notice.Drained(), window_, alerts_.drained_since);
    CountBytes();
    Load load;
    for (const auto& [key, alert] : alerts_.by_key) load.Add(key, alert.values);
    std::map<std::string, Sighting> proved;
    const bool suspects = notice.rows().empty() && config_.suspected_alerts && !passes;
    for (const Json& row : suspects ? notice.AlarmingSuspects() : notice.rows()) {
      if (notice.IsOfDrainedSwitch(row) || notice.IsCutShort(row)) continue;
      const Sighting alone{.values = notice.ValuesOf(row), .suspected = suspects, .early = true};
      Json& values = proved.emplace(notice.KeyOf(row).dump(), alone).first->second.values;
      values = LargerOfEach(std::move(values), row);
    }
    for (const auto& [key, sighting] : proved) {
      const auto open = alerts_.by_key.find(key);
      const bool is_new = open == alerts_.by_key.end();
      if (!is_new && (passes || suspects)) continue;
      const Alert fresh{.since = window_};
      const Alert& alert = is_new ? fresh : open->second;
      const Transition transition = TransitionOf(alert.phase, EvidenceOf(sighting, alert));
      if (AwaitsWholePast(notice, key)) continue;
      if (transition.announcement == Announcement::kNothing) {
        if (!is_new) AddProof(key, sighting, open->second);
        continue;
      }
      if (is_new) load.Add(key, sighting.values.dump());
      if (!is_new || load.Fits()) See(key, sighting, false);
    }
  }

  void TakeResult(const ResultView& result) {
    if (result.rows().empty() && !result.HasKeysInDoubt() && alerts_.by_key.empty()) return;
    ReorderKeys(query_, result, alerts_);
    const CoveredKeys covered(result);
    TakeSteadyRows(result, covered);
    std::map<std::string, Sighting> present = Present(result, covered);
    FollowNames(result.Drained(), window_, alerts_.drained_since);
    // A run that has found nothing may not have read the past either.
    if (!result.HasKeysInDoubt() || !result.DrainedEarlier().empty())
      FollowNames(result.DrainedEarlier(), window_, alerts_.drained_earlier_since);
    EndRegrouped(result, covered, present);
    NoteOutages(result);
    const bool keys_take_turns = NamesOnlySome(result);
    // A key can also vanish from the suspects because its past is in doubt.
    const bool lacks_only_switches = result.SuspectsAreComplete() &&
                                     !result.MissingSwitches().empty() &&
                                     !result.json().contains("missing_earlier");
    // A long window is confirmed only as a whole.
    const Period period = Period::Of(alerts_.own_window, config_.window_length);
    awaited_windows_ = period.FirstOf(result.AwaitedWindows() + period.windows - 1);
    const bool is_estimated = result.SoleEstimate() != nullptr;
    const std::set<std::string> lingering = AlertsAmongSuspects(result);
    DropIf([&](const std::string& key, Alert& alert) {
      if (steady_.contains(&alert) || present.contains(key) || alert.phase == Phase::kEnded)
        return false;
      const bool in_doubt = InDoubt(result, covered, key);
      if (in_doubt && alert.since <= window_) alert.course.peak_exact = false;
      if (alert.phase == Phase::kEarly) return LoseProof(alert);
      if (!in_doubt) return Miss(key, alert);
      if (alert.IsSuspected()) return LoseSuspect(result, key, alert, keys_take_turns);
      alert.absent_since = kNever;
      const bool lost_link = result.LinkFailedIn(alerts_.outages.FirstDuring(alert.since), window_);
      if (!lingering.contains(key))
        return Doubt(key, alert, (lacks_only_switches && !lost_link) || is_estimated, is_estimated);
      alert.unseen_since = alert.quiet_since = kNever;
      return false;
    });
    if (MakeRoomFor(present)) present = Present(result, covered);
    CountBytes();
    for (auto& [key, sighting] : present) {
      sighting.suspected |= AwaitsWholePast(result, key);
      See(key, sighting, !InDoubt(result, covered, key));
    }
    for (auto& [key, alert] : alerts_.by_key) LeaveEarlyPhase(alert);
    // Any alert that is open now may rest on what these counted, however old their drain is.
    for (const std::string& name : result.PartlyDrained())
      alerts_.drained_since[name] = window_ + 1;
  }

  // A window that has had an event cannot have another, so the next one tells of its other victims.
  void TellOfVictims() {
    for (auto& [key, alert] : alerts_.by_key) {
      if (!alert.listed.untold || !alert.IsFiring() || alert.announced >= window_) continue;
      Alert latest = alert;
      latest.TakeLastValues();
      Emit("update", key, latest);
      alert.announced = window_;
      alert.listed.untold = false;
    }
  }

  // The windows from `first` up to this one had no packets, and so no results.
  void TakeSilence(Window first) {
    DropIf([&](const std::string& key, Alert& alert) {
      alert.absent_since = std::min(alert.absent_since, first);
      return Miss(key, alert);
    });
  }

  void EndAll(std::string_view reason) {
    RepeatEnds(kNever);
    for (auto& [key, alert] : alerts_.by_key) End(key, alert, reason);
    alerts_.by_key.clear();
  }

  std::vector<std::string> events;
  Window awaited = kNever;  // For a notice: see AlertEarly.
  LastDoubts last_doubts;   // For a result.

 private:
  // For a result that may lack a key which its notice had, as when another node has made it.
  void LeaveEarlyPhase(Alert& alert) const {
    if (alert.phase != Phase::kEarly || IsAhead(alert)) return;
    alert.phase = Phase::kCertain;
    alert.course.peak_exact = false;
  }

  // For an early alert whose key the result lacks. Always false, as that ends no alert.
  bool LoseProof(const Alert& alert) {
    // A switch that proved the key must be among those that are missing, whatever came before.
    if (alert.since == window_)
      alerts_.outages.dated_from = std::min(alerts_.outages.dated_from, window_);
    return false;
  }

  // For a notice that causes no event.
  void AddProof(const std::string& key, const Sighting& sighting, Alert& alert) {
    if (IsAhead(alert)) return Backdate(key, sighting, /*exact=*/true, alert);
    AddVictims(key, alert);
    if (alert.course.window == window_) RaisePeak(alert.course, sighting.values);
  }

  // For a window that the alert's start has passed, and that would have started it.
  void Backdate(const std::string& key, const Sighting& sighting, bool exact, Alert& alert) {
    alert.id = IdOf(query_, key, alert);
    alert.since = std::min(alert.since, window_);
    alert.began = std::min(alert.began, Start(window_));
    alert.course.peak_exact &= exact;
    AddVictims(key, alert);
    if (!sighting.suspected) RaisePeak(alert.course, sighting.values);
  }

  // Whether a later window's notice has started it. This window can then only add to it.
  bool IsAhead(const Alert& alert) const {
    return alert.phase == Phase::kEarly && alert.announced > window_ &&
           alert.announced <= window_ + kMostResultsPassed;
  }

  void TakeSteadyRows(const ResultView& result, const CoveredKeys& covered) {
    steady_.reserve(steady_rows_.size());
    for (const SteadyRow& row : steady_rows_) {
      Course& course = row.alert->course;
      course.exact = !InDoubt(result, covered, *row.key);
      course.values = row.values;
      course.peak = row.peak;
      NoteSeen(*row.alert, course.exact);
      steady_.insert(row.alert);
    }
  }

  // It stays open, whatever the rows that are judged one by one.
  bool HasPlace(const Alert& alert) const {
    return alert.phase == Phase::kEarly || steady_.contains(&alert);
  }

  void CountBytes() {
    for (const auto& [key, alert] : alerts_.by_key) {
      bytes_ += key.size() + alert.values.size();
      if (alert.phase == Phase::kSuspectedAgain) bytes_ += alert.of_phase.text.size();
      course_bytes_ += alert.course.Bytes() + alert.listed.prefixes.size();
      prefix_bytes_ += alert.listed.prefixes.size();
    }
  }

  void DropIf(const std::function<bool(const std::string& key, Alert&)>& over) {
    for (auto entry = alerts_.by_key.begin(); entry != alerts_.by_key.end();) {
      entry = over(entry->first, entry->second) ? alerts_.by_key.erase(entry) : std::next(entry);
    }
  }

  void RepeatEnds(Window until) {
    std::multimap<Window, std::string> ends;
    DropIf([&](const std::string& /*key*/, Alert& alert) {
      if (alert.phase != Phase::kEnded || alert.of_phase.window > until) return false;
      ends.emplace(alert.of_phase.window, std::move(alert.of_phase.text));
      return true;
    });
    for (auto& [window, end] : ends) events.push_back(std::move(end));
  }

  // Before the new keys start, so that an end is not the last word on their victims.
  void EndRegrouped(const ResultView& result, const CoveredKeys& covered,
                    const std::map<std::string, Sighting>& present) {
    Regrouping regrouping(result);
    for (const auto& [key, sighting] : present) {
      if (!alerts_.by_key.contains(key)) regrouping.AddNewKey(key);
    }
    DropIf([&](const std::string& key, Alert& alert) {
      if (steady_.contains(&alert) || present.contains(key) || alert.phase == Phase::kEnded)
        return false;
      const Json columns = Json::parse(key, nullptr, false);
      const bool over = regrouping.HasOtherColumns(columns) ||
                        (alert.absence == Absence::kQueryChanged &&
                         regrouping.HasSuccessor(columns) && !InDoubt(result, covered, key));
      return over && End(key, alert, "regrouped");
    });
  }

  // A switch's return looks like a jump, so such a row does not make an alert certain.
  bool AwaitsWholePast(const ResultView& result, const std::string& key) const {
    if (!config_.suspected_alerts || !result.MayComeFromUndrain(key)) return false;
    const auto open = alerts_.by_key.find(key);
    return open == alerts_.by_key.end() || open->second.IsSuspected();
  }

  // Even a suspect that could raise no alert keeps one open, and so does an estimate.
  std::set<std::string> AlertsAmongSuspects(const ResultView& result) const {
    std::set<std::string> keys;
    const Json* estimate = result.SoleEstimate();
    for (const Json& row : estimate != nullptr ? *estimate : result.Suspects()) {
      std::string key = result.KeyOf(row).dump();
      if (alerts_.by_key.contains(key)) keys.insert(std::move(key));
    }
    return keys;
  }

  // Rows come before suspects. Of each, the keys that have an alert keep it, and new ones get what
  // room is left. The alerts of other keys do not count, as they can give way, unless a
  // notice has had the key.
  std::map<std::string, Sighting> Present(const ResultView& result,
                                          const CoveredKeys& covered) const {
    Load load;
    for (const auto& [key, alert] : alerts_.by_key) {
      if (HasPlace(alert)) load.Add(key, alert.values);
    }
    std::map<std::string, Sighting> present;
    const auto take = [&](const Json& rows, bool suspected) {
      // Rows can share a key.
      const auto merged = [&](const std::string& key, const Json& row) {
        const auto seen = present.find(key);
        if (seen != present.end() && seen->second.suspected == suspected)
          seen->second.values = LargerOfEach(std::move(seen->second.values), row);
        return seen != present.end();
      };
      std::vector<std::pair<std::string, const Json*>> fresh;
      for (const Json& row : rows) {
        if (result.IsOfDrainedSwitch(row)) continue;
        const Json columns = result.KeyOf(row);
        std::string key = columns.dump();
        if (merged(key, row) || (suspected && !covered.Contains(columns))) continue;
        if (const auto kept = alerts_.by_key.find(key); kept != alerts_.by_key.end()) {
          if (steady_.contains(&kept->second)) continue;
          if (kept->second.phase != Phase::kEarly) load.Add(key, kept->second.values);
          present.emplace(std::move(key), Sighting{result.ValuesOf(row), suspected});
        } else if (!result.IsCutShort(row)) {
          fresh.emplace_back(std::move(key), &row);
        }
      }
      int64_t left_out = 0;
      for (auto& [key, row] : fresh) {
        if (merged(key, *row)) continue;
        Json values = load.Fits() ? result.ValuesOf(*row) : Json();
        load.Add(key, values.dump());
        if (load.Fits()) {
          present.emplace(std::move(key), Sighting{std::move(values), suspected});
        } else {
          ++left_out;
          Sighting& keyless =
              present.try_emplace(kOverflowKey, Sighting{.suspected = suspected}).first->second;
          keyless.shared.Add(std::move(key), suspected);
          if (keyless.suspected == suspected) keyless.values["rows_without_alert"] = left_out;
        }
      }
    };
    take(result.rows(), false);
    if (!config_.suspected_alerts) return present;
    take(result.AlarmingSuspects(), true);
    AddUnseen(result, present);
    return present;
  }

  // Patterns for the keys that the last result left in doubt. A takeover's doubt is not among them,
  // as it is usual for keys to need their pins anew after one.
  Json InDoubtBefore() const {
    Json patterns = last_doubts.refining;
    const auto keyless = alerts_.by_key.find(kOverflowKey);
    if (!last_doubts.lacked_room || keyless == alerts_.by_key.end()) return patterns;
    const std::string& listed = keyless->second.listed.unseen;
    for (const Json& pattern : Json::parse(listed.empty() ? "[{}]" : listed))
      patterns.push_back(pattern);
    return patterns;
  }

  void AddUnseen(const ResultView& result, std::map<std::string, Sighting>& present) const {
    Unseen unseen = FindUnseen(result, InDoubtBefore(), [&](const std::string& key) {
      const auto open = alerts_.by_key.find(key);
      return present.contains(key) || (open != alerts_.by_key.end() && open->second.IsFiring());
    });
    if (unseen.entries == 0) return;
    const Sighting alone{.suspected = true, .only_unseen = !unseen.is_repeated};
    Sighting& keyless = present.emplace(kOverflowKey, alone).first->second;
    keyless.values["entries_in_doubt"] = unseen.entries;
    keyless.unseen = std::move(unseen.patterns);
  }

  // Ends alerts until the new keys fit: first those that have gone longest without being a row or
  // suspected. True if that reached keys that are still suspected.
  bool MakeRoomFor(const std::map<std::string, Sighting>& present) {
    Load load;
    for (const auto& [key, sighting] : present) {
      if (key != kOverflowKey && !alerts_.by_key.contains(key))
        load.Add(key, sighting.values.dump());
    }
    if (load.count == 0) return false;
    std::vector<std::tuple<Window, Window, std::string>> others;
    for (const auto& [key, alert] : alerts_.by_key) {
      if (key == kOverflowKey) continue;
      const auto seen = present.find(key);
      if (HasPlace(alert) || (seen != present.end() && !seen->second.suspected)) {
        load.Add(key, alert.values);
      } else {
        others.emplace_back(seen == present.end() ? alert.unseen_since : kNever, alert.announced,
                            key);
      }
    }
    std::ranges::sort(others, std::greater());
    bool took_suspects = false;
    for (const auto& [unseen_since, announced, key] : others) {
      Alert& alert = alerts_.by_key.at(key);
      load.Add(key, alert.values);
      if (load.Fits()) continue;
      took_suspects |= present.contains(key);
      End(key, alert, "displaced");
      alerts_.by_key.erase(key);
    }
    return took_suspects;
  }

  void See(const std::string& key, const Sighting& sighting, bool exact) {
    const auto [entry, added] = alerts_.by_key.try_emplace(
        key, Alert{.since = window_, .course = {.peak_exact = true}, .began = Start(window_)});
    Alert& alert = entry->second;
    if (IsAhead(alert)) return Backdate(key, sighting, exact, alert);
    if (alert.phase == Phase::kEnded || (alert.phase == Phase::kEarly && sighting.suspected))
      return;
    if (alert.phase == Phase::kSuspected && alert.since == window_ && !sighting.suspected)
      course_bytes_ -= std::exchange(alert.course, {.peak_exact = true}).Bytes();
    const auto [next, announcement] = TransitionOf(alert.phase, EvidenceOf(sighting, alert));
    // It is for the window's result to say whether a proof's peak is in doubt.
    const bool is_back = NoteSeen(alert, exact || next == Phase::kEarly);
    const bool has_new_labels = std::exchange(alert.has_new_labels, false);
    const bool may_tell = announcement != Announcement::kNothing;
    const std::string new_keys =
        may_tell ? sighting.shared.NameNew(window_, alert.listed.named) : "";
    const std::string more_prefixes = AddVictims(key, alert);
    const bool is_news = announcement == Announcement::kUpdate || is_back || has_new_labels ||
                         !new_keys.empty() || sighting.HasMoreUnseen(alert) || alert.listed.untold;
    // An alert that has been announced as certain takes its values only from rows.
    if (announcement == Announcement::kSuspicionIfNews) {
      const PhaseText told =
          alert.of_phase.text.empty() ? PhaseText{alert.values, alert.announced} : alert.of_phase;
      // Receivers may drop a suspected event, so the victims get a certain one.
      if (alert.listed.untold || (!is_news && !IsStale(told.text, told.window, sighting))) return;
      alert.phase = next;
      return SuspectAgain(key, alert, sighting, new_keys);
    }
    // A suspect's values bound nothing, unless it was an exact row with too little past.
    if (alert.IsSuspected() && (exact || !sighting.suspected) && !alert.course.exact)
      course_bytes_ -= std::exchange(alert.course.peak, {}).size();
    alert.phase = next;
    Follow(alert.course, sighting.values, exact);
    bytes_ -= std::exchange(alert.of_phase, {}).text.size();
    const bool starts = announcement == Announcement::kStart;
    const bool due =
        may_tell && (starts || is_news || IsStale(alert.values, alert.announced, sighting));
    if (!due && !added) return;
    std::string text = sighting.values.dump();
    const size_t bytes = bytes_ + (added ? key.size() : 0) + text.size() - alert.values.size();
    if (added || bytes <= kMaxGrownBytes) {
      bytes_ = bytes;
      alert.values = std::move(text);
      alert.exact = exact;
    } else if (!starts && !is_news) {
      return;
    }
    if (!due) return;
    sighting.ListKeysIn(alert);
    // The event that makes an early suspicion certain must not look like its repeat.
    Emit(starts ? "start" : "update", key, alert, {},
         (sighting.early ? EarlyMembers() : new_keys) + more_prefixes,
         sighting.early && sighting.suspected ? window_ - 1 : window_);
  }

  std::string EarlyMembers() const {
    return awaited < window_ ? fmt::format(R"(,"early":true,"awaited_window":{})", awaited)
                             : R"(,"early":true)";
  }

  // Those of a group's rows. Gives the event's member for the prefixes that do not fit.
  std::string AddVictims(const std::string& key, Alert& alert) {
    if (groups_ == nullptr || !groups_->victims.contains(key)) return "";
    const size_t room = std::min(kMaxPrefixBytes - std::min(prefix_bytes_, kMaxPrefixBytes),
                                 kMaxCourseBytes - std::min(course_bytes_, kMaxCourseBytes));
    const PrefixList list = ExtendPrefixes(alert.listed.prefixes, groups_->victims.at(key), room);
    alert.listed.untold |= list.text != alert.listed.prefixes;
    const size_t before = std::exchange(alert.listed.prefixes, list.text).size();
    prefix_bytes_ = prefix_bytes_ + list.text.size() - before;
    course_bytes_ = course_bytes_ + list.text.size() - before;
    return list.left_out == 0 ? "" : fmt::format(R"(,"more_prefixes":{})", list.left_out);
  }

  Evidence EvidenceOf(const Sighting& sighting, const Alert& alert) const {
    if (alert.IsHolding() && Span(alert.since) < StartHold(sighting))
      return sighting.suspected ? Evidence::kSuspectInHold : Evidence::kRowInHold;
    if (sighting.early && !sighting.suspected) return Evidence::kProof;
    return sighting.suspected ? Evidence::kSuspect : Evidence::kRow;
  }

  // True if the key is back after an end hold in which no result had it.
  bool NoteSeen(Alert& alert, bool exact) const {
    // After `set-time --discard`, it may have begun under a later date.
    if (alert.since > window_) alert.began = std::min(alert.began, Start(window_));
    alert.course.window = window_;
    alert.course.peak_exact &= exact;
    const bool is_back = alert.unseen_since <= window_ - hold_;
    alert.absent_since = alert.unseen_since = alert.quiet_since = kNever;
    alert.back_since = 0;
    alert.absence = Absence::kCleared;
    return is_back;
  }

  // Always true. The caller drops the alert.
  bool End(const std::string& key, Alert& alert, std::string_view reason) {
    const Announcement announcement = TransitionOf(alert.phase, Evidence::kOver).announcement;
    if (announcement == Announcement::kEnd) Emit("end", key, alert, reason);
    if (announcement == Announcement::kEarlierEnd) events.push_back(alert.of_phase.text);
    return true;
  }

  // Any takeover can leave one window in doubt.
  Nanos StartHold(const Sighting& sighting) const {
    return std::max(config_.alert_start_hold, sighting.only_unseen ? 2 * Span(window_) : 0);
  }

  // Whether an event of that window, with those values, needs an update. It lies in the future only
  // after `set-time --discard`.
  bool IsStale(const std::string& values, Window announced, const Sighting& sighting) const {
    return Doubled(values, sighting.values) || Span(announced) > kAlertReminderInterval ||
           announced > window_;
  }

  void Follow(Course& course, const Json& values, bool exact) {
    course_bytes_ -= course.values.size();
    course.values = values.dump();
    course.exact = exact;
    course_bytes_ += course.values.size();
    RaisePeak(course, values);
  }

  void RaisePeak(Course& course, const Json& values) {
    course_bytes_ -= course.Bytes();
    course.peak = PeakOf(course.peak, values);
    if (course_bytes_ + course.Bytes() > kMaxCourseBytes) course = {.window = course.window};
    course_bytes_ += course.Bytes();
  }

  // The member `largest` of a group's event, if there is room for it.
  std::string LargestOf(const std::string& key) {
    if (groups_ == nullptr || !groups_->largest.contains(key)) return "";
    Json rows = Json::array();
    for (const Json* row : groups_->largest.at(key)) rows.push_back(*row);
    const std::string member = R"(,"largest":)" + rows.dump();
    largest_bytes_ += member.size();
    return largest_bytes_ <= kMaxLargestBytes ? member : "";
  }

  // Only this event is suspected, so a receiver that drops those still gets the alert's `end`.
  void SuspectAgain(const std::string& key, Alert& alert, const Sighting& sighting,
                    const std::string& new_keys) {
    sighting.ListKeysIn(alert);
    Alert suspect{
        .phase = Phase::kSuspected,
        .since = alert.since,
        .values = sighting.values.dump(),
        .course = alert.course,
        .began = alert.began,
        .id = alert.id,
        .listed = {alert.listed.unseen, alert.listed.shared_by, {}, alert.listed.prefixes}};
    bytes_ -= alert.of_phase.text.size();
    if (bytes_ + suspect.values.size() > kMaxGrownBytes) suspect.values = "{}";
    bytes_ += suspect.values.size();
    alert.of_phase = {suspect.values, window_};
    Emit("update", key, suspect, {}, new_keys);
  }

  // Whether a switch is missing that went after the alert began, and before its key had gone.
  bool MayHide(const Outages& outages, const Alert& alert) const {
    return outages.BeganIn(outages.FirstDuring(alert.since),
                           std::min(alert.quiet_since, window_) + hold_ - 1);
  }

  void NoteOutages(const ResultView& result) {
    const Outages before = alerts_.outages;
    alerts_.outages.Note(result, window_);
    if (alerts_.outages == before) return;
    for (auto& [key, alert] : alerts_.by_key) {
      if (alert.quiet_since != kNever && !alert.IsSuspected() && MayHide(before, alert) &&
          !MayHide(alerts_.outages, alert))
        alert.back_since = window_;
    }
  }

  // For a certain alert whose key is in doubt, and no suspect. True if it is over: the switches
  // that report have lacked the key for the end hold, and none of the others may hide it.
  bool Doubt(const std::string& key, Alert& alert, bool others_lack_it, bool all_report) {
    alert.unseen_since = std::min(alert.unseen_since, window_);
    if (!others_lack_it || !(all_report || config_.suspected_alerts)) {
      alert.quiet_since = kNever;
      return false;
    }
    alert.quiet_since = std::min(alert.quiet_since, window_);
    const Window held = std::max(alert.quiet_since, alert.back_since) + hold_ - 1;
    if (window_ - awaited_windows_ < held || (!all_report && MayHide(alerts_.outages, alert)))
      return false;
    return End(key, alert, "no_longer_seen");
  }

  // For a suspected alert whose key is in doubt, which keeps it up only if it may have gone with a
  // switch, or is waiting for its next turn to be named. True if it is over.
  bool LoseSuspect(const ResultView& result, const std::string& key, Alert& alert,
                   bool keys_take_turns) {
    const Window unseen = std::min(alert.unseen_since, window_);
    const bool awaits_turn =
        keys_take_turns && key != kOverflowKey && Span(unseen) <= kLongestTurn * Span(window_);
    const Window held = unseen + hold_ - 1;
    const Window first = std::max(unseen, alerts_.outages.FirstDuring(alert.since));
    const bool went_with_switch =
        alerts_.outages.BeganIn(first, held) || result.LinkFailedIn(unseen, held);
    if (!alert.IsFiring() || !(awaits_turn || went_with_switch)) return Miss(key, alert);
    alert.unseen_since = unseen;
    alert.absent_since = kNever;
    return false;
  }

  // For a window that counts as absence. True if the alert is over.
  bool Miss(const std::string& key, Alert& alert) {
    alert.unseen_since = std::min(alert.unseen_since, window_);
    alert.quiet_since = std::min(alert.quiet_since, window_);
    if (!alert.IsFiring()) return true;
    alert.absent_since = std::min(alert.absent_since, window_);
    const auto is_new = [&](const auto& drain) { return drain.second > alert.since; };
    if (std::ranges::any_of(alerts_.drained_since, is_new) ||
        std::ranges::any_of(alerts_.drained_earlier_since, is_new))
      alert.absence = std::max(alert.absence, Absence::kSwitchDrained);
    const Nanos confirmed = Span(alert.absent_since + awaited_windows_);
    return confirmed > 0 && confirmed >= config_.alert_end_hold &&
           End(key, alert, alert.ReasonForAbsence());
  }

  // Of the query's own window.
  Nanos Start(Window window) const {
    const Nanos length = config_.window_length;
    return Period::Of(alerts_.own_window, length).FirstOf(window) * length;
  }

  // From the start of `first` to the close of this window.
  Nanos Span(Window first) const {
    return (window_ - first) * config_.window_length +
           std::max(alerts_.own_window, config_.window_length);
  }

  void Emit(std::string_view type, const std::string& key, Alert& alert,
            std::string_view reason = {}, std::string_view members = {},
            std::optional<Window> window = std::nullopt) {
    alert.announced = window_;
    alert.listed.untold = false;
    if (type == "end") alert.TakeLastValues();
    std::string labels = long_labels_ ? long_labels_->Shorten(alerts_.labels) : alerts_.labels;
    alerts_.labels.swap(labels);
    std::string& event = events.emplace_back(
        fmt::format(R"({{"event":"{}","window":{},"start":"{}",{})", type, window.value_or(window_),
                    FormatInstant(Start(window.value_or(window_))),
                    DescribeAlert(config_, query_, alerts_, key, alert)));
    alerts_.labels.swap(labels);
    event += members;
    event += reason.empty() ? LargestOf(key) + '}' : fmt::format(R"(,"reason":"{}"}})", reason);
  }

  const Config& config_;
  const std::string& query_;
  const Window window_;
  // The end hold, in windows.
  const Window hold_ = std::max<Nanos>(config_.alert_end_hold - 1, 0) / config_.window_length + 1;
  QueryAlerts& alerts_;
  LongLabels* const long_labels_;
  const std::span<const SteadyRow> steady_rows_;
  absl::flat_hash_set<const Alert*> steady_;  // Their alerts.
  const Groups* groups_ = nullptr;            // While they are taken.
  Window awaited_windows_ = 0;  // They count as no absence until routers' counters confirm them.
  size_t bytes_ = 0;            // Of its keys and values.
  size_t course_bytes_ = 0;
  size_t prefix_bytes_ = 0;
  size_t largest_bytes_ = 0;
};

}  // namespace

bool RaisesAlerts(const ResultView& result) {
  return result.Labels().value(query::kAlertsLabel, "") != "off";
}

// A quote in a label's value is escaped, so it cannot be taken for either of these.
bool LineRaisesAlerts(std::string_view line) {
  const std::string_view heading = line.substr(0, line.find(R"("keys":[)"));
  return heading.find(fmt::format(R"("{}":"off")", query::kAlertsLabel)) == std::string_view::npos;
}

std::vector<std::string> AdvanceAlerts(const Config& config, const std::string& query,
                                       Window window, const ResultView& result, QueryAlerts& alerts,
                                       const Circumstances& circumstances, LongLabels* long_labels,
                                       std::span<const SteadyRow> steady) {
  Step step(config, query, window, alerts, long_labels, steady);
  step.last_doubts = circumstances.last_doubts;
  step.Begin();
  // Those ends have the labels that the alerts had, and so reach the same readers.
  if (const std::string_view reason = ReasonToEndAll(alerts, result, circumstances);
      !reason.empty())
    step.EndAll(reason);
  if (std::exchange(alerts.version, result.Version()) != result.Version()) {
    for (auto& [key, alert] : alerts.by_key) alert.absence = Absence::kQueryChanged;
  }
  const Period period = Period::Of(alerts.own_window, config.window_length);
  for (auto& [key, alert] : alerts.by_key) {
    if (period.FirstOf(alert.since) < circumstances.last_removal)
      alert.absence = std::max(alert.absence, Absence::kSwitchDrained);
  }
  if (const std::string labels = result.Labels().dump();
      std::exchange(alerts.labels, labels) != labels) {
    for (auto& [key, alert] : alerts.by_key) alert.has_new_labels = true;
  }
  if (std::exchange(alerts.own_window, result.Length()) != result.Length())
    alerts.period_since = window;
  if (RaisesAlerts(result)) {
    if (circumstances.skipped > 0) step.TakeSilence(window - circumstances.skipped);
    step.TakeGrouped(&Step::TakeResult, result);
    step.TellOfVictims();
  }
  if (alerts.by_key.empty()) alerts = {};
  return std::move(step.events);
}

std::vector<std::string> AlertEarly(const Config& config, const std::string& query, Window window,
                                    const ResultView& notice, QueryAlerts& alerts,
                                    LongLabels* long_labels, Window awaited) {
  if (!RaisesAlerts(notice)) return {};
  if (alerts.by_key.empty()) {
    alerts = {.version = notice.Version(),
              .labels = notice.Labels().dump(),
              .own_window = notice.Length(),
              .outages = std::move(alerts.outages),
              .period_since = notice.Length() > 0 ? window : 0};
  }
  Step step(config, query, window, alerts, long_labels);
  step.awaited = awaited;
  step.TakeGrouped(&Step::TakeNotice, notice);
  if (alerts.by_key.empty()) alerts = {};
  return std::move(step.events);
}

std::vector<std::string> EndAlerts(const Config& config, const std::string& query, Window window,
                                   std::string_view reason, QueryAlerts& alerts,
                                   LongLabels* long_labels) {
  Step step(config, query, window, alerts, long_labels);
  step.Begin();
  step.EndAll(reason);
  alerts = {};
  return std::move(step.events);
}

}  // namespace needlepoint::delivery
