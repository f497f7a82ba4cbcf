#include "etcd/etcd_health.h"

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/wire.h"
#include "etcd/etcd_json.h"

namespace needlepoint::etcd {
namespace {

constexpr int kElectionsPerProbe = 4;
constexpr Nanos kAskTimeout = 2 * kSecond;
constexpr Nanos kNotesTimeout = 50 * kMillisecond;  // They are written together with the state.
constexpr size_t kMaxStateBytes = 16'384;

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

// Reads a guard's frames, and tells how the line ended, which net::Connection does not.
class LineReader : public std::enable_shared_from_this<LineReader> {
 public:
  LineReader(std::shared_ptr<net::Socket> socket, std::function<void(std::string_view)> on_frame,
             std::function<void(bool in_order)> on_end)
      : socket_(std::move(socket)), on_frame_(std::move(on_frame)), on_end_(std::move(on_end)) {}

  void Read() {
    socket_->async_read_some(net::asio::buffer(block_),
                             [self = shared_from_this()](net::ErrorCode error, size_t bytes) {
                               if (!error) return self->Take(bytes);
                               self->on_end_(error == net::asio::error::eof ||
                                             error == net::asio::ssl::error::stream_truncated);
                             });
  }

 private:
  // Frames that came together are passed on together, so that no timer can come between them.
  void Take(size_t bytes) {
    input_.append(block_.data(), bytes);
    while (input_.size() >= kLengthBytes) {
      const size_t length =
          boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(input_.data()));
      if (length > kMaxStateBytes) return on_end_(false);
      if (input_.size() < kLengthBytes + length) break;
      on_frame_(std::string_view(input_).substr(kLengthBytes, length));
      input_.erase(0, kLengthBytes + length);
    }
    Read();
  }

  static constexpr size_t kLengthBytes = 4;

  const std::shared_ptr<net::Socket> socket_;
  const std::function<void(std::string_view)> on_frame_;
  const std::function<void(bool)> on_end_;
  std::array<char, kMaxStateBytes> block_{};
  std::string input_;
};

}  // namespace

std::string_view HealthName(MemberHealth health) {
  static constexpr std::array kNames = {"up", "no quorum", "unresponsive", "down"};
  return kNames[static_cast<size_t>(health)];
}

std::string GuardAnswer(const GuardState& state, const GuardNotes& notes,
                        const std::vector<std::string>& damaged) {
  std::string frames;
  net::AppendFrame(frames, wire::Encode(state));
  net::AppendFrame(frames, wire::Encode(CountedBackFrom(net::WallNow(), notes)));
  net::AppendFrame(frames, wire::Encode(damaged));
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
  return members_[member].refused && members_[member].hung_up;
}

void EtcdHealth::AskGuard(size_t member, std::function<void(std::optional<GuardState>)> done) {
  struct Question {
    void Finish() {
      if (!done) return;
      asked.asking = false;
      asked.silent = !state && !asked.refused;
      if (state) {
        asked.notes = std::move(notes).value_or(GuardNotes{});
        asked.damaged = std::move(damaged);
        asked.hung_up = false;
        std::swap(asked.line, line);
      }
      if (const auto spare = line.lock()) spare->Abort();
      std::exchange(done, nullptr)(state);
    }

    Member& asked;
    std::function<void(std::optional<GuardState>)> done;
    Nanos began = net::WallNow();
    std::weak_ptr<net::Socket> line;
    std::optional<GuardState> state;
    std::optional<GuardNotes> notes;
    std::vector<std::string> damaged;
  };
  Member& asked = members_[member];
  asked.asking = true;
  const auto question = std::make_shared<Question>(Question{asked, std::move(done)});
  const auto take = [this, question](std::string_view payload) {
    if (!question->done) return;
    if (question->notes) {
      question->damaged =
          wire::Decode<std::vector<std::string>>(payload).value_or(std::vector<std::string>());
    } else if (question->state) {
      const GuardNotes notes = wire::Decode<GuardNotes>(payload).value_or(GuardNotes{});
      question->notes = CountedBackFrom(question->began, notes);
      return;
    } else if (const auto state = wire::Decode<GuardState>(payload);
               state.ok() && state->cluster_id == options_.cluster_id) {
      question->state = *state;
      return loop_.AfterWall(kNotesTimeout, [question] { question->Finish(); });
    }
    question->Finish();
  };
  const auto end = [question](bool in_order) {
    question->Finish();
    question->asked.hung_up |= in_order && question->state;
  };
  net::Dial(loop_.io(), options_.members[member].guard, tls_, kAskTimeout,
            [question, take, end](absl::StatusOr<std::shared_ptr<net::Socket>> socket) {
              question->asked.refused = net::IsRefused(socket.status());
              if (!socket.ok() || !question->done) return question->Finish();
              question->line = *socket;
              std::make_shared<LineReader>(*socket, take, end)->Read();
            });
  loop_.AfterWall(kAskTimeout, [question] { question->Finish(); });
}

}  // namespace needlepoint::etcd
