// The health checks of a BackendPool.
#include <algorithm>

#include "function/common/mix_hash.h"
#include "function/load_balancer/backend_pool.h"
#include "packet/reply.h"

namespace zinnia {
namespace {

// TCP checks come from the ports from this one on.
constexpr uint16_t kFirstCheckPort = 61440;
// A check that leaves after this fraction of its round has the next round too.
constexpr int kCheckLatenessDivisor = 10;
constexpr Duration kMinCheckPollInterval = 2ms;

// Without health checks, how long a removed backend may leave all UDP clients unanswered.
constexpr Duration kReplyTimeout = 10s;

using Record = BackendPool::Records::Reference;

// The TCP sequence number of the last check, or its ICMP identifier and sequence number.
uint32_t get_check_token(Record record) { return mix_hash(record->key, record->value.check_round); }

uint16_t get_check_port(uint32_t token) { return kFirstCheckPort | token >> 16; }

ByteVector make_check(const ServiceSettings& service, Record record) {
  const HealthCheckSettings& check = *service.health_check;
  const SocketAddress& backend = record->value.address;
  const PacketAddresses addresses{service.address.get_address(), backend.get_address(),
                                  service.vlan_id};
  const uint32_t token = get_check_token(record);
  if (!check.is_tcp) {
    return make_echo_request(addresses, token >> 16, token);
  }
  return make_tcp_segment(
      addresses,
      {get_check_port(token), check.port == 0 ? backend.port : check.port, token, 0, kTcpSyn});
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

bool BackendPool::is_check_handshake(const PacketView& view) {
  if (view.get_protocol() != kProtocolTcp || (view.get_tcp_flags() & kTcpSyn) == 0) {
    return false;
  }
  return (view.get_tcp_flags() & kTcpAck) == 0
             ? view.get_source_port() == get_check_port(get_tcp_sequence(view))
             : view.get_destination_port() == get_check_port(get_tcp_acknowledgement(view) - 1);
}

bool BackendPool::may_be_check_reply(const PacketView& view) {
  if (view.get_network_protocol() == NetworkProtocol::kOther || view.is_fragment()) {
    return false;
  }
  // An echo request of a check has no data.
  return view.is_icmp()
             ? view.get_icmp_kind() == IcmpKind::kReply && view.get_transport_bytes().size() == 8
             : is_check_handshake(view) && (view.get_tcp_flags() & kTcpAck) != 0;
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
  const auto is_checked_source = [&](const BackendRecord& value) {
    return value.is_check_pending != 0 &&
           value.address.has_address({view.get_source_address(), view.get_address_size()});
  };
  for (const uint64_t id : find_records(is_checked_source)) {
    const Record record = find_record(id, now);
    const ServiceSettings* service = find_settings(record->value);
    if (service == nullptr || !service->health_check || service->health_check->is_tcp != is_tcp ||
        !service->address.has_address({view.get_destination_address(), view.get_address_size()}) ||
        token != get_check_token(record) || !view.has_valid_transport_checksum()) {
      continue;
    }
    // A reset leaves the check pending, so that all failures of a round count together.
    if (is_tcp && (view.get_tcp_flags() & kTcpRst) != 0) {
      batch.consume_packet(packet);
      return true;
    }
    BackendRecord value = record->value;
    record_check_result(value, *service->health_check, true);
    write_record(record, value);
    set_ended_flows(record, false, now);
    if (is_tcp) {
      batch.answer_packet(packet, make_tcp_reset(view));
    } else {
      batch.consume_packet(packet);
    }
    return true;
  }
  return false;
}

void BackendPool::run_checks(PacketBatch& batch) {
  for (const Service& service : services_) {
    for (const BackendSettings& backend : service.settings.backends) {
      run_check(batch, service.settings, backend.id);
    }
  }
  for (const uint64_t id : find_records([](const auto& value) { return value.is_removed != 0; })) {
    if (const auto* service = find_settings(find_record(id, get_tick(batch.get_clock()))->value)) {
      run_check(batch, *service, id);
    }
  }
}

Time BackendPool::find_check_deadline(Record record, Duration interval, Time clock) {
  SentCheck& sent = sent_checks_[record->key];
  if (const uint32_t round = record->value.check_round; sent.round != round) {
    // A former primary sent it.
    sent = {round, std::min<int64_t>(round - 1, clock / interval) * interval};
  }
  // The end of a round, so that the failures of all backends count together.
  return ((sent.clock + interval - interval / kCheckLatenessDivisor) / interval + 1) * interval;
}

void BackendPool::run_check(PacketBatch& batch, const ServiceSettings& service,
                            uint64_t backend_id) {
  if (!service.health_check) {
    return;
  }
  const Record record = find_record(backend_id, get_tick(batch.get_clock()));
  if (!sends_checks(service)) {
    write_record(record, adopt_check_results(*record.entry));
    return;
  }
  const HealthCheckSettings& check = *service.health_check;
  const int64_t completed_rounds = batch.get_clock() / check.interval;
  next_check_ = std::min(next_check_, (completed_rounds + 1) * check.interval);
  const uint32_t round = get_check_round(batch.get_clock(), check.interval);
  BackendRecord value = record->value;
  // A check from another shard keeps that shard's round, on which its token depends.
  const auto sent = sent_checks_.find(backend_id);
  const uint32_t last_round = sent != sent_checks_.end() && sent->second.round == value.check_round
                                  ? get_check_round(sent->second.clock, check.interval)
                                  : value.check_round;
  if (value.is_awaiting_reply == 0 && last_round == round) {
    return;
  }
  if (value.is_check_pending != 0) {
    const Time deadline = find_check_deadline(record, check.interval, batch.get_clock());
    // The reply may be among the waiting input.
    if (batch.get_time().oldest_arrival < deadline || batch.get_time().may_have_unknown_backlog) {
      const Duration delay =
          std::max<Duration>(deadline - batch.get_time().oldest_arrival, kMinCheckPollInterval);
      next_check_ = std::min(next_check_, batch.get_clock() + delay);
      return;
    }
    record_check_result(value, check, false);
  }
  value.is_awaiting_reply = 0;
  value.check_round = round;
  value.is_check_pending = 1;
  write_record(record, value);
  sent_checks_[backend_id] = {round, batch.get_clock()};
  batch.originate_probe(make_check(service, record), get_opposite_side(backend_side_),
                        [this, backend_id] {
                          if (const Record refused = records_.find_stored_entry(backend_id)) {
                            BackendRecord unchecked = refused->value;
                            unchecked.is_check_pending = 0;
                            write_record(refused, unchecked);
                          }
                        });
}

bool BackendPool::track_silence(Records::Reference record, bool is_from_client, Tick now,
                                Tick expiry_tick) {
  BackendRecord value = record->value;
  const ServiceSettings* service = find_settings(value);
  if (service == nullptr || service->health_check) {
    return false;
  }
  if (is_from_client && value.is_awaiting_reply != 0) {
    return value.reply_deadline <= expiry_tick;
  }
  value.is_check_pending = 0;
  value.is_awaiting_reply = is_from_client ? 1 : 0;
  value.reply_deadline = now + get_tick(kReplyTimeout);
  write_record(record, value);
  return false;
}

}  // namespace zinnia
