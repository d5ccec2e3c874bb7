#include "function/meter/meter.h"

#include "function/common/settings.h"
#include "function/sharding/shard.h"

namespace zinnia {
namespace {

constexpr size_t kFlowsPerResidueStep = 1024;
// Marks a cursor in the IPv6 table. No slot has this bit.
constexpr Slot kIpv6CursorFlag = Slot{1} << 31;
// In FlowKey::transport: the entry may count ICMP errors, but transfers with the bucket of its
// addresses. An unmarked one stays in its shard, so no transfer meets an entry with its own key.
constexpr uint64_t kFollowsBucketMark = uint64_t{1} << 42;

// An ICMP error is steered by the packet that it quotes, so every shard may count the same flow.
template <size_t kAddressSize>
bool may_count_icmp_errors(const FlowKey<kAddressSize>& key) {
  return key.get_protocol() == (kAddressSize == 4 ? kProtocolIcmp : kProtocolIcmpv6) &&
         !key.is_icmp_query();
}

template <size_t kAddressSize>
bool is_marked(const FlowKey<kAddressSize>& key) {
  return (key.transport & kFollowsBucketMark) != 0;
}

template <size_t kAddressSize>
FlowKey<kAddressSize> toggle_mark(const FlowKey<kAddressSize>& key) {
  return {key.addresses, key.transport ^ kFollowsBucketMark};
}

template <size_t kAddressSize>
bool has_shard_scope(const uint8_t* entry) {
  const auto key = load<FlowKey<kAddressSize>>(entry);
  return may_count_icmp_errors(key) && !is_marked(key);
}

}  // namespace

void Meter::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  idle_timeout_ = get_timeout(spec.meter().idle_timeout_s(), 600s);
  flows_.get_limiter().set_limits(config.limits(), config.has_shard());
}

template <size_t kAddressSize>
FlowKey<kAddressSize> Meter::select_key(FlowKey<kAddressSize> key) const {
  if (may_count_icmp_errors(key)) [[unlikely]] {
    const bool has_bucket =
        shard_ == nullptr ||
        shard_->owns_bucket(EntrySteering(shard_->get_steering(), {})
                                .get_pair_scope(key.addresses[0], key.addresses[1])
                                .bucket);
    key.transport |= has_bucket ? kFollowsBucketMark : 0;
  }
  return key;
}

template <size_t kAddressSize>
[[gnu::noinline]] bool Meter::merge_unmarked_entry(const FlowKey<kAddressSize>& key,
                                                   Counters counters, Tick deadline, Tick now) {
  auto& table = flows_.get_table<kAddressSize>();
  const auto unmarked =
      table.find_entry(toggle_mark(key), table.compute_hash(toggle_mark(key)), now);
  if (!unmarked) {
    return false;
  }
  counters.add_counts(unmarked->value);
  counters.originator = unmarked->value.originator;
  table.erase_entry(unmarked);
  table.write_entry(table.find_stored_entry(key), key, counters, deadline);
  return true;
}

template <size_t kAddressSize>
bool Meter::add_other_entry(const uint8_t* entry, Counters& counters) const {
  const auto own = load<TableEntry<FlowKey<kAddressSize>, Counters>>(entry);
  if (!is_marked(select_key(own.key))) {
    return true;
  }
  const auto other = flows_.get_table<kAddressSize>().find_stored_entry(toggle_mark(own.key));
  if (!other) {
    return true;
  }
  counters.add_counts(other->value);
  return other->deadline == own.deadline ? is_marked(own.key) : other->deadline < own.deadline;
}

void Meter::process_batch(PacketBatch& batch) {
  const Tick deadline = get_tick(batch.get_clock() + idle_timeout_) + 1;
  const auto count_packet = [&](Packet& packet, auto& lookup) {
    const bool is_new = !lookup.has_entry();
    Counters counters = is_new ? Counters{.originator = batch.get_side()} : lookup.get_value();
    counters.packet_count += 1;
    counters.byte_count += packet.view.get_frame().size();
    if (is_marked(lookup.get_key()) && merge_unmarked_entry(lookup.get_key(), counters, deadline,
                                                            get_tick(batch.get_expiry_clock())))
        [[unlikely]] {
      return;
    }
    if (!lookup.write_entry(counters, deadline)) {
      batch.drop_packet(packet, flows_.get_refusal_reason());
    } else if (is_new) {
      ++created_flow_count_;
    }
  };
  flows_.visit_flows(batch, count_packet, [this](const auto& key) { return select_key(key); });
}

EntryScope Meter::get_entry_scope(uint8_t table_index, const uint8_t* entry,
                                  const EntrySteering& steering) const {
  const bool stays = table_index == 0 ? has_shard_scope<4>(entry) : has_shard_scope<16>(entry);
  return stays ? kShardScope : get_flow_scope(table_index, entry, steering);
}

template <size_t kAddressSize>
Slot Meter::take_icmp_flows(Slot cursor, ResidueSink emit) {
  return flows_.get_table<kAddressSize>().erase_entries_if(
      cursor, kFlowsPerResidueStep, [&](const auto& entry) {
        const bool is_residue = has_shard_scope<kAddressSize>(view_object(entry).data());
        if (is_residue) {
          // The target may have no record of a raised timeout.
          auto residue = entry;
          residue.deadline = flows_.get_table<kAddressSize>().get_extended_deadline(entry);
          emit(view_object(residue));
        }
        return is_residue;
      });
}

Slot Meter::take_unsharded_state(Slot cursor, ResidueSink emit) {
  if ((cursor & kIpv6CursorFlag) != 0) {
    return take_icmp_flows<16>(cursor & ~kIpv6CursorFlag, emit) | kIpv6CursorFlag;
  }
  return std::min(take_icmp_flows<4>(cursor, emit), kIpv6CursorFlag);
}

template <size_t kAddressSize>
void Meter::add_icmp_flow(Bytes record, const ImportTime& time) {
  using Entry = TableEntry<FlowKey<kAddressSize>, Counters>;
  if (record.size() != sizeof(Entry)) {
    return;
  }
  auto [key, counters, deadline] = load<Entry>(record.data());
  deadline = time.shift_deadline(deadline);
  key = select_key(key);
  auto& table = flows_.get_table<kAddressSize>();
  const auto own = table.find_stored_entry(key);
  if (own) {
    counters.add_counts(own->value);
    deadline = std::max(deadline, own->deadline);
  }
  table.write_entry(own, key, counters, deadline);
}

void Meter::add_residue(Bytes record, const ImportTime& time) {
  add_icmp_flow<4>(record, time);
  add_icmp_flow<16>(record, time);
}

bool Meter::describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const {
  Counters counters = FlowTable<Counters>::describe_entry(table_index, entry, flow);
  const bool is_listed =
      table_index == 0 ? add_other_entry<4>(entry, counters) : add_other_entry<16>(entry, counters);
  flow.set_packets(counters.packet_count);
  flow.set_bytes(counters.byte_count);
  return is_listed;
}

void Meter::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(flows_.get_flow_count());
  (*statistics.mutable_counters())["flows_created"] = created_flow_count_;
}

}  // namespace zinnia
