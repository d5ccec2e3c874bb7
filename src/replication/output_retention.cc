#include "replication/output_retention.h"

#include <absl/strings/str_cat.h>

#include <ranges>

#include "replication/logged_edits.h"

namespace zinnia {
namespace {

// One record's share of a link's unsettled outputs. Less than this is not worth waiting for.
constexpr uint64_t kLiteralBytesPerTurn = uint64_t{32} << 10;

// A round of literals has this size, plus this fraction of the earlier rounds.
constexpr uint64_t kMinLiteralRound = 2 * kLiteralBytesPerTurn;
constexpr uint64_t kLiteralGrowthDivisor = 4;
// What a blocked port may pin beyond the input of its own packets.
constexpr uint64_t kMaxUnrelatedInput = uint64_t{1} << 20;
// A thin link is freed about once per kLazyAckDelay, so the records of that time share one pin.
constexpr uint64_t kMaxMergedPinBytes = uint64_t{32} << 10;
constexpr uint64_t kScanBytesPerTurn = uint64_t{256} << 10;

}  // namespace

void OutputRetention::reset_pins(Time now) {
  inputs_ = std::vector<Pins>(links_.size());
  outputs_ = std::vector<Output>(links_.size());
  deferred_.reset();
  scan_ = std::make_unique<EditScan>(EditScan{log_.get_edit_floor(), log_.get_position(),
                                              now + kFreeingTimeout,
                                              std::vector<std::vector<Pin>>(links_.size())});
  for (uint32_t index = 0; index < links_.size(); ++index) {
    inherit_outputs(index);
    const Pin pin{0, log_.get_edit_floor(), outputs_[index].unsettled_end, now, index, true};
    for (size_t input_index = 0; input_index < links_.size() && !is_secured(pin); ++input_index) {
      // No edit returns a packet by its input port. With such a pin, two adjacent new primaries
      // would each wait for the other to free their link.
      if (links_.get_port(input_index) != links_.get_port(index)) {
        inputs_[input_index].push_back(pin);
      }
    }
  }
  // A learner may still lack literals.
  if (!is_settled()) {
    require_literals(now);
  }
  unsettled_since_ = std::min(unsettled_since_, now);
  list_pinned_inputs();
  update_settlement();
}

void OutputRetention::list_pinned_inputs() {
  pinned_inputs_ = {};
  // release_pins() removes those without a pin, after it has lifted their former limits.
  for (uint32_t index = 0; index < inputs_.size(); ++index) {
    pinned_inputs_.insert(index);
  }
  release_pins();
}

void OutputRetention::inherit_outputs(uint32_t index) {
  SparseQueue& queue = *log_.get_state().get_links()[index].outputs;
  queue.raise_edit_end(queue.get_holes().empty() ? 0 : queue.get_holes().back().end);
  outputs_[index].unsettled_end = queue.get_edit_end();
}

void OutputRetention::update_links(std::span<const uint32_t> new_indexes, Time now) {
  // Returns the values of the removed links.
  const auto move_values = [&]<typename Value>(std::vector<Value>& values) {
    std::vector<Value> former_values = std::exchange(values, std::vector<Value>(links_.size()));
    std::vector<Value> removed_values;
    for (size_t index = 0; index < former_values.size(); ++index) {
      (new_indexes[index] == kRemoved ? removed_values.emplace_back()
                                      : values[new_indexes[index]]) =
          std::move(former_values[index]);
    }
    return removed_values;
  };
  const auto update_pins = [&](auto& pins) {
    for (Pin pin : std::exchange(pins, {})) {
      pin.output_index = new_indexes[pin.output_index];
      if (pin.output_index != kRemoved) {
        pins.push_back(pin);
      }
    }
  };
  move_values(outputs_);
  move_values(deferred_input_offsets_);
  if (scan_ != nullptr) {
    std::ranges::for_each(scan_->pins, update_pins);
    move_values(scan_->pins);
  }
  std::ranges::for_each(inputs_, update_pins);
  for (const Pins& pins : move_values(inputs_)) {
    unprotect_pins(pins, now);
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    // Only this replica has the outputs that a new link carries over.
    if (std::ranges::count(new_indexes, index) == 0 &&
        links_[index]->get_sender().get_cursor() != 0) {
      inherit_outputs(index);
      unsettled_since_ = std::min(unsettled_since_, now);
      has_unprotected_outputs_ = true;
    }
  }
  list_pinned_inputs();
  update_settlement();
}

Time OutputRetention::scan_edits(Time now) {
  if (scan_ != nullptr && std::ranges::none_of(inputs_, [](const Pins& pins) {
        return !pins.empty() && pins.front().is_provisional;
      })) {
    scan_.reset();
  }
  if (scan_ == nullptr || now < scan_->start_time) {
    return scan_ == nullptr ? kNever : scan_->start_time;
  }
  ByteVector record;
  // Records from before reset_pins() may have raised the floor since.
  scan_->position = std::max(scan_->position, log_.get_edit_floor());
  const uint64_t turn_end = std::min(scan_->end, scan_->position + kScanBytesPerTurn);
  while (scan_->position < turn_end) {
    const uint64_t position = scan_->position;
    for (const OutputEdit& edit : read_logged_edits(log_, scan_->position, scan_->end, record)) {
      add_scanned_pins(edit, position, now);
    }
  }
  if (scan_->position < scan_->end) {
    return now;
  }
  replace_provisional_pins();
  return kNever;
}

void OutputRetention::add_scanned_pins(const OutputEdit& edit, uint64_t log_position, Time now) {
  const ReplicaState& state = log_.get_state();
  const ReplicaState::Link* first_link = state.get_links().data();
  const ReplicaState::Link* input = state.find_link(edit.header.link_serial);
  for (const EditRun& run : edit.runs) {
    const ReplicaState::Link* output = state.find_link(run.link_serial);
    if (input != nullptr && output != nullptr &&
        run.output_offset < output->outputs->get_edit_end()) {
      scan_->pins[input - first_link].push_back({edit.header.input_offset, log_position,
                                                 run.output_offset + run.size, now,
                                                 static_cast<uint32_t>(output - first_link)});
    }
  }
}

void OutputRetention::replace_provisional_pins() {
  for (size_t index = 0; index < inputs_.size(); ++index) {
    // DeferredEdits logs edits again after later ones.
    uint64_t input_offset = UINT64_MAX;
    for (Pin& pin : std::views::reverse(scan_->pins[index])) {
      pin.input_offset = input_offset = std::min(input_offset, pin.input_offset);
    }
    Pins pins;
    for (const Pin& pin : scan_->pins[index]) {
      pins.push_back(pin);
    }
    for (const Pin& pin : inputs_[index]) {
      if (!pin.is_provisional) {
        pins.push_back(pin);
      }
    }
    inputs_[index] = std::move(pins);
  }
  scan_.reset();
  list_pinned_inputs();
}

void OutputRetention::add_pin(uint32_t input_index, uint64_t input_offset, uint32_t output_index,
                              uint64_t output_end, Time now) {
  log_.get_state().get_links()[output_index].outputs->raise_edit_end(output_end);
  Pins& pins = inputs_[input_index];
  // The packets of a batch alternate between the links of a port.
  const LinkGroup& group = links_.get_group(links_.get_port(output_index));
  for (size_t count = 1; count <= std::min<size_t>(pins.size(), group.get_size()); ++count) {
    Pin& pin = pins[pins.size() - count];
    if (!pin.is_provisional && pin.output_index == output_index &&
        (pin.log_position == log_.get_position() ||
         (input_offset < pin.input_offset + kMaxMergedPinBytes &&
          now < pin.created_at + kLazyAckDelay))) {
      pin.output_end = output_end;
      return;
    }
  }
  pins.push_back({input_offset, log_.get_position(), output_end, now, output_index});
  if (pins.size() == 1) {
    pinned_inputs_.insert(input_index);
    apply_first_pin(input_index);
  }
}

void OutputRetention::require_literals(Time now) {
  unsettled_since_ = std::min(unsettled_since_, now);
  for (size_t index = 0; index < links_.size(); ++index) {
    outputs_[index].unsettled_end = links_[index]->get_sender().get_cursor();
  }
}

void OutputRetention::clear_literals(Time now) {
  outputs_ = std::vector<Output>(links_.size());
  require_literals(now);
  if (deferred_ != nullptr) {
    deferred_->restart_logging();
  }
}

void OutputRetention::unsettle_pins(const Pins& pins, Time now) {
  for (const Pin& pin : pins) {
    uint64_t& unsettled_end = outputs_[pin.output_index].unsettled_end;
    if (pin.output_end > unsettled_end) {
      unsettled_end = pin.output_end;
      unsettled_since_ = std::min(unsettled_since_, now);
    }
  }
}

void OutputRetention::unprotect_pins(const Pins& pins, Time now) {
  unsettle_pins(pins, now);
  has_unprotected_outputs_ |= !pins.empty();
}

void OutputRetention::defer_holes(std::vector<OutputEdit> edits, Time now) {
  deferred_ = std::make_unique<DeferredEdits>(log_, std::move(edits));
  deferred_input_offsets_.assign(links_.size(), 0);
  unsettled_since_ = std::min(unsettled_since_, now);
}

uint64_t OutputRetention::count_unsettled_bytes() const {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < links_.size(); ++index) {
    const uint64_t begin =
        std::max(outputs_[index].literal_end, links_[index]->get_sender().get_queue().get_begin());
    byte_count += std::max(outputs_[index].unsettled_end, begin) - begin;
  }
  return byte_count;
}

void OutputRetention::apply_first_pin(uint32_t input_index) {
  const Pins& pins = inputs_[input_index];
  const uint64_t limit = deferred_ != nullptr ? deferred_input_offsets_[input_index] : UINT64_MAX;
  links_[input_index]->get_receiver().set_free_limit(
      pins.empty() ? limit : std::min(limit, pins.front().input_offset));
  if (!pins.empty()) {
    pinned_position_ = std::min(pinned_position_, pins.front().log_position);
    oldest_pin_time_ = std::min(oldest_pin_time_, pins.front().created_at);
  }
}

bool OutputRetention::is_secured(const Pin& pin) const {
  return pin.output_end <= links_[pin.output_index]->get_sender().get_queue().get_begin() ||
         (has_literals_ &&
          pin.output_end <= outputs_[pin.output_index].committed_literal_end.get_committed());
}

bool OutputRetention::is_excessive(const Pin& pin, uint32_t input_index) const {
  const LinkSender& sender = links_[pin.output_index]->get_sender();
  return sender.is_freeing_overdue() || log_.get_position() - pin.log_position > kMaxPinnedLog ||
         links_[input_index]->get_receiver().get_cursor() - pin.input_offset >
             links_.count_retained_bytes(links_.get_port(pin.output_index)) + kMaxUnrelatedInput;
}

bool OutputRetention::is_link_settled(size_t index) const {
  const Output& output = outputs_[index];
  return output.unsettled_end <= std::max(links_[index]->get_sender().get_queue().get_begin(),
                                          output.committed_literal_end.get_committed());
}

void OutputRetention::release_pins() {
  pinned_position_ = UINT64_MAX;
  oldest_pin_time_ = kNever;
  pinned_inputs_.visit_indexes([&](uint32_t index) {
    Pins& pins = inputs_[index];
    while (!pins.empty() && is_secured(pins.front())) {
      pins.pop_front();
    }
    apply_first_pin(index);
    if (pins.empty()) {
      pinned_inputs_.erase(index);
    }
  });
}

bool OutputRetention::unsettle_excessive_pins(Time now) {
  // Behind a backlog every pin is old, and each message would repeat the check.
  next_excess_check_ = now + kLazyAckDelay;
  const bool was_settled = is_settled();
  pinned_inputs_.visit_indexes([&](uint32_t index) {
    if (const Pin& pin = inputs_[index].front();
        is_settled() && now - pin.created_at >= kFreeingTimeout && is_excessive(pin, index)) {
      outputs_[pin.output_index].unsettled_end =
          links_[pin.output_index]->get_sender().get_cursor();
      unsettled_since_ = now - kFreeingTimeout;
    }
  });
  return was_settled != is_settled();
}

absl::Status OutputRetention::check_pins() const {
  for (uint32_t index = 0; index < inputs_.size(); ++index) {
    const Pins& pins = inputs_[index];
    if (pinned_inputs_.contains(index) == pins.empty() ||
        (!pins.empty() && ((is_settled() && is_secured(pins.front())) ||
                           pins.front().log_position < pinned_position_))) {
      return absl::InternalError(absl::StrCat("the pins of link ", index, " are outdated"));
    }
    if (!pins.empty() &&
        links_[index]->get_receiver().get_free_limit() > pins.front().input_offset) {
      return absl::InternalError(absl::StrCat("link ", index, " may free its pinned input"));
    }
  }
  return absl::OkStatus();
}

void OutputRetention::update_settlement() {
  release_pins();
  if (deferred_ != nullptr) {
    for (uint32_t index = 0; index < links_.size(); ++index) {
      apply_first_pin(index);
    }
    if (!deferred_->is_logged()) {
      return;
    }
    if (is_settled() && log_.get_position() - deferred_->get_last_position() > kMaxPinnedLog) {
      deferred_->restart_logging();
    }
  }
  for (size_t index = 0; !is_settled() && index < links_.size(); ++index) {
    if (!is_link_settled(index)) {
      return;
    }
  }
  unsettled_since_ = kNever;
  has_unprotected_outputs_ = false;
  literal_bytes_ = max_literal_bytes_ = 0;
}

void OutputRetention::pace_literals(uint64_t slowest_position) {
  if (slowest_position > literal_position_) {
    max_literal_bytes_ = literal_bytes_ + kMinLiteralRound + literal_bytes_ / kLiteralGrowthDivisor;
  }
}

Time OutputRetention::select_literals(std::vector<LiteralHeader>& literals, Time now) {
  Time deadline = scan_edits(now);
  for (uint32_t index = 0; !is_settled() && index < links_.size(); ++index) {
    Output& output = outputs_[index];
    const LinkSender& sender = links_[index]->get_sender();
    const SparseQueue& queue = sender.get_queue();
    const uint64_t begin = std::max(output.literal_end, queue.get_begin());
    const ByteRange known = queue.find_known_range(begin);
    if (begin >= output.unsettled_end || (known.begin > begin && deferred_ == nullptr &&
                                          sender.get_hole_state() < HoleState::kUnrebuildable)) {
      continue;
    }
    const Time due_time =
        std::max(unsettled_since_ + kFreeingTimeout,
                 literal_bytes_ >= max_literal_bytes_ ? now + kMinRetryInterval : now);
    if (output.unsettled_end - begin > kLiteralBytesPerTurn && now < due_time) {
      deadline = std::min(deadline, due_time);
      continue;
    }
    uint64_t end = known.begin;
    while (end < std::min({known.end, output.unsettled_end, known.begin + kLiteralBytesPerTurn})) {
      end = find_record_end(queue.get_bytes(), end, known.end);
    }
    literals.push_back({index, static_cast<uint32_t>(end - known.begin), known.begin});
    output.literal_end = end;
    has_literals_ = true;
    literal_bytes_ += end - known.begin;
    literal_position_ = log_.get_position();
    deadline = end < output.unsettled_end ? now : deadline;
  }
  return deadline;
}

void OutputRetention::stage_literals() {
  for (Output& output : outputs_) {
    output.committed_literal_end.stage_offset(output.literal_end, log_.get_position());
  }
}

void OutputRetention::commit_literals(uint64_t log_position) {
  for (Output& output : outputs_) {
    output.committed_literal_end.commit(log_position);
  }
}

}  // namespace zinnia
