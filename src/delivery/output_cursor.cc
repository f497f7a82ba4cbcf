#include "delivery/output_cursor.h"

#include <algorithm>

#include "base/hash.h"
#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kCursorPrefix = "webhooks/";
constexpr const char* kProblemPrefix = "output-problems/";

std::optional<Position> PositionOf(const std::string& id,
                                   const std::vector<store::Entry>& entries) {
  const auto found = std::ranges::find(entries, kCursorPrefix + id, &store::Entry::key);
  if (found == entries.end()) return std::nullopt;
  const absl::StatusOr<Position> position = Position::Parse(found->value);
  return position.ok() ? std::optional(*position) : std::nullopt;
}

}  // namespace

// URLs often hold secrets. The one database keeps its position through a new password or host.
std::string Destination::Id() const {
  if (kind == Kind::kPostgres) return "postgresql";
  return fmt::format("{}{:016x}", kind == Kind::kAlertmanager ? "alertmanager-" : "",
                     HashBytes(url));
}

std::optional<Position> Destination::PositionIn(const std::vector<store::Entry>& entries) const {
  return PositionOf(Id(), entries);
}

std::vector<Destination> DestinationsOf(const Config& config) {
  using enum Destination::Kind;
  std::vector<Destination> all;
  const auto add = [&](const Destination& one) {
    if (std::ranges::count(all, one.Id(), &Destination::Id) == 0) all.push_back(one);
  };
  for (const std::string& url : config.batch_webhooks) add({kBatchWebhook, url});
  for (const std::string& url : config.webhooks) add({kWebhook, url});
  for (const std::string& url : config.alertmanagers) add({kAlertmanager, url});
  if (!config.postgresql.empty()) add({kPostgres, config.postgresql});
  return all;
}

store::KeyRange OutputCursors() { return store::PrefixRange(kCursorPrefix); }

OutputCursor::OutputCursor(const control::Context& context, Destination to,
                           std::function<void()> on_change)
    : context_(context),
      to_(std::move(to)),
      key_(kCursorPrefix + to_.Id()),
      on_change_(std::move(on_change)) {}

void OutputCursor::Load(const std::string& failing,
                        control::Callback<std::optional<Position>> done) {
  ++loads_;
  unsaved_ = 0;
  writing_ = lost_ = changed_ = false;
  context_.store.Run(
      {.then = {store::Get({key_}), store::Get({kProblemPrefix + to_.Id()}),
                store::Get(OutputCursors()), store::Get(store::PrefixRange(kProblemPrefix))}},
      [this, failing, done = std::move(done)](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return done(read.status());
        const std::vector<store::Entry>& found = read->entries[0];
        revision_ = found.empty() ? 0 : found[0].modified;
        position_ = to_.PositionIn(found);
        problem_ = read->entries[1].empty() ? "" : read->entries[1][0].value;
        taken_over_.clear();
        if (!position_) TakeOver(failing, *read);
        done(position_);
      });
}

void OutputCursor::TakeOver(const std::string& failing, const store::TxnResult& read) {
  const std::vector<Destination> configured = DestinationsOf(context_.cluster.config);
  for (const store::Entry& problem : read.entries[3]) {
    const std::string id = problem.key.substr(std::string_view(kProblemPrefix).size());
    if (!problem.value.starts_with(failing) ||
        std::ranges::count(configured, id, &Destination::Id) > 0)
      continue;
    const std::optional<Position> left = PositionOf(id, read.entries[2]);
    if (!left || (position_ && position_->done <= left->done)) continue;
    position_ = left;
    taken_over_ = problem.key;
  }
}

void OutputCursor::Advance(Position position, size_t events) {
  position_ = std::move(position);
  changed_ = true;
  unsaved_ += events;
  WriteNext();
}

void OutputCursor::SetProblem(const std::string& problem) {
  changed_ |= std::exchange(problem_, problem) != problem;
  WriteNext();
}

void OutputCursor::WriteNext() {
  if (writing_ || lost_ || !position_ || !std::exchange(changed_, false)) return;
  writing_ = true;
  Write(position_->ToString(), problem_, unsaved_);
}

void OutputCursor::Write(const std::string& value, const std::string& problem, size_t events) {
  const auto on_written = [=, this, load = loads_](absl::StatusOr<store::TxnResult> result) {
    if (load != loads_) return;
    if (!result.ok()) {
      return context_.environment.After(control::kRetryDelay, [=, this] {
        if (load == loads_) Write(value, problem, events);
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
  store::Txn txn{.conditions = {{.range = {key_}, .revision = revision_}},
                 .then = {store::Put(key_, value), store::Put(kProblemPrefix + to_.Id(), problem)},
                 .otherwise = {store::Get({key_})}};
  if (!taken_over_.empty()) txn.then.push_back(store::Delete({taken_over_}));
  context_.store.Run(std::move(txn), on_written);
}

}  // namespace needlepoint::delivery
