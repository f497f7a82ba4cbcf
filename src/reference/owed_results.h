// Every result that a run owed, beside what it gave and the truth.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "reference/evaluator.h"

namespace needlepoint::reference {

// What a line of results says that it answers.
struct ResultId {
  std::string query;
  int64_t version = 0;
  Window window = 0;
};
std::optional<ResultId> IdentifyResult(std::string_view line);

struct Faults {
  static constexpr size_t kMaxExamples = 20;

  int64_t wrong = 0;  // Also lines that are malformed, or that nothing asked for.
  int64_t missing = 0;
  int64_t doubled = 0;
  int64_t out_of_order = 0;
  std::vector<std::string> examples;

  int64_t Total() const { return wrong + missing + doubled + out_of_order; }
  void Add(int64_t Faults::*kind, std::string example);
};

class OwedResults {
 public:
  struct Entry {
    std::optional<query::Result> result;
    std::optional<query::Result> truth;  // Without it, the result is taken at its word.
    bool wrong = false;
    bool compared_on_others = false;  // See complete.h.

    bool Exact() const { return result && !wrong && result->IsExact(); }
    // Only the truth could tell whether its answer is empty.
    bool Undecided() const { return !truth && result && !Exact() && result->rows.empty(); }
  };

  struct Account {
    Assignment assignment;
    std::map<Window, Entry> entries;
  };

  // The timeline must end.
  OwedResults(std::vector<Assignment> assignments, const Timeline& timeline, Nanos window_length);

  // Before or after its result. One that the run did not owe is ignored, and so is a repeat.
  void AddTruth(query::Result truth);
  // `move` gives the run's window for the line's, if the truth was made for another start.
  absl::Status AddTruthLine(std::string_view line,
                            const std::function<Window(Window)>& move = std::identity());

  // For a result that claims to be complete: the truth without the switches that it names.
  void AddTruthOnOthers(const query::Result& truth);

  // In the order in which they were delivered.
  void AddResultLine(std::string_view line);

  // The stretches of undecided results, for the reference to evaluate.
  std::vector<Assignment> Undecided() const;

  // Whatever has not been added by now is missing.
  Faults faults() const;

  const std::multimap<std::string, Account>& accounts() const { return accounts_; }
  Nanos window_length() const { return window_length_; }

 private:
  Account* Find(const ResultId& id);
  std::optional<std::string> Judge(std::string_view line, const Account& account,
                                   Entry& entry) const;

  const Nanos window_length_;
  std::multimap<std::string, Account> accounts_;  // By query name.
  std::map<std::string, Window> latest_;          // The latest window delivered, by query name.
  Faults faults_;
  int64_t lines_ = 0;
};

}  // namespace needlepoint::reference
