#pragma once

#include <deque>

#include "function/pipeline.h"
#include "function/sharding/steering_derivation.h"
#include "shard/sibling_record.h"

namespace zinnia {

// The interface of Pipeline for the shards of one vswitch, whose links have no delay. With a shard
// count of 1, it is an unsharded pipeline.
class PipelineGroup {
 public:
  using Outputs = std::span<const Pipeline::Output>;

  // The first shard uses `store`.
  PipelineGroup(StateStore& store, DropCounters& drops, uint32_t shard_count) {
    for (uint32_t index = 0; index < shard_count; ++index) {
      pipelines_.emplace_back(index == 0 ? store : stores_.emplace_back(allocator_, index), drops);
      group_.add_members()->set_index(index);
    }
  }

  // An update that shards would refuse replaces the vswitch.
  absl::Status apply_config(proto::VSwitchConfig config) {
    if (pipelines_.size() == 1 || !compile_config(config).ok()) {
      return pipelines_[0].apply_config(config);
    }
    for (proto::FunctionSpec& function : *config.mutable_functions()) {
      if (function.has_policer()) {
        function.mutable_policer()->set_approximate(true);
      }
    }
    if (!group_.has_steering() || check_steering(config.functions(), group_.steering())) {
      if (const auto error = derive_steering(config.functions(), 1, *group_.mutable_steering())) {
        return absl::InvalidArgumentError(error->message);
      }
      distribute_buckets(group_);
      for (Pipeline& pipeline : pipelines_) {
        pipeline.install_config(std::make_shared<CompiledConfig>());
      }
    }
    link_ids_.clear();
    for (proto::Port& port : *config.mutable_ports()) {
      port.set_link_id(port.link_id() != 0 ? port.link_id()
                                           : std::hash<std::string>()(port.name()) >> 8);
      link_ids_.push_back(port.link_id());
      if (port.name() == "inside") {
        group_.add_inside_link_ids(port.link_id());
      }
    }
    absl::Status status;
    for (uint32_t index = 0; index < pipelines_.size(); ++index) {
      proto::VSwitchConfig shard_config = config;
      specialize_config(shard_config, 1, group_, index);
      status.Update(pipelines_[index].apply_config(shard_config));
      pipelines_[index].set_bucket_owners(group_.bucket_owners());
    }
    return status;
  }

  uint32_t select_shard(uint32_t port, Bytes frame) const {
    return ShardSelector(group_, link_ids_.at(port)).select_member(frame);
  }
  Pipeline& get_shard(uint32_t index) { return pipelines_[index]; }
  size_t get_relayed_packet_count() const { return relayed_packet_count_; }

  Outputs process_frames(uint32_t port, std::span<const MutableBytes> frames,
                         const BatchTime& time) {
    if (!group_.has_steering()) {
      return pipelines_[0].process_frames(port, frames, time);
    }
    clear_outputs();
    for (uint32_t index = 0; index < pipelines_.size(); ++index) {
      std::vector<MutableBytes> shard_frames;
      std::vector<BatchTime::Run> runs;
      for (size_t order = 0; order < frames.size(); ++order) {
        if (index == 0) {
          selected_shards_.push_back(select_shard(port, frames[order]));
        }
        if (selected_shards_[order] == index) {
          shard_frames.push_back(frames[order]);
          runs.push_back({shard_frames.size(), time.get_arrival(order)});
        }
      }
      BatchTime shard_time = time;
      shard_time.runs = runs;
      if (!shard_frames.empty()) {
        add_outputs(pipelines_[index].process_frames(port, shard_frames, shard_time), time);
      }
    }
    exchange_values(time.clock);
    return outputs_;
  }

  Outputs run_timers(const BatchTime& time) {
    if (!group_.has_steering()) {
      return pipelines_[0].run_timers(time);
    }
    clear_outputs();
    for (Pipeline& pipeline : pipelines_) {
      add_outputs(pipeline.run_timers(time), time);
    }
    exchange_values(time.clock);
    return outputs_;
  }

  Time get_next_timer(const BatchTime& time) const {
    Time next = kNever;
    for (const Pipeline& pipeline : pipelines_) {
      next = std::min(next, pipeline.get_next_timer(time));
    }
    return next;
  }

  // The top byte of a cursor is the shard.
  uint64_t read_flows(uint64_t cursor, size_t limit, Time clock,
                      google::protobuf::RepeatedPtrField<proto::Flow>& flows) const {
    const uint64_t index = cursor >> 56;
    const uint64_t next = pipelines_[index].read_flows(cursor << 8 >> 8, limit, clock, flows);
    return (next != 0 ? index : (index + 1) % pipelines_.size()) << 56 | next;
  }

  void read_statistics(google::protobuf::RepeatedPtrField<proto::FunctionStatistics>& sums) const {
    pipelines_[0].read_statistics(sums);
    for (size_t shard_index = 1; shard_index < pipelines_.size(); ++shard_index) {
      google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
      pipelines_[shard_index].read_statistics(statistics);
      for (int index = 0; index < statistics.size(); ++index) {
        add_statistics(statistics[index], sums[index]);
      }
    }
  }

  const NatLog* find_mapping_log(const std::string& name) const {
    return pipelines_[0].find_mapping_log(name);
  }
  size_t get_batch_limit() const {
    return std::ranges::min_element(pipelines_, {}, &Pipeline::get_batch_limit)->get_batch_limit();
  }
  void recreate_functions(DropCounters& drops) {
    for (Pipeline& pipeline : pipelines_) {
      pipeline.recreate_functions(drops);
    }
  }

 private:
  static void add_statistics(const proto::FunctionStatistics& part,
                             proto::FunctionStatistics& sum) {
    sum.set_flow_count(sum.flow_count() + part.flow_count());
    sum.set_state_bytes(sum.state_bytes() + part.state_bytes());
    for (const auto& [name, count] : part.counters()) {
      (*sum.mutable_counters())[name] += count;
    }
    for (const proto::BackendStatistics& backend : part.backends()) {
      const auto total = std::ranges::find_if(*sum.mutable_backends(), [&](const auto& other) {
        return other.service() == backend.service() && other.address() == backend.address();
      });
      if (total == sum.mutable_backends()->end()) {
        *sum.add_backends() = backend;
        continue;
      }
      total->set_flow_count(total->flow_count() + backend.flow_count());
      total->set_packets(total->packets() + backend.packets());
      total->set_bytes(total->bytes() + backend.bytes());
    }
  }

  void clear_outputs() {
    outputs_.clear();
    output_frames_.clear();
    selected_shards_.clear();
  }

  void add_outputs(Outputs outputs, const BatchTime& time) {
    std::vector<ByteVector> records;
    for (const Pipeline::Output& output : outputs) {
      if (output.port == link_ids_.size()) {
        records.emplace_back(output.frame.begin(), output.frame.end());
      } else {
        outputs_.push_back(
            {output_frames_.emplace_back(output.frame.begin(), output.frame.end()), output.port});
      }
    }
    for (const MutableBytes record : records) {
      ++relayed_packet_count_;
      const uint8_t owner = group_.bucket_owners()[load<SiblingPacketHeader>(record.data()).bucket];
      add_outputs(pipelines_[owner].process_frames(link_ids_.size(), {&record, 1}, time), time);
    }
  }

  // In the second round, each shard reads the reports of the first.
  void exchange_values(Time clock) {
    for (size_t index = 0; index < 2 * pipelines_.size(); ++index) {
      Pipeline& sender = pipelines_[index % pipelines_.size()];
      ByteVector report = sender.share_values(clock, false);
      const MutableBytes record = report;
      for (Pipeline& receiver : pipelines_) {
        if (&receiver != &sender && !report.empty()) {
          receiver.process_frames(link_ids_.size(), {&record, 1}, clock);
        }
      }
    }
  }

  HeapPageAllocator allocator_;
  std::deque<StateStore> stores_;
  std::deque<Pipeline> pipelines_;
  proto::EndpointGroup group_;
  // By port.
  std::vector<LinkId> link_ids_;
  // By input frame. They are selected before any shard edits a frame.
  std::vector<uint32_t> selected_shards_;
  std::vector<ByteVector> output_frames_;
  std::vector<Pipeline::Output> outputs_;
  size_t relayed_packet_count_ = 0;
};

}  // namespace zinnia
