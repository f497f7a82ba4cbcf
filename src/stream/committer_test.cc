#include "stream/committer.h"

#include <random>

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using CommitterTest = Rig;

TEST_F(CommitterTest, ABacklogOfLargeResultsIsStoredInWindowOrder) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  std::vector<planning::PlannedQuery> queries;
  for (int i = 0; i < 12; ++i) {
    std::string& label = queries.emplace_back(Query(fmt::format("q{}", i), 0)).labels["bulk"];
    while (label.size() < 40'000) label += fmt::format("{:x}", random());
  }
  Publish(kFirst, queries);
  Launch(1, 4);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].store_down = true;
  time_.RunFor(60 * kWindow);
  hosts_[0].store_down = false;
  time_.RunFor(2 * kWindow);

  std::vector<store::Entry> stored =
      database_.Apply({.then = {store::GetKeys(store::kResults.From(0))}})->entries[0];
  ASSERT_GE(stored.size(), 60 * queries.size());
  std::ranges::stable_sort(stored, {}, &store::Entry::modified);
  Window furthest = kFirst;
  for (const store::Entry& entry : stored) {
    const Window window = store::kResults.Parse(entry.key).value().window;
    furthest = std::max(furthest, window);
    ASSERT_LT(furthest - window, 10) << entry.key;
  }
}

}  // namespace
}  // namespace needlepoint::stream
