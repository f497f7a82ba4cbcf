#include "store/etcd_store.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace needlepoint::store {
namespace {

using nlohmann::json;

// After events, a member leaves out one progress notice.
constexpr Nanos kWatchSilenceLimit = 7 * kWatchProgressPeriod / 2;
constexpr Nanos kWatchRetryDelay = 50 * kMillisecond;
constexpr Nanos kWatchIdleLimit = 2 * kSecond;
constexpr size_t kMaxWatchBufferBytes = 8 << 20;

constexpr char kCompacted[] = "etcdserver: mvcc: required revision has been compacted";

json ToJson(const KeyRange& range) {
  return {{"key", absl::Base64Escape(range.first)}, {"range_end", absl::Base64Escape(range.end)}};
}

json ToJson(const Condition& condition) {
  json compare = ToJson(condition.range);
  compare["result"] = condition.kind == Condition::Kind::kModifiedBefore ? "LESS" : "EQUAL";
  if (condition.kind == Condition::Kind::kValueEquals) {
    compare.update({{"target", "VALUE"}, {"value", absl::Base64Escape(condition.value)}});
  } else {
    compare.update({{"target", "MOD"}, {"mod_revision", std::to_string(condition.revision)}});
  }
  return compare;
}

json ToJson(const Operation& operation) {
  if (operation.kind == Operation::Kind::kPut) {
    return {{"request_put",
             {{"key", absl::Base64Escape(operation.range.first)},
              {"value", absl::Base64Escape(operation.value)}}}};
  }
  json range = ToJson(operation.range);
  if (operation.kind == Operation::Kind::kDelete) return {{"request_delete_range", range}};
  range.update({{"limit", std::to_string(operation.limit)}, {"keys_only", operation.keys_only}});
  // Any explicit order makes etcd read the whole range before it applies the limit.
  if (operation.descending) range["sort_order"] = "DESCEND";
  return {{"request_range", range}};
}

template <typename T>
json ToJson(const std::vector<T>& list) {
  json array = json::array();
  for (const T& element : list) array.push_back(ToJson(element));
  return array;
}

Revision RevisionOf(const json& response) {
  return static_cast<Revision>(NumberField(Child(response, "header"), "revision"));
}

Entry ToEntry(const json& pair) {
  return {BytesField(pair, "key"), BytesField(pair, "value"),
          static_cast<Revision>(NumberField(pair, "mod_revision"))};
}

bool OnlyReads(const std::vector<Operation>& operations) {
  return std::ranges::all_of(operations,
                             [](const Operation& op) { return op.kind == Operation::Kind::kGet; });
}

}  // namespace

// One etcd watch, which outlives a Wait and serves the next that carries on from it. A new watch
// for each Wait would be slow: etcd catches up watches that start in the past only every 100 ms.
class EtcdStore::Watch : public std::enable_shared_from_this<Watch> {
 public:
  using Done = std::function<void(absl::StatusOr<Changes>)>;

  Watch(net::EventLoop& loop, EtcdClient& client, KeyRange range, Revision after)
      : loop_(loop), client_(client), range_(std::move(range)), handed_over_(after) {
    held_.through = after;
  }
  ~Watch() { CloseStream(); }

  bool CanServe(const KeyRange& range, Revision after) const {
    return !done_ && failure_.ok() && range.first == range_.first && range.end == range_.end &&
           after >= handed_over_;
  }
  bool IsAbandoned() const { return !done_ && net::SteadyNow() - last_used_ > kWatchIdleLimit; }

  void Serve(Revision after, Done done) {
    std::erase_if(held_.puts, [&](const Entry& entry) { return entry.modified <= after; });
    held_.through = std::max(held_.through, after);
    done_ = std::move(done);
    if (!cancel_) OpenStream();
    Later(held_.puts.empty() ? kWaitTimeout : 0, [this, turn = ++turn_] {
      if (turn == turn_) HandOver();
    });
  }

 private:
  void Later(Nanos delay, std::function<void()> callback) {
    loop_.AfterWall(delay, [weak = weak_from_this(), callback = std::move(callback)] {
      if (const auto self = weak.lock()) callback();
    });
  }

  void OpenStream() {
    json create = ToJson(range_);
    create.update({{"start_revision", std::to_string(held_.through + 1)},
                   {"progress_notify", true},
                   {"filters", {"NODELETE"}}});
    member_ = client_.current();
    partial_line_.clear();
    cancel_ = client_.member(member_).Send(
        GatewayRequest("/v3/watch", {{"create_request", create}}), kWatchSilenceLimit,
        [this](const absl::StatusOr<net::HttpResponse>&) { Reopen(); },
        [this](std::string_view bytes) { Receive(bytes); });
  }

  void CloseStream() {
    if (const auto cancel = std::exchange(cancel_, nullptr)) cancel();
  }

  void Reopen() {
    CloseStream();
    client_.Suspect(member_);
    Later(kWatchRetryDelay, [this] {
      if (done_ && !cancel_) OpenStream();
    });
  }

  void Receive(std::string_view bytes) {
    const std::shared_ptr<Watch> alive = shared_from_this();
    for (size_t end = 0; cancel_ && (end = bytes.find('\n')) != std::string_view::npos;) {
      partial_line_ += bytes.substr(0, end);
      bytes.remove_prefix(end + 1);
      const json line = json::parse(std::exchange(partial_line_, {}), nullptr, false);
      Note(Child(line, "result"));
    }
    partial_line_ += bytes;
    if (!held_.puts.empty() || !failure_.ok()) HandOver();
    if (held_bytes_ > kMaxWatchBufferBytes) CloseStream();
  }

  void Note(const json& result) {
    if (NumberField(result, "compact_revision") > 0) {
      failure_ = absl::OutOfRangeError("that revision has been compacted away");
      return CloseStream();
    }
    if (!result.is_object() || result.contains("canceled")) return Reopen();
    if (result.contains("created")) return;
    // The header's revision says how far the watch has come only in a progress notice.
    if (!result.contains("events")) held_.through = std::max(held_.through, RevisionOf(result));
    const Revision known = held_.through;
    for (const json& event : Child(result, "events")) {
      Entry entry = ToEntry(Child(event, "kv"));
      if (entry.modified <= known) continue;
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
    done(Changes{std::exchange(held_.puts, {}), held_.through});
  }

  net::EventLoop& loop_;
  EtcdClient& client_;
  const KeyRange range_;
  Revision handed_over_;
  Changes held_;  // Every put in (handed_over_, held_.through].
  size_t held_bytes_ = 0;
  absl::Status failure_;

  Done done_;
  uint64_t turn_ = 0;
  Nanos last_used_ = 0;

  size_t member_ = 0;
  net::HttpClient::Cancel cancel_;  // Null while there is no stream.
  std::string partial_line_;
};

EtcdStore::EtcdStore(net::EventLoop& loop, const EtcdEndpoints& endpoints)
    : loop_(loop), client_(loop, endpoints) {
  loop_.Every(kWatchIdleLimit, [this] {
    watches_.remove_if([](const std::shared_ptr<Watch>& watch) { return watch->IsAbandoned(); });
  });
}

EtcdStore::~EtcdStore() = default;

void EtcdStore::Run(Txn txn, std::function<void(absl::StatusOr<TxnResult>)> done) {
  const bool only_reads = OnlyReads(txn.then) && OnlyReads(txn.otherwise);
  json request = {{"compare", ToJson(txn.conditions)},
                  {"success", ToJson(txn.then)},
                  {"failure", ToJson(txn.otherwise)}};
  // etcd answers a transaction with no operation from the member's own, possibly stale, copy.
  const bool padded = txn.then.empty() && txn.otherwise.empty();
  if (padded) request["success"].push_back(ToJson(Operation{.range = {"-"}}));
  client_.Call("/v3/kv/txn", request,
               only_reads ? EtcdClient::Effect::kRead : EtcdClient::Effect::kWrite,
               [padded, done = std::move(done)](absl::StatusOr<json> response) {
                 if (!response.ok()) return done(response.status());
                 TxnResult result{Child(*response, "succeeded") == true, RevisionOf(*response)};
                 for (const json& answer : Child(*response, "responses")) {
                   std::vector<Entry>& entries = result.entries.emplace_back();
                   for (const json& pair : Child(Child(answer, "response_range"), "kvs")) {
                     entries.push_back(ToEntry(pair));
                   }
                 }
                 if (padded) result.entries.clear();
                 done(std::move(result));
               });
}

void EtcdStore::Wait(KeyRange range, Revision after,
                     std::function<void(absl::StatusOr<Changes>)> done) {
  auto watch = std::ranges::find_if(
      watches_, [&](const std::shared_ptr<Watch>& open) { return open->CanServe(range, after); });
  if (watch == watches_.end()) {
    watch = watches_.insert(watch, std::make_shared<Watch>(loop_, client_, range, after));
  }
  (*watch)->Serve(after, std::move(done));
}

void EtcdStore::Compact(Revision revision, std::function<void(absl::Status)> done) {
  client_.Call("/v3/kv/compaction", {{"revision", std::to_string(revision)}},
               EtcdClient::Effect::kWrite,
               [done = std::move(done)](const absl::StatusOr<json>& response) {
                 const bool already = response.status().message() == kCompacted;
                 done(already ? absl::OkStatus() : response.status());
               });
}

}  // namespace needlepoint::store
