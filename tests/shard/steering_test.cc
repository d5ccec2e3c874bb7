#include <fmt/format.h>
#include <gmock/gmock.h>

#include "function/pipeline_fixture.h"
#include "function/sharding/steering_derivation.h"
#include "packet/fragment.h"
#include "packet/reply.h"
#include "shard/shard_map.h"

namespace zinnia::steering_test {
namespace {

using testing::HasSubstr;

FunctionSpecs parse_functions(const std::string& text) {
  return parse_message<proto::VSwitchSpec>(text).functions();
}

std::string get_refusal(const std::string& text, uint32_t shard_count = 4) {
  proto::Steering steering;
  const auto error = derive_steering(parse_functions(text), shard_count, steering);
  return error ? error->path + ": " + error->message : "";
}

std::string get_update_refusal(const std::string& former_text, const std::string& text) {
  proto::Steering steering;
  derive_steering(parse_functions(former_text), 4, steering);
  const auto error = check_steering(parse_functions(text), steering);
  return error ? error->path + ": " + error->message : "";
}

// Returns the frame of `spec`, its fragments, and an error about it from the opposite side.
std::vector<std::pair<ByteVector, Side>> list_related_frames(FrameSpec spec, Side side) {
  spec.payload_size = 3000;
  ByteVector frame = build_frame(spec);
  PacketView view;
  view.parse_frame(frame);
  std::vector<ByteVector> frames = {frame};
  split_datagram(view, 1280, 7, frames, true);
  const ByteVector router_address(view.get_address_size(), 0x21);
  std::vector<std::pair<ByteVector, Side>> result = {
      {make_icmp_error(view, IcmpError::kTimeExceeded, router_address), get_opposite_side(side)}};
  for (const ByteVector& part : frames) {
    result.emplace_back(part, side);
  }
  return result;
}

TEST(SteeringTest, RepliesFragmentsAndErrorsHaveTheBucketOfTheirFlow) {
  for (const char* key : {"KEY_ADDRESS_PAIR", "KEY_INSIDE_ADDRESS", "KEY_OUTSIDE_ADDRESS"}) {
    const Steering steering(
        parse_message<proto::Steering>(fmt::format("modulus: 256 key: {}", key)));
    std::set<Bucket> buckets;
    for (uint16_t index = 0; index < 120; ++index) {
      const bool is_ipv4 = index % 2 == 0;
      const FrameSpec spec{.source = is_ipv4 ? fmt::format("10.0.0.{}", index)
                                             : fmt::format("2001:db8:{}::1", index),
                           .destination = is_ipv4 ? fmt::format("10.1.0.{}", index)
                                                  : fmt::format("2001:db9::{}", index),
                           .vlan_id = static_cast<uint16_t>(index % 3)};
      const Bucket expected = steering.get_bucket(build_frame(spec), Side::kInside);
      buckets.insert(expected);
      for (auto frames : {list_related_frames(spec, Side::kInside),
                          list_related_frames(spec.make_reply(), Side::kOutside)}) {
        for (auto& [frame, side] : frames) {
          PacketView view;
          ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
          EXPECT_EQ(steering.get_bucket(frame, side), expected) << key << " " << spec.source;
          EXPECT_EQ(steering.get_bucket(view, side), expected) << key << " " << spec.source;
        }
      }
    }
    EXPECT_GT(buckets.size(), 80) << key;
  }
}

TEST(SteeringTest, EachSenderUsesTheSideOfItsLink) {
  auto group = parse_message<proto::EndpointGroup>(R"(
      members {index: 0 endpoint_id: 5} members {index: 3 endpoint_id: 6} inside_link_ids: 9
      steering {key: KEY_INSIDE_ADDRESS modulus: 2 ranges {first: 0x0a000000 last: 0x0a000001}})");
  EXPECT_FALSE(is_shard_map_valid(group));
  distribute_buckets(group);
  ASSERT_TRUE(is_shard_map_valid(group));
  const ByteVector frame = build_frame({.source = "10.0.0.1", .destination = "10.0.0.0"});
  EXPECT_EQ(ShardSelector(group, 9).select_member(frame), 1);
  EXPECT_EQ(ShardSelector(group, derive_link_id(9, 2)).select_member(frame), 1);
  EXPECT_EQ(ShardSelector(group, 10).select_member(frame), 0);
  EXPECT_EQ(ShardSelector(group, 9).select_member(Bytes(frame).first(20)), 0);
  (*group.mutable_bucket_owners())[1] = 1;
  EXPECT_FALSE(is_shard_map_valid(group));
}

TEST(SteeringDerivationTest, RefusalsNameTheReasonAndAnAlternative) {
  const std::string nat = "functions {nat {pool: '203.0.113.0/30'}}";
  EXPECT_EQ(get_refusal("functions {firewall {}} functions {policer {per_subscriber: true}}"), "");
  EXPECT_THAT(get_refusal(nat, 5),
              HasSubstr("functions[0].nat.pool: 5 shards need at least as many pool addresses"));
  EXPECT_THAT(get_refusal(nat + nat), HasSubstr("functions[1]: a sharded vswitch has at most one"));
  EXPECT_EQ(get_refusal(nat + "functions {name: 'web' load_balancer {}}"),
            "functions[1]: \"nat\" is sharded by the inside address of a flow, and \"web\" by its "
            "outside address; put them in two vswitches");
  EXPECT_THAT(get_refusal("functions {policer {}}"), HasSubstr("set approximate: true"));
}

TEST(SteeringDerivationTest, AnUpdateMustKeepEveryFlowInItsBucket) {
  const std::string firewall = "functions {firewall {}}";
  const std::string policer = "functions {policer {per_subscriber: true}}";
  EXPECT_EQ(get_update_refusal(firewall + policer, firewall), "");
  EXPECT_THAT(get_update_refusal(firewall, firewall + policer),
              HasSubstr("this vswitch is sharded by its pair of addresses"));
  EXPECT_THAT(get_update_refusal("functions {nat {pool: '203.0.113.0/29'}}",
                                 "functions {nat {pool: '203.0.113.0/30'}}"),
              HasSubstr("the pool has no address for 4 of the 8 buckets"));
}

}  // namespace
}  // namespace zinnia::steering_test
