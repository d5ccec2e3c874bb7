#include "replication/batch_processor.h"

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

}  // namespace

Time BatchProcessor::process_turn(Time now) {
  context_.slice.local.recipes.clear();
  literals_.clear();
  const Time settlement_deadline = retention_.select_literals(literals_, now);
  bool has_more_input = retention_.select_recipes(context_.slice.local.recipes);
  arrivals_.start_turn(now);
  is_blocked_ = {};
  guarded_time_limit_ = context_.slice.local.guard->get_guarded_time() + kFunctionTimePerTurn;
  output_byte_limit_ = traffic_.bytes_out + kOutputBytesPerTurn;
  const uint32_t first_port = std::exchange(first_port_, 0);
  for (uint32_t offset = 0; offset < ports_.size(); ++offset) {
    const uint32_t port = (first_port + offset) % ports_.size();
    if (has_room_for(port)) {
      has_more_input |= process_port(port, now);
    } else {
      is_blocked_[port] = true;
    }
    if (is_turn_exhausted()) {
      first_port_ = port + 1;
      break;
    }
  }
  for (const uint32_t port : {0, 1}) {
    if (!has_room_for(port) && ports_[port]->get_receiver().has_unread_packet()) {
      arrivals_.record_backpressure(now);
    }
  }
  const BatchTime time = arrivals_.compute_timer_time(now);
  const Time clock = time.clock;
  if (pipeline_.get_next_timer(time) <= clock) {
    queue_outputs(pipeline_.run_timers(time), {}, now);
    arrivals_.record_outputs(time.get_arrival(), now);
  }
  append_record(now);
  const Time next_timer = has_more_input ? clock : pipeline_.get_next_timer(time);
  return std::min(settlement_deadline, next_timer == kNever ? kNever : now + (next_timer - clock));
}

bool BatchProcessor::is_unblocked() const {
  return (is_blocked_[0] && has_room_for(0)) || (is_blocked_[1] && has_room_for(1));
}

bool BatchProcessor::is_turn_exhausted() const {
  return traffic_.bytes_out >= output_byte_limit_ ||
         context_.slice.local.guard->get_guarded_time() >= guarded_time_limit_;
}

bool BatchProcessor::process_port(uint32_t port, Time now) {
  LinkReceiver& receiver = ports_[port]->get_receiver();
  RecordBatch& batch = context_.slice.local.batch;
  size_t packet_count = 0;
  size_t byte_count = 0;
  port_literal_bytes_ = 0;
  const size_t max_packet_count = context_.slice.local.activity.get_active_slice_count() > 1
                                      ? kPacketsPerTurn
                                      : kPacketsPerExclusiveTurn;
  // Recreating the functions is slow, so a fault ends the turn.
  const auto has_budget = [&, fault_count = pipeline_.get_fault_count()] {
    return packet_count < max_packet_count && byte_count < kBytesPerTurn &&
           port_literal_bytes_ <= max_port_literal_bytes_ &&
           pipeline_.get_fault_count() == fault_count && !is_turn_exhausted();
  };
  while (has_budget() &&
         receiver.peek_packets(pipeline_.get_batch_limit(port, receiver.get_cursor()), batch) &&
         process_batch(port, batch, now)) {
    packet_count += batch.bodies.size();
    byte_count += batch.bytes.size();
    receiver.consume_batch(batch);
  }
  traffic_.packets_in += packet_count;
  traffic_.bytes_in += byte_count - packet_count * kRecordHeaderSize;
  return !has_budget();
}

bool BatchProcessor::process_batch(uint32_t port, RecordBatch& batch, Time now) {
  SwitchContext& local = context_.slice.local;
  const LinkReceiver& receiver = ports_[port]->get_receiver();
  const size_t max_literal_bytes = local.scheduler.is_cpu_contended()
                                       ? kContendedLiteralBatchBytes
                                       : local.max_literal_batch_bytes;
  // A router's literal would overtake the earlier outputs that OutputRedelivery may have to send.
  const bool prefers_literal = batch.bytes.size() <= max_literal_bytes &&
                               (ports_.size() <= 2 || !retention_.is_input_pinned(port));
  const bool is_literal = prefers_literal || receiver.is_input_unprotected() ||
                          context_.is_link_closing(ports_[port]->get_end());
  // After that choice, so that the short batches of a backlog are not logged literally.
  arrivals_.truncate_batch(port, batch, now);
  const Pipeline& pipeline = log_.get_state().get_pipeline();
  local.record.clear();
  if (pipeline.edits_frames()) {
    append_bytes(local.record, batch.bytes);
  }
  const BatchTime time = arrivals_.compute_batch_time(port, batch, now);
  const std::optional<GuardedPipeline::BatchResult> result =
      pipeline_.process_batch(port, receiver.get_cursor(), batch, local.record, time);
  if (!result.has_value()) {
    return false;
  }
  const auto queue_result = [&, &outcome = *result](RecipeWriter* recipe) {
    const Input input{port, receiver.get_cursor(), batch.bytes, recipe};
    if (outcome.common_port.has_value()) {
      queue_run(*outcome.common_port, batch.bytes, batch.bodies.size(), input, now);
    } else {
      queue_outputs(outcome.outputs, input, now);
    }
    arrivals_.record_outputs(time.get_arrival(), now);
  };
  if (is_literal) {
    queue_result(nullptr);
    return true;
  }
  RecipeWriter recipe(local.recipes, log_.get_state().get_links()[port].serial,
                      receiver.get_cursor(), batch.bytes, local.record,
                      {batch.bodies, pipeline.get_reported_edits()});
  queue_result(&recipe);
  recipe.finish_recipe();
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
  LinkSender& sender = ports_[port]->get_sender();
  const uint64_t begin = sender.get_cursor();
  has_backpressure(input.port, port) ? sender.queue_packet(frame) : sender.offer_packet(frame);
  add_literal(port, begin);
  ++traffic_.packets_out;
  traffic_.bytes_out += frame.size();
}

void BatchProcessor::queue_run(uint32_t port, Bytes records, size_t record_count,
                               const Input& input, Time now) {
  LinkSender& sender = ports_[port]->get_sender();
  const uint64_t begin = sender.get_cursor();
  const bool may_overflow = !has_backpressure(input.port, port);
  if (may_overflow && !sender.can_retain(records.size())) {
    for (ByteReader reader(records); !reader.is_empty();) {
      queue_literal(port, reader.read_bytes(load_be32(reader.read_bytes(kRecordHeaderSize).data())),
                    input);
    }
    return;
  }
  sender.queue_records(records, record_count);
  traffic_.packets_out += record_count;
  traffic_.bytes_out += records.size() - record_count * kRecordHeaderSize;
  if (input.recipe == nullptr || port == input.port || may_close_ring(input.port, port) ||
      (may_overflow && !sender.has_room())) {
    add_literal(port, begin);
    return;
  }
  input.recipe->add_run({begin, log_.get_state().get_links()[port].serial,
                         static_cast<uint32_t>(records.data() - input.records.data()),
                         static_cast<uint32_t>(records.size())});
  retention_.add_pin(input.port, input.offset, port, sender.get_cursor(), now);
}

void BatchProcessor::add_literal(uint32_t port, uint64_t begin) {
  const auto size = static_cast<uint32_t>(ports_[port]->get_sender().get_cursor() - begin);
  port_literal_bytes_ += size;
  if (!literals_.empty() && literals_.back().port == port &&
      literals_.back().offset + literals_.back().size == begin) {
    literals_.back().size += size;
  } else if (size > 0) {
    literals_.push_back({port, size, begin});
  }
}

void BatchProcessor::append_record(Time now) {
  absl::InlinedVector<LinkUpdate, 4> updates;
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    const ReplicaState::Link& logged = log_.get_state().get_links()[port];
    const LinkCursors cursors{ports_[port]->get_receiver().get_cursor(), logged.outputs->get_end()};
    const uint64_t freed = logged.outputs->get_begin();
    if (cursors != logged.cursors || freed >= logged.logged_freed + kMaxUnloggedFreedBytes) {
      updates.push_back({port, cursors.input, cursors.output, freed});
    }
  }
  if (!updates.empty() || !literals_.empty() || !context_.slice.local.recipes.empty() ||
      log_.get_state().get_store().has_changes()) {
    log_.append_batch(updates, literals_, context_.slice.local.recipes,
                      retention_.get_recipe_floor(), now);
  }
}

}  // namespace zinnia
