// A switch's recording on its disk: rings of files, from which the oldest go when room is short.
// Three rings have every window, each with fewer samples than the last, and so for longer.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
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
  // Tests replace these.
  std::function<std::filesystem::space_info()> space;  // Of the disk.
  std::function<void(const std::filesystem::path&)> sync;
};

// Deletes the rings' files, and the folder if it has no others.
void DeleteRings(const std::filesystem::path& folder);

// Calls block, and are not thread-safe. Another process may write the same folder meanwhile.
class RingWriter {
 public:
  RingWriter(Place place, uint64_t seed);

  absl::Status Append(RingIndex ring, const RecordHead& head, std::span<const Packet> samples,
                      Doubts doubts);
  // After an error, some files may have them and others not.
  absl::Status Amend(std::span<const Verdict> verdicts);
  // The last window of which each stint has a usable record, if that is `first` or later.
  absl::StatusOr<std::map<uint64_t, Window>> LastByStint(Window first) const;

  // The files and folders that are to be synced.
  std::set<std::filesystem::path> TakeChanged() { return std::exchange(changed_, {}); }
  const Place& place() const { return place_; }  // Any thread may read it.

 private:
  struct OpenFile {
    std::filesystem::path path;
    Window first = 0;  // Of the windows that its name stands for.
    int64_t room = 0;
  };

  // Deletes the oldest files, and gives the bytes that each ring's next one may have. Files of
  // windows after `now` go first.
  std::array<int64_t, kRings.size()> MakeRoom(Window now);
  int64_t AllowedBytes(const std::array<int64_t, kRings.size()>& held);
  bool IsDiskShort() const;
  absl::Status AmendFile(const std::filesystem::path& path, std::span<const Verdict> verdicts);

  const Place place_;
  uint64_t seed_;
  std::array<std::optional<OpenFile>, kRings.size()> open_;
  std::set<std::filesystem::path> changed_;
  Nanos recorded_ = 0;  // The time that its windows add up to, which no clock has a say in.
  std::deque<std::pair<Nanos, int64_t>> allowed_;  // Lately, by that time. The most comes first.
};

// Sees the files as they are when it first needs them. Calls block, and are not thread-safe.
class RingReader {
 public:
  using Suffices = std::function<bool(const std::vector<Prefix>& nets)>;

  // The verdicts are those that the files may lack.
  explicit RingReader(const Place& place, std::vector<Verdict> verdicts = {});

  // The window's best record that is intact and usable. One of only some nets is taken if it
  // `suffices`. With an address, one that was made at another is not.
  std::optional<Record> Read(Window window, const Suffices& suffices = nullptr,
                             std::string_view address = {});

 private:
  struct Loaded {
    std::optional<Window> first;
    std::list<std::string> files;
    std::vector<FoundRecord> records;
  };

  const Loaded& Load(size_t ring, Window window);

  const Nanos window_length_;
  const std::vector<Verdict> verdicts_;
  std::array<std::multimap<Window, std::filesystem::path>, kRings.size()> files_;
  std::array<Loaded, kRings.size()> loaded_;
};

}  // namespace needlepoint::past
