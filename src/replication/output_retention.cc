#include "replication/output_retention.h"

#include <ranges>

#include "replication/logged_recipes.h"

namespace zinnia {
namespace {

// One record's share of a port's unsettled outputs. Less than this is not worth waiting for.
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

void OutputRetention::reset_ports(Time now) {
  inputs_ = std::vector<Pins>(ports_.size());
  outputs_ = std::vector<Output>(ports_.size());
  deferred_.reset();
  scan_ = std::make_unique<RecipeScan>(RecipeScan{log_.get_recipe_floor(), log_.get_position(),
                                                  now + kFreeingTimeout,
                                                  std::vector<std::vector<Pin>>(ports_.size())});
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    SparseQueue& queue = *log_.get_state().get_links()[port].outputs;
    queue.raise_recipe_end(queue.get_holes().empty() ? 0 : queue.get_holes().back().end);
    outputs_[port].unsettled_end = queue.get_recipe_end();
    const Pin pin{0, log_.get_recipe_floor(), queue.get_recipe_end(), now, port, true};
    for (size_t input_port = 0; input_port < ports_.size() && !is_secured(pin); ++input_port) {
      // No recipe returns a packet by its input port. With such a pin, two adjacent new primaries
      // would each wait for the other to free their link.
      if (input_port != port) {
        inputs_[input_port].push_back(pin);
      }
    }
  }
  // A learner may still lack literals.
  if (!is_settled()) {
    unsettle_outputs(now);
  }
  unsettled_since_ = std::min(unsettled_since_, now);
  release_pins(now);
}

Time OutputRetention::scan_recipes(Time now) {
  if (scan_ != nullptr && std::ranges::none_of(inputs_, [](const Pins& pins) {
        return !pins.empty() && pins.front().is_provisional;
      })) {
    scan_.reset();
  }
  if (scan_ == nullptr || now < scan_->start_time) {
    return scan_ == nullptr ? kNever : scan_->start_time;
  }
  ByteVector record;
  // Records from before reset_ports() may have raised the floor since.
  scan_->position = std::max(scan_->position, log_.get_recipe_floor());
  const uint64_t turn_end = std::min(scan_->end, scan_->position + kScanBytesPerTurn);
  while (scan_->position < turn_end) {
    const uint64_t position = scan_->position;
    for (const Recipe& recipe : read_logged_recipes(log_, scan_->position, scan_->end, record)) {
      add_scanned_pins(recipe, position, now);
    }
  }
  if (scan_->position < scan_->end) {
    return now;
  }
  replace_provisional_pins();
  return kNever;
}

void OutputRetention::add_scanned_pins(const Recipe& recipe, uint64_t log_position, Time now) {
  const ReplicaState& state = log_.get_state();
  const ReplicaState::Link* first_link = state.get_links().data();
  const ReplicaState::Link* input = state.find_link(recipe.header.link_serial);
  for (const RecipeRun& run : recipe.runs) {
    const ReplicaState::Link* output = state.find_link(run.link_serial);
    if (input != nullptr && output != nullptr &&
        run.output_offset < output->outputs->get_recipe_end()) {
      scan_->pins[input - first_link].push_back({recipe.header.input_offset, log_position,
                                                 run.output_offset + run.size, now,
                                                 static_cast<uint32_t>(output - first_link)});
    }
  }
}

void OutputRetention::replace_provisional_pins() {
  for (size_t port = 0; port < inputs_.size(); ++port) {
    // DeferredRecipes logs recipes again after later ones.
    uint64_t input_offset = UINT64_MAX;
    for (Pin& pin : std::views::reverse(scan_->pins[port])) {
      pin.input_offset = input_offset = std::min(input_offset, pin.input_offset);
    }
    Pins pins;
    for (const Pin& pin : scan_->pins[port]) {
      pins.push_back(pin);
    }
    for (const Pin& pin : inputs_[port]) {
      if (!pin.is_provisional) {
        pins.push_back(pin);
      }
    }
    inputs_[port] = std::move(pins);
  }
  scan_.reset();
}

void OutputRetention::add_pin(uint32_t input_port, uint64_t input_offset, uint32_t output_port,
                              uint64_t output_end, Time now) {
  log_.get_state().get_links()[output_port].outputs->raise_recipe_end(output_end);
  Pins& pins = inputs_[input_port];
  if (!pins.empty() && !pins.back().is_provisional && pins.back().output_port == output_port &&
      (pins.back().log_position == log_.get_position() ||
       (input_offset < pins.back().input_offset + kMaxMergedPinBytes &&
        now < pins.back().created_at + kLazyAckDelay))) {
    pins.back().output_end = output_end;
  } else {
    pins.push_back({input_offset, log_.get_position(), output_end, now, output_port});
  }
}

void OutputRetention::unsettle_outputs(Time now) {
  unsettled_since_ = std::min(unsettled_since_, now);
  for (size_t port = 0; port < ports_.size(); ++port) {
    outputs_[port].unsettled_end = ports_[port]->get_sender().get_cursor();
  }
}

void OutputRetention::forget_literals(Time now) {
  outputs_ = std::vector<Output>(ports_.size());
  unsettle_outputs(now);
  if (deferred_ != nullptr) {
    deferred_->restart_logging();
  }
}

void OutputRetention::unsettle_input(size_t input_port, Time now) {
  for (const Pin& pin : inputs_[input_port]) {
    uint64_t& unsettled_end = outputs_[pin.output_port].unsettled_end;
    if (pin.output_end > unsettled_end) {
      unsettled_end = pin.output_end;
      unsettled_since_ = std::min(unsettled_since_, now);
    }
  }
}

void OutputRetention::defer_holes(std::vector<Recipe> recipes, Time now) {
  deferred_ = std::make_unique<DeferredRecipes>(log_, std::move(recipes));
  deferred_input_offsets_.assign(ports_.size(), 0);
  unsettled_since_ = std::min(unsettled_since_, now);
}

uint64_t OutputRetention::count_unsettled_bytes() const {
  uint64_t byte_count = 0;
  for (size_t port = 0; port < ports_.size(); ++port) {
    const uint64_t begin =
        std::max(outputs_[port].literal_end, ports_[port]->get_sender().get_queue().get_begin());
    byte_count += std::max(outputs_[port].unsettled_end, begin) - begin;
  }
  return byte_count;
}

uint64_t OutputRetention::get_recipe_floor() const {
  uint64_t floor = deferred_ != nullptr ? deferred_->get_first_position() : log_.get_position();
  for (const auto& pins : inputs_) {
    floor = pins.empty() ? floor : std::min(floor, pins.front().log_position);
  }
  return std::min(floor, max_recipe_floor_);
}

bool OutputRetention::is_secured(const Pin& pin) const {
  return pin.output_end <= ports_[pin.output_port]->get_sender().get_queue().get_begin() ||
         pin.output_end <= outputs_[pin.output_port].committed_literal_end.get_committed();
}

bool OutputRetention::is_excessive(const Pin& pin, uint32_t input_port) const {
  const LinkSender& sender = ports_[pin.output_port]->get_sender();
  return sender.is_freeing_overdue() || log_.get_position() - pin.log_position > kMaxPinnedLog ||
         ports_[input_port]->get_receiver().get_cursor() - pin.input_offset >
             sender.get_cursor() - sender.get_queue().get_begin() + kMaxUnrelatedInput;
}

bool OutputRetention::is_port_settled(size_t port) const {
  const Output& output = outputs_[port];
  return output.unsettled_end <= std::max(ports_[port]->get_sender().get_queue().get_begin(),
                                          output.committed_literal_end.get_committed());
}

void OutputRetention::release_pins(Time now) {
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    Pins& pins = inputs_[port];
    while (!pins.empty() && is_secured(pins.front())) {
      pins.pop_front();
    }
    const uint64_t limit = deferred_ != nullptr ? deferred_input_offsets_[port] : UINT64_MAX;
    ports_[port]->get_receiver().set_free_limit(
        pins.empty() ? limit : std::min(limit, pins.front().input_offset));
    if (!pins.empty() && is_settled() && now - pins.front().created_at >= kFreeingTimeout &&
        is_excessive(pins.front(), port)) {
      const uint32_t output_port = pins.front().output_port;
      outputs_[output_port].unsettled_end = ports_[output_port]->get_sender().get_cursor();
      unsettled_since_ = now - kFreeingTimeout;
    }
  }
  if (deferred_ != nullptr) {
    if (!deferred_->is_logged()) {
      return;
    }
    if (is_settled() && log_.get_position() - deferred_->get_last_position() > kMaxPinnedLog) {
      deferred_->restart_logging();
    }
  }
  for (size_t port = 0; !is_settled() && port < ports_.size(); ++port) {
    if (!is_port_settled(port)) {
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
  Time deadline = scan_recipes(now);
  for (uint32_t port = 0; !is_settled() && port < ports_.size(); ++port) {
    Output& output = outputs_[port];
    const LinkSender& sender = ports_[port]->get_sender();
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
    literals.push_back({port, static_cast<uint32_t>(end - known.begin), known.begin});
    output.literal_end = end;
    literal_bytes_ += end - known.begin;
    literal_position_ = log_.get_position();
    deadline = end < output.unsettled_end ? now : deadline;
  }
  return deadline;
}

void OutputRetention::stage_literals() {
  for (size_t port = 0; !is_settled() && port < outputs_.size(); ++port) {
    outputs_[port].committed_literal_end.stage_offset(outputs_[port].literal_end,
                                                      log_.get_position());
  }
}

void OutputRetention::commit(uint64_t log_position) {
  for (size_t port = 0; !is_settled() && port < outputs_.size(); ++port) {
    outputs_[port].committed_literal_end.commit(log_position);
  }
}

}  // namespace zinnia
