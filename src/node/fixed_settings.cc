#include "node/fixed_settings.h"

#include "base/hash.h"
#include "base/time_format.h"
#include "control/allocation_log.h"
#include "store/keys.h"
#include "store/record.h"
#include "store/result_log.h"

namespace needlepoint::node {
namespace {

constexpr char kSettingsKey[] = "settings";

struct FixedSettings {
  Nanos window = 0;
  double speed = 0;
  // Each stretch's first and last window. The very last may change, as nothing follows it.
  std::vector<Window> timeline;
  bool sampling = false;  // That baseline's counts are right only if they are scaled up.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FixedSettings, window, speed, timeline, sampling)

FixedSettings SettingsOf(const deploy::ClusterFile& cluster) {
  FixedSettings settings{.window = cluster.config.window_length,
                         .speed = cluster.speed,
                         .sampling = cluster.config.strategy == Strategy::kSampling};
  for (const Timeline::Stretch& stretch : cluster.timeline.stretches) {
    settings.timeline.insert(settings.timeline.end(), {stretch.first, stretch.last});
  }
  if (!settings.timeline.empty()) settings.timeline.pop_back();
  return settings;
}

std::string Describe(const FixedSettings& settings) {
  const std::string timeline =
      settings.timeline.empty()
          ? "no timeline"
          : fmt::format("a timeline from {} with checksum {:x}", settings.timeline.front(),
                        HashBytes(nlohmann::json(settings.timeline).dump()));
  return fmt::format("window {}, speed {}, {}, {}", FormatDuration(settings.window), settings.speed,
                     timeline, settings.sampling ? "the sampling strategy" : "no sampling");
}

absl::Status Changed(const deploy::ClusterFile& cluster, std::string_view stored) {
  return BadInput(
      "the cluster file has {}, but the cluster was begun with {}. These cannot change: undo the "
      "edit, or make a new cluster",
      DescribeFixedSettings(cluster), stored);
}

// Whether ChooseStart could have chosen it.
bool FitsStart(const deploy::ClusterFile& cluster, const StartRecord& start) {
  const StartRecord again = StartAt(cluster, start.wall);
  // At another speed, a start falls on a window's edge only by `start` in the file.
  const bool on_edge = cluster.timeline.stretches.empty() && cluster.start != start.wall &&
                       start.wall % cluster.config.window_length == 0;
  return again.first_window == start.first_window && again.wall == start.wall &&
         (cluster.speed == 1 || !on_edge);
}

// A timeline's windows do not show their length, but a result does. Window 0 begins at 0 anyhow.
absl::Status CheckOldestResult(runtime::EventLoop& loop, store::Store& store,
                               const deploy::ClusterFile& cluster) {
  NP_ASSIGN_OR_RETURN(const auto entry,
                      AwaitEntry(loop, store, {.range = store::kResults.From(1), .limit = 1}));
  if (!entry) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(const store::StoredResult result, store::DecodeResult(*entry));
  const auto line = nlohmann::json::parse(result.line, nullptr, /*allow_exceptions=*/false);
  const auto start = ParseInstant(line.is_object() ? line.value("start", "") : "");
  if (!start || *start / result.window == cluster.config.window_length) return absl::OkStatus();
  return Changed(cluster, "window " + FormatDuration(*start / result.window));
}

// Only the sampling baseline thins what is not a distinct count.
absl::Status CheckLatestPlan(runtime::EventLoop& loop, store::Store& store,
                             const deploy::ClusterFile& cluster) {
  if (cluster.config.strategy == Strategy::kSampling) return absl::OkStatus();
  absl::StatusOr<control::Snapshot> stored = absl::NotFoundError("");
  while (absl::IsNotFound(stored.status()) || absl::IsUnavailable(stored.status())) {
    NP_ASSIGN_OR_RETURN(const store::PlanHead head, AwaitLatestHead(loop, store));
    if (!control::IsOfThisRelease(head)) return absl::OkStatus();  // It will be made anew.
    stored = loop.Await<absl::StatusOr<control::Snapshot>>(
        [&](auto done) { control::LoadSnapshot(store, loop, head, done); });
  }
  NP_RETURN_IF_ERROR(stored.status());
  for (const allocate::AllocatedQuery& query : stored->plan->queries) {
    for (const allocate::Tap& tap : query.taps) {
      if (tap.thinning == 1 || tap.source.shape.kind == program::TableKind::kDistinct) continue;
      return Changed(cluster, "the sampling strategy");
    }
  }
  return absl::OkStatus();
}

}  // namespace

std::string DescribeFixedSettings(const deploy::ClusterFile& cluster) {
  return Describe(SettingsOf(cluster));
}

absl::Status CheckFixedSettings(const deploy::ClusterFile& cluster, const std::string& described) {
  return described == DescribeFixedSettings(cluster) ? absl::OkStatus()
                                                     : Changed(cluster, described);
}

store::Operation PutFixedSettings(const deploy::ClusterFile& cluster) {
  return store::Put(kSettingsKey, store::FormatRecord(SettingsOf(cluster)));
}

absl::Status CheckFixedSettings(runtime::EventLoop& loop, store::Store& store,
                                const deploy::ClusterFile& cluster, const StartRecord& start) {
  NP_ASSIGN_OR_RETURN(const auto entry, AwaitEntry(loop, store, store::Get({kSettingsKey})));
  if (entry) {
    NP_ASSIGN_OR_RETURN(const auto stored, store::ParseRecord<FixedSettings>(entry->value));
    return CheckFixedSettings(cluster, Describe(stored));
  }
  if (!FitsStart(cluster, start)) {
    return Changed(cluster, fmt::format("others, by which window {} began at {}",
                                        start.first_window, FormatInstant(start.wall)));
  }
  if (!cluster.timeline.stretches.empty()) {
    NP_RETURN_IF_ERROR(CheckOldestResult(loop, store, cluster));
  }
  return CheckLatestPlan(loop, store, cluster);
}

void AdoptFixedSettings(store::Store& store, const deploy::ClusterFile& cluster) {
  store.Run({.conditions = {store::NoKeyIn({kSettingsKey})}, .then = {PutFixedSettings(cluster)}},
            [](const auto& /*result*/) {});
}

}  // namespace needlepoint::node
