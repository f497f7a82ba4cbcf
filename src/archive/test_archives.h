// For tests: three planners with disks, a record of all that is committed, and readers to hold to
// it.
#pragma once

#include <fmt/format.h>

#include "archive/history.h"
#include "archive/test_disk.h"
#include "base/dice.h"
#include "planner/test_planners.h"

namespace needlepoint::archive {

class ArchivesTest : public planner::PlannersTest {
 protected:
  using Lines = std::vector<std::string>;
  using LinesByQuery = std::map<std::string, Lines>;
  static constexpr Window kRetained = 10;

  // What a client of `watch` has had.
  struct Watcher {
    std::optional<delivery::Position> position;
    LinesByQuery lines;
  };

  ArchivesTest() {
    cluster_.config.retention = kRetained * kLength;
    for (auto& disk : disks_) disk = std::make_shared<MemoryDisk>();
    database_.Listen(listener_);
  }

  void Send(uint32_t from, protocol::NodeId to, const protocol::Message& message) override {
    if (to.role != protocol::Role::kPlanner) return PlannersTest::Send(from, to, message);
    for (int copies = lossy_ && dice_.Percent(20) ? 2 * dice_.Percent(50) : 1; copies > 0;
         --copies) {
      time_.After(dice_.Between(1, lossy_ ? 300 : 2) * kMillisecond, [=, this] {
        if (!planners_[to.index]) return;
        planners_[to.index]->environment.After(0, [=, this] {
          planners_[to.index]->node.Receive({protocol::Role::kPlanner, from}, message, 0);
        });
      });
    }
  }

  MemoryDisk& DiskOf(size_t planner) { return static_cast<MemoryDisk&>(*disks_[planner]); }
  Window Floor() { return control::TestCursors(database_).floor; }
  std::string Problems(int planner = 0) {
    return fmt::to_string(fmt::join(Node(planner).archiver().standing().problems, " "));
  }

  query::Result RandomResult(const std::string& name, Window window) {
    std::map<std::string, int64_t> rows;
    if (attacked_ && name == "a") rows["192.0.2.1"] = 1'000;
    for (int64_t i = dice_.Percent(30) ? dice_.Between(1, most_rows_) : 0; i > 0; --i) {
      rows[fmt::format("10.0.{}.{}", dice_.Below(256), dice_.Below(256))] =
          dice_.Between(1, 1 << 30);
    }
    query::Result result =
        control::TestResult(name, window, rows, Lines(dice_.Percent(10), "192.0.2.0/24"));
    result.start = window * kLength;
    result.labels = labels_;
    return result;
  }

  // The results of queries `a` and `b`.
  void Play(Window windows) {
    for (; windows > 0; --windows, ++next_) {
      time_.RunFor(kLength);
      control::PutResults(database_, {RandomResult("b", next_)});
      control::PutResults(database_, {RandomResult("a", next_)}, next_ + 1);
    }
  }
  // As after a stop.
  void Leap(Window windows) {
    for (const char* name : {"b", "a"}) {
      control::PutRepeated(database_, next_, RandomResult(name, next_ + windows - 1), kLength);
    }
    next_ += windows;
  }

  // As after an outage of the store.
  void CatchUp(Window windows) {
    time_.RunFor(windows * kLength);
    for (const char* name : {"b", "a"}) {
      std::vector<query::Result> results;
      results.reserve(windows);
      for (Window i = 0; i < windows; ++i) results.push_back(RandomResult(name, next_ + i));
      control::PutBundle(database_, results);
    }
    next_ += windows;
  }

  // With no query, the events of all.
  absl::StatusOr<Lines> History(int planner, const std::string& query, Window first = 0,
                                Window last = kNever) {
    Lines lines;
    lost_.clear();
    for (std::optional at = HistoryCursor::Of(first, last); at;) {
      planner::PlannerNode& node = Node(planner);
      const HistoryRequest request = query.empty() ? HistoryRequest{node.events(), {}, *at}
                                                   : HistoryRequest{node.results(), {query}, *at};
      NP_ASSIGN_OR_RETURN(const HistoryPage page, Await<HistoryPage>([&](auto done) {
                            ReadHistory(node.context(), node.archive(), request, done);
                          }));
      lines.insert(lines.end(), page.lines.begin(), page.lines.end());
      lost_ += page.lost;
      at = page.next;
    }
    return lines;
  }
  Lines Committed(const std::string& query, Window first = 0, Window last = kNever) {
    Lines lines;
    for (const auto& [key, stored] : query.empty() ? events_ : results_) {
      if (key.first < first || key.first > last || (!query.empty() && key.second != query))
        continue;
      lines.insert(lines.end(), stored.begin(), stored.end());
    }
    return lines;
  }

  // Reads until it has caught up, or for so many pages.
  absl::Status Watch(int planner, Watcher& watcher, int64_t pages = 1'000) {
    using delivery::Subscription;
    const store::Revision end = database_.revision();
    const Subscription::Options options{.position = watcher.position,
                                        .from = 0,
                                        .from_oldest = from_oldest_,
                                        .older = &Node(planner).archive(),
                                        .on_gap = on_gap_};
    NP_ASSIGN_OR_RETURN(const auto reader, Await<std::shared_ptr<Subscription>>([&](auto done) {
                          Subscription::Open(Node(planner).results(), options, done);
                        }));
    for (; pages > 0 && reader->position().done < end; --pages) {
      NP_ASSIGN_OR_RETURN(const auto page,
                          Await<Subscription::Page>([&](auto done) { reader->Next(done); }));
      for (const delivery::Delivery& one : page) {
        watcher.lines[one.record->query].push_back(one.line());
        watcher.position = one.after;
        if (lossy_ && dice_.Percent(2)) return absl::UnavailableError("the connection broke");
      }
      watcher.position = reader->position();
    }
    return absl::OkStatus();
  }

  void ExpectWholeAt(int planner, Watcher watcher = {}) {
    for (const char* query : {"a", "b", ""}) {
      const absl::StatusOr<Lines> lines = History(planner, query);
      ASSERT_EQ(lines.status(), absl::OkStatus()) << "planner " << planner;
      EXPECT_EQ(lines->size(), Committed(query).size()) << "planner " << planner << ' ' << query;
      EXPECT_TRUE(*lines == Committed(query) && lost_.empty())
          << "planner " << planner << ' ' << query;
    }
    EXPECT_EQ(Watch(planner, watcher), absl::OkStatus());
    for (const char* query : {"a", "b"})
      EXPECT_EQ(watcher.lines[query].size(), Committed(query).size()) << query;
    EXPECT_TRUE(watcher.lines == (LinesByQuery{{"a", Committed("a")}, {"b", Committed("b")}}));
  }

  void NotePut(const store::Entry& put) {
    if (store::kResults.Parse(put.key)) {
      const store::StoredResult result = store::DecodeResult(put).value();
      for (Window window = result.repeats.First(result.window); window <= result.window;
           window += result.repeats.period) {
        results_[{window, result.query}] = {result.At(window).line};
      }
    } else if (const auto id = delivery::kEventLog.keys.Parse(put.key)) {
      events_[{id->window, id->query}] = delivery::kEventLog.Decode(put)->lines;
    }
  }

  Dice dice_{1};
  bool lossy_ = false;
  std::function<void(const absl::Status&)> on_gap_;  // For Watch.
  bool from_oldest_ = false;                         // Likewise.
  int64_t most_rows_ = 3;
  bool attacked_ = false;
  std::map<std::string, std::string> labels_;
  Window next_ = kFirst;
  std::map<std::pair<Window, std::string>, Lines> results_;
  std::map<std::pair<Window, std::string>, Lines> events_;
  Windows lost_;  // As the last History was told.
  const std::shared_ptr<store::MemoryDatabase::Listener> listener_ =
      std::make_shared<store::MemoryDatabase::Listener>(
          std::bind_front(&ArchivesTest::NotePut, this));
};

}  // namespace needlepoint::archive
