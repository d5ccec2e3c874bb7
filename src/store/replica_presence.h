#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/etcd_client.h"

namespace zinnia::kv {

// Implements Store::announce_replica() with a leased key. Renewing a lease writes nothing to disk.
std::unique_ptr<Subscription> start_presence(Store& store, EtcdClient& client,
                                             const std::string& name, const std::string& value,
                                             Callback<std::vector<Entry>> callback);

}  // namespace zinnia::kv
