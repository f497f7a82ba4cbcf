// Works through one question at a planner: asks every switch about a few spans at a time, and turns
// the reports into results. Where the groups that were withheld matter, it asks again for more.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "past/allowance.h"
#include "past/question.h"
#include "runtime/environment.h"

namespace needlepoint::past {

// It stops when it is destroyed. Make it with std::make_shared.
class Inquiry : public std::enable_shared_from_this<Inquiry> {
 public:
  struct Progress {
    int64_t windows = 0;
    int64_t windows_done = 0;
    int64_t tuples = 0;
    bool awaits_budget = false;
  };

  // `yield` lowers the priority of the thread that calls it, and may be null.
  Inquiry(std::shared_ptr<const Question> question, runtime::Environment& environment,
          std::shared_ptr<Allowance> allowance, std::function<void()> yield = nullptr);
  ~Inquiry();

  void Start();
  void Receive(uint32_t from, protocol::RecordingReport& report);

  // Calls it once, when the next round has ended. It replaces an earlier one.
  void OnChange(std::function<void()> callback) { on_change_ = std::move(callback); }

  // Forgets the results before that one, which makes room for more.
  void Release(int64_t first);
  const Question& question() const { return *question_; }
  int64_t first_held() const { return first_held_; }
  const std::deque<std::string>& lines() const { return lines_; }  // From `first_held` on.
  bool IsDone() const { return next_span_ == question_->spans; }
  Progress progress() const;

 private:
  struct Source {
    enum class Stage : uint8_t { kToAsk, kAsked, kOver };

    int64_t rows = 0;        // Its credit for each scan of each span.
    bool is_silent = false;  // It is still asked, but not waited for.

    // Of the present round.
    Stage stage = Stage::kOver;
    int64_t credit = 0;
    Nanos asked = 0;
    Nanos give_up = 0;
    bool lacks_tables = false;
    Nanos tables_sent = -kNever;
    int64_t windows_read = 0;
  };
  using Reports = std::vector<std::vector<protocol::RecordedScan>>;  // By switch.

  struct Conclusion {
    std::string line;
    std::vector<bool> withheld;  // By switch. Empty unless more rows would help.
  };

  // Of the first spans, if their results are large. A report that does not fit its ask is dropped.
  static std::vector<Conclusion> ConcludeRound(const Question& question, int64_t first,
                                               int64_t spans, const std::vector<int64_t>& rows,
                                               Reports& reports);

  void Tick();
  void Step();
  bool BeginRound();
  void Ask(size_t s, Nanos now);
  void Finish(size_t s, int64_t tuples);
  void EndRound();
  void Take(std::vector<Conclusion> found);
  int64_t MostRowsOfSwitch() const;
  bool Deepen(const std::vector<bool>& withheld);

  const std::shared_ptr<const Question> question_;
  runtime::Environment& environment_;
  const std::shared_ptr<Allowance> allowance_;
  const std::function<void()> yield_;
  const uint64_t fingerprint_;
  int64_t most_rows_ = 0;  // For each scan, from all switches in one round.
  size_t table_bytes_ = 0;
  std::map<uint32_t, size_t> places_;  // By id.
  std::vector<Source> sources_;

  int64_t next_span_ = 0;
  int64_t usual_spans_ = 1;
  int64_t round_spans_ = 0;  // 0 between rounds.
  uint64_t round_id_ = 0;
  bool is_concluding_ = false;
  Reports reports_;

  std::deque<std::string> lines_;
  int64_t first_held_ = 0;
  size_t held_bytes_ = 0;
  int64_t tuples_ = 0;
  bool awaits_budget_ = false;
  std::function<void()> on_change_;
};

}  // namespace needlepoint::past
