#include "function/backend_pool.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "packet/reply.h"

namespace zinnia {
namespace {

// The Maglev slots that a new flow tries before it falls back to a scan of all backends.
constexpr int kMaglevAttemptCount = 8;
// TCP checks come from the ports from this one on.
constexpr uint16_t kFirstCheckPort = 61440;

uint32_t mix_hash(uint64_t first, uint64_t second) {
  const std::array words = {first, second};
  return KeyHasher(0).compute_hash(view_object(words).data(), sizeof(words));
}

// The TCP sequence number of a check, or its ICMP identifier and sequence number.
uint32_t get_check_token(const BackendSettings& backend, uint32_t round) {
  return mix_hash(backend.id, round);
}

uint16_t get_check_port(const HealthCheckSettings& check, const BackendSettings& backend) {
  return check.port == 0 ? backend.address.port : check.port;
}

ByteVector make_check(const ServiceSettings& service, const BackendSettings& backend,
                      uint32_t round) {
  const PacketAddresses addresses{service.address.get_address(), backend.address.get_address(),
                                  service.vlan_id};
  const uint32_t token = get_check_token(backend, round);
  if (!service.health_check->is_tcp) {
    return make_echo_request(addresses, token >> 16, token);
  }
  return make_tcp_segment(addresses,
                          {static_cast<uint16_t>(kFirstCheckPort | token >> 16),
                           get_check_port(*service.health_check, backend), token, 0, kTcpSyn});
}

void record_check_result(BackendRecord& record, const HealthCheckSettings& check, bool has_passed) {
  record.is_check_pending = 0;
  record.has_failed_last_check = has_passed ? 0 : 1;
  const BackendHealth result = has_passed ? BackendHealth::kHealthy : BackendHealth::kUnhealthy;
  // A new backend needs only one success.
  if (record.health == result || (has_passed && record.health == BackendHealth::kUnknown) ||
      ++record.streak >= (has_passed ? check.rise : check.fall)) {
    record.health = result;
    record.streak = 0;
  }
}

template <typename TableType, typename Visitor>
void visit_entries(const TableType& table, Visitor visit) {
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = table.scan_entries(cursor, table.get_entry_count() + 1, visit);
  }
}

}  // namespace

BackendPool::BackendPool(StateStore& store, uint64_t function_id)
    : records_(store, {function_id, kFirstAuxiliaryTableIndex}),
      flow_counts_(store, {function_id, kFirstAuxiliaryTableIndex + 1}) {}

void BackendPool::configure(std::vector<ServiceSettings> services, Side backend_side) {
  backend_side_ = backend_side;
  std::vector<Service> previous = std::exchange(services_, {});
  services_.reserve(services.size());
  for (ServiceSettings& settings : services) {
    MaglevTable maglev(settings.backends);
    const auto same = std::ranges::find(previous, settings.id,
                                        [](const Service& other) { return other.settings.id; });
    if (same != previous.end() && same->maglev.has_same_backends(maglev)) {
      maglev = std::move(same->maglev);
    }
    services_.push_back({std::move(settings), std::move(maglev)});
  }
  needs_synchronization_ = true;
  needs_build_step_ = true;
}

void BackendPool::copy_maglev_tables(const BackendPool& original) {
  for (size_t index = 0; index < services_.size(); ++index) {
    services_[index].maglev = original.services_[index].maglev;
  }
}

void BackendPool::write_record(Records::Reference record, const BackendRecord& value) {
  if (!std::ranges::equal(view_object(value), view_object(record->value))) {
    records_.update_entry(record, value, kNoDeadline);
  }
}

std::vector<uint64_t> BackendPool::find_records(bool (*matches)(const BackendRecord&)) const {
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
        record =
            records_.insert_entry(backend.id, records_.compute_hash(backend.id), {}, kNoDeadline);
      }
      BackendRecord value = record->value;
      value.service_id = service.settings.id;
      value.address = backend.address;
      const Tick drain_timeout = get_tick(service.settings.drain_timeout) + 2;
      // A drain in progress keeps its start.
      if (value.drain_deadline != kNoDeadline) {
        value.drain_deadline += drain_timeout - value.drain_timeout;
      }
      value.drain_timeout = drain_timeout;
      value.is_removed = 0;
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
  for (const uint64_t id : find_records([](const auto& value) { return value.is_removed == 0; })) {
    if (!std::ranges::binary_search(configured_ids, id)) {
      const Records::Reference record = find_record(id, now);
      BackendRecord value = record->value;
      value.is_removed = 1;
      start_drain(value);
      write_record(record, value);
    }
  }
  // The timer then updates has_ended_flows, but a batch may come first.
  for (const Service& service : services_) {
    update_ended_flows(service.settings, now);
  }
  next_check_ = clock;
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

void BackendPool::update_ended_flows(const ServiceSettings& service, Tick now) {
  // If no backend answers, the fault more likely lies in the checks or their path, so flows stay.
  const bool trusts_checks =
      service.rejects_when_all_down ||
      std::ranges::any_of(service.backends, [&](const BackendSettings& backend) {
        const BackendRecord& value = find_record(backend.id, now)->value;
        return !backend.is_draining && value.health != BackendHealth::kUnhealthy &&
               value.has_failed_last_check == 0;
      });
  for (const BackendSettings& backend : service.backends) {
    const Records::Reference record = find_record(backend.id, now);
    const bool is_down = record->value.health == BackendHealth::kUnhealthy &&
                         record->value.has_failed_last_check != 0;
    set_ended_flows(record, is_down && trusts_checks, now);
  }
}

void BackendPool::update_removed_backends(Tick now) {
  for (const uint64_t id : find_records([](const auto& value) { return value.is_removed != 0; })) {
    const Records::Reference record = find_record(id, now);
    set_ended_flows(record, record->value.has_ended_flows != 0, now);
    const BackendRecord& value = record->value;
    if (value.packet_count == 0 || (value.has_ended_flows != 0 && value.needs_sweep == 0)) {
      records_.erase_entry(record);
    }
  }
}

BackendPool::Service* BackendPool::find_service(const SocketAddress& address, uint8_t protocol) {
  const auto service = std::ranges::find_if(services_, [&](const Service& candidate) {
    const ServiceSettings& settings = candidate.settings;
    return settings.address.port == address.port && settings.protocol == protocol &&
           settings.address == address;
  });
  return service == services_.end() ? nullptr : &*service;
}

bool BackendPool::is_service_address(Bytes address) const {
  return std::ranges::any_of(services_, [&](const Service& service) {
    return service.settings.address.has_address(address);
  });
}

const BackendSettings* BackendPool::select_backend(Service& service, uint32_t flow_hash, Tick now) {
  const BackendSettings* backend = nullptr;
  for (const BackendHealth health : {BackendHealth::kHealthy, BackendHealth::kUnknown}) {
    backend = backend != nullptr ? backend : select_by_health(service, flow_hash, health, now);
  }
  return backend != nullptr || service.settings.rejects_when_all_down
             ? backend
             : select_by_health(service, flow_hash, BackendHealth::kUnhealthy, now);
}

// The Maglev table ignores health, so that a change of health rebuilds nothing and moves only the
// share of the backend that changed.
const BackendSettings* BackendPool::select_by_health(Service& service, uint32_t flow_hash,
                                                     BackendHealth health, Tick now) {
  const std::vector<BackendSettings>& backends = service.settings.backends;
  const auto is_eligible = [&](const BackendSettings& backend) {
    return !backend.is_draining && find_record(backend.id, now)->value.health == health;
  };
  for (int attempt = 0; attempt < kMaglevAttemptCount && service.maglev.is_complete(); ++attempt) {
    const BackendSettings& backend =
        backends[service.maglev.get_backend(mix_hash(flow_hash, attempt))];
    if (is_eligible(backend)) {
      return &backend;
    }
  }
  // Weighted reservoir sampling.
  const BackendSettings* choice = nullptr;
  uint64_t total_weight = 0;
  for (const BackendSettings& backend : backends) {
    if (is_eligible(backend)) {
      total_weight += backend.weight;
      if ((mix_hash(flow_hash, backend.id) * total_weight) >> 32 < backend.weight) {
        choice = &backend;
      }
    }
  }
  return choice;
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

bool BackendPool::handle_check_reply(PacketBatch& batch, Packet& packet) {
  const PacketView& view = packet.view;
  const bool is_tcp = view.get_protocol() == kProtocolTcp;
  if (is_tcp ? (view.get_tcp_flags() & (kTcpSyn | kTcpRst)) == 0
             : !view.is_icmp() || view.get_icmp_kind() != IcmpKind::kReply) {
    return false;
  }
  const uint32_t token =
      is_tcp ? get_tcp_acknowledgement(view) - 1 : load_be32(&view.get_transport_bytes()[4]);
  const Tick now = get_tick(batch.get_clock());
  for (const Service& service : services_) {
    const ServiceSettings& settings = service.settings;
    if (!settings.health_check || settings.health_check->is_tcp != is_tcp ||
        !settings.address.has_address({view.get_destination_address(), view.get_address_size()})) {
      continue;
    }
    for (const BackendSettings& backend : settings.backends) {
      if (!backend.address.has_address({view.get_source_address(), view.get_address_size()})) {
        continue;
      }
      const Records::Reference record = find_record(backend.id, now);
      BackendRecord value = record->value;
      if (value.is_check_pending == 0 || token != get_check_token(backend, value.check_round) ||
          !view.has_valid_transport_checksum()) {
        continue;
      }
      // A reset leaves the check pending, so that all failures of a round count together.
      if (is_tcp && (view.get_tcp_flags() & kTcpRst) != 0) {
        batch.consume_packet(packet);
        return true;
      }
      record_check_result(value, *settings.health_check, true);
      write_record(record, value);
      set_ended_flows(record, false, now);
      if (is_tcp) {
        batch.answer_packet(packet, make_tcp_reset(view));
      } else {
        batch.consume_packet(packet);
      }
      return true;
    }
  }
  return false;
}

void BackendPool::run_checks(PacketBatch& batch, const ServiceSettings& service) {
  const HealthCheckSettings& check = *service.health_check;
  const int64_t completed_rounds = batch.get_clock() / check.interval;
  next_check_ = std::min(next_check_, (completed_rounds + 1) * check.interval);
  const auto round = static_cast<uint32_t>(completed_rounds + 1);
  for (const BackendSettings& backend : service.backends) {
    const Records::Reference record = find_record(backend.id, get_tick(batch.get_clock()));
    BackendRecord value = record->value;
    if (value.check_round == round) {
      continue;
    }
    if (value.is_check_pending != 0) {
      record_check_result(value, check, false);
    }
    value.check_round = round;
    value.is_check_pending = 1;
    write_record(record, value);
    batch.originate_packet(make_check(service, backend, round), get_opposite_side(backend_side_));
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
    for (const Service& service : services_) {
      if (service.settings.health_check) {
        run_checks(batch, service.settings);
      }
      update_ended_flows(service.settings, now);
    }
    update_removed_backends(now);
    backends_to_sweep_ = find_records([](const auto& value) { return value.needs_sweep != 0; });
  } else if (needs_build_step_) {
    const auto service = std::ranges::find_if(
        services_, [](const Service& candidate) { return candidate.maglev.needs_build_step(); });
    needs_build_step_ = service != services_.end();
    if (needs_build_step_) {
      service->maglev.run_build_step();
    }
  }
}

Time BackendPool::get_next_timer() const {
  return needs_synchronization_ || needs_build_step_
             ? Time::zero()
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
