#include "replication/replica_log.h"

#include "base/check.h"
#include "state/section_codec.h"

namespace zinnia {
namespace {

constexpr int64_t kMaxClockNs = int64_t{1} << 61;

bool parse_message(Bytes bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

ReplicaLog::ReplicaLog(const VSwitchContext& context, Time now)
    : context_(context), state_(context, now), bytes_(context.slice.local.allocator, 0) {}

void ReplicaLog::create_epoch(const proto::ReplicaSet& replica_set, uint32_t generation) {
  proto::Checkpoint checkpoint;
  *checkpoint.mutable_replica_set() = replica_set;
  checkpoint.set_generation(generation);
  state_.apply_checkpoint(checkpoint);
  proto::Handoff handoff;
  *handoff.mutable_replica_set() = replica_set;
  apply_handoff(handoff);
}

void ReplicaLog::start_learning(uint64_t position) {
  bytes_.reset(position);
  position_ = position;
}

const ReplicaState::Metadata& ReplicaLog::get_committed_metadata() const {
  for (const UncommittedRecord& record : uncommitted_) {
    if (record.before.metadata != nullptr) {
      return *record.before.metadata;
    }
  }
  return state_.get_metadata();
}

RangeSource ReplicaLog::find_outputs(const LinkStreamId& stream, const LogPrefix& prefix) const {
  const std::optional<uint64_t> end = ViewHistory::find_end(history_.get_starts(), prefix.view);
  const uint64_t valid_end = std::min(end.value_or(0), prefix.position);
  const auto* first_invalid =
      std::ranges::lower_bound(uncommitted_, valid_end, {}, &UncommittedRecord::begin);
  const auto* checkpoint = std::find_if(first_invalid, uncommitted_.end(), [](const auto& record) {
    return record.before.metadata != nullptr;
  });
  const std::vector<ReplicaState::Link>& links =
      checkpoint == uncommitted_.end() ? state_.get_links() : checkpoint->before.metadata->links;
  for (size_t index = 0; index < links.size(); ++index) {
    if (links[index].end.get_output_id() == stream) {
      return {links[index].outputs, first_invalid == uncommitted_.end()
                                        ? links[index].cursors.output
                                        : first_invalid->before.cursors[index].output};
    }
  }
  return {};
}

void ReplicaLog::begin_record(RecordType type, size_t body_size, ReplicaState::RestorePoint before,
                              Time now) {
  ZINNIA_CHECK(bytes_.get_end() == position_ && undecided_handoff_ == nullptr);
  const TrafficCounts& traffic = state_.get_processed_traffic();
  uncommitted_.push_back({position_, edit_floor_, now, std::move(before), nullptr,
                          traffic - std::exchange(logged_traffic_, traffic)});
  if (DropCounters& drops = state_.get_unlogged_drops(); drops.get_total() != 0) {
    uncommitted_.back().drops = std::make_unique<DropCounters>(std::exchange(drops, {}));
  }
  undo_mark_ = state_.get_store().get_undo_mark();
  std::array<uint8_t, kRecordHeaderSize + sizeof(RecordHeader)> headers;
  store_be32(headers.data(), static_cast<uint32_t>(sizeof(RecordHeader) + body_size));
  store(&headers[kRecordHeaderSize], RecordHeader{type, state_.stamp_record(now).count()});
  bytes_.append(headers);
  position_ += headers.size() + body_size;
}

bool ReplicaLog::append_checkpoint(proto::Checkpoint checkpoint, Time now) {
  const std::string body = checkpoint.SerializeAsString();
  ReplicaState::RestorePoint before = state_.create_restore_point(undo_mark_, false);
  state_.get_store().set_undo_recording(true);
  if (!apply_checkpoint(std::move(checkpoint))) {
    return false;
  }
  begin_record(RecordType::kCheckpoint, body.size(), std::move(before), now);
  bytes_.append(view_string(body));
  return true;
}

void ReplicaLog::append_batch(std::span<const LinkUpdate> updates,
                              std::span<const LiteralHeader> literals, Bytes edits,
                              uint64_t edit_floor, Time now) {
  ByteVector& sections = context_.slice.local.record;
  sections.clear();
  state_.get_store().write_changes(sections);
  const Bytes changes = compress_sections(sections);
  BatchHeader header{static_cast<uint32_t>(updates.size()), 0, static_cast<uint32_t>(edits.size()),
                     static_cast<uint32_t>(position_ - edit_floor)};
  for (const LiteralHeader& literal : literals) {
    header.literal_size += sizeof(literal) + literal.size;
  }
  begin_record(
      RecordType::kBatch,
      sizeof(header) + updates.size_bytes() + header.literal_size + edits.size() + changes.size(),
      state_.create_restore_point(undo_mark_, true), now);
  edit_floor_ = edit_floor;
  bytes_.append(view_object(header));
  bytes_.append({reinterpret_cast<const uint8_t*>(updates.data()), updates.size_bytes()});
  for (const LinkUpdate& update : updates) {
    ZINNIA_CHECK(state_.apply_link_update(update));
  }
  state_.update_output_times(state_.get_clock(now));
  for (const LiteralHeader& literal : literals) {
    const SparseQueue& outputs = *state_.get_links()[literal.link_index].outputs;
    const uint64_t end = literal.offset + literal.size;
    ZINNIA_CHECK(literal.offset >= outputs.get_begin() &&
                 !outputs.overlaps_hole({literal.offset, end}));
    bytes_.append(view_object(literal));
    for (uint64_t offset = literal.offset; offset < end;) {
      const Bytes part = outputs.get_bytes().get_contiguous(offset, end);
      bytes_.append(part);
      offset += part.size();
    }
  }
  bytes_.append(edits);
  bytes_.append(changes);
}

void ReplicaLog::append_handoff(const proto::Handoff& handoff, Time now) {
  const std::string body = handoff.SerializeAsString();
  begin_record(RecordType::kHandoff, body.size(), state_.create_restore_point(undo_mark_, true),
               now);
  bytes_.append(view_string(body));
  undecided_handoff_ = std::make_unique<proto::Handoff>(handoff);
  context_.control_task.wake();
}

void ReplicaLog::resume_handoff(const View& view) {
  history_.add_view(view, position_, bytes_.get_begin());
}

void ReplicaLog::undo_handoff() {
  undo_records(uncommitted_.back().begin);
  const proto::ReplicaSet& replica_set = state_.get_replica_set();
  history_.remove_views_after({replica_set.epoch(), replica_set.term()});
}

void ReplicaLog::commit(uint64_t position) {
  if (uncommitted_.empty()) {
    return;
  }
  while (!uncommitted_.empty() &&
         (uncommitted_.size() == 1 ? position_ : uncommitted_[1].begin) <= position) {
    if (uncommitted_.front().before.metadata != nullptr) {
      state_.reclaim_dropped_tables();
      context_.control_task.wake();
    }
    if (const auto& drops = uncommitted_.front().drops) {
      for (int index = 0; index < proto::DropReason_ARRAYSIZE; ++index) {
        const auto reason = static_cast<proto::DropReason>(index);
        context_.counters.drops.count_drop(reason, drops->get_count(reason));
      }
    }
    const TrafficCounts& traffic = uncommitted_.front().traffic;
    context_.counters.packets_in += traffic.packets_in;
    context_.counters.bytes_in += traffic.bytes_in;
    context_.counters.packets_out += traffic.packets_out;
    context_.counters.bytes_out += traffic.bytes_out;
    uncommitted_.pop_front();
  }
  state_.get_store().commit_changes(uncommitted_.empty() ? undo_mark_
                                                         : uncommitted_.front().before.mark);
  if (uncommitted_.empty() && undecided_handoff_ != nullptr) {
    apply_handoff(*std::exchange(undecided_handoff_, nullptr));
  }
}

bool ReplicaLog::apply_checkpoint(proto::Checkpoint checkpoint) {
  const View view{checkpoint.replica_set().epoch(), checkpoint.replica_set().term()};
  if (view.epoch == 0 || view < get_view() || !state_.apply_checkpoint(std::move(checkpoint))) {
    return false;
  }
  if (view != get_view()) {
    history_.add_view(view, position_, bytes_.get_begin());
  }
  context_.control_task.wake();
  return true;
}

void ReplicaLog::apply_handoff(const proto::Handoff& handoff) {
  proto::ReplicaSet replica_set = handoff.replica_set();
  set_primary(replica_set, replica_set.planned_primary_id());
  state_.set_replica_set(std::move(replica_set));
  history_.add_view({handoff.replica_set().epoch(), 0}, position_, bytes_.get_begin());
  last_handoff_ = handoff;
  handoff_end_ = position_;
  context_.control_task.wake();
}

bool ReplicaLog::apply_record(Bytes record, Time latest_append_time) {
  commit(position_);
  state_.get_store().set_undo_recording(false);
  ByteReader reader(record);
  const auto header = reader.read_object<RecordHeader>();
  const Time clock(int64_t{header.clock_ns});
  if (clock < Time{} || clock.count() > kMaxClockNs) {
    return false;
  }
  const uint64_t end = position_ + kRecordHeaderSize + record.size();
  if (header.type == RecordType::kBatch) {
    const std::optional<BatchRecord> batch = parse_batch(reader);
    if (!batch.has_value() || batch->edit_distance > position_ || !state_.apply_batch(*batch)) {
      return false;
    }
    edit_floor_ = position_ - batch->edit_distance;
  } else if (header.type == RecordType::kCheckpoint) {
    proto::Checkpoint checkpoint;
    if (!parse_message(reader.get_remaining(), checkpoint) ||
        !apply_checkpoint(std::move(checkpoint))) {
      return false;
    }
    state_.get_pipeline().get_copier().withdraw_counts();
  } else {
    proto::Handoff handoff;
    if (header.type != RecordType::kHandoff || !parse_message(reader.get_remaining(), handoff) ||
        handoff.replica_set().epoch() <= get_view().epoch ||
        handoff.replica_set().members().empty()) {
      return false;
    }
    position_ = end;
    apply_handoff(handoff);
  }
  position_ = end;
  state_.follow_clock(clock, latest_append_time);
  return true;
}

bool ReplicaLog::undo_conflicts(std::span<const ViewStart> history) {
  const std::optional<LogPrefix> common = history_.find_common_prefix(position_, history);
  if (!common.has_value() || common->position < get_commit_position() ||
      (common->position < position_ &&
       !std::ranges::binary_search(uncommitted_, common->position, {},
                                   &UncommittedRecord::begin))) {
    return false;
  }
  undo_records(common->position);
  history_.remove_views_after(common->view);
  return true;
}

void ReplicaLog::undo_records(uint64_t position) {
  while (position_ > position) {
    const UncommittedRecord& record = uncommitted_.back();
    state_.restore(record.before);
    position_ = record.begin;
    edit_floor_ = record.edit_floor;
    undo_mark_ = record.before.mark;
    undecided_handoff_.reset();
    bytes_.truncate(position_);
    uncommitted_.pop_back();
  }
}

void ReplicaLog::list_hot_members(WorkingSet& set) const {
  set.add_members(*this, history_);
  set.add_storage(uncommitted_);
  if (!history_.get_starts().empty()) {
    set.add_range(&history_.get_starts().back(), sizeof(ViewStart));
  }
  set.add_range(&state_.get_store(), sizeof(StateStore));
}

}  // namespace zinnia
