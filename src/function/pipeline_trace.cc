// Pipeline::trace_frame().
#include <fmt/format.h>

#include <algorithm>

#include "base/protocol.h"
#include "function/function_chain.h"
#include "function/pipeline.h"

namespace zinnia {
namespace {

using Counters = google::protobuf::Map<std::string, uint64_t>;
using TracedPackets = google::protobuf::RepeatedPtrField<proto::TracedPacket>;

void append_packets(std::span<const Packet> packets, TracedPackets& traced) {
  for (const Packet& packet : packets) {
    if (!packet.is_removed) {
      traced.Add()->set_frame(packet.view.get_frame().data(), packet.view.get_frame().size());
    }
  }
}

// Adds the function's statistics to `statistics`. Counters that the function omits keep their
// value, because an overlay reports only the entries that it has copied.
void merge_statistics(const Function& function, proto::FunctionStatistics& statistics) {
  proto::FunctionStatistics current;
  function.read_statistics(current);
  statistics.set_flow_count(current.flow_count());
  for (const auto& counter : current.counters()) {
    (*statistics.mutable_counters())[counter.first] = counter.second;
  }
}

// Updates `statistics`, and records the differences in `stage`.
void record_changes(const Function& function, proto::FunctionStatistics& statistics,
                    proto::TraceStage& stage) {
  Counters former_counters = statistics.counters();
  const uint64_t former_flow_count = statistics.flow_count();
  merge_statistics(function, statistics);
  stage.set_flow_count_change(static_cast<int64_t>(statistics.flow_count() - former_flow_count));
  for (const auto& counter : statistics.counters()) {
    if (const uint64_t change = counter.second - former_counters[counter.first]; change != 0) {
      (*stage.mutable_counter_changes())[counter.first] = static_cast<int64_t>(change);
    }
  }
}

}  // namespace

absl::Status Pipeline::trace_frame(const proto::TraceQuery& query, Time clock,
                                   proto::TraceHop& hop) const {
  HeapPageAllocator allocator;
  StateStore overlay(allocator, store_);
  DropCounters drops;
  Pipeline copy(overlay, drops);
  copy.install_config(config_);
  const proto::VSwitchConfig& config = config_->spec;
  std::vector<proto::FunctionStatistics> statistics(stages_.size());
  for (size_t index = 0; index < stages_.size(); ++index) {
    merge_statistics(*stages_[index].function, statistics[index]);
    merge_statistics(*copy.stages_[index].function, statistics[index]);
  }
  copy.chain_->set_step_observer([&](size_t index, auto packets, auto originated, auto returned) {
    proto::TraceStage& stage = *hop.add_stages();
    stage.set_function(stages_[index].name);
    append_packets(packets, *stage.mutable_forwarded());
    append_packets(originated, *stage.mutable_forwarded());
    append_packets(returned, *stage.mutable_returned());
    drops.add_to(*stage.mutable_drops());
    std::exchange(drops, {}).add_to(*hop.mutable_drops());
    record_changes(*copy.stages_[index].function, statistics[index], stage);
  });

  for (const proto::TracedPacket& input : query.inputs()) {
    const auto port = std::ranges::find(config.ports(), input.port(), &proto::Port::name);
    if (port == config.ports().end()) {
      return absl::UnavailableError(
          fmt::format("configuration {} has no port '{}'", config.version(), input.port()));
    }
    if (input.frame().size() < kMinPacketSize || input.frame().size() > kMaxPacketSize) {
      return absl::InvalidArgumentError(
          fmt::format("a frame of {} bytes cannot enter a slice", input.frame().size()));
    }
    hop.Clear();
    ByteVector frame(input.frame().begin(), input.frame().end());
    const MutableBytes view(frame);
    for (const Output& output :
         copy.process_frames(port - config.ports().begin(), {&view, 1}, clock)) {
      proto::TracedPacket& packet = *hop.add_outputs();
      packet.set_frame(output.frame.data(), output.frame.size());
      packet.set_port(config.ports(static_cast<int>(output.port)).name());
    }
    std::exchange(drops, {}).add_to(*hop.mutable_drops());
  }
  return absl::OkStatus();
}

}  // namespace zinnia
