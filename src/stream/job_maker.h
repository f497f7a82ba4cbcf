// Sets up jobs, with what this node remembers of each query's earlier runs.
#pragma once

#include <map>
#include <string>

#include "stream/job.h"

namespace needlepoint::stream {

using RunFactory = std::function<std::unique_ptr<dataflow::QueryRun>(dataflow::RunSetup)>;

class JobMaker {
 public:
  JobMaker(const Context& context, RunFactory make_run, DebtBook& book, Contacts contacts)
      : context_(context), make_run_(std::move(make_run)), book_(book), contacts_(contacts) {}

  // For the whole debt, or for a peer's part of it. Null while a plan is being loaded.
  std::unique_ptr<Job> Make(const Debt& debt, const messages::Delegate* part = nullptr);

  void Remember(const Job& job, const Finished& finished);

  // The tuples that are enough for a run like the query's recent ones.
  int64_t Usual(const planning::PlannedQuery& query) const;

  // For Pong::throttled.
  uint64_t ThrottledSince(Window window) const;

  bool RanSince(const planning::PlannedQuery& query, Window window) const;

 private:
  struct Memory {
    int64_t version = 0;
    Window window = 0;
    std::shared_ptr<const dataflow::Hints> hints;
    bool hungry = false;
    bool throttled = false;
    std::optional<int64_t> tuples;  // A fading peak, of the runs that had all that they wanted.
  };

  bool WasThrottled(const Debt& debt) const;
  const Memory* Recall(const planning::PlannedQuery& query) const;
  std::optional<dataflow::Layout> LayoutIn(Window window, const Debt& debt);

  const Context& context_;
  const RunFactory make_run_;
  DebtBook& book_;
  const Contacts contacts_;
  std::map<std::string, Memory> memories_;
};

}  // namespace needlepoint::stream
