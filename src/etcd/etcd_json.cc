#include "etcd/etcd_json.h"

#include <absl/strings/escaping.h>

namespace needlepoint::etcd {
namespace {

using nlohmann::json;

json ToJson(const store::Condition& condition) {
  json compare = RangeJson(condition.range);
  if (condition.kind == store::Condition::Kind::kModifiedBefore)
    compare["result"] = "LESS";  // Or EQUAL.
  if (condition.kind == store::Condition::Kind::kValueEquals) {
    compare.update({{"target", "VALUE"}, {"value", absl::Base64Escape(condition.value)}});
  } else {
    compare.update({{"target", "MOD"}, {"mod_revision", std::to_string(condition.revision)}});
  }
  return compare;
}

json ToJson(const store::Operation& operation) {
  if (operation.kind == store::Operation::Kind::kPut) {
    return {{"request_put",
             {{"key", absl::Base64Escape(operation.range.first)},
              {"value", absl::Base64Escape(operation.value)}}}};
  }
  json range = RangeJson(operation.range);
  if (operation.kind == store::Operation::Kind::kDelete) return {{"request_delete_range", range}};
  if (operation.limit != 0) range["limit"] = std::to_string(operation.limit);
  if (operation.as_of > 0) range["revision"] = std::to_string(operation.as_of);
  if (operation.keys_only) range["keys_only"] = true;
  // Any explicit order makes etcd read the whole range before it applies the limit.
  if (operation.descending) range["sort_order"] = "DESCEND";
  if (operation.modified_after > 0) {
    range["min_mod_revision"] = std::to_string(operation.modified_after + 1);
  }
  return {{"request_range", range}};
}

template <typename T>
json ToJson(const std::vector<T>& list) {
  json array = json::array();
  for (const T& element : list) array.push_back(ToJson(element));
  return array;
}

}  // namespace

// Fields at their defaults are left out, as parsing requests is a quarter of etcd's work.
json RangeJson(const store::KeyRange& range) {
  json fields = {{"key", absl::Base64Escape(range.first)}};
  if (!range.end.empty()) fields["range_end"] = absl::Base64Escape(range.end);
  return fields;
}

json TxnJson(const store::Txn& txn) {
  return {{"compare", ToJson(txn.conditions)},
          {"success", ToJson(txn.then)},
          {"failure", ToJson(txn.otherwise)}};
}

store::Revision RevisionOf(const json& response) {
  return static_cast<store::Revision>(NumberField(Child(response, "header"), "revision"));
}

store::Revision ModifiedAt(const json& pair) {
  return static_cast<store::Revision>(NumberField(pair, "mod_revision"));
}

store::Entry ToEntry(const json& pair) {
  return {BytesField(pair, "key"), BytesField(pair, "value"), ModifiedAt(pair)};
}

store::TxnResult ToResult(const EtcdClient::Answer& answer) {
  store::TxnResult result{.succeeded = Child(answer.body, "succeeded") == true,
                          .revision = RevisionOf(answer.body),
                          .repeated = answer.repeated};
  for (const json& response : Child(answer.body, "responses")) {
    std::vector<store::Entry>& entries = result.entries.emplace_back();
    for (const json& pair : Child(Child(response, "response_range"), "kvs")) {
      entries.push_back(ToEntry(pair));
    }
  }
  return result;
}

}  // namespace needlepoint::etcd
