#include "allocate/inspection.h"
#include "base/file.h"
#include "cli/inspection_report.h"
#include "cli/output_file.h"
#include "cli/query_changes.h"
#include "past/scans.h"

namespace needlepoint::cli {
namespace {

constexpr uint32_t kFirstOneIn = 64;  // A guess, as nothing is known of the traffic yet.
// With `--quick`, one of these has 250 to 2,000 packets of any flood up to 65 million a window.
constexpr std::array<uint32_t, 3> kSpareOneIns = {512, 4'096, 32'768};
constexpr size_t kFewestQuickPackets = 200;
constexpr int kMostSampleTries = 3;
constexpr size_t kMostVictims = 256;
constexpr uint32_t kTooThinFactor = 4;
constexpr int64_t kFallenFactor = 4;

struct InspectOptions {
  Remote remote;
  std::vector<std::string> victims;
  bool quick = false;
  std::string pcap;
  std::string label;
  PastOptions past;
};

std::string InspectionQuery(const InspectOptions& options, const std::string& name, uint32_t one_in,
                            const std::string& body) {
  std::string label;
  if (const size_t equals = options.label.find('='); equals != std::string::npos) {
    label = fmt::format(", {} = \"", options.label.substr(0, equals));
    for (const char c : options.label.substr(equals + 1))
      label += c == '"' || c == '\\' ? std::string{'\\', c} : std::string{c};
    label += '"';
  }
  return fmt::format("query {} [alerts = \"off\", {} = \"{}\"{}] {{ {} }}\n", name,
                     allocate::kInspectionLabel, one_in, label, body);
}

// Fills in the counts and the densest sample that is whole, from the next window.
absl::Status InspectWindow(const InspectOptions& options, std::span<const uint32_t> spare_one_ins,
                           Inspection& inspection) {
  const std::string victim = allocate::VictimText(inspection.Victims());
  std::string text = InspectionQuery(options, NewRunName(), 1, allocate::InspectionCount(victim));
  std::map<std::string, uint32_t> one_ins;
  const auto add_sample = [&](uint32_t one_in) {
    const std::string name = NewRunName();
    text += InspectionQuery(options, name, one_in, allocate::InspectionSample(victim));
    return one_ins.emplace(name, one_in).first->first;
  };
  add_sample(inspection.one_in);
  std::set<std::string> spare;
  for (const uint32_t one_in : spare_one_ins) spare.insert(add_sample(one_in));
  NP_ASSIGN_OR_RETURN(std::vector<query::Result> results,
                      AskForOneWindow(options.remote, text, spare));
  std::map<uint32_t, std::vector<SampledPacket>> samples;
  for (query::Result& result : results) {
    if (one_ins.contains(result.query)) {
      samples[one_ins.at(result.query)] = PacketsIn(result);
    } else {
      inspection.counts = std::move(result);
    }
  }
  for (auto& [one_in, sample] : samples) {
    inspection.one_in = one_in;
    inspection.sample = std::move(sample);
    if (inspection.IsSampleWhole()) break;
  }
  return absl::OkStatus();
}

absl::StatusOr<query::Result> AskRecording(const Remote& remote, const PastOptions& past,
                                           const std::string& body) {
  const std::vector<query::SourceFile> sources = {
      {"-", fmt::format("query inspection {{ {} }}", body)}};
  NP_ASSIGN_OR_RETURN(const std::vector<query::Query> queries, query::Compile(sources));
  NP_ASSIGN_OR_RETURN(const past::ScannedQuery scanned, past::DivideIntoScans(queries[0], kSecond));
  absl::StatusOr<query::Result> result;
  NP_RETURN_IF_ERROR(AskAboutPast(remote, sources, past, [&](api::Json line) {
    line.erase("seconds");  // It may be longer than any query's window.
    result = query::ParseResult(api::Dump(line), scanned.steps.back().columns);
    return result.status();
  }));
  return result;
}

// The sample is thinned to the sparsest record's rate, so that it favours no switch and no window.
absl::Status InspectPast(const InspectOptions& options, Inspection& inspection) {
  const std::string victim = allocate::VictimText(inspection.Victims());
  PastOptions past = options.past;
  past.total = true;
  NP_ASSIGN_OR_RETURN(inspection.counts,
                      AskRecording(options.remote, past, allocate::InspectionCount(victim)));
  query::Result& counts = inspection.counts;
  counts.length = (counts.window + 1) * inspection.window_length - counts.start;
  past = {std::to_string(counts.start / inspection.window_length), std::to_string(counts.window),
          std::nullopt, past.total};
  inspection.window_length = counts.length;
  past.one_in =
      std::max<int64_t>(inspection.BestOneIn(), counts.sampled ? counts.sampled->one_in : 1);
  inspection.one_in = std::min<int64_t>(past.one_in, UINT32_MAX);
  NP_ASSIGN_OR_RETURN(query::Result sample,
                      AskRecording(options.remote, past, allocate::InspectionSample(victim)));
  if (sample.sampled && !sample.sampled->estimate.empty())
    sample.rows = std::move(sample.sampled->estimate);
  inspection.sample = PacketsIn(sample);
  return absl::OkStatus();
}

absl::StatusOr<Inspection> Inspect(const InspectOptions& options,
                                   const std::vector<Prefix>& victims) {
  NP_ASSIGN_OR_RETURN(const api::Json status, options.remote.Get({"status"}));
  const double seconds = status.value("window_seconds", 0.0);
  if (seconds <= 0) return absl::UnavailableError("the cluster is not ready; see its `status`");
  Inspection best;
  ProgressLine progress;
  for (int tries = 0; tries < kMostSampleTries; ++tries) {
    Inspection next{.victim = victims.front(),
                    .more_victims = {victims.begin() + 1, victims.end()},
                    .window_length = std::llround(seconds * kSecond),
                    .one_in = tries == 0 ? kFirstOneIn : best.BestOneIn()};
    if (!options.past.from.empty()) {
      NP_RETURN_IF_ERROR(InspectPast(options, next));
      return next;
    }
    progress.Show(fmt::format("Sampling one packet in {}", GroupDigits(next.one_in)));
    const size_t spares = options.quick && tries == 0 ? kSpareOneIns.size() : 0;
    NP_RETURN_IF_ERROR(InspectWindow(options, std::span(kSpareOneIns).first(spares), next));
    // A flood that has paused or moved on is still what the operator asks about.
    best.has_fallen = next.Packets() * kFallenFactor < best.Packets();
    if (!best.has_fallen) best = std::move(next);
    const bool will_do = best.one_in / best.BestOneIn() < kTooThinFactor ||
                         (options.quick && best.sample.size() >= kFewestQuickPackets);
    if (best.IsSampleWhole() && will_do) break;
  }
  return best;
}

absl::Status SaveSample(const Inspection& inspection, const std::string& path) {
  std::ofstream file;
  NP_RETURN_IF_ERROR(OpenOutput(path, file));
  file << FormatPcapng(
      inspection.sample, inspection.counts.start,
      fmt::format("{} in {} of the packets to {}. Headers are rebuilt from their fields, and each "
                  "packet has the time at which its window began.",
                  inspection.counts.sampled ? "At most one" : "One", inspection.one_in,
                  allocate::VictimText(inspection.Victims())));
  return file.flush() ? absl::OkStatus() : SystemError("cannot write " + path);
}

absl::Status RunInspect(const InspectOptions& options) {
  std::vector<Prefix> victims;
  for (const std::string& text : options.victims) {
    const std::optional<Prefix> victim = ParsePrefix(text);
    if (!victim)
      return BadInput("`{}` is not an address, or a prefix with no bits set past its length", text);
    victims.push_back(*victim);
    if (victim->v6 != victims.front().v6) return BadInput("inspect IPv4 and IPv6 victims apart");
  }
  if (victims.size() > kMostVictims)
    return BadInput("at most {} victims can be inspected together", kMostVictims);
  if (!options.label.empty() && options.label.find('=') == std::string::npos)
    return BadInput("--label {}: write KEY=VALUE", options.label);
  NP_ASSIGN_OR_RETURN(const Inspection inspection, Inspect(options, victims));
  absl::Status saved =
      options.pcap.empty() ? absl::OkStatus() : SaveSample(inspection, options.pcap);
  const api::Json report = InspectionJson(inspection);
  NP_RETURN_IF_ERROR(
      Print(options.remote.json ? api::Dump(report) + '\n' : InspectionText(report)));
  return saved;
}

}  // namespace

void AddInspectCommand(CLI::App& program) {
  const auto options = std::make_shared<InspectOptions>();
  CLI::App& command = AddCommand(
      program, "inspect", "Say what a victim's traffic is, where it enters and who sends it",
      "needlepoint inspect 198.51.100.7 --pcap flood.pcapng\n"
      "needlepoint inspect 2001:db8:a::/48 --json\n"
      "needlepoint inspect 198.51.100.7 --from 2027-01-05T10:40:00Z --to 2027-01-05T10:50:00Z",
      [options] { return RunInspect(*options); });
  command
      .add_option("victim", options->victims,
                  "An address or a prefix; several are inspected as one")
      ->type_name("VICTIM")
      ->required();
  command.add_flag("--quick", options->quick,
                   "Take four samples at once, so that one try is usually enough");
  command.add_option("--pcap", options->pcap, "Save the sampled packets, as pcapng")
      ->type_name("FILE");
  command.add_option("--label", options->label, "The label that your token is limited to")
      ->type_name("KEY=VALUE");
  AddPastOptions(command, options->past)->excludes("--quick");
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
