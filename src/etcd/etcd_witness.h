// Each member decides a transaction's conditions by its own copy. So one whose copy is damaged can
// acknowledge a write that the others have refused.
#pragma once

#include "etcd/etcd_client.h"

namespace needlepoint::etcd {

// Asks the other members whether they have what `member` says that it has written. It fails only if
// one lacks it and none has it, so a member that is silent holds nothing up for long.
void FindWitness(EtcdClient& client, size_t member, store::Entry written,
                 std::function<void(absl::Status)> done);

}  // namespace needlepoint::etcd
