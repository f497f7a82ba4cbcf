// Sets up jobs, with what this node remembers of each query's earlier runs.
#pragma once

#include <map>
#include <span>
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

  // A successor pings the owner of a slow query in every window, and so hears of its form.
  std::vector<messages::Form> CostliestForms() const;
  void Hear(std::span<const messages::Form> forms);

  // The tuples that are enough for a run like the query's recent ones.
  int64_t Usual(const planning::PlannedQuery& query) const;

  bool RanSince(const planning::PlannedQuery& query, Window window) const;

 private:
  struct Memory {
    messages::Form form;
    std::optional<Window> ran;  // The latest window that was run here, and left the hints.
    std::shared_ptr<const dataflow::Hints> hints;
  };

  Memory& MemoryOf(const std::string& query, int64_t version);
  const Memory* Recall(const planning::PlannedQuery& query) const;
  std::optional<dataflow::Layout> LayoutIn(Window window, const Debt& debt);

  const Context& context_;
  const RunFactory make_run_;
  DebtBook& book_;
  const Contacts contacts_;
  std::map<std::string, Memory> memories_;
};

}  // namespace needlepoint::stream
