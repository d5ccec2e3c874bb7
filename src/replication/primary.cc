#include "replication/primary.h"

namespace zinnia {
namespace {

// One turn's share of the packet thread, for each port.
constexpr size_t kPacketsPerTurn = 4 * kMaxBatchSize;
constexpr size_t kBytesPerTurn = 256 * 1024;

// Input waits once a commit is this much later than two round trips. Processed packets are lost if
// this primary is deposed, whereas waiting ones are retransmitted to its successor.
constexpr Duration kCommitDelayMargin = 500us;

// True if `frame` is the body of a whole record at `offset` in `records`.
bool is_record_at(Bytes records, uintptr_t offset, Bytes frame) {
  return offset < records.size() && kRecordHeaderSize + frame.size() <= records.size() - offset &&
         frame.data() == &records[offset] + kRecordHeaderSize &&
         load_be32(&records[offset]) == frame.size();
}

}  // namespace

Primary::Primary(const VSwitchContext& context, ReplicaState& state, ByteQueue& log)
    : context_(context),
      state_(state),
      log_(log),
      epoch_(state.get_epoch()),
      generation_(state.get_generation()),
      release_task_(context.slice.local.scheduler, Priority::kRelease, [this](Time now) {
        transmit(now);
        return kNever;
      }) {
  for (const ReplicaState::Link& link : state.get_links()) {
    ports_.push_back(create_port(state.get_config().ports(static_cast<int>(ports_.size())), link));
  }
}

std::unique_ptr<LinkPort> Primary::create_port(const proto::Port& port,
                                               const ReplicaState::Link& link) {
  const LinkEnd end{port.link_id(), port.peer_id(), link.peer_generation, generation_, epoch_};
  // The predecessor may not have delivered these.
  ByteVector copies = state_.get_output_copies().take_records(port.link_id());
  if (link.peer_generation == 0) {
    // The log does not say which generation of the peer got them, so they could be duplicates.
    copies.clear();
  }
  auto created = std::make_unique<LinkPort>(
      context_.slice, context_.counters, end,
      LinkCursors{link.cursors.input, link.cursors.output - copies.size()});
  created->get_sender().restore_records(copies);
  return created;
}

void Primary::update_ports() {
  epoch_ = state_.get_epoch();
  first_epoch_ = std::min(first_epoch_, epoch_);
  if (started_epochs_.empty() || started_epochs_.back() != epoch_) {
    started_epochs_.push_back(epoch_);
    if (started_epochs_.size() > kEpochHistorySize) {
      started_epochs_.erase(started_epochs_.begin());
    }
  }
  generation_ = state_.get_generation();
  std::vector<std::unique_ptr<LinkPort>> former_ports = std::exchange(ports_, {});
  for (const proto::Port& port : state_.get_config().ports()) {
    const auto former = std::ranges::find_if(former_ports, [&](const auto& candidate) {
      return candidate != nullptr && candidate->get_end().link_id == port.link_id();
    });
    LinkPort& current = *ports_.emplace_back(former == former_ports.end() ? create_port(port, {})
                                                                          : std::move(*former));
    current.set_limits(state_.get_config().limits());
    current.set_epoch(epoch_, generation_);
    current.follow_peer_generation();
  }
  for (const auto& removed : former_ports) {
    if (removed != nullptr) {
      removed->get_sender().count_reset_drops();
    }
  }
}

void Primary::set_skip_wait(Duration wait) {
  for (const auto& port : ports_) {
    port->get_sender().set_skip_wait(wait);
  }
}

const std::vector<ReplicaState::Link>& Primary::collect_links() {
  links_.clear();
  for (const auto& port : ports_) {
    links_.push_back({port->get_end().peer_generation, port->get_cursors()});
  }
  return links_;
}

void Primary::append_checkpoint(Time now) {
  input_deadline_ = Time::min();
  state_.append_checkpoint(log_, collect_links(), now);
  stage_record(now);
}

void Primary::append_batch(Time now) {
  outputs_.clear();
  for (const auto& port : ports_) {
    outputs_.push_back(&port->get_sender().get_queue());
  }
  state_.append_batch(log_, collect_links(), outputs_, now);
  stage_record(now);
}

void Primary::stage_record(Time now) {
  uncommitted_.push_back({log_.get_end(), now});
  for (const auto& port : ports_) {
    port->stage_cursors(log_.get_end());
  }
}

void Primary::handle_message(const LinkMessage& message, Time now) {
  if (message.type != MessageType::kLinkAck) {
    input_deadline_ = Time::min();
  }
  for (const auto& port : ports_) {
    if (port->get_end().link_id == message.header.link_id) {
      port->handle_message(message, now);
    }
  }
}

void Primary::follow_peer_generations(Time now) {
  bool has_changed = false;
  for (const auto& port : ports_) {
    has_changed |= port->follow_peer_generation();
  }
  if (has_changed) {
    append_checkpoint(now);
  }
}

Time Primary::process_input(Duration commit_rtt, Time now) {
  if (!uncommitted_.empty() &&
      now - uncommitted_.front().appended_at > 2 * commit_rtt + kCommitDelayMargin) {
    return kNever;
  }
  const Time clock = state_.get_clock(now);
  Pipeline& pipeline = state_.get_pipeline();
  bool has_more_input = false;
  for (uint32_t port_index = 0; port_index < ports_.size(); ++port_index) {
    has_more_input |= process_port(port_index, clock);
  }
  if (pipeline.get_next_timer(clock) <= clock) {
    queue_outputs(pipeline.run_timers(clock), {});
  }
  if (state_.get_store().has_changes() ||
      !std::ranges::equal(collect_links(), state_.get_links(), {}, &ReplicaState::Link::cursors,
                          &ReplicaState::Link::cursors)) {
    append_batch(now);
  }
  const Time next_timer = has_more_input ? clock : pipeline.get_next_timer(clock);
  input_deadline_ = next_timer == kNever ? kNever : now + (next_timer - clock);
  return input_deadline_;
}

bool Primary::process_port(uint32_t port_index, Time clock) {
  LinkReceiver& receiver = ports_[port_index]->get_receiver();
  RecordBatch& batch = context_.slice.local.batch;
  size_t packet_count = 0;
  size_t byte_count = 0;
  while (packet_count < kPacketsPerTurn && byte_count < kBytesPerTurn &&
         receiver.peek_packets(kMaxBatchSize, batch)) {
    queue_outputs(state_.get_pipeline().process_frames(port_index, batch.bodies, clock),
                  batch.bytes);
    packet_count += batch.bodies.size();
    byte_count += batch.bytes.size();
    receiver.consume_batch(batch);
  }
  context_.counters.packets_in += packet_count;
  context_.counters.bytes_in += byte_count - packet_count * kRecordHeaderSize;
  return packet_count >= kPacketsPerTurn || byte_count >= kBytesPerTurn;
}

// Most outputs are records of `input` that were edited in place, and a run of them takes one copy.
void Primary::queue_outputs(std::span<const Pipeline::Output> outputs, Bytes input) {
  size_t byte_count = 0;
  for (size_t index = 0; index < outputs.size();) {
    const auto& [first_frame, port] = outputs[index];
    const uintptr_t begin = reinterpret_cast<uintptr_t>(first_frame.data()) -
                            reinterpret_cast<uintptr_t>(input.data()) - kRecordHeaderSize;
    const size_t first_index = index;
    uintptr_t end = begin;
    for (; index < outputs.size() && outputs[index].port == port &&
           is_record_at(input, end, outputs[index].frame);
         ++index) {
      end += kRecordHeaderSize + outputs[index].frame.size();
      byte_count += outputs[index].frame.size();
    }
    if (end != begin) {
      ports_[port]->get_sender().queue_records(input.subspan(begin, end - begin),
                                               index - first_index);
    } else {
      ports_[port]->get_sender().queue_packet(first_frame);
      byte_count += first_frame.size();
      ++index;
    }
  }
  context_.counters.packets_out += outputs.size();
  context_.counters.bytes_out += byte_count;
}

void Primary::commit(uint64_t log_position) {
  if (uncommitted_.empty() || uncommitted_.front().end > log_position) {
    return;
  }
  while (!uncommitted_.empty() && uncommitted_.front().end <= log_position) {
    uncommitted_.pop_front();
  }
  for (const auto& port : ports_) {
    port->commit(log_position);
  }
  release_task_.wake();
}

Time Primary::transmit(Time now) {
  Time deadline = kNever;
  for (const auto& port : ports_) {
    deadline = std::min(deadline, port->transmit(now));
  }
  return deadline;
}

std::unique_ptr<RetiredPrimary> Primary::convert_to_retired() {
  std::vector<std::unique_ptr<LinkSender>> senders;
  for (const auto& port : ports_) {
    port->get_receiver().hand_off(context_.id);
    senders.push_back(port->take_sender());
  }
  return std::make_unique<RetiredPrimary>(context_, started_epochs_, generation_,
                                          std::move(senders));
}

void Primary::list_hot_memory(WorkingSet& set) const {
  set.add_storage(ports_);
  set.add_storage(links_);
  set.add_storage(outputs_);
  set.add_storage(uncommitted_);
  for (const auto& port : ports_) {
    set.add_owned(port);
  }
  state_.get_pipeline().list_hot_memory(set);
}

}  // namespace zinnia
