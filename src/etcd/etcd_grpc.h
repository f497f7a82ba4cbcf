// The store's calls and answers, as etcd's gRPC service writes them. Reading is safe on any bytes.
#pragma once

#include "net/http_client.h"
#include "store/store.h"

namespace needlepoint::etcd {

// A member that has no leader refuses each of these at once, instead of holding it.
net::HttpRequest TxnCall(const store::Txn& txn);
net::HttpRequest WatchCall(const store::KeyRange& range, store::Revision after);  // Of puts.
net::HttpRequest PageCall(const store::Operation& read);
// The least of reads that a member answers only while it is part of a quorum.
net::HttpRequest QuorumCall();
// Fails if the member has compacted that revision away.
net::HttpRequest HistoryCall(const std::string& key, store::Revision revision);
// Deletes nothing. But it goes through the log, so the member that answers it has applied every
// earlier write. It is taken even by a store that is full.
net::HttpRequest EmptyWriteCall();

// What every message of a member begins with.
struct Header {
  store::Revision revision = 0;
  uint64_t term = 0;  // Raft's.
};

struct Reply {
  Header header;
  std::string message;
};

// As from an HttpClient, kUnavailable means that nothing was applied.
absl::Status StatusOfMember(uint64_t grpc_code, const std::string& message);
absl::StatusOr<Reply> ReadReply(absl::StatusOr<net::HttpResponse> response);

absl::StatusOr<store::TxnResult> ReadTxnResult(const Reply& reply);

// The first records of a range, in one member's copy.
struct Page {
  struct Record {
    store::Entry entry;
    std::string stored;  // As in the member's file, if the value was asked for.
  };

  size_t Bytes() const;

  store::Revision revision = 0;  // The member's latest.
  std::vector<Record> records;
  bool more = false;
  int64_t count = 0;  // Of the whole range.
};

absl::StatusOr<Page> ReadPage(const Reply& reply);

struct WatchNews {
  Header header;
  bool created = false;
  bool canceled = false;
  store::Revision compacted = 0;
  std::vector<store::Entry> puts;
};

// Takes the first message off what a watch has received. None if that is not whole yet.
std::optional<absl::StatusOr<WatchNews>> TakeWatchNews(std::string_view& received);

}  // namespace needlepoint::etcd
