#include "etcd/etcd_grpc.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace etcd = needlepoint::etcd;
  const std::string bytes(data, size);
  etcd::ReadTxnResult({.message = bytes}).IgnoreError();
  etcd::ReadReply(needlepoint::net::HttpResponse{200, bytes, {{"grpc-status", "0"}}}).IgnoreError();
  std::string_view received = bytes;
  while (etcd::TakeWatchNews(received)) continue;
  return 0;
}
