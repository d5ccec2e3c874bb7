#pragma once

#include <functional>
#include <memory>

#include "store/etcd_client.h"

namespace zinnia::kv {

// Calls `on_election` once if the store gets a new leader while the subscription exists. It sends
// nothing during its first 100 ms, and does not notice an election that ends within them.
std::unique_ptr<Subscription> start_election_monitor(EtcdClient& client,
                                                     std::function<void()> on_election);

}  // namespace zinnia::kv
