#pragma once

#include <deque>
#include <random>

#include "function/pipeline_transfer.h"
#include "function/sharding/steering_derivation.h"
#include "shard/sibling_record.h"

namespace zinnia {

// The interface of Pipeline for the shards of one vswitch, whose links have no delay. With a shard
// count of 1, it is an unsharded pipeline.
class PipelineGroup {
 public:
  using Outputs = std::span<const Pipeline::Output>;

  // The first shard uses `store`. With `has_random_transfers`, splits and merges follow each other
  // all the time, and each call that processes frames advances them.
  PipelineGroup(StateStore& store, DropCounters& drops, uint32_t shard_count,
                bool has_random_transfers = false)
      : first_store_(store), drops_(drops), has_random_transfers_(has_random_transfers) {
    for (uint32_t index = 0; index < shard_count; ++index) {
      pipelines_.emplace_back(index == 0 ? store : stores_.emplace_back(allocator_, index), drops);
      group_.add_members()->set_index(index);
    }
  }

  // An update that shards would refuse replaces the vswitch.
  absl::Status apply_config(proto::VSwitchConfig config) {
    finish_transfer();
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
    return configure_shards(std::move(config));
  }

  // `config` is the one that only the first shard has applied so far. That shard keeps all buckets.
  absl::Status add_sharding(const proto::VSwitchConfig& config) {
    derive_steering(config.functions(), 1, *group_.mutable_steering());
    group_.mutable_bucket_owners()->resize(Steering(group_.steering()).get_bucket_count());
    return configure_shards(config);
  }

  // Transfers those of `buckets` that the source owns. A target without buckets starts empty.
  void start_transfer(uint32_t source, uint32_t target, BucketSet buckets,
                      bool is_aborted = false) {
    finish_transfer();
    buckets &= get_buckets(source);
    if (target != 0 && get_buckets(target).none()) {
      get_store(target).drop_all_tables();
      pipelines_[target].install_config(std::make_shared<CompiledConfig>());
      pipelines_[target].recreate_functions(drops_);
      ZINNIA_CHECK(configure_shard(target).ok());
      exchange_values(true);
    }
    const auto make_end = [&](uint32_t index) {
      return PipelineTransfer::End{pipelines_[index], get_store(index), get_clock_offset(index)};
    };
    transfer_.emplace(make_end(source), make_end(target), buckets, [=, this] {
      steering_exceptions_ = pipelines_[source].get_copier().list_steering_exceptions();
      if (is_aborted || !steering_exceptions_.empty()) {
        return false;
      }
      std::string& owners = *group_.mutable_bucket_owners();
      for (size_t bucket = 0; bucket < owners.size(); ++bucket) {
        owners[bucket] = buckets[bucket] ? static_cast<char>(target) : owners[bucket];
      }
      for (Pipeline& pipeline : pipelines_) {
        pipeline.set_bucket_owners(owners);
      }
      return true;
    });
  }
  // Returns false if the transfer is finished.
  bool advance_transfer(size_t max_entry_count = 64) {
    if (!transfer_.has_value() || transfer_->get_phase() == PipelineTransfer::Phase::kFinished) {
      return false;
    }
    transfer_->run_step(max_entry_count, clock_);
    exchange_values();
    return true;
  }
  void finish_transfer() {
    while (advance_transfer()) {
    }
  }
  // Adds those that have aborted the last transfer to the steering, and returns their number.
  int apply_steering_exceptions() {
    ZINNIA_CHECK(add_steering_exceptions(steering_exceptions_, *group_.mutable_steering()) &&
                 configure_shards(config_).ok());
    return steering_exceptions_.size();
  }
  BucketSet get_buckets(uint32_t shard_index) const {
    BucketSet buckets;
    for (size_t bucket = 0; bucket < group_.bucket_owners().size(); ++bucket) {
      buckets[bucket] = group_.bucket_owners()[bucket] == static_cast<char>(shard_index);
    }
    return buckets;
  }
  StateStore& get_store(uint32_t index) { return index == 0 ? first_store_ : stores_[index - 1]; }
  // A multiple of both the tick and the usual health check intervals.
  static Duration get_clock_offset(uint32_t shard_index) { return shard_index * 3 * 131072s; }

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
    clock_ = time.clock;
    advance_random_transfers();
    for (uint32_t index = 0; index < pipelines_.size(); ++index) {
      std::vector<MutableBytes> shard_frames;
      for (size_t order = 0; order < frames.size(); ++order) {
        if (index == 0) {
          selected_shards_.push_back(select_shard(port, frames[order]));
        }
        if (selected_shards_[order] == index) {
          shard_frames.push_back(frames[order]);
        }
      }
      if (!shard_frames.empty()) {
        process_in_shard(index, port, shard_frames, time);
      }
    }
    exchange_values();
    return outputs_;
  }

  Outputs run_timers(const BatchTime& time) {
    if (!group_.has_steering()) {
      return pipelines_[0].run_timers(time);
    }
    clear_outputs();
    clock_ = time.clock;
    for (uint32_t index = 0; index < pipelines_.size(); ++index) {
      add_outputs(call_with_shard_time(index, time,
                                       std::bind_front(&Pipeline::run_timers, &pipelines_[index])),
                  time);
    }
    exchange_values();
    return outputs_;
  }

  Time get_next_timer(const BatchTime& time) const {
    Time next = kNever;
    for (uint32_t index = 0; index < pipelines_.size(); ++index) {
      const Time timer = call_with_shard_time(
          index, time, std::bind_front(&Pipeline::get_next_timer, &pipelines_[index]));
      next = timer == kNever ? next : std::min(next, timer - get_clock_offset(index));
    }
    return next;
  }

  // The top byte of a cursor is the shard.
  uint64_t read_flows(uint64_t cursor, size_t limit, Time clock,
                      google::protobuf::RepeatedPtrField<proto::Flow>& flows) const {
    const uint64_t index = cursor >> 56;
    const uint64_t next = pipelines_[index].read_flows(cursor << 8 >> 8, limit,
                                                       clock + get_clock_offset(index), flows);
    return (next != 0 ? index : (index + 1) % pipelines_.size()) << 56 | next;
  }

  void read_statistics(google::protobuf::RepeatedPtrField<proto::FunctionStatistics>& sums) {
    // During a transfer, both ends count the flows of a backend.
    if (std::ranges::any_of(config_.functions(), &proto::FunctionSpec::has_load_balancer)) {
      finish_transfer();
    }
    pipelines_[0].read_statistics(sums);
    for (size_t shard_index = 1; shard_index < pipelines_.size(); ++shard_index) {
      google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
      pipelines_[shard_index].read_statistics(statistics);
      for (int index = 0; index < statistics.size(); ++index) {
        add_statistics(statistics[index], sums[index]);
      }
    }
  }

  const NatLog* find_mapping_log(const std::string& name) {
    for (uint32_t index = 1;
         has_random_transfers_ && group_.has_steering() && index < pipelines_.size(); ++index) {
      start_transfer(index, 0, ~BucketSet());
      finish_transfer();
    }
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
  absl::Status configure_shard(uint32_t index) {
    proto::VSwitchConfig shard_config = config_;
    specialize_config(shard_config, 1, group_, index);
    absl::Status status = pipelines_[index].apply_config(shard_config);
    pipelines_[index].set_bucket_owners(group_.bucket_owners());
    return status;
  }

  absl::Status configure_shards(proto::VSwitchConfig config) {
    config_ = std::move(config);
    link_ids_.clear();
    for (proto::Port& port : *config_.mutable_ports()) {
      port.set_link_id(port.link_id() != 0 ? port.link_id()
                                           : std::hash<std::string>()(port.name()) >> 8);
      link_ids_.push_back(port.link_id());
      if (port.name() == "inside") {
        group_.add_inside_link_ids(port.link_id());
      }
    }
    absl::Status status;
    for (uint32_t index = 0; index < pipelines_.size(); ++index) {
      status.Update(configure_shard(index));
    }
    return status;
  }

  void advance_random_transfers() {
    // The steps become rarer in a long test.
    if (!has_random_transfers_ || random_() % (1 + ++call_count_ / 256) != 0) {
      return;
    }
    for (uint32_t count = random_() % 64; count > 0; --count) {
      const uint32_t source = random_() % pipelines_.size();
      const uint32_t target = random_() % pipelines_.size();
      if (!advance_transfer() && source != target && get_buckets(source).any()) {
        const bool is_merge = random_() % 2 == 0;
        // The first shard keeps bucket 0, unless that is the only one.
        BucketSet buckets(group_.bucket_owners().size() == 1 ? 1 : 0);
        for (Bucket bucket = 1; bucket < kMaxBucketCount; ++bucket) {
          buckets[bucket] = is_merge || random_() % 2 == 0;
        }
        start_transfer(source, target, buckets, random_() % 8 == 0);
      }
    }
  }

  // Passes `time` to `call` on the clock of the shard `index`.
  template <typename Call>
  static std::invoke_result_t<Call, BatchTime> call_with_shard_time(uint32_t index, BatchTime time,
                                                                    Call call) {
    const Duration offset = get_clock_offset(index);
    time.arrival = time.arrival + offset;
    for (Time* member : {&time.clock, &time.oldest_arrival, &time.expiry_clock, &time.watermark}) {
      *member += offset;
    }
    return call(time);
  }

  void process_in_shard(uint32_t index, uint32_t port, std::span<const MutableBytes> frames,
                        const BatchTime& time) {
    add_outputs(call_with_shard_time(index, time,
                                     [&](const BatchTime& shard_time) {
                                       return pipelines_[index].process_frames(port, frames,
                                                                               shard_time);
                                     }),
                time);
  }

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
      process_in_shard(owner, link_ids_.size(), {&record, 1}, time);
    }
  }

  // In each round, each shard reads the reports of the one before. After a cut-over, the target's
  // report follows from the source's.
  void exchange_values(bool is_complete = false) {
    for (size_t step = 0; step < 3 * pipelines_.size(); ++step) {
      const uint32_t sender = step % pipelines_.size();
      ByteVector report =
          pipelines_[sender].share_values(clock_ + get_clock_offset(sender), is_complete);
      const MutableBytes record = report;
      for (uint32_t receiver = 0; receiver < pipelines_.size(); ++receiver) {
        if (receiver != sender && !report.empty()) {
          process_in_shard(receiver, link_ids_.size(), {&record, 1}, clock_);
        }
      }
    }
  }

  StateStore& first_store_;
  DropCounters& drops_;
  bool has_random_transfers_;
  std::mt19937 random_{1};
  uint32_t call_count_ = 0;
  // Of the latest call.
  Time clock_{};
  proto::VSwitchConfig config_;
  std::optional<PipelineTransfer> transfer_;
  SteeringRanges steering_exceptions_;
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
