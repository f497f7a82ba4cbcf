// Posts alert events to one URL.
#pragma once

#include "api/sink.h"
#include "api/webhook_client.h"

namespace needlepoint::api {

class Webhook : public Sink {
 public:
  // If it is `batched`, each body is an array.
  Webhook(net::asio::io_context& io, const WebhookUrl& to, bool batched);

  std::string Name() const override { return "The webhook at " + Origin(); }
  size_t MostLines() const override { return batch_events_; }
  void Send(const Lines& lines, std::function<void(Outcome)> done) override;
  void Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) override {
    done(absl::OkStatus());
  }

 protected:
  // What stands for the event in a body.
  virtual std::string Format(const std::string& event) { return event; }

  void Post(std::string body, size_t events, net::HttpClient::Done done);
  // The time by the receiver's clock, if its answers have shown that to be far from this host's.
  Nanos ReceiversTime() const;
  std::string Origin() const { return client_.Origin(); }
  // It then blames the body itself; sending that for ever would hold up all the later ones.
  static bool Rejects(const absl::StatusOr<net::HttpResponse>& response);
  static absl::Status FailureOf(const absl::StatusOr<net::HttpResponse>& response);

 private:
  Outcome Judge(size_t events, Nanos took, const absl::StatusOr<net::HttpResponse>& response);

  WebhookClient client_;
  const bool batched_;
  // Halved while the receiver rejects batches, to find the event at fault, or is too slow for them.
  size_t batch_events_;
  std::optional<Nanos> receivers_lead_;  // Of its clock, over the steady one.
  int rejections_ = 0;                   // Of the first event.
};

}  // namespace needlepoint::api
