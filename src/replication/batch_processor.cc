#include "replication/batch_processor.h"

#include "replication/transfer_agent.h"

namespace zinnia {
namespace {

// One turn's share of the packet thread, for each port.
constexpr size_t kPacketsPerTurn = 4 * kMaxBatchSize;
constexpr size_t kBytesPerTurn = 256 * 1024;
// While no other slice is active, longer turns spread the system calls of a backlog.
constexpr size_t kPacketsPerExclusiveTurn = 3 * kPacketsPerTurn;

// For all ports together, because a packet can be slow or complete a large datagram.
constexpr Duration kFunctionTimePerTurn = 1ms;
constexpr uint64_t kOutputBytesPerTurn = uint64_t{4} << 20;

// A link without traffic gets a record when the backups can free this much.
constexpr uint64_t kMaxUnloggedFreedBytes = uint64_t{1} << 20;

// True if `frame` is the body of a whole record at `offset` in `records`.
bool is_record_at(Bytes records, uintptr_t offset, Bytes frame) {
  return offset < records.size() && kRecordHeaderSize + frame.size() <= records.size() - offset &&
         frame.data() == &records[offset] + kRecordHeaderSize &&
         load_be32(&records[offset]) == frame.size();
}

size_t count_body_bytes(const RecordBatch& batch) {
  size_t byte_count = 0;
  for (const Bytes body : batch.bodies) {
    byte_count += body.size();
  }
  return byte_count;
}

}  // namespace

Time BatchProcessor::process_turn(Time now) {
  SwitchContext& local = context_.slice.local;
  ReplicaState& state = log_.get_state();
  const TrafficCounts former_traffic = traffic_;
  const uint64_t former_position = log_.get_position();
  local.edits.clear();
  literals_.clear();
  Time deadline = kNever;
  bool has_more_input = false;
  if (retention_.has_log_work()) [[unlikely]] {
    deadline = retention_.select_literals(literals_, now);
    has_more_input = retention_.select_edits(local.edits);
  }
  links_.get_readable_links().visit_indexes([&](uint32_t index) {
    LinkReceiver& receiver = links_[index]->get_receiver();
    receiver.consume_control_records();
    links_.get_changed_links().insert(index);
    if (!receiver.has_input()) {
      links_.get_readable_links().erase(index);
    }
  });
  arrivals_.start_turn(now);
  is_blocked_ = {!has_capacity_for(0), !has_capacity_for(1)};
  initial_guarded_time_ = guarded_time_ = local.guard->get_guarded_time();
  guarded_time_limit_ = guarded_time_ + kFunctionTimePerTurn;
  output_byte_limit_ = traffic_.bytes_out + kOutputBytesPerTurn;
  is_turn_exhausted_ = false;
  const UndoLog::Mark mark = state.get_store().get_undo_mark();
  const bool is_paused = transfer_ != nullptr && transfer_->is_paused();
  if (state.can_process_input()) {
    if (!is_paused && (state.get_pipeline().get_shard() != nullptr || reporter_ != nullptr)) {
      exchange_shared_values(now);
    }
    if (state.get_pipeline().has_program()) [[unlikely]] {
      deadline = std::min(deadline, process_throttled_links(now));
    } else {
      has_more_input |= !is_input_held_ && process_links(now);
    }
  }
  const Time oldest_arrival = arrivals_.finish_batches(now);
  Time next_timer = pipeline_.get_earliest_timer(state.get_clock(now));
  if (next_timer <= state.get_clock(now)) {
    next_timer = run_timers(oldest_arrival, is_paused, now);
  }
  if (transfer_ != nullptr) [[unlikely]] {
    deadline = std::min(deadline, finish_transfer_turn(mark, has_more_input, now));
    next_timer = pipeline_.get_next_timer(arrivals_.compute_timer_time(oldest_arrival, now));
  }
  append_record(now);
  charge_slice(former_traffic, former_position);
  if (uses_literal_policy()) {
    literal_policy_.record_turn(
        {has_more_input || has_unsent_log_ || has_congested_output(),
         log_.get_position() - log_.get_commit_position(), max_port_literal_bytes_},
        now);
  }
  if (reporter_ != nullptr && !is_paused) {
    deadline = std::min(deadline, reporter_->finish_turn(log_.get_position()));
  }
  if (next_timer != kNever && !is_paused) {
    deadline = std::min(deadline, now + (next_timer - state.get_clock(now)));
  }
  return has_more_input ? now : deadline;
}

Time BatchProcessor::run_timers(Time oldest_arrival, bool is_paused, Time now) {
  const BatchTime time = arrivals_.compute_timer_time(oldest_arrival, now);
  must_log_clock_ = arrivals_.request_watermarks(time, now);
  if (const Time next_timer = pipeline_.get_next_timer(time);
      is_paused || next_timer > time.clock) {
    return next_timer;
  }
  queue_outputs(pipeline_.run_timers(time), {.arrival = {now, now}}, now);
  update_turn_budget();
  return pipeline_.get_next_timer(time);
}

Time BatchProcessor::finish_transfer_turn(UndoLog::Mark mark, bool has_more_input, Time now) {
  if (const Bytes record =
          transfer_->finish_turn(mark, guarded_time_ - initial_guarded_time_, has_more_input, now);
      !record.empty()) {
    queue_transfer_record(record, {now, now});
  }
  return transfer_->get_turn_deadline();
}

[[gnu::always_inline]] inline void BatchProcessor::charge_slice(const TrafficCounts& former_traffic,
                                                                uint64_t former_position) const {
  const TrafficCounts traffic = traffic_ - former_traffic;
  context_.slice.local.activity.add_packets(traffic.packets_in, traffic.bytes_in);
  context_.slice.account.add_cost(traffic.packets_in,
                                  traffic.bytes_in + log_.get_position() - former_position,
                                  guarded_time_ - initial_guarded_time_);
}

bool BatchProcessor::has_due_work(Time now) const {
  // Each of these can leave whole packets unread.
  if (transfer_ != nullptr || !context_.link_closures.is_empty() || is_input_held_ ||
      now < throttle_.get_ready_time() || !log_.get_state().can_process_input()) {
    return false;
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const LinkReceiver& receiver = links_[index]->get_receiver();
    uint64_t offset = receiver.get_cursor();
    if (ByteVector body; !links_.is_sibling_link(index) &&
                         has_capacity_for(links_.get_port(index)) &&
                         receiver.copy_record(offset, body) && !is_control_record(body.size())) {
      return true;
    }
  }
  const BatchTime time = arrivals_.compute_timer_time(now, now);
  return pipeline_.get_next_timer(time) <= time.clock;
}

void BatchProcessor::list_hot_memory(WorkingSet& set) const {
  set.add_members(literals_, is_input_held_);
  arrivals_.list_hot_memory(set);
  pipeline_.list_hot_memory(set);
  set.add_range(&context_.link_closures, 1);
  set.add_object(context_.slice.quarantines);
}

bool BatchProcessor::has_regained_capacity() const {
  return (is_blocked_[0] && has_capacity_for(0)) || (is_blocked_[1] && has_capacity_for(1));
}

inline void BatchProcessor::update_turn_budget() {
  guarded_time_ = context_.slice.local.guard->get_guarded_time();
  is_turn_exhausted_ =
      traffic_.bytes_out >= output_byte_limit_ || guarded_time_ >= guarded_time_limit_;
}

[[gnu::always_inline]] inline bool BatchProcessor::process_links(Time now) {
  bool has_more_input = false;
  uint32_t begin = std::exchange(first_link_index_, 0);
  for (uint32_t end = UINT32_MAX; end != 0; end = std::exchange(begin, 0)) {
    links_.get_readable_links().visit_indexes([&](uint32_t index) {
      if (index < begin || index >= end ||
          (transfer_ != nullptr && !transfer_->may_read_link(index))) {
        return;
      }
      if (const uint32_t port = links_.get_port(index); port < 2 && is_blocked_[port]) {
        if (links_[index]->get_receiver().has_unread_packet()) {
          arrivals_.record_backpressure(now);
        }
      } else if (!is_turn_exhausted_) {
        has_more_input |= process_link(index, links_.count_readable_links(port), now);
        first_link_index_ = is_turn_exhausted_ ? index + 1 : 0;
      }
    });
  }
  return has_more_input;
}

[[gnu::noinline]] Time BatchProcessor::process_throttled_links(Time now) {
  if (is_input_held_) {
    return kNever;
  }
  if (now < throttle_.get_ready_time()) {
    return throttle_.get_ready_time();
  }
  guarded_time_limit_ = guarded_time_ + ProgramThrottle::kMaxBurst;
  output_byte_limit_ = traffic_.bytes_out + 2 * kBytesPerTurn;
  const TrafficCounts former_traffic = traffic_;
  const bool has_more_input = process_links(now);
  const TrafficCounts traffic = traffic_ - former_traffic;
  if (const uint64_t bits_per_s = log_.get_state().get_config().limits().bits_per_s();
      bits_per_s != 0 && traffic.bytes_out > traffic.bytes_in) {
    throttle_.charge_added_bytes(traffic.bytes_out - traffic.bytes_in, bits_per_s, now);
  }
  if (context_.slice.local.activity.get_active_slice_count() > 1) {
    throttle_.charge_turn(guarded_time_ - initial_guarded_time_,
                          log_.get_state().get_config().limits().program_cpu(), now);
  }
  return has_more_input ? std::max(now, throttle_.get_ready_time()) : kNever;
}

bool BatchProcessor::process_link(uint32_t link_index, size_t link_count, Time now) {
  LinkReceiver& receiver = links_[link_index]->get_receiver();
  RecordBatch& batch = context_.slice.local.batch;
  size_t packet_count = 0;
  size_t byte_count = 0;
  link_literal_bytes_ = 0;
  const uint64_t fault_count = pipeline_.get_fault_count();
  const size_t max_packet_count = context_.slice.local.activity.get_active_slice_count() > 1
                                      ? kPacketsPerTurn
                                      : kPacketsPerExclusiveTurn;
  while (
      receiver.peek_packets(pipeline_.get_batch_limit(link_index, receiver.get_cursor()), batch)) {
    const bool is_processed =
        links_.is_sibling_link(link_index)
            ? process_sibling_batch(link_index, batch, now)
            : process_batch(link_index, links_.get_port(link_index), batch, now);
    update_turn_budget();
    if (is_processed) {
      packet_count += batch.bodies.size();
      byte_count += batch.bytes.size();
      receiver.consume_batch(batch);
    }
    // Recreating the functions is slow, so a fault ends the link's share too.
    if (is_turn_exhausted_ || packet_count * link_count >= max_packet_count ||
        byte_count * link_count >= kBytesPerTurn ||
        link_literal_bytes_ * link_count > max_port_literal_bytes_ ||
        pipeline_.get_fault_count() != fault_count) {
      return true;
    }
    if (!receiver.has_input()) {
      links_.get_readable_links().erase(link_index);
      break;
    }
    if (!is_processed) {
      break;
    }
  }
  return false;
}

bool BatchProcessor::has_congested_output() const {
  return std::ranges::any_of(links_,
                             [](const auto& link) { return is_congested(link->get_sender()); });
}

[[gnu::always_inline]] inline bool BatchProcessor::is_batch_literal(uint32_t link_index,
                                                                    Time now) const {
  const LinkReceiver& receiver = links_[link_index]->get_receiver();
  const SwitchContext& local = context_.slice.local;
  const size_t max_literal_bytes = local.scheduler.is_cpu_contended()
                                       ? kContendedLiteralBatchBytes
                                       : local.max_literal_batch_bytes;
  return receiver.count_unread_bytes() <= max_literal_bytes ||
         (uses_literal_policy() && literal_policy_.prefers_literals(now)) ||
         receiver.is_input_unprotected() || links_[link_index]->is_suspected() ||
         links_.is_sibling_link(link_index) ||
         context_.link_closures.is_closing(links_[link_index]->get_end());
}

bool BatchProcessor::process_batch(uint32_t link_index, uint32_t port, RecordBatch& batch,
                                   Time now) {
  SwitchContext& local = context_.slice.local;
  const LinkReceiver& receiver = links_[link_index]->get_receiver();
  if (is_control_record(batch.bodies[0].size())) [[unlikely]] {
    // One step of a recall ends the turn.
    output_byte_limit_ = 0;
    return answer_recall(link_index);
  }
  const bool is_literal = is_batch_literal(link_index, now);
  const Pipeline& pipeline = log_.get_state().get_pipeline();
  local.record.clear();
  if (pipeline.edits_frames()) {
    append_bytes(local.record, batch.bytes);
  }
  const TimeInterval arrival = arrivals_.get_output_arrival(link_index, now);
  bool has_forwarded_packets = false;
  if (transfer_ != nullptr) [[unlikely]] {
    forwarded_.clear();
    transfer_->select_forwarded(port, batch.bodies, forwarded_);
    if (batch.bodies.empty()) {
      forward_packets(port, arrival);
      return true;
    }
    has_forwarded_packets = !forwarded_.empty();
  }
  const BatchTime& time = arrivals_.compute_batch_time(link_index, now);
  // Whether `batch.bytes` has more than the bodies and their record headers.
  const bool has_gaps = has_forwarded_packets || port != links_.get_port(link_index);
  const std::optional<GuardedPipeline::BatchResult> result = pipeline_.process_batch(
      link_index, port, receiver.get_cursor(), batch, local.record, time, has_gaps);
  if (!result.has_value()) {
    return false;
  }
  if (has_forwarded_packets) {
    forward_packets(port, arrival);
  }
  if (port < links_.get_port_count()) {
    traffic_.packets_in += batch.bodies.size();
    traffic_.bytes_in += has_gaps ? count_body_bytes(batch)
                                  : batch.bytes.size() - batch.bodies.size() * kRecordHeaderSize;
  }
  const auto queue_result = [&, &outcome = *result](EditWriter* edit) {
    const Input input{port, link_index, receiver.get_cursor(), batch.bytes, edit, arrival};
    if (outcome.common_port.has_value()) {
      queue_run(*outcome.common_port, batch.bytes, batch.bodies.size(), input, now);
    } else {
      queue_outputs(outcome.outputs, input, now);
    }
  };
  if (is_literal || has_gaps) {
    queue_result(nullptr);
    return true;
  }
  EditWriter edit(local.edits, links_.get_serial(link_index), receiver.get_cursor(), batch.bytes,
                  local.record, {batch.bodies, pipeline.get_reported_edits()});
  queue_result(&edit);
  if (links_.size() - links_.get_siblings().get_size() > links_.get_port_count()) {
    edit.index_runs(batch.bytes);
  }
  edit.finish_edit();
  return true;
}

// Most outputs are records of the input that were edited in place, and a run of them takes one
// copy.
void BatchProcessor::queue_outputs(std::span<const Pipeline::Output> outputs, const Input& input,
                                   Time now) {
  for (size_t index = 0; index < outputs.size();) {
    const auto& [first_frame, port] = outputs[index];
    const uintptr_t begin = reinterpret_cast<uintptr_t>(first_frame.data()) -
                            reinterpret_cast<uintptr_t>(input.records.data()) - kRecordHeaderSize;
    const size_t first_index = index;
    uintptr_t end = begin;
    for (; index < outputs.size() && outputs[index].port == port &&
           is_record_at(input.records, end, outputs[index].frame);
         ++index) {
      end += kRecordHeaderSize + outputs[index].frame.size();
    }
    if (end == begin) {
      queue_literal(port, first_frame, input);
      ++index;
    } else {
      queue_run(port, input.records.subspan(begin, end - begin), index - first_index, input, now);
    }
  }
}

void BatchProcessor::queue_literal(uint32_t port, Bytes frame, const Input& input) {
  if (port == links_.get_port_count()) {
    queue_sibling_packet(frame, input);
    return;
  }
  const uint32_t link_index = links_.select_link(port, frame);
  if (link_index == LaneSelector::kNoLink) {
    context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
    return;
  }
  queue_link_literal(link_index, frame, input);
  ++traffic_.packets_out;
  traffic_.bytes_out += frame.size();
}

void BatchProcessor::queue_link_literal(uint32_t link_index, Bytes frame, const Input& input) {
  LinkSender& sender = select_sender(link_index);
  if (has_backpressure(input.port, link_index) ||
      sender.can_retain(frame.size() + sizeof(EncodedTimeRecord))) {
    queue_time_record(link_index, input.arrival, nullptr);
  }
  const uint64_t begin = sender.get_cursor();
  has_backpressure(input.port, link_index) ? sender.queue_packet(frame)
                                           : sender.offer_packet(frame);
  add_literal(link_index, begin);
}

[[gnu::always_inline]] inline BatchProcessor::LinkOutput BatchProcessor::open_output(
    uint32_t link_index, size_t max_byte_count, const Input& input) {
  LinkSender& sender = select_sender(link_index);
  const uint32_t port = links_.get_port(link_index);
  const bool may_overflow = !has_backpressure(input.port, link_index);
  if (may_overflow && !sender.can_retain(max_byte_count)) {
    return {.link_index = link_index};
  }
  const bool is_literal = input.edit == nullptr || port == input.port ||
                          may_close_ring(input, link_index) || (may_overflow && is_blocked(sender));
  EditWriter* edit = is_literal ? nullptr : input.edit;
  queue_time_record(link_index, input.arrival, edit);
  return {&sender, edit, sender.get_cursor(), link_index, links_.get_serial(link_index)};
}

[[gnu::always_inline]] inline void BatchProcessor::append_output(const LinkOutput& output,
                                                                 Bytes records, size_t record_count,
                                                                 const Input& input) {
  if (output.sender == nullptr) [[unlikely]] {
    for (ByteReader reader(records); !reader.is_empty();) {
      queue_literal(links_.get_port(output.link_index),
                    reader.read_bytes(load_be32(reader.read_bytes(kRecordHeaderSize).data())),
                    input);
    }
    return;
  }
  if (output.edit != nullptr) {
    output.edit->add_run({output.sender->get_cursor(), output.link_serial,
                          static_cast<uint32_t>(records.data() - input.records.data()),
                          static_cast<uint32_t>(records.size())});
  }
  output.sender->queue_records(records, record_count);
  traffic_.packets_out += record_count;
  traffic_.bytes_out += records.size() - record_count * kRecordHeaderSize;
}

[[gnu::always_inline]] inline void BatchProcessor::close_output(const LinkOutput& output,
                                                                const Input& input, Time now) {
  if (output.edit != nullptr) {
    retention_.add_pin(input.link_index, input.offset, output.link_index,
                       output.sender->get_cursor(), now);
  } else if (output.sender != nullptr) {
    add_literal(output.link_index, output.begin);
  }
}

[[gnu::always_inline]] inline void BatchProcessor::queue_run(uint32_t port, Bytes records,
                                                             size_t record_count,
                                                             const Input& input, Time now) {
  if (const LinkGroup& group = links_.get_group(port);
      group.get_size() == 1 && !links_.has_lanes(port)) {
    const LinkOutput output = open_output(group.begin, records.size(), input);
    append_output(output, records, record_count, input);
    close_output(output, input, now);
  } else {
    steer_run(port, records, input, now);
  }
}

void BatchProcessor::steer_run(uint32_t port, Bytes records, const Input& input, Time now) {
  const uint32_t first_link_index = links_.get_group(port).begin;
  // Only the elements with a bit in `open_mask` are initialized.
  std::array<LinkOutput, kMaxGroupSize> outputs;
  uint32_t open_mask = 0;
  for (size_t size = 0; !records.empty(); records = records.subspan(size)) {
    size = kRecordHeaderSize + load_be32(records.data());
    const uint32_t link_index =
        links_.select_link(port, records.first(size).subspan(kRecordHeaderSize));
    if (link_index == LaneSelector::kNoLink) {
      context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
      continue;
    }
    const uint32_t member = link_index - first_link_index;
    if ((open_mask >> member & 1) == 0) {
      open_mask |= 1U << member;
      outputs[member] = open_output(link_index, records.size(), input);
    }
    append_output(outputs[member], records.first(size), 1, input);
  }
  for (; open_mask != 0; open_mask &= open_mask - 1) {
    close_output(outputs[std::countr_zero(open_mask)], input, now);
  }
}

void BatchProcessor::append_time_record(uint32_t link_index, const TimeInterval& arrival,
                                        EditWriter* edit) {
  LinkSender& sender = links_[link_index]->get_sender();
  const uint64_t begin = sender.get_cursor();
  const EncodedTimeRecord record = sender.queue_time_record(
      {arrival, arrivals_.get_watermarks().get_output_watermark(links_.get_port(link_index))});
  if (edit == nullptr) {
    add_literal(link_index, begin);
  } else {
    edit->add_control_record(begin, links_.get_serial(link_index), record);
  }
}

void BatchProcessor::add_literal(uint32_t link_index, uint64_t begin) {
  const auto size = static_cast<uint32_t>(links_[link_index]->get_sender().get_cursor() - begin);
  link_literal_bytes_ += size;
  // The packets of a batch alternate between the links of a port.
  const LinkGroup& group = links_.get_group(links_.get_port(link_index));
  for (LiteralHeader& literal :
       std::span(literals_).last(std::min<size_t>(literals_.size(), group.get_size()))) {
    if (literal.link_index == link_index && literal.offset + literal.size == begin) {
      literal.size += size;
      return;
    }
  }
  if (size > 0) {
    literals_.push_back({link_index, size, begin});
  }
}

[[gnu::always_inline]] inline void BatchProcessor::append_record(Time now) {
  absl::InlinedVector<LinkUpdate, 4> updates;
  links_.get_changed_links().visit_indexes([&](uint32_t index) {
    links_.get_changed_links().erase(index);
    const ReplicaState::Link& logged = log_.get_state().get_links()[index];
    const LinkCursors cursors{links_[index]->get_receiver().get_cursor(),
                              logged.outputs->get_end()};
    const uint64_t freed = logged.outputs->get_begin();
    if (cursors != logged.cursors || freed >= logged.logged_freed + kMaxUnloggedFreedBytes) {
      updates.push_back({index, cursors.input, cursors.output, freed});
    }
  });
  if (std::exchange(must_log_clock_, false) || !updates.empty() || !literals_.empty() ||
      !context_.slice.local.edits.empty() || log_.get_state().get_store().has_changes()) {
    log_.append_batch(updates, literals_, context_.slice.local.edits, retention_.get_edit_floor(),
                      now);
  }
}

}  // namespace zinnia
