// Keeps a Prometheus Alertmanager's alerts the same as the cluster's.
#pragma once

#include "api/webhook.h"
#include "delivery/alerter.h"

namespace needlepoint::api {

// Alertmanager forgets an alert when it restarts, or has not heard of it for some minutes. So each
// refresh posts all that are firing.
class Alertmanager : public Webhook {
 public:
  // The URL is that of its own page.
  Alertmanager(net::asio::io_context& io, const control::Context& context, const WebhookUrl& url);

  std::string Name() const override { return "The Alertmanager at " + Origin(); }
  bool IsMisledByRepeats() const override { return true; }
  std::string Memory() const override;
  void Recall(const std::string& memory) override;
  void Send(const Lines& lines, std::function<void(Outcome)> done) override;
  void Refresh(bool is_first, std::function<void(absl::Status)> done) override;
  bool HasReposts() const override { return reposts_.has_value(); }
  void Repost(std::function<void(absl::Status)> done) override;
  void DropReposts() override { reposts_.reset(); }

 private:
  // All of an alert's labels that can change.
  struct Guise {
    std::string query_labels;  // As JSON.
    bool is_certain = false;
    auto operator<=>(const Guise&) const = default;
  };

  // What a refresh has yet to post.
  struct Reposts {
    delivery::OpenAlerts firing;
    std::vector<std::string> described;           // Those that come before them.
    std::set<std::string, std::less<>> outdated;  // The ids that have had an event since.
    size_t most = kMaxBatchEvents;                // In one post.
  };

  std::string Format(const std::string& event) override;
  void DescribeMore();
  void EndPost(bool taken);

  const control::Context& context_;
  // Alertmanager knows an alert by its labels, so when they change, it must end under the old ones.
  std::map<std::string, Guise> posted_;                  // By id.
  std::map<std::string, std::optional<Guise>> posting_;  // What the post under way changes or ends.
  std::optional<Reposts> reposts_;
  std::map<std::string, Nanos> paging_;  // By id, until when an alert must fire to be sure to page.
};

}  // namespace needlepoint::api
