#include "gateway/core/attachment_drain.h"

#include "gateway/core/attachment_kind.h"
#include "link/fragment_recall.h"
#include "spec/listen_address.h"

namespace zinnia {
namespace {

bool has_tcp_client(const proto::AttachmentSpec& spec) {
  const absl::StatusOr<ListenAddress> address = parse_listen_address(spec.stream().listen());
  return address.ok() && address->unix_path.empty();
}

}  // namespace

void AttachmentDrain::add_closure(const proto::LinkClosure& closure, Time now) {
  if (state_ == nullptr) {
    state_ = std::make_unique<State>();
    ingress_.set_draining(true);
  }
  state_->closures.add_closure(closure, now);
  context_.task.wake();
}

bool AttachmentDrain::recall_fragments() {
  // The link of a lane ends only without a client.
  state_->has_recalled |= context_.kind->get_type() == AttachmentKind::Type::kLane;
  // Otherwise the remaining fragments arrive at another gateway.
  const auto needs_recall = [&](const auto& link) {
    return state_->closures.keeps_gateway(link->get_end());
  };
  // The answer would wait behind that egress, and the held frames with it, even after a
  // cancellation.
  const auto has_unread_egress = [&](const auto& link) {
    LinkReceiver& receiver = link->get_receiver();
    receiver.consume_control_records();
    return needs_recall(link) && receiver.count_unread_bytes() != 0;
  };
  if (state_->has_recalled || std::ranges::any_of(context_.links, has_unread_egress)) {
    return false;
  }
  state_->has_recalled = true;
  for (const auto& link : context_.links) {
    if (needs_recall(link)) {
      queue_recall_marker(link->get_sender(), {.kind = RecallMarker::Kind::kRequest});
      state_->recall_streams.push_back(link->get_end().get_input_id());
    }
  }
  return is_recall_pending();
}

bool AttachmentDrain::is_recall_pending() const {
  return std::ranges::any_of(context_.links, [&](const auto& link) {
    return std::ranges::count(state_->recall_streams, link->get_end().get_input_id()) != 0;
  });
}

void AttachmentDrain::consume_recall_marker(Link& link, RecordBatch& batch, Time now) {
  LinkReceiver& receiver = link.get_receiver();
  const std::optional<RecallMarker> marker = parse_marker<RecallMarker>(batch.bodies[0]);
  ZINNIA_CHECK(marker.has_value());
  receiver.consume_batch(batch);
  if (marker->kind == RecallMarker::Kind::kFragment && receiver.peek_records(1, batch)) {
    if (!has_scanned_fragment(link)) {
      ingress_.queue_recalled_frame(batch.bodies[0], now);
    }
    receiver.consume_batch(batch);
  } else if (state_ != nullptr) {
    std::erase(state_->recall_streams, link.get_end().get_input_id());
  }
  context_.task.wake();
}

void AttachmentDrain::scan_recall_answer(Link& link, Time now) {
  const LinkStreamId stream = link.get_end().get_input_id();
  if (std::ranges::count(state_->recall_streams, stream) == 0) {
    return;
  }
  std::vector<RecallScan>& scans = state_->recall_scans;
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
      std::erase(state_->recall_streams, stream);
      return;
    }
    if (!receiver.copy_record(offset, body)) {
      return;
    }
    ingress_.queue_recalled_frame(body, now);
    scan.fragments_end = offset;
  }
}

bool AttachmentDrain::has_scanned_fragment(Link& link) const {
  return state_ != nullptr && std::ranges::any_of(state_->recall_scans, [&](const auto& scan) {
           return scan.stream == link.get_end().get_input_id() &&
                  link.get_receiver().get_cursor() < scan.fragments_end;
         });
}

bool AttachmentDrain::has_local_state() const {
  return ingress_.is_held() || std::ranges::any_of(context_.links, [&](const auto& link) {
           return has_scanned_fragment(*link);
         });
}

void AttachmentDrain::drop_held_frames() {
  if (ingress_.is_held()) {
    ingress_.drop_held_frames();
    *state_ = {.closures = std::move(state_->closures)};
  }
}

bool AttachmentDrain::must_stop_ingress() const {
  return std::ranges::any_of(context_.links, [&](const auto& link) {
    return state_->closures.stops_input(link->get_end());
  });
}

void AttachmentDrain::add_status(proto::AttachmentStatus& status) const {
  status.set_awaited_drain_fence(state_ != nullptr ? state_->closures.get_awaited_fence() : 0);
  if (state_ != nullptr && (state_->has_recalled || !must_stop_ingress())) {
    for (const auto& link : context_.links) {
      state_->closures.add_drains(*link, state_->has_unwritten_output,
                                  *status.mutable_link_drains());
    }
  }
}

Time AttachmentDrain::advance_drain(uint64_t drain_fence, Time now) {
  LinkClosures& closures = state_->closures;
  std::vector<LinkEnd> ends;
  for (const auto& link : context_.links) {
    ends.push_back(link->get_end());
  }
  Time deadline = closures.expire_closures(ends, drain_fence, now);
  if (context_.is_active()) {
    // A handoff passes on only the frames in the link, and waits until the held ones are there.
    const bool must_hold = must_stop_ingress() && !context_.kind->is_moving();
    for (size_t index = 0; index < context_.links.size(); ++index) {
      Link& link = context_.links[index];
      deadline = std::min(deadline, closures.poll_port(link, now));
      // A blocked port does not delay the answer to a recall.
      if (is_recall_pending() && context_.kind->may_read_link(index, now)) {
        if (peek_packets(link, 1, context_.slice.local.batch, now) && !must_hold) {
          scan_recall_answer(link, now);
        }
      }
    }
    if (must_hold) {
      ingress_.start_hold(now);
      context_.slice.moves.report_move();
      deadline = recall_fragments() ? now : deadline;
    } else if (!is_recall_pending()) {
      state_->has_recalled = false;
      state_->recall_streams.clear();
      if (ingress_.is_held()) {
        deadline = ingress_.has_held_frames() ? now : deadline;
        ingress_.release_held_frames(now);
      }
    }
  }
  // A closed TCP socket discards its send buffer at the client's next frame.
  const PortState port = context_.get_port_state();
  state_->has_unwritten_output =
      !port.is_settled || (port.backlog_size != 0 && has_tcp_client(context_.spec)) ||
      (context_.interface.has_value() && !context_.interface->get_output().empty());
  proto::AttachmentStatus status;
  add_status(status);
  const std::string drains = status.SerializeAsString();
  context_.is_report_due |= std::exchange(state_->reported_drains, drains) != drains;
  if (closures.is_empty() && !has_local_state()) {
    state_.reset();
    ingress_.set_draining(false);
  }
  return deadline;
}

}  // namespace zinnia
