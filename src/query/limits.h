// The language's limits. docs/reference/language.md states them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "base/wire.h"

namespace needlepoint::query {

inline constexpr size_t kMaxSourceBytes = 4 << 20;   // All files together.
inline constexpr size_t kMaxQueryBytes = 256 << 10;  // With its template and constants.
inline constexpr size_t kMaxQueries = 10'000;
inline constexpr size_t kMaxNameBytes = 128;
inline constexpr size_t kMaxTextBytes = 1'024;
inline constexpr size_t kMaxLabels = 16;
inline constexpr size_t kMaxLabelBytes = 2'048;  // Of one query, as JSON. Every event repeats them.
inline constexpr size_t kMaxSteps = 64;
inline constexpr size_t kMaxListItems = 64;  // Columns, aggregates or parameters in one list.
inline constexpr size_t kMaxSetMembers = 4'096;
inline constexpr size_t kMaxListedRows = 10'000;
inline constexpr int kMaxExpressionDepth = 100;
inline constexpr int kMaxConstantDepth = 8;  // Constants defined by other constants.
inline constexpr int kMaxLookbackWindows = 8;
inline constexpr Nanos kFurthestEarlier = 86'400 * kSecond;
inline constexpr int64_t kMaxEarlierWindows = 100'000;
inline constexpr int64_t kMaxTopRows = 10'000;
inline constexpr size_t kMaxTables = 256;  // Of a cluster.
inline constexpr size_t kMaxTableRows = 2'000'000;
inline constexpr size_t kMaxTableBytes = 96 << 20;         // All CSV files together.
inline constexpr size_t kMaxStoredTableBytes = 128 << 20;  // Of a cluster, compressed.
inline constexpr size_t kMaxTableBytesInMemory = 1 << 30;  // Each planner and stream node has all.
// A request that brings a cluster's tables again holds each twice for a moment.
inline constexpr size_t kMaxTableBytesInProcess = 2 * kMaxTableBytesInMemory;
inline constexpr size_t kMaxTableBytesOfSwitch = 256 << 20;  // For questions about the past.

// Templates and constants multiply their text, so what they expand to is limited too. A term is an
// operator, a value, a column of a step, or kBytesPerTerm of text.
inline constexpr size_t kMaxTermsPerQuery = 20'000;
inline constexpr size_t kMaxTermsInAll = 4'000'000;
inline constexpr size_t kBytesPerTerm = 64;

static_assert(kMaxExpressionDepth * 2 < wire::kMaxDepth, "a compiled query must decode");
static_assert(kMaxSetMembers + kMaxQueryBytes / kBytesPerTerm < kMaxTermsPerQuery);

// `bytes` is the size of all files so far, up to and including `path`.
inline absl::Status CheckSourceSize(const std::string& path, size_t bytes) {
  if (bytes <= kMaxSourceBytes) return absl::OkStatus();
  return BadInput("{}: query files may have at most {} bytes in all", path, kMaxSourceBytes);
}

// The same for tables, in memory and as files.
inline absl::Status CheckTableMemory(const std::string& path, size_t bytes) {
  if (bytes <= kMaxTableBytesInMemory) return absl::OkStatus();
  return BadInput("{}: tables may take at most {} bytes of memory in all", path,
                  kMaxTableBytesInMemory);
}

inline absl::Status CheckTableSize(const std::string& path, size_t bytes) {
  if (bytes <= kMaxTableBytes) return absl::OkStatus();
  return BadInput("{}: tables may have at most {} bytes in all", path, kMaxTableBytes);
}

}  // namespace needlepoint::query
