#include "replication/output_recovery.h"

#include "replication/logged_edits.h"

namespace zinnia {
namespace {

// No slice has more vswitches, so a longer chain of waits is a cycle.
constexpr uint64_t kMaxWaitHopCount = 64;

// A receiver with an uncommitted backlog waits only for the outputs behind it. Literals start at
// the backlog, so their protection waits for its rebuild. The shorter of the two ranges goes first.
uint64_t select_rebuild_start(const LinkSender& sender) {
  const uint64_t received = sender.get_peer_received();
  const uint64_t committed = sender.get_peer_committed();
  return 2 * received >= committed + sender.get_cursor() ? received : committed;
}

}  // namespace

OutputRecovery::OutputRecovery(const VSwitchContext& context, ReplicaLog& log, const LinkSet& links,
                               std::vector<Address> holders, Time start_time, Time rebuild_time)
    : context_(context),
      log_(log),
      links_(links),
      holders_(std::move(holders)),
      prefix_(log.get_history().get_inherited_prefix()),
      start_time_(start_time),
      rebuild_time_(rebuild_time),
      last_run_time_(start_time) {}

void OutputRecovery::retain_holders(std::span<const Address> holders) {
  const auto is_removed = [&](Address holder) { return std::ranges::count(holders, holder) == 0; };
  std::erase_if(holders_, is_removed);
  for (auto& [serial, output] : outputs_) {
    std::erase_if(output.clients, [&](const auto& entry) { return is_removed(entry.first); });
  }
}

std::vector<OutputEdit> OutputRecovery::list_edits() const {
  std::vector<OutputEdit> edits;
  for (const auto& [serial, input] : inputs_) {
    std::ranges::copy_if(input.edits, std::back_inserter(edits),
                         [&](const OutputEdit& edit) { return fills_hole(edit, 0); });
  }
  return edits;
}

uint64_t OutputRecovery::get_needed_input(uint32_t link_serial) const {
  const auto entry = inputs_.find(link_serial);
  return entry != inputs_.end() && !entry->second.edits.empty() && entry->second.may_arrive()
             ? entry->second.edits.front().header.input_offset
             : UINT64_MAX;
}

bool OutputRecovery::has_open_holes(size_t index) const {
  const LinkSender& sender = links_[index]->get_sender();
  return !sender.get_queue().get_holes().empty() &&
         sender.get_hole_state() != HoleState::kAbandoned;
}

bool OutputRecovery::is_finished() const {
  for (size_t index = 0; index < links_.size(); ++index) {
    if (has_open_holes(index)) {
      return false;
    }
  }
  return true;
}

uint64_t OutputRecovery::handle_neighbor_request(const RangeHeader& request) {
  for (size_t index = 0; index < links_.size(); ++index) {
    const ReplicaState::Link& link = log_.get_state().get_links()[index];
    if (link.end.get_output_id() == request.stream && has_open_holes(index) &&
        link.outputs->overlaps_hole(request.range)) {
      outputs_[link.serial].requested_offset = request.urgent_offset;
      // The routers of a ring must not wait for each other without end.
      const uint64_t hop_count = find_input_hop_count(link.serial).value_or(0);
      return hop_count < kMaxWaitHopCount ? hop_count + 1 : 0;
    }
  }
  return 0;
}

bool OutputRecovery::fills_hole(const OutputEdit& edit, uint32_t link_serial) const {
  return std::ranges::any_of(edit.runs, [&](const EditRun& run) {
    const ReplicaState::Link* link = log_.get_state().find_link(run.link_serial);
    return link != nullptr && (link_serial == 0 || link_serial == link->serial) &&
           link->outputs->overlaps_hole({run.output_offset, run.output_offset + run.size});
  });
}

uint64_t OutputRecovery::get_urgent_offset(size_t index, uint64_t peer_offset) const {
  const auto output = outputs_.find(log_.get_state().get_links()[index].serial);
  return output == outputs_.end() || output->second.requested_offset == 0
             ? peer_offset
             : std::min(peer_offset, output->second.requested_offset);
}

bool OutputRecovery::is_urgent(const OutputEdit& edit) const {
  return std::ranges::any_of(edit.runs, [&](const EditRun& run) {
    const ReplicaState::Link* link = log_.get_state().find_link(run.link_serial);
    if (link == nullptr) {
      return false;
    }
    const size_t index = link - log_.get_state().get_links().data();
    return run.output_offset + run.size >
           get_urgent_offset(index, select_rebuild_start(links_[index]->get_sender()));
  });
}

void OutputRecovery::collect_edits() {
  for (uint64_t position = log_.get_edit_floor(); position < prefix_.position;) {
    for (OutputEdit& edit :
         read_logged_edits(log_, position, prefix_.position, context_.slice.local.record)) {
      if (fills_hole(edit, 0)) {
        inputs_[uint32_t{edit.header.link_serial}].edits.push_back(std::move(edit));
      }
    }
  }
  for (auto& [serial, input] : inputs_) {
    // See DeferredEdits, which logs edits again.
    const auto get_offset = [](const OutputEdit& edit) { return edit.header.input_offset; };
    input.edits.sort([&](const OutputEdit& left, const OutputEdit& right) {
      return get_offset(left) < get_offset(right);
    });
    input.edits.erase(std::ranges::unique(input.edits, {}, get_offset).begin(), input.edits.end());
    const EditHeader last = input.edits.back().header;
    input.queue = std::make_shared<SparseQueue>(context_.slice.local.allocator,
                                                uint64_t{input.edits.front().header.input_offset});
    input.queue->extend(last.input_offset + last.input_size);
    input.client =
        std::make_unique<RangeClient>(context_.transfers, input.queue, LogPrefix{}, context_.task);
  }
}

void OutputRecovery::rebuild_batch(const OutputEdit& edit, const SparseQueue& input) {
  ByteVector& batch = context_.slice.local.record;
  batch.resize(edit.header.input_size);
  input.get_bytes().read(edit.header.input_offset, batch);
  apply_edit(edit, batch);
  append_bytes(batch, edit.control_records);
  for (const EditRun& run : list_consecutive_runs(edit, batch)) {
    const ReplicaState::Link* link = log_.get_state().find_link(run.link_serial);
    if (link != nullptr && run.output_offset + run.size <= link->outputs->get_end()) {
      link->outputs->fill(run.output_offset, Bytes(batch).subspan(run.input_index, run.size));
      stall_ = outputs_[link->serial].stall = {};
    }
  }
}

// A backup may have missed the sender's move or failover, and an idle sender would not reveal it.
Time OutputRecovery::query_sender_location(Input& input, LinkId link_id, Address sender, Time now) {
  const Duration rtt = context_.slice.estimate_rtt(sender);
  if (input.query_timer.is_due(now, rtt)) {
    for (const auto& link_port : links_) {
      if (link_port->get_end().link_id == link_id && input.query_timer.get_attempt_count() > 1) {
        link_port->get_sender().send_location_query();
      }
    }
    input.query_timer.record_attempt(now);
  }
  return input.query_timer.get_deadline(rtt);
}

Time OutputRecovery::rebuild_outputs(Time now) {
  std::erase_if(inputs_, [&](const auto& entry) {
    return entry.second.edits.empty() || log_.get_state().find_link(entry.first) == nullptr;
  });
  Time deadline = kNever;
  for (auto& entry : inputs_) {
    Input& input = entry.second;
    const ReplicaState::Link& link = *log_.get_state().find_link(entry.first);
    const Location sender = context_.slice.forwarding.get_location(link.end.peer_id);
    if (sender.address == Address{}) {
      continue;
    }
    const auto urgent =
        std::ranges::find_if(input.edits, [&](const OutputEdit& edit) { return is_urgent(edit); });
    input.client->set_urgent_offset(
        urgent == input.edits.end() ? 0 : uint64_t{urgent->header.input_offset});
    input.is_location_stale = sender.view < link.admission.accepted_view;
    deadline = std::min({deadline, input.client->run(link.end.get_input_id(), sender.address, now),
                         query_sender_location(input, link.end.link_id, sender.address, now)});
    // A sender that has returned may deliver its backlog before the missing input.
    if (std::exchange(input.cursor, link.cursors.input) != link.cursors.input &&
        input.may_arrive() && input.client->get_wait_hop_count() == 0) {
      for (auto& [serial, output] : outputs_) {
        if (std::ranges::any_of(input.edits, [&, output_serial = serial](const OutputEdit& edit) {
              return fills_hole(edit, output_serial);
            })) {
          output.stall = {};
        }
      }
    }
    if (!input.client->take_progress()) {
      continue;
    }
    input.query_timer = {};
    has_late_outputs_ |= std::ranges::any_of(links_, [](const auto& link_port) {
      return link_port->get_sender().get_hole_state() == HoleState::kUnrebuildable;
    });
    input.edits.remove_if([&](const OutputEdit& edit) {
      const uint64_t offset = edit.header.input_offset;
      const bool has_input = offset >= input.queue->get_begin() &&
                             offset + edit.header.input_size <= input.queue->get_end() &&
                             !input.queue->overlaps_hole({offset, offset + edit.header.input_size});
      if (has_input) {
        rebuild_batch(edit, *input.queue);
      }
      return has_input;
    });
  }
  return deadline;
}

std::optional<uint64_t> OutputRecovery::find_input_hop_count(uint32_t link_serial) const {
  if (rebuild_time_ != kNever) {
    return 0;
  }
  std::optional<uint64_t> hop_count;
  for (const auto& [serial, input] : inputs_) {
    if (input.may_arrive() && std::ranges::any_of(input.edits, [&](const OutputEdit& edit) {
          return fills_hole(edit, link_serial);
        })) {
      hop_count = std::min(hop_count.value_or(UINT64_MAX), input.client->get_wait_hop_count());
    }
  }
  return hop_count;
}

Time OutputRecovery::fetch_outputs(size_t index, Duration elapsed, Time now) {
  const ReplicaState::Link& link = log_.get_state().get_links()[index];
  Output& output = outputs_[link.serial];
  Time deadline = now + kMaxRetryInterval;
  bool has_progress = false;
  for (const Address holder : holders_) {
    RangeClient& client =
        output.clients.try_emplace(holder, context_.transfers, link.outputs, prefix_, context_.task)
            .first->second;
    // A request must start at a record boundary, which the received offset is not.
    client.set_urgent_offset(
        get_urgent_offset(index, links_[index]->get_sender().get_peer_committed()));
    deadline = std::min(deadline, client.run(link.end.get_output_id(), holder, now));
    if (client.take_progress()) {
      has_progress = true;
      stall_ = output.stall = {};
      rebuild_time_ = std::max(rebuild_time_, now + compute_holder_timeout(context_.slice, holder));
    }
  }
  LinkSender& sender = links_[index]->get_sender();
  has_late_outputs_ |= has_progress && sender.get_hole_state() == HoleState::kUnrebuildable;
  // The waits of the vswitches in a chain overlap.
  output.wait = has_progress ? Duration{} : output.wait + elapsed;
  output.stall += elapsed;
  if (!has_progress && !find_input_hop_count(link.serial).has_value()) {
    sender.set_hole_state(output.wait < kGapTimeout ? HoleState::kUnrebuildable
                                                    : HoleState::kAbandoned);
  }
  return deadline;
}

Time OutputRecovery::run(Time now) {
  if (now < start_time_) {
    return start_time_;
  }
  if (now >= rebuild_time_) {
    rebuild_time_ = kNever;
    collect_edits();
  }
  Time deadline = std::min(rebuild_time_, rebuild_outputs(now));
  // A pause of this process does not count as waiting.
  const Duration elapsed = std::min(now - std::exchange(last_run_time_, now), kMaxRetryInterval);
  stall_ += elapsed;
  for (size_t index = 0; index < links_.size(); ++index) {
    if (has_open_holes(index)) {
      deadline = std::min(deadline, fetch_outputs(index, elapsed, now));
    }
  }
  return deadline;
}

}  // namespace zinnia
