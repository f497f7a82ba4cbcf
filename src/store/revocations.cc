#include "store/revocations.h"

#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::store {
namespace {

constexpr std::string_view kRevokedPrefix = "revoked/";
constexpr int kRetriesPerPeriod = 10;  // A node that starts hears no switch until it has read them.

struct Revocation {
  std::string good_key;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Revocation, good_key)

// A record that cannot be read leaves its switch no good key.
runtime::Revocations DecodeRevocations(const std::vector<Entry>& entries) {
  runtime::Revocations revocations;
  for (const Entry& entry : entries) {
    revocations[entry.key.substr(kRevokedPrefix.size())] =
        ParseRecord<Revocation>(entry.value).value_or(Revocation{}).good_key;
  }
  return revocations;
}

}  // namespace

Operation RevokeAllBut(const std::string& switch_name, const std::string& fingerprint) {
  return Put(std::string(kRevokedPrefix) + switch_name, FormatRecord(Revocation{fingerprint}));
}

void FollowRevocations(Store& store, runtime::Environment& environment, Nanos period,
                       const std::function<void(runtime::Revocations)>& on_read) {
  store.Run({.then = {Get(PrefixRange(std::string(kRevokedPrefix)))}},
            [=, &store, &environment](const absl::StatusOr<TxnResult>& read) {
              if (read.ok()) on_read(DecodeRevocations(read->entries[0]));
              environment.After(read.ok() ? period : period / kRetriesPerPeriod,
                                [=, &store, &environment] {
                                  FollowRevocations(store, environment, period, on_read);
                                });
            });
}

}  // namespace needlepoint::store
