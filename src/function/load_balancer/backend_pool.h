#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "function/load_balancer/former_backends.h"
#include "function/load_balancer/load_balancer_settings.h"
#include "function/load_balancer/maglev_table.h"
#include "function/packet_batch.h"
#include "function/sharding/shard.h"
#include "function/sharding/table_owner.h"
#include "state/table.h"

namespace zinnia {

// The table indexes of a load balancer. They are part of the state format.
enum BalancerTable : uint8_t {
  kBalancerIpv4Flows,
  kBalancerIpv6Flows,
  kBalancerBackends = kFirstAuxiliaryTableIndex,
  kBalancerFlowCounts,
  kBalancerAffinities,
  kBalancerIdentifications,
  kBalancerMacAddresses,
  kBalancerIpv4PortHolds,
  kBalancerIpv6PortHolds,
  kBalancerFormerBackends,
};

// The values are part of the state format.
enum class BackendHealth : uint8_t { kUnknown, kHealthy, kUnhealthy };

// The replicated state of one backend of one service. It outlives the backend's removal from the
// configuration by the drain timeout.
struct BackendRecord {
  bool has_had_flows() const { return packet_count != 0 || has_imported_flows != 0; }

  // Aligned to 4 bytes, so that the deadline follows without padding.
  [[gnu::packed, gnu::aligned(4)]] uint64_t packet_count = 0;
  [[gnu::packed, gnu::aligned(4)]] uint64_t byte_count = 0;
  [[gnu::packed, gnu::aligned(4)]] uint64_t service_id = 0;
  SocketAddress address;
  // Kept here because the service may leave the configuration.
  Tick drain_timeout = 0;
  Tick drain_deadline = kNoDeadline;
  union {
    // The number of the health check interval in which the last check was sent.
    uint32_t check_round = 0;
    // If `is_awaiting_reply`: when the backend counts as silent.
    Tick reply_deadline;
  };
  BackendHealth health = BackendHealth::kUnknown;
  // Consecutive check results that contradict `health`.
  uint8_t streak = 0;
  uint8_t is_check_pending : 1 = 0;
  uint8_t has_failed_last_check : 1 = 0;
  // The backend's flows have ended, because it is down or its drain deadline has passed.
  uint8_t has_ended_flows : 1 = 0;
  // The idle flows of an ended backend remain to be found and reset.
  uint8_t needs_sweep : 1 = 0;
  uint8_t is_removed : 1 = 0;
  // A removed backend without health checks has sent nothing since a client's UDP datagram.
  uint8_t is_awaiting_reply : 1 = 0;
  // A bucket transfer may have brought flows of the backend.
  uint8_t has_imported_flows : 1 = 0;
  // Without it, a primary of release 0.3.1 holds all of kUdpConflictPorts.
  uint8_t has_port_holds : 1 = 1;
  uint8_t padding = 0;
};

// The services of a load balancer with their backends' health, drain state and counters, and the
// choice of a backend for a new flow. The tables are bounded by the number of backends.
class BackendPool {
 public:
  using Records = Table<uint64_t, BackendRecord>;

  struct Service {
    ServiceSettings settings;
    MaglevTable maglev;
  };

  struct CompiledServices {
    std::vector<Service> services;
    // With the protocol of their service.
    absl::flat_hash_set<std::pair<SocketAddress, uint8_t>> backend_endpoints;
  };

  // `spec` is valid.
  static CompiledServices compile_services(const proto::LoadBalancerSpec& spec);

  BackendPool(StateStore& store, uint64_t function_id);

  // `compiled` outlives its use.
  void set_services(const CompiledServices& compiled);
  std::span<const Service> get_services() const { return services_; }
  void set_backend_side(Side side) { backend_side_ = side; }
  void set_udp_timeout(Duration timeout) { udp_timeout_ = timeout; }
  FormerBackends& get_former_backends() { return former_backends_; }
  // Of the shards of a vswitch, the owner of a service address's bucket receives the replies to its
  // health checks. It alone sends them, and the others copy its results.
  void use_shard(Shard* shard) { shard_ = shard; }
  // For Function::share_values().
  void share_backends(Time clock);
  // Merges the record of another shard, which is transferring buckets here, into this shard's.
  void import_record(const Records::Entry& entry, Bytes context, const ImportTime& time);
  // That context: when the last check of a backend was sent.
  void append_check_time(const Records::Entry& entry, ByteVector& output) const;
  // This shard may now send health checks, and have further flows of ended backends.
  void handle_cut_over() {
    has_cut_over_ = true;
    next_check_ = Time::zero();
  }
  // See TableOwner::take_unsharded_state().
  Slot take_counters(Slot cursor, TableOwner::ResidueSink emit);
  void add_counters(Bytes residue);

  // Creates and retires records after set_services(). Call it before any other use of the records.
  void synchronize_records(Time clock) {
    if (needs_synchronization_) {
      update_records(clock);
    }
  }

  bool has_records() const { return records_.get_entry_count() != 0; }
  // The configured and the former ones.
  std::vector<SocketAddress> list_udp_backends() const;

  // Returns the service with this address and protocol, or null.
  const Service* find_service(const SocketAddress& address, uint8_t protocol) const;
  // Returns null if the service is removed.
  const ServiceSettings* find_settings(uint64_t service_id) const;
  bool is_service_address(Bytes address) const;
  // True if a service of `protocol` has a configured backend with this address and port.
  bool is_backend_endpoint(const SocketAddress& address, uint8_t protocol) const {
    return backend_endpoints_->contains({address, protocol});
  }
  // Returns null if the service refuses new flows.
  const BackendSettings* select_backend(const Service& service, uint32_t flow_hash, Tick now);

  Records::Reference find_record(uint64_t backend_id, Tick now) {
    return records_.find_entry(backend_id, records_.compute_hash(backend_id), now);
  }
  void count_packet(Records::Reference record, size_t byte_count) {
    BackendRecord value = record->value;
    value.packet_count += 1;
    value.byte_count += byte_count;
    records_.update_entry(record, value, record->deadline);
  }
  // Adds `change` to the number of open flows of a backend that expire by `deadline`. The count
  // expires by itself, so the deletion of an idle flow needs no call.
  void count_flows(uint64_t backend_id, Tick deadline, int change, Tick now);

  // True for the SYN of any load balancer's TCP check and for its SYN-ACK, and for one in 4,096
  // other handshakes from the same ports.
  static bool is_check_handshake(const PacketView& view);
  // True for every frame that passes a health check of any load balancer, and for few others.
  static bool may_be_check_reply(const PacketView& view);
  // Consumes `packet` and returns true if it answers a health check. It came from the backends.
  bool handle_check_reply(PacketBatch& batch, Packet& packet);

  // Records a UDP datagram of a flow of a removed backend. Returns true if the service has no
  // health check and the backend has stopped answering its clients.
  bool track_silence(Records::Reference record, bool is_from_client, Tick now, Tick expiry_tick);

  // Runs a bounded step of health checks and drain deadlines.
  void run_timer(PacketBatch& batch);
  Time get_next_timer() const;

  // The backends with needs_sweep.
  const std::vector<uint64_t>& get_backends_to_sweep() const { return backends_to_sweep_; }
  void finish_sweep(std::span<const uint64_t> backend_ids, Time clock);

  void read_statistics(proto::FunctionStatistics& statistics) const;

 private:
  struct FlowCountKey {
    uint64_t backend_id;
    uint64_t deadline;
  };

  struct SentCheck {
    uint32_t round = 0;
    Time clock{};
  };

  static uint32_t get_check_round(Time clock, Duration interval) { return clock / interval + 1; }

  void repair_records();
  void update_records(Time clock);
  void write_record(Records::Reference record, const BackendRecord& value);
  std::vector<uint64_t> find_records(absl::FunctionRef<bool(const BackendRecord&)> matches) const;
  const ServiceSettings* find_settings(const BackendRecord& record) const {
    return find_settings(record.service_id);
  }
  const BackendSettings* select_by_health(const Service& service, uint32_t flow_hash,
                                          BackendHealth health, Tick now);
  void run_checks(PacketBatch& batch);
  void run_check(PacketBatch& batch, const ServiceSettings& service, uint64_t backend_id);
  // When the pending check of `record` fails.
  Time find_check_deadline(Records::Reference record, Duration interval, Time clock);
  bool trusts_checks(const ServiceSettings& service, Tick now);
  // Sets has_ended_flows for the backends of `service`, or for those that are removed.
  void update_ended_flows(const ServiceSettings& service, Tick now);
  void update_removed_backends(Tick now);
  void set_ended_flows(Records::Reference record, bool is_down, Tick now);
  void update_records_after_cut_over();

  bool sends_checks(const ServiceSettings& service) const;
  // The flags that the other shards have published for a backend.
  uint64_t get_sibling_flags(uint64_t backend_id) const;
  // Returns the value of `entry` with the check results of the shard that sends the checks.
  BackendRecord adopt_check_results(const Records::Entry& entry) const;
  // Whether another shard needs the checks of a removed backend.
  bool has_sibling_flows(const Records::Entry& entry) const;

  uint64_t function_id_;
  Shard* shard_ = nullptr;
  Records records_;
  Table<FlowCountKey, uint32_t> flow_counts_;
  std::span<const Service> services_;
  const decltype(CompiledServices::backend_endpoints)* backend_endpoints_ = nullptr;
  Side backend_side_ = Side::kInside;
  Duration udp_timeout_{};
  FormerBackends former_backends_;

  // The remaining members are derived from the configuration and the records. On a replica that
  // becomes primary again, old values only make the timer run early.
  bool needs_synchronization_ = false;
  bool has_cut_over_ = false;
  Time next_check_ = kNever;
  Tick next_drain_deadline_ = kNoDeadline;
  std::vector<uint64_t> backends_to_sweep_;
  // By backend ID.
  absl::flat_hash_map<uint64_t, SentCheck> sent_checks_;
};

}  // namespace zinnia
