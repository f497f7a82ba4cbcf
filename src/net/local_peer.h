// Who is at the other end of a connection on loopback.
#pragma once

#include "net/socket.h"

namespace needlepoint::net {

// True for a plain connection that neither this user nor root holds open. Always false on a kernel
// without socket diagnostics, which cannot tell.
bool IsFromAnotherUser(Socket& socket);

}  // namespace needlepoint::net
