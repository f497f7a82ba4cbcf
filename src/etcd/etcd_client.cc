#include "etcd/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::etcd {
namespace {

constexpr int kElectionsOfPatience = 3;
constexpr Nanos kLeastPatience = 750 * kMillisecond;
constexpr int kMaxPatienceFactor = 8;
constexpr int kPatiencesPerCall = 2;
constexpr Nanos kLeastUsualLatency = 50 * kMillisecond;  // Covers a busy host's scheduling.

bool IsMemberFault(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsAborted(status) ||
         absl::IsDeadlineExceeded(status) || absl::IsCancelled(status);
}

}  // namespace

EtcdClient::EtcdClient(runtime::EventLoop& loop, const EtcdEndpoints& endpoints)
    : loop_(loop),
      current_(loop.Random() % endpoints.members.size()),
      min_patience_(std::max(kLeastPatience, kElectionsOfPatience * endpoints.election_timeout)),
      patience_(min_patience_),
      usual_latency_(kLeastUsualLatency) {
  for (const net::Address& address : endpoints.members) {
    members_.push_back({{loop.io(), address, endpoints.tls, std::nullopt, net::HttpVersion::k2}});
  }
}

void EtcdClient::Avoid(size_t index) {
  if (current_ == index) current_ = (index + 1) % members_.size();
}

void EtcdClient::Call(net::HttpRequest request, Done done) {
  if (queue_.size() == kMaxQueuedCalls) {
    return loop_.AfterWall(0, [done = std::move(done)] {
      done(absl::UnavailableError("too many calls are waiting for the store"));
    });
  }
  const auto call =
      std::make_shared<Pending>(Pending{std::move(request), std::move(done), patience_,
                                        net::SteadyNow() + kPatiencesPerCall * patience_});
  call->request.patience_if_slow = kPatiencesPerCall * kMaxPatienceFactor * min_patience_;
  queue_.push_back(call);
  StartQueued();
}

void EtcdClient::StartQueued() {
  while (in_flight_.size() < kMaxCallsInFlight && !queue_.empty()) {
    const SharedCall call = std::move(queue_.front());
    queue_.pop_front();
    in_flight_.push_back(call);
    if (const Nanos now = net::SteadyNow(); now < call->give_up) {
      Attempt(call);
      Attend(call, now);
    } else {
      loop_.AfterWall(0, [this, call] { Finish(call, absl::UnavailableError("etcd is busy")); });
    }
  }
}

void EtcdClient::Attempt(const SharedCall& call) {
  const Route route{current_, term_};
  const auto answered = [this, call, route,
                         sent = net::SteadyNow()](absl::StatusOr<net::HttpResponse> response) {
    std::erase(call->waiting, route);
    absl::StatusOr<Reply> reply = ReadReply(std::move(response));
    if (!IsMemberFault(reply.status())) {
      NoteLatency(net::SteadyNow() - sent);
      backoff_.Reset();
      next_probes_ = 0;
      if (!reply.ok()) return Finish(call, reply.status());
      Heard(route.member, reply->header);
      Finish(call,
             Answer{*std::move(reply), call->copies > 1, route.member, std::move(call->request)});
      if (route.member == current_) ResendStranded();
      return;
    }
    Avoid(route.member);
    if (absl::IsUnavailable(reply.status())) --call->copies;
    if (call->waiting.empty()) Retry(call, reply.status());
  };
  ++call->copies;
  call->waiting.push_back(route);
  call->cancels.push_back(member(current_).Send(call->request, min_patience_, answered));
}

void EtcdClient::Retry(const SharedCall& call, const absl::Status& failure) {
  const Nanos now = net::SteadyNow();
  if (now >= call->give_up) return Finish(call, absl::UnavailableError(failure.message()));
  loop_.AfterWall(backoff_.Next(now, loop_.Random()), [this, call] {
    if (call->done && call->waiting.empty()) Attempt(call);
  });
}

void EtcdClient::Finish(const SharedCall& call, absl::StatusOr<Answer> outcome) {
  for (const auto& cancel : std::exchange(call->cancels, {})) cancel();
  std::erase(in_flight_, call);
  StartQueued();
  std::exchange(call->done, nullptr)(std::move(outcome));
}

void EtcdClient::NoteLatency(Nanos latency) {
  patience_ = std::clamp(std::max(patience_ * 3 / 4, 3 * latency), min_patience_,
                         kMaxPatienceFactor * min_patience_);
  // In small steps, so that one large or delayed call does not move it far.
  const Nanos step = std::clamp(latency, usual_latency_ * 3 / 4, usual_latency_ * 5 / 4);
  usual_latency_ = std::clamp(step, kLeastUsualLatency, min_patience_ / 3);
}

void EtcdClient::Attend(const std::weak_ptr<Pending>& weak, Nanos began) {
  loop_.AfterWall(usual_latency_, [this, weak, began] {
    const SharedCall call = weak.lock();
    if (!call || !call->done) return;
    const Nanos now = net::SteadyNow();
    // A turn late: if it was this process that stood still, the answer is already here.
    if (std::exchange(call->overdue, now >= call->give_up) && !call->waiting.empty()) {
      patience_ = std::clamp(2 * call->patience, patience_, kMaxPatienceFactor * min_patience_);
      const net::Address& silent = member(call->waiting.back().member).address();
      return Finish(call, absl::UnavailableError(silent.ToString() + ": no answer in time"));
    }
    const bool slow = now - std::max(began, members_[current_].heard) >= 2 * usual_latency_;
    if (slow && members_.size() > 1 && now >= next_probes_) {
      next_probes_ = now + backoff_.Next(now, loop_.Random());
      for (size_t index = 0; index < members_.size(); ++index) Probe(index);
    }
    Attend(weak, began);
  });
}

void EtcdClient::Probe(size_t index) {
  if (std::exchange(members_[index].probing, true)) return;
  const auto answered = [this, index,
                         sent = net::SteadyNow()](absl::StatusOr<net::HttpResponse> response) {
    members_[index].probing = false;
    const absl::StatusOr<Reply> reply = ReadReply(std::move(response));
    if (!reply.ok()) return;
    Heard(index, reply->header);
    if (index == current_) return ResendStranded();
    // When the whole store has stalled, the member in use answers at about the same time.
    loop_.AfterWall(usual_latency_, [this, index, sent] {
      if (members_[current_].heard < sent) current_ = index;
      ResendStranded();
    });
  };
  net::HttpRequest probe = QuorumCall();
  probe.patience_if_slow = kMaxPatienceFactor * min_patience_;
  member(index).Send(std::move(probe), min_patience_, answered);
}

void EtcdClient::Heard(size_t index, const Header& header) {
  members_[index].heard = net::SteadyNow();
  term_ = std::max(term_, header.term);
}

// A member never answers a write that it passed to a leader that was then lost.
void EtcdClient::ResendStranded() {
  const auto promising = [this](const Route& route) {
    return route.member == current_ && (route.term == 0 || route.term == term_);
  };
  for (const SharedCall& call : in_flight_) {
    if (std::ranges::any_of(call->waiting, promising) || net::SteadyNow() >= call->give_up)
      continue;
    spdlog::debug("sending a call again, to etcd member {} in term {}", current_, term_);
    Attempt(call);
  }
}

}  // namespace needlepoint::etcd
