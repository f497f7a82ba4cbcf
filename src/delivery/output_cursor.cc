#include "delivery/output_cursor.h"

#include <algorithm>

#include "base/hash.h"
#include "control/packed_record.h"
#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kCursorPrefix = "webhooks/";
constexpr const char* kProblemPrefix = "output-problems/";
constexpr const char* kNotesPrefix = "output-notes/";
constexpr const char* kNotedAtPrefix = "output-noted-at/";

std::optional<Position> PositionOf(const std::string& id,
                                   const std::vector<store::Entry>& entries) {
  const auto found = std::ranges::find(entries, kCursorPrefix + id, &store::Entry::key);
  if (found == entries.end()) return std::nullopt;
  const absl::StatusOr<Position> position = Position::Parse(found->value);
  return position.ok() ? std::optional(*position) : std::nullopt;
}

OutputNotes NotesOf(const std::string& id, const std::vector<store::Entry>& entries) {
  const auto found = std::ranges::find(entries, kNotesPrefix + id, &store::Entry::key);
  if (found == entries.end()) return {};
  return control::UnpackRecord<OutputNotes>(found->value).value_or(OutputNotes{});
}

// Without the windows that `set-time --discard` lowers.
std::string ProgressOf(Position position) {
  position.low = position.from = 0;
  return position.ToString();
}

bool IsNoEnd(const RefusedEvent& refused) {
  const auto event = nlohmann::json::parse(refused.line, nullptr, /*allow_exceptions=*/false);
  return !event.contains("event") || event["event"] != "end";
}

}  // namespace

Position BeforeBoth(const Position& a, const Position& b) {
  const store::Revision done = std::min(a.done, b.done);
  return {.low = std::min(a.Oldest(), b.Oldest()),
          .done = done,
          .through = done,
          .from = std::min(a.from, b.from)};
}

// URLs often hold secrets. The one database keeps its position through a new password or host.
std::string Destination::Id() const {
  if (kind == Kind::kPostgres) return "postgresql";
  if (kind == Kind::kPostgresEvents) return "postgresql-events";
  return fmt::format("{}{:016x}", kind == Kind::kAlertmanager ? "alertmanager-" : "",
                     HashBytes(url));
}

std::optional<Position> Destination::PositionIn(const std::vector<store::Entry>& entries) const {
  return PositionOf(Id(), entries);
}

bool Destination::HasRefusedIn(const std::vector<store::Entry>& entries) const {
  return !NotesOf(Id(), entries).refused.empty();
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
  if (config.postgresql.empty()) return all;
  add({kPostgres, config.postgresql});
  add({kPostgresEvents, config.postgresql});
  return all;
}

store::KeyRange OutputCursors() { return store::PrefixRange(kCursorPrefix); }
store::KeyRange AllOutputNotes() { return store::PrefixRange(kNotesPrefix); }

void ForgetRemovedOutputs(const control::Context& context) {
  const auto forget = [&context](absl::StatusOr<store::TxnResult> read) {
    if (!read.ok()) return;
    std::vector<store::Entry>& problems = read->entries[1];
    for (const Destination& output : DestinationsOf(context.cluster.config)) {
      if (!output.PositionIn(read->entries[0])) return;
      std::erase_if(problems,
                    [&](const auto& one) { return one.key == kProblemPrefix + output.Id(); });
    }
    for (const store::Entry& problem : problems)
      context.store.Run({.then = {store::Delete({problem.key})}},
                        [](const auto& /*tried_again*/) {});
  };
  context.store.Run(
      {.then = {store::Get(OutputCursors()), store::GetKeys(store::PrefixRange(kProblemPrefix))}},
      forget);
}

OutputCursor::OutputCursor(const control::Context& context, Destination to,
                           std::function<void()> on_change)
    : context_(context),
      to_(std::move(to)),
      key_(kCursorPrefix + to_.Id()),
      on_change_(std::move(on_change)) {}

void OutputCursor::LoadProblem(std::function<void()> done) {
  ++loads_;
  lost_ = true;
  context_.store.Run({.then = {store::Get({kProblemPrefix + to_.Id()})}},
                     [this, done = std::move(done)](absl::StatusOr<store::TxnResult> read) {
                       if (read.ok())
                         problem_ = read->entries[0].empty() ? "" : read->entries[0][0].value;
                       done();
                     });
}

void OutputCursor::Load(const std::string& failing,
                        control::Callback<std::optional<Position>> done) {
  ++loads_;
  unsaved_ = 0;
  writing_ = lost_ = changed_ = notes_changed_ = overtaken_ = false;
  context_.store.Run(
      {.then = {store::Get({key_}), store::Get({kProblemPrefix + to_.Id()}),
                store::Get(OutputCursors()), store::Get(store::PrefixRange(kProblemPrefix)),
                store::Get(AllOutputNotes()), store::Get(store::PrefixRange(kNotedAtPrefix)),
                store::kFloor.Read()}},
      [this, failing, done = std::move(done)](absl::StatusOr<store::TxnResult> read) {
        if (!read.ok()) return done(read.status());
        const std::vector<store::Entry>& found = read->entries[0];
        revision_ = found.empty() ? 0 : found[0].modified;
        problem_ = read->entries[1].empty() ? "" : read->entries[1][0].value;
        position_ = to_.PositionIn(found);
        notes_ = position_ ? ReadNotes(to_.Id(), *read) : OutputNotes{};
        taken_over_.clear();
        changed_ = position_.has_value();  // A write shows that a replaced URL is back.
        if (!position_) TakeOver(failing, *read);
        done(position_);
      });
}

// The one that is furthest behind comes first. Ids of one kind have one length.
std::vector<std::string> OutputCursor::Predecessors(std::string_view failing,
                                                    const store::TxnResult& read) const {
  const std::vector<Destination> configured = DestinationsOf(context_.cluster.config);
  std::vector<std::string> ids;
  for (const store::Entry& problem : read.entries[3]) {
    std::string id = problem.key.substr(std::string_view(kProblemPrefix).size());
    if (problem.value.find(failing) != std::string::npos && id.size() == to_.Id().size() &&
        std::ranges::count(configured, id, &Destination::Id) == 0 &&
        PositionOf(id, read.entries[2]))
      ids.push_back(std::move(id));
  }
  std::ranges::stable_sort(ids, {}, [&](const std::string& id) {
    return PositionOf(id, read.entries[2]).value_or(Position{}).done;
  });
  return ids;
}

// A planner of protocol level 1 moves the position and ignores the notes. It may have ended an
// alert, which any refused event but an end would open again.
OutputNotes OutputCursor::ReadNotes(const std::string& id, const store::TxnResult& read) {
  OutputNotes notes = NotesOf(id, read.entries[4]);
  const auto noted_at = std::ranges::find(read.entries[5], kNotedAtPrefix + id, &store::Entry::key);
  const std::string progress = ProgressOf(PositionOf(id, read.entries[2]).value_or(Position{}));
  if (noted_at != read.entries[5].end() && noted_at->value != progress &&
      std::erase_if(notes.refused, IsNoEnd) > 0)
    overtaken_ = notes_changed_ = true;
  return notes;
}

// Counts this one, those of its kind that have yet to start, and those that went on from these.
size_t OutputCursor::CountSuccessors(const std::vector<std::string>& ids,
                                     const store::TxnResult& read) const {
  const auto names_one = [&](const std::string& replaced) {
    return std::ranges::count(ids, replaced.substr(0, replaced.find('@'))) > 0;
  };
  return 1 + std::ranges::count_if(
                 DestinationsOf(context_.cluster.config), [&](const Destination& other) {
                   const std::string id = other.Id();
                   return id != to_.Id() && id.size() == to_.Id().size() &&
                          (!PositionOf(id, read.entries[2]) ||
                           std::ranges::any_of(NotesOf(id, read.entries[4]).replaced, names_one));
                 });
}

// Nothing says which new URL replaces which old one, so each takes what waited for any of them,
// even for one that was only slow. If it may replace none, it also takes all that the store holds.
// They keep their positions and notes, as a URL may be put back.
void OutputCursor::TakeOver(std::string_view failing, const store::TxnResult& read) {
  const auto is_rival = [&](const Destination& other) {
    return other.Id() != to_.Id() && !other.PositionIn(read.entries[2]);
  };
  if (const std::vector<std::string> at_host = Predecessors(failing, read);
      at_host.size() == 1 &&
      std::ranges::none_of(DestinationsOf(context_.cluster.config), is_rival))
    taken_over_ = at_host.front();
  const std::vector<std::string> ids = Predecessors(kIsFailing, read);
  if (ids.empty()) return;
  for (const std::string& id : ids) notes_.replaced.merge(NotesOf(id, read.entries[4]).replaced);
  std::vector<std::string> taken;  // Of the failing ones.
  for (const std::string& id : Predecessors("", read)) {
    const Position theirs = PositionOf(id, read.entries[2]).value_or(Position{});
    const auto stored = std::ranges::find(read.entries[2], kCursorPrefix + id, &store::Entry::key);
    if (!notes_.replaced.insert(fmt::format("{}@{}", id, stored->modified)).second)
      continue;  // Another of them went on from there.
    if (std::ranges::count(ids, id) > 0) taken.push_back(id);
    OutputNotes noted = ReadNotes(id, read);
    if (!position_) notes_.memory = std::move(noted.memory);
    position_ = position_ ? BeforeBoth(*position_, theirs) : theirs;
    for (RefusedEvent& event : noted.refused) {
      std::erase_if(notes_.refused, [&](const auto& one) { return one.line == event.line; });
      notes_.refused.push_back(std::move(event));
    }
  }
  if (!position_) return;
  if (const absl::StatusOr<Window> floor = store::WindowMark::Decode(read.entries[6]);
      floor.ok() && CountSuccessors(taken, read) > taken.size())
    position_ = BeforeBoth(*position_, {.low = *floor, .from = *floor});
  // Refused events go first, so those that the log will bring must wait for their turn in it.
  std::erase_if(notes_.refused, [at = *position_](const RefusedEvent& one) {
    return one.revision > at.through && one.window >= at.low;
  });
  std::ranges::stable_sort(notes_.refused, {}, [](const RefusedEvent& one) {
    return std::pair(one.revision, one.window);
  });
  notes_changed_ = true;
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

void OutputCursor::SetRefused(const std::vector<RefusedEvent>& refused) {
  if (refused == notes_.refused) return;
  notes_.refused = refused;
  notes_changed_ = true;
}

void OutputCursor::SetMemory(std::string memory) {
  notes_changed_ |= memory != notes_.memory;
  notes_.memory = std::move(memory);
}

void OutputCursor::WriteNext() {
  if (writing_ || lost_ || !position_ || !(changed_ || notes_changed_)) return;
  store::Txn txn{.conditions = {{.range = {key_}, .revision = revision_}},
                 .then = {store::Put(key_, position_->ToString()),
                          store::Put(kProblemPrefix + to_.Id(), problem_)},
                 .otherwise = {store::Get({key_})}};
  if (notes_changed_)
    txn.then.push_back(store::Put(kNotesPrefix + to_.Id(), control::PackRecord(notes_)));
  if (!notes_.refused.empty())
    txn.then.push_back(store::Put(kNotedAtPrefix + to_.Id(), ProgressOf(*position_)));
  if (changed_ && !taken_over_.empty())
    txn.then.push_back(store::Delete({kProblemPrefix + std::exchange(taken_over_, "")}));
  writing_ = true;
  changed_ = notes_changed_ = false;
  Write(txn, unsaved_);
}

void OutputCursor::Write(const store::Txn& txn, size_t events) {
  const auto on_written = [=, this, load = loads_](absl::StatusOr<store::TxnResult> result) {
    if (load != loads_) return;
    if (!result.ok()) {
      return context_.environment.After(control::kRetryDelay, [=, this] {
        if (load == loads_) Write(txn, events);
      });
    }
    writing_ = false;
    if (result->succeeded) {
      revision_ = result->revision;
    } else if (const auto& found = result->entries[0];
               !found.empty() && found[0].value == txn.then[0].value) {
      revision_ = found[0].modified;  // An earlier try went through, though its answer was lost.
    } else {
      lost_ = true;
    }
    if (!lost_) unsaved_ -= events;
    WriteNext();
    on_change_();
  };
  context_.store.Run(txn, on_written);
}

}  // namespace needlepoint::delivery
