#include "function/load_balancer/client_affinity.h"

#include <algorithm>

namespace zinnia {

ClientAffinity::Key ClientAffinity::make_key(const ServiceSettings& service, Bytes client) {
  Key key{service.id, {}};
  std::ranges::copy(client, key.client.begin());
  return key;
}

const BackendSettings* ClientAffinity::find_backend(const BackendPool::Service& service,
                                                    Bytes client, BackendPool& pool, Tick now) {
  const ServiceSettings& settings = service.settings;
  if (settings.affinity_timeout == Duration::zero()) {
    return nullptr;
  }
  const Key key = make_key(settings, client);
  const auto entry = backend_ids_.find_entry(key, backend_ids_.compute_hash(key), now);
  if (!entry) {
    return nullptr;
  }
  const uint64_t backend_id = entry->value.backend_id;
  const auto backend = std::ranges::find(settings.backends, backend_id, &BackendSettings::id);
  const auto record = pool.find_record(backend_id, now);
  const bool is_usable = backend != settings.backends.end() && !backend->is_draining && record &&
                         record->value.has_ended_flows == 0;
  if (is_usable && record->value.health == BackendHealth::kUnhealthy) {
    // It stays only if a flow without affinity would get an unhealthy backend too.
    const BackendSettings* other = pool.select_backend(service, 0, now);
    if (other == nullptr ||
        pool.find_record(other->id, now)->value.health != BackendHealth::kUnhealthy) {
      return nullptr;
    }
  }
  return is_usable ? &*backend : nullptr;
}

void ClientAffinity::record_backend(const ServiceSettings& service, Bytes client,
                                    const BackendSettings& backend, const BackendPool& pool,
                                    bool is_hairpin, Time clock) {
  write_affinity(service, client, backend.id, is_hairpin, clock);
  if (!service.shares_affinity) {
    return;
  }
  for (const BackendPool::Service& other : pool.get_services()) {
    const ServiceSettings& sibling = other.settings;
    if (sibling.id == service.id || !sibling.shares_affinity_with(service)) {
      continue;
    }
    // One address may have several backends, with different ports. The client keeps its own.
    const auto entry = backend_ids_.find_stored_entry(make_key(sibling, client));
    const BackendSettings* match = nullptr;
    for (const BackendSettings& candidate : sibling.backends) {
      if (!candidate.is_draining && candidate.address.has_address(backend.address.get_address()) &&
          (match == nullptr || (entry && entry->value.backend_id == candidate.id))) {
        match = &candidate;
      }
    }
    if (match != nullptr) {
      write_affinity(sibling, client, match->id, is_hairpin, clock);
    }
  }
}

void ClientAffinity::write_affinity(const ServiceSettings& service, Bytes client,
                                    uint64_t backend_id, bool is_hairpin, Time clock) {
  if (service.affinity_timeout == Duration::zero()) {
    return;
  }
  const Key key = make_key(service, client);
  const auto entry = backend_ids_.find_stored_entry(key);
  while (!entry && max_client_count_ != 0 && backend_ids_.get_entry_count() >= max_client_count_) {
    if (!backend_ids_.reclaim_entries()) {
      return;
    }
  }
  backend_ids_.write_entry(entry, key, {backend_id, static_cast<uint32_t>(is_hairpin)},
                           get_tick(clock + service.affinity_timeout) + 1);
}

EntryScope ClientAffinity::get_entry_scope(const uint8_t* entry, const BackendPool& pool,
                                           const EntrySteering& steering) {
  const auto affinity = load<TableEntry<Key, Value>>(entry);
  const ServiceSettings* service = pool.find_settings(affinity.key.service_id);
  if (service == nullptr) {
    return kShardScope;
  }
  const Bytes address = service->address.get_address();
  return steering.get_address_scope(
      affinity.value.is_hairpin != 0 ? address : Bytes(affinity.key.client).first(address.size()));
}

}  // namespace zinnia
