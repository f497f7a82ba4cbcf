#include "sampled/sampled_snapshot.h"

#include "program/key.h"
#include "program/match.h"
#include "program/packet_sample.h"
#include "program/sampled_measures.h"

namespace needlepoint::sampled {
namespace {

using program::kUnbounded;
using program::Section;

// An estimate is over a cutoff just if its samples are over this.
program::Ask InSamples(program::Ask ask, uint64_t unit) {
  const auto divide = [unit](uint64_t& value) { value /= value == kUnbounded ? 1 : unit; };
  divide(ask.cutoff);
  divide(ask.listed_over);
  for (program::Cutoff& cell : ask.cell_cutoffs) divide(cell.value);
  for (program::Cutoff& probe : ask.probes) divide(probe.value);
  if (ask.by_prefix) divide(ask.by_prefix->cutoff);
  if (ask.usual) {
    divide(ask.usual->packets);
    divide(ask.usual->cell_volume);
  }
  return ask;
}

void ToEstimates(const program::Table& table, uint64_t unit, Section& section) {
  const auto multiply = [unit](uint64_t& value) {
    value = value > kUnbounded / unit ? kUnbounded : value * unit;
  };
  const auto multiply_sums = [&](program::Counts& counts) {
    for (size_t i = 0; i < counts.size(); ++i) {
      if (Adds(table.measures[i])) multiply(counts[i]);
    }
  };
  for (std::vector<program::Reading>* readings : {&section.entries, &section.keys}) {
    for (program::Reading& reading : *readings) {
      multiply_sums(reading.counted);
      multiply_sums(reading.rest);
    }
  }
  for (program::Spill& spill : section.spills) multiply_sums(spill.counts);
  for (program::PrefixCount& prefix : section.prefixes) multiply(prefix.most);
  if (section.withheld) multiply(section.withheld->largest);
  if (section.summary) {
    multiply(section.summary->packets);
    multiply(section.summary->cell_volume);
  }
}

// For a few packets, which do not repay a program::Router.
bool IsRoutedTo(const program::View& view, const program::Table& table, const Packet& packet) {
  if (!table.route_field) return true;
  const Prefix address = packet.Address(*table.route_field);
  return std::ranges::any_of(table.routes, [&](const program::Route& route) {
    return route.prefix.Contains(address) && std::ranges::count(view.regions, route.region) > 0;
  });
}

}  // namespace

uint32_t LongestLengthIn(const Packet& packet) {
  uint32_t longest = 0;
#pragma GCC unroll 8  // So that each field's place is a constant.
  for (const Field field : program::kLengthFields)
    longest = std::max(longest, packet.Has(field) ? packet.Bits(field) : 0);
  return longest;
}

SampledSnapshot::SampledSnapshot(std::shared_ptr<Snapshot> samples,
                                 std::shared_ptr<const Running> running, Counted counted,
                                 uint64_t absences, std::vector<emulator::LongSnapshot> long_tables)
    : samples_(std::move(samples)),
      running_(std::move(running)),
      counted_(std::move(counted)),
      absences_(absences),
      long_tables_(std::move(long_tables)) {}

std::optional<Section> SampledSnapshot::Answer(const program::Ask& ask) {
  for (const emulator::LongSnapshot& table : long_tables_) {
    if (table.Has(ask.view)) return table.snapshot->Answer(ask);
  }
  const auto found = running_->views.find(ask.view ^ absences_);
  if (found == running_->views.end()) return Section{.state = Section::State::kUnknown};
  const program::View& view = *found->second;
  const program::Table& table = running_->program->tables[view.table];
  const WindowSamples& samples = counted_.samples;
  const bool estimates = table.kind == program::TableKind::kReduce;
  Section section =
      samples_->Answer(estimates ? InSamples(ask, samples.unit) : ask).value_or(Section{});
  if (section.state == Section::State::kUnknown) return section;
  if (estimates) {
    ToEstimates(table, samples.unit, section);
  } else if (table.kind == program::TableKind::kMirror && samples.one_in > samples.unit &&
             !program::IsPacketSample(table)) {
    section = {};  // The copies of a sample would pass for so many packets.
  } else {
    section.state = Section::State::kComplete;  // Cut samples cost it no bound, as it has none.
  }
  Describe(view, section);
  return section;
}

void SampledSnapshot::Describe(const program::View& view, Section& section) {
  const WindowSamples& samples = counted_.samples;
  if (samples.partial) {
    section.state = Section::State::kPartial;
  } else if (samples.missed > 0 && section.state == Section::State::kComplete) {
    section.state = Section::State::kPartial;
    section.dropped = samples.missed;
  }
  section.sampled = {.one_in = samples.one_in,
                     .packets = counted_.packets,
                     .lost = samples.lost,
                     .undated = UndatedIn(view),
                     .longest = counted_.longest,
                     .checked = samples.checked};
  if (samples.awaited > 0) section.sampled->awaited = samples.awaited;
}

const program::Counts& SampledSnapshot::UndatedIn(const program::View& view) {
  const auto [entry, is_new] = undated_.try_emplace(view.id);
  program::Counts& most = entry->second;
  const program::Table& table = running_->program->tables[view.table];
  if (!is_new || table.kind != program::TableKind::kReduce || counted_.samples.undated.empty())
    return most;
  thread_local const auto kBatch = std::make_unique<PacketBatch>();
  kBatch->switch_index = running_->switch_index;
  kBatch->site_index = running_->self.site;
  absl::flat_hash_map<program::Key, program::Counts> by_key;
  for (const auto& [packet, one_in] : counted_.samples.undated) {
    kBatch->Clear();
    kBatch->Add(0, packet, "");
    if (!running_->self.Counts(packet) || !program::ReachesTable(table, *kBatch, 0) ||
        !IsRoutedTo(view, table, packet))
      continue;
    // A table that counts by route has one key for many addresses.
    program::Counts& sums =
        by_key[table.region_keys.empty() ? program::PackKey(table.keys, *kBatch, 0)
                                         : program::Key()];
    sums.resize(table.measures.size());
    most.resize(2 * sums.size());
    for (size_t i = 0; i < sums.size(); ++i) {
      const program::Measure& measure = table.measures[i];
      if (!Adds(measure)) continue;
      const uint64_t value = measure.fold == query::Fold::kCount
                                 ? 1
                                 : packet.Bits(measure.operand.field) & measure.operand.mask;
      const uint64_t estimate = std::max<uint64_t>(value, measure.floor) * one_in;
      sums[i] += estimate;
      most[sums.size() + i] += estimate;
      most[i] = std::max(most[i], sums[i]);
    }
  }
  return most;
}

int64_t SampledSnapshot::Bytes() const {
  return samples_->Bytes() + std::ssize(counted_.samples.undated) * int64_t{sizeof(UndatedSample)};
}

}  // namespace needlepoint::sampled
