#include "reference/owed_results.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "query/windows.h"
#include "reference/judge.h"

namespace needlepoint::reference {
namespace {

const std::vector<query::Column>& ColumnsOf(const OwedResults::Account& account) {
  return account.assignment.query.steps.back().columns;
}

Nanos StartOf(const OwedResults::Account& account, Window window, Nanos window_length) {
  return query::PeriodOf(account.assignment.query, window_length).FirstOf(window) * window_length;
}

std::string Describe(const ResultId& id) {
  return fmt::format("{} version {}, window {}", query::EscapeText(id.query), id.version,
                     id.window);
}

}  // namespace

std::optional<ResultId> IdentifyResult(std::string_view line) {
  try {
    const auto json = nlohmann::json::parse(line);
    return ResultId{json.at("query"), json.at("version"), json.at("window")};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void Faults::Add(int64_t Faults::*kind, std::string example) {
  ++(this->*kind);
  if (examples.size() < kMaxExamples) examples.push_back(std::move(example));
}

OwedResults::OwedResults(std::vector<Assignment> assignments, const Timeline& timeline,
                         Nanos window_length)
    : window_length_(window_length) {
  for (Assignment& assignment : assignments) {
    Account account;
    const Period period = query::PeriodOf(assignment.query, window_length);
    for (Window window = period.NextIn(timeline, assignment.windows.first);
         window != kNever && assignment.Answers(window);
         window = period.NextIn(timeline, window + 1)) {
      account.entries[window] = {};
    }
    if (account.entries.empty()) continue;
    const std::string name = assignment.query.name;
    account.assignment = std::move(assignment);
    accounts_.emplace(name, std::move(account));
  }
}

OwedResults::Account* OwedResults::Find(const ResultId& id) {
  for (auto [each, end] = accounts_.equal_range(id.query); each != end; ++each) {
    Account& account = each->second;
    if (account.assignment.version == id.version && account.entries.contains(id.window))
      return &account;
  }
  return nullptr;
}

void OwedResults::AddTruth(query::Result truth) {
  const ResultId id = {truth.query, truth.version, truth.window};
  Account* account = Find(id);
  if (account == nullptr) return;
  Entry& entry = account->entries[id.window];
  if (entry.truth) return;
  entry.truth = std::move(truth);
  if (!entry.result || entry.wrong) return;
  if (const std::optional<std::string> problem = FindFault(*entry.result, *entry.truth)) {
    entry.wrong = true;
    faults_.Add(&Faults::wrong, fmt::format("{}: {}", Describe(id), *problem));
  }
}

void OwedResults::AddTruthOnOthers(const query::Result& truth) {
  const ResultId id = {truth.query, truth.version, truth.window};
  Entry& entry = Find(id)->entries.at(id.window);
  entry.compared_on_others = true;
  const std::set<query::Row> keys = KeysOf(truth.rows, truth);
  std::set<query::Row> named = KeysOf(entry.result->suspects.value(), truth);
  const bool suspects_hold = std::ranges::includes(keys, named);
  named.merge(KeysOf(entry.result->rows, truth));
  if ((suspects_hold && std::ranges::includes(named, keys)) || std::exchange(entry.wrong, true))
    return;
  faults_.Add(&Faults::wrong,
              Describe(id) + ": its suspects are not the answer on the switches that reported");
}

absl::Status OwedResults::AddTruthLine(std::string_view line,
                                       const std::function<Window(Window)>& move) {
  std::optional<ResultId> id = IdentifyResult(line);
  if (!id) return BadInput("not a result");
  id->window = move(id->window);
  const Account* account = Find(*id);
  // A stored truth numbers versions as if none had been refused.
  const auto [first, end] = accounts_.equal_range(id->query);
  if (account == nullptr || std::any_of(first, end, [&](const auto& other) {
        const Assignment& earlier = other.second.assignment;
        return earlier.refused && earlier.windows.first < account->assignment.windows.first;
      })) {
    return absl::OkStatus();
  }
  NP_ASSIGN_OR_RETURN(query::Result truth, query::ParseResult(line, ColumnsOf(*account)));
  if (!truth.affected.empty()) return BadInput("a true result cannot be degraded");
  truth.window = id->window;
  truth.start = StartOf(*account, id->window, window_length_);
  AddTruth(std::move(truth));
  return absl::OkStatus();
}

void OwedResults::AddResultLine(std::string_view line) {
  ++lines_;
  const std::optional<ResultId> id = IdentifyResult(line);
  if (!id) return faults_.Add(&Faults::wrong, fmt::format("entry {} is not a result", lines_));
  const auto add = [&](int64_t Faults::*kind, std::string_view problem) {
    faults_.Add(kind, fmt::format("{}: {}", Describe(*id), problem));
  };

  Account* account = Find(*id);
  if (account == nullptr) return add(&Faults::wrong, "no such result was due");
  Entry& entry = account->entries[id->window];
  if (entry.result || entry.wrong) return add(&Faults::doubled, "delivered again");

  Window& latest = latest_.try_emplace(id->query, id->window).first->second;
  if (id->window < latest) add(&Faults::out_of_order, fmt::format("after window {}", latest));
  latest = std::max(latest, id->window);

  if (const std::optional<std::string> problem = Judge(line, *account, entry)) {
    entry.wrong = true;
    add(&Faults::wrong, *problem);
  }
}

std::optional<std::string> OwedResults::Judge(std::string_view line, const Account& account,
                                              Entry& entry) const {
  absl::StatusOr<query::Result> parsed = query::ParseResult(line, ColumnsOf(account));
  if (!parsed.ok()) return std::string(parsed.status().message());
  const query::Result& result = entry.result.emplace(*std::move(parsed));
  if (result.start != StartOf(account, result.window, window_length_))
    return "`start` is not its window's";
  if (result.length != account.assignment.query.every) return "`seconds` is not the query's";
  if (result.labels != account.assignment.query.labels) return "`labels` are not the query's";
  return entry.truth ? FindFault(result, *entry.truth) : std::nullopt;
}

std::vector<Assignment> OwedResults::Undecided() const {
  std::vector<Assignment> stretches;
  for (const auto& [name, account] : accounts_) {
    bool open = false;
    for (const auto& [window, entry] : account.entries) {
      const bool continues = std::exchange(open, entry.Undecided());
      if (!open) continue;
      if (!continues) stretches.push_back(account.assignment.Within({window}));
      stretches.back().windows.last = window;
    }
  }
  return stretches;
}

Faults OwedResults::faults() const {
  Faults faults = faults_;
  for (const auto& [name, account] : accounts_) {
    if (account.assignment.refused) continue;
    for (const auto& [window, entry] : account.entries) {
      if (entry.result || entry.wrong) continue;
      faults.Add(&Faults::missing,
                 Describe({name, account.assignment.version, window}) + ": never delivered");
    }
  }
  return faults;
}

}  // namespace needlepoint::reference
