#pragma once

#include <array>

#include "function/load_balancer/backend_pool.h"

namespace zinnia {

// The backend of each client's last new flow, for the services that have an affinity timeout.
class ClientAffinity {
 public:
  // `id` has an auxiliary table index.
  ClientAffinity(StateStore& store, TableId id) : backend_ids_(store, id) {}

  // Further clients have no affinity. Zero sets no limit.
  void set_max_client_count(uint64_t count) { max_client_count_ = count; }

  // Returns null if `client` has no affinity, or if its backend drains or is down.
  const BackendSettings* find_backend(const BackendPool::Service& service, Bytes client,
                                      BackendPool& pool, Tick now);
  // Call this for each new flow. It also applies to the services that share the affinity of
  // `service` and have the address of `backend`.
  void record_backend(const ServiceSettings& service, Bytes client, const BackendSettings& backend,
                      const BackendPool& pool, bool is_hairpin, Time clock);

  static uint64_t get_service_id(const uint8_t* entry) { return load<Key>(entry).service_id; }
  static EntryScope get_entry_scope(const uint8_t* entry, const BackendPool& pool,
                                    const EntrySteering& steering);

 private:
  struct Key {
    uint64_t service_id;
    // An IPv4 address is followed by zeros.
    std::array<uint8_t, 16> client;
  };
  struct [[gnu::packed]] Value {
    uint64_t backend_id;
    // The client is among the backends.
    uint32_t is_hairpin;
  };

  static Key make_key(const ServiceSettings& service, Bytes client);
  void write_affinity(const ServiceSettings& service, Bytes client, uint64_t backend_id,
                      bool is_hairpin, Time clock);

  Table<Key, Value> backend_ids_;
  uint64_t max_client_count_ = 0;
};

}  // namespace zinnia
