#include "config/webhook_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/url/parse.hpp>
#include <boost/url/url.hpp>

#include "base/typed_text.h"

namespace needlepoint {
namespace {

uint16_t DefaultPort(bool secure) { return secure ? 443 : 80; }

// Boost.URL 1.81 takes whatever cannot go on a host or a port for the start of the path, as in
// `http://a@b@c/` and `http://a:12x/`.
bool HasWholeAuthority(const boost::urls::url_view& url) {
  return url.encoded_path().empty() || url.encoded_path().starts_with('/');
}

}  // namespace

std::string WebhookUrl::HostHeader() const {
  const std::string name = host.find(':') == std::string::npos ? host : '[' + host + ']';
  return port == DefaultPort(secure) ? name : fmt::format("{}:{}", name, port);
}

std::string WebhookUrl::Origin() const { return (secure ? "https://" : "http://") + HostHeader(); }

std::optional<WebhookUrl> ParseWebhookUrl(const std::string& url) {
  const auto parsed = boost::urls::parse_absolute_uri(url);
  if (!parsed || !HasWholeAuthority(*parsed)) return std::nullopt;
  const bool secure = parsed->scheme_id() == boost::urls::scheme::https;
  if (!secure && parsed->scheme_id() != boost::urls::scheme::http) return std::nullopt;
  const std::string host = absl::AsciiStrToLower(std::string(parsed->encoded_host_address()));
  if (host.empty() || host.find('%') != std::string::npos || IsMistypedIp(host) ||
      parsed->host_type() == boost::urls::host_type::ipvfuture) {
    return std::nullopt;
  }
  // Boost's port_number() wraps around for some numbers that are too large.
  uint32_t port = DefaultPort(secure);
  if (parsed->has_port() &&
      (!absl::SimpleAtoi(std::string(parsed->port()), &port) || port == 0 || port > UINT16_MAX)) {
    return std::nullopt;
  }
  WebhookUrl parts{secure, host, static_cast<uint16_t>(port),
                   std::string(parsed->encoded_target())};
  if (!parts.target.starts_with('/')) parts.target.insert(0, "/");
  if (parsed->has_userinfo()) parts.login = parsed->user() + ':' + parsed->password();
  return parts;
}

std::optional<WebhookUrl> ResolveLocation(const WebhookUrl& from, const std::string& location) {
  const std::string base_text = from.Origin() + from.target;
  const std::string reference_text = location.substr(0, location.find('#'));
  const auto base = boost::urls::parse_absolute_uri(base_text);
  const auto reference = boost::urls::parse_uri_reference(reference_text);
  if (!base || !reference) return std::nullopt;
  std::optional<WebhookUrl> to;
  if (reference->has_scheme()) {
    to = ParseWebhookUrl(reference_text);
  } else if (reference->has_authority()) {
    to = ParseWebhookUrl((from.secure ? "https:" : "http:") + reference_text);
  } else if (reference->is_path_absolute()) {
    to = ParseWebhookUrl(from.Origin() + reference_text);
  } else if (boost::urls::url resolved; boost::urls::resolve(*base, *reference, resolved)) {
    to = ParseWebhookUrl(std::string(resolved.buffer()));
  }
  if (to) to->login.reset();
  return to;
}

}  // namespace needlepoint
