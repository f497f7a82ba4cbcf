#include "control/change_log.h"

#include <ranges>

#include "base/time_format.h"
#include "control/packed_record.h"
#include "store/change_key.h"
#include "store/keys.h"

namespace needlepoint::control {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeLog, first, end)

namespace {

constexpr std::string_view kLastPart = "last";
constexpr size_t kLogPartBytes = 256'000;  // Unpacked. One ends with the entry that passes this.
constexpr int64_t kLogKeyBytes = 200;      // What etcd takes for a key, beside its value.
constexpr int64_t kLogPageBytes = 256'000;

struct LogPart {
  std::vector<LoggedChange> changes;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPart, changes)

std::string KeysAt(int64_t offset) { return fmt::format("changes/{}/", store::Padded(offset)); }

// Empty if no query has the name by that window.
std::string NewestText(const Snapshot& base, const std::string& name, Window from) {
  if (const auto* failed = base.catalog.FailedForGood(name)) return failed->text;
  const allocate::AllocatedQuery* query = FindQuery(*base.plan, name);
  return query != nullptr && query->last_window >= from ? query->text : "";
}

void LogRequest(const Snapshot& base, const std::vector<plan::Drain>& drains,
                const Request& request, const Answer& answer, const LoggedChange& common,
                std::vector<LoggedChange>& log) {
  using Kind = allocate::Verdict::Kind;
  const auto add = [&](const char* subject, const std::string& name, const char* action,
                       Window window) -> LoggedChange& {
    LoggedChange& one = log.emplace_back(common);
    std::tie(one.subject, one.name, one.action, one.window) =
        std::tie(subject, name, action, window);
    return one;
  };
  for (size_t i = 0; i < answer.verdicts.size(); ++i) {
    const allocate::Verdict& verdict = answer.verdicts[i];
    const bool adds = verdict.kind == Kind::kAdmitted || verdict.kind == Kind::kCoarse;
    if (!adds && verdict.kind != Kind::kRemoved) continue;
    const char* subject = request.nodes.empty()                                 ? "query"
                          : request.nodes.at(i).role == protocol::Role::kSwitch ? "switch"
                                                                                : "stream node";
    LoggedChange& one =
        add(subject, verdict.name, adds ? "added" : "removed", verdict.first_window);
    if (!request.nodes.empty()) {
      const NodeChange& node = request.nodes[i];
      if (node.role == protocol::Role::kSwitch && !node.replaces.empty())
        add(subject, node.replaces, "removed", verdict.first_window);
      continue;
    }
    one.version = verdict.version;
    one.earlier_text = NewestText(base, verdict.name, answer.from);
    if (!adds) continue;
    if (const auto& query = request.changes.at(i).query) one.text = query->text;
    if (!one.earlier_text.empty()) one.action = "replaced";
  }
  // A switch may have been so already, and the policy for silent ones does not get all that it
  // asks.
  for (const bool drained : {true, false}) {
    for (const std::string& name : drained ? request.drain : request.undrain) {
      const auto turns = [&](Window window) {
        return plan::IsDrained(drains, name, window) == drained &&
               plan::IsDrained(base.plan->drains, name, window) != drained;
      };
      if (turns(answer.from) || turns(kNever))
        add("switch", name, drained ? "drained" : "undrained", answer.from);
    }
  }
}

absl::StatusOr<ChangeLogPage> UnpackPage(const std::vector<store::Entry>& parts,
                                         std::optional<int64_t> next) {
  ChangeLogPage page{.next = next};
  std::string committed;  // What the keys of the commit at hand begin with.
  for (const store::Entry& entry : std::views::reverse(parts)) {
    const std::string commit = entry.key.substr(0, entry.key.rfind('/'));
    if (entry.key.ends_with(kLastPart)) committed = commit;
    if (commit != committed) continue;
    NP_ASSIGN_OR_RETURN(LogPart part, UnpackRecord<LogPart>(entry.value));
    std::ranges::move(std::views::reverse(part.changes), std::back_inserter(page.changes));
  }
  return page;
}

}  // namespace

std::string LoggedTime(Nanos now) { return FormatInstant(now / kSecond * kSecond); }

std::vector<LoggedChange> ChangesOf(const Snapshot& base, const std::vector<Request>& requests,
                                    const Revision& revision, Nanos now) {
  std::vector<LoggedChange> log;
  for (size_t i = 0; revision.plan && i < revision.answers.size(); ++i) {
    if (!revision.answers[i].conflict.empty()) continue;
    const LoggedChange common{LoggedTime(now), requests[i].by.name, requests[i].id};
    LogRequest(base, revision.plan->drains, requests[i], revision.answers[i], common, log);
  }
  return log;
}

store::Operation ChangeLog::Read() { return store::Get({store::kChangeKey}); }

absl::StatusOr<ChangeLog> ChangeLog::Decode(const std::vector<store::Entry>& found) {
  if (found.empty()) return ChangeLog{};
  NP_ASSIGN_OR_RETURN(ChangeLog log, store::ParseRecord<ChangeLog>(found[0].value));
  log.modified = found[0].modified;
  return log;
}

void ChangeLog::Append(const std::vector<LoggedChange>& changes, uint64_t id, int64_t max_bytes,
                       store::Publication& to) const {
  if (changes.empty()) return;
  const std::string prefix = fmt::format("{}{:016x}/", KeysAt(end), id);
  ChangeLog next = *this;
  for (size_t done = 0; done < changes.size();) {
    LogPart part;
    for (size_t bytes = 0; done < changes.size() && bytes < kLogPartBytes; ++done) {
      const LoggedChange& one = part.changes.emplace_back(changes[done]);
      bytes += sizeof one + one.text.size() + one.earlier_text.size();
    }
    std::string value = PackRecord(part);
    next.end += std::ssize(value) + kLogKeyBytes;
    if (done < changes.size()) {
      to.body.push_back({.then = {store::Put(prefix + store::Padded(static_cast<int64_t>(done)),
                                             std::move(value))}});
    } else {
      to.commit.then.push_back(store::Put(prefix + std::string(kLastPart), std::move(value)));
    }
  }
  next.first = std::clamp(next.end - max_bytes, first, end);
  if (next.first > first) to.commit.then.push_back(store::Delete({KeysAt(0), KeysAt(next.first)}));
  to.commit.then.push_back(store::Put(store::kChangeKey, store::FormatRecord(next)));
  to.commit.conditions.push_back({.range = {store::kChangeKey}, .revision = modified});
}

void ReadChangeLog(const Context& context, int64_t before, Callback<ChangeLogPage> done) {
  const auto read_page = [&context, before, done](const absl::StatusOr<store::TxnResult>& read) {
    const auto log = read.ok() ? ChangeLog::Decode(read->entries[0]) : read.status();
    if (!log.ok()) return done(log.status());
    const int64_t end = std::min(before, log->end);
    const int64_t first = end - kLogPageBytes;
    const auto next = first > log->first ? std::optional(first) : std::nullopt;
    context.store.Run({.then = {store::Get({KeysAt(first), KeysAt(end)})}, .for_client = true},
                      [&context, done, next](absl::StatusOr<store::TxnResult> parts) {
                        if (!parts.ok()) return done(parts.status());
                        context.Compute(
                            std::bind_front(UnpackPage, std::move(parts->entries[0]), next), done);
                      });
  };
  context.store.Run({.then = {ChangeLog::Read()}, .for_client = true}, read_page);
}

}  // namespace needlepoint::control
