#include "archive/segment.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "archive/key_filter.h"
#include "archive/test_disk.h"
#include "base/file.h"
#include "control/test_support.h"

namespace needlepoint::archive {
namespace {

using delivery::Record;
using delivery::SharedRecord;
using testing::ElementsAre;

auto Essence(const std::vector<SharedRecord>& records) {
  std::vector<std::tuple<Window, std::string, store::Revision, int64_t, std::vector<std::string>>>
      all;
  for (const SharedRecord& one : records) {
    all.emplace_back(one->window, one->query, one->revision, one->repeats.count, one->lines);
  }
  return all;
}

class SegmentTest : public testing::Test {
 protected:
  void AddResult(Window window, const std::string& query, const std::string& rest,
                 int64_t repeats = 0) {
    results_.push_back(std::make_shared<Record>(
        Record{.revision = 7 * window,
               .window = window,
               .query = query,
               .lines = {'{' + store::WindowMembers(window, kSecond) + rest},
               .repeats = {repeats, kSecond}}));
  }
  void Save() {
    segment_ = MakeSegment(100, 200, 5, kSecond, results_, events_);
    disk_.files[segment_.id.FileName()] = segment_.bytes;
  }

  std::vector<SharedRecord> results_;
  std::vector<SharedRecord> events_;
  Segment segment_;
  MemoryDisk disk_;
};

TEST_F(SegmentTest, GivesBackEachRecordInBatchesOfWholeWindows) {
  AddResult(100, "a", "}", /*repeats=*/60);
  for (Window window = 101; window < 150; ++window) {
    AddResult(window, "a", "}");
    AddResult(window, "large", std::string(100'000, static_cast<char>(window)));
  }
  events_.push_back(std::make_shared<Record>(Record{9, 120, "a", 0, {"no stamp", ""}}));
  Save();
  EXPECT_EQ(SegmentId::Parse(segment_.id.FileName()), (SegmentId{100, 200, 40, 50, 5}));
  std::vector<SharedRecord> read;
  for (Window first = 100; first < 200;) {
    const auto batch =
        ReadSegment(disk_, segment_.id, {delivery::kResultLog, {}, first}, 200, 350'000).value();
    ASSERT_GT(batch.end, std::exchange(first, batch.end));
    EXPECT_LE(batch.records.size(), 7);
    read.insert(read.end(), batch.records.begin(), batch.records.end());
  }
  EXPECT_TRUE(Essence(read) == Essence(results_));
  EXPECT_EQ(Essence(ReadSegment(disk_, segment_.id, {delivery::kEventLog, {"a"}}, 200, 0)->records),
            Essence(events_));
}

TEST_F(SegmentTest, AnyChangedByteAndAnyCutIsFound) {
  AddResult(100, "a", "}");
  AddResult(100, "b", "}");
  Save();
  ASSERT_TRUE(CheckSegment(segment_.bytes).ok());
  for (size_t at = 0; at < segment_.bytes.size(); ++at) {
    std::string changed = segment_.bytes;
    changed[at] ^= 0x40;
    for (const std::string& bytes : {changed, segment_.bytes.substr(0, at)}) {
      disk_.files.begin()->second = bytes;
      EXPECT_TRUE(absl::IsDataLoss(CheckSegment(bytes).status())) << at;
      EXPECT_TRUE(absl::IsDataLoss(
          ReadSegment(disk_, segment_.id, {delivery::kResultLog}, 200, 0).status()))
          << at;
    }
  }
}

TEST_F(SegmentTest, OneThatWasSetAsideForAFailedReadReturnsIfItIsWhole) {
  AddResult(100, "a", "}");
  Save();
  const TemporaryFolder folder;
  const std::shared_ptr<Disk> disk = OpenFolder(folder.path(), 0);
  const std::string name = segment_.id.FileName();
  ASSERT_TRUE(disk->Write(name, segment_.bytes).ok());
  ASSERT_TRUE(disk->Write("cut.segment", segment_.bytes.substr(1)).ok());
  disk->SetAside(name);
  disk->SetAside("cut.segment");
  EXPECT_EQ(disk->List().value(), (Disk::Sizes{{name, segment_.bytes.size()}}));
}

TEST(FolderDiskTest, KeepsToItsOwnFiles) {
  const TemporaryFolder parent;
  const std::filesystem::path folder = parent.path() / "history";
  const std::shared_ptr<Disk> disk = OpenFolder(folder, 0);
  EXPECT_TRUE(disk->List().value().empty());
  ASSERT_TRUE(disk->Write("a.segment", "abcdef").ok() && disk->Write("b.segment", "").ok());
  ASSERT_TRUE(ReplaceFile(folder / "notes", "mine").ok());
  disk->SetAside("b.segment");
  EXPECT_EQ(disk->List().value(), (Disk::Sizes{{"a.segment", 6}}));
  EXPECT_EQ(disk->Read("a.segment", 4, UINT64_MAX).value(), "ef");
  EXPECT_EQ(disk->Read("a.segment", 9, 1).value(), "");
  ClearFolder(folder);
  EXPECT_THAT(std::vector<std::filesystem::path>(std::filesystem::directory_iterator(folder), {}),
              ElementsAre(folder / "notes"));
}

TEST(KeyFilterTest, AResultKeepsTheKeysRowAndItsBounds) {
  const auto line = [](const std::map<std::string, int64_t>& rows,
                       const std::vector<std::string>& doubts) {
    return query::FormatResult(control::TestResult("q", 1, rows, doubts));
  };
  const std::vector<std::string> results = {
      line({}, {}), line({{"192.0.2.1", 5}, {"192.0.2.2", 6}}, {"10.0.0.0/8"}),
      line({{"10.0.0.1", 7}}, {"192.0.0.0/8", "192.0.2.0/24"})};
  EXPECT_THAT(ResultsForKey(results, "192.0.2.1").value(),
              ElementsAre(line({}, {}), line({{"192.0.2.1", 5}}, {}), line({}, {"192.0.2.0/24"})));
  EXPECT_TRUE(absl::IsInvalidArgument(ResultsForKey({results[0]}, "nonsense").status()));
}

TEST(KeyFilterTest, AnAddressDoesNotEndAtAZeroByte) {
  const std::string event = R"({"key":{"ip.dst":"192.0.2.1","site":"a"}})";
  EXPECT_THAT(EventsForKey({event}, "192.0.2.1, a"), ElementsAre(event));
  for (const char* rest : {"x, a", "\xcb, b"}) {
    EXPECT_THAT(EventsForKey({event}, std::string("192.0.2.1") + '\0' + rest), ElementsAre());
  }
}

TEST(KeyFilterTest, EventsWithOtherKeysAreLeftOut) {
  const std::string wanted = R"({"key":{"net.dst":"2001:db8::1"}})";
  EXPECT_THAT(EventsForKey({R"({"key":null})", wanted, R"({"key":{"net.dst":"2001:db8::2"}})",
                            R"({"key":{"udp.dstport":53}})", R"({"key":{}})"},
                           "2001:db8:0::1"),
              ElementsAre(wanted));
}

TEST(KeyFilterTest, AnAlertThatTheKeyMayShareIsKept) {
  const std::string shared = R"({"key":null,"values":{},"shared_by":[{"ip.dst":"10.1.0.0/16"}]})";
  const std::string other = R"({"key":null,"values":{},"shared_by":[{"ip.dst":"10.2.0.0/16"}]})";
  const std::string any = R"({"key":null,"values":{},"shared_by":[{}]})";
  EXPECT_THAT(EventsForKey({other, shared, any}, "10.1.2.3"), ElementsAre(shared, any));
  EXPECT_THAT(EventsForKey({shared}, "10.1.2.3,53"), ElementsAre(shared));
}

TEST(KeyFilterTest, AResultWithOnlyATextInPlaceOfTheKeysColumnStaysWhole) {
  const auto line = [](const std::string& rows) {
    return R"({"status":"exact","keys":["customer"],"rows":[)" + rows + R"(],"affected":[]})";
  };
  const std::string acme = R"({"customer":"acme","n":9})";
  for (const char* key : {"192.0.2.1", "192.0.2.0/24", "ip.dst=192.0.2.1", "site=ams"}) {
    EXPECT_THAT(ResultsForKey({line(acme)}, key, /*fits_another=*/true).value(),
                ElementsAre(line(acme)))
        << key;
    EXPECT_FALSE(ResultsForKey({line(acme)}, key).ok()) << key;
  }
  for (const char* key : {"beta", "customer=192.0.2.1", "customer=site=ams"})
    EXPECT_THAT(ResultsForKey({line(acme)}, key).value(), ElementsAre(line(""))) << key;

  const std::string odd = R"({"customer":"192.0.2.1","n":9})";
  const std::string both = line(acme + ',' + odd);
  EXPECT_THAT(ResultsForKey({both}, "192.0.2.1").value(), ElementsAre(line(odd)));
  EXPECT_THAT(ResultsForKey({both}, "192.0.2.2").value(), ElementsAre(line("")));
}

// The start and the end of an alert whose only row is acme's 192.0.2.1, port 80.
std::vector<std::string> EventsOfGroup(const std::string& key, const std::string& source = "") {
  const std::string head = fmt::format(
      R"({{"id":"1","query":"q","version":1,"key":{},"values":{{"n":9,"rows_in_group":1}})", key);
  return {head + R"(,"largest":[{)" + source +
              R"("ip.dst":"192.0.2.1","tcp.dstport":80,"customer":"acme","n":9}]})",
          head + R"(,"reason":"cleared"})"};
}

// Also if a page ends between them.
void ExpectFound(const std::vector<std::string>& events, const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    EXPECT_EQ(EventsForKey(events, key), events) << key;
    for (const std::string& event : events)
      EXPECT_THAT(EventsForKey({event}, key), ElementsAre(event)) << key;
  }
}

TEST(KeyFilterTest, AGroupsAlertIsFoundByRowsThatItHadBetweenItsEvents) {
  for (const char* group : {R"({"customer":"acme"})", "{}", R"({"ip.dst":"192.0.2.0/24"})"}) {
    ExpectFound(EventsOfGroup(group), {"192.0.2.1", "192.0.2.1,80", "ip.dst=192.0.2.1", "acme",
                                       "80", "192.0.2.2", "192.0.2.2,53,acme"});
  }
}

TEST(KeyFilterTest, AGroupsAlertIsFoundByAnotherColumnOfItsType) {
  for (const char* group : {R"({"ip.src":"203.0.113.9"})", R"({"ip.dst":"192.0.2.1"})"}) {
    ExpectFound(EventsOfGroup(group, R"("ip.src":"203.0.113.9",)"),
                {"203.0.113.9", "192.0.2.1", "203.0.113.9,192.0.2.1"});
  }
}

TEST(KeyFilterTest, AGroupsAlertIsFoundByAColumnThatIsNullInItsLargestRow) {
  const std::string event =
      R"({"id":"1","key":{"ip.dst":"192.0.2.0/24"},"values":{"n":9,"rows_in_group":2},"largest":[)"
      R"({"ip.dst":"192.0.2.1","gw":null,"n":5},{"ip.dst":"192.0.2.2","gw":"10.0.0.1","n":4}]})";
  EXPECT_THAT(EventsForKey({event}, "10.0.0.1"), ElementsAre(event));
  const std::string all_null = absl::StrReplaceAll(event, {{R"("10.0.0.1")", "null"}});
  EXPECT_THAT(EventsForKey({all_null}, "10.0.0.1"), ElementsAre(all_null));
  EXPECT_THAT(EventsForKey({all_null}, "ip.dst=10.0.0.1"), ElementsAre());
}

TEST(KeyFilterTest, AGroupThatCannotHoldTheKeyIsLeftOut) {
  const std::vector<std::string> of_net = EventsOfGroup(R"({"ip.dst":"192.0.2.0/24"})");
  for (const char* key : {"10.0.0.1", "10.0.0.1,53", "ip.dst=10.0.0.1", "ip.src=192.0.2.1"})
    EXPECT_THAT(EventsForKey(of_net, key), ElementsAre()) << key;
  for (const char* key : {"beta", "192.0.2.1,80,beta"})
    EXPECT_THAT(EventsForKey(EventsOfGroup(R"({"customer":"acme"})"), key), ElementsAre()) << key;
  EXPECT_THAT(EventsForKey({of_net[1]}, "ip.dst=10.0.0.1"), ElementsAre());
  std::string other_end = of_net[1];
  other_end.replace(other_end.find('1'), 1, "2");
  EXPECT_THAT(EventsForKey({other_end, of_net[0]}, "10.0.0.1"), ElementsAre());
}

TEST(KeyFilterTest, AnAlertThatCannotSeeTheKeyIsKept) {
  const std::string event = R"({"key":null,"values":{},"unseen":[{"ip.dst":"10.1.0.0/16"}]})";
  EXPECT_THAT(EventsForKey({event}, "10.1.2.3"), ElementsAre(event));
  EXPECT_THAT(EventsForKey({event}, "10.2.2.3"), ElementsAre());
}

TEST(SegmentAgeTest, WindowsThatGotTheirResultsLongAfterwardsDoNotCount) {
  std::vector<delivery::SharedRecord> results;
  for (Window window = 0; window < 110; ++window) {
    const Nanos committed = (window < 10 ? window + 2 : 5'000) * kSecond;
    results.push_back(std::make_shared<const delivery::Record>(
        delivery::Record{.window = window, .query = "q", .committed = committed, .lines = {"{}"}}));
  }
  EXPECT_EQ(MakeSegment(0, 110, 1, kSecond, results, {}).id.counted, 10);
}

}  // namespace
}  // namespace needlepoint::archive
