// For tests and benchmarks: real etcd processes on loopback.
#pragma once

#include "etcd/etcd_client.h"
#include "etcd/etcd_server.h"
#include "net/credentials.h"
#include "net/port_reservations.h"

namespace needlepoint::etcd {

struct TestEtcd {
  // Returns before there is a quorum.
  absl::Status Start(size_t size) {
    NP_RETURN_IF_ERROR(net::IssueCredentials(folder.path(), {}));
    options.credentials = folder.path();
    NP_ASSIGN_OR_RETURN(endpoints.tls, net::LoadTls(folder.path(), net::TlsUse::kMutual));
    std::vector<size_t> everyone;
    for (size_t i = 0; i < size; ++i) {
      options.members.push_back({FreeAddress(), FreeAddress()});
      endpoints.members.push_back(options.members[i].address);
      everyone.push_back(i);
    }
    for (const size_t i : everyone) {
      options.self = i;
      options.folder = folder.path() / EtcdOptions::MemberName(i);
      NP_RETURN_IF_ERROR(MakeFolder(options.folder));
      NP_ASSIGN_OR_RETURN(Process member, StartEtcd(options, EtcdStart::kAsIs, everyone));
      members.push_back(std::move(member));
    }
    return absl::OkStatus();
  }

  net::Address FreeAddress() { return {"127.0.0.1", *ports.Reserve()}; }

  TemporaryFolder folder;
  net::PortReservations ports;
  EtcdOptions options{.cluster_id = "test", .scratch = true};  // After Start, the last member's.
  EtcdEndpoints endpoints;
  std::vector<Process> members;
};

}  // namespace needlepoint::etcd
