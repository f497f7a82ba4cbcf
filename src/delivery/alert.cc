#include "delivery/alert.h"

#include <fmt/format.h>

#include <array>

namespace needlepoint::delivery {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Course, window, values, exact, peak, peak_exact)

namespace {

// Calls `visit` with the stored name and the member, for those that are stored as they are.
void VisitPlainMembers(auto& alert, const auto& visit) {
  const Alert fresh;
  visit("since", alert.since, fresh.since);
  visit("announced", alert.announced, fresh.announced);
  visit("absent_since", alert.absent_since, fresh.absent_since);
  visit("unseen_since", alert.unseen_since, fresh.unseen_since);
  visit("quiet_since", alert.quiet_since, fresh.quiet_since);
  visit("back_since", alert.back_since, fresh.back_since);
  visit("values", alert.values, fresh.values);
  visit("exact", alert.exact, fresh.exact);
  visit("course", alert.course, fresh.course);
  visit("began", alert.began, fresh.began);
  visit("id", alert.id, fresh.id);
  visit("unseen", alert.listed.unseen, fresh.listed.unseen);
  visit("shared_by", alert.listed.shared_by, fresh.listed.shared_by);
  visit("named", alert.listed.named, fresh.listed.named);
  visit("prefixes", alert.listed.prefixes, fresh.listed.prefixes);
  visit("untold", alert.listed.untold, fresh.listed.untold);
  visit("has_new_labels", alert.has_new_labels, fresh.has_new_labels);
  const bool ended = alert.phase == Phase::kEnded;
  visit(ended ? "end" : "suspect_values", alert.of_phase.text, fresh.of_phase.text);
  visit(ended ? "end_window" : "suspect_window", alert.of_phase.window, fresh.of_phase.window);
}

void VisitStoredMembers(const Alert& alert, const auto& put) {
  VisitPlainMembers(alert, put);
  put("started", alert.IsFiring(), false);
  put("suspected", alert.IsSuspected(), false);
  put("early", alert.phase == Phase::kEarly, false);
  put("awaits_row", alert.phase == Phase::kSuspectedAgain, false);
  put("of_earlier_version", alert.absence == Absence::kQueryChanged, false);
  put("behind_drain", alert.absence == Absence::kSwitchDrained, false);
}

// Writes JSON without building its tree, as that took most of the time of storing an alert.
struct Writer {
  void Value(bool flag) { text += flag ? "true" : "false"; }
  void Value(int64_t number) {
    const fmt::format_int digits(number);
    text.append(digits.data(), digits.size());
  }
  void Value(const NamedBuckets& named) { text += nlohmann::json(named).dump(); }
  void Value(std::string_view value) {
    text += '"';
    for (const char c : value) {
      if (c == '"' || c == '\\') text += '\\';
      if (static_cast<unsigned char>(c) >= ' ') {
        text += c;
      } else {
        text += fmt::format("\\u{:04x}", static_cast<int>(c));
      }
    }
    text += '"';
  }
  void Value(const Course& course) {
    text += '{';
    Member("window", course.window);
    Member("values", course.values);
    Member("exact", course.exact);
    Member("peak", course.peak);
    Member("peak_exact", course.peak_exact);
    text.back() = '}';
  }
  void Member(std::string_view name, const auto& value) {
    text.append("\"").append(name).append("\":");
    Value(value);
    text += ',';
  }

  std::string& text;
};

Phase StoredPhase(const nlohmann::json& json) {
  if (!json.value("end", "").empty()) return Phase::kEnded;
  const bool suspected = json.value("suspected", false);
  if (!json.value("started", false)) return suspected ? Phase::kHoldingSuspect : Phase::kHolding;
  if (suspected) return Phase::kSuspected;
  if (json.value("early", false)) return Phase::kEarly;
  return json.value("awaits_row", false) ? Phase::kSuspectedAgain : Phase::kCertain;
}

}  // namespace

Transition TransitionOf(Phase phase, Evidence evidence) {
  using enum Phase;
  using enum Announcement;
  using enum Evidence;
  struct Rule {
    Phase first;  // It is for the phases from this one
    Phase last;   // to this.
    Evidence evidence;
    Transition transition;
  };
  static constexpr std::array kRules = std::to_array<Rule>({
      {kHoldingSuspect, kHolding, kSuspectInHold, {kHoldingSuspect, kNothing}},
      {kHoldingSuspect, kHolding, kRowInHold, {kHolding, kNothing}},
      {kHoldingSuspect, kHolding, kSuspect, {kSuspected, kStart}},
      {kHoldingSuspect, kHolding, kRow, {kCertain, kStart}},
      {kHoldingSuspect, kHolding, kProof, {kEarly, kStart}},
      {kHoldingSuspect, kHolding, kOver, {kEnded, kNothing}},
      {kSuspected, kSuspected, kSuspect, {kSuspected, kUpdateIfNews}},
      {kSuspected, kSuspected, kRow, {kCertain, kUpdate}},
      {kSuspected, kSuspected, kProof, {kEarly, kUpdate}},
      // Receivers would take a second event of that window for a repeat.
      {kEarly, kEarly, kRow, {kCertain, kNothing}},
      {kCertain, kCertain, kRow, {kCertain, kUpdateIfNews}},
      {kCertain, kSuspectedAgain, kSuspect, {kSuspectedAgain, kSuspicionIfNews}},
      {kSuspectedAgain, kSuspectedAgain, kRow, {kCertain, kUpdate}},
      {kSuspectedAgain, kSuspectedAgain, kProof, {kEarly, kUpdate}},
      {kSuspected, kSuspectedAgain, kOver, {kEnded, kEnd}},
      {kEnded, kEnded, kOver, {kEnded, kEarlierEnd}},
  });
  for (const Rule& rule : kRules) {
    if (rule.first <= phase && phase <= rule.last && rule.evidence == evidence)
      return rule.transition;
  }
  return {phase, kNothing};
}

void Alert::TakeLastValues() {
  if (course.values.empty()) return;
  values = course.values;
  exact = course.exact;
}

// Only a query that could have had the key clears it.
std::string_view Alert::ReasonForAbsence() const {
  if (IsSuspected()) return "no_longer_suspected";
  if (absence == Absence::kQueryChanged) return "query_changed";
  return absence == Absence::kSwitchDrained ? "switch_drained" : "cleared";
}

void to_json(nlohmann::json& json, const Alert& alert) {
  json = nlohmann::json::object();
  VisitStoredMembers(alert, [&json](const char* name, const auto& member, const auto& usual) {
    if (member != usual) json[name] = member;
  });
}

void AppendStored(std::string& text, std::string_view name, const Alert& alert) {
  Writer writer{text};
  writer.Value(name);
  text += ":{";
  VisitStoredMembers(alert, [&](std::string_view stored, const auto& member, const auto& usual) {
    if (member != usual) writer.Member(stored, member);
  });
  if (text.back() == ',') text.pop_back();
  text += "},";
}

void from_json(const nlohmann::json& json, Alert& alert) {
  alert = {.phase = StoredPhase(json)};
  VisitPlainMembers(alert, [&json](const char* name, auto& member, const auto& /*usual*/) {
    if (const auto stored = json.find(name); stored != json.end()) stored->get_to(member);
  });
  // Earlier releases keep the window after the phase is over.
  if (alert.of_phase.text.empty()) alert.of_phase = {};
  if (json.value("behind_drain", false)) alert.absence = Absence::kSwitchDrained;
  if (json.value("of_earlier_version", false)) alert.absence = Absence::kQueryChanged;
}

}  // namespace needlepoint::delivery
