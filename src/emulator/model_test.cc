// Random programs with tiny registers, against a model that keeps every key in a map.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <random>
#include <set>
#include <thread>

#include "emulator/test_programs.h"
#include "program/key.h"
#include "program/resources.h"

namespace needlepoint::emulator {
namespace {

using query::Fold;
using Batches = std::vector<std::unique_ptr<PacketBatch>>;
constexpr uint32_t kSwitch = 1;
constexpr uint32_t kAllBits = ~0U;

class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}

  uint32_t Below(uint32_t end) { return random_() % end; }
  bool OneIn(uint32_t odds) { return Below(odds) == 0; }
  template <typename T>
  T Of(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

  // From a small set, in which some are much likelier and any bit can differ.
  Prefix Address(bool v6) {
    const uint32_t rank = Below(1 + Below(40));
    const auto varied = [&](int n) { return rank % 3 == 0 ? 0 : uint64_t{1} << Mix(rank, n) % 64; };
    return v6 ? Prefix::V6(varied(0), varied(1))
              : Prefix::V4((varied(0) | varied(1)) >> 32 ^ rank / 8);
  }
  Prefix AnyPrefix() {
    const Prefix address = Address(OneIn(3));
    return address.Truncated(Below(address.MaxLength() + 1));
  }

  Packet AnyPacket() {
    const bool v6 = OneIn(3);
    const Flow flow{Address(v6), Address(v6), Of<uint16_t>({53, 80, 65535}),
                    static_cast<uint16_t>(Below(100))};
    Packet packet = OneIn(4) ? MakeUdp(flow) : MakeTcp(flow, Below(32), Below(3) * Below(700));
    if (OneIn(20)) packet = {}, packet.words[kPresentWord] = kHasFrame;
    packet.SetBits(Field::kInPort, Below(8));
    return packet;
  }

  program::Test AnyTest() {
    program::Test test{.negated = OneIn(4)};
    if (OneIn(4)) {
      test.field = Of({Field::kIpDst, Field::kIpv6Src, Field::kNetDst});
      for (uint32_t n = 1 + Below(6); n > 0; --n) test.prefixes.push_back(AnyPrefix());
      return test;
    }
    test.field = Of({Field::kTcpFlags, Field::kTcpFlagsSyn, Field::kTcpDstPort, Field::kUdpSrcPort,
                     Field::kFrameLen, Field::kSite, Field::kIpTtl});
    test.mask = Of({kAllBits, kAllBits, 0x12U});
    const bool many = OneIn(6);
    for (uint32_t n = many ? 90 : Below(4); n > 0; --n) {
      const uint32_t low = Below(many ? 100 : Of({2, 60}));
      test.ranges.push_back({low, many ? low : Of({low, low + Below(40), kAllBits})});
    }
    return test;
  }

  std::vector<program::Operand> Operands(uint32_t count, bool v6) {
    std::vector<program::Operand> operands(count);
    for (program::Operand& operand : operands) {
      operand.field =
          Of({v6 ? Field::kIpv6Dst : Field::kIpDst, v6 ? Field::kIpv6Dst : Field::kIpDst,
              v6 ? Field::kIpv6Src : Field::kIpSrc, Field::kNetDst, Field::kTcpSrcPort,
              OneIn(2) ? Field::kSwitch : Field::kTcpDstPort});
      if (OneIn(4)) operand = {operand.field, 0x1c, Of<uint8_t>({0, 9, 24}), Of<uint8_t>({20, 70})};
    }
    return operands;
  }

  program::Table AnyTable() {
    const bool v6 = OneIn(3);
    program::Table table{.kind = Of({program::TableKind::kReduce, program::TableKind::kReduce,
                                     program::TableKind::kDistinct, program::TableKind::kDistinct,
                                     program::TableKind::kMirror})};
    table.match.resize(1 + Below(3));
    for (program::Rule& rule : table.match) {
      for (uint32_t n = Below(3); n > 0; --n) rule.push_back(AnyTest());
    }
    table.measures = {{.bits = Of<uint8_t>({4, 32, 32, 32})}};
    if (table.kind == program::TableKind::kMirror) table.carried = {Field::kFrameLen};
    if (table.kind != program::TableKind::kMirror) table.keys = Operands(Of({0, 1, 1, 1, 2}), v6);
    if (table.kind == program::TableKind::kDistinct) table.elements = Operands(1 + Below(2), v6);
    if (table.elements.size() == 1 && table.elements[0].field == Field::kTcpSrcPort) {
      table.common_elements = {80};
    }
    for (uint32_t n = table.kind == program::TableKind::kReduce ? Below(3) : 0; n > 0; --n) {
      table.measures.push_back({Of({Fold::kSum, Fold::kSum, Fold::kMin, Fold::kMax}),
                                {Of({Field::kTcpLen, Field::kFrameLen})},
                                Of<uint8_t>({12, 48, 48})});
      program::Measure& measure = table.measures.back();
      if (measure.fold == Fold::kSum && n == 2) measure.floor = 70;
    }
    table.anonymous = table.kind == program::TableKind::kDistinct && OneIn(2);
    table.pin_bitmaps = program::BitmapMask(table) != 0;
    table.spill_pool = Of({0, 0, 30});
    AddRegions(table, v6);
    const auto thins = [](const program::Region& region) { return region.thinning > 1; };
    if (table.kind == program::TableKind::kDistinct && table.regions[0].cells % 2 == 0 &&
        std::ranges::none_of(table.regions, thins))
      table.keeps_latest_pairs = true;
    if (table.kind == program::TableKind::kDistinct && table.regions[0].pins > 0 &&
        program::BitsOf(table.keys) + program::BitsOf(table.elements) > program::kPairHashBits)
      table.hashes_pairs = true;
    if (program::BitsOf(table.keys) > 0 &&
        (table.kind == program::TableKind::kReduce || OneIn(2))) {
      for (program::Region& region : table.regions) region.own_slots = Of({0, 1, 5});
      if (program::SlotsOf(table) > 0)
        table.shared_slots = program::kSharedWays * Of({0, 1, 4, 100});
    }
    if (program::HasIncumbents(table) && table.regions.back().cells % 2 == 1) {
      table.narrow_cells = {.fingerprint = 2, .votes = 4};
      for (const program::Measure& measure : table.measures)
        table.narrow_cells->counters.push_back((measure.bits + 3) / 4);
    }
    return table;
  }

 private:
  void AddRegions(program::Table& table, bool v6) {
    table.regions.resize(1 + Below(3));
    for (program::Region& region : table.regions) {
      region = {.spill_quota = Of({0U, 20U, 9000U, 9000U}), .thinning = Of({1U, 1U, 1U, 1U, 3U})};
      region.pool_draw = Of({0, 0, 20, 9000});
      if (table.kind == program::TableKind::kMirror) continue;
      region.cells = Of({1, 3, 20, 2000});
      region.pins = Of({0, 2, 8});
      if (table.kind != program::TableKind::kDistinct) continue;
      region.sample_shift = Of({0, 0, 1, 2});
      region.cache_slots = Of({0, 1, 2, 16, 5000});
    }
    if (table.regions.size() == 1 && OneIn(2)) return;
    table.route_field = Of({v6 ? Field::kIpv6Dst : Field::kIpDst, Field::kNetDst, Field::kNetSrc});
    std::set<Prefix> prefixes;
    if (OneIn(2)) prefixes = {Prefix::All(false), Prefix::All(true)};
    for (uint32_t n = Below(12); n > 0; --n) prefixes.insert(AnyPrefix());
    for (const Prefix& prefix : prefixes) {
      table.routes.push_back({prefix, OneIn(8) ? program::kNoRegion : Below(table.regions.size())});
    }
  }

  std::mt19937_64 random_;
};

void FoldInto(program::Counts& into, const program::Counts& more, const program::Table& table) {
  if (more[0] == 0) return;
  if (into.empty() || into[0] == 0) return void(into = more);
  for (size_t m = 0; m < into.size(); ++m) {
    const Fold fold = table.measures[m].fold;
    into[m] = fold == Fold::kMin   ? std::min(into[m], more[m])
              : fold == Fold::kMax ? std::max(into[m], more[m])
                                   : into[m] + more[m];
  }
}

struct KeyTruth {
  program::Counts counts;  // For kDistinct, of the packets with a sampled element.
  std::set<program::Key> elements;
};

std::map<program::Key, KeyTruth> TruthOf(const program::Program& program, const program::View& view,
                                         Window window, const Batches& batches) {
  const program::Table& table = program.tables[view.table];
  const program::Router router(table.routes);
  std::map<program::Key, KeyTruth> truth;
  for (const auto& batch : batches) {
    for (uint32_t i = 0; i < batch->size; ++i) {
      const Packet& packet = batch->packets[i];
      if (!kTestTopology.switches[kSwitch].Counts(packet)) continue;
      if (!program::ReachesTable(table, *batch, i)) continue;
      const uint32_t region =
          table.route_field ? router.RegionOf(packet.Address(*table.route_field)) : 0;
      if (std::ranges::count(view.regions, region) == 0) continue;
      const program::Key key = program::PackKey(table.keys, *batch, i);
      const program::Key element = program::PackKey(table.elements, *batch, i);
      program::Key pair = key;
      pair.insert(pair.end(), element.begin(), element.end());
      const uint64_t hash = HashWords(pair, program::SampleSeed(program.secret, window));
      if (!program::IsSampled(hash, table.regions[region].sample_shift)) continue;
      program::Counts one = {1};
      for (const program::Measure& measure : std::span(table.measures).subspan(1)) {
        one.push_back(std::max<uint32_t>(packet.Bits(measure.operand.field), measure.floor));
      }
      FoldInto(truth[key].counts, one, table);
      truth[key].elements.insert(element);
    }
  }
  return truth;
}

// How often the rarer outcomes came up, to show that the test reaches them.
struct Seen {
  int pinned = 0;
  int saturated = 0;
  int whole_with_spills = 0;
  int not_whole = 0;
  int in_bitmaps = 0;
  int in_slots = 0;
};

void ExpectBounds(const program::Table& table, const program::Reading& reading,
                  const KeyTruth& truth, Seen& seen) {
  for (size_t m = 0; m < table.measures.size(); ++m) {
    const uint64_t rest = reading.rest.empty() ? 0 : reading.rest[m];
    const uint64_t value = truth.counts[m];
    const bool named = reading.counted[0] > 0;
    if (!program::Adds(table.measures[m])) {
      const auto [low, high] =
          table.measures[m].fold == Fold::kMin
              ? std::pair(rest, named ? reading.counted[m] : program::kUnbounded)
              : std::pair(named ? reading.counted[m] : 0, rest);
      EXPECT_TRUE(reading.rest.empty() ? value == reading.counted[m]
                                       : low <= value && value <= high);
      continue;
    }
    EXPECT_LE(reading.counted[m], value);
    if (rest == program::kUnbounded) {
      ++seen.saturated;
      EXPECT_FALSE(reading.whole);
    } else {
      const uint64_t least =
          table.kind == program::TableKind::kDistinct ? truth.elements.size() : value;
      EXPECT_GE(reading.counted[m] + rest, least);
    }
  }
}

void ExpectSpills(const program::Table& table, const program::Reading& reading,
                  const program::Section& section, const KeyTruth& truth) {
  EXPECT_EQ(reading.spills, section.spills.size() + section.mirrored.Rows().size());
  program::Counts sum = table.kind == program::TableKind::kReduce
                            ? reading.counted
                            : program::Counts{section.mirrored.count};
  std::set<program::Key> elements;
  for (const program::Spill& spill : section.spills) {
    EXPECT_EQ(spill.key, reading.key);
    FoldInto(sum, table.kind == program::TableKind::kReduce ? spill.counts : program::Counts{1},
             table);
    elements.insert(spill.element);
  }
  EXPECT_LE(sum[0], truth.counts[0]);
  EXPECT_TRUE(std::ranges::includes(truth.elements, elements));
  if (!reading.whole) return;
  if (table.kind == program::TableKind::kDistinct) {
    EXPECT_EQ(elements, truth.elements);
  } else {
    EXPECT_EQ(sum, truth.counts);
  }
}

// The slots that can give the view a spill which passed no meter.
uint32_t SlotsRead(const program::Table& table, const program::View& view) {
  uint32_t own = 0;
  for (const uint32_t region : view.regions) own += table.regions[region].own_slots;
  return own > 0 && table.kind == program::TableKind::kReduce ? own + table.shared_slots : 0;
}

void ExpectSummary(const program::Table& table, const program::View& view,
                   const std::map<program::Key, KeyTruth>& truth, Snapshot& snapshot) {
  const program::Section all = snapshot
                                   .Answer({.view = view.id,
                                            .limit = kAllBits,
                                            .summary = true,
                                            .cutoff = 0,
                                            .fetches = {{.limit = kAllBits}}})
                                   .value_or(program::Section{});
  const program::Summary summary = all.summary.value_or(program::Summary{});
  EXPECT_EQ(all.entries.size(), summary.entries_used);
  EXPECT_GE(all.spills.size() + all.mirrored.count, summary.spills_held);
  EXPECT_LE(all.spills.size() + all.mirrored.count, summary.spills_held + SlotsRead(table, view));
  bool saturated = false;
  for (const program::Reading& entry : all.entries) {
    EXPECT_TRUE(table.anonymous && !entry.pinned
                    ? program::ParseCellName(table, entry.key).has_value()
                    : truth.contains(entry.key));
    saturated |= std::ranges::count(entry.rest, program::kUnbounded) > 0;
  }
  uint64_t packets = 0;
  for (const auto& [key, one] : truth) packets += one.counts[0];
  if (summary.packets != program::kUnbounded && table.kind != program::TableKind::kDistinct) {
    EXPECT_EQ(summary.packets, packets);
  }
  if (view.regions.size() > 1) return;
  const program::Region& region = table.regions[view.regions[0]];
  EXPECT_GE(summary.spills_held, std::min<uint64_t>(summary.spills_wanted, region.spill_quota));
  if (table.pin_bitmaps) return;  // They pass no meter.
  EXPECT_LE(summary.spills_held, region.spill_quota + std::min(region.pool_draw, table.spill_pool));
  if (region.thinning == 1) {
    EXPECT_EQ(summary.spills_whole, !saturated && summary.spills_held == summary.spills_wanted);
  }
}

// A key that a list leaves out has at most the cutoff, or else the rest of a listed cell.
void ExpectNoneHidden(const program::Program& program, const program::View& view,
                      const std::map<program::Key, KeyTruth>& truth, Snapshot& snapshot,
                      Seen& seen) {
  const program::Table& table = program.tables[view.table];
  if (table.kind != program::TableKind::kReduce || view.regions.size() > 1) return;
  const auto cell_of = [&](const program::Key& key) {
    return program::CellOf(program::HashKey(key, program.secret), table.regions[view.regions[0]]);
  };
  for (const auto& [key, one] : truth) {
    const program::Ask ask{.view = view.id, .limit = kAllBits, .cutoff = one.counts[0] - 1};
    const program::Section section = snapshot.Answer(ask).value_or(program::Section{});
    uint64_t most = 0;
    int in_cell = 0;
    for (const program::Reading& entry : section.entries) {
      if (entry.key == key) most = std::max(most, entry.Most(0));
      if (entry.pinned || cell_of(entry.key) != cell_of(key)) continue;
      most = std::max(most, entry.rest[0]);
      ++in_cell;
    }
    EXPECT_GE(most, one.counts[0]);
    seen.in_slots += in_cell > 1;
  }
}

// Returns the keys that the view saw.
std::vector<program::Key> ExpectSound(const program::Program& program, const program::View& view,
                                      Window window, const Batches& batches, Snapshot& snapshot,
                                      Seen& seen) {
  const program::Table& table = program.tables[view.table];
  const std::map<program::Key, KeyTruth> truth = TruthOf(program, view, window, batches);
  ExpectSummary(table, view, truth, snapshot);
  ExpectNoneHidden(program, view, truth, snapshot, seen);
  std::vector<program::Key> keys;
  for (const auto& [key, one] : truth) {
    keys.push_back(key);
    const std::optional<program::Section> section = snapshot.Answer(
        {.view = view.id,
         .limit = kAllBits,
         .probes = {{key, 0}},
         .fetches = {{.of = program::Fetch::Of::kKey, .key = key, .limit = kAllBits}}});
    if (!section || section->keys.size() != 1) {
      ADD_FAILURE() << "a key that was seen is left out";
      break;
    }
    const program::Reading& reading = section->keys[0];
    ExpectBounds(table, reading, one, seen);
    ExpectSpills(table, reading, *section, one);
    seen.pinned += reading.pinned;
    seen.in_bitmaps += reading.pinned && table.pin_bitmaps;
    seen.not_whole += !reading.whole;
    seen.whole_with_spills += reading.whole && reading.spills > 0;
  }
  return keys;
}

program::Program AnyProgram(Dice& dice) {
  program::Program program{.secret = Mix(dice.Below(kAllBits))};
  for (uint32_t t = 0; t < 5; ++t) {
    const program::Table& table = program.tables.emplace_back(dice.AnyTable());
    std::vector<uint32_t> regions;
    const auto add_view = [&](std::vector<uint32_t> of) {
      program.views.push_back({program.views.size(), program.views.size(), t, std::move(of), 3});
    };
    for (uint32_t region = 0; region < table.regions.size(); ++region) {
      add_view({region});
      regions.push_back(region);
    }
    if (program::RoutedKey(table) || table.kind == program::TableKind::kMirror) add_view(regions);
  }
  return program;
}

void RunSeed(uint64_t seed, int workers, Seen& seen) {
  SCOPED_TRACE(seed);
  Dice dice(seed);
  const SwitchLimits limits{.stages = 40, .parsed_field_bits = 1024};
  const auto plane = DataPlane::Create(limits, kTestWindow, kTestTopology, kSwitch, workers);
  std::shared_ptr<const program::Program> program;
  for (Window window = 0; window < 4 && !testing::Test::HasFailure(); ++window) {
    if (window % 3 == 0) {
      program = Placed(AnyProgram(dice), limits);
      ASSERT_EQ(plane->Install(program), absl::OkStatus());
    }
    Batches batches(workers > 1 ? dice.Of({2, 6, 150}) : dice.Of({1, 6}));
    for (auto& batch : batches) {
      batch = std::make_unique<PacketBatch>();
      batch->switch_index = batch->site_index = kSwitch;
      const uint32_t size = dice.Of({dice.Below(513), 512U});
      while (batch->size < size) batch->Add(0, dice.AnyPacket(), "");
    }
    plane->Begin(window);
    std::vector<std::jthread> threads;
    const int busy = 1 + dice.Below(workers);
    for (int worker = 0; worker < busy; ++worker) {
      threads.emplace_back([&, worker] {
        for (size_t i = worker; i < batches.size(); i += busy) plane->Process(*batches[i], worker);
      });
    }
    threads.clear();
    const std::unique_ptr<Snapshot> snapshot = plane->Seal();
    for (const program::View& view : program->views) {
      plane->Apply({view.tap, ExpectSound(*program, view, window, batches, *snapshot, seen)});
    }
  }
}

TEST(ModelTest, EveryReadingBoundsTheTruth) {
  Seen seen;
  for (uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) RunSeed(seed, 1, seen);
  EXPECT_GT(std::min({seen.pinned, seen.saturated, seen.whole_with_spills, seen.not_whole}), 100);
  EXPECT_GT(seen.in_bitmaps, 0);
  EXPECT_GT(seen.in_slots, 100);
}

TEST(ModelTest, HoldsWhenWorkersShareTheRegisters) {
  Seen seen;
  for (uint64_t seed = 1000; seed < 1012 && !HasFailure(); ++seed) RunSeed(seed, 3, seen);
}

TEST(ModelTest, HoldsOnEveryInstructionSet) {
  Seen seen;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (uint64_t seed = 2000; seed < 2010 && !HasFailure(); ++seed)
      RunSeed(seed, seed == 2000 ? 2 : 1, seen);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace needlepoint::emulator
