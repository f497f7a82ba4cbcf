#include "api/read_queue.h"

#include <algorithm>
#include <utility>

#include "api/limits.h"

namespace needlepoint::api {
namespace {

Reply TooManyReads() {
  return Reply::Error(429, absl::UnavailableError("too many of this token's reads are waiting"));
}

}  // namespace

void ReadQueue::Run(const Call& call, Work work, Respond respond) {
  auto line = std::ranges::find(lines_, call.caller.name, &Line::name);
  if (line == lines_.end()) line = lines_.insert(line, {call.caller.name, call.caller.IsLimited()});
  if (line->waiting.size() == kMaxWaitingReadsOfToken) return respond(TooManyReads());
  line->waiting.push_back({call.client_left, std::move(work), std::move(respond)});
  StartWaiting();
}

bool ReadQueue::HasRoomFor(const Line& line) {
  return line.running < kMaxReadsOfToken && running_[line.is_limited] < kMaxReadsOfKind;
}

void ReadQueue::StartWaiting() {
  if (std::exchange(starting_, true)) return;  // A read may respond at once.
  while (true) {
    const auto line = std::ranges::find_if(
        lines_, [this](const Line& one) { return !one.waiting.empty() && HasRoomFor(one); });
    if (line == lines_.end()) break;
    const Read read = std::move(line->waiting.front());
    line->waiting.pop_front();
    if (read.client_left.stop_requested()) {
      read.respond(TooManyReads());
      continue;
    }
    lines_.splice(lines_.end(), lines_, line);
    ++line->running;
    ++running_[line->is_limited];
    read.work([this, line, respond = read.respond](Reply reply) {
      respond(std::move(reply));
      --line->running;
      --running_[line->is_limited];
      StartWaiting();
    });
  }
  lines_.remove_if([](const Line& line) { return line.running == 0 && line.waiting.empty(); });
  starting_ = false;
}

}  // namespace needlepoint::api
