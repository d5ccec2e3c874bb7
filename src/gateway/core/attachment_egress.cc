#include "gateway/core/attachment_egress.h"

#include "gateway/core/attachment_kind.h"
#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

// Linux reports a Unix socket as writable only when three quarters of its buffer are free. The link
// of a slow reader must not look stalled until then.
constexpr Duration kEgressRetryInterval = kLinkStallTimeout / 8;
constexpr size_t kEgressBytesPerTurn = 256 * 1024;
// TAP and VXLAN cost microseconds of kernel time per frame, during which other slices wait.
constexpr size_t kKernelFramesPerTurn = 128;

constexpr Duration kBacklogCheckInterval = 20ms;

}  // namespace

void AttachmentEgress::block_port(Time now) {
  is_blocked_ = true;
  retry_time_ = context_.get_port_state().backlog_size != 0 ? now + kEgressRetryInterval : kNever;
}

void AttachmentEgress::record_frames(Bytes records, size_t frame_count, Time now) {
  context_.captures.record_frames(records, true, now);
  context_.counters.packets_out += frame_count;
  context_.counters.bytes_out += records.size() - frame_count * kRecordHeaderSize;
}

inline bool AttachmentEgress::write_records(Bytes records, size_t frame_count,
                                            std::optional<size_t> index, Time now) {
  EgressResult result = EgressResult::kDown;
  if (context_.is_port_open) {
    context_.kind->prepare_write(index, now);
    result = context_.host.write_egress(context_.id, records);
  }
  if (result == EgressResult::kWritten) {
    record_frames(records, frame_count, now);
  } else if (result == EgressResult::kDown) {
    context_.counters.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, frame_count);
  } else if (result == EgressResult::kBlocked) {
    block_port(now);
  }
  return result != EgressResult::kBlocked;
}

void AttachmentEgress::check_port_backlog(Time now) {
  if (now < next_backlog_check_time_) {
    return;
  }
  next_backlog_check_time_ = now + kBacklogCheckInterval;
  if (context_.get_port_state().backlog_size == 0) {
    port_empty_time_ = now;
  } else if (neighbor_wait_end_.has_value()) {
    neighbor_wait_end_ = now + kNeighborWaitTimeout;
  }
  context_.interface->get_neighbors().set_delivery_time(port_empty_time_);
  if (neighbor_wait_end_ <= now) {
    neighbor_wait_end_.reset();
  }
}

// The wait costs little while the client has many other frames to read, or has yet to read the
// requests.
bool AttachmentEgress::must_wait_for_neighbors(Time now) {
  NeighborCache& neighbors = context_.interface->get_neighbors();
  neighbors.record_request_offset(context_.counters.bytes_out);
  const bool were_half_full = std::exchange(were_neighbors_half_full_, neighbors.is_half_full());
  if (!were_neighbors_half_full_) {
    return false;
  }
  // One wait while the cache stays half full: its backlog would cause the next one's requests.
  has_waited_for_requests_ &= were_half_full;
  if (!were_half_full || (!context_.has_kernel_port && !has_waited_for_requests_)) {
    const uint64_t backlog_size = context_.get_port_state().backlog_size;
    const uint64_t read_offset =
        context_.counters.bytes_out - std::min(context_.counters.bytes_out, backlog_size);
    if (neighbors.take_unread_requests(read_offset) ||
        (!were_half_full && backlog_size > kEgressBytesPerTurn)) {
      has_waited_for_requests_ = true;
      neighbor_wait_end_ = now + kNeighborWaitTimeout;
    }
  }
  return neighbor_wait_end_.has_value();
}

bool AttachmentEgress::write_routed_output(Time now) {
  ByteVector& output = context_.interface->get_output();
  if (!context_.kind->may_write_output(now) ||
      (!output.empty() && !write_records(output, count_records(output), std::nullopt, now))) {
    return false;
  }
  output = {};
  if (!context_.interface->has_addresses()) {
    context_.interface.reset();
  }
  return true;
}

inline bool AttachmentEgress::write_pending_output(Time now) {
  if (context_.interface.has_value() && !write_routed_output(now)) {
    return false;
  }
  if (ByteVector* output = context_.kind->find_client_output();
      output != nullptr && !output->empty()) [[unlikely]] {
    if (!context_.is_port_open ||
        context_.host.write_egress(context_.id, *output) == EgressResult::kBlocked) {
      block_port(now);
      return false;
    }
    output->clear();
  }
  return true;
}

inline bool AttachmentEgress::peek_link(size_t index, size_t max_count, RecordBatch& batch,
                                        Time now) {
  Link& link = context_.links[index];
  if (!context_.interface.has_value()) {
    were_neighbors_half_full_ = false;
    if (!link.get_receiver().has_input() || !context_.kind->may_read_link(index, now)) {
      return false;
    }
  } else if (context_.kind->may_read_link(index, now) && !must_wait_for_neighbors(now)) {
    max_count = std::min(max_count, NeighborCache::kMaxUnresolvedCount / 2);
  } else {
    return false;
  }
  // A lane reads the markers itself.
  return context_.kind->get_type() == AttachmentKind::Type::kLane
             ? link.get_receiver().peek_records(max_count, batch)
             : drain_.peek_packets(link, max_count, batch, now);
}

// Routing has effects, so the batch is consumed even if the host blocks.
void AttachmentEgress::write_routed_batch(size_t index, const RecordBatch& batch, Time now) {
  const Bytes records = context_.interface->route_egress(batch.bytes, now);
  if (!records.empty() && !write_records(records, count_records(records), index, now)) {
    append_bytes(context_.interface->get_output(), records);
  }
  for (const ByteVector& error : context_.interface->take_errors()) {
    ingress_.offer_frame(error, now);
  }
}

inline bool AttachmentEgress::write_batch(size_t index, const RecordBatch& batch, Time now) {
  using enum AttachmentKind::BatchAction;
  if (const auto action = context_.kind->filter_batch(index, batch, now); action != kWrite) {
    return action == kDiscard;
  }
  if (context_.interface.has_value()) {
    write_routed_batch(index, batch, now);
    return true;
  }
  return write_records(batch.bytes, batch.bodies.size(), index, now);
}

// The links take turns, one batch each, so none waits for another's backlog.
inline bool AttachmentEgress::write_packets(Time now) {
  RecordBatch& batch = context_.slice.local.batch;
  const size_t link_count = context_.links.size();
  size_t byte_count = 0;
  size_t frame_budget = context_.has_kernel_port ? kKernelFramesPerTurn : SIZE_MAX;
  size_t empty_link_count = 0;
  while (empty_link_count < link_count && !is_blocked_ && write_pending_output(now)) {
    const uint32_t index = next_index_ < link_count ? next_index_ : 0;
    if (!peek_link(index, frame_budget, batch, now)) {
      ++empty_link_count;
    } else if (write_batch(index, batch, now)) {
      empty_link_count = 0;
      byte_count += batch.bytes.size();
      frame_budget -= batch.bodies.size();
      context_.slice.local.activity.add_packets(batch.bodies.size(), batch.bytes.size());
      context_.slice.account.add_cost(batch.bodies.size(), batch.bytes.size());
      context_.links[index].get_receiver().consume_batch(batch);
    } else {
      break;
    }
    next_index_ = index + 1;
    if (byte_count >= kEgressBytesPerTurn || frame_budget == 0) {
      return true;
    }
  }
  return false;
}

Time AttachmentEgress::run_turn(Time now) {
  const bool may_write = context_.kind->start_egress(now);
  if (context_.interface.has_value()) {
    check_port_backlog(now);
    context_.interface->run_timers(now);
  }
  is_blocked_ = is_blocked_ && now < retry_time_;
  if (may_write && write_packets(now)) {
    return now;
  }
  const Time retry_time = is_blocked_ ? retry_time_ : kNever;
  return context_.interface.has_value()
             ? std::min({retry_time, context_.interface->get_deadline(),
                         neighbor_wait_end_.has_value() ? next_backlog_check_time_ : kNever})
             : retry_time;
}

bool AttachmentEgress::has_writable_packet(Time now) const {
  if (is_blocked_ ||
      (context_.interface.has_value() &&
       (neighbor_wait_end_.has_value() || !context_.kind->may_write_output(now))) ||
      !context_.kind->may_write_frames(now)) {
    return false;
  }
  ByteVector body;
  for (size_t index = 0; index < context_.links.size(); ++index) {
    const LinkReceiver& receiver = context_.links[index].get_receiver();
    if (uint64_t offset = receiver.get_cursor(); context_.kind->may_read_link(index, now) &&
                                                 receiver.copy_record(offset, body) &&
                                                 !is_control_record(body.size())) {
      return true;
    }
  }
  return false;
}

}  // namespace zinnia
