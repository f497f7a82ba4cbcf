#include "program/periods.h"

#include <algorithm>

#include "base/wire.h"

namespace needlepoint::program {
namespace {

void CopyTable(const Program& from, uint32_t table, Program& to) {
  for (const View& view : from.views) {
    if (view.table == table) to.views.emplace_back(view).table = to.tables.size();
  }
  to.tables.push_back(from.tables[table]);
}

}  // namespace

std::shared_ptr<const Program> TablesOf(Period period, std::shared_ptr<const Program> program) {
  const auto belongs = [&](const Table& table) { return table.period == period; };
  if (std::ranges::all_of(program->tables, belongs)) return program;
  auto part = std::make_shared<Program>(*program);
  part->tables.clear();
  part->views.clear();
  for (uint32_t t = 0; t < program->tables.size(); ++t) {
    if (belongs(program->tables[t])) CopyTable(*program, t, *part);
  }
  return part;
}

std::vector<Program> LongTablesOf(const Program& program) {
  std::vector<Program> all;
  for (uint32_t t = 0; t < program.tables.size(); ++t) {
    if (!program.tables[t].period.IsLong()) continue;
    Program& own = all.emplace_back(Program{.secret = program.secret});
    CopyTable(program, t, own);
    own.tables[0].seats.clear();
    for (View& view : own.views) {
      view.first_pins.clear();
      view.first_zooms.clear();
    }
  }
  return all;
}

Program Together(const std::vector<Program>& long_tables) {
  Program all;
  for (const Program& own : long_tables) {
    all.secret = own.secret;
    CopyTable(own, 0, all);
  }
  return all;
}

Window LastToRead(const Program& program, Window window) {
  Window last = window;
  for (const Table& table : program.tables)
    last = std::max(last, table.period.LastOf(window) + table.periods_kept * table.period.windows);
  return last;
}

uint64_t MarkOfAbsence(Window window) { return wire::Fingerprint(window); }

int64_t MirrorsPerSecond(const Table& table, Nanos window_length) {
  return (MostSpills(table) * kSecond + window_length - 1) / window_length;
}

int64_t PinWritesPerWindow(const Table& table) {
  int64_t entries = table.skip_entries;
  for (const Region& region : table.regions) entries += region.pins;
  return (entries + table.period.windows - 1) / table.period.windows;
}

}  // namespace needlepoint::program
