#pragma once

#include <vector>

#include "function/load_balancer/load_balancer_settings.h"
#include "state/table.h"

namespace zinnia {

// The addresses of removed UDP backends, for as long as they may reply to a replaced port.
class FormerBackends {
 public:
  FormerBackends(StateStore& store, TableId id) : addresses_(store, id) {}

  // The flows of the backend at `address` expire by `flow_end`.
  void record_backend(const SocketAddress& address, Time flow_end);
  bool contains_backend(const SocketAddress& address, Tick now) const {
    const auto entry = addresses_.find_stored_entry({address});
    return entry && entry->deadline > now;
  }
  std::vector<SocketAddress> list_backends() const;
  // Merges an entry of another shard.
  void import_entry(const uint8_t* bytes);

 private:
  struct Key {
    SocketAddress address;
    uint32_t padding = 0;
  };
  // The value is unused.
  using Addresses = Table<Key, uint32_t>;

  void write_entry(const Key& key, Tick deadline);

  Addresses addresses_;
};

}  // namespace zinnia
