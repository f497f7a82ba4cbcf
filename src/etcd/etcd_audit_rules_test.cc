#include "etcd/etcd_audit_rules.h"

#include <gmock/gmock.h>

#include <set>

#include "etcd/etcd_checksums.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Page::Record Unchecked(const std::string& key, const std::string& value) {
  return {{key, value, 1}, key + '=' + value};
}

Page::Record Checked(const std::string& key, std::string value) {
  AppendChecksum(key, value);
  return Unchecked(key, value);
}

Page::Record Flipped(const Page::Record& record) {
  std::string value = record.entry.value;
  value[0] ^= 1;
  return Unchecked(record.entry.key, value);
}

std::vector<Damage> DamageOf(const Page::Record& own, const std::vector<Page::Record>& others,
                             const std::optional<Page::Record>& on_disk = std::nullopt) {
  std::vector<Page> witnesses;
  witnesses.reserve(others.size());
  for (const Page::Record& other : others) witnesses.push_back({.records = {other}});
  return FindDamage({.records = {own}}, witnesses,
                    [&](std::string_view stored) { return on_disk && on_disk->stored == stored; });
}

TEST(AuditRulesTest, AChecksumOutweighsAMajority) {
  const Page::Record sound = Checked("k", "36");
  const Page::Record bad = Flipped(sound);
  EXPECT_THAT(DamageOf(sound, {bad, bad}, bad), IsEmpty());
  EXPECT_THAT(DamageOf(bad, {bad, sound}), ElementsAre(Damage{"k", Damage::Kind::kRepairable}));
  EXPECT_THAT(DamageOf(bad, {bad, bad}), ElementsAre(Damage{"k", Damage::Kind::kLost}));
  EXPECT_FALSE(IsConfirmedBy({.records = {bad}}, {.records = {bad}}));
}

TEST(AuditRulesTest, WithoutAChecksumASecondDiskDecides) {
  const Page::Record sound = Unchecked("k", "36");
  const Page::Record bad = Flipped(sound);
  const Damage repairable{"k", Damage::Kind::kRepairable};
  EXPECT_FALSE(IsConfirmedBy({.records = {bad}}, {.records = {sound}}));
  EXPECT_THAT(DamageOf(sound, {bad, sound}), IsEmpty());
  EXPECT_THAT(DamageOf(sound, {bad}, sound), IsEmpty());
  EXPECT_THAT(DamageOf(bad, {sound, sound}), ElementsAre(repairable));
  EXPECT_THAT(DamageOf(bad, {sound}, sound), ElementsAre(repairable));
  EXPECT_THAT(DamageOf(bad, {sound}), ElementsAre(Damage{"k", Damage::Kind::kDisputed}));
}

TEST(AuditRulesTest, ARecordThatIsMissingIsFoundThoughThePagesEndElsewhere) {
  const Page lacking{.records = {Checked("a", "1"), Checked("c", "3")}, .more = true};
  const Page whole{.records = {Checked("a", "1"), Checked("b", "2")}, .more = true};
  EXPECT_THAT(FindDamage(lacking, std::vector{whole, whole}, nullptr),
              ElementsAre(Damage{"b", Damage::Kind::kRepairable}));
  EXPECT_THAT(FindDamage(whole, std::vector{lacking, whole}, nullptr), IsEmpty());
}

TEST(PagerTest, ItReadsEachKeyOnceAndMakesEtcdWalkFewOthers) {
  std::set<std::string> keys = {"epoch", "floor", "start", "\xff\xff"};
  for (int query = 0; query < 500; ++query) {
    const std::string name = fmt::format("q{}", query);
    keys.insert({"cursors/" + name, "tables/" + name});
    for (Window window = 599'999'900; window < 600'000'300; ++window)
      keys.insert(store::kResults.Key(window, name));
  }
  const std::vector<std::string> all(keys.begin(), keys.end());
  std::vector<std::string> read;
  int64_t walked = 0;
  int pages = 0;
  for (Pager pager;; ++pages) {
    const store::Operation next = pager.Read();
    const auto first = std::ranges::lower_bound(all, next.range.first);
    const auto end =
        next.range.end[0] == 0 ? all.end() : std::ranges::lower_bound(all, next.range.end);
    Page page{.more = end - first > next.limit, .count = end - first};
    for (const std::string& key : std::span(first, std::min(page.count, next.limit))) {
      page.records.push_back({{key}, std::string(key.starts_with("tables/") ? 100'000 : 200, 'x')});
      read.push_back(key);
    }
    walked += page.count;
    ASSERT_LE(page.Bytes(), 4 << 20);
    if (!pager.Advance(page)) break;
  }
  EXPECT_EQ(read, all);
  EXPECT_LT(walked, 30 * std::ssize(all));
  EXPECT_LT(pages, 300);
}

}  // namespace
}  // namespace needlepoint::etcd
