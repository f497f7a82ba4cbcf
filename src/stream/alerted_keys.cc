#include "stream/alerted_keys.h"

#include "base/wire.h"

namespace needlepoint::stream {

std::vector<uint64_t> HashKeys(const query::Result& result) {
  std::vector<uint64_t> hashes;
  query::Row key;
  for (const query::Row& row : result.rows) {
    if (hashes.size() == kMostAlertedKeys) break;
    key.clear();
    for (size_t i = 0; i < result.columns.size(); ++i) {
      if (!result.columns[i].is_value) key.push_back(row[i]);
    }
    hashes.push_back(wire::Fingerprint(key));
  }
  return hashes;
}

// From a key's last row, to the last window in which the next finds its alert open.
Window AlertedKeys::Reach(const Pending& pending) const {
  const int64_t period = pending.query->split.period.windows;
  return period *
         (std::max<Nanos>(config_.alert_end_hold - 1, 0) / (period * config_.window_length) + 1);
}

std::vector<size_t> AlertedKeys::Note(const Pending& pending, std::span<const uint64_t> keys) {
  const Window window = pending.window;
  if (std::exchange(swept_in_, window) != window)
    std::erase_if(by_query_, [&](const auto& entry) { return entry.second.kept_through < window; });
  if (keys.empty()) return {};
  const Window reach = Reach(pending);
  Keys& known = by_query_[pending.query->name];
  // After `set-time --discard`, those of the future would never lapse.
  if (known.noted > window + kMaxOpenWindows) known = {};
  if (window > known.noted) {
    absl::erase_if(known.runs, [&](const auto& one) { return one.second.last + reach < window; });
    known.noted = window;
    known.kept_through = window + reach;
  }
  const auto has_held = [&](Run run) {
    const Window windows = run.last - run.first + pending.query->split.period.windows;
    return windows * config_.window_length >= config_.alert_start_hold;
  };
  std::vector<size_t> starting;
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto [entry, is_new] = known.runs.try_emplace(keys[i], Run{window, window});
    Run& run = entry->second;
    const bool had_started = !is_new && has_held(run);
    run = {std::min(run.first, window), std::max(run.last, window)};
    if (!had_started && has_held(run)) starting.push_back(i);
  }
  return starting;
}

bool AlertedKeys::IsFull(const Pending& pending) const {
  const auto known = by_query_.find(pending.query->name);
  return known != by_query_.end() && known->second.runs.size() >= kMostAlertedKeys &&
         pending.window <= known->second.kept_through;
}

}  // namespace needlepoint::stream
