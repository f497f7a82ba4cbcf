#include "delivery/webhook_cursor.h"

#include <algorithm>

#include "base/hash.h"
#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kCursorPrefix = "webhooks/";

// URLs often hold secrets.
std::string KeyOf(const std::string& url) {
  return fmt::format("{}{:016x}", kCursorPrefix, HashBytes(url));
}

std::optional<Position> Find(const std::vector<store::Entry>& entries, const std::string& key) {
  const auto found = std::ranges::find(entries, key, &store::Entry::key);
  if (found == entries.end()) return std::nullopt;
  const absl::StatusOr<Position> position = Position::Parse(found->value);
  return position.ok() ? std::optional(*position) : std::nullopt;
}

}  // namespace

std::set<std::string> WebhookUrls(const Config& config) {
  std::set urls(config.webhooks.begin(), config.webhooks.end());
  urls.insert(config.batch_webhooks.begin(), config.batch_webhooks.end());
  return urls;
}

store::KeyRange WebhookCursors() { return store::PrefixRange(kCursorPrefix); }

std::vector<Position> WebhookPositions(const Config& config,
                                       const std::vector<store::Entry>& entries) {
  std::vector<Position> positions;
  for (const std::string& url : WebhookUrls(config)) {
    positions.push_back(Find(entries, KeyOf(url)).value_or(Position{}));
  }
  return positions;
}

WebhookCursor::WebhookCursor(const control::Context& context, const std::string& url,
                             std::function<void()> on_change)
    : context_(context), key_(KeyOf(url)), on_change_(std::move(on_change)) {}

void WebhookCursor::Load(control::Callback<std::optional<Position>> done) {
  ++loads_;
  next_.reset();
  unsaved_ = 0;
  writing_ = lost_ = false;
  context_.store.Run({.then = {store::Get({key_})}},
                     [this, done = std::move(done)](absl::StatusOr<store::TxnResult> read) {
                       if (!read.ok()) return done(read.status());
                       const std::vector<store::Entry>& found = read->entries[0];
                       revision_ = found.empty() ? 0 : found[0].modified;
                       done(Find(found, key_));
                     });
}

void WebhookCursor::Advance(Position position, size_t events) {
  next_ = std::move(position);
  unsaved_ += events;
  WriteNext();
}

void WebhookCursor::WriteNext() {
  if (writing_ || lost_ || !next_) return;
  writing_ = true;
  Write(std::exchange(next_, std::nullopt)->ToString(), unsaved_);
}

void WebhookCursor::Write(const std::string& value, size_t events) {
  const auto on_written = [=, this, load = loads_](absl::StatusOr<store::TxnResult> result) {
    if (load != loads_) return;
    if (!result.ok()) {
      return context_.environment.After(control::kRetryDelay, [=, this] {
        if (load == loads_) Write(value, events);
      });
    }
    writing_ = false;
    if (result->succeeded) {
      revision_ = result->revision;
    } else if (const auto& found = result->entries[0]; !found.empty() && found[0].value == value) {
      revision_ = found[0].modified;  // An earlier try went through, though its answer was lost.
    } else {
      lost_ = true;
    }
    if (!lost_) unsaved_ -= events;
    WriteNext();
    on_change_();
  };
  context_.store.Run({.conditions = {{.range = {key_}, .revision = revision_}},
                      .then = {store::Put(key_, value)},
                      .otherwise = {store::Get({key_})}},
                     on_written);
}

}  // namespace needlepoint::delivery
