#include "etcd/etcd_compactor.h"

#include <algorithm>

#include "etcd/etcd_json.h"

namespace needlepoint::etcd {
namespace {

constexpr int kRestPerWork = 2;
constexpr Nanos kRestAfterFailure = 250 * kMillisecond;
constexpr Nanos kLeastCompactionPatience = 30 * kSecond;
constexpr int kCompactionPatienceGrowth = 4;

store::Revision SafeToCompact(store::Revision wanted, store::Revision newest) {
  return std::min(wanted, newest - 1);
}

}  // namespace

net::HttpRequest CompactionRequest(store::Revision wanted, store::Revision newest) {
  return GatewayRequest(
      "/v3/kv/compaction",
      {{"revision", std::to_string(SafeToCompact(wanted, newest))}, {"physical", true}});
}

bool HasCompacted(const absl::Status& answer) {
  return answer.ok() ||
         answer.message() == "etcdserver: mvcc: required revision has been compacted";
}

EtcdCompactor::EtcdCompactor(runtime::EventLoop& loop, const EtcdEndpoints& endpoints,
                             const EtcdClient& client)
    : loop_(loop),
      client_(client),
      gateways_(Gateways(loop.io(), endpoints.members, endpoints.tls)) {}

void EtcdCompactor::Want(store::Revision revision) {
  wanted_ = std::max(wanted_, revision);
  if (!busy_) Begin();
}

// The probe spares a long wait for a member that is silent.
void EtcdCompactor::Begin() {
  busy_ = wanted_ > done_;
  if (!busy_) return;
  net::HttpClient& member = gateways_[turns_++ % gateways_.size()];
  member.Send(QuorumProbe(), client_.patience(), [this, &member](const auto& response) {
    const absl::StatusOr<nlohmann::json> answer = GatewayAnswer(response);
    if (!answer.ok() || SafeToCompact(wanted_, RevisionOf(*answer)) <= done_) {
      return Rest(kRestAfterFailure);
    }
    Compact(member, RevisionOf(*answer));
  });
}

void EtcdCompactor::Compact(net::HttpClient& member, store::Revision newest) {
  const auto answered = [this, revision = SafeToCompact(wanted_, newest),
                         began = net::SteadyNow()](const auto& response) {
    took_ = net::SteadyNow() - began;
    if (!HasCompacted(GatewayAnswer(response).status())) return Rest(kRestAfterFailure);
    done_ = revision;
    Rest(kRestPerWork * took_);
  };
  member.Send(CompactionRequest(wanted_, newest),
              std::max(kLeastCompactionPatience, kCompactionPatienceGrowth * took_), answered);
}

void EtcdCompactor::Rest(Nanos time) {
  loop_.AfterWall(time, [this] { Begin(); });
}

}  // namespace needlepoint::etcd
