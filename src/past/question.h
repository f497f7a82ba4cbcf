// A question about the past, and how the switches' reports become its results.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "past/merged_scan.h"
#include "past/scans.h"
#include "plan/members.h"
#include "protocol/messages.h"
#include "query/result.h"

namespace needlepoint::past {

struct Request {
  query::Query query;
  Window from = 0;
  std::optional<Window> to;  // By default the last that has closed, unless there is a count.
  std::optional<int64_t> count;
  bool total = false;  // One result is to cover all the windows.
  int64_t one_in = 1;  // Denser samples are thinned to this.
};

// It never changes, so other threads may read it.
struct Question {
  struct Switch {
    std::string name;
    uint32_t id = 0;                          // Its latest.
    std::vector<protocol::WindowSpan> terms;  // None if it joined only after the windows.
    std::vector<std::string> addresses;       // By term.
  };

  // `now` is the open window. The members and drains are of the latest plan, which starts at
  // `plan_from`. In the `undone` windows, the members were those of plans that a restore has
  // undone.
  static absl::StatusOr<std::shared_ptr<const Question>> Make(
      Request request, const Config& config, const Timeline& timeline, Window now,
      const plan::Members& members, std::vector<plan::Drain> drains, Window plan_from,
      std::vector<protocol::WindowSpan> undone = {});

  // False if a later plan has other switches in its windows, or has ended a drain in them.
  bool HoldsUnder(const plan::Members& members, const std::vector<plan::Drain>& later_drains,
                  Window plan_from) const;

  // Those of the span's windows in which the switch was a member.
  int64_t WindowsServed(const Switch& member, int64_t span) const;
  Window FirstOf(int64_t span) const { return first + span * windows; }

  query::Query query;
  ScannedQuery scanned;
  std::deque<ScanShape> shapes;  // By scan.
  Nanos window_length = 0;
  double chance = 0;
  Window first = 0;
  int64_t windows = 1;  // In each span, which gets one result.
  int64_t spans = 0;
  int64_t one_in = 1;
  std::vector<Switch> switches;
  std::vector<plan::Drain> drains;  // Only the windows that are known to be drained.
  bool looks_ahead = false;         // Some of its windows had not closed when it was asked.
  bool starts_late = false;         // It was asked about a time before the cluster began too.
  Window asked_in = 0;
  std::vector<protocol::WindowSpan> undone;
  uint32_t level = 1;  // Of the protocol.
};

struct Finding {
  query::Result result;
  bool wants_more_rows = false;  // They would make it much narrower.
};

// By switch, its scans of the span. They must fit, or be none if it has not reported.
Finding Conclude(const Question& question, int64_t span,
                 std::span<const std::span<const protocol::RecordedScan>> reports);

}  // namespace needlepoint::past
