#include "store/revocations.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Revocation, good_key, serial)

namespace {

constexpr std::string_view kRevokedPrefix = "revoked/";
constexpr Nanos kRevocationPeriod = kSecond;
// A node that starts hears no switch until it has read them.
constexpr Nanos kRevocationRetry = 100 * kMillisecond;
constexpr size_t kMaxRevocationFileBytes = 16 << 20;

struct RevocationFile {
  std::map<std::string, Revocation> switches;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationFile, switches)

std::string RevocationKey(const std::string& switch_name) {
  return std::string(kRevokedPrefix) + switch_name;
}

// A record that cannot be read leaves its switch no good key, until a node puts back its copy.
Revocation DecodeRevocation(const Entry& entry) {
  return ParseRecord<Revocation>(entry.value).value_or(Revocation{});
}

}  // namespace

void RevokeAllBut(Store& store, const std::string& switch_name, const std::string& fingerprint,
                  Nanos now, std::function<void(absl::StatusOr<Txn>)> done) {
  const std::string key = RevocationKey(switch_name);
  store.Run({.then = {Get({key})}},
            [=, done = std::move(done)](const absl::StatusOr<TxnResult>& read) {
              if (!read.ok()) return done(read.status());
              const std::vector<Entry>& earlier = read->entries[0];
              const int64_t last = earlier.empty() ? 0 : DecodeRevocation(earlier[0]).serial;
              const Revocation revocation{fingerprint, std::max<int64_t>(last + 1, now)};
              done(Txn{.then = {Put(key, FormatRecord(revocation))}});
            });
}

RevocationFollower::RevocationFollower(Store& store, runtime::Environment& environment,
                                       std::filesystem::path file,
                                       std::function<void(runtime::Revocations)> on_read)
    : store_(store),
      environment_(environment),
      file_(std::move(file)),
      on_read_(std::move(on_read)),
      known_(ParseRecord<RevocationFile>(ReadFile(file_, kMaxRevocationFileBytes).value_or(""))
                 .value_or(RevocationFile{})
                 .switches) {
  Read();
}

void RevocationFollower::Read() {
  store_.Run({.then = {Get(PrefixRange(std::string(kRevokedPrefix)))}},
             [this](const absl::StatusOr<TxnResult>& read) {
               if (read.ok()) Merge(read->entries[0]);
               environment_.After(read.ok() ? kRevocationPeriod : kRevocationRetry,
                                  [this] { Read(); });
             });
}

void RevocationFollower::Merge(const std::vector<Entry>& entries) {
  std::map<std::string, const Entry*> stored;
  bool learned = false;
  for (const Entry& entry : entries) {
    const std::string name = entry.key.substr(kRevokedPrefix.size());
    stored[name] = &entry;
    const Revocation revocation = DecodeRevocation(entry);
    Revocation& known = known_[name];
    if (revocation.serial <= known.serial) continue;
    known = revocation;
    learned = true;
  }
  runtime::Revocations revocations;
  for (const auto& [name, known] : known_) {
    revocations[name] = known.good_key;
    const Entry* entry = stored[name];
    if (entry != nullptr && DecodeRevocation(*entry).serial == known.serial) continue;
    const std::string key = RevocationKey(name);
    store_.Run({{UnchangedSince({key}, entry != nullptr ? entry->modified : 0)},
                {Put(key, FormatRecord(known))}},
               [](const auto& /*result*/) {});  // The next read shows a failure.
  }
  on_read_(std::move(revocations));
  if (!learned) return;
  absl::Status saved = MakeFolder(file_.parent_path());
  if (saved.ok()) saved = ReplaceFile(file_, FormatRecord(RevocationFile{known_}));
  if (!saved.ok()) {
    spdlog::warn("a restore could undo a revocation: {}", std::string(saved.message()));
  }
}

}  // namespace needlepoint::store
