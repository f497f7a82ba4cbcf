// Posts JSON to a webhook's URL, by the conventions of an ordinary HTTP client.
#pragma once

#include "config/webhook_url.h"
#include "net/http_client.h"

namespace needlepoint::api {

// It follows a redirect only if that keeps the post, its host and its encryption: a 307 or 308
// within the URL's origin, or from there to https. Any other is an error that says where it leads.
// A 301, 302 or 303 asks for a GET, and often leads to a login page, whose 200 would lose the
// event.
//
// It must outlive the running of its loop.
class WebhookClient {
 public:
  WebhookClient(net::asio::io_context& io, WebhookUrl url) : io_(io), url_(std::move(url)) {}

  // One at a time. The patience is for each request, if there are redirects.
  void Post(std::string body, Nanos patience, net::HttpClient::Done done);

  std::string Origin() const { return url_.Origin(); }

 private:
  void Send(const WebhookUrl& to, int redirects_left, std::string body, Nanos patience,
            net::HttpClient::Done done);
  net::HttpClient& ClientFor(const WebhookUrl& to);

  net::asio::io_context& io_;
  const WebhookUrl url_;
  std::map<std::string, net::HttpClient> clients_;  // By origin: the URL's, and at most one more.
};

// By the server's clock, to the second.
std::optional<Nanos> DateOf(const net::HttpResponse& response);

// How long the answer's Retry-After asks to wait, up to ten minutes. 0 if it has none.
Nanos RetryAfter(const net::HttpResponse& response, Nanos wall_now);

}  // namespace needlepoint::api
