#pragma once

#include <memory>
#include <string>

#include "store/etcd_client.h"

namespace zinnia::kv {

// Implements Store::watch_prefix().
std::unique_ptr<Subscription> start_watch(EtcdClient& client, const std::string& prefix,
                                          WatchHandlers handlers);

}  // namespace zinnia::kv
