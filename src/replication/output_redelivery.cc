#include "replication/output_redelivery.h"

#include "replication/logged_edits.h"

namespace zinnia {
namespace {

// A run that awaits its redelivery has this output offset plus Group::input_cursor. No hole is
// there, so release 0.2.0 ignores it. An empty run ends the redelivery of its group.
constexpr uint64_t kRedeliveryOffset = 2 * kMaxStreamOffset;

// Removes the outputs below the record boundary `begin`.
void trim_edits(std::vector<OutputEdit>& edits, uint64_t begin) {
  for (OutputEdit& edit : edits) {
    std::erase_if(edit.runs,
                  [&](const EditRun& run) { return run.output_offset + run.size <= begin; });
    for (EditRun& run : edit.runs) {
      const auto excess =
          static_cast<uint32_t>(begin - std::min(begin, uint64_t{run.output_offset}));
      run.input_index += excess;
      run.size -= excess;
    }
  }
  std::erase_if(edits, [](const OutputEdit& edit) { return edit.runs.empty(); });
}

}  // namespace

Link* OutputRedelivery::find_port(uint32_t serial) const {
  const ReplicaState::Link* link = log_.get_state().find_link(serial);
  return link == nullptr ? nullptr : links_[link - log_.get_state().get_links().data()];
}

void OutputRedelivery::load_edits() {
  // By input and output serial, and by input offset.
  std::map<std::pair<uint32_t, uint32_t>, std::map<uint64_t, OutputEdit>> pending;
  for (uint64_t position = log_.get_edit_floor(); position < log_.get_position();) {
    for (OutputEdit& edit :
         read_logged_edits(log_, position, log_.get_position(), context_.slice.local.record)) {
      const ReplicaState::Link* input = log_.get_state().find_link(edit.header.link_serial);
      if (input == nullptr || edit.runs.empty() ||
          edit.runs[0].output_offset != kRedeliveryOffset + input->cursors.input) {
        continue;
      }
      const std::pair key(input->serial, uint32_t{edit.runs[0].link_serial});
      if (const uint64_t offset = edit.header.input_offset; edit.runs[0].size != 0) {
        pending[key][offset] = std::move(edit);
      } else {
        pending.erase(key);
      }
    }
  }
  for (auto& [serials, edits] : pending) {
    Group& group = groups_.emplace_back(Group{
        serials.first, serials.second, log_.get_state().find_link(serials.first)->cursors.input});
    for (auto& [offset, edit] : edits) {
      group.edits.push_back(std::move(edit));
    }
    start_fetch(group);
  }
}

void OutputRedelivery::add_edits(std::vector<OutputEdit> edits) {
  const ReplicaState::Link& input = *log_.get_state().find_link(edits[0].header.link_serial);
  const ReplicaState::Link& output = *log_.get_state().find_link(edits[0].runs[0].link_serial);
  const std::span<const ByteRange> holes = output.outputs->get_holes();
  groups_.push_back({input.serial, output.serial, input.cursors.input, std::move(edits),
                     std::vector(holes.begin(), holes.end())});
  hold_inputs();
}

void OutputRedelivery::hold_inputs() {
  uint64_t floor = UINT64_MAX;
  for (size_t index = 0; index < links_.size(); ++index) {
    uint64_t offset = UINT64_MAX;
    for (const Group& group : groups_) {
      if (group.input_serial == log_.get_state().get_links()[index].serial) {
        offset = std::min(offset, uint64_t{group.edits[0].header.input_offset});
        floor = group.logged_edits == nullptr
                    ? floor
                    : std::min(floor, group.logged_edits->get_first_position());
      }
    }
    links_[index]->get_receiver().hold_input(offset);
  }
  retention_.set_max_edit_floor(floor);
}

void OutputRedelivery::handle_report(const SkipReport& report) {
  for (Group& group : groups_) {
    const Link* link_port = find_port(group.output_serial);
    if (group.client != nullptr || link_port == nullptr ||
        link_port->get_end().get_output_id() != report.stream ||
        link_port->get_end().view != report.sender_view) {
      continue;
    }
    uint64_t hole_size = 0;
    for (const ByteRange& hole : group.holes) {
      hole_size += hole.end - std::clamp(report.begin, hole.begin, hole.end);
    }
    // The receiver skips only holes, so it has then delivered no part of one.
    if (hole_size == report.size) {
      trim_edits(group.edits, report.begin);
      if (!group.edits.empty()) {
        start_fetch(group);
      }
    }
  }
  groups_.remove_if([](const Group& group) { return group.edits.empty(); });
  hold_inputs();
}

void OutputRedelivery::start_fetch(Group& group) {
  for (OutputEdit& edit : group.edits) {
    for (EditRun& run : edit.runs) {
      run.output_offset = kRedeliveryOffset + group.input_cursor;
    }
  }
  group.logged_edits = std::make_unique<DeferredEdits>(log_, group.edits);
  const EditHeader last = group.edits.back().header;
  group.input = std::make_shared<SparseQueue>(context_.slice.local.allocator,
                                              uint64_t{group.edits[0].header.input_offset});
  group.input->extend(last.input_offset + last.input_size);
  group.client =
      std::make_unique<RangeClient>(context_.transfers, group.input, LogPrefix{}, context_.task);
}

Time OutputRedelivery::run_group(Group& group, Duration elapsed, Time now) {
  Link& input = *find_port(group.input_serial);
  if (group.has_input()) {
    return kNever;
  }
  group.input_wait += input.get_receiver().has_unread_packet() ? elapsed : Duration{};
  group.is_lost = group.input_wait >= kGapTimeout;
  if (group.query_timer.is_due(now)) {
    group.query_timer.record_attempt(now);
    group.client == nullptr ? find_port(group.output_serial)->request_skip_report()
                            : input.get_sender().send_location_query();
  }
  if (group.client == nullptr) {
    return group.query_timer.get_deadline();
  }
  if (log_.get_position() - group.logged_edits->get_last_position() > kMaxPinnedLog) {
    group.logged_edits->restart_logging();
  }
  const Location sender = context_.slice.forwarding.get_location(input.get_end().peer_id);
  const Time deadline = sender.view.epoch == 0 ? kNever
                                               : group.client->run(input.get_end().get_input_id(),
                                                                   sender.address, now);
  if (group.client->take_progress()) {
    group.input_wait = {};
    return now;
  }
  group.is_lost |=
      group.client->is_exhausted() && sender.view >= input.get_admission().accepted_view;
  return std::min(deadline, group.query_timer.get_deadline());
}

Time OutputRedelivery::run(Time now) {
  const size_t removed_count = groups_.remove_if([&](const Group& group) {
    return find_port(group.input_serial) == nullptr || find_port(group.output_serial) == nullptr ||
           group.is_lost;
  });
  // A pause of this process does not count as waiting.
  const Duration elapsed = std::min(now - std::exchange(last_run_time_, now), kMaxRetryInterval);
  Time deadline = removed_count != 0 ? now : kNever;
  for (Group& group : groups_) {
    deadline = std::min(deadline, run_group(group, elapsed, now));
  }
  hold_inputs();
  if (std::exchange(was_logged_, is_logged()) != is_logged()) {
    context_.control_task.wake();
  }
  return deadline;
}

void OutputRedelivery::append_outputs(const Group& group, Time now) {
  const ReplicaState::Link& link = *log_.get_state().find_link(group.output_serial);
  const auto index = static_cast<uint32_t>(&link - log_.get_state().get_links().data());
  LinkSender& sender = links_[index]->get_sender();
  const uint64_t begin = sender.get_cursor();
  ByteVector batch;
  for (const OutputEdit& edit : group.edits) {
    batch.resize(edit.header.input_size);
    group.input->get_bytes().read(edit.header.input_offset, batch);
    apply_edit(edit, batch);
    for (const EditRun& run : edit.runs) {
      // The packets take the arrival time of the last ones on their link.
      if (edit.is_control_run(run)) {
        continue;
      }
      for (ByteReader reader(Bytes(batch).subspan(run.input_index, run.size));
           !reader.is_empty();) {
        sender.queue_packet(reader.read_bytes(__builtin_bswap32(reader.read_object<uint32_t>())));
      }
    }
  }
  ByteVector end_marker;
  append_edit(end_marker,
              {.header = {.link_serial = group.input_serial, .run_count = 1},
               .runs = {{kRedeliveryOffset + group.input_cursor, group.output_serial}}});
  const LinkUpdate update{index, link.cursors.input, sender.get_cursor(),
                          link.outputs->get_begin()};
  const LiteralHeader literal{index, static_cast<uint32_t>(sender.get_cursor() - begin), begin};
  log_.append_batch({&update, 1}, {&literal, 1}, end_marker, retention_.get_edit_floor(), now);
}

bool OutputRedelivery::append_record(Time now) {
  for (auto group = groups_.begin(); group != groups_.end(); ++group) {
    if (group->client == nullptr || find_port(group->input_serial) == nullptr ||
        find_port(group->output_serial) == nullptr) {
      continue;
    }
    if (group->has_input()) {
      append_outputs(*group, now);
      groups_.erase(group);
      hold_inputs();
      context_.control_task.wake();
      return true;
    }
    ByteVector edits;
    group->logged_edits->select_edits(edits);
    if (!edits.empty()) {
      log_.append_batch({}, {}, edits, retention_.get_edit_floor(), now);
      return true;
    }
  }
  return false;
}

void OutputRedelivery::restart_logging() {
  for (Group& group : groups_) {
    if (group.logged_edits != nullptr) {
      group.logged_edits->restart_logging();
    }
  }
}

bool OutputRedelivery::is_logged() const {
  return std::ranges::all_of(groups_, [](const Group& group) {
    return group.logged_edits == nullptr || group.logged_edits->is_logged();
  });
}

}  // namespace zinnia
