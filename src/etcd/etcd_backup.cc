#include "etcd/etcd_backup.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <fstream>

#include "base/file.h"
#include "base/time_format.h"
#include "etcd/etcd_alone.h"
#include "etcd/etcd_audit.h"
#include "etcd/etcd_database.h"
#include "etcd/etcd_folder.h"
#include "net/socket.h"
#include "store/record.h"

namespace needlepoint::etcd {

void to_json(nlohmann::json& json, const BackupHeader& header) {
  json = {{"cluster_id", header.cluster_id},
          {"cluster_file", header.cluster_file},
          {"local", header.local},
          {"time", header.time},
          {"attached", header.attached},
          {"lineages", header.lineages},
          {"stored_windows", header.stored_windows}};
}

// Releases up to 0.6.0 wrote no `attached`.
void from_json(const nlohmann::json& json, BackupHeader& header) {
  header = {json.at("cluster_id"),
            json.at("cluster_file"),
            json.at("local"),
            json.at("time"),
            json.value("attached", false),
            json.value("lineages", std::set<uint64_t>()),
            json.value("stored_windows", std::pair<Window, Window>())};
}

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr size_t kDigestBytes = 32;
constexpr size_t kSizeBytes = 8;
constexpr size_t kMaxHeaderBytes = 8 << 20;
constexpr size_t kBlockBytes = 1 << 20;
constexpr Nanos kPortPollPeriod = 20 * kMillisecond;
constexpr Nanos kPatience = 30 * kSecond;

class Digest {
 public:
  Digest() { EVP_DigestInit_ex(state_.get(), EVP_sha256(), nullptr); }
  void Add(std::string_view bytes) { EVP_DigestUpdate(state_.get(), bytes.data(), bytes.size()); }
  std::string Finish() {
    std::string digest(kDigestBytes, '\0');
    EVP_DigestFinal_ex(state_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

// Private to this user. Keeps the first error.
class Output {
 public:
  explicit Output(const fs::path& path)
      : path_(path), file_(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)) {
    Check(file_.is_open());
  }

  const absl::Status& status() const { return status_; }

  void Write(std::string_view bytes) {
    while (status_.ok() && !bytes.empty()) {
      const ssize_t written = write(file_.number(), bytes.data(), bytes.size());
      if (Check(written > 0)) bytes.remove_prefix(written);
    }
  }

  absl::Status Sync() {
    if (status_.ok()) Check(fsync(file_.number()) == 0);
    return status_;
  }

 private:
  bool Check(bool done) {
    if (!done) status_.Update(SystemError("cannot write " + path_.string()));
    return done;
  }

  const fs::path path_;
  const Descriptor file_;
  absl::Status status_;
};

void MoveDurably(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  const Descriptor folder(open(fs::absolute(to).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  fsync(folder.number());
}

// etcd sends lines of JSON with pieces of the database, and last a piece that is their SHA-256.
absl::Status Download(runtime::EventLoop& loop, net::HttpClient member,
                      const std::function<void(std::string_view)>& take) {
  std::string unread;
  std::string held;
  Digest digest;
  const auto receive = [&](std::string_view bytes) {
    unread += bytes;
    for (size_t end = 0; (end = unread.find('\n')) != std::string::npos; unread.erase(0, end + 1)) {
      const json line = json::parse(unread.substr(0, end), nullptr, /*allow_exceptions=*/false);
      digest.Add(held);
      take(std::exchange(held, BytesField(Child(line, "result"), "blob")));
    }
  };
  net::HttpClient::Cancel cancel;
  const auto response = loop.Await<absl::StatusOr<net::HttpResponse>>([&](auto done) {
    cancel =
        member.Send({.target = "/v3/maintenance/snapshot", .body = "{}"}, kPatience, done, receive);
  });
  cancel();
  NP_RETURN_IF_ERROR(response.status());
  if (held == digest.Finish()) return absl::OkStatus();
  return absl::AbortedError(member.address().ToString() + " broke off its copy of the store");
}

std::string ReadFirstLine(std::istream& in) {
  std::string line(kMaxHeaderBytes, '\0');
  in.getline(line.data(), kMaxHeaderBytes);
  return line.substr(0, line.find('\0'));
}

// Even a damaged backup is one.
absl::Status CheckReplaceable(const fs::path& file) {
  if (!fs::exists(file)) return absl::OkStatus();
  if (fs::is_regular_file(file)) {
    std::ifstream in(file, std::ios::binary);
    if (fs::is_empty(file) || store::ParseRecord<BackupHeader>(ReadFirstLine(in)).ok()) {
      return absl::OkStatus();
    }
  }
  return BadInput("{} cannot be replaced by a backup, as it is not one: name another file",
                  file.string());
}

std::string EncodeSize(uint64_t size) {
  boost::endian::native_to_little_inplace(size);
  return {reinterpret_cast<const char*>(&size), kSizeBytes};
}

uint64_t ReadSize(std::istream& in) {
  uint64_t size = 0;
  in.read(reinterpret_cast<char*>(&size), kSizeBytes);
  return boost::endian::little_to_native(size);
}

// At so many bytes before the size of all attachments.
std::ifstream OpenNearEnd(const fs::path& file, uint64_t bytes) {
  std::ifstream in(file, std::ios::binary);
  in.seekg(-static_cast<std::streamoff>(bytes + kSizeBytes + kDigestBytes), std::ios::end);
  return in;
}

// Passes the database to `take`.
absl::StatusOr<BackupHeader> ReadBackup(const fs::path& file,
                                        const std::function<void(std::string_view)>& take) {
  std::ifstream in(file, std::ios::binary);
  if (!in || !fs::is_regular_file(file)) return BadInput("cannot read {}", file.string());
  const std::string line = ReadFirstLine(in);
  absl::StatusOr<BackupHeader> header = store::ParseRecord<BackupHeader>(line);
  if (absl::IsFailedPrecondition(header.status())) {
    return BadInput("{} is from a later release", file.string());
  }
  if (!header.ok()) return BadInput("{} is not from `needlepoint backup`", file.string());
  Digest digest;
  digest.Add(line + '\n');
  std::string block(kBlockBytes, '\0');
  const auto read = [&](uint64_t bytes) {
    in.read(block.data(), static_cast<std::streamsize>(bytes));
    return std::string_view(block.data(), in.gcount());
  };
  const uint64_t after_database =
      kDigestBytes + (header->attached ? AttachedBytes(file) + kSizeBytes : 0);
  for (uint64_t left = fs::file_size(file) - line.size() - 1; in && left > kDigestBytes;) {
    const std::string_view bytes = read(std::min<uint64_t>(left - kDigestBytes, kBlockBytes));
    digest.Add(bytes);
    if (left > after_database) take(bytes.substr(0, left - after_database));
    left -= bytes.size();
  }
  if (read(kDigestBytes) != digest.Finish()) {
    return BadInput("{} is damaged or cut short", file.string());
  }
  return header;
}

// A restore must also mend a disk that cannot be read.
LogEnd EndOfLog(const EtcdOptions& options) {
  try {
    return ReadLog(options.DataFolder()).end;
  } catch (const fs::filesystem_error&) {
    return {};
  }
}

absl::Status ReplaceData(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls,
                         const fs::path& file) {
  const Nanos began = net::WallNow();
  const Nanos since_boot = SinceBoot();
  const LogEnd old = EndOfLog(options);
  EtcdOptions staged = options;
  staged.folder = options.folder / "restoring";
  fs::remove_all(staged.folder);
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(staged.folder, ignored);
  };
  const fs::path database = staged.Database();
  NP_RETURN_IF_ERROR(MakeFolder(database.parent_path()));
  for (fs::path inner = database.parent_path(); inner != staged.folder;
       inner = inner.parent_path()) {
    fs::permissions(inner, fs::perms::owner_all);
  }
  Output out(database);
  NP_ASSIGN_OR_RETURN(const BackupHeader header,
                      ReadBackup(file, [&](std::string_view bytes) { out.Write(bytes); }));
  NP_RETURN_IF_ERROR(out.Sync());
  NP_RETURN_IF_ERROR(ForgetLogPosition(database));
  LoneEtcd alone(loop, staged, tls);
  NP_RETURN_IF_ERROR(alone.Found(FormatInstant(began / kSecond * kSecond) + ' ' + header.time));
  NP_RETURN_IF_ERROR(alone.Supersede(SupersedingTerm(net::WallNow(), old.term, options.self)));
  NP_RETURN_IF_ERROR(MarkRestored(staged, began, since_boot));
  // An earlier restore that never served must not displace the data that it replaced.
  if (IsAsRestored(options, old)) fs::remove_all(options.DataFolder());
  SetDataAside(options);
  MoveDurably(staged.DataFolder(), options.DataFolder());
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<uint64_t> SaveBackup(runtime::EventLoop& loop, const EtcdOptions& options,
                                    const net::Tls& tls, const BackupHeader& header,
                                    const fs::path& file, const Attach& attach) {
  NP_RETURN_IF_ERROR(CheckReplaceable(file));
  const fs::path partial = fmt::format("{}.{}.partial", file.string(), getpid());
  const absl::Cleanup tidy = [&] { unlink(partial.c_str()); };
  EtcdAdmin admin(loop, options, tls);
  absl::Status failure =
      absl::UnavailableError("the store has no quorum: see `needlepoint status`");
  for (size_t member = 0; member < options.members.size(); ++member) {
    if (!admin.HasQuorum(member, kSlowDiskPatience) || !admin.CatchUp(member, kPatience).ok())
      continue;
    Audit audit(loop, options, tls, member);
    audit.WaitForPages(kSlowDiskPatience);
    failure = audit.Continue(kNever);
    if (audit.CanBeRepaired()) {
      failure = absl::UnavailableError("the store is being repaired: see `needlepoint status`");
    }
    if (!failure.ok()) continue;
    unlink(partial.c_str());
    Output out(partial);
    if (!out.status().ok()) return BadInput("{}", std::string(out.status().message()));
    Digest digest;
    const auto take = [&](std::string_view bytes) {
      digest.Add(bytes);
      out.Write(bytes);
    };
    take(store::FormatRecord(header) + '\n');
    failure = Download(loop, {loop.io(), options.members[member].address, tls}, take);
    if (!failure.ok()) continue;
    if (header.attached) {
      uint64_t attached = 0;
      NP_RETURN_IF_ERROR(attach([&](std::string_view bytes) {
        take(EncodeSize(bytes.size()));
        take(bytes);
        attached += kSizeBytes + bytes.size();
        return out.status();
      }));
      take(EncodeSize(attached));
    }
    out.Write(digest.Finish());
    NP_RETURN_IF_ERROR(out.Sync());
    MoveDurably(partial, file);
    return fs::file_size(file);
  }
  return failure;
}

absl::StatusOr<BackupHeader> CheckBackup(const fs::path& file) {
  return ReadBackup(file, [](std::string_view) {});
}

uint64_t AttachedBytes(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!store::ParseRecord<BackupHeader>(ReadFirstLine(in)).value_or(BackupHeader{}).attached)
    return 0;
  in = OpenNearEnd(file, 0);
  return ReadSize(in);
}

absl::Status ReadAttachments(const fs::path& file, const TakeAttachment& take) {
  uint64_t left = AttachedBytes(file);
  for (std::ifstream in = OpenNearEnd(file, left); left > 0;) {
    std::string bytes(std::min(ReadSize(in), left), '\0');
    if (!in.read(bytes.data(), std::ssize(bytes)) || kSizeBytes + bytes.size() > left) {
      return BadInput("{} is damaged or cut short", file.string());
    }
    left -= kSizeBytes + bytes.size();
    NP_RETURN_IF_ERROR(take(bytes));
  }
  return absl::OkStatus();
}

absl::Status RestoreBackup(runtime::EventLoop& loop, const EtcdOptions& options,
                           const net::Tls& tls, const fs::path& file) {
  NP_RETURN_IF_ERROR(CheckEtcdFolder(options.folder, options.cluster_id));
  // While this port is held, the member's guard cannot run.
  const auto port = net::Listener::Open(loop.io(), options.members[options.self].guard, tls,
                                        [](const auto& /*socket*/) {});
  if (!port.ok() || LockHolder(EtcdLock(options.folder))) {
    return absl::FailedPreconditionError(
        fmt::format("etcd {} is running: stop every member before a restore", options.self));
  }
  // A member that was just killed gives up its lock before its ports.
  const auto has_peer_port = [&] {
    return net::Listener::Open(loop.io(), options.members[options.self].peer, tls,
                               [](const auto& /*socket*/) {})
        .ok();
  };
  for (const Nanos end = net::SteadyNow() + kPatience; !has_peer_port() && net::SteadyNow() < end;)
    NP_RETURN_IF_ERROR(loop.Sleep(kPortPollPeriod));
  absl::Status restored = ClaimEtcdFolder(options);
  if (restored.ok()) restored = ReplaceData(loop, options, tls, file);
  restored.Update(ReturnToOwner(options.folder));
  return restored;
}

}  // namespace needlepoint::etcd
