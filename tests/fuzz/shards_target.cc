// Tenant frames and sibling records through the two shards of a vswitch.
#include "function/sharding/steering_derivation.h"
#include "fuzz/pipelines.h"
#include "shard/sibling_record.h"

namespace zinnia::fuzz {
namespace {

constexpr uint32_t kSiblingPort = 2;
// The configurations with a firewall, a NAT and a load balancer.
constexpr uint8_t kShardedConfigCount = 3;

class ShardPair {
 public:
  explicit ShardPair(uint8_t selector) : shards_{Replica(selector), Replica(selector)} {
    proto::VSwitchConfig config = get_config(selector);
    config.mutable_ports(1)->set_link_id(1);
    for (proto::FunctionSpec& function : *config.mutable_functions()) {
      if (function.has_nat()) {
        function.mutable_nat()->add_pool("198.51.100.8/29");
      }
    }
    group_ = parse_text<proto::EndpointGroup>("members {} members {index: 1} inside_link_ids: 0");
    check_invariant(!derive_steering(config.functions(), 2, *group_.mutable_steering()),
                    "the functions can be sharded");
    distribute_buckets(group_);
    for (uint32_t index = 0; index < 2; ++index) {
      specialize_config(config, 1, group_, index);
      check_invariant(shards_[index].pipeline.apply_config(config).ok(), "the shard is valid");
      shards_[index].pipeline.set_bucket_owners(group_.bucket_owners());
    }
  }

  // In a control byte, bit 3 marks a sibling record. Bit 0 is its shard, or a frame's port.
  // Returns the sibling records that the shards have sent, as further steps.
  ByteVector run_steps(Bytes input) {
    ByteVector sent_steps;
    Time clock{};
    for (Step& step : parse_steps(input)) {
      const bool is_record = (step.control & 8) != 0;
      const uint32_t port = is_record ? kSiblingPort : step.control & 1;
      if (!is_record) {
        step.bytes.resize(std::min(step.bytes.size(), kMaxPacketSize));
        repair_checksums(step.bytes);
      }
      const MutableBytes bytes = step.bytes;
      const uint32_t index =
          is_record ? step.control & 1 : ShardSelector(group_, port).select_member(bytes);
      Replica& shard = shards_[index];
      shard.drops = {};
      for (const Pipeline::Output& output :
           shard.pipeline.process_frames(port, {&bytes, 1}, clock)) {
        if (output.port == kSiblingPort && output.frame.size() <= UINT16_MAX) {
          append_step(sent_steps, 9 - index, output.frame);
        }
      }
      check_invariant(is_record || shard.drops.get_count(proto::DROP_REASON_WRONG_SHARD) == 0,
                      "a shard owns every frame that is steered to it");
      append_step(sent_steps, 9 - index, shard.pipeline.share_values(clock, clock == Time{}));
      shard.pipeline.run_timers(clock += 300ms);
    }
    return sent_steps;
  }

 private:
  std::array<Replica, 2> shards_;
  proto::EndpointGroup group_;
};

void run_input(Bytes input) {
  ByteReader reader(input);
  ShardPair shards(reader.read_object<uint8_t>() % kShardedConfigCount);
  shards.run_steps(reader.get_remaining());
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds;
  for (uint8_t selector = 0; selector < kShardedConfigCount; ++selector) {
    for (const ByteVector& conversation : get_conversations()) {
      append_bytes(seeds.emplace_back(1, selector), conversation);
      append_bytes(seeds.back(), ShardPair(selector).run_steps(conversation));
    }
  }
  return seeds;
}

}  // namespace

const FuzzTarget kShardsTarget = {"shards", run_input, make_seeds, 1000};

}  // namespace zinnia::fuzz
