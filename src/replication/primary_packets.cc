// The part of Primary that each packet passes: messages, turns and commits.
#include <absl/strings/str_cat.h>

#include "replication/primary.h"
#include "replication/transfer_agent.h"

namespace zinnia {
namespace {

constexpr size_t kTypicalRecordSize = 192;

}  // namespace

void Primary::handle_message(const LinkMessage& message, Time now) {
  prefetch_members(turn_deadline_, links_);
  const uint32_t index = links_.find_receiving_link(message.header);
  if (index == LinkSet::kNoLink) {
    return;
  }
  Link& link = *links_[index];
  if (message.header.from_view != link.get_admission().accepted_view) [[unlikely]] {
    has_peer_change_ |= message.header.from_view > link.get_admission().accepted_view;
  }
  if (std::holds_alternative<Ack>(message.content)) {
    handle_ack(index, message, now);
  } else {
    link.handle_message(message, now);
    links_.get_readable_links().insert(index);
    request_turn();
    if (std::holds_alternative<WatermarkQuery>(message.content) ||
        std::holds_alternative<WatermarkReport>(message.content)) {
      processor_.get_arrivals().get_watermarks().request_update();
    }
  }
  if (message.header.origin_machine_id == context_.slice.local.machine_id &&
      link.get_receiver().unprotect_former_input()) {
    retention_.handle_input_loss(index, now);
  }
  // A neighbor whose packets are pinned keeps probing, so this needs no timer.
  if (retention_.has_old_pins(now)) [[unlikely]] {
    unsettle_excessive_pins(now);
  }
  if (!retention_.is_settled()) {
    request_turn();
  }
}

void Primary::handle_ack(uint32_t link_index, const LinkMessage& message, Time now) {
  Link& link = *links_[link_index];
  const SparseQueue& outputs = link.get_sender().get_queue();
  const uint64_t former_begin = outputs.get_begin();
  link.handle_message(message, now);
  if (outputs.get_begin() != former_begin) {
    links_.get_changed_links().insert(link_index);
    retention_.release_pins();
  }
  if (has_barriers_) [[unlikely]] {
    handle_transfer_ack();
  }
}

void Primary::handle_draining_ack(const LinkMessage& message, Time now) {
  if (const uint32_t index = links_.find_receiving_link(message.header);
      index != LinkSet::kNoLink) {
    links_[index]->handle_message(message, now);
    release_barriers();
  }
}

void Primary::run_turn(Time now) {
  // The ends of these queues keep moving, so no WorkingSet has them.
  log_.get_bytes().prefetch_tail(kTypicalRecordSize);
  for (size_t index = 0; links_.size() == 2 && index < 2; ++index) {
    if (const uint64_t size = links_[1 - index]->get_receiver().count_unread_bytes(); size != 0) {
      links_[index]->get_sender().get_queue().get_bytes().prefetch_tail(size);
    }
  }
  turn_deadline_ = processor_.process_turn(now);
  if (!retention_.is_settled()) [[unlikely]] {
    retention_.stage_literals();
  }
}

void Primary::commit_records(uint64_t log_position) {
  const uint64_t former_position = std::exchange(commit_position_, log_position);
  const bool defers_inputs = transfer_ != nullptr || input_position_ != former_position;
  log_.commit_records(log_position, [&](uint32_t index, const LinkCursors& cursors, uint64_t end) {
    Link& link = *links_[index];
    link.get_sender().release_output(cursors.output);
    link.get_sender().prefetch_unsent_bytes();
    if (defers_inputs) [[unlikely]] {
      deferred_inputs_.push_back({end, links_.get_serial(index), cursors.input});
    } else {
      link.get_receiver().commit_input(cursors.input);
    }
  });
  if (defers_inputs) [[unlikely]] {
    commit_deferred_inputs();
  } else {
    input_position_ = log_position;
  }
  if (!retention_.is_settled()) [[unlikely]] {
    retention_.commit_literals(log_position);
  }
  if (former_position < checkpoint_position_) [[unlikely]] {
    for (const auto& link : links_) {
      link->commit(log_position, input_position_);
    }
    retention_.release_pins();
  }
}

void Primary::list_commit_memory(WorkingSet& set) const {
  set.add_members(turn_deadline_, links_);
  set.add_members(context_.counters.packets_in, context_.counters.bytes_out);
}

void Primary::list_turn_memory(WorkingSet& set) const {
  retention_.list_hot_memory(set);
  processor_.list_hot_memory(set);
}

void Primary::watch_capacity(TaskId id) {
  for (const auto& link : links_) {
    if (!link->get_sender().has_capacity()) {
      link->watch_capacity(id);
    }
  }
}

absl::Status Primary::check_state() const {
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (links_[index]->get_receiver().has_input() && !links_.get_readable_links().contains(index)) {
      return absl::InternalError(absl::StrCat("link ", index, " has input, but is not readable"));
    }
  }
  return retention_.check_pins();
}

}  // namespace zinnia
