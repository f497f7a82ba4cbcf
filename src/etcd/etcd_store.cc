#include "etcd/etcd_store.h"

#include <algorithm>
#include <set>

#include "etcd/etcd_witness.h"
#include "store/change_key.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

// After events, a member leaves out one progress notice.
constexpr Nanos kWatchSilenceLimit = 3 * kWatchProgressPeriod;
constexpr Nanos kSlowWatchSilenceLimit = 8 * kWatchSilenceLimit;
constexpr Nanos kWatchRetryDelay = 50 * kMillisecond;
constexpr Nanos kWatchRetrySpread = 200 * kMillisecond;
constexpr Nanos kWatchIdleLimit = 2 * kSecond;
constexpr size_t kStreamsPerWatch = 2;
constexpr size_t kMaxWatchBufferBytes = 8 << 20;
// A member queues so many messages for a stream. If that queue is full when the stream's next
// revision is compacted away, etcd before 3.4.31 skips ahead without a word.
constexpr size_t kWatchQueueMessages = 128;
constexpr size_t kMessagesBetweenChecks = kWatchQueueMessages / 4;

constexpr char kRestored[] = "the store was restored from an earlier state, or replaced";
constexpr char kNoRoom[] = "the store has no room for results";

bool PutsAResult(const store::Operation& operation) {
  return operation.kind == store::Operation::Kind::kPut &&
         operation.range.first.starts_with(store::kResults.prefix);
}

std::optional<std::string> ChangeIn(const store::Txn& txn) {
  for (const store::Operation& step : txn.then) {
    if (step.kind == store::Operation::Kind::kPut && step.range.first == store::kChangeKey)
      return step.value;
  }
  return std::nullopt;
}

bool HasDamage(const std::vector<store::Entry>& entries) {
  return std::ranges::any_of(
      entries, [](const store::Entry& entry) { return ChecksumOf(entry) == Checksum::kFails; });
}

store::Condition EpochIs(const std::string& epoch) {
  if (epoch.empty()) return store::NoKeyIn({store::kEpochKey});
  return {
      .kind = store::Condition::Kind::kValueEquals, .range = {store::kEpochKey}, .value = epoch};
}

}  // namespace

// One etcd watch, which outlives a Wait and serves the next that carries on from it. A new watch
// for each Wait would be slow: etcd catches up watches that start in the past only every 100 ms.
//
// A member that is lost looks like one with nothing to say, for seconds. So the watch has a
// stream at each of two members, and takes each revision from the first that gives it.
class EtcdStore::Watch : public std::enable_shared_from_this<Watch> {
 public:
  using Done = std::function<void(absl::StatusOr<store::Changes>)>;

  Watch(runtime::EventLoop& loop, EtcdClient& client, store::KeyRange range, store::Revision after,
        std::function<void()> on_reopened)
      : loop_(loop),
        client_(client),
        on_reopened_(std::move(on_reopened)),
        range_(std::move(range)),
        handed_over_(after) {
    held_.through = after;
    for (size_t i = 0; i < std::min(kStreamsPerWatch, client.size()); ++i) {
      streams_.push_back({.member = (client.current() + i) % client.size()});
    }
  }
  ~Watch() { CloseAll(); }

  bool CanServe(const store::KeyRange& range, store::Revision after) const {
    return !done_ && failure_.ok() && range.first == range_.first && range.end == range_.end &&
           after >= handed_over_;
  }
  bool IsAbandoned() const { return !done_ && net::SteadyNow() - last_used_ > kWatchIdleLimit; }

  void Serve(store::Revision after, Done done) {
    std::erase_if(held_.puts, [&](const store::Entry& entry) { return entry.modified <= after; });
    held_.through = std::max(held_.through, after);
    done_ = std::move(done);
    for (Stream& stream : streams_) Open(stream);
    Later(held_.puts.empty() ? kWaitTimeout : 0, [this, turn = ++turn_] {
      if (turn == turn_) HandOver();
    });
  }

  // Restarts a stream at a member that has just answered, rather than wait out TCP's back-off.
  void Reconnect(size_t member) {
    const auto there = std::ranges::find(streams_, member, &Stream::member);
    Stream& stream = there == streams_.end() ? streams_.front() : *there;
    Close(stream);
    stream.member = member;
    if (done_) Open(stream);
  }

 private:
  struct Stream {
    size_t member = 0;
    net::HttpClient::Cancel cancel;  // Null while it is closed.
    std::string received;            // The start of a message.
    net::Backoff backoff;
    bool created_before = false;
    store::Revision through = 0;  // Of its own messages.
    size_t messages = 0;          // Since it was opened, like the next.
    size_t sound_messages = 0;    // No gap can come before so many.
    net::HttpClient::Cancel cancel_check;
  };

  void Later(Nanos delay, std::function<void()> callback) {
    loop_.AfterWall(delay, [weak = weak_from_this(), callback = std::move(callback)] {
      if (const auto self = weak.lock()) callback();
    });
  }

  void Open(Stream& stream) {
    if (stream.cancel || !failure_.ok()) return;
    stream.received.clear();
    stream.through = held_.through;
    stream.messages = 0;
    stream.sound_messages = kWatchQueueMessages;
    net::HttpRequest request = WatchCall(range_, held_.through);
    request.patience_if_slow = kSlowWatchSilenceLimit;
    stream.cancel = client_.member(stream.member)
                        .Send(
                            std::move(request), kWatchSilenceLimit,
                            [this, &stream](const auto&) { Move(stream); },
                            [this, &stream](std::string_view bytes) { Receive(stream, bytes); });
  }

  static void Close(Stream& stream) {
    if (const auto cancel = std::exchange(stream.cancel, nullptr)) cancel();
    if (const auto cancel = std::exchange(stream.cancel_check, nullptr)) cancel();
  }
  void CloseAll() { std::ranges::for_each(streams_, Close); }

  // To a member that has no stream, if there is one.
  void Move(Stream& stream) {
    client_.Avoid(stream.member);
    for (size_t step = 1; step < client_.size(); ++step) {
      const size_t member = (stream.member + step) % client_.size();
      if (std::ranges::count(streams_, member, &Stream::member) > 0) continue;
      stream.member = member;
      break;
    }
    Reopen(stream,
           std::max(kWatchRetryDelay + static_cast<Nanos>(loop_.Random() % kWatchRetrySpread),
                    stream.backoff.Next(net::SteadyNow(), loop_.Random())));
  }

  void Reopen(Stream& stream, Nanos delay) {
    Close(stream);
    Later(delay, [this, &stream] {
      if (done_) Open(stream);
    });
  }

  // A gap that opens from now on lies behind a whole queue of messages that are still to come. One
  // that has opened already shows as a compaction past the stream's revision.
  void CheckForGap(Stream& stream) {
    const auto answered = [&stream,
                           sound = stream.messages + kWatchQueueMessages](const auto& response) {
      stream.cancel_check = nullptr;
      if (ReadReply(response).ok()) stream.sound_messages = sound;
    };
    stream.cancel_check =
        client_.member(stream.member)
            .Send(HistoryCall(range_.first, stream.through), kWatchSilenceLimit, answered);
  }

  void Receive(Stream& stream, std::string_view bytes) {
    const std::shared_ptr<Watch> alive = shared_from_this();
    std::string_view unread = stream.received += bytes;
    while (stream.cancel) {
      std::optional<absl::StatusOr<WatchNews>> news = TakeWatchNews(unread);
      if (!news) break;
      news->ok() ? Note(stream, **news) : Move(stream);
    }
    stream.received.erase(0, stream.received.size() - unread.size());
    if (!held_.puts.empty() || !failure_.ok()) HandOver();
    if (held_bytes_ > kMaxWatchBufferBytes) CloseAll();
  }

  void Note(Stream& stream, WatchNews& news) {
    // A stream that lags may have lost only what the other has given.
    if (news.compacted > held_.through + 1) {
      failure_ = absl::OutOfRangeError("that revision has been compacted away");
      return CloseAll();
    }
    if (news.canceled) return Move(stream);
    if (HasDamage(news.puts) && IsWorthAnotherMember(stream, news)) return Move(stream);
    if (news.created) {
      if (std::exchange(stream.created_before, true)) on_reopened_();
      return;
    }
    stream.backoff.Reset();
    // A new stream is told if what it asks for is gone.
    if (++stream.messages > stream.sound_messages) return Reopen(stream, 0);
    Take(stream, news);
    if (stream.messages % kMessagesBetweenChecks == 0 && !stream.cancel_check) CheckForGap(stream);
  }

  // Whether one is left that has not given this stretch of revisions with damage.
  bool IsWorthAnotherMember(const Stream& stream, const WatchNews& news) {
    if (held_.through >= damaged_through_) damaged_at_.clear();
    damaged_through_ = news.puts.back().modified;
    damaged_at_.insert(stream.member);
    return damaged_at_.size() < client_.size();
  }

  void Take(Stream& stream, WatchNews& news) {
    // The header's revision says how far the watch has come only in a progress notice.
    if (news.puts.empty()) stream.through = std::max(stream.through, news.header.revision);
    for (store::Entry& entry : news.puts) {
      stream.through = std::max(stream.through, entry.modified);
      if (entry.modified <= held_.through) continue;
      held_bytes_ += sizeof entry + entry.key.size() + entry.value.size();
      held_.puts.push_back(std::move(entry));
    }
    held_.through = std::max(held_.through, stream.through);
  }

  void HandOver() {
    const Done done = std::exchange(done_, nullptr);
    if (!done) return;
    last_used_ = net::SteadyNow();
    if (held_.puts.empty() && !failure_.ok()) return done(failure_);
    handed_over_ = held_.through;
    held_bytes_ = 0;
    done(store::Changes{std::exchange(held_.puts, {}), held_.through});
  }

  runtime::EventLoop& loop_;
  EtcdClient& client_;
  const std::function<void()> on_reopened_;
  const store::KeyRange range_;
  store::Revision handed_over_;
  store::Changes held_;  // Every put in (handed_over_, held_.through].
  size_t held_bytes_ = 0;
  absl::Status failure_;
  std::set<size_t> damaged_at_;  // The members that have given damage, up to this revision:
  store::Revision damaged_through_ = 0;

  Done done_;
  uint64_t turn_ = 0;
  Nanos last_used_ = 0;

  std::vector<Stream> streams_;  // Never resized, as callbacks point into it.
};

EtcdStore::EtcdStore(runtime::EventLoop& loop, const EtcdEndpoints& endpoints)
    : loop_(loop), client_(loop, endpoints), compactor_(loop, endpoints, client_) {
  loop_.Every(kWatchIdleLimit, [this] {
    watches_.remove_if([](const std::shared_ptr<Watch>& watch) { return watch->IsAbandoned(); });
  });
}

EtcdStore::~EtcdStore() = default;

bool IsRestoredStore(const absl::Status& status) { return status.message() == kRestored; }

void EtcdStore::Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  const bool needs_room = !txn.makes_room && std::ranges::any_of(txn.then, PutsAResult);
  if (needs_room && crowded_) return RunIfRoomy(std::move(txn), std::move(done));
  checksums_.AddTo(txn);
  if (needs_room) {
    txn.conditions.push_back(store::NoKeyIn({store::kCrowdedKey}));
    txn.otherwise.push_back(store::Get({store::kCrowdedKey}));
  }
  // Reading the epoch also keeps a transaction from being empty, which etcd would answer from the
  // member's own, possibly stale, copy.
  const bool fenced = epoch_.has_value();
  if (fenced) txn.conditions.push_back(EpochIs(*epoch_));
  if (!fenced) txn.then.push_back(store::Get({store::kEpochKey}));
  txn.otherwise.push_back(store::Get({store::kEpochKey}));
  // A write in either branch sends all of it through the log, where no state is old.
  if (txn.for_client) txn.otherwise.push_back(store::Delete({std::string(1, '\0')}));
  auto answered = [this, fenced, needs_room, for_client = txn.for_client, seen = latest_,
                   written = checksums_.WhenWritten(txn),
                   done = std::move(done)](absl::StatusOr<store::TxnResult> read) {
    if (!read.ok()) return done(read.status());
    store::TxnResult& result = *read;
    if (result.revision < seen) return ExplainStepBack(seen, 0, done);
    latest_ = std::max(latest_, result.revision);
    if (result.succeeded) written(result.revision);
    if (for_client && !result.succeeded && !result.entries.empty()) result.entries.pop_back();
    if (!fenced || !result.succeeded) {
      if (absl::Status same = TakeEpoch(result); !same.ok()) return done(same);
    }
    if (needs_room && !result.succeeded && !result.entries.empty()) {
      crowded_ = !result.entries.back().empty();
      if (crowded_) return done(absl::ResourceExhaustedError(kNoRoom));
      result.entries.pop_back();
    }
    done(std::move(result));
  };
  Call(TxnCall(txn), 0, ChangeIn(txn), std::move(answered));
}

void EtcdStore::Call(net::HttpRequest request, size_t refused, std::optional<std::string> change,
                     std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  client_.Call(
      std::move(request), [this, refused, change = std::move(change),
                           done = std::move(done)](absl::StatusOr<EtcdClient::Answer> answer) {
        NoteOutcome(answer.status());
        if (!answer.ok()) return done(answer.status());
        absl::StatusOr<store::TxnResult> read = ReadTxnResult(answer->reply);
        if (!read.ok()) return done(read.status());
        if (refused + 1 < client_.size() && std::ranges::any_of(read->entries, HasDamage)) {
          client_.Avoid(answer->member);
          return Call(std::move(answer->request), refused + 1, change, done);
        }
        read->repeated = answer->repeated || refused > 0;
        for (std::vector<store::Entry>& entries : read->entries) {
          for (store::Entry& entry : entries) checksums_.RemoveFrom(entry);
        }
        if (!change || !read->succeeded) return done(std::move(read));
        FindWitness(client_, answer->member, {store::kChangeKey, *change, read->revision},
                    [done, result = *read](const absl::Status& seen) {
                      seen.ok() ? done(result) : done(seen);
                    });
      });
}

// etcd logs a transaction whole even if its conditions fail, so results wait for room by reading.
void EtcdStore::RunIfRoomy(store::Txn txn,
                           std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  Run({.then = {store::Get({store::kCrowdedKey})}},
      [this, txn = std::move(txn),
       done = std::move(done)](const absl::StatusOr<store::TxnResult>& read) mutable {
        if (!read.ok()) return done(read.status());
        crowded_ = !read->entries.at(0).empty();
        crowded_ ? done(absl::ResourceExhaustedError(kNoRoom)) : Run(std::move(txn), done);
      });
}

// A store that was founded anew has no epoch to show it. But etcd before 3.4.42 may also answer a
// read from an old state, after its leader was paused. A write's revision is never old.
void EtcdStore::ExplainStepBack(store::Revision seen, size_t behind,
                                std::function<void(absl::Status)> done) {
  client_.Call(EmptyWriteCall(), [this, seen, behind, done = std::move(done)](
                                     const absl::StatusOr<EtcdClient::Answer>& answer) {
    if (!answer.ok() || answer->reply.header.revision >= seen)
      return done(absl::UnavailableError("etcd answered from an old state"));
    if (behind + 1 == client_.size()) return done(StartAgain());
    // One member falls behind by itself if a condition has failed on a damaged record there.
    client_.Avoid(answer->member);
    ExplainStepBack(seen, behind + 1, done);
  });
}

absl::Status EtcdStore::TakeEpoch(store::TxnResult& result) {
  if (result.entries.empty()) return absl::OkStatus();
  const std::string epoch = result.entries.back().empty() ? "" : result.entries.back()[0].value;
  result.entries.pop_back();
  if (!epoch_) epoch_ = epoch;
  return epoch == *epoch_ ? absl::OkStatus() : StartAgain();
}

absl::Status EtcdStore::StartAgain() {
  loop_.Stop(absl::AbortedError(kRestored));
  return absl::AbortedError(kRestored);
}

// A planner takes watchers again once a call succeeds, so its feeds must not lag behind that.
void EtcdStore::NoteOutcome(const absl::Status& status) {
  if (!std::exchange(cut_off_, absl::IsUnavailable(status)) || cut_off_) return;
  for (const std::shared_ptr<Watch>& watch : watches_) watch->Reconnect(client_.current());
}

void EtcdStore::Wait(store::KeyRange range, store::Revision after,
                     std::function<void(absl::StatusOr<store::Changes>)> done) {
  auto watch = std::ranges::find_if(
      watches_, [&](const std::shared_ptr<Watch>& open) { return open->CanServe(range, after); });
  if (watch == watches_.end()) {
    // A restore breaks every stream, and only a transaction shows it.
    const auto check_epoch = [this] { Run({}, [](const auto&) {}); };
    watch =
        watches_.insert(watch, std::make_shared<Watch>(loop_, client_, range, after, check_epoch));
  }
  (*watch)->Serve(after, [this, done = std::move(done)](absl::StatusOr<store::Changes> changes) {
    if (changes.ok() && !changes->puts.empty()) {
      latest_ = std::max(latest_, changes->puts.back().modified);
      for (store::Entry& entry : changes->puts) checksums_.RemoveFrom(entry);
    }
    done(std::move(changes));
  });
}

}  // namespace needlepoint::etcd
