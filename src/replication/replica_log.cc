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
    : context_(context), bytes_(context.slice.local.allocator, 0), state_(context, now) {}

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
  cursors_.end.position = cursors_.committed.position = position;
}

void ReplicaLog::add_view(const View& view) {
  history_.add_view(view, get_position(), bytes_.get_begin());
  cursors_.view = view;
}

void ReplicaLog::remove_views_after(const View& view) {
  history_.remove_views_after(view);
  cursors_.view = history_.get_last_view();
}

const ReplicaState::Metadata& ReplicaLog::get_committed_metadata() const {
  for (const PendingRecord& record : cursors_.pending_records) {
    if (const ReplicaState::Metadata* metadata = record.get_former_metadata()) {
      return *metadata;
    }
  }
  return state_.get_metadata();
}

size_t ReplicaLog::count_pending_records(uint64_t position) const {
  size_t count = 0;
  while (count < cursors_.pending_records.size() && get_record_begin(count).position < position) {
    ++count;
  }
  return count;
}

RangeSource ReplicaLog::find_outputs(const LinkStreamId& stream, const LogPrefix& prefix) const {
  const std::optional<uint64_t> end = ViewHistory::find_end(history_.get_starts(), prefix.view);
  const std::span<const PendingRecord> records(cursors_.pending_records);
  const size_t valid_count = count_pending_records(std::min(end.value_or(0), prefix.position));
  std::span<const PendingLink> invalid_links(cursors_.pending_links);
  for (const PendingRecord& record : records.first(valid_count)) {
    invalid_links = invalid_links.subspan(record.link_count);
  }
  // The links have the same indexes up to the first checkpoint that `prefix` lacks.
  const ReplicaState::Metadata* metadata = &state_.get_metadata();
  size_t link_count = 0;
  for (const PendingRecord& record : records.subspan(valid_count)) {
    if (record.get_former_metadata() != nullptr) {
      metadata = record.get_former_metadata();
      break;
    }
    link_count += record.link_count;
  }
  invalid_links = invalid_links.first(link_count);
  for (const ReplicaState::Link& link : metadata->links) {
    if (link.end.get_output_id() == stream) {
      const auto change = std::ranges::find(invalid_links, link.serial, &PendingLink::link_serial);
      return {link.outputs, (change == invalid_links.end() ? link.cursors : change->before).output};
    }
  }
  return {};
}

template <typename... Header>
inline PendingRecord& ReplicaLog::begin_record(RecordType type, size_t body_size, Time now,
                                               const Header&... header) {
  static_assert(sizeof...(Header) <= 1);
  ZINNIA_CHECK(bytes_.get_end() == get_position() && undecided_handoff_ == nullptr);
  constexpr size_t kCommonSize = kRecordHeaderSize + sizeof(RecordHeader);
  std::array<uint8_t, (kCommonSize + ... + sizeof(Header))> headers;
  store_be32(headers.data(), static_cast<uint32_t>(headers.size() - kRecordHeaderSize + body_size));
  store(&headers[kRecordHeaderSize], RecordHeader{type, state_.stamp_record(now).count()});
  (store(&headers[kCommonSize], header), ...);
  bytes_.append(headers);
  cursors_.end.position += headers.size() + body_size;
  cursors_.end.undo_mark = state_.get_store().get_undo_mark();
  const TrafficCounts& total = state_.get_processed_traffic();
  const TrafficCounts traffic = total - std::exchange(logged_traffic_, total);
  ZINNIA_CHECK((traffic.bytes_in | traffic.bytes_out) <= UINT32_MAX);
  cursors_.pending_records.push_back(
      {cursors_.end,
       now,
       {static_cast<uint32_t>(traffic.packets_in), static_cast<uint32_t>(traffic.bytes_in),
        static_cast<uint32_t>(traffic.packets_out), static_cast<uint32_t>(traffic.bytes_out)}});
  PendingRecord& record = cursors_.pending_records.back();
  if (DropCounters& drops = state_.get_unlogged_drops();
      drops.get_total() != 0 || type == RecordType::kCheckpoint) [[unlikely]] {
    record.details = &cursors_.pending_details.emplace_back();
    record.details->drops = std::exchange(drops, {});
  }
  return record;
}

void ReplicaLog::add_all_links(PendingRecord& record) {
  for (const ReplicaState::Link& link : state_.get_links()) {
    cursors_.pending_links.push_back(
        {record.link_count++, link.serial, link.cursors, link.cursors});
  }
}

bool ReplicaLog::append_checkpoint(proto::Checkpoint checkpoint, Time now) {
  const std::string body = checkpoint.SerializeAsString();
  auto former_metadata = std::make_unique<ReplicaState::Metadata>(state_.get_metadata());
  state_.get_store().set_undo_recording(true);
  if (!apply_checkpoint(std::move(checkpoint))) {
    return false;
  }
  PendingRecord& record = begin_record(RecordType::kCheckpoint, body.size(), now);
  record.details->former_metadata = std::move(former_metadata);
  record.is_watched = true;
  cursors_.checkpoint_end = get_position();
  add_all_links(record);
  bytes_.append(view_string(body));
  return true;
}

void ReplicaLog::append_batch(std::span<const LinkUpdate> updates,
                              std::span<const LiteralHeader> literals, Bytes edits,
                              uint64_t edit_floor, Time now) {
  ByteVector& sections = context_.slice.local.record;
  sections.clear();
  state_.get_store().write_changes(sections);
  const Bytes changes = sections.empty() ? Bytes() : compress_sections(sections);
  BatchHeader header{static_cast<uint32_t>(updates.size()), 0, static_cast<uint32_t>(edits.size()),
                     static_cast<uint32_t>(get_position() - edit_floor)};
  for (const LiteralHeader& literal : literals) {
    header.literal_size += sizeof(literal) + literal.size;
  }
  cursors_.end.edit_floor = edit_floor;
  PendingRecord& record = begin_record(
      RecordType::kBatch,
      updates.size_bytes() + header.literal_size + edits.size() + changes.size(), now, header);
  record.link_count = header.link_count;
  bytes_.append({reinterpret_cast<const uint8_t*>(updates.data()), updates.size_bytes()});
  for (const LinkUpdate& update : updates) {
    ZINNIA_CHECK(state_.is_valid_update(update));
    const ReplicaState::Link& link = state_.get_links()[update.link_index];
    cursors_.pending_links.push_back({update.link_index,
                                      link.serial,
                                      link.cursors,
                                      {update.input_cursor, update.output_cursor}});
    state_.apply_link_update(update);
  }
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
  add_all_links(begin_record(RecordType::kHandoff, body.size(), now));
  bytes_.append(view_string(body));
  undecided_handoff_ = std::make_unique<proto::Handoff>(handoff);
  context_.control_task.wake();
}

void ReplicaLog::resume_handoff(const View& view) { add_view(view); }

void ReplicaLog::undo_handoff() {
  undo_records(get_record_begin(cursors_.pending_records.size() - 1).position);
  const proto::ReplicaSet& replica_set = state_.get_replica_set();
  remove_views_after({replica_set.epoch(), replica_set.term()});
}

inline void ReplicaLog::publish_record(const PendingRecord& record) {
  EndpointCounters& counters = context_.counters;
  counters.packets_in += record.traffic.packets_in;
  counters.bytes_in += record.traffic.bytes_in;
  counters.packets_out += record.traffic.packets_out;
  counters.bytes_out += record.traffic.bytes_out;
  if (record.details == nullptr) [[likely]] {
    return;
  }
  for (int index = 0; index < proto::DropReason_ARRAYSIZE; ++index) {
    const auto reason = static_cast<proto::DropReason>(index);
    counters.drops.count_drop(reason, record.details->drops.get_count(reason));
  }
  if (record.details->former_metadata != nullptr) {
    state_.reclaim_dropped_tables();
  }
  cursors_.pending_details.pop_front();
}

void ReplicaLog::commit_records(uint64_t position, LinkCommitHandler handle_link) {
  auto& records = cursors_.pending_records;
  if (records.empty() || records.front().end.position > position) {
    return;
  }
  const std::span<const ReplicaState::Link> links = state_.get_links();
  const UndoLog::Mark former_mark = cursors_.committed.undo_mark;
  do {
    const PendingRecord& record = records.front();
    cursors_.committed = record.end;
    for (const PendingLink& change : std::span(cursors_.pending_links).first(record.link_count)) {
      size_t index = change.link_index;
      if (index >= links.size() || links[index].serial != change.link_serial) [[unlikely]] {
        index = std::ranges::find(links, change.link_serial, &ReplicaState::Link::serial) -
                links.begin();
        if (index == links.size()) {
          continue;
        }
      }
      handle_link(index, change.after, record.end.position);
    }
    cursors_.pending_links.pop_front(record.link_count);
    publish_record(record);
    if (record.is_watched) [[unlikely]] {
      context_.control_task.wake();
    }
    records.pop_front();
  } while (!records.empty() && records.front().end.position <= position);
  if (cursors_.committed.undo_mark != former_mark) {
    state_.get_store().commit_changes(cursors_.committed.undo_mark);
  }
  if (records.empty() && undecided_handoff_ != nullptr) {
    apply_handoff(*std::exchange(undecided_handoff_, nullptr));
  }
}

void ReplicaLog::watch_commit(uint64_t position) {
  ZINNIA_CHECK(position <= get_position());
  if (const size_t count = count_pending_records(position); count > 0) {
    cursors_.pending_records[count - 1].is_watched = true;
  } else {
    context_.control_task.wake();
  }
}

bool ReplicaLog::apply_checkpoint(proto::Checkpoint checkpoint) {
  const View view{checkpoint.replica_set().epoch(), checkpoint.replica_set().term()};
  if (view.epoch == 0 || view < get_view() || !state_.apply_checkpoint(std::move(checkpoint))) {
    return false;
  }
  if (view != get_view()) {
    add_view(view);
  }
  context_.control_task.wake();
  return true;
}

void ReplicaLog::apply_handoff(const proto::Handoff& handoff) {
  proto::ReplicaSet replica_set = handoff.replica_set();
  set_primary(replica_set, replica_set.planned_primary_id());
  state_.set_replica_set(std::move(replica_set));
  add_view({handoff.replica_set().epoch(), 0});
  last_handoff_ = handoff;
  handoff_end_ = get_position();
  context_.control_task.wake();
}

bool ReplicaLog::apply_records(std::span<const MutableBytes> records, Time latest_append_time) {
  commit_records(get_position());
  state_.get_store().set_undo_recording(false);
  ByteVector& staged_changes = context_.slice.local.edits;
  staged_changes.clear();
  // Some of several records probably change tables.
  if (records.size() > 1) {
    state_.prefetch_links();
    state_.get_store().prefetch_tables();
  }
  const bool are_valid = std::ranges::all_of(records, [&](Bytes record) {
    return stage_record(record, staged_changes, latest_append_time);
  });
  apply_staged_changes(staged_changes);
  return are_valid;
}

void ReplicaLog::apply_staged_changes(ByteVector& staged_changes) {
  if (!staged_changes.empty()) {
    state_.get_store().apply_valid_changes(staged_changes);
    staged_changes.clear();
  }
}

bool ReplicaLog::stage_record(Bytes record, ByteVector& staged_changes, Time latest_append_time) {
  ByteReader reader(record);
  const auto header = reader.read_object<RecordHeader>();
  const Time clock(int64_t{header.clock_ns});
  if (clock < Time{} || clock.count() > kMaxClockNs) {
    return false;
  }
  LogPoint end = cursors_.end;
  end.position += kRecordHeaderSize + record.size();
  if (header.type == RecordType::kBatch) {
    const std::optional<BatchRecord> batch = parse_batch(reader);
    if (!batch.has_value() || batch->edit_distance > get_position() ||
        !state_.apply_batch(*batch, staged_changes)) {
      return false;
    }
    end.edit_floor = get_position() - batch->edit_distance;
  } else if (header.type == RecordType::kCheckpoint) {
    apply_staged_changes(staged_changes);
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
    cursors_.end = end;
    apply_handoff(handoff);
  }
  cursors_.committed = cursors_.end = end;
  state_.follow_clock(clock, latest_append_time);
  return true;
}

bool ReplicaLog::undo_conflicts(std::span<const ViewStart> history) {
  const std::optional<LogPrefix> common = history_.find_common_prefix(get_position(), history);
  if (!common.has_value() ||
      get_record_begin(count_pending_records(common->position)).position != common->position) {
    return false;
  }
  undo_records(common->position);
  remove_views_after(common->view);
  return true;
}

// `cursors_.end` is already before `record`, which is the last pending one.
void ReplicaLog::undo_changes(const PendingRecord& record) {
  for (const PendingLink& change : std::span(cursors_.pending_links).last(record.link_count)) {
    state_.set_link_cursors(change.link_index, change.before);
  }
  state_.undo_changes(cursors_.end.undo_mark, record.get_former_metadata());
}

void ReplicaLog::list_hot_memory(WorkingSet& set) const {
  set.add_members(undecided_handoff_, cursors_.pending_links);
  state_.list_hot_memory(set);
  set.add_storage(cursors_.pending_records);
  set.add_storage(cursors_.pending_links);
}

void ReplicaLog::undo_records(uint64_t position) {
  while (get_position() > position) {
    const PendingRecord& record = cursors_.pending_records.back();
    cursors_.end = get_record_begin(cursors_.pending_records.size() - 1);
    undo_changes(record);
    cursors_.pending_links.resize(cursors_.pending_links.size() - record.link_count);
    if (record.details != nullptr) {
      cursors_.pending_details.pop_back();
    }
    undecided_handoff_.reset();
    bytes_.truncate(get_position());
    cursors_.pending_records.pop_back();
  }
}

}  // namespace zinnia
