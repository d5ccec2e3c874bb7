#include "replication/retired_primary.h"

namespace zinnia {

RetiredPrimary::RetiredPrimary(const VSwitchContext& context, std::vector<Epoch> started_epochs,
                               uint32_t generation,
                               std::vector<std::unique_ptr<LinkSender>> senders)
    : context_(context),
      epoch_(started_epochs.back()),
      candidate_epochs_(std::move(started_epochs)),
      generation_(generation),
      senders_(std::move(senders)) {
  for (const auto& sender : senders_) {
    sender->set_successor(context.id);
  }
}

void RetiredPrimary::commit(uint64_t log_position) {
  for (const auto& sender : senders_) {
    sender->commit(log_position);
  }
}

void RetiredPrimary::handle_commit_reply(const CommitNotice& reply) {
  if (has_successor_ || reply.epoch != epoch_ || reply.queried_epoch != candidate_epochs_.back()) {
    return;
  }
  if (reply.position == 0 && candidate_epochs_.size() > 1) {
    candidate_epochs_.pop_back();
    next_query_time_ = Time{};
    return;
  }
  has_successor_ = true;
  commit(reply.position);
  for (const auto& sender : senders_) {
    sender->discard_uncommitted();
  }
}

void RetiredPrimary::handle_ack(const LinkMessage& message, Time now) {
  const LinkHeader& header = message.header;
  for (const auto& sender : senders_) {
    if (sender->get_end().accepts(header)) {
      context_.slice.forwarding.update_location(
          sender->get_end().peer_id, {header.from_epoch, header.from_generation, header.origin});
      sender->handle_ack(header, std::get<Ack>(message.content), now);
    }
  }
}

void RetiredPrimary::apply_config(const proto::VSwitchConfig& config) {
  std::erase_if(senders_, [&](const auto& sender) {
    return std::ranges::count(config.ports(), sender->get_end().link_id, &proto::Port::link_id) ==
           0;
  });
}

Time RetiredPrimary::transmit(Time now) {
  const ForwardingTable& forwarding = context_.slice.forwarding;
  std::erase_if(senders_, [&](const auto& sender) {
    const LinkEnd& end = sender->get_end();
    const bool is_reset = forwarding.get_location(end.peer_id).generation > end.peer_generation ||
                          forwarding.get_location(context_.id).generation > generation_;
    if (is_reset) {
      sender->count_reset_drops();
    }
    return is_reset || sender->is_drained();
  });
  Time deadline = query_commit(now);
  for (const auto& sender : senders_) {
    deadline = std::min(deadline, sender->transmit(now));
  }
  return deadline;
}

Time RetiredPrimary::query_commit(Time now) {
  if (has_successor_) {
    return kNever;
  }
  if (next_query_time_ == kNever) {
    // The successor cannot have committed yet.
    next_query_time_ = now + query_interval_;
  } else if (now >= next_query_time_) {
    context_.slice.get_writer(context_.slice.forwarding.get_location(context_.id).address)
        .send_message(MessageType::kCommitQuery,
                      view_object(CommitNotice{context_.id, epoch_, generation_,
                                               candidate_epochs_.back(), 0}));
    query_interval_ = std::min(query_interval_ * 3 / 2, context_.slice.local.failure_timeout / 4);
    next_query_time_ = now + query_interval_;
  }
  return next_query_time_;
}

}  // namespace zinnia
