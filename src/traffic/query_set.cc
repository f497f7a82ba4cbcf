#include "traffic/query_set.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>

#include "base/parallel.h"

namespace needlepoint::traffic {
namespace {

constexpr double kLeastHeadroom = 1.5;  // An alert's threshold over the largest benign value.
constexpr double kMostHeadroom = 10;
constexpr double kLeastAlertThreshold = 100;
constexpr double kMaxThreshold = 1e15;

// The middle of 5 to 20, so that chance seldom takes a window's count outside them.
constexpr double kFewestReportKeys = 9;
constexpr double kMostReportKeys = 13;
constexpr double kReportTolerance = 1.25;
constexpr int kReportAttempts = 64;  // Not every customer has the traffic for every report.

std::vector<uint32_t> ShuffledIndices(size_t count, Random& random) {
  std::vector<uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  random.Shuffle(indices);
  return indices;
}

std::string TemplateName(const DrawnQuery& query) {
  return fmt::format("{}{}", Describe(query.kind).name, query.scope.v6 ? "_v6" : "");
}

}  // namespace

QuerySet::QuerySet(const Network& network) : network_(network), model_(network) {
  const QuerySettings& settings = network.settings.queries;
  Random random(Key(network.settings.seed, Topic::kQuerySet));
  for (const uint32_t kind : ShuffledIndices(kKinds, random)) {
    if (std::ssize(kinds_) < settings.count) kinds_.push_back(static_cast<Kind>(kind));
  }
  for (int64_t i = 0; i < settings.count; ++i) {
    const bool network_wide = i < settings.network_wide || network.destinations.customers().empty();
    slots_.push_back({.kind = kinds_[i % kKinds], .network_wide = network_wide});
  }
  int64_t ipv6 = std::lround(settings.count * kIpv6Share);
  for (const uint32_t i : ShuffledIndices(slots_.size(), random)) slots_[i].v6 = ipv6-- > 0;
  int64_t reports = std::lround(settings.count * settings.report_share);
  for (const uint32_t i : ShuffledIndices(slots_.size(), random)) {
    slots_[i].report = Describe(slots_[i].kind).CanReport() && reports-- > 0;
  }
  slot_by_turn_ = ShuffledIndices(slots_.size(), random);
  for (uint32_t turn = 0; turn < slots_.size(); ++turn) slots_[slot_by_turn_[turn]].turn = turn;
}

int64_t QuerySet::ChangesUntil(int64_t window) const {
  if (window <= 0 || slots_.empty()) return 0;
  const Settings& settings = network_.settings;
  return std::llround(window * settings.WindowSeconds() * settings.queries.changes_per_minute / 60);
}

// Replacements run half a round ahead of the rest.
uint32_t QuerySet::TurnOf(int64_t change) const {
  return (change / kSteps + (change % kSteps == kReplace ? slots_.size() / 2 : 0)) % slots_.size();
}

int64_t QuerySet::Times(Step step, const Slot& slot, int64_t changes) const {
  const int64_t round = std::ssize(slots_);
  const int64_t first = (slot.turn + round - TurnOf(step)) % round * kSteps + step;
  return changes <= first ? 0 : (changes - 1 - first) / (round * kSteps) + 1;
}

int64_t QuerySet::AlertThreshold(Kind kind, const Scope& scope, Random& random) const {
  const KindInfo& info = Describe(kind);
  double threshold = info.fixed_threshold;
  if (info.weigh != nullptr && (info.fixed_threshold == 0 || !scope.customer)) {
    const double headroom = random.LogUniform(kLeastHeadroom, kMostHeadroom);
    threshold = std::max(kLeastAlertThreshold, headroom * model_.Largest(kind, scope));
  }
  threshold *= network_.settings.queries.threshold_scale;
  return std::llround(std::clamp(threshold, 1.0, kMaxThreshold));
}

DrawnQuery QuerySet::Draw(uint32_t slot_index, int64_t changes) const {
  const Slot& slot = slots_[slot_index];
  const int64_t serial = Times(kAdd, slot, changes) * std::ssize(slots_) + slot_index + 1;
  DrawnQuery query = {.kind = slot.kind,
                      .scope = {.v6 = slot.v6},
                      .report = slot.report,
                      .revision = Times(kReplace, slot, changes)};
  query.name = fmt::format("{}_{}", TemplateName(query), serial);
  Random scope_random(Key(network_.settings.seed, Topic::kQuery, serial));
  Random random(Key(scope_random.Bits(), query.revision));
  for (int attempt = 1;; ++attempt) {
    if (!slot.network_wide) {
      query.scope.customer = scope_random.Below(network_.destinations.customers().size());
    }
    if (!slot.report) {
      query.threshold = AlertThreshold(slot.kind, query.scope, random);
      return query;
    }
    const double keys = random.LogUniform(kFewestReportKeys, kMostReportKeys);
    const BenignModel::Cut cut = model_.CutAt(slot.kind, query.scope, keys);
    query.threshold = cut.threshold;
    const bool near = cut.keys >= keys / kReportTolerance && cut.keys <= keys * kReportTolerance;
    if (near || slot.network_wide || attempt == kReportAttempts) return query;
  }
}

DrawnQuery QuerySet::Listed(uint32_t index) const {
  const ListedQuery& listed = network_.settings.listed_queries[index];
  Random random(Key(network_.settings.seed, Topic::kQuery, HashBytes(listed.name)));
  return {
      listed.name, listed.kind, listed.scope,
      listed.threshold > 0 ? listed.threshold : AlertThreshold(listed.kind, listed.scope, random)};
}

DrawnQuery QuerySet::Limit(uint32_t index, const Scope& scope) const {
  const ListedLimit& limit = network_.settings.listed_limits[index];
  Random random(Key(network_.settings.seed, Topic::kLimit, HashBytes(limit.name),
                    scope.customer.value_or(-1), scope.v6));
  return {limit.name, limit.kind, scope, AlertThreshold(limit.kind, scope, random)};
}

std::string QuerySet::CustomersTable() const {
  const std::vector<ListedLimit>& limits = network_.settings.listed_limits;
  if (limits.empty()) return "";
  std::string header = "prefix,customer";
  for (const ListedLimit& limit : limits) header += fmt::format(",{}_limit", limit.name);
  std::vector<std::string> rows(network_.destinations.customers().size());
  NP_CHECK(ParallelFor(rows.size(), CoreCount(), [&](size_t customer, size_t) {
             for (const bool v6 : {false, true}) {
               const Scope scope = {customer, v6};
               std::vector<int64_t> values;
               for (uint32_t i = 0; i < limits.size(); ++i)
                 values.push_back(Limit(i, scope).threshold);
               for (const Prefix& prefix : network_.destinations.Prefixes(scope)) {
                 rows[customer] += fmt::format("{},customer_{},{}\n", FormatPrefix(prefix),
                                               customer + 1, fmt::join(values, ","));
               }
             }
             return absl::OkStatus();
           }).ok());
  return fmt::format("{}\n{}", header, fmt::join(rows, ""));
}

std::string QuerySet::LookupQueries() const {
  const std::vector<ListedLimit>& limits = network_.settings.listed_limits;
  if (limits.empty()) return "";
  std::string text = "table customers from \"customers.csv\" by prefix;\n";
  for (const ListedLimit& limit : limits) {
    text +=
        fmt::format("\nquery {} [kind = \"{}\", role = \"alert\"] {{{}}}\n", limit.name,
                    Describe(limit.kind).name,
                    fmt::format(fmt::runtime(LookupQueryOf(limit.kind)), limit.name + "_limit"));
  }
  return text + R"(
query usage every 1m [role = "report", alerts = "off"] {
  packets | lookup customers on net.dst | reduce bytes = sum(net.len) by customer
}
)";
}

std::vector<DrawnQuery> QuerySet::Initial() const {
  std::vector<DrawnQuery> queries;
  for (uint32_t i = 0; i < network_.settings.listed_queries.size(); ++i) {
    queries.push_back(Listed(i));
  }
  for (uint32_t i = 0; i < slots_.size(); ++i) queries.push_back(Draw(i, 0));
  return queries;
}

std::vector<QueryChange> QuerySet::ChangesAt(int64_t window) const {
  std::vector<QueryChange> changes;
  for (int64_t change = ChangesUntil(window - 1); change < ChangesUntil(window); ++change) {
    const DrawnQuery query = Draw(slot_by_turn_[TurnOf(change)], change + 1);
    changes.push_back({network_.settings.first_window + window, query.name,
                       change % kSteps == kRemove ? "" : Source({query})});
  }
  return changes;
}

DrawnQuery QuerySet::DrawTarget(Kind kind, int64_t first, int64_t last, Random& random) const {
  const int64_t before = ChangesUntil(first);
  const int64_t after = ChangesUntil(last);
  std::pair<int, uint64_t> best = {-1, 0};
  uint32_t chosen = 0;
  for (uint32_t i = 0; i < slots_.size(); ++i) {
    const Slot& slot = slots_[i];
    if (slot.kind != kind) continue;
    const bool steady = Times(kReplace, slot, before) == Times(kReplace, slot, after) &&
                        Times(kAdd, slot, before) == Times(kRemove, slot, after);
    const std::pair score = {2 * steady + !slot.report, random.Bits()};
    if (score < best) continue;
    best = score;
    chosen = i;
  }
  return Draw(chosen, before);
}

std::string QuerySet::Source(const std::vector<DrawnQuery>& queries) const {
  std::map<std::pair<uint32_t, bool>, std::string> constants;
  std::string body;
  for (const DrawnQuery& query : queries) {
    std::vector<std::string> prefixes;
    for (const Prefix& prefix : network_.destinations.Prefixes(query.scope)) {
      prefixes.push_back(FormatPrefix(prefix));
    }
    std::string nets = prefixes.front();
    std::string labels = fmt::format(R"(kind = "{}", role = "{}")", Describe(query.kind).name,
                                     query.report ? "report" : "alert");
    if (query.report) labels += R"(, alerts = "off")";
    if (const std::optional<uint32_t> customer = query.scope.customer) {
      labels += fmt::format(R"(, customer = "customer_{}")", *customer + 1);
      nets = fmt::format("customer_{}{}", *customer + 1, query.scope.v6 ? "_v6" : "");
      constants[{*customer, query.scope.v6}] =
          fmt::format("const {} = {{{}}};\n", nets, fmt::join(prefixes, ", "));
    }
    // This makes a replacement a real change even if it draws the same threshold.
    if (query.revision > 0) labels += fmt::format(R"(, revision = "{}")", query.revision);
    // A scenario keeps its queries from release to release, so that its figures can be compared.
    const bool revised =
        query.kind == Kind::kSlowConnections || query.kind == Kind::kSuddenlyPopular;
    body += fmt::format("query {} [{}] = {}{}({}, n = {});\n", query.name, labels,
                        revised ? "former_" : "", TemplateName(query), nets, query.threshold);
  }
  std::string text;
  for (const auto& constant : constants) text += constant.second;
  return text + body;
}

}  // namespace needlepoint::traffic
