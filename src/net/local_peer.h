// Who is at the other end of a connection on loopback.
#pragma once

#include "net/socket.h"

namespace needlepoint::net {

// False on a kernel without socket diagnostics.
bool CanTellUsersApart();

// True for a plain connection that neither this user nor root holds open. Also if that
// cannot be told.
bool IsFromAnotherUser(Socket& socket);

// The same for a connection that this process dialed, which its server may not have accepted yet.
// `owner` is trusted too.
bool IsToAnotherUser(Socket& socket, uid_t owner);

}  // namespace needlepoint::net
