#include <gmock/gmock.h>

#include <map>

#include "emulator/test_programs.h"
#include "emulator/test_targets.h"
#include "emulator/vector_count.h"

namespace needlepoint::emulator {
namespace {

using testing::ElementsAre;

program::Table SumOfLengthsBy(std::vector<program::Operand> keys, program::Region region) {
  program::Table table = CountBy(std::move(keys), region);
  table.measures = {{.bits = 48}, {query::Fold::kSum, {Field::kFrameLen}, 60}};
  return table;
}

// One table's rows, with lists of updates and records.
struct BareRows {
  static constexpr uint32_t kCells = 64;

  explicit BareRows(program::Table table)
      : program(Placed(ProgramOf({std::move(table)})), kTestTopology, 0, {}) {
    rows.Use(std::as_writable_bytes(std::span(memory)).data());
    updates.words.resize(UpdateWords(layout));
    records.words.resize(UpdateWords(layout));
  }

  void Add(uint32_t slot, uint32_t key, uint32_t value, uint32_t marks = 0) {
    const Cursor update(updates, updates.count++);
    update[kUpdateRegion] = marks;
    update[kUpdateSlot] = slot;
    update[kUpdateTag] = (1 + key % 3) * kLowestTag;  // So keys share fingerprints.
    // Wider keys differ in only one of their words.
    for (size_t w = 0; w < layout.key_words; ++w)
      update[kUpdateKey + w] = w == key % layout.key_words ? key : 0;
    if (layout.measures > 1) update[kUpdateKey + layout.key_words] = value;
  }

  // Returns each record's slot, key and counts.
  std::vector<std::vector<uint64_t>> Count(bool in_vectors) {
    records.count = 0;
    records.large.clear();
    in_vectors ? CountInVectors(layout, updates, rows, records)
               : rows.CountEach(Shape<>{layout}, updates, 0, updates.count, records);
    updates.count = 0;
    std::vector<std::vector<uint64_t>> made;
    for (Cursor record(records, 0); made.size() < records.count; ++record) {
      made.push_back({record[kUpdateSlot]});
      for (size_t w = 0; w < layout.key_words; ++w) made.back().push_back(record[kUpdateKey + w]);
      const uint32_t packets = record[kRecordPackets];
      for (size_t m = 0; m < layout.measures; ++m) {
        made.back().push_back(packets >= kCarried ? records.large[packets - kCarried][m]
                              : m == 0            ? packets
                                                  : record[kUpdateKey + layout.key_words]);
      }
    }
    return made;
  }

  std::vector<uint64_t> Read(uint32_t slot) const {
    std::vector<uint64_t> counters(rows.KeyOf(slot).begin(), rows.KeyOf(slot).end());
    counters.push_back(rows.Wanted(slot));
    for (size_t m = 0; m < layout.measures; ++m)
      counters.insert(counters.end(), {rows.Total(slot, m), rows.Named(slot, m)});
    return counters;
  }

  const ProgramLayout program;
  const TableLayout& layout = program.tables[0];
  std::vector<uint32_t> memory = std::vector<uint32_t>(kCells * RowWords(5, 2));
  SlotRows rows{layout};
  Updates updates;
  Records records;
};

constexpr program::Region kBareRegion = {.cells = BareRows::kCells, .spill_quota = 1};

void ExpectVectorsToMatch(const program::Table& table, uint64_t rounds = 300) {
  BareRows one_by_one(table);
  BareRows in_vectors(table);
  for (uint64_t round = 0; round < rounds; ++round) {
    const uint32_t slots = 1 + Mix(1, round) % BareRows::kCells;
    for (uint32_t i = Mix(2, round) % (round % 8 == 0 ? PacketBatch::kCapacity + 1 : 513); i > 0;
         --i) {
      const uint64_t draw = Mix(round, i);
      const uint32_t value = draw >> (round % 10 == 0 ? 32 : 54);
      const uint32_t marks = std::array{0U, 0U, kMuted, kClosed}[Mix(draw) % 4];
      for (BareRows* rows : {&one_by_one, &in_vectors})
        rows->Add(draw % slots, (draw >> 8) % 5 - 1, value, marks);
    }
    ASSERT_EQ(in_vectors.Count(true), one_by_one.Count(false));
    for (uint32_t slot = 0; slot < BareRows::kCells; ++slot)
      ASSERT_EQ(in_vectors.Read(slot), one_by_one.Read(slot));
  }
}

TEST(SlotRows, VectorsCountAndSpillInTheOrderOfThePackets) {
  OnEveryInstructionSet([] {
    ExpectVectorsToMatch(CountBy({{Field::kIpDst}}, kBareRegion));
    ExpectVectorsToMatch(SumOfLengthsBy({{Field::kIpDst}}, kBareRegion));
  });
}

TEST(SlotRows, SoDoThoseOfWiderKeys) {
  OnEveryInstructionSet([] {
    const program::Operand port{Field::kTcpDstPort};
    ExpectVectorsToMatch(CountBy({{Field::kIpv6Dst}}, kBareRegion), 40);
    ExpectVectorsToMatch(SumOfLengthsBy({{Field::kIpDst}, port}, kBareRegion), 40);
    ExpectVectorsToMatch(SumOfLengthsBy({{Field::kIpv6Dst}}, kBareRegion), 40);
    ExpectVectorsToMatch(SumOfLengthsBy({{Field::kIpv6Dst}, port}, kBareRegion), 40);
  });
}

// Slot 0 starts just short of a limit, and then gets one update in each vector.
void ExpectToCountPast(uint64_t limit) {
  BareRows bare(CountBy({{Field::kIpDst}}, kBareRegion));
  const auto count = [&](uint32_t key, uint32_t packets) {
    for (uint32_t i = 0; i < 16 * packets; ++i) bare.Add(i % 16, i % 16 == 0 ? key : 1, 0);
    return bare.Count(true);
  };
  bare.rows.AddToOwnSlot(0, std::array{3U}, kLowestTag, std::array{limit - 1});
  count(3, 2);  // That is eight votes.
  EXPECT_THAT(bare.Read(0), ElementsAre(3, 0, limit + 1, limit + 1));
  EXPECT_THAT(count(4, 8), testing::Each(ElementsAre(0, 4, 1)));
  EXPECT_THAT(count(4, 2), ElementsAre(ElementsAre(0, 3, limit + 1)));
  EXPECT_THAT(bare.Read(0), ElementsAre(4, 9, limit + 11, 2));
  bare.rows.Clear(0);
  count(3, 1);
  EXPECT_THAT(bare.Read(0), ElementsAre(3, 0, 1, 1));
}

TEST(SlotRows, ASlotCountsBillionsOfPackets) {
  OnEveryInstructionSet([] {
    for (const int bits : {31, 32, 40}) ExpectToCountPast(uint64_t{1} << bits);
  });
}

// Hosts come in runs, so that each ousts an incumbent whose sum has outgrown its row.
void ExpectWholeLargeSums(const program::Table& table) {
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
  ASSERT_EQ(plane->Install(Placed(ProgramOf({table}))), absl::OkStatus());
  for (Window window = 0; window < 2; ++window) {
    std::vector<Packet> packets;
    std::map<uint32_t, program::Counts> truth;
    for (uint32_t i = 0; i < 4'000; ++i) {
      const uint32_t host = i / 500 * 100 + Mix(i) % 40;
      const uint32_t length = i % 97 == 0 ? ~0U : Mix(window, i) >> 34;
      packets.push_back(TcpTo(host));
      packets.back().words[kFrameWord] = length;
      program::Counts& counts = truth.try_emplace(host, program::Counts{0, 0}).first->second;
      counts = {counts[0] + 1, counts[1] + length};
    }
    const std::unique_ptr<Snapshot> snapshot = RunWindow(*plane, window, packets);
    for (const auto& [host, counts] : truth) {
      program::Key key = {host, 80};
      key.resize(table.keys.size());
      const program::Fetch fetch{.of = program::Fetch::Of::kKey, .key = key, .limit = ~0U};
      const program::Section section =
          snapshot->Answer({.limit = ~0U, .probes = {{key, 0}}, .fetches = {fetch}}).value();
      program::Counts sum = section.keys.at(0).counted;
      for (const program::Spill& spill : section.spills)
        sum = {sum[0] + spill.counts[0], sum[1] + spill.counts[1]};
      ASSERT_TRUE(section.keys[0].whole);
      ASSERT_EQ(sum, counts) << host;
    }
  }
}

TEST(SlotRows, LargeSumsSurviveOustingAndKeySlots) {
  OnEveryInstructionSet([] {
    for (const uint32_t own_slots : {0, 8}) {
      program::Table table = SumOfLengthsBy(
          {{Field::kIpDst}}, {.cells = 200, .spill_quota = 9'000, .own_slots = own_slots});
      table.shared_slots = program::kSharedWays * own_slots;
      ExpectWholeLargeSums(table);
      table.keys.push_back({Field::kTcpDstPort});
      ExpectWholeLargeSums(table);
    }
  });
}

TEST(SlotRows, NoPairIsTakenForAnEmptyKeySlot) {
  OnEveryInstructionSet([] {
    for (const uint32_t word : {0U, ~0U}) {
      program::Table table =
          DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.spill_quota = 9, .own_slots = 1});
      const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
      ASSERT_EQ(plane->Install(Placed(ProgramOf({table}))), absl::OkStatus());
      for (Window window = 0; window < 2; ++window) {
        const program::Ask ask{.limit = 9, .fetches = {{.limit = 9}}};
        const std::vector packets(3, TcpTo(word, word));
        const program::Section section = RunWindow(*plane, window, packets)->Answer(ask).value();
        ASSERT_EQ(section.spills.size(), 1);
        EXPECT_THAT(section.spills[0].element, ElementsAre(word));
      }
    }
  });
}

}  // namespace
}  // namespace needlepoint::emulator
