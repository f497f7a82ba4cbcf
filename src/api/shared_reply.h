// Makes a costly reply one at a time, however many ask for it.
#pragma once

#include <vector>

#include "api/http.h"

namespace needlepoint::api {

class SharedReply {
 public:
  // `make` must respond exactly once.
  explicit SharedReply(std::function<void(const Respond&)> make) : make_(std::move(make)) {}

  // Gives a reply that was begun after this call.
  void Get(Respond respond);

 private:
  void MakeNext();

  const std::function<void(const Respond&)> make_;
  std::vector<Respond> served_;   // By the reply that is being made.
  std::vector<Respond> waiting_;  // Came after it was begun.
};

}  // namespace needlepoint::api
