// The part of Attachment that opens the port, and writes the links' packets to it.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/core/stream_lane.h"
#include "gateway/core/vxlan_lane.h"
#include "gateway/protocol/records.h"
#include "spec/attachment_spec.h"

namespace zinnia {
namespace {

constexpr Duration kOpenRetryInterval = 1s;
// Linux reports a Unix socket as writable only when three quarters of its buffer are free. The link
// of a slow reader must not look stalled until then.
constexpr Duration kEgressRetryInterval = kLinkStallTimeout / 8;
constexpr size_t kEgressBytesPerTurn = 256 * 1024;
// TAP and VXLAN cost microseconds of kernel time per frame, during which other slices wait.
constexpr size_t kKernelFramesPerTurn = 128;

constexpr Duration kBacklogCheckInterval = 20ms;

}  // namespace

void Attachment::resume_egress() {
  if (role_ != nullptr) {
    role_->handle_port_change();
  } else if (stream_lane_ != nullptr && needs_close_) {
    // An inherited port accepts clients before open_port() has run.
    stream_lane_->set_client(host_.get_port_state(id_).client_serial);
  }
  update_port_error(open_error_);
  is_egress_blocked_ = false;
  task_.wake();
}

void Attachment::reopen_port() {
  is_open_ = false;
  // The host may replace the port, which then never reports that it has room.
  is_egress_blocked_ = false;
  next_open_time_ = Time::min();
  task_.wake();
}

void Attachment::close_port() {
  if (std::exchange(needs_close_, false)) {
    host_.close_attachment(id_);
  }
  if (stream_lane_ != nullptr) {
    stream_lane_->set_client(0);
  }
  is_open_ = false;
  is_egress_blocked_ = false;
  next_open_time_ = Time::min();
}

void Attachment::update_port_error(std::string error) {
  if (is_open_ && spec_.has_vxlan()) {
    const PortState port = get_port_state();
    error = port.is_flushing ? kPortOpeningMessage : port.underlay_error;
    if (vxlan_lane_ != nullptr) {
      vxlan_lane_->set_port_state(port);
      if (!vxlan_lane_->get_path_blocker().empty()) {
        error = vxlan_lane_->get_path_blocker();
      }
    }
  }
  is_report_due_ |= std::exchange(open_error_, error) != error;
}

Time Attachment::open_port(Time now) {
  if (!is_open_ && now >= next_open_time_) {
    const absl::Status status = host_.open_attachment(id_, spec_);
    needs_close_ = true;
    is_open_ = status.ok();
    if (role_ != nullptr) {
      role_->handle_port_opened();
    } else if (stream_lane_ != nullptr) {
      stream_lane_->set_client(get_port_state().client_serial);
    } else if (vxlan_lane_ != nullptr) {
      vxlan_lane_->get_tenant_state().restore_port_state();
    }
    if (is_open_ && interface_.has_value()) {
      interface_->announce_addresses();
    }
    update_port_error(std::string(status.message()));
    next_open_time_ = now + kOpenRetryInterval;
  }
  return is_open_ ? kNever : next_open_time_;
}

void Attachment::block_egress(Time now) {
  is_egress_blocked_ = true;
  egress_retry_time_ = get_port_state().backlog_size != 0 ? now + kEgressRetryInterval : kNever;
}

bool Attachment::write_records(Bytes records, std::optional<size_t> link_index, Time now) {
  if (records.empty()) {
    return true;
  }
  if (vxlan_lane_ != nullptr && is_open_) {
    vxlan_lane_->prepare_write(link_index, now);
  }
  const EgressResult result = is_open_ ? host_.write_egress(id_, records) : EgressResult::kDown;
  if (result == EgressResult::kBlocked) {
    block_egress(now);
    return false;
  }
  if (result == EgressResult::kDown) {
    counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, count_records(records));
  } else if (result == EgressResult::kWritten) {
    record_egress(records, now);
  }
  return true;
}

void Attachment::record_egress(Bytes records, Time now) {
  const size_t count = count_records(records);
  captures_.record_frames(records, true, now);
  counters_.packets_out += count;
  counters_.bytes_out += records.size() - count * kRecordHeaderSize;
}

void Attachment::check_port_backlog(Time now) {
  if (now < next_backlog_check_time_) {
    return;
  }
  next_backlog_check_time_ = now + kBacklogCheckInterval;
  if (get_port_state().backlog_size == 0) {
    port_empty_time_ = now;
  } else if (neighbor_wait_end_.has_value()) {
    neighbor_wait_end_ = now + kNeighborWaitTimeout;
  }
  interface_->get_neighbors().set_delivery_time(port_empty_time_);
  if (neighbor_wait_end_ <= now) {
    neighbor_wait_end_.reset();
  }
}

// The wait costs little while the client has many other frames to read, or has yet to read the
// requests.
bool Attachment::must_wait_for_neighbors(Time now) {
  if (!interface_.has_value()) {
    were_neighbors_half_full_ = false;
    return false;
  }
  NeighborCache& neighbors = interface_->get_neighbors();
  neighbors.record_request_offset(counters_.bytes_out);
  const bool were_half_full = std::exchange(were_neighbors_half_full_, neighbors.is_half_full());
  if (!were_neighbors_half_full_) {
    return false;
  }
  // One wait while the cache stays half full: its backlog would cause the next one's requests.
  has_waited_for_requests_ &= were_half_full;
  if (!were_half_full || (!has_kernel_port_ && !has_waited_for_requests_)) {
    const uint64_t backlog_size = get_port_state().backlog_size;
    const uint64_t read_offset = counters_.bytes_out - std::min(counters_.bytes_out, backlog_size);
    if (neighbors.take_unread_requests(read_offset) ||
        (!were_half_full && backlog_size > kEgressBytesPerTurn)) {
      has_waited_for_requests_ = true;
      neighbor_wait_end_ = now + kNeighborWaitTimeout;
    }
  }
  return neighbor_wait_end_.has_value();
}

bool Attachment::write_pending_output(Time now) {
  if (interface_.has_value()) {
    if ((vxlan_lane_ != nullptr && !vxlan_lane_->may_write_output(now)) ||
        !write_records(interface_->get_output(), std::nullopt, now)) {
      return false;
    }
    interface_->get_output() = {};
    if (!interface_->has_addresses()) {
      interface_.reset();
    }
  }
  if (stream_lane_ != nullptr && !stream_lane_->get_output().empty()) {
    if (!is_open_ ||
        host_.write_egress(id_, stream_lane_->get_output()) == EgressResult::kBlocked) {
      block_egress(now);
      return false;
    }
    stream_lane_->get_output().clear();
  }
  return true;
}

bool Attachment::peek_egress(size_t index, size_t max_count, RecordBatch& batch, Time now) {
  LinkReceiver& receiver = links_[index].get_receiver();
  if (interface_.has_value()) {
    max_count = std::min(max_count, NeighborCache::kMaxUnresolvedCount / 2);
  }
  if (lane_ != nullptr) {
    return lane_->may_read_link(index, now) && !must_wait_for_neighbors(now) &&
           receiver.peek_records(max_count, batch);
  }
  return (role_ == nullptr || role_->may_take_egress()) && !must_wait_for_neighbors(now) &&
         peek_link(links_[index], max_count, batch, now);
}

bool Attachment::write_batch(size_t index, const RecordBatch& batch, Time now) {
  if (lane_ != nullptr && is_control_record(batch.bodies[0].size())) {
    lane_->handle_marker(index, batch.bodies[0]);
    // The flows behind a marker may need many neighbors at once.
    neighbor_wait_end_ = now + kNeighborWaitTimeout;
  } else if (vxlan_lane_ != nullptr &&
             !vxlan_lane_->get_tenant_state().prepare_egress(index, batch.bytes)) {
    return false;
  } else if (lane_ != nullptr && !lane_->is_serving()) {
    counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, batch.bodies.size());
  } else if (interface_.has_value()) {
    // Routing has effects, so the batch is consumed even if the host blocks.
    const Bytes records = interface_->route_egress(batch.bytes, now);
    if (!write_records(records, index, now)) {
      append_bytes(interface_->get_output(), records);
    }
    for (const ByteVector& error : interface_->take_errors()) {
      offer_ingress(error, now);
    }
  } else {
    return write_records(batch.bytes, index, now);
  }
  return true;
}

// The links take turns, one batch each, so none waits for another's backlog.
bool Attachment::write_egress(Time now) {
  // A movable attachment has its lease now, and a takeover follows that by kMaxGatewayStall.
  if (role_ != nullptr && spec_.has_vxlan() && is_open_) {
    host_.set_egress_deadline(id_, now + kMaxGatewayStall - kMaxUnderlaySkew);
  }
  RecordBatch& batch = slice_.local.batch;
  size_t byte_count = 0;
  size_t frame_budget = has_kernel_port_ ? kKernelFramesPerTurn : SIZE_MAX;
  size_t empty_link_count = 0;
  while (!is_egress_blocked_ && byte_count < kEgressBytesPerTurn && frame_budget > 0 &&
         empty_link_count < links_.size() && write_pending_output(now)) {
    const size_t index = egress_index_ < links_.size() ? egress_index_ : 0;
    if (!peek_egress(index, frame_budget, batch, now)) {
      ++empty_link_count;
    } else if (write_batch(index, batch, now)) {
      empty_link_count = 0;
      byte_count += batch.bytes.size();
      frame_budget -= batch.bodies.size();
      slice_.local.activity.add_packets(batch.bodies.size(), batch.bytes.size());
      slice_.tasks.add_cost(batch.bodies.size(), batch.bytes.size());
      links_[index].get_receiver().consume_batch(batch);
    } else {
      break;
    }
    egress_index_ = index + 1;
  }
  return byte_count >= kEgressBytesPerTurn || frame_budget == 0;
}

}  // namespace zinnia
