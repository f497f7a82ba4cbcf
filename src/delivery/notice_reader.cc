#include "delivery/notice_reader.h"

#include "store/keys.h"

namespace needlepoint::delivery {
namespace {

constexpr Window kUsefulWindows = 3;  // The result of an earlier one is overdue, so it may wait.
constexpr size_t kCursorsPerRead = store::kMaxTxnOperations / 2;

}  // namespace

Window NoticeReader::OldestUseful() const {
  return context_.WindowAt(context_.environment.Now()) - kUsefulWindows;
}

void NoticeReader::Start() {
  context_.store.Run({.then = {store::Get(store::kNotices.From(OldestUseful()))}},
                     WhileAlive(&NoticeReader::TakeStored));
}

void NoticeReader::TakeStored(const absl::StatusOr<store::TxnResult>& read) {
  if (!read.ok())
    return context_.environment.After(control::kRetryDelay, WhileAlive(&NoticeReader::Start));
  through_ = read->revision;
  Add(read->entries[0]);
}

void NoticeReader::TakeChanges(const absl::StatusOr<store::Changes>& changes) {
  if (!changes.ok()) return TakeStored(changes.status());
  through_ = std::max(through_, changes->through);
  Add(changes->puts);
}

// A damaged one is passed over, as its result says all that it did.
void NoticeReader::Add(const std::vector<store::Entry>& entries) {
  held_.erase(held_.begin(), held_.lower_bound({OldestUseful(), ""}));
  for (const store::Entry& entry : entries) {
    absl::StatusOr<store::Notice> notice = store::DecodeNotice(entry);
    if (!notice.ok() || notice->window < OldestUseful()) continue;
    std::vector<store::Notice>& of_query = unchecked_[notice->query];
    of_query.push_back(*std::move(notice));
  }
  Continue();
}

void NoticeReader::Continue() {
  if (unchecked_.empty()) {
    return context_.store.Wait(store::kNotices.From(0), through_,
                               WhileAlive(&NoticeReader::TakeChanges));
  }
  std::vector<std::string> queries;
  for (const auto& [query, notices] : unchecked_) {
    if (queries.size() < kCursorsPerRead) queries.push_back(query);
  }
  context_.store.Run({.then = store::CursorReadsOf(queries)},
                     WhileAlive(&NoticeReader::TakeCursors, queries));
}

// If the cursors cannot be read, the alerts wait for their results.
void NoticeReader::TakeCursors(const std::vector<std::string>& queries,
                               const absl::StatusOr<store::TxnResult>& read) {
  const absl::StatusOr<store::Cursors> cursors =
      read.ok() ? store::DecodeCursors(*read) : read.status();
  bool has_news = false;
  for (const std::string& query : queries) {
    const auto of_query = unchecked_.extract(query);
    if (!cursors.ok() || cursors->revision < loaded_at_) continue;
    const auto cursor = cursors->by_query.find(query);
    for (store::Notice& notice : of_query.mapped()) {
      if (cursor != cursors->by_query.end() && cursor->second.last >= notice.window) continue;
      held_[{notice.window, query}].lines.push_back(std::move(notice.line));
      has_news = true;
    }
  }
  Continue();
  if (has_news) on_news_();
}

}  // namespace needlepoint::delivery
