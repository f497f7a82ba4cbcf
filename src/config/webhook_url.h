// Where a webhook's URL says to post.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace needlepoint {

struct WebhookUrl {
  bool secure = false;
  std::string host;
  uint16_t port = 0;
  std::string host_header;  // As the URL has it: some servers refuse a default port that is added.
  std::string target;
  std::optional<std::string> login;  // "user:password"
};

// None unless it is a valid http:// or https:// URL.
std::optional<WebhookUrl> ParseWebhookUrl(const std::string& url);

}  // namespace needlepoint
