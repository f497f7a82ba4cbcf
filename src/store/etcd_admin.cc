#include "store/etcd_admin.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/credentials.h"
#include "store/etcd_store.h"

namespace needlepoint::store {
namespace {

using nlohmann::json;

constexpr int kElectionsOfPatience = 4;
constexpr Nanos kMaintenancePatience = 600 * kSecond;
constexpr size_t kEpochBytes = 8;
constexpr double kRoomyShare = 0.9;  // Of the quota.

EtcdEndpoints EndpointsOf(const EtcdOptions& options, const net::Tls& tls) {
  EtcdEndpoints endpoints{.tls = tls};
  for (const EtcdMember& member : options.members) endpoints.members.push_back(member.address);
  return endpoints;
}

}  // namespace

EtcdAdmin::EtcdAdmin(net::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls)
    : loop_(loop),
      options_(options),
      client_(loop, EndpointsOf(options, tls)),
      health_(loop, options, tls) {}

absl::StatusOr<json> EtcdAdmin::Call(size_t member, std::string path, const json& body,
                                     Nanos patience) {
  return Send(member, GatewayRequest(std::move(path), body), patience);
}

absl::StatusOr<json> EtcdAdmin::Send(size_t member, net::HttpRequest request, Nanos patience) {
  patience = std::max({patience, kSecond, kElectionsOfPatience * options_.election_timeout});
  return GatewayAnswer(loop_.Await<absl::StatusOr<net::HttpResponse>>(
      [&](auto done) { client_.member(member).Send(std::move(request), patience, done); }));
}

bool EtcdAdmin::HasQuorum(size_t member) {
  if (!Send(member, QuorumProbe()).ok()) return false;
  healthy_ = member;
  return true;
}

GuardStates EtcdAdmin::AskGuards() {
  return loop_.Await<absl::StatusOr<GuardStates>>([&](auto done) { health_.AskGuards(done); })
      .value_or(GuardStates(options_.members.size()));
}

std::vector<MemberHealth> EtcdAdmin::Health() {
  return loop_
      .Await<absl::StatusOr<std::vector<MemberHealth>>>([&](auto done) { health_.Check(done); })
      .value_or(std::vector(options_.members.size(), MemberHealth::kDown));
}

bool EtcdAdmin::IsAt(const json& listed, size_t member) const {
  return Child(listed, "peerURLs") == json::array({options_.Url(options_.members[member].peer)});
}

absl::StatusOr<json> EtcdAdmin::FindSelf() {
  NP_ASSIGN_OR_RETURN(const json list, Call(healthy_, "/v3/cluster/member/list"));
  for (const json& listed : Child(list, "members")) {
    if (IsAt(listed, options_.self)) return listed;
  }
  return json();
}

absl::Status EtcdAdmin::RemoveSelf() {
  NP_ASSIGN_OR_RETURN(const json self, FindSelf());
  if (self.is_null()) return absl::OkStatus();
  return Call(healthy_, "/v3/cluster/member/remove", {{"ID", Child(self, "ID")}}).status();
}

absl::StatusOr<std::vector<size_t>> EtcdAdmin::AddSelfAsLearner() {
  const json urls = json::array({options_.Url(options_.members[options_.self].peer)});
  NP_ASSIGN_OR_RETURN(const json added, Call(healthy_, "/v3/cluster/member/add",
                                             {{"peerURLs", urls}, {"isLearner", true}}));
  std::vector<size_t> members;
  for (const json& listed : Child(added, "members")) {
    for (size_t member = 0; member < options_.members.size(); ++member) {
      if (IsAt(listed, member)) members.push_back(member);
    }
  }
  return members;
}

bool EtcdAdmin::IsLeaderless() {
  const absl::StatusOr<json> status = Call(options_.self, "/v3/maintenance/status");
  // Every request demands a leader, so a member without one refuses at once.
  return absl::StrContains(status.status().message(), "no leader");
}

bool EtcdAdmin::PromoteSelf() {
  const absl::StatusOr<json> self = FindSelf();
  // It has a name once it has started and applied the log as far as its own arrival.
  return self.ok() && Child(*self, "isLearner") == true && self->contains("name") &&
         Call(healthy_, "/v3/cluster/member/promote", {{"ID", Child(*self, "ID")}}).ok();
}

absl::Status EtcdAdmin::BeginEpoch() {
  const json put = {{"key", absl::Base64Escape(kEpochKey)},
                    {"value", absl::Base64Escape(net::RandomHex(kEpochBytes))}};
  return Call(options_.self, "/v3/kv/put", put).status();
}

void EtcdAdmin::ClearSpaceAlarm() {
  const size_t self = options_.self;
  const auto status = [&] { return Call(self, "/v3/maintenance/status").value_or(json()); };
  const json before = status();
  if (Child(before, "errors").dump().find("NOSPACE") == std::string::npos) return;
  // Only defragmenting shows what is free: etcd's figure for the size in use goes stale while
  // nothing is written. It is slow, so it is done once for each revision.
  const uint64_t revision = NumberField(Child(before, "header"), "revision");
  if (revision != defragmented_at_) {
    const json compaction = {{"revision", std::to_string(revision)}, {"physical", true}};
    Call(self, "/v3/kv/compaction", compaction, kMaintenancePatience).IgnoreError();
    if (!Call(self, "/v3/maintenance/defragment", json::object(), kMaintenancePatience).ok())
      return;
    defragmented_at_ = revision;
  }
  const auto size = static_cast<double>(NumberField(status(), "dbSize"));
  if (size == 0 || size >= kRoomyShare * static_cast<double>(options_.quota_bytes)) return;
  // An alarm may name a member that has since been replaced. One that is still full raises it anew.
  const json raised = Call(self, "/v3/maintenance/alarm", {{"action", "GET"}}).value_or(json());
  for (json alarm : Child(raised, "alarms")) {
    if (Child(alarm, "alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    if (Call(self, "/v3/maintenance/alarm", alarm).ok()) spdlog::info("the store has room again");
  }
}

}  // namespace needlepoint::store
