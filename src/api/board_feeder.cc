#include "api/board_feeder.h"

#include <algorithm>

namespace needlepoint::api {
namespace {

constexpr size_t kMaxQueuedBytes = 256'000'000;

}  // namespace

void BoardFeeder::Add(Item item) {
  if (!item.record->IsLarge()) return Enter(item, ResultBoard::Read(item.record));
  queued_bytes_ += item.record->Bytes();
  queue_.push_back(std::move(item));
  while (queued_bytes_ > kMaxQueuedBytes && queue_.size() > 2) {
    queued_bytes_ -= queue_[1].record->Bytes();
    std::ranges::move(queue_[1].waiting, std::back_inserter(queue_[0].waiting));
    queue_.erase(queue_.begin() + 1);
  }
  if (queue_.size() == 1) ReadFirst();
}

void BoardFeeder::WhenEntered(std::function<void()> then) {
  queue_.empty() ? then() : queue_.back().waiting.push_back(std::move(then));
}

void BoardFeeder::ReadFirst() {
  context_.Compute([record = queue_.front().record] { return ResultBoard::Read(record); },
                   [this](std::optional<ResultBoard::Digest> digest) {
                     const Item item = std::move(queue_.front());
                     queue_.pop_front();
                     queued_bytes_ -= item.record->Bytes();
                     if (!queue_.empty()) ReadFirst();
                     Enter(item, std::move(digest));
                   });
}

void BoardFeeder::Enter(const Item& item, std::optional<ResultBoard::Digest> digest) {
  if (digest && item.is_new) {
    board_.Note(*std::move(digest), context_.WindowLength());
  } else if (digest) {
    board_.NoteEarlier(*std::move(digest), context_.WindowLength());
  }
  for (const auto& then : item.waiting) then();
}

}  // namespace needlepoint::api
