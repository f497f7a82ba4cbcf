#include "allocate/chooser.h"

#include <gtest/gtest.h>

#include <deque>

#include "allocate/candidates.h"
#include "allocate/coarse_forms.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

// Queries with high thresholds have few forms, and reach their last while the others still miss.
TEST(ChooseForms, RefusesNoneIfAllFitAtTheirCoarsest) {
  const auto scenario = split::SmallScenario(10'000, 1);
  Network network{.topology = scenario->traffic().topology};
  network.config.stream_nodes = 1;
  network.config.budget = 20'000;
  const Training training(scenario->SampleTraining(100'000), network.config.window_length);
  std::deque<query::Query> queries;
  std::deque<Draft> drafts;
  std::vector<Applicant> applicants;
  for (int i = 0; i < 72; ++i) {
    const query::Query& query = queries.emplace_back(query::CompileBody(
        fmt::format("packets | reduce n = count() by ip.dst | filter n > {}", 1 << (i % 18)),
        fmt::format("q{}", i)));
    drafts.push_back({BestCandidate(query, training, network)});
    applicants.push_back({&query, &drafts.back()});
  }
  const RoomCheck room = [](const std::vector<AllocatedQuery>& forms) {
    return std::ranges::count(forms, kCoarsest, &AllocatedQuery::coarseness) == std::ssize(forms)
               ? absl::OkStatus()
               : OverLimit("register_bits_per_stage is used up");
  };
  ChooseForms(applicants, {.tuples = Ledger::OfDemands({}, false, network.config), .room = room},
              training, network);
  for (const Draft& draft : drafts) EXPECT_TRUE(draft.form) << draft.best.name << ": " << draft.why;
}

// Each check is a layout of all the running queries.
TEST(ChooseForms, RefusesOneQueryAfterFewChecks) {
  const auto scenario = split::SmallScenario(10'000, 1);
  const Network network{.topology = scenario->traffic().topology};
  const Training training(scenario->SampleTraining(100'000), network.config.window_length);
  const query::Query query =
      query::CompileBody("packets | reduce n = count() by ip.dst | filter n > 10");
  for (const Claim claim : {Claim::kNewcomers, Claim::kLateNewcomers}) {
    Draft draft{BestCandidate(query, training, network)};
    int checks = 0;
    const RoomCheck room = [&](const std::vector<AllocatedQuery>&) {
      return OverLimit("check {} failed", ++checks);
    };
    ChooseForms(std::array{Applicant{&query, &draft}},
                {claim, Ledger::OfDemands({}, false, network.config), room}, training, network);
    EXPECT_FALSE(draft.form);
    EXPECT_LE(checks, 5);
  }
}

}  // namespace
}  // namespace needlepoint::allocate
