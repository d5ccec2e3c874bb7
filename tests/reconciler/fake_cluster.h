#pragma once

#include <gmock/gmock.h>

#include <ctime>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "reconciler/fake_store.h"
#include "reconciler/reconciler.h"
#include "zinnia/store.pb.h"

namespace zinnia::testing {

inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Reacts to updates as a switch does, without any packets or log records.
struct FakeSwitch {
  proto::LinkStatus make_link_status(uint64_t peer_id) const;
  // Adds one for each member of the peer's group after the first.
  void add_shard_links(uint64_t peer_id,
                       google::protobuf::RepeatedPtrField<proto::LinkStatus>& links) const;

  proto::Hello hello;
  // A switch that is not running keeps its connections, and neither reads nor writes.
  bool is_running = true;
  bool finishes_copies = true;
  bool appends_handoff = true;
  bool receives_handoff = true;
  bool confirms_abort = true;
  bool applies_forwarding = true;
  bool settles_outputs = true;
  bool has_stalled_links = false;
  // Each port has a second link to its peer, which has not passed its route barrier.
  bool has_backlogged_parallel_links = false;
  proto::LaneStatus::State lane_state = proto::LaneStatus::STATE_STARTED;
  bool drains_lanes = true;
  // As the source of a bucket transfer.
  bool copies_buckets = true;
  bool cuts_over = true;
  std::string transfer_refusal;
  // A transfer needs a steering exception unless one subscriber is in each of these buckets.
  std::vector<uint8_t> subscriber_pool_buckets;
  // As the target and as the source of an attachment's move.
  bool accepts_attachments = false;
  bool refuses_attachment_moves = false;
  bool lacks_bgp_session = false;
  // As a primary.
  bool has_evicted_lanes = false;
  // Whether its first message has the keys in use. That of release 0.2.0 does not.
  bool returns_keys = false;
  std::set<std::string> suspects;
  // The relay of each detour, by the peer's name.
  std::map<std::string, std::string> relays_by_peer;
  // Switches to which it cannot prove a path.
  std::set<std::string> missing_paths;
  // The vswitches whose moves to it fail their capacity proof.
  std::set<uint64_t> narrow_vswitch_ids;
  // Entries reported for each replica.
  uint64_t flow_count = 0;
  uint64_t bytes_per_flow = 0;
  // The CPU load of each primary, which then has `primary_packets_per_s`. A backup takes a quarter.
  double primary_cpu = 0;
  uint64_t primary_packets_per_s = 100'000;
  // The same for each active attachment, whose packets are all egress.
  double attachment_cpu = 0;
  float excess_stall_ratio = 0;
  // The results of RTT probes, by the peer's site. Probes to other sites get none.
  std::map<std::string, Duration> site_rtts;

  std::map<uint64_t, proto::Placement> placements;
  std::map<uint64_t, proto::VSwitchConfig> configs;
  std::map<uint64_t, proto::VSwitchStatus> statuses;
  std::map<uint64_t, proto::AttachmentUpdate> attachments;
  // Of the last message that had any. The links are always empty.
  google::protobuf::RepeatedPtrField<proto::LinkClosure> link_closures;
  // Not reported yet.
  google::protobuf::RepeatedPtrField<proto::AttachmentStatus> attachment_removals;
  std::map<uint64_t, proto::ForwardingEntry> forwarding;
  // By shard.
  std::map<uint64_t, uint64_t> shard_map_versions;
  // The latest epoch and term in which each vswitch has released packets to this switch.
  std::map<uint64_t, std::pair<uint64_t, uint32_t>> accepted_views;
  // By slice ID.
  std::map<uint64_t, proto::SliceKeys> keys;
  std::vector<proto::ControllerMessage> inbox;
  size_t message_count = 0;
  // Every message so far, serialized, if FakeCluster::records_messages is set.
  std::string received_bytes;
  // Entries in ControllerMessage.forwarding.
  size_t forwarding_count = 0;
  bool has_new_log_record = false;
  std::string refusal;
  std::string predecessor;
  std::set<uint64_t> probed_addresses;
  uint64_t busy_ns = 0;
  std::map<uint64_t, uint64_t> packet_counts;

  // By replica index.
  std::map<size_t, ConnectionId> connections;
  // The last report on each connection.
  std::map<ConnectionId, proto::SwitchMessage> reports;
};

// Advances the replicas that `fake` holds of one vswitch, and the followers of a primary among
// them.
void follow_placement(std::map<std::string, FakeSwitch>& switches, FakeSwitch& fake,
                      const proto::Placement& placement);

struct FakeReplica {
  std::unique_ptr<Reconciler> core;
  bool is_running = true;
  bool reaches_store = true;
  bool receives_watch = true;
  // The number of coming record writes that commit but whose outcome is reported as unknown.
  int lost_result_count = 0;
  size_t watch_index = 0;
  // Successful transactions, without barriers.
  size_t commit_count = 0;
  std::vector<StateTransaction> transactions;
  std::vector<BackgroundJob> jobs;
};

// Three reconcilers, a store and switches on a virtual clock. A message takes one tick of 1 ms.
class FakeCluster : public ::testing::Test {
 public:
  // Starts gateways gw1 and gw2, and switches s1 to s5 on their own machines in site "east".
  explicit FakeCluster(FeatureLevel initial_feature_level = kMaxFeatureLevel);

  FakeSwitch& start_switch(const std::string& name, const std::string& site = "east",
                           uint64_t flow_capacity = 0);
  void disconnect_switch(const std::string& name);
  // Disconnects s4 and s5.
  void remove_spares();
  void connect_switch(const std::string& name);
  // Stops the switch without closing its connections, and makes all others suspect it.
  void lose_switch(const std::string& name);
  // Makes two switches suspect each other.
  void cut_path(const std::string& first, const std::string& second);
  void resume_switch(const std::string& name);
  void start_replica(size_t index, Duration unix_time_offset = {});
  void set_replicas_running(bool is_running);

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 20s);
  ApiResponse send_request(ApiRequest request, size_t replica_index = 0);

  // A chain of vswitches v0, v1, ... between gw1 and gw2, with primary s1 and backups s2 and s3.
  static proto::SliceSpec make_spec(int vswitch_count = 1, const std::string& name = "acme");
  void create_slice(const proto::SliceSpec& spec = make_spec());
  absl::Status release_addresses(const std::string& slice_name, bool force = false);
  static proto::OperationRequest make_move(const std::string& target,
                                           const std::string& vswitch = "");
  uint64_t start_operation(const proto::OperationRequest& request, size_t replica_index = 0);
  proto::OperationView wait_for_operation(uint64_t id);
  [[nodiscard]] bool wait_for_phase(proto::Placement::Phase phase, int vswitch_index = 0);
  [[nodiscard]] bool wait_for_health(proto::Health health);

  // These read slice "acme" from the store, and its view from the first running replica.
  proto::SliceRecord read_slice() const;
  proto::Placement read_placement(int vswitch_index = 0) const;
  // The switch names of the current set, primary first.
  std::vector<std::string> read_members(int vswitch_index = 0) const;
  // Of the switch's newest replica of the first vswitch.
  proto::ReplicaStatus& get_status(const std::string& switch_name);
  Reconciler& get_core();
  size_t count_commits() const;

  Time now{};
  // Must divide one second, in which each switch reports its load.
  Duration tick = 1ms;
  // Runs a switch only when it has input. Changes to its fields then take up to a second.
  bool skips_idle_switches = false;
  bool runs_jobs = true;
  bool records_messages = false;
  // For the next start_replica().
  ReconcilerOptions replica_options{.history_limit = 20, .verifies_totals = true};
  // CPU time inside the reconcilers: for periodic load reports, and for everything else.
  Duration load_report_time{};
  Duration controller_time{};
  FakeStore store;
  std::vector<FakeReplica> replicas{3};
  std::map<std::string, FakeSwitch> switches;

 private:
  void run_tick();
  void run_replica(size_t index);
  void run_switch(FakeSwitch& fake);
  void apply_message(FakeSwitch& fake, const proto::ControllerMessage& message) const;
  proto::SwitchMessage build_report(const FakeSwitch& fake) const;

  FeatureLevel initial_feature_level_;
  std::mt19937_64 random_{1};
  uint64_t last_id_ = 0;
  std::map<ConnectionId, std::string> switch_names_;
  std::map<RequestId, ApiResponse> responses_;
};

}  // namespace zinnia::testing
