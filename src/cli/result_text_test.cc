#include "cli/result_text.h"

#include <gtest/gtest.h>

namespace needlepoint::cli {
namespace {

TEST(ResultTextTest, ShowsTheLargestRowsFirstAndNoControlCharacters) {
  const auto result = nlohmann::ordered_json::parse(R"({
    "query": "names", "version": 2, "window": 7, "start": "T", "status": "degraded",
    "keys": ["name"], "rows": [{"name": "a", "n": 5}, {"name": "\u001b[2J\u009b", "n": 90}],
    "affected": [{"keys": {}, "reason": "switch_missing", "bounds": {"n": [0, null]},
                  "switches": ["ams-1"]}]})");
  EXPECT_EQ(ResultText(result),
            "T  window 7  names v2  degraded, 2 rows\n"
            "  name             n\n"
            "  \\x1b[2J\\xc2\\x9b  90\n"
            "  a                5\n"
            "  switch_missing: any key, with n=0..; missing ams-1\n");
}

TEST(ResultTextTest, AnEventSaysWhenItIsOnlySuspected) {
  auto event = nlohmann::ordered_json::parse(R"({"event": "start", "start": "T", "id": "a1",
    "query": "q", "key": {"port": 80}, "values": {"n": 5}, "exact": false})");
  EXPECT_EQ(EventText(event), "T  start   q  port=80  n=5 (lower bounds)  [a1]\n");
  event["certainty"] = "suspected";
  EXPECT_EQ(EventText(event), "T  start   q  port=80  n=5 (suspected)  [a1]\n");
}

TEST(ResultTextTest, AnEndSaysHowLongAndHowLargeTheAttackWas) {
  const auto event = nlohmann::ordered_json::parse(R"({"event": "end", "start": "T", "id": "a1",
    "query": "q", "key": {"port": 80}, "values": {"n": 5}, "exact": true, "certainty": "certain",
    "duration_seconds": 93, "peak": {"n": 9}, "peak_exact": false, "reason": "cleared"})");
  EXPECT_EQ(EventText(event),
            "T  end     q  port=80  cleared after 1m33s, peak at least n=9, last n=5  [a1]\n");
}

TEST(ResultTextTest, AResultAndAnEventNameTheirDrainedSwitches) {
  const auto both = nlohmann::ordered_json::parse(R"({"event": "start", "start": "T", "id": "a1",
    "query": "q", "key": {}, "values": {"n": 5}, "version": 1, "window": 7, "status": "exact",
    "keys": [], "rows": [], "affected": [], "drained": ["ams-2"]})");
  EXPECT_EQ(ResultText(both), "T  window 7  q v1  exact, 0 rows\n  without the drained ams-2\n");
  EXPECT_EQ(EventText(both), "T  start   q    n=5, without the drained ams-2  [a1]\n");
}

}  // namespace
}  // namespace needlepoint::cli
