#include "byte_quota.h"

#include "packet/ip_address.h"

namespace zinnia {

void ByteQuota::configure(const proto::FunctionSpec& /*spec*/, const proto::VSwitchConfig& config) {
  limiter_.set_limits(config.limits(), config.has_shard());
}

void ByteQuota::process_batch(PacketBatch& batch) {
  if (batch.get_side() != Side::kInside) {
    return;
  }
  for (Packet& packet : batch.get_packets()) {
    if (packet.view.get_network_protocol() == NetworkProtocol::kOther) {
      continue;
    }
    const proto::DropReason reason = charge_packet(packet.view, batch.get_clock());
    if (reason != proto::DROP_REASON_UNSPECIFIED) {
      batch.drop_packet(packet, reason);
    }
  }
}

proto::DropReason ByteQuota::charge_packet(const PacketView& view, Time clock) {
  Host host{.address = {}, .address_size = view.get_address_size()};
  std::copy_n(view.get_source_address(), host.address_size, host.address.begin());
  const uint32_t hash = hosts_.compute_hash(host);
  const auto entry = hosts_.find_entry(host, hash, get_tick(clock));
  const size_t sent_bytes = (entry ? entry->value : 0) + view.get_frame().size();
  if (sent_bytes > quota_bytes_) {
    return proto::DROP_REASON_POLICY;
  }
  if (entry) {
    hosts_.update_entry(entry, sent_bytes, entry->deadline);
    return proto::DROP_REASON_UNSPECIFIED;
  }
  const proto::DropReason reason =
      limiter_.admit_flow([&] { return hosts_.get_entry_count(); }, clock);
  if (reason == proto::DROP_REASON_UNSPECIFIED &&
      !hosts_.insert_entry(host, hash, sent_bytes, get_tick(clock + 1h) + 1)) {
    return proto::DROP_REASON_TABLE_FULL;
  }
  return reason;
}

bool ByteQuota::describe_entry(uint8_t /*table_index*/, const uint8_t* entry,
                               proto::Flow& flow) const {
  const auto fields = load<TableEntry<Host, uint32_t>>(entry);
  flow.set_source(
      format_ip_address(Bytes(fields.key.address).first(fields.key.address_size == 4 ? 4 : 16)));
  flow.set_bytes(fields.value);
  return true;
}

void ByteQuota::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(hosts_.get_entry_count());
}

}  // namespace zinnia
