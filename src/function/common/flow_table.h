#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "function/common/flow_key.h"
#include "function/common/flow_limiter.h"
#include "function/common/protocol_names.h"
#include "packet/ip_address.h"
#include "state/batch_lookup.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

enum class IpVersions : uint8_t { kBoth, kIpv6 };

// A function's per-flow state: one table for IPv4 and one for IPv6, under a common limit. `Value`
// has a member `Side originator`.
template <Plain Value>
class FlowTable {
 public:
  // The entry of one packet's flow, which may not exist.
  template <size_t kAddressSize, Side kSide>
  class Lookup {
   public:
    [[gnu::always_inline]] Lookup(FlowTable& flows,
                                  BatchLookup<FlowKey<kAddressSize>, Value>& batch, size_t index,
                                  Tick now)
        : flows_(flows), batch_(batch), index_(index), entry_(batch.find_entry(index, now)) {}

    // The batch's side, as a constant.
    static constexpr Side get_side() { return kSide; }
    bool has_entry() const { return static_cast<bool>(entry_); }
    const Value& get_value() const { return entry_->value; }
    const FlowKey<kAddressSize>& get_key() const { return batch_.get_key(index_); }
    Slot get_slot() const { return entry_.slot; }
    Tick get_deadline() const { return entry_->deadline; }

    // Creates or updates the entry. Returns false if a limit refuses a new entry;
    // FlowTable::get_refusal_reason() then names the limit.
    bool write_entry(const Value& value, Tick deadline) {
      if (has_entry()) {
        get_table().update_entry(entry_, value, deadline);
      } else if (flows_.admit_flow()) {
        entry_ = get_table().insert_entry(batch_.get_key(index_), batch_.get_hash(index_), value,
                                          deadline);
      }
      return has_entry();
    }

   private:
    auto& get_table() { return flows_.template get_table<kAddressSize>(); }

    FlowTable& flows_;
    const BatchLookup<FlowKey<kAddressSize>, Value>& batch_;
    size_t index_;
    typename Table<FlowKey<kAddressSize>, Value>::Reference entry_;
  };

  // Uses `first_table` for IPv4 and the next table index for IPv6.
  FlowTable(StateStore& store, TableId first_table)
      : ipv4_table_(store, first_table),
        ipv6_table_(store, {first_table.function_id, static_cast<uint8_t>(first_table.index + 1)}),
        limiter_(store, first_table.function_id) {}

  template <size_t kAddressSize>
  auto& get_table() {
    if constexpr (kAddressSize == 4) {
      return ipv4_table_;
    } else {
      return ipv6_table_;
    }
  }

  template <size_t kAddressSize>
  const auto& get_table() const {
    return const_cast<FlowTable*>(this)->get_table<kAddressSize>();
  }

  FlowLimiter& get_limiter() { return limiter_; }
  // The function's flows in other tables, which count against the same limit.
  void set_other_flow_count(size_t count) { other_flow_count_ = count; }
  // Why the last write_entry() that returned false did so.
  proto::DropReason get_refusal_reason() const { return refusal_reason_; }
  size_t get_flow_count() const {
    return ipv4_table_.get_entry_count() + ipv6_table_.get_entry_count();
  }

  // Calls `visit(packet, lookup)` for each packet of `kVersions` in `batch`, in order within each
  // flow, and returns their number. The lookup is that of `select_key(key)`.
  template <IpVersions kVersions = IpVersions::kBoth, typename Visitor,
            typename KeySelector = std::identity>
  size_t visit_flows(PacketBatch& batch, Visitor visit, KeySelector select_key = {}) {
    batch_ = &batch;
    size_t total_count = 0;
    batch.visit_chunks(kMaxProbeCount, [&](std::span<Packet> packets) {
      const Side side = batch.get_side();
      size_t count = 0;
      if constexpr (kVersions == IpVersions::kBoth) {
        count = side == Side::kInside ? visit_family<4, Side::kInside>(packets, visit, select_key)
                                      : visit_family<4, Side::kOutside>(packets, visit, select_key);
      }
      if (count < packets.size()) {
        count += side == Side::kInside
                     ? visit_family<16, Side::kInside>(packets, visit, select_key)
                     : visit_family<16, Side::kOutside>(packets, visit, select_key);
      }
      total_count += count;
    });
    return total_count;
  }

  // Returns the value of the flow of `view`, an IP packet from `side`, or null. It serves packets
  // that refer to another flow than their own, such as ICMP errors.
  const Value* find_flow(const PacketView& view, Side side, Time clock) {
    return view.get_address_size() == 4 ? find_family_flow<4>(view, side, clock)
                                        : find_family_flow<16>(view, side, clock);
  }

  // Fills in the protocol and the endpoints of `flow`, and returns the entry's value.
  static Value describe_entry(uint8_t table_offset, const uint8_t* entry, proto::Flow& flow) {
    return table_offset == 0 ? describe_family<4>(entry, flow) : describe_family<16>(entry, flow);
  }

  void list_hot_memory(WorkingSet& set) const {
    set.add_members(ipv4_table_, batch_);
    ipv4_table_.list_lookup_memory(set);
    ipv6_table_.list_lookup_memory(set);
  }

 private:
  bool admit_flow() {
    const proto::DropReason reason =
        limiter_.admit_flow([&] { return get_flow_count() + other_flow_count_; }, *batch_);
    const bool is_admitted = reason == proto::DROP_REASON_UNSPECIFIED;
    // The insertion of an admitted flow fails only at the table's own maximum size.
    refusal_reason_ = is_admitted ? proto::DROP_REASON_TABLE_FULL : reason;
    return is_admitted;
  }

  template <size_t kAddressSize>
  const Value* find_family_flow(const PacketView& view, Side side, Time clock) {
    auto& table = get_table<kAddressSize>();
    const FlowKey<kAddressSize> key = make_flow_key<kAddressSize>(view, side);
    const auto entry = table.find_entry(key, table.compute_hash(key), get_tick(clock));
    return entry ? &entry->value : nullptr;
  }

  // Returns the number of packets visited.
  template <size_t kAddressSize, Side kSide, typename Visitor, typename KeySelector>
  [[gnu::noinline, gnu::flatten]] size_t visit_family(std::span<Packet> packets, Visitor visit,
                                                      KeySelector select_key) {
    constexpr auto kFamily = kAddressSize == 4 ? NetworkProtocol::kIpv4 : NetworkProtocol::kIpv6;
    BatchLookup lookups(get_table<kAddressSize>());
    std::array<Packet*, kMaxProbeCount> members;
    for (Packet& packet : packets) {
      packet.view.visit_specialized([&](const PacketView& view) {
        if (view.get_network_protocol() == kFamily) {
          members[lookups.get_count()] = &packet;
          lookups.add_key(select_key(make_flow_key<kAddressSize>(view, kSide)));
        }
      });
    }
    lookups.probe_entries();
    const size_t count = lookups.get_count();
    const Tick now = get_tick(batch_->get_expiry_clock());
    for (size_t index = 0; index < count; ++index) {
      Lookup<kAddressSize, kSide> lookup(*this, lookups, index, now);
      visit(*members[index], lookup);
    }
    return count;
  }

  template <size_t kAddressSize>
  static Value describe_family(const uint8_t* bytes, proto::Flow& flow) {
    const auto entry = load<TableEntry<FlowKey<kAddressSize>, Value>>(bytes);
    const Side source = entry.value.originator == Side::kInside ? Side::kInside : Side::kOutside;
    const Side destination = get_opposite_side(source);
    flow.set_protocol(get_protocol_name(entry.key.get_protocol()));
    flow.set_source(format_ip_address(entry.key.addresses[static_cast<size_t>(source)]));
    flow.set_source_port(entry.key.get_port(source));
    flow.set_destination(format_ip_address(entry.key.addresses[static_cast<size_t>(destination)]));
    flow.set_destination_port(entry.key.get_port(destination));
    return entry.value;
  }

  Table<FlowKey<4>, Value> ipv4_table_;
  Table<FlowKey<16>, Value> ipv6_table_;
  size_t other_flow_count_ = 0;
  // Valid during visit_flows().
  const PacketBatch* batch_ = nullptr;
  proto::DropReason refusal_reason_ = proto::DROP_REASON_TABLE_FULL;
  FlowLimiter limiter_;
};

}  // namespace zinnia
