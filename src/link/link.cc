#include "link/link.h"

#include "base/reserved_rates.h"

namespace zinnia {
namespace {

constexpr Duration kMaxCoalescingDelay = 100us;
// A send of this size spends little of its time on fixed costs.
constexpr uint64_t kMaxCoalescedBytes = uint64_t{32} * 1024;
// New packets wait until they are this fraction of the retained bytes, which gives about this many
// sends per round trip.
constexpr uint64_t kSendsPerRoundTrip = 3;
// A watermark of this age is no reason for a query.
constexpr Duration kWatermarkQueryInterval = 100ms;

}  // namespace

proto::LinkStatus build_link_status(const ForwardingTable& forwarding, const LinkEnd& end,
                                    const PeerAdmission& admission) {
  const Location peer = forwarding.get_location(end.peer_id);
  proto::LinkStatus status;
  status.set_peer_id(end.peer_id);
  status.set_peer_epoch(peer.view.epoch);
  status.set_peer_address(peer.address.value);
  status.set_fence_epoch(admission.fence.epoch);
  status.set_accepted_epoch(admission.accepted_view.epoch);
  status.set_accepted_term(admission.accepted_view.term);
  status.set_peer_generation(end.peer_generation);
  return status;
}

Link::Link(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
           const PeerAdmission& admission, uint64_t input_cursor,
           std::shared_ptr<SparseQueue> outputs)
    : slice_(slice),
      transmission_(slice.local.scheduler, Priority::kSend,
                    bind_work<&Link::transmit, &Link::has_due_work, &Link::check_state>(*this)),
      admission_(admission),
      sender_(slice, counters, end, std::move(outputs), transmission_),
      receiver_(slice, counters, sender_.get_end(), input_cursor, transmission_) {
  set_transmission_held(true);
  follow_fence();
}

bool Link::may_peer_be_vswitch() const {
  return slice_.forwarding.is_vswitch(get_end().peer_id) ||
         slice_.forwarding.get_location(get_end().peer_id).view.epoch == 0;
}

void Link::set_limits(const proto::SliceLimits& limits) {
  sender_.set_retention_limit(get_retention_limit(limits));
  sender_.set_contracted_backlog(get_contracted_backlog(limits));
  receiver_.set_retention_limit(get_retention_limit(limits));
}

void Link::set_commitment(const proto::Commitment& commitment) {
  sender_.set_committed_rate(compute_reserved_link_bits_per_s(commitment.bits_per_s()) / 8);
}

void Link::set_end(const LinkEnd& end) { sender_.set_end(end); }

void Link::follow_fence() { admission_.follow_fence(slice_.forwarding, get_end().peer_id); }

void Link::handle_message(const LinkMessage& message, Time now) {
  const LinkHeader& header = message.header;
  if (header.from_view.epoch < admission_.fence.epoch) {
    return;
  }
  if (std::holds_alternative<WatermarkQuery>(message.content) ||
      std::holds_alternative<WatermarkReport>(message.content)) [[unlikely]] {
    handle_watermark_message(message, now);
    return;
  }
  if (header.from_view > sender_.peer_.view) {
    slice_.forwarding.update_location(get_end().peer_id,
                                      {header.from_view, header.from_generation, header.origin});
  }
  if (!get_end().accepts(header)) {
    return;
  }
  admission_.accepted_view = std::max(admission_.accepted_view, header.from_view);
  peer_kind_ = header.origin_machine_id != 0 ? PeerKind::kGateway : PeerKind::kVSwitch;
  if (const auto* segment = std::get_if<Segment>(&message.content)) {
    receiver_.handle_segment(header, *segment, now);
  } else if (const auto* ack = std::get_if<Ack>(&message.content)) {
    const bool may_be_discarded =
        get_end().is_replicated && !is_peer_gateway() && header.from_view > committed_view_;
    if (may_be_discarded) {
      deferred_freed_ = std::max(deferred_freed_, message.freed);
    }
    sender_.handle_ack({header, may_be_discarded ? 0 : message.freed}, *ack, now);
  } else {
    receiver_.handle_skip(header, std::get<Skip>(message.content));
  }
}

void Link::handle_watermark_message(const LinkMessage& message, Time now) {
  const LinkHeader& header = message.header;
  if (const auto* query = std::get_if<WatermarkQuery>(&message.content)) {
    if (get_end().accepts(header)) {
      pending_query_ = std::make_unique<PendingQuery>(
          PendingQuery{*query, header.origin, header.from_view, now, pending_query_ != nullptr});
    }
    return;
  }
  if (get_end().accepts(header) && header.to_view == get_end().view &&
      header.from_view >= slice_.forwarding.get_location(get_end().peer_id).view) {
    // The former report may have come into effect.
    receiver_.advance_watermark();
    receiver_.get_times().handle_report(std::get<WatermarkReport>(message.content),
                                        message.partial_watermarks, now);
  }
}

void Link::query_watermark(uint64_t cycle_hop_count, Time now) {
  query_passage_count_ = std::min(query_passage_count_, cycle_hop_count);
  if (std::max(query_time_, receiver_.advance_watermark()) > now - kWatermarkQueryInterval) {
    return;
  }
  query_time_ = now;
  if (const Location peer = slice_.forwarding.get_location(get_end().peer_id);
      peer.view.epoch != 0) {
    const EncodedLinkHeader header(get_end().build_header(peer.view, slice_.local));
    slice_.get_writer(peer.address)
        .send_message(MessageType::kWatermarkQuery, header.get_bytes(),
                      view_object(WatermarkQuery{now.count(),
                                                 std::exchange(query_passage_count_, UINT64_MAX)}));
  }
}

std::optional<uint64_t> Link::answer_watermark_query(const Watermarks& watermarks) {
  if (pending_query_ == nullptr) {
    return std::nullopt;
  }
  PendingQuery& pending = *pending_query_;
  const auto cycle_hop_count = std::exchange(pending.is_new, false)
                                   ? std::optional(pending.query.cycle_hop_count)
                                   : std::nullopt;
  const auto get_age = [&](Time watermark) {
    return std::max(pending.receipt_time - watermark, 0ns);
  };
  const auto is_recent = [&](Time watermark) {
    return get_age(watermark) <= kWatermarkQueryInterval;
  };
  const bool is_final = is_recent(watermarks.complete) || pending.is_repeated;
  // The complete watermark may depend on the peer's receipt of the partial ones.
  const ptrdiff_t recent_count = std::ranges::count_if(watermarks.partial, is_recent);
  if (is_final || recent_count > std::exchange(pending.recent_count, recent_count)) {
    const Time sent_at =
        std::clamp(Time(pending.query.sent_at_ns), -kMaxStreamClock, kMaxStreamClock);
    ByteVector report;
    append_object(report, WatermarkReport{sender_.get_cursor(),
                                          (sent_at - get_age(watermarks.complete)).count()});
    for (const Time watermark : watermarks.partial) {
      append_object(report, int64_t{(sent_at - get_age(watermark)).count()});
    }
    const EncodedLinkHeader header(get_end().build_header(pending.view, slice_.local));
    slice_.get_writer(pending.origin)
        .send_message(MessageType::kWatermarkReport, header.get_bytes(), report);
  }
  if (is_final) {
    pending_query_.reset();
  }
  return cycle_hop_count;
}

void Link::stage_cursors(uint64_t log_position) {
  sender_.stage_cursor(log_position);
  receiver_.stage_cursor(log_position);
}

void Link::commit(uint64_t log_position, uint64_t input_position) {
  sender_.commit(log_position);
  receiver_.commit(input_position);
  if (log_position >= staged_view_position_) [[unlikely]] {
    staged_view_position_ = UINT64_MAX;
    committed_view_ = staged_view_;
    if (committed_view_ >= admission_.accepted_view) {
      sender_.free_packets(std::exchange(deferred_freed_, 0));
    }
  }
}

void Link::stage_accepted_view(const View& view, uint64_t log_position) {
  if (view > staged_view_) {
    staged_view_ = view;
    staged_view_position_ = log_position;
  }
}

Time Link::get_coalescing_end() const {
  const uint64_t new_byte_count = sender_.released_ - coalesced_offset_;
  const uint64_t retained_size =
      sender_.released_ - std::min(sender_.released_, sender_.get_peer_committed());
  if (new_byte_count == 0 ||
      new_byte_count >= std::min(retained_size / kSendsPerRoundTrip, kMaxCoalescedBytes)) {
    return Time::min();
  }
  // Lazy acknowledgements make the retained bytes overstate the round trip, which includes the
  // peer's commit and so is about twice that of the path.
  const Duration rtt = sender_.get_rtt();
  const Duration interval = rtt > 0ns ? 2 * rtt / int{kSendsPerRoundTrip} : kMaxCoalescingDelay;
  return coalesced_time_ + std::min(interval, kMaxCoalescingDelay);
}

Time Link::transmit(Time now) {
  if (!get_end().is_replicated && coalesced_offset_ != sender_.released_) {
    if (const Time send_time =
            now < coalesced_time_ + kMaxCoalescingDelay ? get_coalescing_end() : now;
        now < send_time) {
      return send_time;
    }
    coalesced_offset_ = sender_.released_;
    coalesced_time_ = now;
  }
  const uint32_t serial = sender_.stream_.get_serial();
  const Time deadline = sender_.transmit(now);
  if (sender_.is_stalled_ != sender_.was_stalled_ && stall_listener_) [[unlikely]] {
    sender_.was_stalled_ = sender_.is_stalled_;
    stall_listener_();
  }
  if (watcher_id_ != kNoTask && (!is_capacity_awaited_ || sender_.has_capacity())) [[unlikely]] {
    slice_.local.scheduler.wake_task(std::exchange(watcher_id_, kNoTask));
  }
  return is_acknowledging_
             ? std::min(deadline, receiver_.send_acks(now, sender_.stream_.get_serial() != serial))
             : deadline;
}

bool Link::has_due_work(Time now) const {
  const bool is_coalescing = !get_end().is_replicated && coalesced_offset_ != sender_.released_ &&
                             now < coalesced_time_ + kMaxCoalescingDelay;
  return !is_coalescing &&
         (sender_.has_due_work(now) || (is_acknowledging_ && receiver_.has_due_ack(now)));
}

absl::Status Link::check_state(Time /*now*/) const {
  return sender_.is_stored_header_current()
             ? absl::OkStatus()
             : absl::InternalError("the stored header of a link differs from its ends");
}

}  // namespace zinnia
