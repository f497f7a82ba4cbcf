#include "config/webhook_url.h"

#include <boost/url/parse.hpp>

namespace needlepoint {

std::optional<WebhookUrl> ParseWebhookUrl(const std::string& url) {
  const auto parsed = boost::urls::parse_absolute_uri(url);
  const bool secure = parsed && parsed->scheme_id() == boost::urls::scheme::https;
  if (!parsed || parsed->host_address().empty() || (parsed->has_port() && !parsed->port_number()) ||
      (!secure && parsed->scheme_id() != boost::urls::scheme::http)) {
    return std::nullopt;
  }
  const uint16_t port = parsed->has_port() ? parsed->port_number() : secure ? 443 : 80;
  WebhookUrl parts{secure, parsed->host_address(), port,
                   std::string(parsed->encoded_host_and_port()),
                   std::string(parsed->encoded_target())};
  if (!parts.target.starts_with('/')) parts.target.insert(0, "/");
  if (parsed->has_userinfo()) parts.login = parsed->user() + ':' + parsed->password();
  return parts;
}

}  // namespace needlepoint
