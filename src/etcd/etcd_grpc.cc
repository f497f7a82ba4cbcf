// The numbers of fields are those of etcd's rpc.proto and kv.proto.
#include "etcd/etcd_grpc.h"

#include <absl/strings/numbers.h>

#include <boost/endian/conversion.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace needlepoint::etcd {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

constexpr size_t kPrefixBytes = 5;  // A flag of compression, and the message's length.

// etcd gives these before it proposes anything.
constexpr std::array<std::string_view, 5> kRefusals = {
    "etcdserver: no leader", "etcdserver: not capable", "etcdserver: too many requests",
    "etcdserver: rpc not supported for learner", "raft proposal dropped"};

net::HttpRequest GrpcCall(std::string_view method, const std::function<void(pbf_writer&)>& write) {
  std::string body(kPrefixBytes, '\0');
  pbf_writer message(body);
  write(message);
  boost::endian::store_big_u32(reinterpret_cast<uint8_t*>(&body[1]), body.size() - kPrefixBytes);
  return {
      .target = fmt::format("/etcdserverpb.{}", method),
      .headers = {{"content-type", "application/grpc"}, {"te", "trailers"}, {"hasleader", "true"}},
      .body = std::move(body)};
}

// Reads, deletions and watches all begin with it.
void WriteRange(pbf_writer& out, const store::KeyRange& range) {
  out.add_bytes(1, range.first);
  if (!range.end.empty()) out.add_bytes(2, range.end);
}

void WriteCondition(pbf_writer out, const store::Condition& condition) {
  enum : uint8_t { kResult = 1, kTarget = 2, kKey = 3, kModified = 6, kValue = 7, kEnd = 64 };
  enum : uint8_t { kLess = 2, kOfModified = 2, kOfValue = 3 };
  const bool of_value = condition.kind == store::Condition::Kind::kValueEquals;
  if (condition.kind == store::Condition::Kind::kModifiedBefore) out.add_enum(kResult, kLess);
  out.add_enum(kTarget, of_value ? kOfValue : kOfModified);
  out.add_bytes(kKey, condition.range.first);
  of_value ? out.add_bytes(kValue, condition.value) : out.add_int64(kModified, condition.revision);
  if (!condition.range.end.empty()) out.add_bytes(kEnd, condition.range.end);
}

void WriteRead(pbf_writer& out, const store::Operation& read) {
  enum : uint8_t { kLimit = 3, kAsOf = 4, kOrder = 5, kKeysOnly = 8, kLeastModified = 10 };
  constexpr int kDescend = 2;
  WriteRange(out, read.range);
  if (read.limit != 0) out.add_int64(kLimit, read.limit);
  if (read.as_of > 0) out.add_int64(kAsOf, read.as_of);
  // Any explicit order makes etcd read the whole range before it applies the limit.
  if (read.descending) out.add_enum(kOrder, kDescend);
  if (read.keys_only) out.add_bool(kKeysOnly, true);
  if (read.modified_after > 0) out.add_int64(kLeastModified, read.modified_after + 1);
}

void WriteOperation(pbf_writer out, const store::Operation& operation) {
  enum : uint8_t { kRead = 1, kPut = 2, kDelete = 3 };
  if (operation.kind == store::Operation::Kind::kGet) {
    pbf_writer read(out, kRead);
    WriteRead(read, operation);
  } else if (operation.kind == store::Operation::Kind::kPut) {
    pbf_writer put(out, kPut);
    put.add_bytes(1, operation.range.first);
    put.add_bytes(2, operation.value);
  } else {
    pbf_writer deletion(out, kDelete);
    WriteRange(deletion, operation.range);
  }
}

// Calls `take` with the reader at each field of that number and type.
template <protozero::pbf_wire_type Type>
void EachField(pbf_reader in, uint32_t number, const auto& take) {
  while (in.next(number, Type)) take(in);
}

void EachMessage(const pbf_reader& in, uint32_t number, const auto& take) {
  EachField<protozero::pbf_wire_type::length_delimited>(
      in, number, [&](pbf_reader& field) { take(field.get_message()); });
}

std::string BytesAt(const pbf_reader& in, uint32_t number) {
  std::string bytes;
  EachField<protozero::pbf_wire_type::length_delimited>(
      in, number, [&](pbf_reader& field) { bytes = field.get_bytes(); });
  return bytes;
}

int64_t NumberAt(const pbf_reader& in, uint32_t number) {
  int64_t value = 0;
  EachField<protozero::pbf_wire_type::varint>(
      in, number, [&](pbf_reader& field) { value = field.get_int64(); });
  return value;
}

Header HeaderIn(const pbf_reader& message) {
  enum : uint8_t { kHeader = 1, kRevision = 3, kTerm = 4 };
  Header header;
  EachMessage(message, kHeader, [&](const pbf_reader& in) {
    header = {NumberAt(in, kRevision), static_cast<uint64_t>(NumberAt(in, kTerm))};
  });
  return header;
}

store::Entry EntryIn(const pbf_reader& pair) {
  enum : uint8_t { kKey = 1, kModified = 3, kValue = 5 };
  return {BytesAt(pair, kKey), BytesAt(pair, kValue), NumberAt(pair, kModified)};
}

constexpr uint32_t kPairsField = 2;  // In the answer to a read, and in an event.

void AddPairs(const pbf_reader& in, std::vector<store::Entry>& entries) {
  EachMessage(in, kPairsField, [&](const pbf_reader& pair) { entries.push_back(EntryIn(pair)); });
}

template <typename Read>
auto ReadMessage(std::string_view bytes, const Read& read)
    -> absl::StatusOr<std::invoke_result_t<Read, pbf_reader>> {
  try {
    return read(pbf_reader(bytes.data(), bytes.size()));
  } catch (const protozero::exception& error) {
    return absl::AbortedError(fmt::format("etcd's answer is damaged: {}", error.what()));
  }
}

std::optional<std::string_view> TakeMessage(std::string_view& received) {
  if (received.size() < kPrefixBytes) return std::nullopt;
  const size_t size = boost::endian::load_big_u32(reinterpret_cast<const uint8_t*>(&received[1]));
  if (received.size() - kPrefixBytes < size) return std::nullopt;
  const std::string_view message = received.substr(kPrefixBytes, size);
  received.remove_prefix(kPrefixBytes + size);
  return message;
}

const store::KeyRange& NoSuchKey() {
  static const store::KeyRange range{std::string(1, '\0')};
  return range;
}

}  // namespace

net::HttpRequest TxnCall(const store::Txn& txn) {
  enum : uint8_t { kIf = 1, kThen = 2, kOtherwise = 3 };
  return GrpcCall("KV/Txn", [&](pbf_writer& out) {
    for (const store::Condition& condition : txn.conditions) WriteCondition({out, kIf}, condition);
    for (const store::Operation& step : txn.then) WriteOperation({out, kThen}, step);
    for (const store::Operation& step : txn.otherwise) WriteOperation({out, kOtherwise}, step);
  });
}

net::HttpRequest WatchCall(const store::KeyRange& range, store::Revision after) {
  enum : uint8_t { kCreate = 1, kStart = 3, kWithProgress = 4, kFilter = 5 };
  constexpr int kNoDeletions = 1;
  return GrpcCall("Watch/Watch", [&](pbf_writer& out) {
    pbf_writer create(out, kCreate);
    WriteRange(create, range);
    create.add_int64(kStart, after + 1);
    create.add_bool(kWithProgress, true);
    create.add_enum(kFilter, kNoDeletions);
  });
}

net::HttpRequest PageCall(const store::Operation& read) {
  return GrpcCall("KV/Range", [&](pbf_writer& out) { WriteRead(out, read); });
}

net::HttpRequest QuorumCall() {
  return GrpcCall("KV/Range", [](pbf_writer& out) { WriteRange(out, NoSuchKey()); });
}

net::HttpRequest HistoryCall(const std::string& key, store::Revision revision) {
  enum : uint8_t { kFromOwnCopy = 7, kCountOnly = 9 };
  return GrpcCall("KV/Range", [&](pbf_writer& out) {
    WriteRead(out, {.range = {key}, .as_of = revision});
    out.add_bool(kFromOwnCopy, true);
    out.add_bool(kCountOnly, true);
  });
}

net::HttpRequest EmptyWriteCall() {
  return GrpcCall("KV/DeleteRange", [](pbf_writer& out) { WriteRange(out, NoSuchKey()); });
}

absl::Status StatusOfMember(uint64_t grpc_code, const std::string& message) {
  if (std::ranges::count(kRefusals, message) > 0) return absl::UnavailableError(message);
  const auto code = static_cast<absl::StatusCode>(grpc_code);  // gRPC's are absl's.
  return {code == absl::StatusCode::kUnavailable ? absl::StatusCode::kAborted : code, message};
}

absl::StatusOr<Reply> ReadReply(absl::StatusOr<net::HttpResponse> response) {
  NP_RETURN_IF_ERROR(response.status());
  uint32_t code = 0;
  const bool has_code = absl::SimpleAtoi(response->headers["grpc-status"], &code);
  if (has_code) NP_RETURN_IF_ERROR(StatusOfMember(code, response->headers["grpc-message"]));
  std::string_view body = response->body;
  const std::optional<std::string_view> message = TakeMessage(body);
  if (!has_code || !message) {
    return absl::AbortedError(
        fmt::format("etcd answered with HTTP status {} and no message", response->status));
  }
  NP_ASSIGN_OR_RETURN(const Header header, ReadMessage(*message, HeaderIn));
  return Reply{header, std::string(*message)};
}

absl::StatusOr<store::TxnResult> ReadTxnResult(const Reply& reply) {
  enum : uint8_t { kOfRead = 1, kSucceeded = 2, kAnswers = 3 };
  return ReadMessage(reply.message, [&](const pbf_reader& in) {
    store::TxnResult result{NumberAt(in, kSucceeded) != 0, reply.header.revision};
    EachMessage(in, kAnswers, [&](const pbf_reader& answer) {
      std::vector<store::Entry>& entries = result.entries.emplace_back();
      EachMessage(answer, kOfRead, [&](const pbf_reader& read) { AddPairs(read, entries); });
    });
    return result;
  });
}

size_t Page::Bytes() const {
  size_t bytes = 0;
  for (const Record& record : records) bytes += record.stored.size();
  return bytes;
}

absl::StatusOr<Page> ReadPage(const Reply& reply) {
  enum : uint8_t { kMore = 3, kCount = 4 };
  return ReadMessage(reply.message, [&](const pbf_reader& in) {
    Page page{reply.header.revision, {}, NumberAt(in, kMore) != 0, NumberAt(in, kCount)};
    EachMessage(in, kPairsField, [&](const pbf_reader& pair) {
      page.records.push_back({EntryIn(pair), std::string(pair.data())});
    });
    return page;
  });
}

std::optional<absl::StatusOr<WatchNews>> TakeWatchNews(std::string_view& received) {
  enum : uint8_t { kCreated = 3, kCanceled = 4, kCompacted = 5, kEvents = 11 };
  const std::optional<std::string_view> message = TakeMessage(received);
  if (!message) return std::nullopt;
  return ReadMessage(*message, [](const pbf_reader& in) {
    WatchNews news{HeaderIn(in), NumberAt(in, kCreated) != 0, NumberAt(in, kCanceled) != 0,
                   NumberAt(in, kCompacted)};
    EachMessage(in, kEvents, [&](const pbf_reader& event) { AddPairs(event, news.puts); });
    return news;
  });
}

}  // namespace needlepoint::etcd
