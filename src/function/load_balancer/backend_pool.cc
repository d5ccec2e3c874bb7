#include "function/load_balancer/backend_pool.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

template <typename TableType, typename Visitor>
void visit_entries(const TableType& table, Visitor visit) {
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = table.scan_entries(cursor, table.get_entry_count() + 1, visit);
  }
}

bool fails_checks(const BackendRecord& record) {
  return record.health == BackendHealth::kUnhealthy && record.has_failed_last_check != 0;
}

void set_drain_timeout(BackendRecord& record, const ServiceSettings& service) {
  const Tick drain_timeout = get_tick(service.drain_timeout) + 2;
  // A drain in progress keeps its start, which can precede the clock of a new shard.
  if (record.drain_deadline != kNoDeadline) {
    record.drain_deadline = std::max(record.drain_deadline + drain_timeout, record.drain_timeout) -
                            record.drain_timeout;
  }
  record.drain_timeout = drain_timeout;
}

}  // namespace

BackendPool::BackendPool(StateStore& store, uint64_t function_id)
    : function_id_(function_id),
      records_(store, {function_id, kBalancerBackends}),
      flow_counts_(store, {function_id, kBalancerFlowCounts}),
      former_backends_(store, {function_id, kBalancerFormerBackends}) {}

BackendPool::CompiledServices BackendPool::compile_services(const proto::LoadBalancerSpec& spec) {
  std::vector<ServiceSettings> services;
  parse_services(spec, services);
  CompiledServices compiled;
  for (ServiceSettings& settings : services) {
    for (const BackendSettings& backend : settings.backends) {
      compiled.backend_endpoints.emplace(backend.address, settings.protocol);
    }
    MaglevTable maglev(settings.backends);
    compiled.services.push_back({std::move(settings), std::move(maglev)});
  }
  return compiled;
}

void BackendPool::set_services(const CompiledServices& compiled) {
  services_ = compiled.services;
  backend_endpoints_ = &compiled.backend_endpoints;
  needs_synchronization_ = true;
}

void BackendPool::write_record(Records::Reference record, const BackendRecord& value) {
  if (!std::ranges::equal(view_object(value), view_object(record->value))) {
    records_.update_entry(record, value, kNoDeadline);
  }
}

std::vector<uint64_t> BackendPool::find_records(
    absl::FunctionRef<bool(const BackendRecord&)> matches) const {
  std::vector<uint64_t> ids;
  visit_entries(records_, [&](const Records::Entry& entry) {
    if (matches(entry.value)) {
      ids.push_back(entry.key);
    }
  });
  return ids;
}

// Lookups rely on records that have distinct keys and never expire. Only a faulty former primary
// leaves others.
void BackendPool::repair_records() {
  std::vector<uint64_t> ids = find_records([](const auto&) { return true; });
  std::ranges::sort(ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    const Records::Reference record = records_.find_stored_entry(ids[index]);
    if (index + 1 < ids.size() && ids[index + 1] == ids[index]) {
      records_.erase_entry(record);
    } else if (record->deadline != kNoDeadline) {
      records_.update_entry(record, record->value, kNoDeadline);
    }
  }
}

void BackendPool::update_records(Time clock) {
  needs_synchronization_ = false;
  const Tick now = get_tick(clock);
  const auto start_drain = [&](BackendRecord& value) {
    if (value.drain_deadline == kNoDeadline) {
      value.drain_deadline = now + value.drain_timeout;
    }
  };
  repair_records();
  std::vector<uint64_t> configured_ids;
  for (const Service& service : services_) {
    for (const BackendSettings& backend : service.settings.backends) {
      configured_ids.push_back(backend.id);
      Records::Reference record = find_record(backend.id, now);
      if (!record) {
        record = records_.write_entry({}, backend.id, BackendRecord{}, kNoDeadline);
      }
      BackendRecord value = record->value;
      value.service_id = service.settings.id;
      value.address = backend.address;
      set_drain_timeout(value, service.settings);
      value.is_removed = 0;
      value.is_awaiting_reply = 0;
      if (backend.is_draining) {
        start_drain(value);
      } else {
        value.drain_deadline = kNoDeadline;
      }
      if (!service.settings.health_check) {
        value.health = BackendHealth::kHealthy;
        value.is_check_pending = 0;
        value.has_failed_last_check = 0;
      }
      write_record(record, value);
    }
  }
  std::ranges::sort(configured_ids);
  for (const uint64_t id : find_records([](const auto&) { return true; })) {
    if (!std::ranges::binary_search(configured_ids, id)) {
      const Records::Reference record = find_record(id, now);
      BackendRecord value = record->value;
      value.is_removed = 1;
      const ServiceSettings* service = find_settings(value);
      if (service != nullptr) {
        set_drain_timeout(value, *service);
      }
      start_drain(value);
      write_record(record, value);
      if (service == nullptr || service->protocol == kProtocolUdp) {
        former_backends_.record_backend(
            value.address, get_tick_time(std::max(now, value.drain_deadline)) + udp_timeout_);
      }
    }
  }
  // The timer then updates has_ended_flows, but a batch may come first.
  for (const Service& service : services_) {
    update_ended_flows(service.settings, now);
  }
  next_check_ = clock;
}

std::vector<SocketAddress> BackendPool::list_udp_backends() const {
  std::vector<SocketAddress> backends = former_backends_.list_backends();
  for (const Service& service : services_) {
    for (const BackendSettings& backend : service.settings.backends) {
      if (service.settings.protocol == kProtocolUdp) {
        backends.push_back(backend.address);
      }
    }
  }
  return backends;
}

void BackendPool::set_ended_flows(Records::Reference record, bool is_down, Tick now) {
  BackendRecord value = record->value;
  const bool has_ended = is_down || value.drain_deadline <= now;
  value.needs_sweep = has_ended && (value.needs_sweep != 0 || value.has_ended_flows == 0) ? 1 : 0;
  value.has_ended_flows = has_ended ? 1 : 0;
  write_record(record, value);
  if (value.drain_deadline > now) {
    next_drain_deadline_ = std::min(next_drain_deadline_, value.drain_deadline);
  }
}

// If no backend answers, the fault more likely lies in the checks or their path, so flows stay.
bool BackendPool::trusts_checks(const ServiceSettings& service, Tick now) {
  return service.rejects_when_all_down ||
         std::ranges::any_of(service.backends, [&](const BackendSettings& backend) {
           const BackendRecord& value = find_record(backend.id, now)->value;
           return !backend.is_draining && value.health == BackendHealth::kHealthy &&
                  value.has_failed_last_check == 0;
         });
}

void BackendPool::update_ended_flows(const ServiceSettings& service, Tick now) {
  const bool are_checks_trusted = trusts_checks(service, now);
  for (const BackendSettings& backend : service.backends) {
    const Records::Reference record = find_record(backend.id, now);
    set_ended_flows(record, fails_checks(record->value) && are_checks_trusted, now);
  }
}

void BackendPool::update_removed_backends(Tick now) {
  for (const uint64_t id : find_records([](const auto& value) { return value.is_removed != 0; })) {
    const Records::Reference record = find_record(id, now);
    const BackendRecord& value = record->value;
    const ServiceSettings* service = find_settings(value);
    const bool is_down = fails_checks(value) && service != nullptr && service->health_check &&
                         trusts_checks(*service, now);
    set_ended_flows(record, is_down || value.has_ended_flows != 0, now);
    if ((!value.has_had_flows() || (value.has_ended_flows != 0 && value.needs_sweep == 0)) &&
        (!has_sibling_flows(*record.entry) || value.drain_deadline <= now)) {
      sent_checks_.erase(id);
      records_.erase_entry(record);
    }
  }
}

const BackendPool::Service* BackendPool::find_service(const SocketAddress& address,
                                                      uint8_t protocol) const {
  const auto service = std::ranges::find_if(services_, [&](const Service& candidate) {
    const ServiceSettings& settings = candidate.settings;
    return settings.address.port == address.port && settings.protocol == protocol &&
           settings.address == address;
  });
  return service == services_.end() ? nullptr : &*service;
}

const ServiceSettings* BackendPool::find_settings(uint64_t service_id) const {
  const auto service = std::ranges::find(services_, service_id,
                                         [](const Service& other) { return other.settings.id; });
  return service == services_.end() ? nullptr : &service->settings;
}

bool BackendPool::is_service_address(Bytes address) const {
  return std::ranges::any_of(services_, [&](const Service& service) {
    return service.settings.address.has_address(address);
  });
}

void BackendPool::count_flows(uint64_t backend_id, Tick deadline, int change, Tick now) {
  const FlowCountKey key{backend_id, deadline};
  const uint32_t hash = flow_counts_.compute_hash(key);
  const auto count = flow_counts_.find_entry(key, hash, now);
  if (!count) {
    if (change > 0) {
      flow_counts_.insert_entry(key, hash, change, deadline);
    }
  } else if (count->value + change == 0) {
    flow_counts_.erase_entry(count);
  } else {
    flow_counts_.update_entry(count, count->value + change, deadline);
  }
}

void BackendPool::run_timer(PacketBatch& batch) {
  const Time clock = batch.get_clock();
  const Tick now = get_tick(clock);
  if (needs_synchronization_) {
    update_records(clock);
  } else if (next_check_ <= clock || next_drain_deadline_ <= now) {
    next_check_ = kNever;
    next_drain_deadline_ = kNoDeadline;
    if (std::exchange(has_cut_over_, false)) {
      update_records_after_cut_over();
    }
    run_checks(batch);
    for (const Service& service : services_) {
      update_ended_flows(service.settings, now);
    }
    update_removed_backends(now);
    backends_to_sweep_ = find_records([](const auto& value) { return value.needs_sweep != 0; });
  }
}

Time BackendPool::get_next_timer() const {
  return needs_synchronization_ ? Time::zero()
                                : std::min(next_check_, get_tick_time(next_drain_deadline_));
}

void BackendPool::finish_sweep(std::span<const uint64_t> backend_ids, Time clock) {
  for (const uint64_t id : backend_ids) {
    std::erase(backends_to_sweep_, id);
    if (const Records::Reference record = find_record(id, get_tick(clock))) {
      BackendRecord value = record->value;
      value.needs_sweep = 0;
      write_record(record, value);
    }
  }
  update_removed_backends(get_tick(clock));
}

void BackendPool::read_statistics(proto::FunctionStatistics& statistics) const {
  absl::flat_hash_map<uint64_t, uint64_t> flow_counts;
  visit_entries(flow_counts_,
                [&](const auto& entry) { flow_counts[entry.key.backend_id] += entry.value; });
  absl::flat_hash_map<uint64_t, const ServiceSettings*> services;
  for (const Service& service : services_) {
    services[service.settings.id] = &service.settings;
  }
  visit_entries(records_, [&](const Records::Entry& entry) {
    const BackendRecord& value = entry.value;
    proto::BackendStatistics& backend = *statistics.add_backends();
    if (const ServiceSettings* service = services[uint64_t{value.service_id}]) {
      backend.set_service(service->name.empty() ? service->address.format_text() : service->name);
    }
    backend.set_address(value.address.format_text());
    constexpr std::array kHealthNames = {"unknown", "healthy", "unhealthy"};
    backend.set_health(kHealthNames[static_cast<size_t>(value.health) % kHealthNames.size()]);
    backend.set_draining(value.drain_deadline != kNoDeadline);
    backend.set_flow_count(flow_counts[entry.key]);
    backend.set_packets(value.packet_count);
    backend.set_bytes(value.byte_count);
  });
}

}  // namespace zinnia
