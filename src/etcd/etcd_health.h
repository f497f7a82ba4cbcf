// Asks etcd's members and their guards how they are, all at once.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "etcd/etcd_recovery.h"
#include "etcd/etcd_server.h"
#include "net/connection.h"
#include "net/http_client.h"
#include "runtime/event_loop.h"

namespace needlepoint::etcd {

inline constexpr Nanos kLongestRoundTrip = 5 * kSecond;  // That a guard measures.

// What a guard tells the others.
struct GuardState {
  std::string cluster_id;
  // Not 0 while etcd is stopped. It differs each time, and the log stays as it is meanwhile.
  uint64_t stop_id = 0;
  Disk disk;
  std::vector<uint64_t> invited;  // The stops that this guard has decided may end.
  uint64_t admitted = 0;  // The stop of the member that is to join this one, with an empty disk.
  ResourceUse use;        // Of the etcd process.
  bool voting = false;    // That process votes, or will once it has a leader.
  bool serving = false;   // That process has been part of a quorum.
  // The latest that it knows of the store that its disk, or that process, belongs to.
  uint64_t term = 0;
  bool removing = false;  // It may be about to remove a member.
};

using GuardStates = std::vector<std::optional<GuardState>>;  // None for a guard that is silent.

// What a guard makes of another member.
enum class Verdict : uint8_t {
  kNone,
  kOutOfReach,  // It would not follow this guard's member.
  kLost,        // Nor has it served for long, or it has to rejoin anyway.
  kFar,         // It serves, but behind slow links: see etcd_distances.h.
};

// What a guard has heard itself, in its last two rounds.
struct Rounds {
  GuardStates now;
  GuardStates earlier;  // None unless it was stopped in both.
};

// What a guard tells after its state. Those of level 1 neither tell nor read it.
struct GuardNotes {
  std::vector<Verdict> verdicts;  // By member.
  // When its store last took an operator's change, by the clock of the host that has these notes.
  std::optional<Nanos> changed;
  bool is_guess = false;  // Its clock was set back, so the change may be far older.
  Rounds heard;           // For two guards that cannot hear each other.
};

// What a guard sends as soon as it accepts a connection.
// `damaged` has the keys of some records that its member's copy has wrong. Guards below level 4
// neither tell nor read that.
std::string GuardAnswer(const GuardState& state, const GuardNotes& notes,
                        const std::vector<std::string>& damaged = {});

enum class MemberHealth : uint8_t {
  kUp,            // It serves a linearizable read.
  kNoQuorum,      // It is alive, and waits for other members or is catching up.
  kUnresponsive,  // Its guard runs etcd, which says nothing: it is paused or overloaded.
  kDown,          // Neither etcd nor its guard answers.
};

std::string_view HealthName(MemberHealth health);

// Answers are in the order of the members, and come within a few seconds. It must outlive the
// running of its loop.
class EtcdHealth {
 public:
  EtcdHealth(runtime::EventLoop& loop, const EtcdOptions& options, const net::Tls& tls);

  void Check(std::function<void(std::vector<MemberHealth>)> done);
  // Does not wait for a guard that was silent the last time, but asks it for the next.
  void AskGuards(std::function<void(GuardStates)> done);

  void AskGuard(size_t member, std::function<void(std::optional<GuardState>)> done);

  // Times a request that the member answers by itself. None if it gives no answer.
  void TimeRoundTrip(size_t member, std::function<void(std::optional<Nanos>)> done);

  // Whether the guard that last answered has hung up, and none ran there when it was last asked.
  bool HasEnded(size_t member) const;
  const GuardNotes& NotesOf(size_t member) const { return members_[member].notes; }  // The latest.
  const std::vector<std::string>& DamagedAt(size_t member) const {
    return members_[member].damaged;
  }

 private:
  struct Member {
    net::HttpClient http;
    bool silent = false;
    bool refused = false;
    bool asking = false;
    GuardNotes notes;
    std::vector<std::string> damaged;
    // That of its last answer. Only a guard that ends closes it in order. A firewall refuses calls
    // just as a host without a guard does, but it resets this line or leaves it open.
    std::weak_ptr<net::Socket> line;
    bool hung_up = false;
  };

  void CheckMember(size_t member, std::function<void(MemberHealth)> done);

  runtime::EventLoop& loop_;
  const EtcdOptions options_;
  const net::Tls tls_;
  std::vector<Member> members_;
};

}  // namespace needlepoint::etcd
