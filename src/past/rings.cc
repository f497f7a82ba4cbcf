#include "past/rings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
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

struct RingFile {
  fs::path path;
  size_t ring = 0;
  Window first = 0;
};

Period FilePeriod(size_t ring, Nanos window_length) {
  return Period::Of(kDenseFileTime * kRings[ring].thinner, window_length);
}

// Each is named RING.FIRST.NONCE.samples. The oldest come first.
std::vector<RingFile> ListRings(const fs::path& folder) {
  std::vector<RingFile> files;
  std::error_code error;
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

int64_t BytesOnDisk(const fs::path& file) {
  std::error_code gone;
  const uintmax_t bytes = fs::file_size(file, gone);
  return gone ? 0 : static_cast<int64_t>(bytes) / kDiskBlock * kDiskBlock + kDiskBlock;
}

Place WithSpace(Place place) {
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
    : place_(WithSpace(std::move(place))), seed_(seed) {}

bool RingWriter::IsDiskShort() const {
  const fs::space_info space = place_.space();
  return space.available <= std::min(kLeastFreeBytes, space.capacity / kSmallDiskParts);
}

std::array<int64_t, kRings.size()> RingWriter::MakeRoom() {
  std::array<std::vector<std::pair<fs::path, int64_t>>, kRings.size()> by_ring;
  int64_t held = 0;
  for (const RingFile& file : ListRings(place_.folder))
    held += by_ring[file.ring].emplace_back(file.path, BytesOnDisk(file.path)).second;
  const int64_t room = static_cast<int64_t>(place_.space().available / place_.switches) + held;
  const int64_t allowed = std::min(place_.bytes, room / kRoomPerRecordedByte);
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
                                std::span<const Packet> samples) {
  const std::string bytes = EncodeRecord(head, samples);
  const Window first = FilePeriod(ring, place_.window_length).FirstOf(head.window);
  std::optional<OpenFile> open = std::exchange(open_[ring], std::nullopt);
  if (!open || open->first != first || open->room < std::ssize(bytes)) {
    std::error_code error;  // Opening the file shows it.
    if (fs::create_directories(place_.folder, error))
      fs::permissions(place_.folder, fs::perms::owner_all, error);
    // The nonce begins with the window, so that a ring's files sort by age.
    const std::string name = fmt::format("{}.{}.{:016x}{:08x}.samples", kRings[ring].name, first,
                                         head.window, (seed_ = Mix(seed_, 1)) >> 32);
    open = {place_.folder / name, first, MakeRoom()[ring]};
  }
  if (IsDiskShort() || open->room < std::ssize(bytes))
    return OverLimit("there is too little room for {}", place_.folder.string());
  const Descriptor file(
      ::open(open->path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || write(file.number(), bytes.data(), bytes.size()) != std::ssize(bytes))
    return SystemError("cannot write " + open->path.string());
  open->room -= std::ssize(bytes);
  open_[ring] = std::move(open);
  return absl::OkStatus();
}

// A file has its windows in order.
void RingWriter::DropFrom(Window first) {
  for (const RingFile& file : ListRings(place_.folder)) {
    if (FilePeriod(file.ring, place_.window_length).LastOf(file.first) < first) continue;
    std::error_code unreadable_too;
    const std::string bytes = ReadFile(file.path, kLongestFileToRead).value_or("");
    const std::vector<FoundRecord> records = FindRecords(bytes);
    const auto later = std::ranges::find_if(
        records, [&](const FoundRecord& record) { return record.head.window >= first; });
    if (later != records.end()) fs::resize_file(file.path, later->offset, unreadable_too);
  }
}

RingReader::RingReader(const Place& place) : window_length_(place.window_length) {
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
  std::ranges::stable_sort(loaded.records, {}, [](const FoundRecord& record) {
    return std::tuple(record.head.window, record.head.lacks_packets, record.head.one_in);
  });
  return loaded;
}

// The choice never rests on the samples themselves, which would bias them.
std::optional<Record> RingReader::Read(Window window, const Suffices& suffices) {
  std::optional<Record> partial;
  for (const size_t ring : {kDenseRing, kVictimsRing, kMediumRing, kSparseRing}) {
    if (ring == kVictimsRing && !suffices) continue;
    const auto window_of = [](const FoundRecord& record) { return record.head.window; };
    for (const FoundRecord& found :
         std::ranges::equal_range(Load(ring, window).records, window, {}, window_of)) {
      if (!found.head.nets.empty() && !(suffices && suffices(found.head.nets))) continue;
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
