#include <absl/strings/str_split.h>
#include <zlib.h>

#include "base/hash.h"
#include "capture/capture_source.h"
#include "capture/captures.h"
#include "capture/saved_index.h"
#include "capture/test_records.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

// By this thread.
uint64_t BytesReadSoFar() {
  const std::vector<std::string> words =
      absl::StrSplit(*ReadFile("/proc/thread-self/io", 1'000), absl::ByAnyChar(" \n"));
  return std::stoull(words.at(1));
}

class ReadOnceTest : public TestWithFolder {
 protected:
  using Counts = std::map<Window, int64_t>;
  static constexpr Window kWindows = 20;

  void Add(Window window, int64_t packets) {
    const std::string record = Record(window);
    for (int64_t i = 0; i < packets; ++i) bytes_ += record;
    counts_[window] += packets;
  }
  void AddInOrder(int64_t packets_a_window) {
    for (Window window = 1; window <= kWindows; ++window) Add(window, packets_a_window);
  }

  std::filesystem::path SavePacked() {
    std::filesystem::path path = folder_ / "a.pcapng.gz";
    gzFile file = gzopen(path.c_str(), "w");
    gzwrite(file, bytes_.data(), bytes_.size());
    gzclose(file);
    return path;
  }

  // What the process that starts a cluster does, and then what its switch does.
  void Describe(const std::filesystem::path& capture) {
    ASSERT_TRUE(OpenCaptures(capture, config_, CaptureUse::kReplay, &indexed_).ok());
    known_ = indexed_.back().extent;
    Save("index", indexed_.back().saved_index);
  }
  Lanes Open(const std::filesystem::path& capture) {
    return *OpenCapture(capture, config_, "a", known_, folder_ / "index");
  }

  static Counts Count(PacketSource& source) {
    Counts counts;
    const absl::Status read = ReadUntil(source, kNever, [&](const PacketBatch& batch) {
      for (uint32_t i = 0; i < batch.size; ++i) ++counts[batch.times[i] / kSecond];
      EXPECT_EQ(batch.times[0] / kSecond, counts.rbegin()->first) << "a window came too late";
    });
    EXPECT_TRUE(read.ok()) << read;
    return counts;
  }

  std::unique_ptr<PacketSource> ReplayInLittleMemory() {
    const auto index = IndexCapture({{Save("a.pcapng", bytes_)}}, kSecond);
    return *ReplayCapture(std::make_shared<CaptureIndex>(*index), 0, 0, /*max_held_bytes=*/100'000);
  }

  Config config_ = {.window_length = kSecond};
  std::string bytes_ = kBigSection + Interface(1);
  Counts counts_;
  std::vector<IndexedCapture> indexed_;
  CaptureExtent known_;
};

TEST_F(ReadOnceTest, ASwitchWithASavedIndexReadsTheFileOnce) {
  Add(1, 1);
  bytes_ += Statistics(2, /*drops=*/1);
  AddInOrder(1'000);
  const auto capture = Save("a.pcapng", bytes_);
  Describe(capture);
  const uint64_t before = BytesReadSoFar();
  const Lanes lanes = Open(capture);
  EXPECT_EQ(Count(*lanes[0]), counts_);
  EXPECT_LT(BytesReadSoFar() - before, bytes_.size() * 3 / 2);
  EXPECT_TRUE(lanes[0]->Lacks(1));
  EXPECT_FALSE(lanes[0]->Lacks(5));
}

TEST_F(ReadOnceTest, ASavedIndexHoldsOnlyForWhatItWasMadeFrom) {
  AddInOrder(1);
  const std::vector<CapturePiece> pieces = {{Save("a.pcapng", bytes_)}};
  const std::string saved = EncodeIndex(*IndexCapture(pieces, kSecond));
  EXPECT_FALSE(DecodeIndex(saved, pieces, 2 * kSecond, {}));
  EXPECT_FALSE(DecodeIndex(saved, pieces, kSecond, {.core_ports = {0}}));
  for (size_t i = 0; i < saved.size(); ++i) {
    std::string damaged = saved;
    damaged[i] ^= 1;
    EXPECT_FALSE(DecodeIndex(damaged, pieces, kSecond, {}));
    EXPECT_FALSE(DecodeIndex(saved.substr(0, i), pieces, kSecond, {}));
  }
  const auto next_piece = Save("a.pcapng1", bytes_);
  EXPECT_FALSE(DecodeIndex(saved, pieces, kSecond, {}));
  std::filesystem::rename(next_piece, folder_ / "other");
  EXPECT_TRUE(DecodeIndex(saved, pieces, kSecond, {}));
  std::filesystem::rename(folder_ / "other", pieces[0].path);
  EXPECT_FALSE(DecodeIndex(saved, pieces, kSecond, {}));
}

TEST_F(ReadOnceTest, ACompressedFileIsUnpackedOnce) {
  AddInOrder(1'000);
  const auto capture = SavePacked();
  const auto traffic = OpenCaptures(capture, config_);
  std::filesystem::resize_file(capture, 0);
  const auto lanes = traffic->open(0);
  ASSERT_TRUE(lanes.ok()) << lanes.status();
  EXPECT_EQ(Count(*lanes->at(0)), counts_);
}

TEST_F(ReadOnceTest, ASwitchUnpacksTheFileOnlyIfTheCopyHasGone) {
  AddInOrder(1'000);
  const auto capture = SavePacked();
  Describe(capture);
  const uint64_t before = BytesReadSoFar();
  EXPECT_EQ(Count(*Open(capture)[0]), counts_);
  EXPECT_GE(BytesReadSoFar() - before, bytes_.size());
  indexed_.clear();
  const auto other = Save("other", kBigSection);
  std::array<std::ifstream, 8> with_its_number;
  for (std::ifstream& file : with_its_number) file.open(other);
  EXPECT_EQ(Count(*Open(capture)[0]), counts_);
}

TEST_F(ReadOnceTest, CapturesThatWereJoinedEndToEndAreReadOnce) {
  for (int part = 0; part < 3; ++part) AddInOrder(2'000);
  const auto source = ReplayInLittleMemory();
  const uint64_t before = BytesReadSoFar();
  EXPECT_EQ(Count(*source), counts_);
  EXPECT_LT(BytesReadSoFar() - before, bytes_.size() * 3 / 2);
}

TEST_F(ReadOnceTest, ALargeShuffledCaptureGivesEachPacketOnce) {
  for (uint64_t i = 0; i < 5'000; ++i) Add(1 + static_cast<Window>(Mix(i) % kWindows), 100);
  EXPECT_EQ(Count(*ReplayInLittleMemory()), counts_);
  Describe(folder_ / "a.pcapng");
  EXPECT_EQ(Count(*Open(folder_ / "a.pcapng")[0]), counts_);
}

}  // namespace
}  // namespace needlepoint
