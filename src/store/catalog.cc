#include "store/catalog.h"

#include "base/json_floats.h"
#include "store/record.h"

namespace needlepoint {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Topology::Switch, name, site, core_ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Topology, switches, sites)

}  // namespace needlepoint

namespace needlepoint::plan {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member::Term, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Drain, name, first, last)

void to_json(nlohmann::json& json, const Member& member) {
  json = {{"address", member.address},
          {"terms", member.terms},
          {"site_by_request", member.site_by_request}};
  if (!member.zone.empty()) json["zone"] = member.zone;
  if (member.requested_from) json["requested_from"] = *member.requested_from;
}

// Earlier releases did not say where a site came from, but the first plan's are the file's.
void from_json(const nlohmann::json& json, Member& member) {
  json.at("address").get_to(member.address);
  json.at("terms").get_to(member.terms);
  member.site_by_request = json.value("site_by_request", !member.Serves(0));
  member.zone = json.value("zone", "");
  if (json.contains("requested_from")) member.requested_from = json["requested_from"].get<Window>();
}

void to_json(nlohmann::json& json, const Members& members) {
  json = {{"topology", members.topology},
          {"switches", members.switches},
          {"streams", members.streams},
          {"level", members.level}};
}

void from_json(const nlohmann::json& json, Members& members) {
  json.at("topology").get_to(members.topology);
  json.at("switches").get_to(members.switches);
  json.at("streams").get_to(members.streams);
  members.level = json.value("level", Members().level);
}

}  // namespace needlepoint::plan

namespace needlepoint::store {

void to_json(nlohmann::json& json, const Catalog::Query& query) {
  json = {{"name", query.name},
          {"version", query.version},
          {"text", query.text},
          {"first_window", query.first_window},
          {"last_window", query.last_window}};
  if (query.period.IsLong()) json["period"] = query.period.windows;
}

void from_json(const nlohmann::json& json, Catalog::Query& query) {
  query = {json.at("name"),         json.at("version"),     json.at("text"),
           json.at("first_window"), json.at("last_window"), {std::max(json.value("period", 1), 1)}};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Catalog::Failed, version, text, why, last_window)

void to_json(nlohmann::json& json, const Catalog& catalog) {
  json = {{"queries", catalog.queries},
          {"last_versions", catalog.last_versions},
          {"drained", nlohmann::json::array()}};
  for (const plan::Drain& drain : catalog.drains) {
    if (drain == plan::Drain{drain.name}) {
      json["drained"].push_back(drain.name);
    } else {
      json["scheduled_drains"].push_back(drain);
    }
  }
  if (!catalog.failed.empty()) json["failed"] = catalog.failed;
  if (!catalog.drained_by_policy.empty()) json["drained_by_policy"] = catalog.drained_by_policy;
  if (!catalog.first_versions.empty()) json["first_versions"] = catalog.first_versions;
  if (!catalog.authors.empty()) json["authors"] = catalog.authors;
  if (catalog.members) json["members"] = *catalog.members;
}

void from_json(const nlohmann::json& json, Catalog& catalog) {
  if (HoldsFloat(json)) throw std::domain_error("the catalog holds a float");
  json.at("queries").get_to(catalog.queries);
  json.at("last_versions").get_to(catalog.last_versions);
  if (json.contains("scheduled_drains")) json.at("scheduled_drains").get_to(catalog.drains);
  for (const std::string& name : json.at("drained").get<std::vector<std::string>>()) {
    catalog.drains.push_back({name});
  }
  std::ranges::sort(catalog.drains);
  if (json.contains("failed")) json.at("failed").get_to(catalog.failed);
  catalog.drained_by_policy = json.value("drained_by_policy", std::set<std::string>());
  if (json.contains("first_versions")) json.at("first_versions").get_to(catalog.first_versions);
  if (json.contains("authors")) json.at("authors").get_to(catalog.authors);
  if (json.contains("members")) json.at("members").get_to(catalog.members.emplace());
}

std::string FormatCatalog(const Catalog& catalog) { return FormatRecord(catalog); }

absl::StatusOr<Catalog> ParseCatalog(std::string_view text) { return ParseRecord<Catalog>(text); }

}  // namespace needlepoint::store
