#include "etcd/etcd_audit.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "etcd/etcd_database.h"

namespace needlepoint::etcd {
namespace {

constexpr int kElectionsPerPage = 4;
constexpr int kPatiencesOfSilence = 10;
constexpr int kTriesPerPage = 4;
constexpr size_t kMostKeyBytes = 200;
constexpr char kAllRecords[] = "(latest revision)";

}  // namespace

Audit::Audit(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls,
             size_t member)
    : loop_(loop),
      member_(member),
      patience_(std::max(2 * kSecond, kElectionsPerPage * options.election_timeout)),
      silent_until_(options.members.size()) {
  for (const EtcdMember& one : options.members) {
    if (clients_.size() != member) witnesses_.push_back(clients_.size());
    clients_.emplace_back(loop.io(), one.address, tls, std::nullopt, net::HttpVersion::k2);
  }
}

bool Audit::Found(Damage::Kind kind) const {
  return std::ranges::count(damage_, kind, &Damage::kind) > 0;
}

absl::Status Audit::Continue(Nanos time) {
  const Nanos began = net::SteadyNow();
  for (int failures = 0; !done_;) {
    if (absl::Status checked = CheckPage(); !checked.ok()) {
      pager_.Shrink();
      // A revision was compacted away meanwhile, or a witness has not reached it.
      if (!absl::IsOutOfRange(checked) || ++failures == kTriesPerPage) return checked;
      continue;
    }
    failures = 0;
    if (net::SteadyNow() - began >= time) break;
  }
  return absl::OkStatus();
}

absl::Status Audit::CheckPage() {
  store::Operation read = pager_.Read();
  read.as_of = std::exchange(as_of_, 0);
  NP_ASSIGN_OR_RETURN(const Page page, Read(member_, read));
  bytes_.of_member += page.Bytes();
  if (read.as_of == 0) read.as_of = page.revision;
  read.keys_only = VouchesForItsValues(page);
  NP_ASSIGN_OR_RETURN(std::vector<Page> others, AskWitnesses(read, 1));
  if (others.empty() || !IsConfirmedBy(page, others.front())) {
    read.keys_only = false;
    NP_ASSIGN_OR_RETURN(others, AskWitnesses(read, witnesses_.size()));
    const auto on_disk = [this](std::string_view stored) {
      return disk_ && HoldsRecord(*disk_, stored);
    };
    for (Damage& one : FindDamage(page, others, on_disk)) {
      one.key = absl::CHexEscape(one.key).substr(0, kMostKeyBytes);
      if (damage_.size() < kMostDamage) damage_.push_back(std::move(one));
    }
  }
  done_ = !pager_.Advance(page) || damage_.size() >= kMostDamage;
  if (done_ && diverged_witnesses_ == 1 && others.empty() && damage_.empty())
    damage_.push_back({kAllRecords, Damage::Kind::kDisputed});
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Page>> Audit::AskWitnesses(const store::Operation& read, size_t wanted) {
  std::vector<Page> pages;
  for (const size_t witness : witnesses_) {
    if (pages.size() == wanted || net::SteadyNow() < silent_until_[witness]) continue;
    absl::StatusOr<Page> page = Read(witness, read);
    if (absl::IsOutOfRange(page.status())) {
      NP_RETURN_IF_ERROR(CompareRevisions(witness));
      return page.status();
    }
    if (!page.ok()) {
      silent_until_[witness] = net::SteadyNow() + kPatiencesOfSilence * patience_;
      continue;
    }
    bytes_.of_witnesses += page->Bytes();
    pages.push_back(*std::move(page));
  }
  return pages;
}

// A copy on which a condition has gone the other way counts its revisions differently, and soon has
// none in common with the others. Only a write's revision is never old.
absl::Status Audit::CompareRevisions(size_t witness) {
  NP_ASSIGN_OR_RETURN(const Reply before, Call(witness, EmptyWriteCall()));
  NP_ASSIGN_OR_RETURN(const Reply own, Call(member_, EmptyWriteCall()));
  NP_ASSIGN_OR_RETURN(const Reply after, Call(witness, EmptyWriteCall()));
  const store::Revision revision = own.header.revision;
  if (before.header.revision <= revision && revision <= after.header.revision) {
    as_of_ = before.header.revision;
    return absl::OkStatus();
  }
  Distrust(witness);
  if (++diverged_witnesses_ > 1) damage_.push_back({kAllRecords, Damage::Kind::kRepairable});
  return absl::OkStatus();
}

absl::StatusOr<Page> Audit::Read(size_t member, const store::Operation& read) {
  NP_ASSIGN_OR_RETURN(const Reply reply, Call(member, PageCall(read)));
  return ReadPage(reply);
}

absl::StatusOr<Reply> Audit::Call(size_t member, net::HttpRequest request) {
  return ReadReply(loop_.Await<absl::StatusOr<net::HttpResponse>>(
      [&](auto done) { clients_[member].Send(std::move(request), patience_, done); }));
}

std::string Describe(const Damage& damage) {
  constexpr std::array kFindings = {"is damaged, and another member has it sound",
                                    "is damaged, and no member that answers has it sound",
                                    "differs from the only other copy"};
  return fmt::format("the record {} {}", damage.key, kFindings[static_cast<size_t>(damage.kind)]);
}

}  // namespace needlepoint::etcd
