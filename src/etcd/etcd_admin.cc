#include "etcd/etcd_admin.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/etcd_checksums.h"
#include "etcd/etcd_compactor.h"
#include "etcd/etcd_json.h"
#include "etcd/etcd_store.h"
#include "net/credentials.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

using nlohmann::json;

constexpr int kElectionsPerAdminCall = 4;
constexpr Nanos kMaintenancePatience = 600 * kSecond;
constexpr size_t kEpochBytes = 8;
// Of the quota.
constexpr double kRoomyShare = 0.8;
constexpr double kCrowdedShare = 0.9;
constexpr double kFullShare = 0.99;           // Of etcd's own limit.
constexpr int kFullRoundsBeforeWidening = 8;  // Twice what the leader takes to shed its keys.

std::vector<net::Address> AddressesOf(const EtcdOptions& options) {
  std::vector<net::Address> addresses;
  for (const EtcdMember& member : options.members) addresses.push_back(member.address);
  return addresses;
}

// The sum of those series of a Prometheus metric that have the label.
uint64_t SumOf(const std::string& metrics, const char* metric, const char* label = "") {
  double total = 0;
  for (const absl::string_view line : absl::StrSplit(metrics, '\n')) {
    if (!absl::StartsWith(line, metric) || !absl::StrContains(line, label)) continue;
    if (double value = 0; absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value))
      total += value;
  }
  return static_cast<uint64_t>(total);
}

}  // namespace

EtcdAdmin::EtcdAdmin(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls)
    : loop_(loop),
      options_(options),
      gateways_(Gateways(loop.io(), AddressesOf(options), tls)),
      peer_port_(loop.io(), options.members[options.self].peer, tls),
      health_(loop, options, tls) {}

absl::StatusOr<json> EtcdAdmin::Call(size_t member, std::string path, const json& body,
                                     Nanos patience) {
  return Send(member, GatewayRequest(std::move(path), body), patience);
}

absl::StatusOr<json> EtcdAdmin::Send(size_t member, net::HttpRequest request, Nanos patience) {
  patience = std::max({patience, kSecond, kElectionsPerAdminCall * options_.election_timeout});
  return GatewayAnswer(loop_.Await<absl::StatusOr<net::HttpResponse>>(
      [&](auto done) { gateways_[member].Send(std::move(request), patience, done); }));
}

std::optional<uint64_t> EtcdAdmin::QuorumTerm(size_t member, Nanos patience) {
  const absl::StatusOr<json> answer = Send(member, QuorumProbe(), patience);
  if (!answer.ok()) return std::nullopt;
  healthy_ = member;
  return NumberField(Child(*answer, "header"), "raft_term");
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

std::vector<MemberHealth> EtcdAdmin::PatientHealth() {
  std::vector<MemberHealth> health = Health();
  const auto count = [&](MemberHealth kind) { return std::ranges::count(health, kind); };
  if (count(MemberHealth::kUp) > 0 || 2 * count(MemberHealth::kUnresponsive) <= std::ssize(health))
    return health;
  for (size_t member = 0; member < health.size(); ++member) {
    if (health[member] != MemberHealth::kUnresponsive) continue;
    if (!HasQuorum(member, kSlowDiskPatience)) return Health();  // That took a while.
    health[member] = MemberHealth::kUp;
  }
  return health;
}

bool EtcdAdmin::IsAt(const json& listed, size_t member) const {
  return Child(listed, "peerURLs") == json::array({options_.PeerUrl(member)});
}

absl::StatusOr<json> EtcdAdmin::Find(size_t member) {
  NP_ASSIGN_OR_RETURN(const json list, Call(healthy_, "/v3/cluster/member/list"));
  for (const json& listed : Child(list, "members")) {
    if (IsAt(listed, member)) return listed;
  }
  return json();
}

std::vector<std::string> EtcdAdmin::DamagedAt(size_t member) {
  loop_
      .Await<absl::StatusOr<std::optional<GuardState>>>(
          [&](auto done) { health_.AskGuard(member, done); })
      .IgnoreError();
  return health_.DamagedAt(member);
}

bool EtcdAdmin::Leads(size_t member, Nanos patience) {
  return IsOfLeader(
      Call(member, "/v3/maintenance/status", json::object(), patience).value_or(json()));
}

absl::Status EtcdAdmin::HandLeadership(size_t from, size_t to) {
  NP_ASSIGN_OR_RETURN(const json listed, Find(to));
  const json target = {{"targetID", Child(listed, "ID")}};
  return Call(from, "/v3/maintenance/transfer-leadership", target).status();
}

absl::StatusOr<std::string> EtcdAdmin::ValueOf(const std::string& key) {
  NP_ASSIGN_OR_RETURN(const json found, Call(options_.self, "/v3/kv/range", RangeJson({key})));
  const json& pairs = Child(found, "kvs");
  return pairs.empty() ? "" : BytesField(pairs.front(), "value");
}

bool EtcdAdmin::TellsPeersOf(uint64_t id) {
  const auto response = loop_.Await<absl::StatusOr<net::HttpResponse>>(
      [&](auto done) { peer_port_.Send({.method = "GET", .target = "/members"}, kSecond, done); });
  if (!response.ok()) return false;
  const json members = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  return std::ranges::any_of(members,
                             [&](const json& member) { return NumberField(member, "id") == id; });
}

absl::StatusOr<size_t> EtcdAdmin::CountVoters() {
  NP_ASSIGN_OR_RETURN(const json list, Call(healthy_, "/v3/cluster/member/list"));
  return std::ranges::count_if(Child(list, "members"), [](const json& listed) {
    return Child(listed, "isLearner") != true;
  });
}

absl::StatusOr<bool> EtcdAdmin::IsVoter(size_t member) {
  NP_ASSIGN_OR_RETURN(const json listed, Find(member));
  return !listed.is_null() && Child(listed, "isLearner") != true;
}

absl::Status EtcdAdmin::Remove(size_t member) {
  NP_ASSIGN_OR_RETURN(const json listed, Find(member));
  if (listed.is_null()) return absl::OkStatus();
  NP_RETURN_IF_ERROR(
      Call(healthy_, "/v3/cluster/member/remove", {{"ID", Child(listed, "ID")}}).status());
  // A log records that an entry was committed only with the next one.
  return CatchUp(healthy_);
}

absl::Status EtcdAdmin::CatchUp(size_t member, Nanos patience) {
  return Call(member, kEmptyWritePath, EmptyWrite(), patience).status();
}

absl::StatusOr<std::vector<size_t>> EtcdAdmin::Add(size_t member, bool as_learner) {
  const json urls = json::array({options_.PeerUrl(member)});
  NP_ASSIGN_OR_RETURN(const json added, Call(healthy_, "/v3/cluster/member/add",
                                             {{"peerURLs", urls}, {"isLearner", as_learner}}));
  std::vector<size_t> members;
  for (const json& listed : Child(added, "members")) {
    for (size_t index = 0; index < options_.members.size(); ++index) {
      if (IsAt(listed, index)) members.push_back(index);
    }
  }
  return members;
}

absl::Status EtcdAdmin::PromoteSelf() {
  NP_ASSIGN_OR_RETURN(const json self, Find(options_.self));
  // It has a name once it has started and applied the log as far as its own arrival.
  if (Child(self, "isLearner") != true || !self.contains("name")) {
    return absl::FailedPreconditionError("it is no learner that has started");
  }
  return Call(healthy_, "/v3/cluster/member/promote", {{"ID", Child(self, "ID")}}).status();
}

std::string NewEpoch() {
  std::string epoch = net::RandomHex(kEpochBytes);
  AppendChecksum(store::kEpochKey, epoch);
  return epoch;
}

absl::Status EtcdAdmin::BeginEpoch() { return Put(store::kEpochKey, NewEpoch()); }

absl::Status EtcdAdmin::Put(const std::string& key, const std::string& value) {
  const json put = {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}};
  return Call(options_.self, "/v3/kv/put", put).status();
}

absl::Status EtcdAdmin::ClearSpaceAlarm() {
  const auto status = [&] {
    return Call(options_.self, "/v3/maintenance/status").value_or(json());
  };
  const json before = status();
  if (Child(before, "errors").dump().find("NOSPACE") == std::string::npos) {
    const auto used = static_cast<int64_t>(NumberField(before, "dbSizeInUse"));
    if (used > 0 && used < options_.quota_bytes) {
      may_widen_ = true;
      full_rounds_ = 0;
    }
    return absl::OkStatus();
  }
  // Only defragmenting shows what is free: etcd's figure for the size in use goes stale while
  // nothing is written. It is slow, so it is done once for each revision.
  if (const store::Revision revision = RevisionOf(before); revision != defragmented_at_) {
    spdlog::error("the store is far past store_quota_bytes, and takes no write until it has room");
    NP_RETURN_IF_ERROR(Defragment(revision));
    defragmented_at_ = revision;
  }
  const auto size = static_cast<double>(NumberField(status(), "dbSize"));
  if (size == 0) return absl::OkStatus();
  if (size >= kFullShare * static_cast<double>(options_.LimitBytes())) {
    if (IsLeader()) ShedKeys();
    ++full_rounds_;
    return absl::OkStatus();
  }
  full_rounds_ = 0;
  LiftSpaceAlarm();
  if (size >= kCrowdedShare * static_cast<double>(options_.quota_bytes)) {
    Put(store::kCrowdedKey, "").IgnoreError();
  }
  return absl::OkStatus();
}

std::optional<int64_t> EtcdAdmin::WidenSlack() {
  if (!may_widen_ || full_rounds_ < kFullRoundsBeforeWidening) return std::nullopt;
  const absl::StatusOr<json> status = Call(options_.self, "/v3/maintenance/status");
  if (!status.ok()) return std::nullopt;
  const double full = static_cast<double>(NumberField(*status, "dbSize")) / kFullShare;
  options_.slack_bytes = std::max(
      options_.slack_bytes, static_cast<int64_t>(full) - options_.quota_bytes + usual_slack_bytes_);
  may_widen_ = false;
  return options_.slack_bytes;
}

// A full store takes only deletions, so no planner can lead in it, and no query can be removed.
// Each call makes one revision at most, which lets the next compaction free the deletions before
// it. So the rows for `earlier` go only if that was not enough, and a small key goes after them.
void EtcdAdmin::ShedKeys() {
  const auto remove = [&](const store::KeyRange& range) {
    const json keys = {{"key", absl::Base64Escape(range.first)},
                       {"range_end", absl::Base64Escape(range.end)}};
    const absl::StatusOr<json> answer = Call(options_.self, "/v3/kv/deleterange", keys);
    return !answer.ok() || NumberField(*answer, "deleted") > 0;
  };
  if (remove({store::kCrowdedKey})) return;
  if (remove(store::kKeptRows.From(0))) {
    return spdlog::error("the store is full, so it drops the rows that it kept for `earlier`");
  }
  remove({store::kLeaderKey});
}

// A member that lags is sent the leader's file. If etcd before 3.4.38 is defragmenting then, it may
// put its old file back over that one. The compaction goes through the log, so any copy that was
// counted before it is in place before the defragmenting begins.
absl::Status EtcdAdmin::Defragment(store::Revision newest) {
  const size_t self = options_.self;
  NP_ASSIGN_OR_RETURN(const Copies before, CountCopies());
  const auto compacted = Send(self, CompactionRequest(newest, newest), kMaintenancePatience);
  if (!HasCompacted(compacted.status())) return compacted.status();
  const auto done = Call(self, "/v3/maintenance/defragment", json::object(), kMaintenancePatience);
  const absl::StatusOr<Copies> after = CountCopies();
  if (!after.ok() || absl::IsDeadlineExceeded(done.status()) ||
      after->received + after->arriving != before.received) {
    return absl::DataLossError(
        "this member may have been sent a copy of the store while it defragmented");
  }
  return done.status();
}

absl::StatusOr<EtcdAdmin::Copies> EtcdAdmin::CountCopies() {
  NP_ASSIGN_OR_RETURN(const std::string metrics, Metrics(kMaintenancePatience));
  return Copies{SumOf(metrics, "etcd_network_snapshot_receive_success"),
                SumOf(metrics, "etcd_network_snapshot_receive_inflights")};
}

absl::StatusOr<std::string> EtcdAdmin::Metrics(Nanos patience) {
  NP_ASSIGN_OR_RETURN(
      net::HttpResponse response, loop_.Await<absl::StatusOr<net::HttpResponse>>([&](auto done) {
        gateways_[options_.self].Send({.method = "GET", .target = "/metrics"}, patience, done);
      }));
  return std::move(response.body);
}

std::optional<int64_t> EtcdAdmin::BytesInUse(size_t member) {
  const absl::StatusOr<json> status = Call(member, "/v3/maintenance/status");
  if (!status.ok()) return std::nullopt;
  return static_cast<int64_t>(NumberField(*status, "dbSizeInUse"));
}

std::optional<uint64_t> EtcdAdmin::CopyProgress() {
  const absl::StatusOr<std::string> metrics = Metrics(kSecond);
  if (!metrics.ok()) return std::nullopt;
  const auto total = [&](const char* metric) {
    return SumOf(*metrics, metric, R"(method="Snapshot")");
  };
  if (total("grpc_server_started_total") <= total("grpc_server_handled_total")) return std::nullopt;
  return total("grpc_server_msg_sent_total");
}

void EtcdAdmin::RationSpace() {
  const size_t self = options_.self;
  const json key = {{"key", absl::Base64Escape(store::kCrowdedKey)}};
  const std::optional<int64_t> bytes = BytesInUse(self);
  const absl::StatusOr<json> found = Call(self, "/v3/kv/range", key);
  if (!bytes || !found.ok()) return;
  const bool was_crowded = found->contains("kvs");
  const double share = static_cast<double>(*bytes) / static_cast<double>(options_.quota_bytes);
  if (share >= (was_crowded ? kRoomyShare : kCrowdedShare)) {
    // Each time, as only a write brings the size in use up to date.
    if (!Put(store::kCrowdedKey, "").ok() || was_crowded) return;
    spdlog::error("the store is near store_quota_bytes: results wait until a planner deletes some");
  } else if (was_crowded && Call(self, "/v3/kv/deleterange", key).ok()) {
    spdlog::info("the store takes results again");
  }
}

void EtcdAdmin::LiftSpaceAlarm() {
  const size_t self = options_.self;
  // An alarm may name a member that has since been replaced. One that is still full raises it anew.
  const json raised = Call(self, "/v3/maintenance/alarm", {{"action", "GET"}}).value_or(json());
  for (json alarm : Child(raised, "alarms")) {
    if (Child(alarm, "alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    if (Call(self, "/v3/maintenance/alarm", alarm).ok())
      spdlog::info("the store takes writes again");
  }
}

}  // namespace needlepoint::etcd
