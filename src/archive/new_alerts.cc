#include "archive/new_alerts.h"

#include "base/wire.h"

namespace needlepoint::archive {
namespace {

std::string NewAlertsFile() { return std::string(kLedgerFile) + "-new"; }

void AddStarted(const std::string& start, const delivery::LongLabels& long_labels,
                delivery::OpenAlerts& copy) {
  delivery::Json event = delivery::Json::parse(start, nullptr, /*allow_exceptions=*/false);
  if (!event.is_object()) return;
  // An early suspicion names the window before its own.
  const Window window =
      std::max(event.value("window", Window{0}), event.value("since_window", Window{0}));
  event["event"] = "end";  // An `end` with the same members would describe the alert.
  event["last_window"] = window;
  delivery::QueryAlerts begun;
  delivery::ReopenAlert(event.dump(), kNever, begun, long_labels);
  for (auto& [key, alert] : begun.by_key) {
    alert.announced = window;
    delivery::QueryAlerts& alerts = copy[event.value("query", "")];
    if (alerts.by_key.empty() || alerts.labels != begun.labels) alerts = begun;
    delivery::Alert& known = alerts.by_key.try_emplace(key, alert).first->second;
    if (!known.IsFiring() || known.since < alert.since) known = alert;
  }
}

}  // namespace

NewAlerts::Starts NewAlerts::Load(Disk& disk, delivery::OpenAlerts& copy) {
  Starts starts = wire::Decode<Starts>(disk.Read(NewAlertsFile(), 0, UINT64_MAX).value_or(""))
                      .value_or(Starts());
  for (const std::string& start : starts.lines) AddStarted(start, starts.long_labels, copy);
  return starts;
}

void NewAlerts::Begin(const Starts& loaded) {
  long_labels_.Add(loaded.long_labels);
  for (const std::string& start : loaded.lines)
    starts_.try_emplace(std::string(delivery::AlertIdIn(start)), 0, start);
  writing_ = false;
  Write();
}

void NewAlerts::Note(const delivery::Record& events) {
  if (!disk_) return;
  if (starts_.empty()) long_labels_ = {};
  long_labels_.Add(events.long_labels);
  for (const std::string& event : events.lines) {
    const std::string id(delivery::AlertIdIn(event));
    if (event.starts_with(R"({"event":"start")")) {
      changed_ |= starts_.try_emplace(id, events.revision, event).second;
    } else if (delivery::WindowOfEnd(event)) {
      changed_ |= starts_.erase(id) > 0;
    }
  }
  Write();
}

void NewAlerts::ForgetThrough(store::Revision copied) {
  changed_ |=
      std::erase_if(starts_, [&](const auto& one) { return one.second.first <= copied; }) > 0;
  Write();
}

// The archiver reports a disk that fails.
void NewAlerts::Write() {
  if (writing_ || !std::exchange(changed_, false)) return;
  writing_ = true;
  std::vector<std::string> lines;
  lines.reserve(starts_.size());
  for (const auto& [id, start] : starts_) lines.push_back(start.second);
  context_.ComputeApart(kWritingLane,
                        std::bind_front(&Disk::Write, disk_, NewAlertsFile(),
                                        wire::Encode(Starts{std::move(lines), long_labels_})),
                        [this](const absl::Status& /*written*/) {
                          writing_ = false;
                          Write();
                        });
}

}  // namespace needlepoint::archive
