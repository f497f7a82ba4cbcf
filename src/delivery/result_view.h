// Asks a stored result about one key. It needs only the JSON, so it works on any version's results.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::delivery {

using Json = nlohmann::ordered_json;

// Whether the `keys` of an `affected` entry cover all that `inner`, a key or another's, does.
bool AllHold(const Json& patterns, const Json& inner);

// The columns of `values`, each with the larger of its values in the two.
Json LargerOfEach(Json values, const Json& others);

class ResultView {
 public:
  static absl::StatusOr<ResultView> Parse(const std::string& line);
  static absl::StatusOr<ResultView> Of(Json json);

  // A result does not give its columns' types. Until they are set, they are told from the values.
  void SetColumns(std::vector<query::Column> columns) { columns_ = std::move(columns); }
  std::vector<query::Column> KeyColumns() const;

  const Json& json() const { return json_; }
  const Json& rows() const { return json_["rows"]; }
  // The suspects that can raise an alert: all if they have passed a threshold, and otherwise those
  // that say that a missing switch has counted nothing. Some may be rows, or be ruled out.
  const Json& AlarmingSuspects() const;
  void SetSilentSuspects(Json rows) { silent_suspects_ = std::move(rows); }
  // With a switch missing, the answer on the others; and whether none of that is in doubt.
  const Json& Suspects() const;
  bool SuspectsAreComplete() const { return json_.value("suspects_complete", Json()) == true; }
  bool SuspectsAreCutShort() const { return json_.value("suspects_cut_short", Json()) == true; }
  // The rows by the samples' estimates, if only their sampling leaves a doubt. Otherwise null.
  const Json* SoleEstimate() const;
  // So many of the latest windows may yet turn out to lack packets, once routers' counters come.
  Window AwaitedWindows() const;
  std::set<std::string> MissingSwitches() const;  // Without those that only `earlier` lacks.
  const std::set<std::string>& Drained() const { return drained_; }
  const std::set<std::string>& PartlyDrained() const { return partly_drained_; }
  // Whether a link that is still down failed in one of these windows.
  bool LinkFailedIn(Window first, Window last) const;
  std::set<std::string> DrainedEarlier() const;
  // Such a key may be a row only because a switch counts now, and did not in the query's past.
  bool MayComeFromUndrain(const std::string& key) const;
  // Such a row comes only from the lack of that switch's packets.
  bool IsOfDrainedSwitch(const Json& row) const;
  // Such a row may come from the lack of that switch's packets in a part of a long window.
  bool IsCutShort(const Json& row) const;
  int64_t Version() const { return json_.value("version", int64_t{0}); }
  Json Labels() const { return json_.value("labels", Json::object()); }
  Nanos Length() const;  // Of a window of the query's own, or else 0.
  bool HasKeysInDoubt() const { return !json_["affected"].empty(); }
  bool exact() const { return !HasKeysInDoubt() && !json_.contains("sampled"); }
  bool IsOf(const std::string& query, int64_t version) const {
    return json_.value("query", Json()) == query && json_.value("version", Json()) == version;
  }

  // A row's key columns, and the others.
  Json KeyOf(const Json& row) const;
  Json ValuesOf(const Json& row) const;

  // A narrowest `affected` entry that may cover the key, with the bounds of all such joined. A
  // column that the key lacks may be anything.
  std::optional<Json> Covering(const Json& key) const;

  // Reads "192.0.2.7", "192.0.2.7,53" or "ip.dst=192.0.2.7,udp.srcport=53" as a key. If
  // the text can be read in several ways, it is the key that is present, or else one in doubt.
  absl::StatusOr<Json> ParseKey(const std::string& text) const;

  // {"answer": "present", "absent" or "unknown", ...} with the rows and the bounds.
  Json Why(const Json& key) const;

  // The result with only the rows, suspects and `affected` entries of a typed key. If that lacks
  // columns, it stands for all of its readings.
  Json NarrowedTo(std::vector<Json> readings) const;

 private:
  explicit ResultView(Json json);

  Type TypeOf(const std::string& column) const;
  Json RowsWith(const Json& rows, std::span<const Json> keys) const;
  Json Likeliest(std::vector<Json> readings) const;

  Json json_;
  std::set<std::string> drained_;
  std::set<std::string> partly_drained_;
  std::set<std::string> cut_short_;
  std::set<std::string> back_from_drain_;
  Json silent_suspects_ = Json::array();
  std::vector<query::Column> columns_;
};

// Says of many keys whether an `affected` entry covers them, without a look at every entry.
class CoveredKeys {
 public:
  explicit CoveredKeys(const ResultView& result);

  // `key` is as KeyOf gives it.
  bool Contains(const Json& key) const;

  // Likewise, as ResultView::Covering. The result is the one that this was made from.
  std::optional<Json> Covering(const ResultView& result, const Json& key) const;

 private:
  // The columns in which an entry has a value, each with its prefix length if it has one.
  using Shape = std::map<std::string, int>;

  struct Entry {
    std::string values;  // In the columns of its shape.
    Json ranges;         // By column; null if it has none.
    size_t place = 0;    // In `affected`.
  };

  std::map<Shape, std::vector<Entry>> entries_;  // Sorted by their values.
};

}  // namespace needlepoint::delivery
