#include "property/suspects.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "query/test_queries.h"
#include "reference/evaluator.h"
#include "reference/judge.h"

namespace needlepoint::property {
namespace {

using KeySet = std::set<query::Row>;

KeySet KeysIn(const std::vector<query::Row>& rows, const std::vector<query::Column>& columns) {
  KeySet keys;
  for (const query::Row& row : rows) keys.insert(reference::KeyOf(row, columns));
  return keys;
}

query::Result TruthOn(std::vector<MemoryPacket> packets, const Trial& trial,
                      const query::Query& query, Window window) {
  Traffic traffic = MemoryTraffic(trial.topology, trial.config.window_length, std::move(packets));
  traffic.timeline = {{trial.windows}};
  return reference::EvaluateAll(traffic, {query}).value().at(window - trial.windows.first);
}

// A switch that lost some time has reported the packets since, unless windows are compared.
std::vector<MemoryPacket> Reported(const Trial& trial, const std::set<int>& lags, Window window) {
  const Nanos length = trial.config.window_length;
  std::vector<MemoryPacket> packets = trial.packets;
  for (const int lag : lags) {
    std::erase_if(packets, [&](const MemoryPacket& packet) {
      const auto outage = trial.outages.find({packet.switch_index, window - lag});
      return outage != trial.outages.end() &&
             (lags.size() > 1 || packet.time % length < TimeLost(outage->second, length));
    });
  }
  return packets;
}

// `earlier` knows each window as it was reported then, unless its rows are lost.
std::vector<MemoryPacket> Known(const Trial& trial, Window window) {
  const Nanos length = trial.config.window_length;
  std::vector<MemoryPacket> packets = trial.packets;
  std::erase_if(packets, [&](const MemoryPacket& packet) {
    const Window own = packet.time / length;
    const auto outage = trial.outages.find({packet.switch_index, own});
    return (own < window && own == trial.unkept) ||
           (outage != trial.outages.end() &&
            packet.time % length < TimeLost(outage->second, length));
  });
  return packets;
}

// Those that have reported all of this window, and lack an earlier one.
std::set<uint32_t> ReturnedSwitches(const Trial& trial, const std::set<int>& lags, Window window) {
  std::set<uint32_t> returned;
  for (const auto& [place, outage] : trial.outages) {
    const auto [at, when] = place;
    if (lags.contains(static_cast<int>(window - when)) && !trial.outages.contains({at, window}))
      returned.insert(at);
  }
  return returned;
}

struct KeyShare {
  int64_t all = 0;
  int64_t others = 0;  // At the switches that have not returned.
};

std::map<query::Row, KeyShare> SharesOfKeys(const Trial& trial, const query::Query& counts,
                                            const std::set<uint32_t>& returned, Window window) {
  std::map<query::Row, KeyShare> shares;
  for (uint32_t at = 0; at < trial.topology.switches.size(); ++at) {
    std::vector<MemoryPacket> packets = Known(trial, window);
    std::erase_if(packets, [&](const MemoryPacket& packet) { return packet.switch_index != at; });
    const query::Result counted = TruthOn(std::move(packets), trial, counts, window);
    for (const query::Row& row : counted.rows) {
      KeyShare& share = shares[reference::KeyOf(row, counted.columns)];
      const int64_t count = std::get<int64_t>(row.back());
      share.all += count;
      if (!returned.contains(at)) share.others += count;
    }
  }
  return shares;
}

// The rows that returned switches may add to the suspects. The others have a quarter of each, and
// it would be a row even if they had always had only that share.
std::vector<query::Row> EstimatedRows(const Trial& trial, const query::Query& query,
                                      const std::set<uint32_t>& returned, Window window) {
  if (returned.empty() || query::UsesEarlier(query.steps) ||
      std::ranges::count(query.steps, query::StepKind::kTop, &query::Step::kind) > 0)
    return {};
  query::Result known = TruthOn(Known(trial, window), trial, query, window);
  const auto threshold = trial.thresholds.find(query.name);
  if (threshold == trial.thresholds.end()) return known.rows;  // Its count is not known.
  if (!threshold->second) return {};
  const std::string& hosts = *threshold->second;
  const size_t filter = hosts.rfind("| filter");
  auto shares = SharesOfKeys(trial, query::CompileBody(hosts.substr(0, filter)), returned, window);
  std::erase_if(known.rows, [&](const query::Row& row) {
    const query::Row key = reference::KeyOf(row, known.columns);
    const KeyShare share = shares[key];
    if (share.others == 0 || 4 * share.others < share.all) return true;
    const auto scaled = [&](std::string_view column) {
      return fmt::format(" | map net.dst, {0} = ({0} * {1} + {2} - 1) / {2} ", column, share.all,
                         share.others);
    };
    // These are the names that trial.cc gives to the parts of a query with a known threshold.
    const std::string past = hosts.substr(0, filter) + scaled("n") + hosts.substr(filter);
    const size_t begin = query.text.find('{') + 1;
    const query::Query estimate = query::CompileBody(
        absl::StrReplaceAll(query.text.substr(begin, query.text.rfind('}') - begin),
                            {{";\nlet hosts", scaled("m") + "; let past = " + past + "; let hosts"},
                             {"previous(hosts)", "previous(past)"},
                             {"last = hosts", "last = past"}}));
    const query::Result estimated = TruthOn(Known(trial, window), trial, estimate, window);
    return !KeysIn(estimated.rows, estimated.columns).contains(key);
  });
  return known.rows;
}

}  // namespace

query::Result AnswerOnReported(const Trial& trial, const query::Query& query,
                               const std::set<int>& lags, Window window) {
  // With no window later than the lost one, Known leaves out only what no switch reported.
  const bool recalls = query::UsesEarlier(query.steps);
  return TruthOn(recalls ? Known(trial, trial.windows.first) : Reported(trial, lags, window), trial,
                 query, window);
}

std::optional<std::string> FindFaultInSuspects(const Trial& trial, const query::Query& query,
                                               const std::set<int>& lags,
                                               const query::Result& result) {
  const auto threshold = trial.thresholds.find(query.name);
  const bool is_known = threshold != trial.thresholds.end();
  const bool owes_all = is_known && threshold->second && trial.must_suspect;
  const bool recalls = query::UsesEarlier(query.steps);
  // Short of room or tuples, less may be known of the past than was reported.
  const bool is_determined = !recalls || trial.must_suspect;
  const auto answer_on_reported = [&] {
    return TruthOn(recalls ? Known(trial, result.window) : Reported(trial, lags, result.window),
                   trial, query, result.window);
  };
  // Without a threshold, no second run makes the windows alike.
  if (result.suspects_complete && lags.size() == 1 && is_determined) {
    const query::Result all = answer_on_reported();
    if (!std::ranges::includes(KeysIn(*result.suspects, result.columns),
                               KeysIn(all.rows, result.columns)))
      return "its suspects are called complete, but lack a row on the switches that reported";
  }
  if (!result.suspects_over_threshold && !owes_all) return std::nullopt;
  const auto unless_rows = [&, certain = KeysIn(result.rows, result.columns)](const auto& rows) {
    KeySet keys = KeysIn(rows, result.columns);
    std::erase_if(keys, [&](const query::Row& key) { return certain.contains(key); });
    return keys;
  };
  const KeySet suspected =
      result.suspects_over_threshold ? unless_rows(*result.suspects) : KeySet{};
  const KeySet reported = unless_rows(answer_on_reported().rows);
  KeySet allowed = reported;
  if (!std::ranges::includes(allowed, suspected))
    allowed.merge(unless_rows(
        EstimatedRows(trial, query, ReturnedSwitches(trial, lags, result.window), result.window)));
  if (is_determined && !std::ranges::includes(allowed, suspected))
    return "a suspect is no row on the switches that reported";
  if (owes_all && !std::ranges::includes(suspected, reported))
    return "a row on the switches that reported is no suspect";
  if (!is_known) return std::nullopt;
  if (!threshold->second) return "it has suspects over a threshold, but no threshold";
  const query::Result passed =
      TruthOn(trial.packets, trial, query::CompileBody(*threshold->second), result.window);
  if (!std::ranges::includes(KeysIn(passed.rows, passed.columns), suspected))
    return "a suspect has not passed the threshold";
  return std::nullopt;
}

}  // namespace needlepoint::property
