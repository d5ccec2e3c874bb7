#include "link/forwarding_table.h"

#include <gtest/gtest.h>

namespace zinnia {
namespace {

constexpr EndpointId kVSwitchId = 7;

// Without shards, the entry has no group.
proto::ForwardingEntry make_entry(uint64_t version, uint32_t shard_count) {
  proto::ForwardingEntry entry;
  entry.set_endpoint_id(kVSwitchId);
  entry.set_version(version);
  for (uint32_t index = 0; index < shard_count; ++index) {
    proto::EndpointGroup& group = *entry.mutable_group();
    group.set_version(version);
    group.mutable_steering()->set_modulus(shard_count);
    group.mutable_bucket_owners()->push_back(static_cast<char>(index));
    proto::EndpointGroup::Member& member = *group.add_members();
    member.set_index(index);
    member.set_endpoint_id(kVSwitchId + index);
  }
  return entry;
}

TEST(ForwardingTable, ALaterEntryWithoutAGroupErasesAnOutdatedShardMapForGood) {
  ForwardingTable table;
  table.apply_entry(make_entry(5, 2));
  table.apply_entry(make_entry(4, 0));
  ASSERT_EQ(table.get_group(kVSwitchId).members_size(), 2);
  table.apply_entry(make_entry(9, 0));
  EXPECT_EQ(table.get_group(kVSwitchId).members_size(), 0);
  table.apply_entry(make_entry(6, 2));
  EXPECT_EQ(table.get_group(kVSwitchId).members_size(), 0);
  table.apply_entry(make_entry(9, 1));
  EXPECT_EQ(table.get_group(kVSwitchId).members_size(), 1);
}

}  // namespace
}  // namespace zinnia
