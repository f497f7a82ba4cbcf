#include "config/webhook_url.h"

#include <absl/strings/numbers.h>

#include <boost/url/parse.hpp>

namespace needlepoint {

std::optional<WebhookUrl> ParseWebhookUrl(const std::string& url) {
  const auto parsed = boost::urls::parse_absolute_uri(url);
  const bool secure = parsed && parsed->scheme_id() == boost::urls::scheme::https;
  if (!parsed || parsed->host_address().empty() ||
      (!secure && parsed->scheme_id() != boost::urls::scheme::http)) {
    return std::nullopt;
  }
  // Boost's port_number() wraps around for some numbers that are too large.
  uint32_t port = secure ? 443 : 80;
  if (parsed->has_port() &&
      (!absl::SimpleAtoi(std::string(parsed->port()), &port) || port == 0 || port > UINT16_MAX)) {
    return std::nullopt;
  }
  WebhookUrl parts{secure, parsed->host_address(), static_cast<uint16_t>(port),
                   std::string(parsed->encoded_host_and_port()),
                   std::string(parsed->encoded_target())};
  if (!parts.target.starts_with('/')) parts.target.insert(0, "/");
  if (parsed->has_userinfo()) parts.login = parsed->user() + ':' + parsed->password();
  return parts;
}

}  // namespace needlepoint
