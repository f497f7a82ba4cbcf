// Whether a host in the cluster file is the machine that this process runs on.
#pragma once

#include <string>

namespace needlepoint::net {

// True if the name or address leads to one of its interfaces. It may block on a name server.
bool IsThisMachine(const std::string& host);

}  // namespace needlepoint::net
