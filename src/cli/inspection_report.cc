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

int64_t SumOfColumn(const query::Result& counts, CountColumn column) {
  int64_t sum = 0;
  for (const query::Row& row : counts.rows) sum += NumberIn(row, column);
  return sum;
}

double ShareIn(int64_t part, int64_t whole) {
  return std::round(1e3 * static_cast<double>(part) / std::max(1.0, static_cast<double>(whole))) /
         1e3;
}

void AddRates(api::Json& json, int64_t packets, int64_t bytes, Nanos length) {
  json["packets_per_second"] = std::llround(static_cast<double>(packets) / ToSeconds(length));
  json["bits_per_second"] = std::llround(8 * static_cast<double>(bytes) / ToSeconds(length));
}

api::Json KindsJson(const Inspection& inspection) {
  std::vector<KindOfSample> kinds = SortIntoKinds(inspection.sample);
  int64_t bytes = 0;
  for (const KindOfSample& kind : kinds) bytes += kind.bytes;
  kinds.resize(std::min(kinds.size(), kReportedLines));
  api::Json list = api::Json::array();
  for (const KindOfSample& kind : kinds) {
    const bool has_rule = inspection.IsSampleWhole() && kind.packets >= kFewestPacketsForRule;
    list.push_back(
        {{"name", NameOf(kind.kind)},
         {"sampled", kind.packets},
         {"share", ShareIn(kind.packets, std::ssize(inspection.sample))},
         {"share_of_bytes", ShareIn(kind.bytes, bytes)},
         {"mean_frame_bytes", kind.bytes / kind.packets},
         {"flowspec", has_rule ? api::Json(FlowspecMatch(inspection.victim, kind)) : api::Json()}});
  }
  return list;
}

api::Json EntrancesJson(const Inspection& inspection) {
  std::map<std::string, std::set<uint32_t>> ports;
  for (const SampledPacket& packet : inspection.sample)
    ports[packet.switch_name].insert(packet.headers.Bits(Field::kInPort));
  std::vector<query::Row> rows = inspection.counts.rows;
  std::ranges::stable_sort(rows, std::greater(),
                           [](const query::Row& row) { return NumberIn(row, kPacketsColumn); });
  const int64_t all = inspection.Packets();
  api::Json list = api::Json::array();
  for (const query::Row& row : rows) {
    const std::string name = query::FormatValue(row[kSwitchColumn], Type::kText);
    const int64_t packets = NumberIn(row, kPacketsColumn);
    list.push_back({{"switch", name},
                    {"site", query::FormatValue(row[kSiteColumn], Type::kText)},
                    {"ports", ports[name]},
                    {"packets", packets},
                    {"share", ShareIn(packets, all)}});
    AddRates(list.back(), packets, NumberIn(row, kBytesColumn), inspection.window_length);
  }
  return list;
}

api::Json SourcesJson(const Inspection& inspection, Type type) {
  std::map<Prefix, int64_t> counts;
  for (const SampledPacket& packet : inspection.sample) {
    const Prefix source = packet.headers.Address(Field::kNetSrc);
    ++counts[type == Type::kPrefix ? NetOf(source) : source];
  }
  std::vector<std::pair<Prefix, int64_t>> largest(counts.begin(), counts.end());
  std::ranges::stable_sort(largest, std::greater(), [](const auto& one) { return one.second; });
  largest.resize(std::min(largest.size(), kReportedLines));
  api::Json list = api::Json::array();
  for (const auto& [source, packets] : largest) {
    list.push_back({{"source", query::FormatValue(source, type)},
                    {"sampled", packets},
                    {"share", ShareIn(packets, std::ssize(inspection.sample))}});
  }
  return {{"different", counts.size()}, {"largest", list}};
}

api::Json WarningsJson(const Inspection& inspection) {
  std::set<std::string> warnings;
  for (const query::Affected& entry : inspection.counts.affected) {
    warnings.insert(fmt::format("The counts may be too low: {}{}{}.",
                                query::ReasonName(entry.reason), entry.switches.empty() ? "" : " ",
                                fmt::join(entry.switches, ", ")));
  }
  if (inspection.counts.sampled)
    warnings.insert("Sampled switches' packets have far less than their share in the sample.");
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

std::string MegabitsText(const api::Json& rates) {
  return fmt::format("{:.1f}", rates.at("bits_per_second").get<double>() / 1e6);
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

int64_t Inspection::Packets() const { return SumOfColumn(counts, kPacketsColumn); }
int64_t Inspection::Bytes() const { return SumOfColumn(counts, kBytesColumn); }

uint32_t Inspection::BestOneIn() const {
  // Samples of equal thinning share a table. A mirror that does not thin is no sample.
  const int64_t least =
      1 + std::max(Packets() / kWantedSamplePackets, Bytes() / kWantedSampleBytes);
  return std::bit_ceil(static_cast<uint32_t>(std::clamp<int64_t>(least, 2, INT32_MAX)));
}

bool Inspection::IsSampleWhole() const {
  const double expected = static_cast<double>(Packets()) / one_in;
  return std::ssize(sample) < program::kMostSampledPackets &&
         std::abs(static_cast<double>(sample.size()) - expected) <=
             kSampleDeviations * std::sqrt(expected + 1);
}

api::Json InspectionJson(const Inspection& inspection) {
  api::Json report = {{"victim", query::FormatValue(inspection.victim, Type::kAddress)},
                      {"window", inspection.counts.window},
                      {"start", FormatInstant(inspection.counts.start)},
                      {"exact", inspection.counts.IsExact() && inspection.counts.drained.empty()},
                      {"packets", inspection.Packets()},
                      {"bytes", inspection.Bytes()}};
  for (const Prefix& victim : inspection.more_victims)
    report["more_victims"].push_back(FormatPrefix(victim));
  AddRates(report, inspection.Packets(), inspection.Bytes(), inspection.window_length);
  report["sample"] = {{"packets", inspection.sample.size()},
                      {"one_in", inspection.one_in},
                      {"whole", inspection.IsSampleWhole()}};
  report["kinds"] = KindsJson(inspection);
  report["flowspec_family"] = inspection.victim.v6 ? "ipv6-flowspec" : "ipv4-flowspec";
  report["switches"] = EntrancesJson(inspection);
  report["source_nets"] = SourcesJson(inspection, Type::kPrefix);
  report["source_addresses"] = SourcesJson(inspection, Type::kAddress);
  report["warnings"] = WarningsJson(inspection);
  return report;
}

std::string InspectionText(const api::Json& report) {
  const size_t more = report.value("more_victims", api::Json()).size();
  std::string text = fmt::format(
      "{}{} got {}{} packets and {} Mbit a second in window {} ({}).\n", Plain(report.at("victim")),
      more == 0 ? "" : fmt::format(" and {} more", more), report.at("exact") ? "" : "at least ",
      GroupDigits(report.at("packets_per_second")), MegabitsText(report),
      Plain(report.at("window")), Plain(report.at("start")));
  for (const std::string warning : report.at("warnings")) text += Printable(warning) + '\n';
  if (report.at("packets") == 0) return text;

  text += fmt::format("\nWhat it is, from a random sample of {} packets, one in {}\n",
                      GroupDigits(report.at("sample").at("packets")),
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
