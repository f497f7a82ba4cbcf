#include "dataflow/local_run.h"

#include <algorithm>

namespace needlepoint::dataflow {

LocalOutcome RunLocally(RunSetup setup, const SnapshotAt& snapshot_at, int64_t budget,
                        int64_t grant, size_t max_rows) {
  const std::unique_ptr<QueryRun> run = QueryRun::Create(std::move(setup));
  int rounds = 0;
  for (int64_t wanted = 0; (wanted = run->Wanted(budget)) > 0; ++rounds) {
    const Round round = run->Next(std::min(wanted, grant));
    if (round.granted == 0) return {run->Finish(query::Reason::kThrottled, max_rows), rounds};
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      const std::vector<pipeline::Ask>& asks = round.asks[s];
      if (asks.empty()) continue;
      if (std::ranges::any_of(asks, [&](const pipeline::Ask& ask) {
            return snapshot_at(s, ask.window) == nullptr;
          })) {
        run->GiveUp(s);
        continue;
      }
      std::vector<pipeline::Section> sections;
      for (uint32_t i = 0; i < asks.size(); ++i) {
        std::optional<pipeline::Section> section = snapshot_at(s, asks[i].window)->Answer(asks[i]);
        if (!section) continue;
        section->ask = i;
        budget -= section->Tuples();
        sections.push_back(*std::move(section));
      }
      run->Absorb(s, asks, sections);
    }
  }
  return {run->Finish(std::nullopt, max_rows), rounds};
}

}  // namespace needlepoint::dataflow
