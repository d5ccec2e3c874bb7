// The health checks of a BackendPool.
#include <algorithm>

#include "function/common/mix_hash.h"
#include "function/load_balancer/backend_pool.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

// TCP checks come from the ports from this one on.
constexpr uint16_t kFirstCheckPort = 61440;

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

}  // namespace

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

}  // namespace zinnia
