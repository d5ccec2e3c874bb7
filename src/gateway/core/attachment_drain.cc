// The part of Attachment that empties its links before an update ends them.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/protocol/records.h"
#include "link/fragment_recall.h"
#include "spec/listen_address.h"

namespace zinnia {
namespace {

// Exceeds the ingress of one turn, so the held frames run out.
constexpr size_t kReleasedBytesPerTurn = size_t{1} << 20;

bool has_tcp_client(const proto::AttachmentSpec& spec) {
  const absl::StatusOr<ListenAddress> address = parse_listen_address(spec.stream().listen());
  return address.ok() && address->unix_path.empty();
}

}  // namespace

void Attachment::handle_link_closure(const proto::LinkClosure& closure, Time now) {
  if (drain_ == nullptr) {
    drain_ = std::make_unique<Drain>();
  }
  drain_->closures.add_closure(closure, now);
  task_.wake();
}

void Attachment::hold_ingress(Bytes frame) {
  const uint64_t limit =
      slice_.local.allocator.is_over_capacity() ? kMinRetention : get_retention_limit(limits_);
  if (drain_->held_size > QueueReserve::kMaxFactor * limit) {
    counters_.drops.count_drop(proto::DROP_REASON_QUEUE_FULL);
    return;
  }
  std::deque<ByteVector>& batches = drain_->held_batches;
  if (batches.empty() || batches.back().size() >= kReleasedBytesPerTurn) {
    batches.emplace_back();
  }
  append_record(batches.back(), frame);
  drain_->held_size += kRecordHeaderSize + frame.size();
  ++drain_->held_count;
}

bool Attachment::recall_fragments() {
  // The link of a lane ends only without a client.
  drain_->has_recalled |= lane_ != nullptr;
  // Otherwise the remaining fragments arrive at another gateway.
  const auto needs_recall = [&](const auto& link) {
    return drain_->closures.keeps_gateway(link->get_end());
  };
  // The answer would wait behind that egress, and the held frames with it, even after a
  // cancellation.
  const auto has_unread_egress = [&](const auto& link) {
    LinkReceiver& receiver = link->get_receiver();
    receiver.consume_control_records();
    return needs_recall(link) && receiver.count_unread_bytes() != 0;
  };
  if (drain_->has_recalled || std::ranges::any_of(links_, has_unread_egress)) {
    return false;
  }
  drain_->has_recalled = true;
  for (const auto& link : links_) {
    if (needs_recall(link)) {
      queue_recall_marker(link->get_sender(), {.kind = RecallMarker::Kind::kRequest});
      drain_->recall_streams.push_back(link->get_end().get_input_id());
    }
  }
  return is_recall_pending();
}

bool Attachment::is_recall_pending() const {
  return std::ranges::any_of(links_, [&](const auto& link) {
    return std::ranges::count(drain_->recall_streams, link->get_end().get_input_id()) != 0;
  });
}

bool Attachment::peek_link(Link& link, size_t max_count, RecordBatch& batch, Time now) {
  LinkReceiver& receiver = link.get_receiver();
  while (receiver.peek_packets(max_count, batch)) {
    const std::optional<RecallMarker> marker = parse_marker<RecallMarker>(batch.bodies[0]);
    if (!marker.has_value()) [[likely]] {
      return true;
    }
    receiver.consume_batch(batch);
    if (marker->kind == RecallMarker::Kind::kFragment && receiver.peek_records(1, batch)) {
      if (!has_scanned_fragment(link)) {
        handle_recalled_fragment(batch.bodies[0], now);
      }
      receiver.consume_batch(batch);
    } else if (drain_ != nullptr) {
      std::erase(drain_->recall_streams, link.get_end().get_input_id());
    }
    task_.wake();
  }
  return false;
}

void Attachment::scan_recall_answer(Link& link, Time now) {
  const LinkStreamId stream = link.get_end().get_input_id();
  if (std::ranges::count(drain_->recall_streams, stream) == 0) {
    return;
  }
  std::vector<RecallScan>& scans = drain_->recall_scans;
  const auto found = std::ranges::find(scans, stream, &RecallScan::stream);
  RecallScan& scan = found != scans.end() ? *found : scans.emplace_back(RecallScan{stream});
  const LinkReceiver& receiver = link.get_receiver();
  scan.end = std::max(scan.end, receiver.get_cursor());
  ByteVector body;
  for (uint64_t offset = scan.end; receiver.copy_record(offset, body); scan.end = offset) {
    const std::optional<RecallMarker> marker = parse_marker<RecallMarker>(body);
    if (!marker.has_value()) {
      continue;
    }
    if (marker->kind != RecallMarker::Kind::kFragment) {
      std::erase(drain_->recall_streams, stream);
      return;
    }
    if (!receiver.copy_record(offset, body)) {
      return;
    }
    handle_recalled_fragment(body, now);
    scan.fragments_end = offset;
  }
}

bool Attachment::has_scanned_fragment(Link& link) const {
  return drain_ != nullptr && std::ranges::any_of(drain_->recall_scans, [&](const auto& scan) {
           return scan.stream == link.get_end().get_input_id() &&
                  link.get_receiver().get_cursor() < scan.fragments_end;
         });
}

bool Attachment::has_drain_state() const {
  return is_ingress_held() ||
         std::ranges::any_of(links_, [&](const auto& link) { return has_scanned_fragment(*link); });
}

void Attachment::handle_recalled_fragment(Bytes frame, Time now) {
  if (!is_ingress_held()) {
    queue_ingress(frame, now);
    return;
  }
  // It precedes the held frames. The vswitch's `fragment_bytes` bounds the total size.
  append_record(drain_->held_batches.emplace_front(), frame);
  drain_->held_size += kRecordHeaderSize + frame.size();
  ++drain_->held_count;
}

void Attachment::release_held_frames(Time now) {
  record_pause({drain_->hold_start_time, now});
  std::deque<ByteVector>& batches = drain_->held_batches;
  for (size_t size = 0; size < kReleasedBytesPerTurn && !batches.empty(); batches.pop_front()) {
    for (Bytes records = batches.front(); !records.empty(); --drain_->held_count) {
      queue_ingress(take_record(records), now);
    }
    size += batches.front().size();
    drain_->held_size -= batches.front().size();
  }
}

void Attachment::drop_held_ingress() {
  if (is_ingress_held()) {
    counters_.drops.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN, drain_->held_count);
    *drain_ = {.closures = std::move(drain_->closures)};
  }
}

bool Attachment::must_stop_ingress() const {
  return std::ranges::any_of(
      links_, [&](const auto& link) { return drain_->closures.stops_input(link->get_end()); });
}

void Attachment::add_drains(proto::AttachmentStatus& status) const {
  status.set_awaited_drain_fence(drain_ != nullptr ? drain_->closures.get_awaited_fence() : 0);
  if (drain_ != nullptr && (drain_->has_recalled || !must_stop_ingress())) {
    for (const auto& link : links_) {
      drain_->closures.add_drains(*link, drain_->has_unwritten_output,
                                  *status.mutable_link_drains());
    }
  }
}

Time Attachment::run_drain(Time now) {
  LinkClosures& closures = drain_->closures;
  std::vector<LinkEnd> ends;
  for (const auto& link : links_) {
    ends.push_back(link->get_end());
  }
  Time deadline = closures.expire_closures(ends, last_update_.drain_fence(), now);
  if (is_active()) {
    // A handoff passes on only the frames in the link, and waits until the held ones are there.
    const bool must_hold = must_stop_ingress() && (role_ == nullptr || !role_->is_moving());
    for (const auto& link : links_) {
      deadline = std::min(deadline, closures.poll_port(*link, now));
      // A blocked port does not delay the answer to a recall.
      if (is_recall_pending() && (role_ == nullptr || role_->may_take_egress())) {
        if (peek_link(*link, 1, slice_.local.batch, now) && !must_hold) {
          scan_recall_answer(*link, now);
        }
      }
    }
    if (must_hold) {
      drain_->hold_start_time = std::min(drain_->hold_start_time, get_earliest_arrival(now));
      slice_.moves.report_move();
      deadline = recall_fragments() ? now : deadline;
    } else if (!is_recall_pending()) {
      drain_->has_recalled = false;
      drain_->recall_streams.clear();
      if (!drain_->held_batches.empty()) {
        release_held_frames(now);
        deadline = now;
      }
      if (drain_->held_batches.empty()) {
        drain_->hold_start_time = kNever;
      }
    }
  }
  // A closed TCP socket discards its send buffer at the client's next frame.
  const PortState port = get_port_state();
  drain_->has_unwritten_output = !port.is_settled ||
                                 (port.backlog_size != 0 && has_tcp_client(spec_)) ||
                                 (interface_.has_value() && !interface_->get_output().empty());
  proto::AttachmentStatus status;
  add_drains(status);
  const std::string drains = status.SerializeAsString();
  is_report_due_ |= std::exchange(drain_->reported_drains, drains) != drains;
  if (closures.is_empty() && !has_drain_state()) {
    drain_.reset();
  }
  return deadline;
}

}  // namespace zinnia
