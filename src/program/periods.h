// A program's tables, taken apart by their periods.
#pragma once

#include <memory>

#include "program/limits.h"

namespace needlepoint::program {

// Without the other tables and their views. The same object, if it has no others.
std::shared_ptr<const Program> TablesOf(Period period, std::shared_ptr<const Program> program);

// Each long table as a program of its own, without seats or first pins. So those of two programs
// are the same if the table can count on from the one into the other.
std::vector<Program> LongTablesOf(const Program& program);
Program Together(const std::vector<Program>& long_tables);

// The last window whose result reads what the program's tables count in `window`.
Window LastToRead(const Program& program, Window window);

// A switch's long tables leave out the windows in which it is drained or no member. A view's id for
// a period is then XORed with this for each of them, so a switch that has counted other windows
// than the asker means does not know the view.
uint64_t MarkOfAbsence(Window window);

// What a long table has to itself of the rates that a switch's tables share.
int64_t MirrorsPerSecond(const Table& table, Nanos window_length);
int64_t PinWritesPerWindow(const Table& table);

}  // namespace needlepoint::program
