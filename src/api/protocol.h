// What the API's server and client must agree on: the bodies of a change, and errors.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "control/request.h"
#include "query/compile.h"

namespace needlepoint::api {

using Json = nlohmann::ordered_json;

// A control::Request before its sources are compiled.
struct ChangeRequest {
  std::string id;  // The client picks one if this is empty.
  std::vector<query::SourceFile> sources;
  std::vector<std::string> remove;
  bool prune = false;
  int64_t windows = 0;  // Above 0: the queries expire after so many results.
  std::vector<std::string> drain;
  std::vector<std::string> undrain;
  std::optional<Window> window;
  std::vector<control::NodeChange> nodes;
  std::map<std::string, int64_t> replaces;
  bool overwrite = false;
};

// Bytes that are not UTF-8 become U+FFFD.
std::string Dump(const Json& json);

std::string FormatChangeRequest(const ChangeRequest& request);
absl::StatusOr<ChangeRequest> ParseChangeRequest(std::string_view body);
absl::StatusOr<control::Request> CompileChangeRequest(const ChangeRequest& change);

Json AnswerJson(const control::Answer& answer);
absl::StatusOr<control::Answer> ParseAnswer(const Json& json);

// The error for an answer with a conflict, or else OK.
absl::Status ConflictOf(const control::Answer& answer);
inline bool IsConflict(const absl::Status& status) { return absl::IsAlreadyExists(status); }

int HttpStatusOf(const absl::Status& status);
std::string FormatError(const absl::Status& status);
absl::Status ParseError(int http_status, std::string_view body);

}  // namespace needlepoint::api
