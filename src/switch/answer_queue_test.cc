#include "switch/answer_queue.h"

#include <gtest/gtest.h>

#include "base/wire.h"
#include "protocol/pieces.h"

namespace needlepoint::switches {
namespace {

using enum protocol::Report::Progress;

class AnswerQueueTest : public testing::Test {
 protected:
  // The view is the number of entries that the table holds.
  static std::optional<program::Section> List(const program::Ask& ask) {
    if (ask.view == 0) return std::nullopt;
    program::Section section;
    for (uint32_t i = 0; i < ask.view && i < ask.limit; ++i) section.entries.push_back({{i}});
    if (ask.view > ask.limit) section.withheld = {static_cast<uint32_t>(ask.view - ask.limit)};
    return section;
  }

  protocol::Report Serve(std::vector<program::Ask> asks, std::vector<protocol::Turn> turns,
                         AnswerQueue::Answerer answer = List) {
    protocol::Pull pull{.asks = std::move(asks), .turns = std::move(turns)};
    protocol::Report report;
    queue_.Serve(pull, now_, answer, report);
    return report;
  }

  AnswerQueue queue_{7, /*max_bytes=*/20'000};
  Nanos now_ = 0;
};

TEST_F(AnswerQueueTest, PiecesOfAnySizeKeepToTheCreditAndAddUpToTheAnswer) {
  program::Section whole = *List({.view = 9, .limit = 4});
  whole.spills = {{1}, {2}, {3}};
  whole.exhausted = true;
  for (const int64_t port : {22, 23, 25}) whole.mirrored.Add({port});
  program::Section second = whole;
  second.ask = 1;
  for (uint32_t credit = 1; credit < 25; ++credit) {
    std::vector<program::Section> answer;
    int64_t left = 2 * whole.Tuples();
    protocol::Report report = Serve({{}, {}}, {{2, credit}}, [&](const auto&) { return whole; });
    for (;; report = Serve({}, {{.asks = 2, .credit = credit, .ticket = report.first_ticket}})) {
      int64_t sent = 0;
      for (const program::Section& piece : report.sections) {
        sent += piece.Tuples();
        protocol::AddPiece(answer, piece);
      }
      ASSERT_EQ(sent, std::min<int64_t>(credit, left));
      ASSERT_EQ(report.queued_tuples, left -= sent);
      ASSERT_EQ(report.turns.at(0), left > 0 ? kQueued : kFinished);
      if (left == 0) break;
    }
    EXPECT_EQ(wire::Encode(answer), wire::Encode(std::vector{whole, second}));
  }
}

TEST_F(AnswerQueueTest, OnlySilenceIsFinishedWithoutCredit) {
  const protocol::Report report = Serve({{.view = 1, .limit = 1}, {}}, {{1}, {1}, {1}});
  EXPECT_TRUE(report.sections.empty());
  EXPECT_EQ(report.turns, (std::vector{kQueued, kFinished, kForgotten}));
}

TEST_F(AnswerQueueTest, ATicketServesOnceAndNotAfterItsAnswerIsDropped) {
  const auto queue = [&] { return Serve({{.view = 100, .limit = 100}}, {{1}}).first_ticket; };
  const auto claim = [&](uint64_t ticket) { return Serve({}, {{1, 100, 0, ticket}}).turns.at(0); };
  const uint64_t crowded_out = queue();
  const uint64_t kept = queue();
  EXPECT_EQ(claim(crowded_out), kForgotten);
  EXPECT_EQ(claim(kept), kFinished);
  EXPECT_EQ(claim(kept), kForgotten);
  const uint64_t old = queue();
  queue_.Trim(now_ += AnswerQueue::kLongestWait + 1);
  EXPECT_EQ(claim(old), kForgotten);
}

TEST_F(AnswerQueueTest, AnAnswerThatMayBeCutEndsAtTheCreditAndSaysWhatItWithholds) {
  const protocol::Report report =
      Serve({{.view = 50, .limit = 50}}, {{.asks = 1, .credit = 10, .may_cut = true}});
  EXPECT_EQ(report.turns.at(0), kFinished);
  EXPECT_EQ(report.sections.at(0).entries.size(), 9);
  EXPECT_EQ(report.sections[0].withheld.value().entries, 41);
}

TEST_F(AnswerQueueTest, ALimitIsLiftedOnlyIfThatMakesTheAnswerWhole) {
  const protocol::Report report =
      Serve({{.view = 12, .limit = 5}, {.view = 13, .limit = 5}}, {{1, 99, 7}, {1, 99, 7}});
  EXPECT_EQ(report.sections.at(0).Tuples(), 12);
  EXPECT_EQ(report.sections.at(1).entries.size(), 5);
}

}  // namespace
}  // namespace needlepoint::switches
