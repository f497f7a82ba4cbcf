#include "stream/keeper.h"

#include <algorithm>

#include "base/compress.h"
#include "base/wire.h"
#include "store/keys.h"

namespace needlepoint::stream {
namespace {

constexpr char kKeptFormatVersion = 3;
// A node's share holds the rows of so many windows, so it can read some beside its other work.
constexpr int64_t kKeptWindowsPerShare = 8;
// A node that has had no result of a query for so many of its windows is no longer its owner.
constexpr int64_t kIdleWindows = 20;

struct KeptRecord {
  int64_t version = 0;
  Window window = 0;
  fetch::KeptWindow kept;
};

std::string EncodeKept(const KeptRecord& record) {
  const std::string bytes = wire::Encode(record);
  return kKeptFormatVersion + wire::Encode(store::PackedLine{bytes.size(), Compress(bytes)});
}

absl::StatusOr<KeptRecord> DecodeKept(const std::vector<store::Entry>& found) {
  if (found.empty() || !found[0].value.starts_with(kKeptFormatVersion))
    return absl::NotFoundError("no rows were kept");
  NP_ASSIGN_OR_RETURN(const auto packed,
                      wire::Decode<store::PackedLine>(std::string_view(found[0].value).substr(1)));
  NP_ASSIGN_OR_RETURN(
      const std::string bytes,
      Decompress(packed.bytes, std::min(packed.inflated_bytes, store::kMaxResultLineBytes)));
  return wire::Decode<KeptRecord>(bytes);
}

}  // namespace

void Keeper::Version::Add(Window window, const fetch::KeptWindow* kept) {
  rows.Add(window, kept);
  unread.erase(window);
  for (auto& [own, result] : results) result.lacking.erase(window);
}

Keeper::Version& Keeper::VersionOf(const Pending& pending) {
  const plan::PlannedQuery& query = *pending.query;
  std::shared_ptr<Version>& version = versions_[{query.name, query.version}];
  if (!version) version = std::make_shared<Version>(query, context_);
  version->idle_from =
      std::max(last_closed_, pending.window) + kIdleWindows * query.split.period.windows;
  return *version;
}

Keeper::Version::Version(const plan::PlannedQuery& query, const Context& context)
    : rows(query.split, context.cluster.timeline, query.first_window),
      windows_kept(fetch::WindowsKept(query.split)) {
  // With a switch missing, each has two.
  const int64_t lists =
      2 * std::ranges::count(query.split.steps, query::StepKind::kKeep, &query::Step::kind);
  most_rows = std::clamp<size_t>(context.budget.limit() / kKeptWindowsPerShare / lists, 1,
                                 fetch::MostKeptRows(query.split));
  most_tuples = 1 + lists * static_cast<int64_t>(most_rows);
}

std::shared_ptr<const fetch::Earlier> Keeper::Recall(const Pending& pending) {
  Version& version = VersionOf(pending);
  const Nanos awake = context_.clock.Awake();
  const auto [entry, is_new] = version.results.try_emplace(pending.window, Result{pending});
  Result& result = entry->second;
  if (is_new) {
    CheckPlans(pending.query->name, version);
    const Nanos to_close = std::max<Nanos>(-context_.SinceClose(pending.window), 0);
    result.waits_until = awake + to_close + context_.timing.least_run;
    result.lacking = version.rows.Lacking(pending.window);
    version.unread.insert(result.lacking.begin(), result.lacking.end());
  }
  if (!result.earlier && (result.lacking.empty() || awake >= result.waits_until))
    result.earlier = std::make_shared<fetch::Earlier>(version.rows.Recall(pending.window));
  return result.earlier;
}

void Keeper::Keep(Finished& finished) {
  const Pending& pending = finished.pending;
  KeptRecord record{pending.query->version, pending.window, std::exchange(finished.kept, {})};
  if (record.kept.rows.empty() || finished.repeats.count > 0 || !results_.Stands(pending)) return;
  Version& version = VersionOf(pending);
  std::string value;
  for (size_t most = version.most_rows; most > 0; most /= 2) {
    record.kept.Abridge(most);
    value = EncodeKept(record);
    if (value.size() <= kMaxKeptBytes) break;
  }
  version.Add(pending.window, &record.kept);
  version.unproven[pending.window] = pending.guard;
  // Only a successor reads the stored rows, so this node goes on with all of its own.
  const size_t allowance =
      KeptAllowance(*pending.plan, *pending.query, context_.cluster.store_quota_bytes);
  for (size_t most = record.kept.Tuples() / 2; most > 0 && value.size() > allowance; most /= 2) {
    record.kept.Abridge(most);
    value = EncodeKept(record);
  }
  if (value.size() > allowance) return;
  finished.puts = {store::Put(
      store::kKeptRows.Key(pending.window + version.windows_kept, pending.query->name), value)};
}

// Under the right plan any run's bounds hold the truth, so its rows serve even if another's result
// is committed. Under a plan that had been replaced, it may have read other switches.
void Keeper::CheckPlans(const std::string& query, Version& version) const {
  const auto state = results_.queries().find(query);
  const bool committed = state != results_.queries().end() && state->second.last_was_ours;
  const auto& cursors = results_.cursors().by_query;
  const Window proven_before =
      committed && cursors.contains(query) ? cursors.at(query).last + 1 : 0;
  std::erase_if(version.unproven, [&](const auto& entry) {
    const auto& [window, plan] = entry;
    const bool replaced = results_.plans().RevisionAt(window) != plan;
    if (replaced) version.rows.Forget(window);
    return replaced || window < proven_before;
  });
}

Window Keeper::FirstUncommitted(const std::string& query) const {
  const auto& cursors = results_.cursors().by_query;
  const auto cursor = cursors.find(query);
  return std::max(results_.settled(), cursor == cursors.end() ? 0 : cursor->second.last + 1);
}

void Keeper::Advance(Window closed) {
  // If the time is set back, windows are counted anew.
  if (closed < std::exchange(last_closed_, closed)) versions_.clear();
  std::erase_if(versions_, [&](const auto& entry) { return entry.second->idle_from <= closed; });
  for (const auto& [id, version] : versions_) {
    std::erase_if(version->results,
                  [&](const auto& entry) { return !results_.Stands(entry.second.pending); });
    CheckPlans(id.first, *version);
    const Window oldest = FirstUncommitted(id.first) - version->windows_kept;
    version->rows.ForgetBefore(oldest);
    version->unread.erase(version->unread.begin(), version->unread.lower_bound(oldest));
    if (!version->reading && results_.StoreWorks()) Read(id, version);
  }
}

void Keeper::Read(const Id& id, const std::shared_ptr<Version>& version) {
  const int64_t room = std::min<int64_t>(context_.budget.Available() / 2 / version->most_tuples,
                                         store::kMaxTxnOperations);
  std::vector<Window> windows;
  store::Txn txn;
  for (const Window window : version->unread) {
    if (std::ssize(windows) >= room || window >= FirstUncommitted(id.first)) break;
    windows.push_back(window);
    txn.then.push_back(
        store::Get({store::kKeptRows.Key(window + version->windows_kept, id.first)}));
  }
  if (windows.empty()) return;
  const int64_t grant = std::ssize(windows) * version->most_tuples;
  context_.budget.Grant(grant);
  version->reading = true;
  results_.Run(std::move(txn), [=, this](const absl::StatusOr<store::TxnResult>& read) {
    context_.budget.Release(grant);
    version->reading = false;
    for (size_t i = 0; read.ok() && i < windows.size(); ++i) {
      const absl::StatusOr<KeptRecord> record = DecodeKept(read->entries[i]);
      if (record.ok())
        context_.budget.Receive(record->kept.Tuples(), read->entries[i][0].value.size());
      const bool fits = record.ok() && record->version == id.second && record->window == windows[i];
      version->Add(windows[i], fits ? &record->kept : nullptr);
    }
  });
}

std::set<Window> Keeper::Windows() const {
  std::set<Window> windows;
  for (const auto& [id, version] : versions_) {
    for (const auto& [window, result] : version->results) {
      if (!result.earlier) windows.insert(window);
    }
  }
  return windows;
}

}  // namespace needlepoint::stream
