#pragma once

#include "function/pipeline.h"
#include "link/link_group.h"
#include "replication/lane_map.h"
#include "replication/log_record.h"
#include "replication/vswitch_context.h"
#include "zinnia/log.pb.h"

namespace zinnia {

struct TrafficCounts {
  uint64_t packets_in = 0;
  uint64_t bytes_in = 0;
  uint64_t packets_out = 0;
  uint64_t bytes_out = 0;

  TrafficCounts operator-(const TrafficCounts& other) const {
    return {packets_in - other.packets_in, bytes_in - other.bytes_in,
            packets_out - other.packets_out, bytes_out - other.bytes_out};
  }
};

// By Port.peer_id.
using PeerGroups = std::map<EndpointId, proto::EndpointGroup>;

struct LinkIdentity {
  uint32_t port;
  LinkId link_id;
  EndpointId peer_id;
};

// Returns the ports of a vswitch as if each had one link. A shard's last is its sibling port, whose
// peer is its own vswitch.
std::vector<LinkIdentity> list_ports(const proto::VSwitchConfig& config);
// Returns the links of a vswitch, in the order of their indexes.
std::vector<LinkIdentity> list_links(const proto::VSwitchConfig& config, const PeerGroups& groups);

// Makes `primary_id` the first member.
void set_primary(proto::ReplicaSet& replica_set, ReplicaId primary_id);

// The replicated state of a vswitch: its tables, configuration, links, replica set and clock.
// ReplicaLog decides when it changes.
class ReplicaState {
 public:
  struct alignas(kCacheLineSize) Link {
    bool is_lane() const { return lane_address != Address{}; }

    // Each record reads the members up to `outputs`.
    uint32_t serial = 0;
    // Index into the result of list_ports().
    uint32_t port = 0;
    LinkCursors cursors;
    // The beginning of `outputs` in the latest record.
    uint64_t logged_freed = 0;
    // A backup has holes for the outputs that the log holds as edits.
    std::shared_ptr<SparseQueue> outputs;
    // Without a view.
    LinkEnd end;
    PeerAdmission admission;
    // The gateway of a lane. `end.peer_generation` is then its admitted session, or zero.
    Address lane_address;
  };

  // Everything except the tables and the clock.
  struct Metadata {
    // Returns an empty map unless `generation` is `expected_generation`: a new one resets the
    // links.
    const proto::LaneMap& get_lane_map(EndpointId port_id, uint32_t expected_generation) const;

    // Returns the group of this shard, or null.
    const proto::EndpointGroup* find_shards() const;

    // See Checkpoint.
    std::vector<Link> links;
    ConfigPointer config = std::make_shared<CompiledConfig>();
    // Its first member wrote the last record, or after a handoff is the planned primary.
    proto::ReplicaSet replica_set;
    uint32_t generation = 0;
    uint32_t last_link_serial = 0;
    FeatureLevel feature_level = kMinFeatureLevel;
    Epoch refused_epoch = 0;
    Time state_loss_clock{};
    uint32_t state_loss_count = 0;
    // See Checkpoint.confirmation_epoch.
    View confirmation_view;
    PeerGroups peer_groups;
    // For those of `peer_groups` that are lanes.
    std::map<EndpointId, proto::LaneMap> lane_maps;
    LinkClosures::Messages link_stops;
    proto::TransferState transfer;
  };

  ReplicaState(const VSwitchContext& context, Time now);
  ReplicaState(const ReplicaState&) = delete;
  ReplicaState& operator=(const ReplicaState&) = delete;
  ~ReplicaState();

  StateStore& get_store() const { return *store_; }
  Pipeline& get_pipeline() { return pipeline_; }
  const Pipeline& get_pipeline() const { return pipeline_; }
  // What this replica has processed, including work that was undone.
  TrafficCounts& get_processed_traffic() { return processed_traffic_; }
  const TrafficCounts& get_processed_traffic() const { return processed_traffic_; }
  // What the functions have dropped since the last record.
  DropCounters& get_unlogged_drops() { return unlogged_drops_; }
  const Metadata& get_metadata() const { return metadata_; }
  // The format of the log from its last checkpoint on.
  FeatureLevel get_feature_level() const { return metadata_.feature_level; }
  const proto::VSwitchConfig& get_config() const { return metadata_.config->spec; }
  const proto::ReplicaSet& get_replica_set() const { return metadata_.replica_set; }
  const std::vector<Link>& get_links() const { return metadata_.links; }
  // False for a shard whose log does not yet name its buckets.
  bool can_process_input() const {
    return pipeline_.get_shard() == nullptr || metadata_.find_shards() != nullptr;
  }
  // False for a shard without any bucket.
  bool owns_buckets() const { return owns_buckets_; }
  // Returns null if the link has been removed or reset.
  const Link* find_link(uint32_t serial) const;

  // The vswitch's own clock continues from the last record, so it does not depend on the machine.
  Time get_clock(Time now) const { return now + clock_offset_; }
  Time get_record_clock() const { return record_clock_.value_or(0ns); }
  Duration get_record_age(Time now) const {
    return std::max(get_clock(now) - get_record_clock(), 0ns);
  }
  // Returns the clock for a record that this replica appends.
  Time stamp_record(Time now) { return record_clock_.emplace(get_clock(now)); }
  // Takes the `clock` of a record that another replica appended at `latest_time` or before. A
  // record that is applied late does not set the clock back.
  void follow_clock(Time clock, Time latest_time);

  void reclaim_dropped_tables() { context_.reclaimer.add_store(store_); }

  void set_replica_set(proto::ReplicaSet replica_set) {
    metadata_.replica_set = std::move(replica_set);
  }

  // These return false if their input is malformed. apply_checkpoint() then changes nothing.
  bool apply_checkpoint(proto::Checkpoint checkpoint);
  // Only appends the table changes to `staged_changes`, for StateStore::apply_valid_changes().
  bool apply_batch(const BatchRecord& batch, ByteVector& staged_changes);
  // `update` is valid.
  void apply_link_update(const LinkUpdate& update) {
    Link& link = metadata_.links[update.link_index];
    link.cursors = {update.input_cursor, update.output_cursor};
    link.logged_freed = update.freed;
    link.outputs->extend(update.output_cursor);
    link.outputs->trim(update.freed);
  }
  bool is_valid_update(const LinkUpdate& update) const {
    return update.link_index < metadata_.links.size() &&
           are_valid_offsets(update.freed, update.output_cursor);
  }

  void set_link_cursors(uint32_t link_index, const LinkCursors& cursors) {
    metadata_.links[link_index].cursors = cursors;
  }
  // Undoes the table changes since `mark`, returns to `former_metadata` unless that is null, and
  // discards the outputs above the links' cursors.
  void undo_changes(UndoLog::Mark mark, const Metadata* former_metadata);

  // Starts to load what apply_link_update() reads of the first links.
  [[gnu::always_inline]] void prefetch_links() const {
    for (const Link& link : metadata_.links | std::views::take(4)) {
      prefetch_members(*link.outputs, *link.outputs);
    }
  }
  void list_hot_memory(WorkingSet& set) const;

 private:
  static bool are_valid_offsets(uint64_t freed, uint64_t cursor) {
    return freed <= cursor && cursor - freed <= kMaxRetainedBytes && cursor <= kMaxStreamOffset;
  }

  void update_bucket_owners();
  // Call once `metadata_` has the links of `checkpoint`.
  void apply_lane_maps(const proto::Checkpoint& checkpoint);
  // Returns null if `serialized_spec` is invalid.
  ConfigPointer resolve_config(const std::string& serialized_spec) const;

  const VSwitchContext& context_;
  std::shared_ptr<StateStore> store_;
  Duration clock_offset_;
  // Of the last record.
  std::optional<Time> record_clock_;
  bool owns_buckets_ = true;
  TrafficCounts processed_traffic_;
  DropCounters unlogged_drops_;
  Pipeline pipeline_;
  Metadata metadata_;
};

}  // namespace zinnia
