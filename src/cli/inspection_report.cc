#include "cli/inspection_report.h"

#include <fmt/ranges.h>

#include <bit>
#include <cmath>
#include <set>

#include "base/time_format.h"
#include "cli/result_text.h"
#include "cli/terminal.h"
#include "cli/text_table.h"
#include "cli/traffic_kinds.h"
#include "program/packet_sample.h"
#include "store/result_log.h"

namespace needlepoint::cli {
namespace {

enum CountColumn : uint8_t { kSwitchColumn, kSiteColumn, kPacketsColumn, kBytesColumn };

// Traffic may double from one window to the next before a sample is cut short.
constexpr int64_t kWantedSamplePackets = program::kMostSampledPackets / 2;
constexpr int64_t kWantedSampleBytes = store::kMaxResultBytes * 2 / 5;
constexpr double kSampleDeviations = 5;
constexpr int64_t kFewestPacketsForRule = 20;
constexpr size_t kReportedLines = 10;
constexpr size_t kShownLines = 5;

int64_t NumberIn(const query::Row& row, CountColumn column) {
  const auto* number = std::get_if<int64_t>(&row[column]);
  return number == nullptr ? 0 : *number;
}

int64_t SumOfColumn(std::span<const query::Row> rows, CountColumn column) {
  int64_t sum = 0;
  for (const query::Row& row : rows) sum += NumberIn(row, column);
  return sum;
}

std::string SwitchIn(const query::Row& row) {
  return query::FormatValue(row[kSwitchColumn], Type::kText);
}

const std::vector<query::Row>& EstimatesIn(const query::Result& counts) {
  return counts.sampled ? counts.sampled->estimate : counts.rows;
}

// The lower bounds at the switch of that estimate: one row, or none.
std::span<const query::Row> CertainOf(const query::Row& estimate, const query::Result& counts) {
  const auto found = std::ranges::find_if(counts.rows, [&](const query::Row& row) {
    return row[kSwitchColumn] == estimate[kSwitchColumn];
  });
  return {found, found == counts.rows.end() ? found : found + 1};
}

// Some switches' part in the traffic and in the sample.
struct Stratum {
  double packets = 0;
  double bytes = 0;
  double taken = 0;
};

std::map<std::string, Stratum> SampledSwitches(const Inspection& inspection) {
  std::map<std::string, Stratum> switches;
  if (!inspection.counts.sampled) return switches;
  for (const query::Row& row : inspection.counts.sampled->estimate) {
    const int64_t packets = NumberIn(row, kPacketsColumn);
    if (SumOfColumn(CertainOf(row, inspection.counts), kPacketsColumn) == packets) continue;
    switches[SwitchIn(row)] = {static_cast<double>(packets),
                               static_cast<double>(NumberIn(row, kBytesColumn))};
  }
  for (const SampledPacket& packet : inspection.sample) {
    if (switches.contains(packet.switch_name)) ++switches[packet.switch_name].taken;
  }
  return switches;
}

Stratum Together(const std::map<std::string, Stratum>& switches) {
  Stratum all;
  for (const auto& [name, one] : switches)
    all = {all.packets + one.packets, all.bytes + one.bytes, all.taken + one.taken};
  return all;
}

struct WeighedSample {
  std::vector<SampledPacket> packets;
  Stratum whole;  // What shares are of.
};

// A sampled switch's packets share its estimate, as its rate is its own. They also stand in for the
// sampled switches that gave none. If none gave any, those switches' traffic is of no kind.
WeighedSample Weigh(const Inspection& inspection) {
  const std::map<std::string, Stratum> switches = SampledSwitches(inspection);
  const Stratum all = Together(switches);
  double shown = 0;
  for (const auto& [name, one] : switches) shown += one.taken > 0 ? one.packets : 0;
  WeighedSample sample{inspection.sample, shown > 0 ? Stratum{} : all};
  for (SampledPacket& packet : sample.packets) {
    const auto own = switches.find(packet.switch_name);
    packet.weight = own == switches.end()
                        ? inspection.one_in
                        : own->second.packets / own->second.taken * all.packets / shown;
    sample.whole.packets += packet.weight;
    sample.whole.bytes += packet.weight * packet.headers.Bits(Field::kFrameLen);
  }
  return sample;
}

double ShareIn(double part, double whole) {
  return std::round(1e3 * part / std::max(1.0, whole)) / 1e3;
}

void AddCounts(api::Json& json, std::span<const query::Row> rows, Nanos length) {
  const int64_t packets = SumOfColumn(rows, kPacketsColumn);
  const int64_t bytes = SumOfColumn(rows, kBytesColumn);
  json["packets"] = packets;
  json["bytes"] = bytes;
  json["packets_per_second"] = std::llround(static_cast<double>(packets) / ToSeconds(length));
  json["bits_per_second"] = std::llround(8 * static_cast<double>(bytes) / ToSeconds(length));
}

api::Json KindsJson(const Inspection& inspection, const WeighedSample& sample) {
  std::vector<KindOfSample> kinds = SortIntoKinds(sample.packets);
  kinds.resize(std::min(kinds.size(), kReportedLines));
  api::Json list = api::Json::array();
  for (const KindOfSample& kind : kinds) {
    const bool has_rule = inspection.IsSampleWhole() && kind.packets >= kFewestPacketsForRule;
    list.push_back(
        {{"name", NameOf(kind.kind)},
         {"sampled", kind.packets},
         {"share", ShareIn(kind.weight, sample.whole.packets)},
         {"share_of_bytes", ShareIn(kind.bytes, sample.whole.bytes)},
         {"mean_frame_bytes", std::llround(kind.bytes / kind.weight)},
         {"flowspec", has_rule ? api::Json(FlowspecMatch(inspection.victim, kind)) : api::Json()}});
  }
  return list;
}

api::Json EntrancesJson(const Inspection& inspection) {
  std::map<std::string, std::set<uint32_t>> ports;
  for (const SampledPacket& packet : inspection.sample)
    ports[packet.switch_name].insert(packet.headers.Bits(Field::kInPort));
  std::vector<query::Row> rows = EstimatesIn(inspection.counts);
  std::ranges::stable_sort(rows, std::greater(),
                           [](const query::Row& row) { return NumberIn(row, kPacketsColumn); });
  const auto all = static_cast<double>(inspection.Packets());
  api::Json list = api::Json::array();
  for (const query::Row& row : rows) {
    const std::string name = SwitchIn(row);
    const auto packets = static_cast<double>(NumberIn(row, kPacketsColumn));
    list.push_back({{"switch", name},
                    {"site", query::FormatValue(row[kSiteColumn], Type::kText)},
                    {"ports", ports[name]},
                    {"share", ShareIn(packets, all)}});
    AddCounts(list.back(), CertainOf(row, inspection.counts), inspection.window_length);
    if (inspection.counts.sampled)
      AddCounts(list.back()["estimate"], {&row, 1}, inspection.window_length);
  }
  return list;
}

api::Json SourcesJson(const WeighedSample& sample, Type type) {
  using Sent = std::pair<double, int64_t>;  // The packets, and how many of them were sampled.
  std::map<Prefix, Sent> counts;
  for (const SampledPacket& packet : sample.packets) {
    const Prefix source = packet.headers.Address(Field::kNetSrc);
    Sent& sent = counts[type == Type::kPrefix ? NetOf(source) : source];
    sent = {sent.first + packet.weight, sent.second + 1};
  }
  std::vector<std::pair<Prefix, Sent>> largest(counts.begin(), counts.end());
  std::ranges::stable_sort(largest, std::greater(), [](const auto& one) { return one.second; });
  largest.resize(std::min(largest.size(), kReportedLines));
  api::Json list = api::Json::array();
  for (const auto& [source, sent] : largest) {
    list.push_back({{"source", query::FormatValue(source, type)},
                    {"sampled", sent.second},
                    {"share", ShareIn(sent.first, sample.whole.packets)}});
  }
  return {{"different", counts.size()}, {"largest", list}};
}

api::Json WarningsJson(const Inspection& inspection) {
  std::set<std::string> warnings;
  for (const query::Affected& entry : inspection.counts.affected) {
    if (entry.reason == query::Reason::kSampled) continue;
    warnings.insert(fmt::format("The counts may be too low: {}{}{}.",
                                query::ReasonName(entry.reason), entry.switches.empty() ? "" : " ",
                                fmt::join(entry.switches, ", ")));
  }
  if (!inspection.counts.drained.empty()) {
    warnings.insert(fmt::format("The counts may be too low: drained {}.",
                                fmt::join(inspection.counts.drained, ", ")));
  }
  if (!inspection.IsSampleWhole())
    warnings.insert("The sample was cut short, so its shares may be wrong and it gives no rule.");
  if (inspection.has_fallen) warnings.insert("A later window had far less traffic.");
  return warnings;
}

std::string PercentText(const api::Json& share) {
  return fmt::format("{:.1f}%", 100 * share.get<double>());
}

api::Json BestRates(const api::Json& rates) { return rates.value("estimate", rates); }

std::string MegabitsText(const api::Json& rates) {
  return fmt::format("{:.1f}", BestRates(rates).at("bits_per_second").get<double>() / 1e6);
}

std::string TimeText(const api::Json& report) {
  if (!report.contains("seconds"))
    return fmt::format("in window {} ({})", Plain(report.at("window")), Plain(report.at("start")));
  return fmt::format("over {} from {}",
                     FormatDuration(std::llround(report["seconds"].get<double>() * kSecond)),
                     Plain(report.at("start")));
}

using LineCells = std::vector<std::string>;

std::string FirstLinesTable(const api::Json& list, LineCells heading,
                            const std::function<LineCells(const api::Json&)>& cells) {
  std::vector<LineCells> lines = {std::move(heading)};
  for (size_t i = 0; i < std::min(list.size(), kShownLines); ++i) lines.push_back(cells(list[i]));
  return FormatTable(std::move(lines), "  ");
}

std::string SourcesText(const api::Json& report) {
  std::string text = fmt::format("\nWho sends it: the sample has {} addresses in {} nets\n",
                                 GroupDigits(report.at("source_addresses").at("different")),
                                 GroupDigits(report.at("source_nets").at("different")));
  for (const auto& [field, heading] :
       {std::pair("source_nets", "NET"), std::pair("source_addresses", "ADDRESS")}) {
    api::Json large = api::Json::array();
    for (const api::Json& one : report.at(field).at("largest")) {
      if (one.at("sampled") > 1 && one.at("share") >= 0.01) large.push_back(one);
    }
    if (large.empty()) break;
    text += FirstLinesTable(large, {heading, "PACKETS"}, [](const api::Json& one) {
      return LineCells{Plain(one.at("source")), PercentText(one.at("share"))};
    });
  }
  return text;
}

std::string RuleText(const api::Json& report) {
  const api::Json& kinds = report.at("kinds");
  if (kinds.empty() || kinds[0].at("flowspec").is_null()) return "";
  std::string match;
  for (const std::string word : kinds[0].at("flowspec"))
    match += word.find_first_of("=!") == std::string::npos ? " " + word : " '" + word + "'";
  return fmt::format(
      "\nThis Flowspec rule drops the first kind, whether it is the attack or not:\n"
      "  gobgp global rib -a {} add match{} then discard\n{}",
      Plain(report.at("flowspec_family")), match,
      report.contains("more_victims") ? "Repeat it with each other victim as its destination.\n"
                                      : "");
}

}  // namespace

std::vector<Prefix> Inspection::Victims() const {
  std::vector<Prefix> victims = more_victims;
  victims.insert(victims.begin(), victim);
  return victims;
}

int64_t Inspection::Packets() const { return SumOfColumn(EstimatesIn(counts), kPacketsColumn); }
int64_t Inspection::Bytes() const { return SumOfColumn(EstimatesIn(counts), kBytesColumn); }

uint32_t Inspection::BestOneIn() const {
  // Samples of equal thinning share a table. A mirror that does not thin is no sample.
  const int64_t least =
      1 + std::max(Packets() / kWantedSamplePackets, Bytes() / kWantedSampleBytes);
  return std::bit_ceil(static_cast<uint32_t>(std::clamp<int64_t>(least, 2, INT32_MAX)));
}

bool Inspection::IsSampleWhole() const {
  const auto fits = [this](double packets, double taken, int64_t sparsest) {
    const double fewest = packets / static_cast<double>(sparsest);
    const double most = packets / one_in;
    return taken >= fewest - kSampleDeviations * std::sqrt(fewest + 1) &&
           taken <= most + kSampleDeviations * std::sqrt(most + 1);
  };
  // A sampled switch takes one in a whole number of its samples, and at most every other.
  const Stratum sampled = Together(SampledSwitches(*this));
  const int64_t rate = counts.sampled ? counts.sampled->one_in : 1;
  return std::ssize(sample) < program::kMostSampledPackets &&
         fits(sampled.packets, sampled.taken, std::max<int64_t>(one_in, rate) + rate) &&
         fits(static_cast<double>(Packets()) - sampled.packets,
              static_cast<double>(sample.size()) - sampled.taken, one_in);
}

api::Json InspectionJson(const Inspection& inspection) {
  api::Json report = {{"victim", query::FormatValue(inspection.victim, Type::kAddress)},
                      {"window", inspection.counts.window},
                      {"start", FormatInstant(inspection.counts.start)},
                      {"exact", inspection.counts.IsExact() && inspection.counts.drained.empty()}};
  if (inspection.counts.length > 0) report["seconds"] = ToSeconds(inspection.counts.length);
  for (const Prefix& victim : inspection.more_victims)
    report["more_victims"].push_back(FormatPrefix(victim));
  AddCounts(report, inspection.counts.rows, inspection.window_length);
  if (inspection.counts.sampled)
    AddCounts(report["estimate"], EstimatesIn(inspection.counts), inspection.window_length);
  const WeighedSample sample = Weigh(inspection);
  report["sample"] = {{"packets", inspection.sample.size()},
                      {"one_in", inspection.one_in},
                      {"whole", inspection.IsSampleWhole()}};
  report["kinds"] = KindsJson(inspection, sample);
  report["flowspec_family"] = inspection.victim.v6 ? "ipv6-flowspec" : "ipv4-flowspec";
  report["switches"] = EntrancesJson(inspection);
  report["source_nets"] = SourcesJson(sample, Type::kPrefix);
  report["source_addresses"] = SourcesJson(sample, Type::kAddress);
  report["warnings"] = WarningsJson(inspection);
  return report;
}

std::string InspectionText(const api::Json& report) {
  const size_t more = report.value("more_victims", api::Json()).size();
  const bool is_estimate = report.contains("estimate");
  std::string text =
      fmt::format("{}{} got {}{} packets and {} Mbit a second {}.\n", Plain(report.at("victim")),
                  more == 0 ? "" : fmt::format(" and {} more", more),
                  report.at("exact") ? ""
                  : is_estimate      ? "about "
                                     : "at least ",
                  GroupDigits(BestRates(report).at("packets_per_second")), MegabitsText(report),
                  TimeText(report));
  for (const std::string warning : report.at("warnings")) text += Printable(warning) + '\n';
  if (BestRates(report).at("packets") == 0) return text;

  text += fmt::format("\nWhat it is, from a random sample of {} packets, {}one in {}\n",
                      GroupDigits(report.at("sample").at("packets")), is_estimate ? "at most " : "",
                      GroupDigits(report.at("sample").at("one_in")));
  text += FirstLinesTable(report.at("kinds"), {"KIND", "PACKETS", "BYTES", "MEAN FRAME"},
                          [](const api::Json& kind) {
                            return LineCells{Plain(kind.at("name")), PercentText(kind.at("share")),
                                             PercentText(kind.at("share_of_bytes")),
                                             Plain(kind.at("mean_frame_bytes"))};
                          });
  text += fmt::format("\nWhere it enters: at {} of the switches\n", report.at("switches").size());
  text += FirstLinesTable(report.at("switches"), {"SWITCH", "SITE", "PACKETS", "MBIT/S", "PORTS"},
                          [](const api::Json& one) {
                            const std::vector<uint32_t> ports = one.at("ports");
                            return LineCells{Plain(one.at("switch")), Plain(one.at("site")),
                                             PercentText(one.at("share")), MegabitsText(one),
                                             fmt::to_string(fmt::join(ports, ","))};
                          });
  return text + SourcesText(report) + RuleText(report);
}

}  // namespace needlepoint::cli
