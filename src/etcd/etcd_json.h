// The store's types, as etcd's JSON gateway writes them.
#pragma once

#include "etcd/etcd_client.h"
#include "store/store.h"

namespace needlepoint::etcd {

nlohmann::json RangeJson(const store::KeyRange& range);
nlohmann::json TxnJson(const store::Txn& txn);

store::Revision RevisionOf(const nlohmann::json& response);  // From its header.
store::Revision ModifiedAt(const nlohmann::json& pair);
store::Entry ToEntry(const nlohmann::json& pair);
store::TxnResult ToResult(const EtcdClient::Answer& answer);

}  // namespace needlepoint::etcd
