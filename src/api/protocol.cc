#include "api/protocol.h"

#include <algorithm>
#include <set>

#include "api/limits.h"
#include "base/json_floats.h"
#include "base/suggest.h"

namespace needlepoint::api {
namespace {

using absl::StatusCode;

// Looked up from either side; the first match wins.
constexpr std::pair<StatusCode, int> kHttpStatuses[] = {
    {StatusCode::kInvalidArgument, 400},    {StatusCode::kUnauthenticated, 401},
    {StatusCode::kPermissionDenied, 403},   {StatusCode::kNotFound, 404},
    {StatusCode::kOutOfRange, 410},         {StatusCode::kInvalidArgument, 413},
    {StatusCode::kInvalidArgument, 431},    {StatusCode::kDataLoss, 500},
    {StatusCode::kFailedPrecondition, 500}, {StatusCode::kUnavailable, 429},
    {StatusCode::kUnavailable, 503},        {StatusCode::kAlreadyExists, 409}};
constexpr int kRequestTimeout = 408;
constexpr int kServerError = 500;
constexpr int kUnavailable = 503;

// Stops at once on a body that would take far more memory or stack than its size.
nlohmann::json ParseBounded(std::string_view body) {
  size_t values = 0;
  return nlohmann::json::parse(body, [&values](int depth, auto /*event*/, auto& /*value*/) {
    if (depth > kMaxBodyDepth || ++values > kMaxBodyValues) {
      throw std::length_error("it is nested too deeply or has too many values");
    }
    return true;
  });
}

int64_t Whole(const nlohmann::json& number) {
  if (!number.is_number_integer() || number.get<int64_t>() < 0) {
    throw std::domain_error("expected a whole number, not negative");
  }
  return number;
}

control::NodeChange ReadNode(const nlohmann::json& json, bool remove) {
  control::NodeChange node{.remove = remove};
  for (const auto& [name, value] : json.get_ref<const nlohmann::json::object_t&>()) {
    if (name == "id") {
      node.id = value.is_number() ? value.dump() : value.get<std::string>();
    } else if (name == "address" || name == "site") {
      value.get_to(name == "site" ? node.site : node.address);
    } else if (name == "replaces" && !remove && json.at("role") == "switch") {
      value.get_to(node.replaces);
    } else if (name != "role") {
      throw std::domain_error(fmt::format("unknown field `{}`", name));
    }
  }
  const std::string role = json.at("role");
  if (role != "switch" && role != "stream") throw std::domain_error("a role is switch or stream");
  node.role = role == "switch" ? protocol::Role::kSwitch : protocol::Role::kStream;
  return node;
}

// Each text once, with all the paths by which sources name it.
Json TablesJson(const std::vector<query::SourceFile>& sources) {
  std::map<std::string_view, std::set<std::string>> paths;
  std::set<const query::TableTexts*> seen = {nullptr};
  for (const query::SourceFile& source : sources) {
    if (!seen.insert(source.tables.get()).second) continue;
    for (const auto& [path, text] : *source.tables) paths[*text].insert(path);
  }
  Json tables = Json::array();
  for (const auto& [text, own] : paths) tables.push_back({{"paths", own}, {"text", text}});
  return tables;
}

void GiveTables(const nlohmann::json& json, std::vector<query::SourceFile>& sources) {
  const auto tables = std::make_shared<query::TableTexts>();
  for (const auto& table : json.get_ref<const nlohmann::json::array_t&>()) {
    const auto text = std::make_shared<const std::string>(table.at("text").get<std::string>());
    for (const auto& path : table.at("paths").get<std::vector<std::string>>()) {
      if (!tables->emplace(path, text).second) throw std::domain_error("a path is given twice");
    }
  }
  for (query::SourceFile& source : sources) source.tables = tables;
}

absl::Status ReadField(const std::string& name, const nlohmann::json& value, ChangeRequest& to) {
  if (name == "id") {
    value.get_to(to.id);
  } else if (name == "sources") {
    for (const auto& source : value.get_ref<const nlohmann::json::array_t&>()) {
      to.sources.push_back({source.value("path", "<request>"), source.at("text")});
    }
  } else if (name == "remove" || name == "drain" || name == "undrain") {
    value.get_to(name == "remove" ? to.remove : name == "drain" ? to.drain : to.undrain);
  } else if (name == "add_nodes" || name == "remove_nodes") {
    for (const auto& node : value.get_ref<const nlohmann::json::array_t&>()) {
      to.nodes.push_back(ReadNode(node, name == "remove_nodes"));
    }
  } else if (name == "replaces") {
    for (const auto& [query, version] : value.get_ref<const nlohmann::json::object_t&>()) {
      to.replaces[query] = Whole(version);
    }
  } else if (name == "prune" || name == "overwrite") {
    value.get_to(name == "prune" ? to.prune : to.overwrite);
  } else if (name == "windows") {
    to.windows = Whole(value);
  } else if (name == "window") {
    to.window = Whole(value);
  } else if (name == "tables") {
    GiveTables(value, to.sources);  // Fields come in name order.
  } else {
    return BadInput("unknown field `{}`. {}", name,
                    DidYouMean(name, {"id", "sources", "remove", "prune", "windows", "drain",
                                      "undrain", "window", "add_nodes", "remove_nodes", "replaces",
                                      "overwrite", "tables"}));
  }
  return absl::OkStatus();
}

}  // namespace

std::string Dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string FormatChangeRequest(const ChangeRequest& request) {
  Json json = {{"id", request.id},           {"sources", Json::array()},
               {"remove", request.remove},   {"prune", request.prune},
               {"windows", request.windows}, {"drain", request.drain},
               {"undrain", request.undrain}};
  for (const query::SourceFile& source : request.sources) {
    json["sources"].push_back({{"path", source.path}, {"text", source.text}});
  }
  if (Json tables = TablesJson(request.sources); !tables.empty())
    json["tables"] = std::move(tables);
  for (const control::NodeChange& node : request.nodes) {
    Json entry = {{"role", RoleName(node.role)},
                  {"id", node.id},
                  {"address", node.address},
                  {"site", node.site}};
    if (!node.replaces.empty()) entry["replaces"] = node.replaces;
    json[node.remove ? "remove_nodes" : "add_nodes"].push_back(std::move(entry));
  }
  if (request.window) json["window"] = *request.window;
  if (!request.replaces.empty()) json["replaces"] = request.replaces;
  if (request.overwrite) json["overwrite"] = true;
  return Dump(json);
}

absl::StatusOr<ChangeRequest> ParseChangeRequest(std::string_view body) {
  ChangeRequest request;
  std::string place = "the body";
  try {
    const nlohmann::json json = ParseBounded(body);
    for (const auto& [name, value] : json.get_ref<const nlohmann::json::object_t&>()) {
      place = fmt::format("`{}`", name);
      NP_RETURN_IF_ERROR(ReadField(name, value, request));
    }
  } catch (const std::exception& error) {
    return BadInput("cannot read {}: {}", place, error.what());
  }
  if (request.windows > kMaxExpiringWindows) {
    return BadInput("a query that expires runs for at most {} windows", kMaxExpiringWindows);
  }
  return request;
}

absl::StatusOr<control::Request> CompileChangeRequest(const ChangeRequest& change) {
  control::Request request{.id = change.id,
                           .prune = change.prune,
                           .drain = change.drain,
                           .undrain = change.undrain,
                           .window = change.window,
                           .nodes = change.nodes,
                           .replaces = change.replaces,
                           .overwrite = change.overwrite};
  std::vector<query::Query> queries;
  if (!change.sources.empty()) {
    NP_ASSIGN_OR_RETURN(queries, query::Compile(change.sources));
  }
  if (change.prune && queries.empty()) {
    return BadInput("the sources hold no query, so pruning would remove every running one");
  }
  // Removals first, so that the additions can use their room.
  for (const std::string& name : change.remove) {
    if (name.size() > query::kMaxNameBytes) {
      return BadInput("a name has at most {} bytes", query::kMaxNameBytes);
    }
    request.changes.push_back({name});
  }
  for (query::Query& query : queries) {
    request.changes.push_back({std::string(query.name), std::move(query), change.windows});
  }
  return request;
}

Json AnswerJson(const control::Answer& answer) {
  Json verdicts = Json::array();
  for (size_t i = 0; i < answer.verdicts.size(); ++i) {
    Json& verdict = verdicts.emplace_back(nlohmann::json(answer.verdicts[i]));
    if (i < answer.explanations.size()) verdict["explanation"] = answer.explanations[i];
    if (const auto advice = answer.sampling_advice.find(answer.verdicts[i].name);
        advice != answer.sampling_advice.end())
      verdict["sampling_advice"] = advice->second;
  }
  Json json = {{"from", answer.from}, {"verdicts", std::move(verdicts)}};
  if (!answer.overwritten.empty()) json["overwritten"] = nlohmann::json(answer.overwritten);
  return json;
}

absl::StatusOr<control::Answer> ParseAnswer(const Json& json) {
  if (HoldsFloat(json)) {
    return absl::InternalError("cannot read the planner's answer: expected whole numbers");
  }
  try {
    control::Answer answer{json.at("from")};
    for (const Json& verdict : json.at("verdicts")) {
      answer.verdicts.push_back(nlohmann::json(verdict));
      if (verdict.contains("sampling_advice"))
        answer.sampling_advice[answer.verdicts.back().name] = verdict["sampling_advice"];
      if (verdict.contains("explanation")) answer.explanations.push_back(verdict["explanation"]);
    }
    nlohmann::json(json.value("overwritten", Json::array())).get_to(answer.overwritten);
    return answer;
  } catch (const Json::exception& error) {
    return absl::InternalError(fmt::format("cannot read the planner's answer: {}", error.what()));
  }
}

absl::Status ConflictOf(const control::Answer& answer) {
  if (answer.conflict.empty()) return absl::OkStatus();
  return absl::AlreadyExistsError("nothing was changed: " + answer.conflict);
}

int HttpStatusOf(const absl::Status& status) {
  const auto* found =
      std::ranges::find(kHttpStatuses, status.code(), &std::pair<StatusCode, int>::first);
  return absl::IsUnavailable(status) || found == std::end(kHttpStatuses) ? kUnavailable
                                                                         : found->second;
}

std::string FormatError(const absl::Status& status) {
  return Dump({{"error", std::string(status.message())}});
}

absl::Status ParseError(int http_status, std::string_view body) {
  const auto* found =
      std::ranges::find(kHttpStatuses, http_status, &std::pair<StatusCode, int>::second);
  const Json json = Json::parse(body, nullptr, false);
  const bool explained = json.contains("error") && json["error"].is_string();
  const bool is_known = found != std::end(kHttpStatuses);
  // A proxy answers so in place of a planner that it cannot reach.
  const bool is_no_answer =
      http_status == kRequestTimeout || (http_status >= kServerError && !(is_known && explained));
  const StatusCode code = is_known ? found->first : StatusCode::kUnknown;
  return {is_no_answer ? StatusCode::kUnavailable : code,
          explained ? json["error"].get<std::string>() : fmt::format("HTTP {}", http_status)};
}

}  // namespace needlepoint::api
