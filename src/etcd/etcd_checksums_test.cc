#include "etcd/etcd_checksums.h"

#include <gtest/gtest.h>

#include "base/known_bug.h"
#include "store/keys.h"

namespace needlepoint::etcd {
namespace {

Checksums Enabled() {
  Checksums checksums;
  checksums.Enable(true);
  return checksums;
}

store::Entry AsStored(const Checksums& checksums, const store::Entry& entry) {
  store::Txn txn{.then = {store::Put(entry.key, entry.value)}};
  checksums.AddTo(txn);
  return {entry.key, txn.then[0].value, entry.modified};
}

bool MatchesStored(const Checksums& checksums, const std::string& value,
                   const store::Entry& stored) {
  store::Txn txn{{{store::Condition::Kind::kValueEquals, {stored.key}, 0, value}}};
  checksums.AddTo(txn);
  return txn.conditions[0].value == stored.value;
}

TEST(ChecksumsTest, NoFlippedBitOfAKeyOrValueGoesUnnoticed) {
  Checksums checksums = Enabled();
  for (const std::string value : {"", "36", R"({"format":1,"queries":["half_open"]})"}) {
    store::Entry stored = AsStored(checksums, {"repeats/00000000000000000007/q", value});
    for (std::string* bytes : {&stored.key, &stored.value}) {
      for (size_t bit = 0; bit < 8 * bytes->size(); ++bit) {
        const auto flip = [&] { (*bytes)[bit / 8] ^= static_cast<char>(1 << bit % 8); };
        flip();
        ASSERT_EQ(ChecksumOf(stored), Checksum::kFails) << bit;
        store::Entry read = stored;
        checksums.RemoveFrom(read);
        ASSERT_EQ(read.value, "");
        flip();
      }
    }
    checksums.RemoveFrom(stored);
    EXPECT_EQ(stored.value, value);
  }
}

TEST(ChecksumsTest, KnownBugNorDoesOneOfItsRevision) {
  store::Entry stored = AsStored(Enabled(), {"change-log/extent", "{}", 16});
  stored.modified ^= 1;
  KNOWN_BUG(EXPECT_EQ(ChecksumOf(stored), Checksum::kFails));
}

TEST(ChecksumsTest, AnEarlierReleaseReadsAllThatIsWrittenBeforeTheyAreEnabled) {
  const store::Entry entry{"tokens/a", "a value that is longer than a checksum"};
  store::Entry stored = AsStored(Checksums(), entry);
  EXPECT_EQ(stored.value, entry.value);
  Enabled().RemoveFrom(stored);
  EXPECT_EQ(stored.value, entry.value);
}

TEST(ChecksumsTest, AConditionMatchesAValueInTheFormThatWasLastSeen) {
  const store::Entry plain{"cursors/q", "seven", 5};
  const store::Entry summed = AsStored(Enabled(), {"cursors/q", "eight", 6});
  for (Checksums node : {Checksums(), Enabled()}) {
    store::Entry read = plain;
    node.RemoveFrom(read);
    EXPECT_TRUE(MatchesStored(node, "seven", plain));
    node.RemoveFrom(read = summed);
    EXPECT_TRUE(MatchesStored(node, "eight", summed));
  }
}

TEST(ChecksumsTest, AConditionMatchesWhatTheNodeWroteAsTheLevelRose) {
  Checksums node;
  const store::Txn write{.then = {store::Put("cursors/q", "seven")}};
  const auto written_plain = node.WhenWritten(write);
  node.Enable(true);
  written_plain(5);
  EXPECT_TRUE(MatchesStored(node, "seven", {"cursors/q", "seven"}));
  node.WhenWritten(write)(6);
  EXPECT_TRUE(MatchesStored(node, "seven", AsStored(node, {"cursors/q", "seven"})));
}

}  // namespace
}  // namespace needlepoint::etcd
