#include "delivery/alert.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/source_path.h"
#include "control/packed_record.h"
#include "delivery/alerts.h"

namespace needlepoint::delivery {
namespace {

// Steps that the rules of release 0.7.0 took from each phase, with the bytes that it stored before
// and after. Never record them again with a later release.
Json RecordedSteps() {
  return Json::parse(std::ifstream(SourcePath("src/delivery/testdata/alerts-0.7.0.json")));
}

template <typename T>
T UnpackRecorded(const std::string& base64) {
  std::string bytes;
  NP_CHECK(absl::Base64Unescape(base64, &bytes));
  return control::UnpackRecord<T>(bytes).value();
}

TEST(StoredAlert, GoesOnFromEachPhaseAsInTheLastRelease) {
  std::set<Phase> phases;
  for (const Json& step : RecordedSteps()) {
    auto alerts = UnpackRecorded<QueryAlerts>(step["before"]);
    for (const auto& [key, alert] : alerts.by_key) phases.insert(alert.phase);
    const Config config{.alert_start_hold = step["start_hold"].get<Nanos>() * kSecond};
    const ResultView result = ResultView::Of(step["result"]).value();
    // That release ended such an alert, though the switch may still carry its attack.
    if (absl::StrContains(step["events"].dump(), "no_longer_seen") &&
        alerts.outages.BeganIn(alerts.by_key.begin()->second.since + 1, kNever)) {
      EXPECT_THAT(AdvanceAlerts(config, "q", step["result"]["window"], result, alerts),
                  testing::IsEmpty());
      EXPECT_EQ(alerts.by_key.size(), 1);
      continue;
    }
    EXPECT_EQ(Json(AdvanceAlerts(config, "q", step["result"]["window"], result, alerts)),
              step["events"]);
    alerts.outages.dated_from = kNever;  // That release lacks it.
    EXPECT_EQ(alerts, UnpackRecorded<QueryAlerts>(step["after"])) << step;
  }
  EXPECT_THAT(phases,
              testing::IsSupersetOf({Phase::kHoldingSuspect, Phase::kHolding, Phase::kSuspected,
                                     Phase::kCertain, Phase::kSuspectedAgain, Phase::kEnded}));
}

// That release stores every member, and gives one that is left out its default.
TEST(StoredAlert, IsWrittenAsTheLastReleaseReadsIt) {
  const nlohmann::json defaults = nlohmann::json::parse(R"({
      "since": 0, "announced": 0, "started": false, "absent_since": 9223372036854775807,
      "unseen_since": 9223372036854775807, "quiet_since": 9223372036854775807, "values": "",
      "exact": false, "suspected": false, "awaits_row": false, "began": 9223372036854775807,
      "course": {"window": 0, "values": "", "exact": false, "peak": "", "peak_exact": false},
      "suspect_values": "", "suspect_window": 0, "of_earlier_version": false, "unseen": "",
      "behind_drain": false, "id": "", "shared_by": "", "named": [], "end": "", "end_window": 0,
      "has_new_labels": false})");
  for (const Json& step : RecordedSteps()) {
    const auto stored = UnpackRecorded<nlohmann::json>(step["before"]);
    for (nlohmann::json theirs : stored.at("by_key")) {
      nlohmann::json ours = defaults;
      ours.update(theirs.get<Alert>());
      // It reads neither of these then.
      if (theirs.value("suspect_values", "").empty()) theirs["suspect_window"] = 0;
      if (theirs["of_earlier_version"]) theirs["behind_drain"] = false;
      EXPECT_EQ(ours, theirs);
    }
  }
}

}  // namespace
}  // namespace needlepoint::delivery
