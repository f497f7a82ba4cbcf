#include "rig/cache.h"

#include <absl/strings/numbers.h>

#include <fstream>

#include "base/compress.h"
#include "base/file.h"
#include "base/parallel.h"
#include "base/wire.h"
#include "base/wire_layout.h"
#include "control/allocation_log.h"

namespace needlepoint::rig {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostCachedBytes = size_t{1} << 31;
constexpr size_t kWitnessStride = 7'919;  // A prime, so windows take turns over all loads.

struct Packed {
  uint32_t layout = 0;
  uint64_t size = 0;
  std::string bytes;
};

// Not synced, as a cache can be made again. A file that was cut short fails its checksum.
absl::Status WritePacked(const fs::path& path, std::string_view bytes, uint32_t layout = 0) {
  NP_RETURN_IF_ERROR(MakeFolder(path.parent_path()));
  std::ofstream file(path, std::ios::binary);
  file << wire::Encode(Packed{layout, bytes.size(), MakePatch("", bytes)}) << std::flush;
  return file ? absl::OkStatus() : SystemError("cannot write " + path.string());
}

absl::StatusOr<std::string> ReadPacked(const fs::path& path, uint32_t layout = 0) {
  NP_ASSIGN_OR_RETURN(const std::string content, ReadFile(path, kMostCachedBytes));
  NP_ASSIGN_OR_RETURN(const Packed packed, wire::Decode<Packed>(content));
  if (packed.layout != layout) return BadInput("{} has other types", path.string());
  return ApplyPatch("", packed.bytes, packed.size);
}

template <typename T>
absl::Status WriteValue(const fs::path& path, const T& value, uint32_t revision = 0) {
  return WritePacked(path, wire::Encode(value), wire::LayoutOf<T>(0) ^ revision);
}

template <typename T>
std::optional<T> ReadValue(const fs::path& path, uint32_t revision = 0) {
  const absl::StatusOr<std::string> bytes = ReadPacked(path, wire::LayoutOf<T>(0) ^ revision);
  absl::StatusOr<T> value = bytes.ok() ? wire::Decode<T>(*bytes) : bytes.status();
  return value.ok() ? std::optional(*std::move(value)) : std::nullopt;
}

// To the store they are only bytes. Between releases their types may change in any way.
uint32_t LayoutOfPlans() {
  return wire::LayoutOf<std::pair<plan::Plan, allocate::Allocation>>(store::PlanLayout());
}

}  // namespace

std::optional<RecordedPlans> Cache::ReadPlans() const {
  return ReadValue<RecordedPlans>(folder_ / "plans", LayoutOfPlans());
}

absl::Status Cache::WritePlans(const RecordedPlans& plans) const {
  return WriteValue(folder_ / "plans", plans, LayoutOfPlans());
}

std::optional<Tables> Cache::ReadTables(Window window) const {
  return ReadValue<Tables>(FolderOf(window) / "tables");
}

absl::Status Cache::WriteTables(const Tables& tables) const {
  return WriteValue(FolderOf(tables.window) / "tables", tables);
}

absl::StatusOr<std::string> Cache::ReadSwitch(Window window, uint32_t index) const {
  return ReadPacked(FolderOf(window) / std::to_string(index));
}

absl::Status Cache::WriteSwitch(Window window, uint32_t index, std::string_view counted) const {
  return WritePacked(FolderOf(window) / std::to_string(index), counted);
}

absl::Status Cache::Drop(Window window) const {
  std::error_code error;
  fs::remove(FolderOf(window) / "tables", error);
  if (!error) fs::remove_all(FolderOf(window), error);
  if (!error) return absl::OkStatus();
  return BadInput("cannot empty {}: {}", FolderOf(window).string(), error.message());
}

std::vector<Window> Cache::Windows() const {
  std::vector<Window> windows;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, missing)) {
    Window window = 0;
    if (absl::SimpleAtoi(entry.path().filename().string(), &window) &&
        fs::exists(entry.path() / "tables")) {
      windows.push_back(window);
    }
  }
  std::ranges::sort(windows);
  return windows;
}

absl::StatusOr<bool> Cache::DropIfStale(const Network& network, size_t threads) const {
  const std::vector<Window> windows = Windows();
  const absl::Status compared = ParallelFor(windows.size(), threads, [&](size_t i, size_t) {
    if (!network.traffic.timeline.Contains(windows[i])) return absl::OkStatus();
    const std::optional<Tables> tables = ReadTables(windows[i]);
    const std::vector<uint32_t> order = network.BusiestFirst(windows[i]);
    const uint32_t witness = order[i * kWitnessStride % order.size()];
    const absl::StatusOr<std::string> kept = ReadSwitch(windows[i], witness);
    const bool same = tables && kept.ok() && kept == Count(network, *tables, witness);
    return same ? absl::OkStatus() : absl::DataLossError("stale");
  });
  if (compared.ok()) return true;
  for (const Window window : windows) NP_RETURN_IF_ERROR(Drop(window));
  return false;
}

}  // namespace needlepoint::rig
