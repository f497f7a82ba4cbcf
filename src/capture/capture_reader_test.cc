#include "capture/capture_reader.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include "packet/test_files.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kLittlePcap =
    Hex("d4c3b2a1 0200 0400 00000000 00000000 ffff0000 01000000"
        "02000000 05000000 02000000 40000000 6162");

class CaptureReaderTest : public TestWithFolder {
 protected:
  // Each record as "time link port length bytes", then any error.
  std::vector<std::string> Read(const std::string& bytes) {
    auto reader = CaptureReader::Open({Save("file", bytes)});
    std::vector<std::string> lines;
    if (reader.ok()) {
      reader->Listen([&](const CaptureReader::Note& note) {
        if (note.kind == CaptureReader::Note::Kind::kCutShort) lines.emplace_back("cut short");
      });
    }
    for (CaptureReader::Record r; reader.ok() && reader->Peek(r); reader->Advance()) {
      lines.push_back(fmt::format("{} {} {} {} {}", r.time, static_cast<int>(r.frame.link),
                                  r.frame.in_port, r.frame.wire_length, r.frame.bytes));
    }
    const absl::Status status = reader.ok() ? reader->status() : reader.status();
    if (!status.ok()) lines.emplace_back(status.message());
    return lines;
  }

  std::string Gzip(const std::string& bytes) {
    gzFile file = gzopen((folder_ / "gz").c_str(), "wb");
    gzwrite(file, bytes.data(), bytes.size());
    gzclose(file);
    std::ifstream in(folder_ / "gz", std::ios::binary);
    return {std::istreambuf_iterator<char>(in), {}};
  }
};

TEST_F(CaptureReaderTest, ReadsPcapInEitherByteOrderAndCompressed) {
  EXPECT_THAT(Read(kLittlePcap), ElementsAre("2000005000 0 0 64 ab"));
  EXPECT_THAT(Read(Gzip(kLittlePcap)), ElementsAre("2000005000 0 0 64 ab"));
  EXPECT_THAT(Read(Hex("a1b23c4d 0002 0004 00000000 00000000 0000ffff 00000065"
                       "00000002 00000005 00000001 00000001 61")),
              ElementsAre("2000000005 1 0 1 a"));
}

TEST_F(CaptureReaderTest, ReadsPcapngWithMixedLinksClocksAndByteOrders) {
  const std::string little_section =
      Hex("0a0d0d0a 1c000000 4d3c2b1a 0100 0000 ffffffffffffffff 1c000000"
          "01000000 14000000 7100 0000 01000000 14000000"
          "03000000 14000000 09000000 63000000 14000000");
  EXPECT_THAT(
      Read(kBigSection + Block(1, "0001 0000 00000000") +
           Block(1, "0065 0000 00000000 0009 0001 82000000 000e 0008 000000000000000a") +
           Block(4, "00000000") +
           Block(6, "00000001 00000000 00000005 00000001 00000007 61000000") +
           Block(2, "0000 0000 00000000 00000005 00000001 00000001 62000000") + little_section),
      ElementsAre("11250000000 1 1 7 a", "5000 0 0 1 b", "0 3 0 9 c"));
}

TEST_F(CaptureReaderTest, ReadsTheModifiedFormatAndPseudoHeaders) {
  EXPECT_THAT(Read(Hex("a1b2cd34 0002 0004 00000000 00000000 0000ffff 00000001"
                       "00000002 00000000 00000001 00000001 0000000000000000 61")),
              ElementsAre("2000000000 0 0 1 a"));
  EXPECT_THAT(Read(kBigSection + Block(1, "00c5 0000 00000000") +
                   Block(3,
                         "0000001c 0000000000000000 82 00 001c 0000 0040"
                         "0000000000000000 0000 6162")),
              ElementsAre("0 0 0 64 ab"));
}

TEST_F(CaptureReaderTest, AFileThatEndsInsideAPacketGivesThoseBefore) {
  const auto whole_and_note = ElementsAre("2000005000 0 0 64 ab", "cut short");
  EXPECT_THAT(Read(kLittlePcap + "cut"), whole_and_note);
  EXPECT_THAT(Read(kLittlePcap + kLittlePcap.substr(24, 17)), whole_and_note);
  EXPECT_THAT(Read(Gzip(kLittlePcap).substr(0, Gzip(kLittlePcap).size() - 4)), whole_and_note);
}

TEST_F(CaptureReaderTest, DamageNamesTheFileAndThePlace) {
  const std::string start = kBigSection + Block(1, "0001 0000 00000000");
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "0: the file is empty"},
      {"plain text", "0: not a pcap"},
      {kLittlePcap.substr(0, 20), "0: the file ends inside its header"},
      {kLittlePcap + Hex("00000000 00000000 ffffff7f 00000000"), "42: a packet of 2147483647"},
      {kLittlePcap + Hex("00000000 d2793954 00010000 00000000"), "42: a record is damaged"},
      {Gzip(kLittlePcap).substr(0, Gzip(kLittlePcap).size() - 4) + "size",
       "42 after decompression: incorrect length"},
      {kLittlePcap + Hex("00000000 d2793954 01000000 01000000 61"), "42: a record is damaged"},
      {kLittlePcap + std::string(512, 0), "42: a record is damaged"},
      {Gzip(kLittlePcap) + std::string(512, 0), "42 after decompression: incorrect header"},
      {start + Hex("00000006 0000000c 00000010"), "48: the lengths"},
      {start + Hex("00000006 00000000 00000000"), "48: a block of 0 bytes"},
      {start + Block(6, "00000001 00000000 00000000 00000000 00000000"), "48: a packet is from"},
      {start + Block(6, "00000000 00000000 00000000 00000009 00000009"), "48: a packet of 9"},
      {start + Block(6, "00000000 ffffffff 00000000 00000000 00000000"), "48: a packet's time"},
      {kBigSection + Block(1, "0069 0000 00000000") + Block(3, "00000000"), "48: link type 105"}};
  for (const auto& [bytes, error] : cases) {
    EXPECT_THAT(Read(bytes).back(), HasSubstr("/file: at byte " + error));
  }
}

}  // namespace
}  // namespace needlepoint
