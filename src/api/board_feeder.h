// Enters results in a board. Large ones are read off the planner's loop, one at a time.
#pragma once

#include <deque>

#include "api/result_board.h"
#include "control/context.h"

namespace needlepoint::api {

class BoardFeeder {
 public:
  BoardFeeder(const control::Context& context, ResultBoard& board)
      : context_(context), board_(board) {}

  // See ResultBoard. If large results come faster than they can be read, it leaves out the oldest.
  void Note(const delivery::SharedRecord& record) { Add({record, true}); }
  void NoteEarlier(const delivery::SharedRecord& record) { Add({record, false}); }

  // Calls `then` once the results given so far are entered, or left out.
  void WhenEntered(std::function<void()> then);

 private:
  struct Item {
    delivery::SharedRecord record;
    bool is_new = false;
    std::vector<std::function<void()>> waiting;
  };

  void Add(Item item);
  void ReadFirst();
  void Enter(const Item& item, std::optional<ResultBoard::Digest> digest);

  const control::Context& context_;
  ResultBoard& board_;
  std::deque<Item> queue_;  // The first is being read.
  size_t queued_bytes_ = 0;
};

}  // namespace needlepoint::api
