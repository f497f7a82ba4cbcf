#include "allocate/cell_widths.h"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "allocate/bands.h"
#include "allocate/deciding_value.h"
#include "allocate/layout.h"
#include "allocate/tap.h"
#include "allocate/tuple_prices.h"
#include "packet/field.h"
#include "program/limits.h"
#include "program/resources.h"
#include "query/query.h"

namespace needlepoint::allocate {
namespace {

using program::Measure;

constexpr double kBitsOfFullCell = 256;  // About those of a count by address, in both banks.

// At one switch, a cell can count the largest of these.
constexpr double kTapLoadsInCell = 2;  // Times all of the tap's packets there.
constexpr double kThresholdsInCell = 8;
constexpr double kSwitchShareInCell = 1.0 / 64;
constexpr int kFewestCountBits = 14;

constexpr int kMeanLengthBits = 10;
constexpr int kExtraPinBits = 12;
constexpr uint32_t kFewestPinsBesideNarrowCells = 2;

// An incumbent can keep its seat against this many times the mean cell's traffic.
constexpr double kCellLoadsInVotes = 4;
constexpr int kFewestVoteBits = 8;
// Where the agent can hold every packet, two keys with one fingerprint cost only tuples.
constexpr uint8_t kShortFingerprintBits = 8;

int BitsFor(double amount) { return std::ilogb(std::max(amount, 1.0)) + 1; }

// Of what a packet adds, as a rule.
int TermBits(const Measure& measure) {
  if (measure.fold == query::Fold::kCount) return 0;
  switch (measure.operand.field) {
    case Field::kFrameLen:
    case Field::kIpLen:
    case Field::kNetLen:
    case Field::kTcpLen:
    case Field::kUdpLength:
      return std::max(kMeanLengthBits, BitsFor(measure.floor));
    default:
      return std::max<int>(Info(measure.operand.field).width, BitsFor(measure.floor));
  }
}

double BusiestPackets(const Tap& tap) { return tap.load.packets * tap.load.busiest_share; }

int CountBitsOf(const Tap& tap) {
  const int term = TermBits(tap.source.shape.measures[tap.measure]);
  const double threshold =
      std::max(PacketsAtThreshold(tap), std::ldexp(static_cast<double>(tap.threshold), -term));
  return std::max({kFewestCountBits, BitsFor(kTapLoadsInCell * BusiestPackets(tap)),
                   BitsFor(kThresholdsInCell * threshold),
                   BitsFor(kSwitchShareInCell * tap.load.switch_packets.value_or(0))});
}

int VoteBitsOf(const Tap& tap) {
  const auto cells = static_cast<double>(std::max<int64_t>(tap.need.cells, 1));
  return std::max(kFewestVoteBits, BitsFor(kCellLoadsInVotes * BusiestPackets(tap) / cells));
}

bool CanBeNarrow(const program::Table& table) {
  return program::HasIncumbents(table) && !table.period.IsLong();
}

// A cell is sized for several times what decides, as other keys share it.
void WidenToDecide(const bounds::SplitQuery& query, uint32_t leaf, Tap& tap) {
  std::optional<double>& packets = tap.load.switch_packets;
  const std::vector<Measure>& measures = tap.source.shape.measures;
  for (uint8_t m = 0; packets && m < measures.size(); ++m) {
    if (!program::Adds(measures[m])) continue;
    const int term = TermBits(measures[m]);
    const int64_t full = int64_t{1} << measures[m].bits;
    const double fewest = std::ldexp(1 / kThresholdsInCell, kFewestCountBits - 1 + term);
    const std::optional<int64_t> value =
        DecidingValue(query, leaf, m, std::llround(std::min<double>(fewest, full)), full);
    if (!value) return packets.reset();
    const double in_cell = kThresholdsInCell * std::ldexp(static_cast<double>(*value - 1), -term);
    packets = std::max(*packets, in_cell / kSwitchShareInCell);
  }
}

}  // namespace

bool WidenCellsToDecide(AllocatedQuery& query) {
  bool widens = false;
  for (uint32_t leaf = 0; leaf < query.split.leaves.size(); ++leaf) {
    Tap& tap = *std::ranges::find(query.taps, query.split.leaves[leaf].tap, &Tap::id);
    if (!tap.load.switch_packets || !CanBeNarrow(tap.source.shape)) continue;
    const int bits = CountBitsOf(tap);
    HasBands(query) ? WidenToDecide(bounds::BandOf(query.split, leaf), 0, tap)
                    : WidenToDecide(query.split, leaf, tap);
    widens |= !tap.load.switch_packets || CountBitsOf(tap) > bits;
  }
  return widens;
}

uint32_t FewestPins(const Tap& tap) {
  const program::Table& shape = tap.source.shape;
  return tap.load.switch_packets && CanBeNarrow(shape) ? kFewestPinsBesideNarrowCells : 0;
}

bool LacksCells(double busiest_packets, const Network& network) {
  return network.level >= program::kNarrowCellsLevel && !network.IsBaseline() &&
         network.config.levers.pins &&
         kBitsOfFullCell * busiest_packets >
             static_cast<double>(UsableRegisterBits(network.config.limits));
}

void NarrowCells(std::span<const Tap* const> taps, program::Table& table) {
  if (!CanBeNarrow(table)) return;
  int count = 0;
  int votes = 0;
  bool small = true;
  for (const Tap* tap : taps) {
    if (!tap->load.switch_packets) return;
    count = std::max(count, CountBitsOf(*tap));
    votes = std::max(votes, VoteBitsOf(*tap));
    small &= tap->load.small;
  }
  votes += TermBits(table.measures[program::VotingMeasure(table)]);
  program::CellWidths& widths = table.narrow_cells.emplace();
  widths.fingerprint = small ? kShortFingerprintBits : program::kFingerprintBits;
  widths.votes = std::min<int>(votes, program::kMostVoteBits);
  for (Measure& measure : table.measures) {
    const int bits = program::Adds(measure) ? count + TermBits(measure) : measure.bits;
    widths.counters.push_back(std::min<int>(bits, measure.bits));
    measure.bits = std::min<int>(bits + kExtraPinBits, measure.bits);
  }
}

}  // namespace needlepoint::allocate
