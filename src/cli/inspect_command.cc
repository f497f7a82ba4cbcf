#include "allocate/inspection.h"
#include "base/file.h"
#include "cli/inspection_report.h"
#include "cli/output_file.h"
#include "cli/query_changes.h"

namespace needlepoint::cli {
namespace {

constexpr uint32_t kFirstOneIn = 64;  // A guess, as nothing is known of the traffic yet.
constexpr int kMostSampleTries = 3;
constexpr uint32_t kTooThinFactor = 4;
constexpr int64_t kFallenFactor = 4;

struct InspectOptions {
  Remote remote;
  std::string victim;
  std::string pcap;
  std::string label;
};

std::string InspectionQuery(const InspectOptions& options, uint32_t one_in,
                            const std::string& body) {
  std::string label;
  if (const size_t equals = options.label.find('='); equals != std::string::npos) {
    label = fmt::format(", {} = \"", options.label.substr(0, equals));
    for (const char c : options.label.substr(equals + 1))
      label += c == '"' || c == '\\' ? std::string{'\\', c} : std::string{c};
    label += '"';
  }
  return fmt::format("query {} [alerts = \"off\", {} = \"{}\"{}] {{ {} }}\n", NewRunName(),
                     allocate::kInspectionLabel, one_in, label, body);
}

// Fills in the counts and the sample, from the next window.
absl::Status InspectWindow(const InspectOptions& options, Inspection& inspection) {
  const std::string victim = FormatPrefix(inspection.victim);
  const std::string text =
      InspectionQuery(options, 1, allocate::InspectionCount(victim)) +
      InspectionQuery(options, inspection.one_in, allocate::InspectionSample(victim));
  NP_ASSIGN_OR_RETURN(std::vector<query::Result> results, AskForOneWindow(options.remote, text));
  for (query::Result& result : results) {
    if (result.columns.size() == kFields.size()) {
      inspection.sample = PacketsIn(result);
    } else {
      inspection.counts = std::move(result);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Inspection> Inspect(const InspectOptions& options, const Prefix& victim) {
  NP_ASSIGN_OR_RETURN(const api::Json status, options.remote.Get({"status"}));
  const double seconds = status.value("window_seconds", 0.0);
  if (seconds <= 0) return absl::UnavailableError("the cluster is not ready; see its `status`");
  Inspection best;
  ProgressLine progress;
  for (int tries = 0; tries < kMostSampleTries; ++tries) {
    Inspection next{.victim = victim,
                    .window_length = std::llround(seconds * kSecond),
                    .one_in = tries == 0 ? kFirstOneIn : best.BestOneIn()};
    progress.Show(fmt::format("Sampling one packet in {}", GroupDigits(next.one_in)));
    NP_RETURN_IF_ERROR(InspectWindow(options, next));
    // A flood that has paused or moved on is still what the operator asks about.
    best.has_fallen = next.Packets() * kFallenFactor < best.Packets();
    if (!best.has_fallen) best = std::move(next);
    if (best.IsSampleWhole() && best.one_in / best.BestOneIn() < kTooThinFactor) break;
  }
  return best;
}

absl::Status SaveSample(const Inspection& inspection, const std::string& path) {
  std::ofstream file;
  NP_RETURN_IF_ERROR(OpenOutput(path, file));
  file << FormatPcapng(
      inspection.sample, inspection.counts.start,
      fmt::format("One in {} of the packets to {}. Headers are rebuilt from their fields, and each "
                  "packet has the time at which its window began.",
                  inspection.one_in, FormatPrefix(inspection.victim)));
  return file.flush() ? absl::OkStatus() : SystemError("cannot write " + path);
}

absl::Status RunInspect(const InspectOptions& options) {
  const std::optional<Prefix> victim = ParsePrefix(options.victim);
  if (!victim) {
    return BadInput("`{}` is not an address, or a prefix with no bits set past its length",
                    options.victim);
  }
  if (!options.label.empty() && options.label.find('=') == std::string::npos)
    return BadInput("--label {}: write KEY=VALUE", options.label);
  NP_ASSIGN_OR_RETURN(const Inspection inspection, Inspect(options, *victim));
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
  CLI::App& command = AddCommand(program, "inspect",
                                 "Say what a victim's traffic is, where it enters and who sends it",
                                 "needlepoint inspect 198.51.100.7 --pcap flood.pcapng\n"
                                 "needlepoint inspect 2001:db8:a::/48 --json",
                                 [options] { return RunInspect(*options); });
  command.add_option("victim", options->victim, "An address or a prefix")
      ->type_name("VICTIM")
      ->required();
  command.add_option("--pcap", options->pcap, "Save the sampled packets, as pcapng")
      ->type_name("FILE");
  command.add_option("--label", options->label, "The label that your token is limited to")
      ->type_name("KEY=VALUE");
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
