// Typed text that programs read in different ways, and that is therefore refused.
#pragma once

#include <string>
#include <string_view>

namespace needlepoint {

// As in `010`, which may be octal, or `000`, which may be the end of `5,000`. A sign may come
// first.
bool HasLeadingZero(std::string_view number);

// Ends in a number, but is no IPv4 address in the usual form. A resolver would take `192.0.2.010`
// for 192.0.2.8, and `192.0.2` for 192.0.0.2.
bool IsMistypedIp(const std::string& host);

}  // namespace needlepoint
