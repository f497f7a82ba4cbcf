#include "etcd/etcd_witness.h"

namespace needlepoint::etcd {

void FindWitness(EtcdClient& client, size_t member, store::Entry written,
                 std::function<void(absl::Status)> done) {
  struct Round {
    store::Entry written;
    std::function<void(absl::Status)> done;
    size_t pending = 0;
    bool denied = false;
  };
  if (client.size() == 1) return done(absl::OkStatus());
  const net::HttpRequest read = PageCall({.range = {written.key}, .as_of = written.modified});
  const auto round =
      std::make_shared<Round>(Round{std::move(written), std::move(done), client.size() - 1});
  const auto take = [round, &client, member](absl::StatusOr<net::HttpResponse> response) {
    if (!round->done) return;
    const absl::StatusOr<Reply> reply = ReadReply(std::move(response));
    const absl::StatusOr<Page> page = reply.ok() ? ReadPage(*reply) : reply.status();
    if (page.ok() && !page->records.empty() &&
        page->records[0].entry.modified == round->written.modified &&
        page->records[0].entry.value == round->written.value) {
      return std::exchange(round->done, nullptr)(absl::OkStatus());
    }
    round->denied |= page.ok() || absl::IsOutOfRange(page.status());
    if (--round->pending > 0) return;
    if (!round->denied) return round->done(absl::OkStatus());
    client.Avoid(member);
    round->done(absl::UnavailableError("the store's members disagree about this write"));
  };
  for (size_t other = 0; other < client.size(); ++other) {
    if (other != member) client.member(other).Send(read, client.patience(), take);
  }
}

}  // namespace needlepoint::etcd
