#include "fetch/separate_runs.h"

#include <algorithm>
#include <map>

namespace needlepoint::fetch {
namespace {

// None unless the row stands for one key.
std::optional<query::Row> KeyOf(const bounds::Row& row, const bounds::ColumnSet& columns) {
  query::Row key;
  for (const uint32_t column : columns) {
    if (!row.cells[column].IsExact()) return std::nullopt;
    key.push_back(row.cells[column].value());
  }
  return key;
}

bool IsHigher(const bounds::Row& a, const bounds::Row& b) {
  for (size_t i = 0; i < a.cells.size(); ++i) {
    if (a.cells[i].IsNumber() && b.cells[i].IsNumber() && a.cells[i].low() != b.cells[i].low())
      return a.cells[i].low() > b.cells[i].low();
  }
  return a.fewest > b.fewest;
}

int64_t CertainRows(const std::vector<bounds::Row>& rows) {
  int64_t certain = 0;
  for (const bounds::Row& row : rows) certain += row.fewest;
  return certain;
}

// Either list holds by itself. Without a key, no row of one can be told from those of the other.
void KeepHigher(const std::optional<bounds::ColumnSet>& key, std::vector<bounds::Row> more,
                std::vector<bounds::Row>& rows) {
  if (!key) {
    if (CertainRows(more) > CertainRows(rows)) rows = std::move(more);
    return;
  }
  std::map<query::Row, size_t> places;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (std::optional<query::Row> own = KeyOf(rows[i], *key)) places.emplace(*std::move(own), i);
  }
  for (bounds::Row& row : more) {
    const std::optional<query::Row> own = row.fewest > 0 ? KeyOf(row, *key) : std::nullopt;
    if (!own) continue;
    if (const auto place = places.find(*own); place == places.end()) {
      rows.push_back(std::move(row));
    } else if (bounds::Row& had = rows[place->second]; had.fewest == 0 || IsHigher(row, had)) {
      had = std::move(row);
    }
  }
}

class SeparateRuns : public QueryRun {
 public:
  SeparateRuns(const RunSetup& setup, const RunFactory& create, const std::set<uint32_t>& apart)
      : run_of_(setup.topology->switches.size()), ranks_(Ranks(setup)) {
    runs_.push_back({create(setup)});
    for (const uint32_t s : apart) {
      run_of_[s] = runs_.size();
      runs_.push_back({create(setup)});
    }
    for (size_t i = 0; i < runs_.size(); ++i) {
      for (uint32_t s = 0; s < run_of_.size(); ++s) {
        if (run_of_[s] != i) runs_[i].run->GiveUp(s);
      }
    }
  }

  int64_t Wanted(int64_t budget) override {
    int64_t wanted = 0;
    for (Member& one : runs_) {
      const int64_t left = budget >= kAmpleBudget ? budget : std::max<int64_t>(budget - wanted, 0);
      wanted += one.wanted = one.run->Wanted(left);
    }
    return wanted;
  }

  bool FallsShort() const override {
    return std::ranges::any_of(runs_, [](const Member& one) { return one.run->FallsShort(); });
  }

  Round Next(int64_t grant) override { return NextOfAll(&QueryRun::Next, grant); }

  Round NextOfFollowers(int64_t grant) override {
    return NextOfAll(&QueryRun::NextOfFollowers, grant);
  }

  void Absorb(uint32_t switch_index, const std::vector<program::Ask>& asks,
              const std::vector<program::Section>& sections) override {
    RunOf(switch_index).Absorb(switch_index, asks, sections);
  }

  void GiveUp(uint32_t switch_index) override { RunOf(switch_index).GiveUp(switch_index); }

  void Withdraw(uint32_t switch_index) override { RunOf(switch_index).Withdraw(switch_index); }

  Demand Outlook() override {
    Demand all;
    for (const Member& one : runs_) {
      const Demand own = one.run->Outlook();
      if (all.round == 0) {
        all = own;
        continue;
      }
      all.round += own.round;
      all.withheld += own.withheld;
      all.held += own.held;
      all.blind |= own.blind;
    }
    return all;
  }

  Findings Proved() override {
    Findings all = runs_[0].run->Proved();
    for (size_t i = 1; i < runs_.size(); ++i) AddRows(runs_[i].run->Proved(), all);
    return all;
  }

  size_t SliceCount() const override { return runs_[0].run->SliceCount(); }

  bool IsCostly() const override {
    return std::ranges::any_of(runs_, [](const Member& one) { return one.run->IsCostly(); });
  }

  std::set<uint32_t> UnevenSwitches() const override {
    std::set<uint32_t> uneven;
    for (const Member& one : runs_) uneven.merge(one.run->UnevenSwitches());
    return uneven;
  }

  Conclusion Finish(std::optional<query::Reason> stopped) override {
    Conclusion all = runs_[0].run->Finish(stopped);
    for (size_t i = 1; i < runs_.size(); ++i) {
      Findings own = runs_[i].run->Finish(stopped).findings;
      if (own.stopped && !all.findings.stopped) all.findings.Stop(*own.stopped, run_of_.size());
      for (uint32_t s = 0; s < run_of_.size(); ++s) {
        if (run_of_[s] == i && own.HasSomeOf(s)) all.findings.partial.push_back(s);
      }
      AddRows(std::move(own), all.findings);
    }
    std::ranges::sort(all.findings.partial);
    return all;
  }

 private:
  struct Member {
    std::unique_ptr<QueryRun> run;
    int64_t wanted = 0;
  };

  static bool Ranks(const RunSetup& setup) {
    const auto& query = setup.layouts[0].query;
    return std::ranges::count(query->steps, query::StepKind::kTop, &query::Step::kind) > 0;
  }

  QueryRun& RunOf(uint32_t switch_index) { return *runs_[run_of_[switch_index]].run; }

  // Two ranked lists would together be too long.
  void AddRows(Findings more, Findings& all) const {
    const auto key = ranks_ || all.key != more.key ? std::nullopt : all.key;
    if (all.key != more.key) all.key.reset();
    all.top_floor = std::max(all.top_floor, more.top_floor);
    if (all.sampled && all.sampled->least) KeepHigher(key, more.seen, *all.sampled->least);
    KeepHigher(key, std::move(more.seen), all.seen);
    KeepHigher(key, std::move(more.bounded), all.bounded);
  }

  Round NextOfAll(Round (QueryRun::*next)(int64_t), int64_t grant) {
    Round all;
    for (const Member& one : runs_) {
      // One that would be cut short waits for the next round, unless it is the first.
      if (one.wanted == 0 || (all.granted > 0 && one.wanted > grant - all.granted)) continue;
      Round round = (*one.run.*next)(std::min(one.wanted, grant));
      all.granted += round.granted;
      all.asks.resize(std::max(all.asks.size(), round.asks.size()));
      for (size_t s = 0; s < round.asks.size(); ++s) {
        if (!round.asks[s].empty()) all.asks[s] = std::move(round.asks[s]);
      }
    }
    return all;
  }

  std::vector<Member> runs_;    // The first is that of the others.
  std::vector<size_t> run_of_;  // By switch.
  const bool ranks_;
};

}  // namespace

std::unique_ptr<QueryRun> RunSeparately(const RunSetup& setup, const RunFactory& create,
                                        const std::set<uint32_t>& apart) {
  return apart.empty() ? create(setup) : std::make_unique<SeparateRuns>(setup, create, apart);
}

}  // namespace needlepoint::fetch
