#include "api/alertmanager.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "api/limits.h"
#include "base/time_format.h"

namespace needlepoint::api {
namespace {

using delivery::Json;

constexpr Nanos kTimeToPage = 7 * kSecond;  // Over the `group_interval` that the manual gives.
constexpr size_t kMaxMemoryBytes = 300'000;

WebhookUrl AlertsRoute(WebhookUrl url) {
  constexpr std::string_view kRoute = "api/v2/alerts";
  const std::string path = url.target.substr(0, url.target.find('?'));
  if (!path.ends_with(kRoute)) {
    url.target.insert(path.size(), fmt::format("{}{}", path.ends_with('/') ? "" : "/", kRoute));
  }
  return url;
}

std::string AsText(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

// Alertmanager takes only text, under names of letters, digits and `_`.
void AddAsText(Json& to, const std::string& prefix, const Json& members) {
  if (!members.is_object()) return;
  for (const auto& [column, value] : members.items()) {
    if (value.is_null()) continue;
    std::string name = prefix + column;
    std::ranges::replace_if(
        name, [](char c) { return !absl::ascii_isalnum(c); }, '_');
    to[name] = AsText(value);
  }
}

Json AlertLabels(const Json& alert, const std::string& query_labels, bool is_certain) {
  Json labels;
  AddAsText(labels, "", Json::parse(query_labels, nullptr, false));
  AddAsText(labels, "", alert.value("key", Json()));
  labels["alertname"] = alert.value("query", "");
  labels["alert_id"] = alert.value("id", "");
  labels["certainty"] = is_certain ? "certain" : "suspected";
  return labels;
}

Json AlertAnnotations(const Json& alert) {
  Json annotations;
  AddAsText(annotations, "", alert.value("values", Json()));
  AddAsText(annotations, "peak_", alert.value("peak", Json()));
  for (const char* name : {"exact", "peak_exact", "duration_seconds", "reason"}) {
    if (alert.contains(name)) annotations[name] = AsText(alert[name]);
  }
  // A value keeps its name, if it has one of these.
  for (const char* name : {"seconds", "drained", "unseen", "shared_by", "prefixes"}) {
    if (alert.contains(name)) annotations.emplace(name, AsText(alert[name]));
  }
  std::string summary = alert.value("query", "") + ':';
  for (const char* part : {"key", "values"}) {
    const Json cells = alert.value(part, Json());
    for (const auto& [name, value] : cells.items()) summary += ' ' + name + '=' + AsText(value);
  }
  annotations["summary"] = summary;
  return annotations;
}

}  // namespace

Alertmanager::Alertmanager(net::asio::io_context& io, const control::Context& context,
                           const WebhookUrl& url)
    : Webhook(io, AlertsRoute(url), /*batched=*/true), context_(context) {}

// It also takes a firing alert. Alertmanager goes by its own clock, so no start is in the future.
std::string Alertmanager::Format(const std::string& event) {
  const Json alert = Json::parse(event);
  const std::string id = alert.value("id", "");
  if (posted_.contains(id)) posting_.try_emplace(id, posted_[id]);
  std::optional<Guise>& guise = posting_[id];
  // A certain alert stays so through an `update` that is only suspected.
  const Guise present{alert.value("labels", Json()).dump(),
                      alert.value("certainty", "") != "suspected" || (guise && guise->is_certain)};
  const std::optional<Guise> old = std::exchange(guise, present);
  const Json labels = AlertLabels(alert, present.query_labels, present.is_certain);
  const Nanos now = ReceiversTime();
  const Nanos start = std::min(ParseInstant(alert.value("since", "")).value_or(0), now);
  Json posted = {{"labels", old ? AlertLabels(alert, old->query_labels, old->is_certain) : labels},
                 {"annotations", AlertAnnotations(alert)},
                 {"startsAt", FormatInstant(start)},
                 {"endsAt", FormatInstant(now)}};
  const std::string replaced = posted["labels"] == labels ? "" : posted.dump() + ',';
  posted["labels"] = labels;
  if (alert.value("event", "") == "end") {
    const Nanos end = (alert.value("window", Window{0}) + 1) * context_.WindowLength();
    const Nanos paged = paging_.contains(id) ? paging_[id] : 0;
    posted["endsAt"] =
        FormatInstant(std::max(std::clamp(end, start, now), paged > now ? paged : 0));
    guise.reset();
  } else {
    posted.erase("endsAt");
    if (old != present || alert.value("event", "") == "start") paging_[id] = now + kTimeToPage;
  }
  return replaced + posted.dump();
}

void Alertmanager::EndPost(bool taken) {
  for (auto& [id, guise] : std::exchange(posting_, {})) {
    if (taken && !guise) posted_.erase(id);
    if (taken && guise) posted_[id] = *std::move(guise);
  }
}

// A line for each guise, with its certainty, its labels and its alerts' ids, between tabs.
std::string Alertmanager::Memory() const {
  std::map<Guise, std::string> ids;
  for (const auto& [id, guise] : posted_) ids[guise] += '\t' + id;
  std::string memory;
  for (const auto& [guise, some] : ids) {
    const std::string line = fmt::format("{}\t{}{}\n", guise.is_certain, guise.query_labels, some);
    if (memory.size() + line.size() <= kMaxMemoryBytes) memory += line;
  }
  return memory;
}

void Alertmanager::Recall(const std::string& memory) {
  posted_.clear();
  for (const auto line : absl::StrSplit(memory, '\n')) {
    const std::vector<std::string> cells = absl::StrSplit(line, '\t');
    for (size_t i = 2; i < cells.size(); ++i) posted_[cells[i]] = {cells[1], cells[0] == "true"};
  }
  // The last leader may have posted any of them just now.
  const Nanos paged = ReceiversTime() + kTimeToPage;
  for (const auto& [id, guise] : posted_) paging_[id] = paged;
}

void Alertmanager::Send(const Lines& lines, std::function<void(Outcome)> done) {
  Webhook::Send(lines, [this, done](const Outcome& outcome) {
    for (const auto& [id, guise] : posting_) {
      if (reposts_) reposts_->outdated.insert(id);
    }
    EndPost(outcome.finished > 0);
    done(outcome);
  });
}

void Alertmanager::Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) {
  std::erase_if(paging_, [now = ReceiversTime()](const auto& one) { return one.second < now; });
  reposts_.reset();
  delivery::ReadOpenAlerts(context_, [this, done](absl::StatusOr<delivery::OpenAlerts> open) {
    if (!open.ok()) return done(open.status());
    reposts_ = Reposts{*std::move(open)};
    done(absl::OkStatus());
  });
}

void Alertmanager::DescribeMore() {
  auto& [firing, described, outdated, most] = *reposts_;
  for (size_t bytes = 0; !firing.empty() && described.size() < most && bytes < kMaxBatchBytes;) {
    auto& [query, alerts] = *firing.begin();
    if (alerts.by_key.empty()) {
      firing.erase(firing.begin());
      continue;
    }
    const auto next = alerts.by_key.extract(alerts.by_key.begin());
    if (!next.mapped().IsFiring()) continue;
    next.mapped().TakeLastValues();
    described.push_back(
        '{' + DescribeAlert(context_.cluster.config, query, alerts, next.key(), next.mapped()) +
        '}');
    bytes += described.back().size();
  }
}

// Even with none, so that a server that is away is noticed before an attack.
void Alertmanager::Repost(std::function<void(absl::Status)> done) {
  std::vector<std::string>& described = reposts_->described;
  if (described.empty()) DescribeMore();
  std::erase_if(described, [this](const std::string& alert) {
    return reposts_->outdated.contains(delivery::AlertIdIn(alert));
  });
  std::string body;
  size_t count = 0;
  while (count < std::min(reposts_->most, described.size()) && body.size() < kMaxBatchBytes) {
    if (count > 0) body += ',';
    body += Format(described[count++]);
  }
  Post('[' + body + ']', count, [=, this](const absl::StatusOr<net::HttpResponse>& response) {
    const absl::Status failure = FailureOf(response);
    EndPost(failure.ok());
    if (Rejects(response) && count > 1) {
      reposts_->most = count / 2;
      return done(absl::OkStatus());
    }
    std::vector<std::string>& left = reposts_->described;
    left.erase(left.begin(), left.begin() + static_cast<ptrdiff_t>(count));
    if (!failure.ok() || (left.empty() && reposts_->firing.empty())) reposts_.reset();
    done(failure);
  });
}

}  // namespace needlepoint::api
