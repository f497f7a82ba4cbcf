#include "api/webhook.h"

#include "api/limits.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

constexpr Nanos kPatience = 10 * kSecond;
constexpr Nanos kPatiencePerEvent = 40 * kMillisecond;
constexpr int kMaxRejections = 3;

}  // namespace

Webhook::Webhook(net::asio::io_context& io, const WebhookUrl& to, bool batched)
    : client_(io, to), batched_(batched), batch_events_(batched ? kMaxBatchEvents : 1) {}

void Webhook::Send(const Lines& lines, std::function<void(Outcome)> done) {
  std::string body;
  size_t events = 0;
  for (const size_t most = std::min(batch_events_, lines.size()); events < most; ++events) {
    const std::string& line = lines[events].line();
    if (events > 0 && body.size() + line.size() > kMaxBatchBytes) break;
    if (batched_) body += events == 0 ? '[' : ',';
    body += Format(line);
  }
  if (batched_) body += ']';
  Post(std::move(body), events,
       [this, events, done, began = net::SteadyNow()](const auto& response) {
         done(Judge(events, net::SteadyNow() - began, response));
       });
}

void Webhook::Post(std::string body, size_t events, net::HttpClient::Done done) {
  client_.Post(std::move(body), kPatience + kPatiencePerEvent * static_cast<Nanos>(events),
               [this, done = std::move(done)](absl::StatusOr<net::HttpResponse> response) {
                 if (const auto date = response.ok() ? DateOf(*response) : std::nullopt)
                   receivers_lead_ = *date - net::SteadyNow();
                 done(std::move(response));
               });
}

Nanos Webhook::ReceiversTime() const {
  constexpr Nanos kErrorOfDate = 2 * kSecond;
  const Nanos own = net::WallNow();
  const Nanos theirs = receivers_lead_ ? net::SteadyNow() + *receivers_lead_ : own;
  return std::abs(theirs - own) > kErrorOfDate ? theirs : own;
}

bool Webhook::Rejects(const absl::StatusOr<net::HttpResponse>& response) {
  return response.ok() &&
         (response->status == 400 || response->status == 413 || response->status == 422);
}

absl::Status Webhook::FailureOf(const absl::StatusOr<net::HttpResponse>& response) {
  if (!response.ok() || response->status / 100 == 2) return response.status();
  return absl::UnavailableError(fmt::format("it answers {}", response->status));
}

Sink::Outcome Webhook::Judge(size_t events, Nanos took,
                             const absl::StatusOr<net::HttpResponse>& response) {
  const bool rejects = Rejects(response);
  if ((rejects || absl::IsDeadlineExceeded(response.status())) && events > 1) {
    batch_events_ = events / 2;
    return {.failure = response.status()};
  }
  const absl::Status failure = FailureOf(response);
  if (!failure.ok() && (!rejects || ++rejections_ < kMaxRejections)) {
    return {0, failure, response.ok() ? RetryAfter(*response, net::WallNow()) : 0, rejects};
  }
  rejections_ = 0;
  if (batched_ && events == batch_events_ && took < kPatience) {
    batch_events_ = std::min(2 * batch_events_, kMaxBatchEvents);
  }
  return {events, failure, 0, rejects};
}

}  // namespace needlepoint::api
