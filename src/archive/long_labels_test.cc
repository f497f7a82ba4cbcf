// Readers get whole events in small pages, however long the labels that an earlier release stored.
#include "archive/test_archives.h"

namespace needlepoint::archive {
namespace {

class LongLabelsTest : public ArchivesTest, public testing::WithParamInterface<uint32_t> {
 protected:
  void ExpectWholeEvents(const Lines& events) {
    EXPECT_TRUE(History(0, "", kFirst, kFirst).value() == events);
    const auto page = Await<HistoryPage>([&](auto done) {
      ReadHistory(Node().context(), Node().archive(),
                  {Node().events(), {}, HistoryCursor::Of(kFirst, kFirst)}, done);
    });
    EXPECT_LT(page.value().lines.size(), events.size());

    using delivery::Subscription;
    const auto reader = Await<std::shared_ptr<Subscription>>([&](auto done) {
      Subscription::Open(Node().events(), {.from = kFirst, .older = &Node().archive()}, done);
    });
    Lines streamed;
    for (int i = 0; i < 100 && streamed.size() < events.size(); ++i) {
      const auto next = Await<Subscription::Page>([&](auto done) { reader.value()->Next(done); });
      const auto is_long = [](const auto& one) { return one.line().size() > 80'000; };
      EXPECT_LT(std::ranges::count_if(next.value(), is_long), 20);
      for (const delivery::Delivery& one : *next) streamed.push_back(one.line());
    }
    streamed.resize(events.size());
    EXPECT_TRUE(streamed == events);
  }
};

TEST_P(LongLabelsTest, EventsComeWholeFromTheStoreAndTheArchive) {
  Start();
  ASSERT_TRUE(Submit({.level = GetParam()}).ok());
  std::map<std::string, int64_t> rows;
  for (int i = 0; i < 250; ++i) rows[fmt::format("192.0.2.{}", i)] = 1;
  query::Result result = control::TestResult("a", kFirst, rows);
  result.labels["note"] = std::string(80'000, 'x');
  delivery::QueryAlerts alerts;
  const Lines events = delivery::AdvanceAlerts(
      cluster_.config, "a", kFirst,
      delivery::ResultView::Parse(query::FormatResult(result)).value(), alerts);
  ASSERT_EQ(events.size(), 250);
  control::PutResults(database_, {result}, ++next_);
  Play(2);
  ExpectWholeEvents(events);
  Play(40);
  ASSERT_GT(Floor(), kFirst);
  ExpectWholeEvents(events);
}

INSTANTIATE_TEST_SUITE_P(Levels, LongLabelsTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace needlepoint::archive
