#include "api/shared_reply.h"

#include <utility>

namespace needlepoint::api {

void SharedReply::Get(Respond respond) {
  waiting_.push_back(std::move(respond));
  MakeNext();
}

void SharedReply::MakeNext() {
  if (!served_.empty() || waiting_.empty()) return;
  served_.swap(waiting_);
  make_([this](const Reply& reply) {
    for (const Respond& respond : std::exchange(served_, {})) respond(reply);
    MakeNext();
  });
}

}  // namespace needlepoint::api
