#include "function/function_chain.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/protocol.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

// Stops two functions that answer each other's packets.
constexpr int kMaxReversalCount = 4;

}  // namespace

void FunctionChain::configure(const std::vector<Function*>& functions, uint32_t inside_port,
                              uint32_t outside_port) {
  functions_.assign(functions.begin(), functions.end());
  side_ports_ = {inside_port, outside_port};
  edits_frames_ = std::ranges::any_of(functions_, &Function::edits_frames);
  reports_edits_ = edits_frames_ && std::ranges::all_of(functions_, &Function::reports_edits);
}

void FunctionChain::use_shard(Shard* shard, const proto::VSwitchConfig& config) {
  shard_ = shard;
  config_ = &config;
  sibling_port_ = shard != nullptr ? config.ports_size() : kNoPort;
  translator_index_ =
      std::ranges::find_if(functions_, &Function::has_bucket_addresses) - functions_.begin();
}

std::optional<uint32_t> FunctionChain::run_functions(uint32_t port,
                                                     std::span<const MutableBytes> frames,
                                                     const BatchTime& time) {
  begin_call(time, false);
  if (port == sibling_port_) [[unlikely]] {
    process_sibling_records(frames);
    return std::nullopt;
  }
  batch_.side_ = port == side_ports_[0] ? Side::kInside : Side::kOutside;
  if (batch_.side_ == Side::kOutside) {
    batch_.outside_port_ = port;
  }
  std::vector<Packet>& packets = batch_.packets_;
  packets.resize(frames.size());
  if (edits_frames_) {
    batch_.edits_.resize(frames.size() + 1);
    std::memset(batch_.edits_.data(), 0, std::span(batch_.edits_).size_bytes());
  }
  Packet* next = packets.data();
  for (size_t order = 0; order < frames.size(); ++order) {
    next->output_port = kNoPort;
    next->fragment_id = 0;
    next->max_fragment_size = 0;
    next->edit_index = order + 1;
    next->is_removed = false;
    next->repeats_options = true;
    if (batch_.parse_packet(frames[order], order, *next) &&
        (!next->view.is_fragment() || reassemble_packet(*next, port))) [[likely]] {
      ++next;
    }
  }
  packets.resize(next - packets.data());
  if (shard_ != nullptr) {
    select_own_input();
  }
  run_steps(0, 0);
  return find_common_port(frames);
}

std::optional<uint32_t> FunctionChain::find_common_port(
    std::span<const MutableBytes> frames) const {
  const std::span<const Packet> packets = batch_.packets_;
  if (frames.empty() || packets.size() != frames.size() || !reversed_batches_.empty()) {
    return std::nullopt;
  }
  for (size_t index = 0; index < frames.size(); ++index) {
    const Packet& packet = packets[index];
    const Bytes frame = packet.view.get_frame();
    if (frame.data() != frames[index].data() || frame.size() != frames[index].size() ||
        packet.output_port != packets.front().output_port || packet.max_fragment_size != 0) {
      return std::nullopt;
    }
  }
  const uint32_t port = get_output_port(packets.front());
  return port == kNoPort ? std::nullopt : std::optional(port);
}

std::span<const PipelineOutput> FunctionChain::collect_outputs() {
  append_outputs();
  run_reversed_batches();
  return outputs_;
}

std::span<const PipelineOutput> FunctionChain::run_timers(const BatchTime& time) {
  begin_call(time, true);
  batch_.packets_.clear();
  reassembler_.expire_datagrams(time.clock, time.watermark);
  for (size_t step = 0; step < functions_.size(); ++step) {
    if (functions_[step]->get_next_timer() <= time.clock) {
      batch_.side_ = Side::kInside;
      functions_[step]->run_timer(batch_);
      finish_step(step, 0);
      run_steps(step + 1, 0);
      append_outputs();
    }
  }
  run_reversed_batches();
  return outputs_;
}

inline void FunctionChain::begin_call(const BatchTime& time, bool is_from_timer) {
  // They would be another slice's.
  ZINNIA_CHECK(reversed_batches_.empty() && batch_.forward_packets_.empty() &&
               batch_.reverse_packets_.empty() && batch_.reentering_packets_.empty());
  batch_.drops_ = &drops_;
  outputs_.clear();
  batch_.originated_frames_.clear();
  batch_.time_ = time;
  batch_.is_from_timer_ = is_from_timer;
  batch_.refusal_handlers_.clear();
  batch_.outside_port_ = side_ports_[1];
}

[[gnu::noinline]] bool FunctionChain::reassemble_packet(Packet& packet, uint32_t port) {
  if (shard_ != nullptr && !check_steering(packet.view)) {
    return false;
  }
  std::optional<Reassembler::Datagram> datagram =
      reassembler_.add_fragment(packet.view, port, batch_.time_);
  if (!datagram) {
    return false;
  }
  packet.view.parse_frame(batch_.originated_frames_.emplace_back(std::move(datagram->frame)));
  packet.edit_index = 0;
  packet.fragment_id = datagram->identification;
  packet.max_fragment_size = datagram->max_fragment_size;
  packet.repeats_options = datagram->repeats_options;
  return true;
}

void FunctionChain::append_fragments(const Packet& packet, uint32_t port) {
  const size_t network_offset = packet.view.get_network_header() - packet.view.get_frame().data();
  const size_t max_size =
      std::min<size_t>(packet.max_fragment_size, kMaxPacketSize - network_offset);
  if (get_ip_packet_size(packet.view) <= max_size) {
    outputs_.push_back({packet.view.get_frame(), port});
    return;
  }
  std::vector<ByteVector>& frames = batch_.originated_frames_;
  const size_t first_index = frames.size();
  split_datagram(packet.view, max_size, packet.fragment_id, frames, packet.repeats_options);
  for (const ByteVector& frame : std::span(frames).subspan(first_index)) {
    outputs_.push_back({frame, port});
  }
}

void FunctionChain::run_steps(size_t first_step, int reversal_count) {
  for (size_t step = first_step; step < functions_.size() && !batch_.packets_.empty(); ++step) {
    const size_t index = convert_step(step, batch_.side_);
    functions_[index]->process_batch(batch_);
    if (step_observer_) [[unlikely]] {
      std::vector<Packet> returned = batch_.reverse_packets_;
      std::ranges::copy(batch_.reentering_packets_, std::back_inserter(returned));
      step_observer_(index, batch_.packets_, batch_.forward_packets_, returned);
    }
    finish_step(step, reversal_count);
  }
}

inline uint32_t FunctionChain::get_output_port(const Packet& packet) const {
  if (packet.output_port != kNoPort) {
    return packet.output_port;
  }
  return batch_.side_ == Side::kInside ? batch_.outside_port_ : side_ports_[0];
}

void FunctionChain::append_outputs() {
  outputs_.resize(outputs_.size() + batch_.packets_.size());
  PipelineOutput* next = std::to_address(outputs_.end()) - batch_.packets_.size();
  for (const Packet& packet : batch_.packets_) {
    const uint32_t port = get_output_port(packet);
    if (port == kNoPort) [[unlikely]] {
      batch_.count_drop(proto::DROP_REASON_NO_ROUTE);
    } else if (packet.max_fragment_size == 0) [[likely]] {
      *next++ = {packet.view.get_frame(), port};
    } else {
      outputs_.resize(next - outputs_.data());
      append_fragments(packet, port);
      outputs_.resize(outputs_.size() + batch_.packets_.size());
      next = std::to_address(outputs_.end()) - batch_.packets_.size();
    }
  }
  outputs_.resize(next - outputs_.data());
  batch_.packets_.clear();
}

void FunctionChain::finish_step(size_t step, int reversal_count) {
  std::vector<Packet>& packets = batch_.packets_;
  if (std::exchange(batch_.has_removed_packets_, false)) {
    std::erase_if(packets, [](const Packet& packet) { return packet.is_removed; });
  }
  for (const Packet& packet : batch_.forward_packets_) {
    packets.insert(std::ranges::upper_bound(packets, packet.order, {}, &Packet::order), packet);
  }
  batch_.forward_packets_.clear();
  const auto has_port = [](const Packet& packet) { return packet.output_port != kNoPort; };
  if (step + 1 < functions_.size() && std::ranges::any_of(packets, has_port)) {
    // As a batch that starts after the last step, these go straight to the output.
    ReversedBatch& redirected =
        reversed_batches_.emplace_back(ReversedBatch{{}, batch_.side_, functions_.size(), 0});
    std::ranges::copy_if(packets, std::back_inserter(redirected.packets), has_port);
    std::erase_if(packets, has_port);
  }
  if (!batch_.reverse_packets_.empty()) {
    reversed_batches_.push_back({std::exchange(batch_.reverse_packets_, {}),
                                 get_opposite_side(batch_.side_), functions_.size() - step,
                                 reversal_count + 1});
  }
  if (!batch_.reentering_packets_.empty()) {
    reversed_batches_.push_back({std::exchange(batch_.reentering_packets_, {}),
                                 get_opposite_side(batch_.side_), functions_.size() - step - 1,
                                 reversal_count + 1, true});
  }
}

void FunctionChain::run_reversed_batches() {
  // run_steps() may append to reversed_batches_.
  for (size_t index = 0; index < reversed_batches_.size(); ++index) {
    const ReversedBatch reversed = std::move(reversed_batches_[index]);
    if (reversed.reversal_count > kMaxReversalCount) {
      batch_.count_drop(proto::DROP_REASON_NO_ROUTE, reversed.packets.size());
      continue;
    }
    batch_.side_ = reversed.side;
    batch_.packets_ = reversed.packets;
    if (shard_ != nullptr && reversed.first_step < functions_.size()) {
      relay_foreign_packets(reversed);
    }
    run_steps(reversed.first_step, reversed.reversal_count);
    append_outputs();
  }
  reversed_batches_.clear();
}

void FunctionChain::list_hot_memory(WorkingSet& set) const {
  set.add_members(functions_, step_observer_);
  reassembler_.list_hot_memory(set);
}

}  // namespace zinnia
