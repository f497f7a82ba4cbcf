#include "etcd/etcd_health.h"

#include <array>

#include "base/wire.h"
#include "etcd/etcd_json.h"

namespace needlepoint::etcd {
namespace {

constexpr int kElectionsPerProbe = 4;
constexpr Nanos kAskTimeout = 2 * kSecond;
constexpr Nanos kNotesTimeout = 50 * kMillisecond;  // They are written together with the state.
constexpr size_t kMaxStateBytes = 16'384;
constexpr int kRefusalsOfAFirewall = 3;  // The first may overtake the news that a line has closed.

// Hosts' clocks may differ, so a time travels as an age. This turns either into the other.
GuardNotes CountedBackFrom(Nanos wall, GuardNotes notes) {
  if (notes.changed) notes.changed = wall - *notes.changed;
  return notes;
}

// Calls `ask(member, answer)` for each member, and `done` once all have answered.
template <typename T, typename Ask>
void Gather(size_t members, const Ask& ask, std::function<void(std::vector<T>)> done) {
  struct Round {
    std::vector<T> answers;
    size_t pending;
    std::function<void(std::vector<T>)> done;
  };
  const auto round =
      std::make_shared<Round>(Round{std::vector<T>(members), members, std::move(done)});
  for (size_t member = 0; member < members; ++member) {
    ask(member, [round, member](T answer) {
      round->answers[member] = std::move(answer);
      if (--round->pending == 0) round->done(std::move(round->answers));
    });
  }
}

}  // namespace

std::string_view HealthName(MemberHealth health) {
  static constexpr std::array kNames = {"up", "no quorum", "unresponsive", "down"};
  return kNames[static_cast<size_t>(health)];
}

std::string GuardAnswer(const GuardState& state, const GuardNotes& notes) {
  std::string frames;
  net::AppendFrame(frames, wire::Encode(state));
  net::AppendFrame(frames, wire::Encode(CountedBackFrom(net::WallNow(), notes)));
  return frames;
}

EtcdHealth::EtcdHealth(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls)
    : loop_(loop), options_(options), tls_(tls) {
  for (const EtcdMember& member : options.members) {
    members_.push_back({{loop.io(), member.address, tls}});
  }
}

void EtcdHealth::Check(std::function<void(std::vector<MemberHealth>)> done) {
  Gather(members_.size(), std::bind_front(&EtcdHealth::CheckMember, this), std::move(done));
}

void EtcdHealth::AskGuards(std::function<void(GuardStates)> done) {
  const auto ask = [this](size_t member,
                          const std::function<void(std::optional<GuardState>)>& answer) {
    if (!members_[member].silent) return AskGuard(member, answer);
    if (!members_[member].asking) AskGuard(member, [](const auto&) {});
    loop_.AfterWall(0, [answer] { answer(std::nullopt); });
  };
  Gather(members_.size(), ask, std::move(done));
}

void EtcdHealth::CheckMember(size_t member, std::function<void(MemberHealth)> done) {
  const Nanos patience = std::max(kSecond, kElectionsPerProbe * options_.election_timeout);
  members_[member].http.Send(
      QuorumProbe(), patience,
      [this, member, done = std::move(done)](const absl::StatusOr<net::HttpResponse>& response) {
        if (GatewayAnswer(response).ok()) return done(MemberHealth::kUp);
        if (response.ok()) return done(MemberHealth::kNoQuorum);
        AskGuard(member, [done](const std::optional<GuardState>& guard) {
          // etcd answers nobody until it has joined a quorum.
          done(!guard           ? MemberHealth::kDown
               : guard->serving ? MemberHealth::kUnresponsive
                                : MemberHealth::kNoQuorum);
        });
      });
}

void EtcdHealth::TimeRoundTrip(size_t member, std::function<void(std::optional<Nanos>)> done) {
  members_[member].http.Send(
      {.method = "GET", .target = "/version"}, kLongestRoundTrip,
      [done = std::move(done), sent = net::SteadyNow()](const auto& response) {
        done(response.ok() ? std::optional(net::SteadyNow() - sent) : std::nullopt);
      });
}

bool EtcdHealth::HasEnded(size_t member) const {
  const Member& asked = members_[member];
  return asked.refused && asked.line.expired() && asked.refusals_beside_line < kRefusalsOfAFirewall;
}

void EtcdHealth::AskGuard(size_t member, std::function<void(std::optional<GuardState>)> done) {
  struct Question {
    void Finish() {
      if (!done) return;
      asked.asking = false;
      asked.silent = !state && !asked.refused;
      if (state) {
        asked.notes = std::move(notes);
        asked.refusals_beside_line = 0;
        std::swap(asked.line, connection);
      }
      if (const auto spare = connection.lock()) spare->Close();
      std::exchange(done, nullptr)(std::move(state));
    }

    Member& asked;
    std::function<void(std::optional<GuardState>)> done;
    Nanos began = net::WallNow();
    std::weak_ptr<net::Connection> connection;
    std::optional<GuardState> state;
    GuardNotes notes;
  };
  Member& asked = members_[member];
  asked.asking = true;
  const auto question = std::make_shared<Question>(Question{asked, std::move(done)});
  const auto take = [this, question](net::Connection&, std::string_view payload) {
    if (question->state) {
      const GuardNotes notes = wire::Decode<GuardNotes>(payload).value_or(GuardNotes{});
      question->notes = CountedBackFrom(question->began, notes);
    } else if (const auto state = wire::Decode<GuardState>(payload);
               state.ok() && state->cluster_id == options_.cluster_id) {
      question->state = *state;
      return loop_.AfterWall(kNotesTimeout, [question] { question->Finish(); });
    }
    question->Finish();
  };
  const net::Connection::Handlers handlers = {take, [question](auto&) { question->Finish(); }};
  net::Dial(loop_.io(), options_.members[member].guard, tls_, kAskTimeout,
            [question, handlers, &asked](absl::StatusOr<std::shared_ptr<net::Socket>> socket) {
              asked.refused = net::IsRefused(socket.status());
              if (asked.refused && !asked.line.expired()) ++asked.refusals_beside_line;
              if (!socket.ok() || !question->done) return question->Finish();
              const auto connection =
                  std::make_shared<net::Connection>(*socket, handlers, kMaxStateBytes);
              question->connection = connection;
              connection->Start();
            });
  loop_.AfterWall(kAskTimeout, [question] { question->Finish(); });
}

}  // namespace needlepoint::etcd
