// Asks a stored result about one key. It needs only the JSON, so it works on any version's results.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/status.h"

namespace needlepoint::planner {

using Json = nlohmann::ordered_json;

class ResultView {
 public:
  static absl::StatusOr<ResultView> Parse(const std::string& line);

  const Json& json() const { return json_; }
  const Json& rows() const { return json_["rows"]; }
  bool exact() const { return json_["affected"].empty(); }

  // A row's key columns, and the others.
  Json KeyOf(const Json& row) const;
  Json ValuesOf(const Json& row) const;

  // The narrowest `affected` entry that may cover the key, or null. A column that the key lacks
  // may be anything.
  const Json* Covering(const Json& key) const;

  // Reads "192.0.2.7", "192.0.2.7,53" or "ip.dst=192.0.2.7,udp.srcport=53" as a whole key. If
  // the text can be read in several ways, it is the key that is present, or else one in doubt.
  absl::StatusOr<Json> ParseKey(const std::string& text) const;

  // {"answer": "present", "absent" or "unknown", ...} with the rows and the bounds.
  Json Why(const Json& key) const;

 private:
  explicit ResultView(Json json) : json_(std::move(json)) {}

  Json json_;
};

}  // namespace needlepoint::planner
