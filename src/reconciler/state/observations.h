#pragma once

#include <optional>

#include "planner/placement.h"
#include "reconciler/interface.h"
#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// A switch treats an endpoint's deletion as later than every version.
inline constexpr uint64_t kDeletedVersion = UINT64_MAX;

struct EndpointLoad {
  Resources resources;
  uint64_t packets_in = 0;
  uint64_t packets_out = 0;
  double output_packets_per_s = 0;
  uint64_t entries_copied = 0;
  // Also set for the active gateway of an attachment without lanes.
  bool is_primary = false;
  // It was the primary in the previous report too, so the rate covers all of the vswitch's packets.
  bool has_complete_rate = false;
  // Of a remote replica.
  Duration copy_age{};
  // ReplicaStatus.shard_map_version at this report, and at the previous one.
  uint64_t shard_map_version = 0;
  uint64_t former_shard_map_version = 0;
};

// What one switch process has told this replica. It outlives the process's connections.
struct Session {
  // Without placements. Empty until the process first connects.
  proto::Hello identity;
  // As listed in the last Hello.
  std::map<EndpointId, proto::Placement> placements;
  // The message with the last Hello reported a vswitch or an attachment, and the process has not
  // been empty since.
  bool had_endpoints_at_hello = false;
  google::protobuf::RepeatedPtrField<proto::AttachmentStatus> former_attachments;
  std::map<SliceId, proto::SliceKeys> slice_keys;
  std::optional<ConnectionId> connection;
  // The registered processes of the same name that this one is known to have outlived.
  std::set<IncarnationId> predecessors;
  // Connected, and heard from within kSilenceTimeout.
  bool reachable = false;
  Time last_heard{};
  std::map<EndpointId, proto::VSwitchStatus> vswitches;
  std::map<EndpointId, proto::AttachmentStatus> attachments;
  // The last version of each attachment that it has applied, removed ones included.
  std::map<EndpointId, uint64_t> attachment_versions;
  // When each suspected address was first reported. Empty while the switch is unreachable.
  std::map<uint64_t, Time> suspicions;
  // The last list reported, which becomes valid again when a silent switch resumes.
  proto::Suspicions reported_suspicions;
  // The monitored peers that have ever answered, as of the last load report.
  std::vector<uint64_t> peer_addresses;

  std::map<EndpointId, EndpointLoad> loads;
  // Rates are known from the second report on.
  uint64_t load_report_count = 0;
  uint64_t report_time_ns = 0;
  uint64_t busy_ns = 0;
  uint64_t thread_cpu_ns = 0;
  google::protobuf::Map<std::string, uint64_t> drops;
  uint64_t memory_bytes = 0;
  double cpu_utilization = 0;
  // An exponential average over a few reports.
  double average_cpu_utilization = 0;
  // Averaged likewise: the CPU load without preemption, and the packet rate that causes it, in
  // which a backup's packets count with kBackupCpuShare.
  double average_work = 0;
  double average_packets_per_s = 0;
};

// What `load` takes of its switch. A gateway's packets count in both directions: a vswitch emits
// the packets that it has counted as input, and an attachment others.
Resources get_usage(const Session& session, const EndpointLoad& load);
Resources sum_usage(const Session& session);

// The switches whose reachability or suspicions changed, and the addresses that this concerns.
struct LivenessChanges {
  std::set<IncarnationId> incarnations;
  std::set<uint64_t> addresses;
};

// A process, and an endpoint that it has in its Session.
using ReportKey = std::pair<IncarnationId, EndpointId>;

// The observed state of all switches. None of it is stored.
class Observations {
 public:
  // Starts the silence timer of a process that is known from the store alone.
  void expect_session(const IncarnationId& incarnation, Time now);
  // Binds `connection` to the process, and returns the connection that it replaces.
  std::optional<ConnectionId> open_session(ConnectionId connection, const proto::Hello& hello,
                                           Time now);
  // `connection` must be open.
  void record_message(ConnectionId connection, const proto::SwitchMessage& message, Time now);
  void close_connection(ConnectionId connection, Time now);
  // Forgets a process. Its connection must be closed.
  void erase_session(const IncarnationId& incarnation);
  void expire_silent_sessions(Time now);
  LivenessChanges take_liveness_changes() { return std::exchange(changes_, {}); }

  const Session* find_session(const IncarnationId& incarnation) const;
  const Session* find_connection(ConnectionId connection) const;
  // The processes that have connected under a switch name.
  const std::set<IncarnationId>& get_incarnations(const std::string& name) const;
  const std::set<IncarnationId>& get_suspecting_switches(uint64_t address) const;
  // The processes that have a placement or a status of the endpoint in their Session.
  const std::set<IncarnationId>& get_reporting_switches(EndpointId endpoint_id) const {
    return reporting_by_endpoint_.get_values(endpoint_id);
  }
  // The placements and the attachment statuses that have `slice_name`.
  const std::set<ReportKey>& get_slice_reports(const std::string& slice_name) const {
    return reports_by_slice_name_.get_values(slice_name);
  }
  // The attachment statuses that have `claim_key`. See list_claim_index_keys().
  const std::set<ReportKey>& get_claim_reports(const std::string& claim_key) const {
    return reports_by_claim_key_.get_values(claim_key);
  }
  // Whether the process has been silent since the start of a long suspicion. That also ends when
  // the reporter stops probing, seconds before a dead switch counts as unreachable.
  bool has_unrefuted_suspicion(const Session& session) const;
  // The packet rate and CPU load of the last interval in which one switch was the primary, or null.
  const Resources* find_primary_rates(EndpointId vswitch_id) const {
    return find_value(primary_rates_, vswitch_id);
  }
  // The CPU seconds for each packet when the primary last took half a thread, or null. A lighter
  // load has smaller batches, whose fixed costs make each packet seem more expensive.
  const double* find_busy_packet_cost(EndpointId vswitch_id) const {
    return find_value(busy_packet_costs_s_, vswitch_id);
  }
  // The latest that any primary has reported, or null.
  const proto::VSwitchTraffic* find_traffic(EndpointId vswitch_id) const {
    return find_value(traffic_, vswitch_id);
  }
  // Returns kAborted while a switch that connected with replicas has reported no rates.
  absl::Status check_rates_known() const;
  // Those with a connected switch that keeps stalling and is not steady again yet.
  std::set<std::string> list_stalling_machines() const;
  const auto& get_sessions() const { return sessions_.get_entries(); }

 private:
  void set_reachable(Session& session, bool reachable, Time now);
  void update_suspicions(Session& session, Time now);
  void index_reported_endpoints(const Session& session, bool is_present);
  void index_attachment(const Session& session, const proto::AttachmentStatus& status,
                        bool is_present);
  void attribute_cpu_load(Session& session);

  std::set<IncarnationId> stalling_switches_;
  HashedOrderedMap<Session> sessions_;
  absl::flat_hash_map<ConnectionId, Session*> connections_;
  Index<std::string, IncarnationId> incarnations_by_name_;
  Index<uint64_t, IncarnationId> suspecting_by_address_;
  Index<EndpointId, IncarnationId> reporting_by_endpoint_;
  Index<std::string, ReportKey> reports_by_slice_name_;
  Index<std::string, ReportKey> reports_by_claim_key_;
  // The start of the last suspicion of each address that ended after kMemberFailureTimeout or more.
  std::map<uint64_t, Time> long_suspicions_;
  // last_heard of each reachable session.
  std::set<std::pair<Time, IncarnationId>> silence_queue_;
  LivenessChanges changes_;
  absl::flat_hash_map<EndpointId, Resources> primary_rates_;
  absl::flat_hash_map<EndpointId, double> busy_packet_costs_s_;
  absl::flat_hash_map<EndpointId, proto::VSwitchTraffic> traffic_;
};

}  // namespace zinnia::reconciler
