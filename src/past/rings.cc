#include "past/rings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/file.h"
#include "base/hash.h"
#include "base/period.h"

namespace needlepoint::past {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kDenseFileTime = 60 * kSecond;
constexpr int64_t kFewestFilesInRing = 8;
constexpr size_t kMostFilesInRing = 10'000;
constexpr int64_t kLongestFile = 32 << 20;
constexpr size_t kLongestFileToRead = 256 << 20;  // Its last record may pass the other limit.
constexpr int64_t kDiskBlock = 4'096;

// The store and the history need the disk more.
constexpr int64_t kRoomPerRecordedByte = 10;
constexpr uintmax_t kLeastFreeBytes = 1'000'000'000;
constexpr uintmax_t kSmallDiskParts = 5;  // Of a small disk, one is left free.
constexpr Nanos kLongestBriefShortage = 600 * kSecond;

struct RingFile {
  fs::path path;
  size_t ring = 0;
  Window first = 0;
};

Period FilePeriod(size_t ring, Nanos window_length) {
  return Period::Of(kDenseFileTime * kRings[ring].thinner, window_length);
}

// Each is named RING.FIRST.NONCE.samples. The oldest come first.
std::vector<RingFile> ListRings(const fs::path& folder, std::error_code& error) {
  std::vector<RingFile> files;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::vector<std::string> parts = absl::StrSplit(entry->path().filename().string(), '.');
    RingFile file{entry->path()};
    file.ring = std::ranges::find(kRings, parts[0], &Ring::name) - kRings.begin();
    if (parts.size() == 4 && parts[3] == "samples" && file.ring < kRings.size() &&
        absl::SimpleAtoi(parts[1], &file.first))
      files.push_back(std::move(file));
  }
  std::ranges::sort(files, {},
                    [](const RingFile& file) { return std::tie(file.first, file.path); });
  return files;
}

std::vector<RingFile> ListRings(const fs::path& folder) {
  std::error_code has_none;
  return ListRings(folder, has_none);
}

// All the files that may have some of those windows, or an error.
absl::StatusOr<std::vector<fs::path>> FilesWith(const Place& place, Window first, Window last) {
  std::error_code error;
  std::vector<fs::path> paths;
  for (RingFile& file : ListRings(place.folder, error)) {
    if (file.first <= last &&
        FilePeriod(file.ring, place.window_length).LastOf(file.first) >= first)
      paths.push_back(std::move(file.path));
  }
  if (!error || error == std::errc::no_such_file_or_directory) return paths;
  return BadInput("cannot list {}: {}", place.folder.string(), error.message());
}

absl::StatusOr<std::string> ReadUnlessGone(const fs::path& path) {
  absl::StatusOr<std::string> bytes = ReadFile(path, kLongestFileToRead);
  std::error_code error;
  if (!bytes.ok() && !fs::exists(path, error) && !error) return "";
  return bytes;
}

Doubts DoubtsAfter(std::span<const Verdict> verdicts, const FoundRecord& record) {
  Doubts doubts = record.doubts;
  for (const Verdict& verdict : verdicts)
    doubts = verdict.AppliedTo(doubts, record.head.window, record.head.stint);
  return doubts;
}

uintmax_t LeastFreeOf(const fs::space_info& space) {
  return std::min(kLeastFreeBytes, space.capacity / kSmallDiskParts);
}

// What it fails to sync is at worst a gap.
void SyncPath(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_open()) fdatasync(file.number());
}

int64_t BytesOnDisk(const fs::path& file) {
  std::error_code gone;
  const uintmax_t bytes = fs::file_size(file, gone);
  return gone ? 0 : static_cast<int64_t>(bytes) / kDiskBlock * kDiskBlock + kDiskBlock;
}

Place OnRealDisk(Place place) {
  if (!place.sync) place.sync = SyncPath;
  if (place.space) return place;
  place.space = [folder = place.folder] {
    std::error_code error;
    const fs::space_info space = fs::space(folder, error);
    return error ? fs::space_info{} : space;
  };
  return place;
}

}  // namespace

void DeleteRings(const fs::path& folder) {
  std::error_code stays;
  for (const RingFile& file : ListRings(folder)) fs::remove(file.path, stays);
  fs::remove(folder, stays);
}

RingWriter::RingWriter(Place place, uint64_t seed)
    : place_(OnRealDisk(std::move(place))), seed_(seed) {}

bool RingWriter::IsDiskShort() const {
  const fs::space_info space = place_.space();
  return space.available <= LeastFreeOf(space);
}

// The most that the disk's room has allowed lately, so that only a lasting shortage deletes the
// past. Even that leaves a recording too small to be its cause.
int64_t RingWriter::AllowedBytes(const std::array<int64_t, kRings.size()>& held) {
  if (allowed_.empty()) {
    int64_t before = 0;  // What an earlier process must have been allowed.
    for (size_t ring = 0; ring < kRings.size(); ++ring)
      before = std::max(before, held[ring] * 100 / kRings[ring].percent);
    allowed_.emplace_back(recorded_, std::min(place_.bytes, before + before / 4));
  }
  const fs::space_info space = place_.space();
  if (space.capacity == 0) return allowed_.front().second;
  const int64_t room =
      static_cast<int64_t>(std::max(space.available, LeastFreeOf(space)) / place_.switches) +
      std::reduce(held.begin(), held.end());
  const int64_t now = std::min(place_.bytes, room / kRoomPerRecordedByte);
  const int64_t before = allowed_.front().second;
  while (!allowed_.empty() && allowed_.back().second <= now) allowed_.pop_back();
  allowed_.emplace_back(recorded_, now);
  while (recorded_ - allowed_.front().first > kLongestBriefShortage) allowed_.pop_front();
  if (allowed_.front().second < before / 2) {
    spdlog::warn("the disk stays short of room, so the recording is cut to {} bytes",
                 allowed_.front().second);
  }
  return allowed_.front().second;
}

std::array<int64_t, kRings.size()> RingWriter::MakeRoom(Window now) {
  std::array<std::vector<std::pair<fs::path, int64_t>>, kRings.size()> by_ring;
  std::array<int64_t, kRings.size()> held{};
  std::vector<RingFile> files = ListRings(place_.folder);
  std::ranges::stable_partition(files, [now](const RingFile& file) { return file.first > now; });
  for (const RingFile& file : files)
    held[file.ring] += by_ring[file.ring].emplace_back(file.path, BytesOnDisk(file.path)).second;
  const int64_t allowed = AllowedBytes(held);
  std::array<int64_t, kRings.size()> next{};
  for (size_t ring = 0; ring < kRings.size(); ++ring) {
    const int64_t share = allowed / 100 * kRings[ring].percent;
    next[ring] = std::min(share / kFewestFilesInRing, kLongestFile);
    int64_t kept = next[ring] + kDiskBlock;
    for (size_t age = 0; age < by_ring[ring].size(); ++age) {
      const auto& [path, bytes] = by_ring[ring].rbegin()[static_cast<ptrdiff_t>(age)];
      std::error_code listed_again;
      kept += bytes;
      if (kept > share || age >= kMostFilesInRing) fs::remove(path, listed_again);
    }
  }
  return next;
}

absl::Status RingWriter::Append(RingIndex ring, const RecordHead& head,
                                std::span<const Packet> samples, Doubts doubts) {
  if (ring == kDenseRing) recorded_ += place_.window_length;
  const std::string bytes = EncodeRecord(head, samples, doubts);
  const Window first = FilePeriod(ring, place_.window_length).FirstOf(head.window);
  std::optional<OpenFile> open = std::exchange(open_[ring], std::nullopt);
  if (!open || open->first != first || open->room < std::ssize(bytes)) {
    std::error_code error;  // Opening the file shows it.
    if (fs::create_directories(place_.folder, error)) {
      fs::permissions(place_.folder, fs::perms::owner_all, error);
      changed_.insert(place_.folder.parent_path());
    }
    // The nonce begins with the window, so that a ring's files sort by age.
    const std::string name = fmt::format("{}.{}.{:016x}{:08x}.samples", kRings[ring].name, first,
                                         head.window, (seed_ = Mix(seed_, 1)) >> 32);
    const bool is_now = ring != kVictimsRing && (doubts & kUndated) == 0;
    open = {place_.folder / name, first, MakeRoom(is_now ? head.window : kNever)[ring]};
    changed_.insert(place_.folder);
  }
  if (IsDiskShort() || open->room < std::ssize(bytes))
    return OverLimit("there is too little room for {}", place_.folder.string());
  const Descriptor file(
      ::open(open->path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || write(file.number(), bytes.data(), bytes.size()) != std::ssize(bytes))
    return SystemError("cannot write " + open->path.string());
  open->room -= std::ssize(bytes);
  changed_.insert(open->path);
  open_[ring] = std::move(open);
  return absl::OkStatus();
}

absl::Status RingWriter::AmendFile(const fs::path& path, std::span<const Verdict> verdicts) {
  NP_ASSIGN_OR_RETURN(const std::string bytes, ReadUnlessGone(path));
  Descriptor file;
  for (const FoundRecord& record : FindRecords(bytes)) {
    const Doubts doubts = DoubtsAfter(verdicts, record);
    if (doubts == record.doubts) continue;
    const auto [offset, patch] = PatchFor(record, doubts);
    if (!file.is_open()) file = Descriptor(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (pwrite(file.number(), patch.data(), patch.size(), static_cast<off_t>(offset)) !=
        std::ssize(patch))
      return SystemError("cannot write " + path.string());
    changed_.insert(path);
  }
  return absl::OkStatus();
}

absl::Status RingWriter::Amend(std::span<const Verdict> verdicts) {
  std::set<fs::path> paths;
  for (const Verdict& verdict : verdicts) {
    NP_ASSIGN_OR_RETURN(const auto own, FilesWith(place_, verdict.first, verdict.last));
    paths.insert(own.begin(), own.end());
  }
  absl::Status amended;
  for (const fs::path& path : paths) amended.Update(AmendFile(path, verdicts));
  return amended;
}

absl::StatusOr<std::map<uint64_t, Window>> RingWriter::LastByStint(Window first) const {
  std::map<uint64_t, Window> last;
  NP_ASSIGN_OR_RETURN(const auto paths, FilesWith(place_, first, kNever));
  for (const fs::path& path : paths) {
    NP_ASSIGN_OR_RETURN(const std::string bytes, ReadUnlessGone(path));
    for (const FoundRecord& record : FindRecords(bytes)) {
      if (record.head.window >= first && (record.doubts & kUnusable) == 0)
        last[record.head.stint] = std::max(last[record.head.stint], record.head.window);
    }
  }
  return last;
}

RingReader::RingReader(const Place& place, std::vector<Verdict> verdicts)
    : window_length_(place.window_length), verdicts_(std::move(verdicts)) {
  for (RingFile& file : ListRings(place.folder))
    files_[file.ring].emplace(file.first, std::move(file.path));
}

const RingReader::Loaded& RingReader::Load(size_t ring, Window window) {
  Loaded& loaded = loaded_[ring];
  const Window first = FilePeriod(ring, window_length_).FirstOf(window);
  if (loaded.first == first) return loaded;
  loaded = {first};
  for (auto [file, end] = files_[ring].equal_range(first); file != end; ++file) {
    loaded.files.push_back(ReadFile(file->second, kLongestFileToRead).value_or(""));
    std::ranges::move(FindRecords(loaded.files.back()), std::back_inserter(loaded.records));
  }
  for (FoundRecord& record : loaded.records) {
    record.doubts = DoubtsAfter(verdicts_, record);
    record.head.lacks_packets |= (record.doubts & kFellShort) != 0;
  }
  std::erase_if(loaded.records,
                [](const auto& record) { return (record.doubts & kUnusable) != 0; });
  std::ranges::stable_sort(loaded.records, {}, [](const FoundRecord& record) {
    return std::tuple(record.head.window, record.head.lacks_packets, record.head.one_in);
  });
  return loaded;
}

// The choice never rests on the samples themselves, which would bias them.
std::optional<Record> RingReader::Read(Window window, const Suffices& suffices,
                                       std::string_view address) {
  std::optional<Record> partial;
  for (const size_t ring : {kDenseRing, kVictimsRing, kMediumRing, kSparseRing}) {
    if (ring == kVictimsRing && !suffices) continue;
    const auto window_of = [](const FoundRecord& record) { return record.head.window; };
    for (const FoundRecord& found :
         std::ranges::equal_range(Load(ring, window).records, window, {}, window_of)) {
      if (!found.head.nets.empty() && !(suffices && suffices(found.head.nets))) continue;
      if (!address.empty() && !found.head.address.empty() && found.head.address != address)
        continue;
      if (partial && found.head.lacks_packets) continue;
      absl::StatusOr<Record> record = Unpack(found);
      if (!record.ok()) continue;
      if (!found.head.lacks_packets) return *std::move(record);
      partial = *std::move(record);
    }
  }
  return partial;
}

}  // namespace needlepoint::past
