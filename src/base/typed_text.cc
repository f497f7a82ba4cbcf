#include "base/typed_text.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>

namespace needlepoint {

bool HasLeadingZero(std::string_view number) {
  if (number.starts_with('-') || number.starts_with('+')) number.remove_prefix(1);
  return number.size() > 1 && number[0] == '0' &&
         (absl::ascii_isdigit(number[1]) || number[1] == '_');
}

bool IsMistypedIp(const std::string& host) {
  in_addr ip{};
  if (host.find(':') != std::string::npos || inet_pton(AF_INET, host.c_str(), &ip) == 1)
    return false;
  const std::string last = host.substr(host.rfind('.') + 1);
  return inet_aton(host.c_str(), &ip) != 0 ||
         (!last.empty() && std::ranges::all_of(last, absl::ascii_isdigit));
}

}  // namespace needlepoint
