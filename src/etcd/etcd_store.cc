#include "etcd/etcd_store.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::etcd {
namespace {

using nlohmann::json;

// After events, a member leaves out one progress notice.
constexpr Nanos kWatchSilenceLimit = 3 * kWatchProgressPeriod;
constexpr Nanos kSlowWatchSilenceLimit = 8 * kWatchSilenceLimit;
constexpr Nanos kWatchRetryDelay = 50 * kMillisecond;
constexpr Nanos kWatchRetrySpread = 200 * kMillisecond;
constexpr Nanos kWatchIdleLimit = 2 * kSecond;
constexpr size_t kStreamsPerWatch = 2;
constexpr size_t kMaxWatchBufferBytes = 8 << 20;

constexpr char kRestored[] = "the store was restored from an earlier state, or replaced";
constexpr char kCompacted[] = "etcdserver: mvcc: required revision has been compacted";

// Fields at their defaults are left out, as parsing requests is a quarter of etcd's work.
json ToJson(const store::KeyRange& range) {
  json fields = {{"key", absl::Base64Escape(range.first)}};
  if (!range.end.empty()) fields["range_end"] = absl::Base64Escape(range.end);
  return fields;
}

json ToJson(const store::Condition& condition) {
  json compare = ToJson(condition.range);
  if (condition.kind == store::Condition::Kind::kModifiedBefore)
    compare["result"] = "LESS";  // Or EQUAL.
  if (condition.kind == store::Condition::Kind::kValueEquals) {
    compare.update({{"target", "VALUE"}, {"value", absl::Base64Escape(condition.value)}});
  } else {
    compare.update({{"target", "MOD"}, {"mod_revision", std::to_string(condition.revision)}});
  }
  return compare;
}

json ToJson(const store::Operation& operation) {
  if (operation.kind == store::Operation::Kind::kPut) {
    return {{"request_put",
             {{"key", absl::Base64Escape(operation.range.first)},
              {"value", absl::Base64Escape(operation.value)}}}};
  }
  json range = ToJson(operation.range);
  if (operation.kind == store::Operation::Kind::kDelete) return {{"request_delete_range", range}};
  if (operation.limit != 0) range["limit"] = std::to_string(operation.limit);
  if (operation.as_of > 0) range["revision"] = std::to_string(operation.as_of);
  if (operation.keys_only) range["keys_only"] = true;
  // Any explicit order makes etcd read the whole range before it applies the limit.
  if (operation.descending) range["sort_order"] = "DESCEND";
  if (operation.modified_after > 0) {
    range["min_mod_revision"] = std::to_string(operation.modified_after + 1);
  }
  return {{"request_range", range}};
}

template <typename T>
json ToJson(const std::vector<T>& list) {
  json array = json::array();
  for (const T& element : list) array.push_back(ToJson(element));
  return array;
}

store::Revision RevisionOf(const json& response) {
  return static_cast<store::Revision>(NumberField(Child(response, "header"), "revision"));
}

store::Revision ModifiedAt(const json& pair) {
  return static_cast<store::Revision>(NumberField(pair, "mod_revision"));
}

store::Entry ToEntry(const json& pair) {
  return {BytesField(pair, "key"), BytesField(pair, "value"), ModifiedAt(pair)};
}

store::TxnResult ToResult(const EtcdClient::Answer& answer) {
  store::TxnResult result{.succeeded = Child(answer.body, "succeeded") == true,
                          .revision = RevisionOf(answer.body),
                          .repeated = answer.repeated};
  for (const json& response : Child(answer.body, "responses")) {
    std::vector<store::Entry>& entries = result.entries.emplace_back();
    for (const json& pair : Child(Child(response, "response_range"), "kvs")) {
      entries.push_back(ToEntry(pair));
    }
  }
  return result;
}

bool PutsAResult(const store::Operation& operation) {
  return operation.kind == store::Operation::Kind::kPut &&
         operation.range.first.starts_with(store::kResults.prefix);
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
    std::string partial_line;
    net::Backoff backoff;
    bool created_before = false;
  };

  void Later(Nanos delay, std::function<void()> callback) {
    loop_.AfterWall(delay, [weak = weak_from_this(), callback = std::move(callback)] {
      if (const auto self = weak.lock()) callback();
    });
  }

  void Open(Stream& stream) {
    if (stream.cancel || !failure_.ok()) return;
    json create = ToJson(range_);
    create.update({{"start_revision", std::to_string(held_.through + 1)},
                   {"progress_notify", true},
                   {"filters", {"NODELETE"}}});
    stream.partial_line.clear();
    net::HttpRequest request = GatewayRequest("/v3/watch", {{"create_request", create}});
    request.patience_if_slow = kSlowWatchSilenceLimit;
    stream.cancel = client_.member(stream.member)
                        .Send(
                            std::move(request), kWatchSilenceLimit,
                            [this, &stream](const auto&) { Move(stream); },
                            [this, &stream](std::string_view bytes) { Receive(stream, bytes); });
  }

  static void Close(Stream& stream) {
    if (const auto cancel = std::exchange(stream.cancel, nullptr)) cancel();
  }
  void CloseAll() { std::ranges::for_each(streams_, Close); }

  // To a member that has no stream, if there is one.
  void Move(Stream& stream) {
    Close(stream);
    client_.Avoid(stream.member);
    for (size_t step = 1; step < client_.size(); ++step) {
      const size_t member = (stream.member + step) % client_.size();
      if (std::ranges::count(streams_, member, &Stream::member) > 0) continue;
      stream.member = member;
      break;
    }
    Later(std::max(kWatchRetryDelay + static_cast<Nanos>(loop_.Random() % kWatchRetrySpread),
                   stream.backoff.Next(net::SteadyNow(), loop_.Random())),
          [this, &stream] {
            if (done_) Open(stream);
          });
  }

  void Receive(Stream& stream, std::string_view bytes) {
    const std::shared_ptr<Watch> alive = shared_from_this();
    for (size_t end = 0; stream.cancel && (end = bytes.find('\n')) != std::string_view::npos;) {
      stream.partial_line += bytes.substr(0, end);
      bytes.remove_prefix(end + 1);
      const json line = json::parse(std::exchange(stream.partial_line, {}), nullptr, false);
      // The member ends the answer after an error, and the connection is then free.
      if (!line.contains("error")) Note(stream, Child(line, "result"));
    }
    stream.partial_line += bytes;
    if (!held_.puts.empty() || !failure_.ok()) HandOver();
    if (held_bytes_ > kMaxWatchBufferBytes) CloseAll();
  }

  void Note(Stream& stream, const json& result) {
    // A stream that lags may have lost only what the other has given.
    if (static_cast<store::Revision>(NumberField(result, "compact_revision")) > held_.through + 1) {
      failure_ = absl::OutOfRangeError("that revision has been compacted away");
      return CloseAll();
    }
    if (!result.is_object() || result.contains("canceled")) return Move(stream);
    if (result.contains("created")) {
      if (std::exchange(stream.created_before, true)) on_reopened_();
      return;
    }
    stream.backoff.Reset();
    // The header's revision says how far the watch has come only in a progress notice.
    if (!result.contains("events")) held_.through = std::max(held_.through, RevisionOf(result));
    const store::Revision known = held_.through;
    for (const json& event : Child(result, "events")) {
      if (ModifiedAt(Child(event, "kv")) <= known) continue;
      store::Entry entry = ToEntry(Child(event, "kv"));
      held_.through = entry.modified;
      held_bytes_ += sizeof entry + entry.key.size() + entry.value.size();
      held_.puts.push_back(std::move(entry));
    }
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

  Done done_;
  uint64_t turn_ = 0;
  Nanos last_used_ = 0;

  std::vector<Stream> streams_;  // Never resized, as callbacks point into it.
};

EtcdStore::EtcdStore(runtime::EventLoop& loop, const EtcdEndpoints& endpoints)
    : loop_(loop), client_(loop, endpoints) {
  loop_.Every(kWatchIdleLimit, [this] {
    watches_.remove_if([](const std::shared_ptr<Watch>& watch) { return watch->IsAbandoned(); });
  });
}

EtcdStore::~EtcdStore() = default;

bool IsRestoredStore(const absl::Status& status) { return status.message() == kRestored; }

void EtcdStore::Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  const bool needs_room = !txn.makes_room && std::ranges::any_of(txn.then, PutsAResult);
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
  const json request = {{"compare", ToJson(txn.conditions)},
                        {"success", ToJson(txn.then)},
                        {"failure", ToJson(txn.otherwise)}};
  client_.Call("/v3/kv/txn", request,
               [this, fenced, needs_room, seen = latest_,
                done = std::move(done)](absl::StatusOr<EtcdClient::Answer> answer) {
                 NoteOutcome(answer.status());
                 if (!answer.ok()) return done(answer.status());
                 store::TxnResult result = ToResult(*answer);
                 // A store that was founded anew has no epoch to show it.
                 if (result.revision < seen) return done(StartAgain());
                 latest_ = std::max(latest_, result.revision);
                 if (!fenced || !result.succeeded) {
                   if (absl::Status same = TakeEpoch(result); !same.ok()) return done(same);
                 }
                 if (needs_room && !result.succeeded && !result.entries.empty()) {
                   if (!result.entries.back().empty())
                     return done(absl::ResourceExhaustedError("the store has no room for results"));
                   result.entries.pop_back();
                 }
                 done(std::move(result));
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
  (*watch)->Serve(after, std::move(done));
}

void EtcdStore::Compact(store::Revision revision, std::function<void(absl::Status)> done) {
  client_.Call("/v3/kv/compaction", {{"revision", std::to_string(revision)}},
               [done = std::move(done)](const absl::StatusOr<EtcdClient::Answer>& response) {
                 const bool already = response.status().message() == kCompacted;
                 done(already ? absl::OkStatus() : response.status());
               });
}

}  // namespace needlepoint::etcd
