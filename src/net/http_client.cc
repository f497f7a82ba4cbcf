#include "net/http_client.h"

#include "net/http_exchange.h"

namespace needlepoint::net {

HttpClient::HttpClient(asio::io_context& io, Address address, Tls tls, std::optional<uid_t> owner,
                       HttpVersion version)
    : pool_(std::make_shared<HttpPool>(io, std::move(address), std::move(tls), owner, version)) {}

const Address& HttpClient::address() const { return pool_->address(); }

HttpClient::Cancel HttpClient::Send(HttpRequest request, Nanos patience, Done done,
                                    std::function<void(std::string_view)> on_body) {
  const auto make = pool_->version() == HttpVersion::k1 ? MakeHttp1Exchange : MakeHttp2Exchange;
  const std::shared_ptr<HttpExchange> exchange =
      make({pool_, std::move(request), patience, std::move(done), std::move(on_body)});
  exchange->Start();
  return [weak = std::weak_ptr(exchange)] {
    if (const auto live = weak.lock()) live->Abandon();
  };
}

}  // namespace needlepoint::net
