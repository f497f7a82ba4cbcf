#include "stream/keeper.h"

#include <algorithm>

#include "base/compress.h"
#include "base/wire.h"
#include "fetch/kept_order.h"
#include "store/keys.h"

namespace needlepoint::stream {
namespace {

constexpr char kKeptFormatVersion = 3;
constexpr uint32_t kKeptDrainsLevel = 3;
// From that level on, for a window with drains.
constexpr char kDrainedKeptFormatVersion = 4;
constexpr size_t kWindowsPerRead = 16;
// Reading goes before the node's other work with this part of its share, and otherwise leaves as
// much free.
constexpr int64_t kReadingFraction = 4;
// A node that has had no result of a query for so many of its windows is no longer its owner.
constexpr int64_t kIdleWindows = 20;

struct KeptRecord {
  int64_t version = 0;
  Window window = 0;
  fetch::KeptWindow kept;
};

using KeptWithDrains = std::pair<KeptRecord, std::vector<uint32_t>>;

std::string EncodeKept(const KeptRecord& record, const std::vector<uint32_t>& drained) {
  const std::string bytes = wire::Encode(record) + (drained.empty() ? "" : wire::Encode(drained));
  return (drained.empty() ? kKeptFormatVersion : kDrainedKeptFormatVersion) +
         wire::Encode(store::PackedLine{bytes.size(), Compress(bytes)});
}

absl::StatusOr<KeptWithDrains> DecodeKept(const std::vector<store::Entry>& found) {
  const std::string_view value = found.empty() ? std::string_view() : found[0].value;
  const bool has_drains = value.starts_with(kDrainedKeptFormatVersion);
  if (!has_drains && !value.starts_with(kKeptFormatVersion))
    return absl::NotFoundError("no rows were kept");
  NP_ASSIGN_OR_RETURN(const auto packed, wire::Decode<store::PackedLine>(value.substr(1)));
  NP_ASSIGN_OR_RETURN(
      const std::string bytes,
      Decompress(packed.bytes, std::min(packed.inflated_bytes, store::kMaxResultLineBytes)));
  if (has_drains) return wire::Decode<KeptWithDrains>(bytes);
  NP_ASSIGN_OR_RETURN(KeptRecord record, wire::Decode<KeptRecord>(bytes));
  return KeptWithDrains(std::move(record), std::vector<uint32_t>());
}

// Each switch has the first id of its name, as it may move while it is drained.
std::vector<uint32_t> DrainsToKeep(const Pending& pending) {
  const plan::Members& members = pending.plan->members;
  if (members.level < kKeptDrainsLevel) return {};
  const auto& switches = members.topology.switches;
  std::set<uint32_t> ids;
  for (const uint32_t id : plan::DrainedIn(pending.plan->drains, members, pending.window,
                                           pending.query->split.period.windows)) {
    const auto same = [&](const auto& other) { return other.name == switches[id].name; };
    ids.insert(std::ranges::find_if(switches, same) - switches.begin());
  }
  return {ids.begin(), ids.end()};
}

// Versions that share a past count as one here.
plan::Past PastOf(const plan::PlannedQuery& query) {
  const plan::Past past = query.past.value_or(plan::Past{query.version, query.first_window});
  return {past.version, std::min(past.first_window, query.first_window)};
}

fetch::KeptOrder KeptOrderOf(const plan::PlannedQuery& query) {
  return {query.split, query.past.value_or(plan::Past{}).columns};
}

// The windows in which a column was text may have had any rows that would now have 0 in it.
void AllowForUnmatchedRows(const Pending& pending, fetch::Earlier& earlier) {
  const plan::PlannedQuery& query = *pending.query;
  if (!query.past || !query.past->former_text) return;
  const plan::FormerText& former = *query.past->former_text;
  const auto back = [&](int64_t own) { return pending.window - own * query.split.period.windows; };
  for (const query::Step& step : query.split.steps) {
    if (step.kind != query::StepKind::kEarlier || back(step.reach.furthest) > former.last ||
        back(step.reach.nearest) < query.past->first_window)
      continue;
    for (size_t i = 0; i < step.columns.size(); ++i) {
      if (step.columns[i].type != Type::kNumber ||
          std::ranges::count(former.columns, step.columns[i].name) == 0)
        continue;
      if (earlier.known.empty()) earlier.known = earlier.rows;
      earlier.rows[step.limit].rows.emplace_back(bounds::AnyRow(step.columns)).cells[i] =
          bounds::Bound::Of(int64_t{0});
      earlier.reason = earlier.reason.value_or(fetch::kLostPast);
    }
  }
}

}  // namespace

void Keeper::Version::Add(Window window, const fetch::KeptWindow* kept,
                          std::vector<uint32_t> drained) {
  rows.Add(window, kept, std::move(drained));
  unread.erase(window);
  for (auto& [own, result] : results) result.lacking.erase(window);
}

void Keeper::Version::FindLacking(Result& result) {
  if (result.earlier) return;
  result.lacking = rows.Lacking(result.pending.window);
  unread.insert(result.lacking.begin(), result.lacking.end());
}

Keeper::Version& Keeper::VersionOf(const Pending& pending) {
  const plan::PlannedQuery& query = *pending.query;
  std::shared_ptr<Version>& version = versions_[{query.name, PastOf(query).version}];
  if (!version) version = std::make_shared<Version>(query, context_);
  version->idle_from =
      std::max(last_closed_, pending.window) + kIdleWindows * query.split.period.windows;
  return *version;
}

Keeper::Version::Version(const plan::PlannedQuery& query, const Context& context)
    : rows(KeptOrderOf(query).Stored(query.split), context.cluster.timeline,
           PastOf(query).first_window),
      windows_kept(fetch::WindowsKept(query.split)),
      most_rows(fetch::MostKeptRows(query.split)),
      late(query.late) {}

std::shared_ptr<const fetch::Earlier> Keeper::Recall(const Pending& pending) {
  Version& version = VersionOf(pending);
  const Nanos awake = context_.clock.Awake();
  if (!version.results.contains(pending.window)) CheckOwnRows(pending.query->name, version);
  const auto [entry, is_new] = version.results.try_emplace(pending.window, Result{pending});
  Result& result = entry->second;
  if (is_new) version.FindLacking(result);
  // It could not be committed before that window anyway, whose rows are then worth the same wait.
  const Nanos since_close = context_.SinceClose(pending.window);
  const bool follows_open = !result.lacking.empty() && results_.StoreWorks() &&
                            *result.lacking.rbegin() >= FirstUncommitted(pending.query->name) &&
                            since_close < context_.timing.naming_end;
  if (is_new || follows_open) {
    const Nanos to_close = std::max<Nanos>(-since_close, 0);
    result.waits_until = awake + to_close + context_.timing.Grace(since_close + to_close) / 2;
  }
  if (!result.earlier && (result.lacking.empty() || awake >= result.waits_until)) {
    fetch::Earlier earlier = KeptOrderOf(*pending.query).Own(version.rows.Recall(pending.window));
    AllowForUnmatchedRows(pending, earlier);
    result.earlier = std::make_shared<fetch::Earlier>(std::move(earlier));
  }
  return result.earlier;
}

void Keeper::Keep(Finished& finished) {
  const Pending& pending = finished.pending;
  KeptRecord record{PastOf(*pending.query).version, pending.window,
                    KeptOrderOf(*pending.query).Stored(std::exchange(finished.kept, {}))};
  if (record.kept.rows.empty() || finished.repeats.count > 0 || !results_.Stands(pending)) return;
  Version& version = VersionOf(pending);
  const std::vector<uint32_t> drained = DrainsToKeep(pending);
  std::string value;
  for (size_t most = version.most_rows; most > 0; most /= 2) {
    record.kept.Abridge(most);
    value = EncodeKept(record, drained);
    if (value.size() <= kMaxKeptBytes) break;
  }
  version.Add(pending.window, &record.kept, drained);
  version.unproven[pending.window] = pending.guard;
  // Only a successor reads the stored rows, so this node goes on with all of its own.
  const size_t allowance =
      KeptAllowance(*pending.plan, *pending.query, context_.cluster.store_quota_bytes);
  for (size_t most = record.kept.Tuples() / 2; most > 0 && value.size() > allowance; most /= 2) {
    record.kept.Abridge(most);
    value = EncodeKept(record, drained);
  }
  if (value.size() > allowance) return;
  finished.puts = {store::Put(
      store::kKeptRows.Key(pending.window + version.windows_kept, pending.query->name), value)};
}

// A window's rows are those of its committed result. A run that lost the race may have found the
// window gone from the switches, and one under a replaced plan may have read other switches.
void Keeper::CheckOwnRows(const std::string& query, Version& version) {
  const auto state = results_.queries().find(query);
  const bool won = state != results_.queries().end() && state->second.last_was_ours;
  const auto& cursors = results_.cursors().by_query;
  const Window won_before = won && cursors.contains(query) ? cursors.at(query).last + 1 : 0;
  const Window uncommitted = FirstUncommitted(query);
  std::erase_if(version.unproven, [&](const auto& entry) {
    const auto& [window, plan] = entry;
    if (results_.plans().RevisionAt(window) == plan &&
        (window < won_before || window >= uncommitted))
      return window < won_before;
    version.rows.Forget(window);
    std::erase_if(version.results, [&](const auto& own) {
      const Result& result = own.second;
      // A late one was held through an outage, and the switches may no longer have its window.
      const bool misled = own.first > window && result.earlier && !result.earlier->known.empty() &&
                          !context_.timing.IsLate(context_.SinceClose(own.first));
      if (misled) misled_.push_back(result.pending);
      return misled;
    });
    for (auto& [own, result] : version.results) version.FindLacking(result);
    return true;
  });
}

Window Keeper::FirstUncommitted(const std::string& query) const {
  const auto& cursors = results_.cursors().by_query;
  const auto cursor = cursors.find(query);
  return std::max(results_.settled(), cursor == cursors.end() ? 0 : cursor->second.last + 1);
}

std::vector<Pending> Keeper::Advance(Window closed) {
  // If the time is set back, windows are counted anew.
  if (closed < std::exchange(last_closed_, closed)) versions_.clear();
  std::erase_if(versions_, [&](const auto& entry) { return entry.second->idle_from <= closed; });
  for (const auto& [id, version] : versions_) {
    std::erase_if(version->results,
                  [&](const auto& entry) { return !results_.Stands(entry.second.pending); });
    CheckOwnRows(id.first, *version);
    const Window oldest = FirstUncommitted(id.first) - version->windows_kept;
    version->rows.ForgetBefore(oldest);
    version->unread.erase(version->unread.begin(), version->unread.lower_bound(oldest));
    TakeIn(id.second, *version);
    if (!version->reading && version->fetched.empty() && results_.StoreWorks()) Read(id, version);
  }
  return std::exchange(misled_, {});
}

void Keeper::Read(const Id& id, const std::shared_ptr<Version>& version) {
  std::vector<Window> windows;
  store::Txn txn;
  for (const Window window : version->unread) {
    if (windows.size() == kWindowsPerRead || window >= FirstUncommitted(id.first)) break;
    windows.push_back(window);
    txn.then.push_back(
        store::Get({store::kKeptRows.Key(window + version->windows_kept, id.first)}));
  }
  if (windows.empty()) return;
  version->reading = true;
  results_.Run(std::move(txn), [=](absl::StatusOr<store::TxnResult> read) {
    version->reading = false;
    for (size_t i = 0; read.ok() && i < windows.size(); ++i)
      version->fetched.push_back({windows[i], std::move(read->entries[i])});
  });
}

int64_t Keeper::Allowance(const Version& version) {
  const int64_t available = context_.budget.Available();
  const int64_t part = context_.budget.share() / kReadingFraction;
  const int64_t own = version.late ? 0 : part - taken_in_.At(context_.clock.Steady());
  return std::max({available - part, std::min(available, own), int64_t{0}});
}

void Keeper::TakeIn(int64_t number, Version& version) {
  for (; !version.fetched.empty(); version.fetched.pop_front()) {
    auto& [window, stored, kept, unpaid, drained] = version.fetched.front();
    const int64_t allowance = Allowance(version);
    if (allowance == 0) return;
    size_t bytes = 0;
    if (!unpaid) {
      absl::StatusOr<KeptWithDrains> read = DecodeKept(stored);
      unpaid = read.ok() ? read->first.kept.Tuples() : 0;
      bytes = read.ok() ? stored[0].value.size() : 0;
      if (read.ok() && read->first.version == number && read->first.window == window) {
        kept = std::move(read->first.kept);
        drained = std::move(read->second);
      }
    }
    const int64_t paid = std::min(*unpaid, allowance);
    context_.budget.Receive(paid, bytes);
    taken_in_.Add(paid, context_.clock.Steady() + kSecond);
    if (*unpaid -= paid; *unpaid > 0) return;
    version.Add(window, kept ? &*kept : nullptr, std::move(drained));
  }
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
