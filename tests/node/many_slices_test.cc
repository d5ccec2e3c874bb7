#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include "node/hosted_vswitch.h"
#include "node/wide_fabric.h"

namespace zinnia::many_slices_test {
namespace {

using enum WideFabric::NodeIndex;
using proto::ReplicaStatus;

constexpr size_t kSliceCount = 600;

class ManySlicesNodeTest : public testing::Test {
 protected:
  proto::SwitchMessage build_full_report(size_t index) {
    Node& node = fabric.machines[index].node;
    return node.extend_full_report(*node.start_full_report(), SIZE_MAX)
        .value_or(proto::SwitchMessage());
  }

  HeapPageAllocator allocator;
  WideFabric fabric{kSliceCount, allocator};
};

TEST_F(ManySlicesNodeTest, EachPollAfterACrashChangesABoundedNumberOfRoles) {
  const proto::SwitchMessage report = build_full_report(kPrimary);
  fabric.machines[kPrimary].is_output_discarded = true;
  for (size_t slice = 0; slice < kSliceCount; ++slice) {
    fabric.send_packet(kInside, slice, 0);
  }
  fabric.turn_duration = 2ms;
  std::map<const Replica*, ReplicaStatus::Role> roles;
  size_t max_change_count = 0;
  for (int turn = 0; turn < 1000; ++turn) {
    fabric.run_turn();
    for (const size_t index : {kBackup, kSecondBackup}) {
      size_t change_count = 0;
      for (const proto::VSwitchStatus& status : report.vswitches()) {
        const Replica* replica =
            fabric.machines[index].node.find_vswitch(status.vswitch_id())->get_replica();
        auto& role = roles.try_emplace(replica, ReplicaStatus::ROLE_FOLLOWER).first->second;
        change_count += std::exchange(role, replica->get_role()) != replica->get_role() ? 1 : 0;
      }
      max_change_count = std::max(max_change_count, change_count);
    }
  }
  EXPECT_GT(max_change_count, 0);
  EXPECT_LE(max_change_count, 100);
  for (size_t slice = 0; slice < kSliceCount; ++slice) {
    ASSERT_TRUE(fabric.has_delivered_all(slice)) << "slice " << slice;
  }
}

TEST_F(ManySlicesNodeTest, AFullReportInStepsHasTheChangesBetweenThem) {
  Node& node = fabric.machines[kBackup].node;
  const std::shared_ptr<FullReport> partial_report = node.start_full_report();
  ASSERT_FALSE(node.extend_full_report(*partial_report, kSliceCount / 2).has_value());
  fabric.machines[kPrimary].is_output_discarded = true;
  fabric.turn_duration = 2ms;
  for (int turn = 0; turn < 1000; ++turn) {
    fabric.run_turn();
  }
  fabric.delete_vswitch(kBackup, 0);
  fabric.delete_vswitch(kBackup, kSliceCount - 1);
  fabric.run_turn();
  // No poll reports this one.
  fabric.delete_vswitch(kBackup, 1);
  proto::SwitchMessage report =
      node.extend_full_report(*partial_report, kSliceCount / 2).value_or(proto::SwitchMessage());
  ASSERT_EQ(report.vswitches_size(), kSliceCount - 3);
  EXPECT_EQ(report.load().endpoints_size(), kSliceCount - 3);
  EXPECT_GT(report.vswitches(0).replicas(0).log_term(), 1);
  proto::SwitchMessage expected = build_full_report(kBackup);
  report.clear_load();
  expected.clear_load();
  EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equals(report, expected));
}

}  // namespace
}  // namespace zinnia::many_slices_test
