// Replica: the messages of other replicas and of neighbors.
#include "failover/replica.h"

namespace zinnia {
namespace {

// The initial windows of two senders, and their headers.
constexpr size_t kMaxEarlyBytes = 5 << 20;

}  // namespace

bool Replica::handle_control_message(MessageType type, Bytes body, Address sender, Time now) {
  ByteReader reader(body);
  context_.task.wake();
  context_.control_task.wake();
  if (type == MessageType::kLogStart) {
    return handle_log_start(reader, sender, now);
  }
  if (type == MessageType::kVote) {
    return handle_vote(reader, sender, now);
  }
  const auto header = reader.read_object<ReplicaHeader>();
  if (type == MessageType::kCheckRequest) {
    responder_.handle_request(header, reader, sender, now);
  } else if (term_ != nullptr) {
    term_->handle_check_reply(header, reader);
  }
  return true;
}

bool Replica::admit_message(const ReplicaHeader& header, Address sender) {
  // A checkpoint stores 32 bits of the term.
  if (header.view.term > UINT32_MAX ||
      header.view.epoch < std::max<Epoch>(desired_.placement.fence_epoch(), 1)) {
    return false;
  }
  if (election_.is_past(header.view)) {
    election_.send_refusal(header, sender);
    return false;
  }
  return true;
}

bool Replica::is_following_later_view(const View& view, Time now) const {
  const std::optional<Address> primary = follower_.find_last_sender();
  return follower_.get_view() > view && primary.has_value() &&
         follower_.get_last_message_time() >=
             now - compute_successor_timeout(context_.slice, *primary) &&
         probe_switch(context_.slice, *primary);
}

bool Replica::handle_log_start(ByteReader reader, Address sender, Time now) {
  const auto [header, progress] = reader.read_object<LogDataHeader>();
  const auto start = reader.read_object<LogStart>();
  std::vector<ViewStart> history;
  while (!reader.is_empty()) {
    history.push_back(reader.read_object<ViewStart>());
  }
  if (reader.has_failed()) {
    return false;
  }
  if (header.view != follower_.get_view()) {
    follower_.apply_committed_records();
    follow_log(now);
  }
  if (header.view.term == 0 && log_.get_view() >= header.view) {
    follower_.send_rejection(header, FollowerStatus::State::kPastHandoff, sender);
    return true;
  }
  // Each change of view restarts the stream, so alternating senders would deliver nothing.
  if (!admit_message(header, sender) || is_following_later_view(header.view, now)) {
    return true;
  }
  enter_view(header.view, now);
  step_down();
  snapshots_.set_primary_term(0);
  handoff_shipper_.reset();
  if (header.view.term != 0) {
    election_.handle_primary(header);
    early_messages_.trim(early_messages_.get_end());
  }
  if (follower_.handle_start(header.view, start, history)) {
    follower_.handle_segment(header, progress, {}, sender, now);
    log_work_.enqueue_work();
  } else {
    follower_.send_rejection(header, FollowerStatus::State::kLagging, sender);
  }
  follow_log(now);
  return true;
}

bool Replica::handle_log_data(ByteReader reader, Address sender, Time now) {
  prefetch_members(follower_, snapshots_);
  log_.prefetch_cursors();
  const auto [header, progress] = reader.read_object<LogDataHeader>();
  const std::optional<Segment> segment = parse_segment(reader);
  if (!segment.has_value() || header.view.epoch == 0) {
    return false;
  }
  // The writer of a handoff needs its acknowledgement, although that record has ended its view.
  if (header.view == follower_.get_view() &&
      header.view.epoch >= desired_.placement.fence_epoch()) {
    follower_.handle_segment(header, progress, *segment, sender, now);
    log_work_.enqueue_work();
  } else if (header.view.term == 0 || admit_message(header, sender)) {
    follower_.send_rejection(header, FollowerStatus::State::kUnsynchronized, sender);
  }
  return true;
}

bool Replica::handle_log_ack(ByteReader reader, Time now) {
  const auto header = reader.read_object<LogAckHeader>();
  const std::optional<Ack> ack = parse_ack(reader);
  if (ack.has_value() && term_ != nullptr) {
    term_->handle_log_ack(header, *ack, now);
    follow_log(now);
  } else if (ack.has_value() && handoff_shipper_ != nullptr) {
    handoff_shipper_->handle_ack(header, *ack, now);
    context_.task.wake();
  }
  return ack.has_value();
}

bool Replica::handle_vote(ByteReader reader, Address sender, Time now) {
  const auto header = reader.read_object<ReplicaHeader>();
  const auto vote = reader.read_object<Vote>();
  if (reader.has_failed() || !is_complete()) {
    return !reader.has_failed();
  }
  // A vote must count every record that this replica has acknowledged.
  follower_.apply_committed_records();
  follow_log(now);
  if (!admit_message(header, sender)) {
    return true;
  }
  enter_view(header.view, now);
  if (term_ != nullptr && header.view == term_->get_view()) {
    term_->get_shipper().announce_view(header.from_replica);
  } else if (election_.handle_vote(header, vote, sender, now)) {
    become_primary(nullptr, now);
  }
  return true;
}

void Replica::handle_link_message(const LinkMessage& message, Time now) {
  if (term_ != nullptr) {
    term_->handle_link_message(message, now);
  } else if (std::holds_alternative<Ack>(message.content) && draining_primary_ != nullptr) {
    draining_primary_->handle_draining_ack(message, now);
  } else if (std::holds_alternative<Segment>(message.content) &&
             message.header.to_view.epoch > log_.get_view().epoch &&
             early_messages_.get_size() < kMaxEarlyBytes) {
    early_messages_.append_record(message.body);
  }
}

void Replica::handle_forwarding_change() {
  if (term_ != nullptr) {
    term_->get_primary().handle_forwarding_change();
  }
}

void Replica::check_primary(Time now) {
  follow_log(now);
  if (const proto::Member* primary = election_.find_primary()) {
    context_.slice.local.monitor.check_liveness(Address{primary->address()});
  }
}

}  // namespace zinnia
