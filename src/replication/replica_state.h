#pragma once

#include "function/pipeline.h"
#include "link/link_port.h"
#include "replication/output_copies.h"
#include "replication/state_reclaimer.h"
#include "zinnia/log.pb.h"

namespace zinnia {

// What the parts of one vswitch on one switch share.
struct VSwitchContext {
  SliceContext& slice;
  EndpointId id;
  EndpointCounters& counters;
  StateReclaimer& reclaimer;
  // The vswitch's foreground task.
  Task& task;
};

// A former primary whose epochs are all older than that many discards its uncommitted outputs.
inline constexpr int kEpochHistorySize = 16;

// The replicated state machine of a vswitch: its tables, configuration, link cursors, replica set
// and clock, and the encoding of the log records that change them. The primary changes the state
// and then appends a record; a follower applies the record.
class ReplicaState {
 public:
  struct Link {
    uint32_t peer_generation = 0;
    LinkCursors cursors;
  };

  ReplicaState(const VSwitchContext& context, Time now);
  ReplicaState(const ReplicaState&) = delete;
  ReplicaState& operator=(const ReplicaState&) = delete;
  ~ReplicaState();

  StateStore& get_store() const { return *store_; }
  Pipeline& get_pipeline() { return pipeline_; }
  const Pipeline& get_pipeline() const { return pipeline_; }
  const proto::VSwitchConfig& get_config() const { return config_; }
  const proto::ReplicaSet& get_replica_set() const { return replica_set_; }
  Epoch get_epoch() const { return replica_set_.epoch(); }
  uint32_t get_generation() const { return generation_; }
  // One for each port of the configuration.
  const std::vector<Link>& get_links() const { return links_; }

  OutputCopies& get_output_copies() { return output_copies_; }

  // The end of the last record, and of the record that started the epoch.
  uint64_t get_position() const { return position_; }
  uint64_t get_epoch_position() const { return epoch_position_; }

  // The vswitch's own clock continues from the last record, so it does not depend on the machine.
  Time get_clock(Time now) const { return now + clock_offset_; }

  // Whether `epoch` is one of the last kEpochHistorySize epochs that started in this log.
  bool has_epoch(Epoch epoch) const;
  // The start of the first epoch above `epoch`, or zero if this log does not go back that far.
  uint64_t find_epoch_end(Epoch epoch) const;

  // Primary side. After these three, the caller appends a checkpoint.
  absl::Status set_config(const proto::VSwitchConfig& config);
  void set_replica_set(const proto::ReplicaSet& replica_set, uint32_t generation);
  void request_config_record() { is_config_logged_ = false; }

  // Both take one entry of `links`, and of the senders' queues `outputs`, for each port. A batch
  // holds the changed cursors and entries, and the packets that OutputCopies selects.
  void append_checkpoint(ByteQueue& log, const std::vector<Link>& links, Time now);
  void append_batch(ByteQueue& log, const std::vector<Link>& links,
                    std::span<const ByteQueue* const> outputs, Time now);

  // Follower side. `end` is the record's end position. Returns false if it is malformed.
  bool apply_record(Bytes record, uint64_t end, Time now);

  void list_hot_memory(WorkingSet& set) const;

 private:
  LinkId get_link_id(size_t port) const { return config_.ports(static_cast<int>(port)).link_id(); }
  void prune_output_copies();
  bool apply_checkpoint(Bytes body, uint64_t end);
  bool apply_batch(ByteReader reader, uint32_t link_count);

  const VSwitchContext& context_;
  std::shared_ptr<StateStore> store_;
  Pipeline pipeline_;
  proto::VSwitchConfig config_;
  bool is_config_logged_ = true;
  proto::ReplicaSet replica_set_;
  uint32_t generation_ = 0;
  std::vector<Link> links_;
  OutputCopies output_copies_;
  google::protobuf::RepeatedPtrField<proto::Checkpoint::EpochStart> history_;
  uint64_t position_ = 0;
  uint64_t epoch_position_ = 0;
  Duration clock_offset_;
};

}  // namespace zinnia
