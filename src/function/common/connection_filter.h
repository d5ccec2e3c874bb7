#pragma once

#include <array>
#include <functional>
#include <utility>

#include "function/common/flow_table.h"
#include "function/common/tcp_tracker.h"

namespace zinnia {

// A stateful packet filter. A policy decides the first packet of a flow, and the flow's entry
// decides the others.
class ConnectionFilter {
 public:
  // Returns DROP_REASON_UNSPECIFIED to admit a packet that no flow admits.
  using Policy = std::function<proto::DropReason(PacketBatch&, const Packet&)>;

  // FirewallSpec describes these.
  struct Settings {
    bool has_midstream_pickup = false;
    bool has_liberal_window = false;
    Duration tcp_opening_timeout{};
    Duration tcp_established_timeout{};
    Duration tcp_closing_timeout{};
    Duration tcp_reset_timeout{};
    Duration udp_timeout{};
    Duration udp_stream_timeout{};
    Duration icmp_timeout{};
    Duration other_timeout{};
  };

  // Uses the tables of a FlowTable from `first_table` on, and that of a TcpTracker.
  ConnectionFilter(StateStore& store, TableId first_table, Policy policy)
      : flows_(store, first_table),
        tcp_tracker_(store, first_table.function_id),
        policy_(std::move(policy)) {}

  void set_settings(const Settings& settings) {
    settings_ = settings;
    deadlines_.set_timeouts(list_timeouts());
  }
  FlowLimiter& get_limiter() { return flows_.get_limiter(); }
  size_t get_flow_count() const { return flows_.get_flow_count(); }
  uint64_t get_created_flow_count() const { return created_flow_count_; }

  // For TableOwner::import_entry().
  bool has_room_in(uint8_t table_index) const {
    return table_index != TcpTracker::kTableIndex || tcp_tracker_.has_capacity();
  }

  // Filters the packets of `kVersions` and the frames that are not IP. `other_flow_count` further
  // flows count against the limit.
  template <IpVersions kVersions>
  void filter_batch(PacketBatch& batch, size_t other_flow_count);

  // Those of TCP and UDP by ConnectionState, and then those of ICMP and of other protocols.
  std::array<Duration, 10> list_timeouts() const;

  // In these two, `table_offset` is relative to `first_table`.
  static std::optional<size_t> find_timeout_index(int table_offset, const uint8_t* entry);
  static void describe_entry(uint8_t table_offset, const uint8_t* entry, proto::Flow& flow);

  void list_hot_memory(WorkingSet& set) const {
    flows_.list_hot_memory(set);
    deadlines_.list_hot_memory(set);
  }

 private:
  // True if the packet is admitted and changes nothing.
  bool is_steady(const PacketView& view, Side side, const TrackedConnection& connection,
                 Tick deadline) const;
  // The slow path, which handles every IP packet.
  template <typename Lookup>
  [[gnu::noinline, gnu::flatten]] void process_packet(PacketBatch& batch, Packet& packet,
                                                      Lookup lookup);

  // Each of these returns DROP_REASON_UNSPECIFIED to forward the packet. `view` is the packet's
  // specialized view.
  template <typename Lookup>
  proto::DropReason filter_packet(PacketBatch& batch, const Packet& packet, const PacketView& view,
                                  Lookup& lookup);
  template <typename Lookup>
  proto::DropReason update_flow(PacketBatch& batch, const Packet& packet, const PacketView& view,
                                Lookup& lookup);
  template <typename Lookup>
  proto::DropReason open_flow(PacketBatch& batch, const Packet& packet, const PacketView& view,
                              Lookup& lookup);
  template <typename Lookup>
  proto::DropReason admit_flow(PacketBatch& batch, const Packet& packet, const PacketView& view,
                               Lookup& lookup, const TrackedConnection& connection);
  // For ICMP other than an echo request, without a flow of its own.
  proto::DropReason filter_icmp(PacketBatch& batch, const Packet& packet);
  // True if a TCP segment with `flags` may create a flow.
  bool can_open_connection(uint8_t flags) const;

  const DeadlineRange& get_deadlines(const PacketView& view, ConnectionState state) const;

  FlowTable<TrackedConnection> flows_;
  // The ranges of list_timeouts() for the current batch's clock.
  DeadlineRanges<10> deadlines_;
  Settings settings_;
  // Counts this replica's time as primary only.
  uint64_t created_flow_count_ = 0;
  TcpTracker tcp_tracker_;
  Policy policy_;
};

}  // namespace zinnia
