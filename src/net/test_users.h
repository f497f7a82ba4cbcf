// For tests: sockets that belong to another user.
#pragma once

#include <sys/fsuid.h>
#include <unistd.h>

namespace needlepoint::net {

// While it lives, the sockets that this thread opens are nobody's.
class AsAnotherUser {
 public:
  static bool Possible() {
    const AsAnotherUser trial;
    return geteuid() == 0 && setfsuid(kNobody) == kNobody;
  }

  AsAnotherUser() { setfsuid(kNobody); }
  AsAnotherUser(const AsAnotherUser&) = delete;
  AsAnotherUser& operator=(const AsAnotherUser&) = delete;
  ~AsAnotherUser() { setfsuid(geteuid()); }

 private:
  static constexpr int kNobody = 65'534;
};

}  // namespace needlepoint::net
