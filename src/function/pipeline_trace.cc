// Pipeline::trace_frame().
#include <fmt/format.h>

#include <algorithm>

#include "base/protocol.h"
#include "function/function_chain.h"
#include "function/pipeline.h"
#include "function/sharding/shard.h"

namespace zinnia {
namespace {

using TracedPackets = google::protobuf::RepeatedPtrField<proto::TracedPacket>;

void append_packets(std::span<const Packet> packets, TracedPackets& traced) {
  for (const Packet& packet : packets) {
    if (!packet.is_removed) {
      traced.Add()->set_frame(packet.view.get_frame().data(), packet.view.get_frame().size());
    }
  }
}

// Updates `statistics`, and records the differences in `stage`. Counters that the function omits
// keep their value, because an overlay reports only the entries that it has copied.
void record_changes(const Function& function, proto::FunctionStatistics& statistics,
                    proto::TraceStage& stage) {
  proto::FunctionStatistics current;
  function.read_statistics(current);
  stage.set_flow_count_change(static_cast<int64_t>(current.flow_count() - statistics.flow_count()));
  statistics.set_flow_count(current.flow_count());
  for (const auto& counter : current.counters()) {
    const uint64_t change =
        counter.second -
        std::exchange((*statistics.mutable_counters())[counter.first], counter.second);
    if (change != 0) {
      (*stage.mutable_counter_changes())[counter.first] = static_cast<int64_t>(change);
    }
  }
}

void record_output(const PipelineOutput& output, const proto::VSwitchConfig& config,
                   proto::TracedPacket& packet) {
  ByteReader reader(output.frame);
  if (std::cmp_less(output.port, config.ports_size())) {
    packet.set_port(config.ports(static_cast<int>(output.port)).name());
  } else {
    const auto header = reader.read_object<SiblingPacketHeader>();
    packet.mutable_sibling_hop()->set_bucket(header.bucket);
    packet.mutable_sibling_hop()->set_position(&header, sizeof(header));
  }
  packet.set_frame(reader.get_remaining().data(), reader.get_remaining().size());
}

}  // namespace

absl::Status Pipeline::trace_frame(const proto::TraceQuery& query, Time clock,
                                   proto::TraceHop& hop) const {
  HeapPageAllocator allocator;
  StateStore overlay(allocator, store_);
  DropCounters drops;
  Pipeline copy(overlay, drops);
  copy.set_port_ledger({port_ledger_.quarantines});
  copy.install_config(config_);
  if (shard_ != nullptr) {
    copy.shard_->copy_bucket_owners(*shard_);
    copy.share_values(clock, false);
  }
  const proto::VSwitchConfig& config = config_->spec;
  std::vector<proto::FunctionStatistics> statistics(stages_.size());
  std::vector<std::string> notes;
  const auto record_stage = [&](size_t index, auto packets, auto originated, auto returned) {
    proto::TraceStage& stage = *hop.add_stages();
    stage.set_function(stages_[index].name);
    stage.mutable_notes()->Add(notes.begin(), notes.end());
    notes.clear();
    append_packets(packets, *stage.mutable_forwarded());
    append_packets(originated, *stage.mutable_forwarded());
    append_packets(returned, *stage.mutable_returned());
    drops.add_to(*stage.mutable_drops());
    std::exchange(drops, {}).add_to(*hop.mutable_drops());
    record_changes(*copy.stages_[index].function, statistics[index], stage);
  };
  const auto start_recording = [&] {
    copy.record_notes(&notes);
    for (size_t index = 0; index < stages_.size(); ++index) {
      stages_[index].function->read_statistics(statistics[index]);
      proto::TraceStage earlier_changes;
      record_changes(*copy.stages_[index].function, statistics[index], earlier_changes);
    }
    copy.chain_->set_step_observer(record_stage);
  };

  for (const proto::TracedPacket& input : query.inputs()) {
    const bool is_from_sibling = shard_ != nullptr && input.has_sibling_hop();
    const auto port = is_from_sibling
                          ? config.ports().end()
                          : std::ranges::find(config.ports(), input.port(), &proto::Port::name);
    if (port == config.ports().end() && !is_from_sibling) {
      return absl::UnavailableError(
          fmt::format("configuration {} has no port '{}'", config.version(), input.port()));
    }
    if (input.frame().size() < kMinPacketSize || input.frame().size() > kMaxPacketSize) {
      return absl::InvalidArgumentError(
          fmt::format("a frame of {} bytes cannot enter a slice", input.frame().size()));
    }
    hop.Clear();
    if (&input == &*query.inputs().rbegin()) {
      start_recording();
    }
    ByteVector frame;
    append_bytes(frame, is_from_sibling ? view_string(input.sibling_hop().position()) : Bytes());
    append_bytes(frame, view_string(input.frame()));
    const MutableBytes view(frame);
    for (const Output& output :
         copy.process_frames(port - config.ports().begin(), {&view, 1}, clock)) {
      record_output(output, config, *hop.add_outputs());
    }
    std::exchange(drops, {}).add_to(*hop.mutable_drops());
  }
  return absl::OkStatus();
}

}  // namespace zinnia
