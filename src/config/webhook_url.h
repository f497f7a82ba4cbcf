// Where a webhook's URL says to post.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace needlepoint {

struct WebhookUrl {
  bool secure = false;
  std::string host;  // In small letters.
  uint16_t port = 0;
  std::string target;
  std::optional<std::string> login;  // "user:password"

  // Without the scheme's default port, which some servers refuse.
  std::string HostHeader() const;
  // The scheme, host and port. Unlike the rest, they are no secret.
  std::string Origin() const;
};

// None unless it is a valid http:// or https:// URL.
std::optional<WebhookUrl> ParseWebhookUrl(const std::string& url);

// Where a Location header leads from that URL, with no login. None as above.
std::optional<WebhookUrl> ResolveLocation(const WebhookUrl& from, const std::string& location);

}  // namespace needlepoint
