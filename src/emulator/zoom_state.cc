#include "emulator/zoom_state.h"

#include <algorithm>
#include <functional>

#include "program/key.h"

namespace needlepoint::emulator {

ZoomState::ZoomState(const ProgramLayout& layout, size_t workers)
    : layout_(layout),
      tables_(layout.program->zoom.hosts.claimers),
      rows_(layout.tables.size()),
      claims_(layout, workers) {
  for (const program::PrefixRow& row : layout.program->zoom.prefixes) {
    rows_[row.table].counts.resize(workers);
    if (std::ranges::count(tables_, row.table) == 0) tables_.push_back(row.table);
  }
}

void ZoomState::Begin(const std::deque<TableState>& tables, Window window) {
  for (const program::PrefixRow& form : layout_.program->zoom.prefixes) {
    const TableState& table = tables[form.table];
    Row& row = rows_[form.table];
    if (row.index.zooms() != table.refinement->row_zooms())
      row.index = {table.refinement->row_zooms(), program::FinestLevel(table.layout.table)};
    for (std::vector<uint64_t>& counts : row.counts) counts.clear();
  }
  std::vector<std::span<const Loan>> loans;
  loans.reserve(tables.size());
  for (const TableState& table : tables) loans.emplace_back(table.refinement->loans());
  claims_.Begin(program::SampleSeed(layout_.program->secret, window), loans);
}

void ZoomState::CountPrefixes(uint32_t table, const Updates& updates, int worker) {
  const PrefixIndex& index = rows_[table].index;
  std::vector<uint64_t>& counts = rows_[table].counts[worker];
  counts.resize(index.counters());
  const TableLayout& layout = layout_.tables[table];
  const Column& high = updates.words[kUpdateKey + layout.prefix_word];
  const Column& low = index.zooms()[0].v6 ? (&high)[1] : high;
  const Column& values = updates.words[kUpdateKey + layout.key_words + layout.voting_measure - 1];
  const bool sums = layout.voting_measure > 0;
  for (uint32_t i = 0; i < updates.count; ++i)
    counts[index.CounterOf(uint64_t{high[i]} << 32 | low[i])] += sums ? values[i] : 1;
}

void ZoomState::Process(const PacketBatch& batch, const Classified& classified, Updates& updates,
                        int worker) {
  const size_t claimers = layout_.program->zoom.hosts.claimers.size();
  PacketMask unclaimed = PacketMask::First(batch.size);  // A packet passes the leases once.
  for (size_t i = 0; i < tables_.size(); ++i) {
    const uint32_t table = tables_[i];
    const PacketMask& matched = classified.tables[table];
    if (!matched.Any()) continue;
    const bool has_row = !rows_[table].counts.empty();
    if (has_row) {
      ReadUpdates(layout_.tables[table], 0, batch, matched, classified, updates);
      CountPrefixes(table, updates, worker);
    }
    if (i >= claimers) continue;
    PacketMask own = matched;
    for (uint32_t w = 0; w < PacketMask::kWords; ++w) {
      own.words[w] &= unclaimed.words[w];
      unclaimed.words[w] &= ~own.words[w];
    }
    if (!own.Any()) continue;
    if (!has_row || own.words != matched.words)
      ReadUpdates(layout_.tables[table], 0, batch, own, classified, updates);
    claims_.Count(table, updates, worker);
  }
}

void ZoomState::Flush(std::deque<TableState>& tables) const {
  for (const uint32_t table : tables_) {
    tables[table].claimed_hosts = claims_.HostsOf(table);
    PrefixCounts& all = tables[table].prefix_counts = {rows_[table].index.zooms()};
    for (const std::vector<uint64_t>& counts : rows_[table].counts) {
      all.counts.resize(std::max(all.counts.size(), counts.size()));
      std::ranges::transform(counts, all.counts, all.counts.begin(), std::plus());
    }
  }
}

}  // namespace needlepoint::emulator
