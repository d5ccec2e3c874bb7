#include "replication/snapshot_server.h"

#include "state/snapshot_chunk.h"

namespace zinnia {
namespace {

constexpr size_t kChunkSize = 14 * 1024;
constexpr int kChunksPerTurn = 4;
// What a repair takes from the packets of a full path waits in their queues, which hold this much.
constexpr uint64_t kMaxPriorityBytes = kMinRetention / 2;

// Chunks wait for a commit, which takes many round trips with a lossy backup. Its replacement's
// copy therefore scans this far beyond the window.
constexpr uint64_t kLossyScanAheadBytes = uint64_t{2} << 20;

bool has_lossy_only_backup(const SwitchContext& local, const proto::ReplicaSet& current) {
  return current.members_size() == 2 &&
         std::ranges::any_of(current.members(), [&](const proto::Member& member) {
           return local.monitor.get_random_loss_start(Address{member.address()}) != kNever;
         });
}

}  // namespace

bool is_repair(const SwitchContext& local, const proto::Placement& placement) {
  const proto::ReplicaSet& current = placement.current();
  // Also covers the return to site diversity.
  const bool is_unplanned =
      !placement.needs_capacity_proof() && !current.members().empty() &&
      placement.pending().planned_primary_id() == current.members(0).replica_id();
  return is_unplanned || placement.fence_epoch() > current.epoch() ||
         placement.pending().members_size() > current.members_size() ||
         std::ranges::any_of(current.members(), [&](const proto::Member& member) {
           return local.get_path_state(member) == PathState::kUnreachable;
         });
}

SnapshotServer::SnapshotServer(const VSwitchContext& context, const ReplicaLog& log,
                               const SnapshotHeader& header, Address learner,
                               const proto::Placement& placement)
    : context_(context),
      log_(log),
      header_(header),
      is_tentative_(placement.tentative_term() != 0),
      scan_ahead_bytes_(has_lossy_only_backup(context.slice.local, placement.current())
                            ? kLossyScanAheadBytes
                            : 2 * kChunkSize),
      queue_(context.slice.local.allocator, 0),
      stream_(queue_, 0,
              is_repair(context.slice.local, placement) ? TrafficClass::kPackets
                                                        : TrafficClass::kSnapshot),
      task_(context.slice.local.scheduler, Priority::kBackground,
            [this](Time now) { return serve_snapshot(now); }) {
  stream_.set_destination(
      {context.slice.get_writer(learner), MessageType::kSnapshotData, view_object(header_)});
  // A move's cap does not apply to the copy of a remote replica beside it.
  const bool is_remote = std::ranges::any_of(placement.remote_replicas(), [&](const auto& remote) {
    return remote.member().replica_id() == header.learner_id;
  });
  if (placement.copy_bytes_per_s() != 0 && !is_remote) {
    const auto rate = static_cast<double>(placement.copy_bytes_per_s());
    rate_limit_.emplace(rate, rate / 500);
  }
  task_.wake();
}

void SnapshotServer::handle_ack(const Ack& ack, Time now) {
  stream_.handle_ack(ack, now);
  queue_.trim(stream_.get_consumed());
  task_.wake();
}

void SnapshotServer::handle_log_change() {
  for (; !uncommitted_.empty() && uncommitted_.back().log_position > log_.get_position();
       uncommitted_.pop_back()) {
    queue_.truncate(uncommitted_.back().offset);
    cursor_ = uncommitted_.back().cursor;
    is_scan_finished_ = false;
    task_.wake();
  }
  for (; !uncommitted_.empty() && uncommitted_.front().log_position <= log_.get_commit_position();
       uncommitted_.pop_front()) {
    task_.wake();
  }
}

Time SnapshotServer::serve_snapshot(Time now) {
  const Time scan_deadline = scan_tables(now);
  // A narrow link drops most of the first window, and the background one must not repair that.
  if (stream_.get_consumed() > kMaxPriorityBytes) {
    stream_.set_traffic_class(TrafficClass::kSnapshot);
  }
  stream_.release_output(uncommitted_.empty() ? queue_.get_end() : uncommitted_.front().offset);
  stream_.transmit_stream(now);
  return std::min(scan_deadline, stream_.get_due_time());
}

Time SnapshotServer::scan_tables(Time now) {
  ByteVector& section = context_.slice.local.edits;
  ByteVector& record = context_.slice.local.record;
  const ReplicaState& state = log_.get_state();
  for (int index = 0; index < kChunksPerTurn; ++index) {
    // The queue includes what the learner has not applied yet, so this also limits its backlog.
    if (is_scan_finished_ || queue_.get_size() > stream_.get_window() +
                                                     stream_.count_bytes_above_gaps() +
                                                     scan_ahead_bytes_) {
      return kNever;
    }
    if (rate_limit_.has_value()) {
      rate_limit_->refill_tokens(now);
      if (!rate_limit_->has_tokens()) {
        return rate_limit_->get_ready_time();
      }
    }
    if (!is_tentative_ && log_.get_commit_position() < log_.get_position()) {
      uncommitted_.push_back({log_.get_position(), queue_.get_end(), cursor_});
    }
    section.clear();
    is_scan_finished_ = state.get_store().read_snapshot(cursor_, kChunkSize, section);
    // The limit applies before compression, like the planner's estimates.
    if (rate_limit_.has_value()) {
      rate_limit_->consume_tokens(
          static_cast<double>(sizeof(SnapshotRecordHeader) + section.size()));
    }
    if (is_scan_finished_ || !section.empty()) {
      record.resize(sizeof(SnapshotRecordHeader));
      store(record.data(), SnapshotRecordHeader{is_scan_finished_ ? log_.get_position() : 0});
      append_chunk(state.get_store(), section, state.get_feature_level(), record);
      queue_.append_record(record);
    }
  }
  return now;
}

}  // namespace zinnia
