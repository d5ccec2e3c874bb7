#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <vector>

#include "store/store.h"
#include "tls/identity.h"
#include "transport/host_port.h"

namespace zinnia::kv {

struct EtcdStoreOptions {
  // Client addresses of etcd members. After a failure the next one is used.
  std::vector<HostPort> endpoints;
  // True for a cluster without supervisors: the client then creates the generation key. A
  // supervised cluster is unavailable until a supervisor has written that key.
  bool is_external = false;
  TlsIdentityPointer tls;
  // Runs when a member returns a record that does not match its checksum.
  std::function<void(const absl::Status&)> on_corruption = [](const absl::Status&) {};
};

// Returns a store that uses etcd's v3 JSON gateway and runs on `io_context`. Connects on demand.
std::unique_ptr<Store> create_etcd_store(boost::asio::io_context& io_context,
                                         const EtcdStoreOptions& options);
// The same, but with the watches and read_prefix() on a ReaderThread. The lease of a replica is
// still renewed on `io_context`, so that it expires if that loop hangs.
std::unique_ptr<Store> create_threaded_etcd_store(boost::asio::io_context& io_context,
                                                  const EtcdStoreOptions& options);

}  // namespace zinnia::kv
