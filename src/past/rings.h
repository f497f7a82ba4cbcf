// A switch's recording on its disk: rings of files, from which the oldest go when room is short.
// Three rings have every window, each with fewer samples than the last, and so for longer.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "past/record.h"

namespace needlepoint::past {

struct Ring {
  std::string_view name;
  int64_t thinner = 1;  // It has that part of the densest one's samples, and files as much longer.
  int64_t percent = 0;  // Of the bytes.
};
enum RingIndex : uint8_t { kDenseRing, kMediumRing, kSparseRing, kVictimsRing };
inline constexpr std::array<Ring, 4> kRings = {
    {{"dense", 1, 40}, {"medium", 8, 20}, {"sparse", 64, 20}, {"victims", 1, 20}}};

struct Place {
  std::filesystem::path folder;
  Nanos window_length = 0;
  int64_t bytes = 0;     // The most that it may take.
  int64_t switches = 1;  // That record on the same disk, with itself.
  // Of the disk. Tests replace it.
  std::function<std::filesystem::space_info()> space;
};

// Deletes the rings' files, and the folder if it has no others.
void DeleteRings(const std::filesystem::path& folder);

// Calls block, and are not thread-safe. Another process may write the same folder meanwhile.
class RingWriter {
 public:
  RingWriter(Place place, uint64_t seed);

  absl::Status Append(RingIndex ring, const RecordHead& head, std::span<const Packet> samples);
  void DropFrom(Window first);

 private:
  struct OpenFile {
    std::filesystem::path path;
    Window first = 0;  // Of the windows that its name stands for.
    int64_t room = 0;
  };

  // Deletes the oldest files, and gives the bytes that each ring's next one may have.
  std::array<int64_t, kRings.size()> MakeRoom();
  bool IsDiskShort() const;

  const Place place_;
  uint64_t seed_;
  std::array<std::optional<OpenFile>, kRings.size()> open_;
};

// Sees the files as they are when it first needs them. Calls block, and are not thread-safe.
class RingReader {
 public:
  using Suffices = std::function<bool(const std::vector<Prefix>& nets)>;

  explicit RingReader(const Place& place);

  // The window's best record that is intact. One of only some nets is taken if it `suffices`.
  std::optional<Record> Read(Window window, const Suffices& suffices = nullptr);

 private:
  struct Loaded {
    std::optional<Window> first;
    std::list<std::string> files;
    std::vector<FoundRecord> records;
  };

  const Loaded& Load(size_t ring, Window window);

  const Nanos window_length_;
  std::array<std::multimap<Window, std::filesystem::path>, kRings.size()> files_;
  std::array<Loaded, kRings.size()> loaded_;
};

}  // namespace needlepoint::past
