// Keeps the costly reads of clients from crowding out changes, alerts and each other.
#pragma once

#include <list>

#include "api/http.h"

namespace needlepoint::api {

// A few reads run at once. Tokens take turns, and those with a label leave room for the others.
class ReadQueue {
 public:
  using Work = std::function<void(const Respond&)>;  // It must respond exactly once.

  // Answers with 429 if too many of the caller's wait, or if the client leaves meanwhile.
  void Run(const Call& call, Work work, Respond respond);

 private:
  struct Read {
    std::stop_token client_left;
    Work work;
    Respond respond;
  };
  struct Line {
    std::string name;
    bool is_limited = false;
    size_t running = 0;
    std::list<Read> waiting;
  };

  bool HasRoomFor(const Line& line);
  void StartWaiting();

  std::list<Line> lines_;  // One for each token that has reads, in the order of their turns.
  std::map<bool, size_t> running_;  // By whether their token is limited.
  bool starting_ = false;
};

}  // namespace needlepoint::api
